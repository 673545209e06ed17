"""A disk for two steps suffices also if a store applies a commit after the next write has begun."""

import errno
import os
import shutil
import time
from types import SimpleNamespace

import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.storage import deletion_barrier, segment
from soapstone.storage.errors import StoreWriteError
from tests.support.stores import JOB_ID, assert_readable, build_retain, write_states


@pytest.fixture
def served(open_store, states):
    """A store with steps 1 and 2, which has not yet applied the commit of step 2."""
    served = open_store("a", 1)
    write_states([served], StateKey(1, 1), states)
    served.store.apply_retain(build_retain(1, StateKey(1, 1)))
    write_states([served], StateKey(2, 1), states)
    return served


def limit_disk(monkeypatch, served, step_count):
    capacity_bytes = step_count * served.list_files()[0].stat().st_size
    usage = shutil.disk_usage("/")
    pwrite = os.pwrite

    def count_free_bytes():
        return capacity_bytes - sum(path.stat().st_size for path in served.list_files("*-*"))

    def write_within_capacity(descriptor, data, offset):
        if len(data) > count_free_bytes():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return pwrite(descriptor, data, offset)

    monkeypatch.setattr(os, "pwrite", write_within_capacity)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=count_free_bytes()))


def call_during_wait(monkeypatch, function):
    clock = SimpleNamespace(monotonic=time.monotonic, sleep=lambda seconds: function())
    monkeypatch.setattr(deletion_barrier, "time", clock)


@pytest.mark.parametrize("deletion_timeout_seconds", [0, 100])
def test_a_step_waits_for_the_deletions_of_the_previous_commit(
    served, states, monkeypatch, deletion_timeout_seconds
):
    limit_disk(monkeypatch, served, 2.5)
    retain = build_retain(1, StateKey(2, 1))
    call_during_wait(
        monkeypatch, lambda: served.store.apply_retain(retain, deletion_timeout_seconds)
    )
    write_states([served], StateKey(3, 1), states)
    for step in (2, 3):
        assert_readable([served], StateKey(step, 1), states)


def test_a_step_is_written_if_the_retain_never_arrives(served, states, monkeypatch):
    limit_disk(monkeypatch, served, 4)
    served.store.disk.timeout_seconds = 0.1
    write_states([served], StateKey(3, 1), states)
    assert_readable([served], StateKey(3, 1), states)


def test_a_new_generation_ends_the_wait(served, states, monkeypatch):
    limit_disk(monkeypatch, served, 4)
    inventories = []
    call_during_wait(monkeypatch, lambda: inventories.append(served.apply_fence(2)))
    with pytest.raises(StoreWriteError, match="fenced at generation 2"):
        write_states([served], StateKey(3, 1), states)
    write_states([served], StateKey(3, 2), states)
    assert len(inventories) == 1


def test_no_step_waits_on_a_disk_with_free_space(served, states, monkeypatch):
    limit_disk(monkeypatch, served, 1 << 30)
    waits = []
    call_during_wait(monkeypatch, lambda: waits.append(served.apply_fence(2)))
    write_states([served], StateKey(3, 1), states)
    assert not waits


def test_the_wait_before_a_write_is_no_disk_time(served, monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(segment, "time", clock)

    def advance_clock():
        clock.monotonic = lambda: 5.0

    key = StateKey(3, 1)
    with served.store.write_segment(JOB_ID, 1, key, advance_clock) as writer:
        writer.finish(JOB_ID, key, [])
    assert (clock.monotonic(), writer.disk_seconds) == (5.0, 0.0)
