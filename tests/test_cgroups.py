"""The limits of nested control groups."""

import pytest

from soapstone import cgroups
from tests.support.cgroups import mock_cgroups

VERSION_2 = "0::/slurm/job_7/step_0"
VERSION_1 = "5:memory:/slurm/job_7/step_0\n4:cpuset:/other\n3:cpu,cpuacct:/slurm/job_7\n0::/"


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        (VERSION_2, {}, 1000),
        (VERSION_2, {"slurm/job_7/memory.max": 600, "slurm/job_7/step_0/memory.max": "max"}, 600),
        (VERSION_2, {"slurm/memory.max": 600, "slurm/job_7/step_0/memory.high": 500}, 500),
        (VERSION_2, {"slurm/job_8/memory.max": 600, "slurm/memory.max": 2000}, 1000),
        (VERSION_2, {"memory.max": 300}, 300),
        (VERSION_1, {"memory/slurm/job_7/memory.limit_in_bytes": 400}, 400),
        (VERSION_1, {"memory/memory.limit_in_bytes": 300}, 300),
        (VERSION_1, {"memory/other/memory.limit_in_bytes": 300}, 1000),
    ],
)
def test_the_lowest_memory_limit_of_all_ancestors_applies(
    tmp_path, monkeypatch, membership, files, expected
):
    mock_cgroups(monkeypatch, tmp_path, membership, files)
    assert cgroups.limit_memory_bytes(1000) == expected


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        (VERSION_2, {"slurm/cpu.max": "max 100000"}, 16),
        (VERSION_2, {"slurm/cpu.max": "250000 100000", "slurm/job_7/cpu.max": "8000 1000"}, 2),
        (VERSION_2, {"slurm/job_7/step_0/cpu.max": "50000 100000"}, 1),
        (VERSION_2, {"cpu.max": "6400000 100000"}, 16),
        (VERSION_1, {"cpu/slurm/cpu.cfs_quota_us": -1, "cpu/slurm/cpu.cfs_period_us": 1000}, 16),
        (VERSION_1, {"cpu/slurm/cpu.cfs_quota_us": 3000, "cpu/slurm/cpu.cfs_period_us": 1000}, 3),
    ],
)
def test_the_lowest_cpu_quota_of_all_ancestors_applies(
    tmp_path, monkeypatch, membership, files, expected
):
    mock_cgroups(monkeypatch, tmp_path, membership, files)
    assert cgroups.limit_cpu_count(16) == expected
