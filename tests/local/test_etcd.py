"""Which members of a local etcd cluster must be replaced before they start."""

import pytest

from soapstone.local.etcd import list_wiped_members
from soapstone.spec.errors import InputError

NAMES = ("etcd0", "etcd1", "etcd2")


def create_logs(directory, names):
    for name in names:
        (directory / name / "member/wal").mkdir(parents=True)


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
