"""Which members of a local etcd cluster must be replaced before they start."""

import pytest

from soapstone.local import etcd_log
from soapstone.local.etcd import list_wiped_members
from soapstone.spec.errors import InputError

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
