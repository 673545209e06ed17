"""`doctor` compares a node's free space with its file system's size."""

from types import SimpleNamespace

import pytest

from soapstone.operations.doctor import assess_disks


@pytest.mark.parametrize(("free_bytes", "level"), [(30, "warning"), (300, "ok")])
def test_a_disk_that_was_nearly_full_at_the_start_is_reported(free_bytes, level):
    node = SimpleNamespace(name="a", disk_bytes=free_bytes)
    status = SimpleNamespace(
        node=node,
        is_connected=True,
        free_disk_bytes=free_bytes,
        total_disk_bytes=1000,
        set_aside_paths=(),
    )
    assert [finding.level for finding in assess_disks([status])] == [level]
