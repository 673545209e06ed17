"""A started job keeps its token files when its patterns gain matches, but not when they change."""

import shutil

import pytest
from msgspec.structs import replace

from soapstone.jobs.compare import list_changes
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError, InputWarning
from tests.support.commands import write_job_file
from tests.support.recipes import write_recipe


@pytest.fixture
def job_path(tmp_path):
    data = {"paths": ["shard-*.bin"], "validation_paths": ["val-*.bin"]}
    path = write_job_file(tmp_path, data=data)
    add_files(tmp_path, "shard-1.bin", "shard-3.bin", "val-1.bin")
    return path


def add_files(directory, *names):
    for name in names:
        shutil.copy(directory / "tokens.bin", directory / name)


@pytest.mark.parametrize("name", ["shard-2.bin", "val-0.bin"])
@pytest.mark.parametrize("has_patterns_hash", [True, False])
def test_a_further_match_is_not_used(job_path, name, has_patterns_hash):
    job = resolve_job(job_path)
    if not has_patterns_hash:
        job = replace(job, data=replace(job.data, patterns_hash=None))
    add_files(job_path.parent, name)
    with pytest.warns(InputWarning, match=f"keeps the files .* does not use .*{name}"):
        assert resolve_job(job_path, previous=job) == job


def test_a_further_match_of_a_source_is_not_used(tmp_path):
    path = write_recipe(tmp_path, {"web": {"paths": ["web-[0-9].bin"]}})
    job = resolve_job(path)
    (tmp_path / "web-7.bin").write_bytes(b"odd")
    with pytest.warns(InputWarning, match=r"does not use .*web-7\.bin"):
        assert resolve_job(path, previous=job) == job


@pytest.mark.parametrize(
    ("paths", "has_patterns_hash"),
    [
        (["[st]*.bin"], True),
        (["shard-*.bin", "tokens.bin"], True),
        (["shard-*.bin", "tokens.bin"], False),
        (["shard-1.bin"], False),
    ],
)
def test_other_patterns_change_the_job(job_path, paths, has_patterns_hash):
    job = resolve_job(job_path)
    if not has_patterns_hash:
        job = replace(job, data=replace(job.data, patterns_hash=None))
    changed = resolve_job(job_path, [f"data.paths={paths}"], job)
    assert [change.key for change in list_changes(job, changed)] == ["data.paths"]


def test_a_deleted_match_is_named(job_path):
    job = resolve_job(job_path)
    job_path.with_name("shard-3.bin").unlink()
    with pytest.raises(InputError, match=r"cannot read .*shard-3\.bin"):
        resolve_job(job_path, previous=job)


@pytest.mark.parametrize("pattern", ["shard-*.bin", "../data/shard-*.bin"])
@pytest.mark.parametrize("new_name", ["project/jobs/..", "moved", "new [1]/moved"])
@pytest.mark.parametrize("has_patterns_hash", [True, False])
def test_a_further_match_is_not_used_under_another_path(
    tmp_path, pattern, new_name, has_patterns_hash
):
    for name in ("project/jobs", "project/data", "new [1]"):
        (tmp_path / name).mkdir(parents=True)
    path = write_job_file(tmp_path / "project/jobs", data={"paths": [pattern, "tokens.bin"]})
    add_files(path.parent, pattern.replace("*", "1"))
    job = resolve_job(path)
    if not has_patterns_hash:
        job = replace(job, data=replace(job.data, patterns_hash=None))
    add_files(path.parent, pattern.replace("*", "0"))
    if ".." not in new_name:
        (tmp_path / "project").rename(tmp_path / new_name)
    with pytest.warns(InputWarning, match=r"does not use .*shard-0\.bin"):
        resumed = resolve_job(tmp_path / new_name / "jobs/job.toml", previous=job)
    assert list_changes(job, resumed) == []
