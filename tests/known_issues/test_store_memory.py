"""The memory of a store that is the second holder of many owners."""

from contextlib import ExitStack

import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.storage import disk
from tests.support.stores import JOB_ID, ServedStore


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each writer takes a large buffer")
def test_the_write_buffers_of_a_store_are_bounded(tmp_path, monkeypatch):
    sizes = []
    allocate_buffer = disk.allocate_buffer
    monkeypatch.setattr(disk, "allocate_buffer", lambda n: sizes.append(n) or allocate_buffer(n))
    with ExitStack() as stack:
        served = ServedStore(tmp_path / "a")
        stack.callback(served.close)
        served.apply_fence(1)
        for _ in range(24):
            stack.enter_context(served.store.write_segment(JOB_ID, 1, StateKey(1, 1)))
        assert sum(sizes) <= 8 * disk.BUFFER_BYTES
