"""Which members of a local etcd cluster must be replaced before they start."""

import os

import pytest

from soapstone.local import etcd_log
from soapstone.local.etcd import build_check_argument, is_available, list_wiped_members
from soapstone.spec.errors import InputError
from tests.support.commands import run_command
from tests.support.etcd import EtcdCluster

NAMES = ("etcd0", "etcd1", "etcd2")


def create_logs(directory, names):
    for name in names:
        (directory / name / "member/wal").mkdir(parents=True)
        (directory / name / "member/wal/0.wal").touch()


@pytest.mark.parametrize(
    ("intact_count", "has_jobs", "expected"),
    [(3, True, []), (2, True, ["etcd2"]), (2, False, ["etcd2"]), (1, False, []), (0, True, [])],
)
def test_only_a_minority_is_replaced(tmp_path, intact_count, has_jobs, expected):
    create_logs(tmp_path, NAMES[:intact_count])
    assert list_wiped_members(tmp_path, NAMES, has_jobs) == expected


def test_lost_majority_is_refused(tmp_path):
    create_logs(tmp_path, NAMES[:1])
    with pytest.raises(InputError, match="etcd1 and etcd2 have no data"):
        list_wiped_members(tmp_path, NAMES, has_jobs=True)


def test_lost_majority_is_refused_after_an_election_without_jobs(tmp_path, monkeypatch):
    create_logs(tmp_path, NAMES[:1])
    monkeypatch.setattr(etcd_log, "read_log_position", lambda directory: (2, 9))
    with pytest.raises(InputError, match="etcd1 and etcd2 have no data"):
        list_wiped_members(tmp_path, NAMES, has_jobs=False)


def test_an_empty_log_directory_counts_as_wiped(tmp_path):
    create_logs(tmp_path, NAMES)
    (tmp_path / "etcd1/member/wal/0.wal").unlink()
    assert list_wiped_members(tmp_path, NAMES, has_jobs=True) == ["etcd1"]


def write_etcd_program(directory, script):
    path = directory / "etcd"
    path.write_text(f"#!/bin/sh\n{script}\n")
    path.chmod(0o755)
    return path


@pytest.mark.parametrize(
    ("usage", "expected"),
    [
        ("--experimental-corrupt-check-time", "--experimental-corrupt-check-time=600s"),
        ("--experimental-corrupt-check-time --corrupt-check-time", "--corrupt-check-time=600s"),
        ("--corrupt-check-time", "--corrupt-check-time=600s"),
    ],
    ids=["3.5", "3.6", "3.7"],
)
def test_the_corruption_check_has_the_name_that_etcd_lists(tmp_path, usage, expected):
    path = write_etcd_program(tmp_path, f"echo ' {usage}' >&2")
    assert build_check_argument(str(path)) == expected


def test_members_that_exit_at_their_start_are_reported(tmp_path):
    write_etcd_program(tmp_path, "echo 'flag provided but not defined' >&2; exit 2")
    arguments = ("local", "--controllers", 3, "--nodes", 2, "--directory", tmp_path / "cluster")
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    error = run_command(*arguments, status=1, environment=environment).stderr
    assert "etcd has no majority" in error
    assert "exited with status 2" in error
    assert ".log: flag provided but not defined" in error


def test_requests_with_a_client_certificate_cause_no_warning(tmp_path):
    with EtcdCluster(tmp_path, member_count=1, has_tls=True) as cluster:
        assert is_available(cluster.options)
    assert "ignoring common name" not in (tmp_path / "etcd0.log").read_text()
