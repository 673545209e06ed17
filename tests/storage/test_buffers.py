"""A store's buffers stay within the bound that plans count, for any number of peers."""

import weakref
from contextlib import ExitStack

import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.store_buffers import estimate_large_bytes, estimate_transfer_bytes
from soapstone.storage import buffers, server
from soapstone.storage.disk import allocate_buffer
from tests.support.stores import JOB_ID, assert_readable, generate_states, write_states


@pytest.fixture
def count_buffer_bytes(monkeypatch):
    """Return a function that sums the store's buffers that are still referenced."""
    mappings = weakref.WeakSet()

    def allocate_and_record(byte_count):
        buffer = allocate_buffer(byte_count)
        mappings.add(buffer.obj)
        return buffer

    for module in (buffers, server):
        monkeypatch.setattr(module, "allocate_buffer", allocate_and_record)
    return lambda: sum(map(len, list(mappings)))


@pytest.mark.parametrize("writer_count", [3, 8, 100])
def test_many_writers_stay_within_the_bound(open_store, count_buffer_bytes, writer_count):
    served = open_store("a", 1)
    states = generate_states({0: 100_000, 1: 7})
    with ExitStack() as stack:
        for _ in range(writer_count):
            stack.enter_context(served.store.write_segment(JOB_ID, 1, StateKey(2, 1))).finish(
                JOB_ID, StateKey(2, 1), []
            )
        write_states([served], StateKey(1, 1), states)  # It gets the smallest buffer so far.
        assert_readable([served], StateKey(1, 1), states)
        bound_bytes = estimate_large_bytes(1) + estimate_transfer_bytes(writer_count + 1)
        assert count_buffer_bytes() <= min(bound_bytes, 32 << 20)
