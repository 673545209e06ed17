"""A store replays its redo logs: to free a full disk, and to check those that stay."""

import errno
import math
import random
import shutil
from contextlib import closing

import numpy as np
import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.storage import compaction
from soapstone.storage.errors import DiskError
from soapstone.storage.service import StoreService
from soapstone.storage.writer import AppliedGradient
from tests.support.store_operations import copy_state, discard_numbers
from tests.support.stores import (
    SECRET,
    TIMEOUT_SECONDS,
    LoggedTraining,
    assert_readable,
    build_retain,
    flip_bit,
    generate_states,
    wait_until,
    write_states,
)


def test_a_full_disk_replaces_chains_by_snapshots(open_store, states):
    served = open_store("a", 1)
    training = LoggedTraining(states)
    training.write_chains([served], 1)
    keys = [training.write_step([served], groups=[[0, 1], [2, 7]]) for _ in range(6)]
    with closing(StoreService(served.store, SECRET, TIMEOUT_SECONDS)) as service:
        service.submit_request(build_retain(1, keys[5], (keys[1],)), lambda reply: None)

        def is_compacted():
            with pytest.raises(DiskError), served.store.disk.track_write():
                raise OSError(errno.ENOSPC, "full")
            entries = [chunk.entry for chunk in served.store.list_chunks()]
            return len(served.list_files()) == 4 and all(item.has_snapshot for item in entries)

        wait_until(is_compacted)
    served = open_store("a")
    assert served.get_holdings() == {keys[1]: sorted(states), keys[5]: sorted(states)}
    for key in (keys[1], keys[5]):
        training.assert_readable([served], key)


class SmallDisk:
    """A store with chains of 8 links, and room for the snapshot of one of its four chunks."""

    def __init__(self, served, monkeypatch, pinned_steps=()):
        self.served = served
        self.training = LoggedTraining(generate_states(dict.fromkeys(range(4), 10_000)))
        self.training.write_chains([served], 8)
        pinned = tuple(StateKey(step, 1) for step in pinned_steps)
        self.retain = build_retain(1, StateKey(8, 1), pinned)
        served.store.apply_retain(self.retain)
        self.initial_bytes = self.count_used_bytes()
        self.total_bytes = self.initial_bytes + 2 * 12 * 10_000
        usage = shutil.disk_usage("/")
        monkeypatch.setattr(
            shutil,
            "disk_usage",
            lambda _: usage._replace(free=self.total_bytes - self.count_used_bytes()),
        )

    def count_used_bytes(self):
        return sum(path.stat().st_blocks * 512 for path in self.served.list_files("*"))

    def run_rounds(self, round_count):
        for _ in range(round_count):
            compaction.compact_logs(self.served.store, self.retain)
            assert self.count_used_bytes() <= self.total_bytes
            self.served.store.apply_retain(self.retain)

    def assert_readable(self):
        for key in (self.retain.confirmed.key, *self.retain.pinned):
            self.training.assert_readable([self.served], key)


@pytest.mark.parametrize("pinned_steps", [(), (1,), (4,)])
def test_a_log_is_compacted_with_room_for_one_chunk(open_store, monkeypatch, pinned_steps):
    disk = SmallDisk(open_store("a", 1), monkeypatch, pinned_steps)
    for _ in range(10):
        disk.run_rounds(1)
        assert not disk.served.losses
        disk.served = open_store("a")
        disk.assert_readable()
        for key, numbers in disk.served.get_holdings().items():
            assert key.step not in (8, *pinned_steps) or len(numbers) == 4
            history = disk.training.history[key.step]
            assert_readable([disk.served], key, {number: history[number] for number in numbers})
    assert all(chunk.entry.has_snapshot for chunk in disk.served.store.list_chunks())
    assert disk.served.store.count_valid_bytes() == 4 * 12 * 10_000 * (1 + len(pinned_steps))


def run_service_rounds(disk, monkeypatch, full_states):
    """Start a service without threads, and run one round for each boolean of `full_states`."""
    monkeypatch.setattr("soapstone.storage.service.start_daemon", lambda *_: None)
    service = StoreService(disk.served.store, SECRET, TIMEOUT_SECONDS)
    service.submit_request(disk.retain, lambda reply: None)
    for is_full in full_states:
        service.store.disk.filled_at = math.inf if is_full else -math.inf
        service._compact_logs()
        service._requests.put(None)
        service._apply_requests()


@pytest.mark.parametrize("pinned_steps", [(), (4,)])
@pytest.mark.parametrize("free_chunk_count", [2, 100])
def test_replaced_links_are_freed_after_the_disk_has_recovered(
    open_store, monkeypatch, pinned_steps, free_chunk_count
):
    disk = SmallDisk(open_store("a", 1), monkeypatch, pinned_steps)
    disk.total_bytes = disk.initial_bytes + free_chunk_count * 12 * 10_000
    run_service_rounds(disk, monkeypatch, [True, False, False, False])
    assert disk.count_used_bytes() < disk.initial_bytes
    assert not disk.served.list_files("compacting") and not disk.served.losses
    disk.assert_readable()
    disk.served = open_store("a")
    disk.assert_readable()


@pytest.mark.parametrize("restarts_node", [False, True])
@pytest.mark.parametrize("pinned_steps", [(), (4,)])
@pytest.mark.parametrize("free_chunk_count", [2, 100])
def test_replaced_links_are_freed_after_a_restart(
    open_store, monkeypatch, restarts_node, pinned_steps, free_chunk_count
):
    disk = SmallDisk(open_store("a", 1), monkeypatch, pinned_steps)
    disk.total_bytes = disk.initial_bytes + free_chunk_count * 12 * 10_000
    run_service_rounds(disk, monkeypatch, [True])
    if restarts_node:
        disk.served = open_store("a")
    assert disk.served.store.read_inventory(disk.retain.job_id).is_compacting
    disk.served.apply_fence(2)
    run_service_rounds(disk, monkeypatch, [False])
    disk.retain = build_retain(2, disk.retain.confirmed.key, disk.retain.pinned)
    run_service_rounds(disk, monkeypatch, [False] * 3)
    assert disk.count_used_bytes() < disk.initial_bytes
    assert not disk.served.list_files("compacting") and not disk.served.losses
    disk.assert_readable()
    disk.served = open_store("a")
    disk.assert_readable()


@pytest.mark.parametrize("full_round_count", [0, 1])
def test_a_recovered_disk_gets_no_more_snapshots(open_store, monkeypatch, full_round_count):
    disk = SmallDisk(open_store("a", 1), monkeypatch)
    initial_paths = set(disk.served.list_files())
    run_service_rounds(disk, monkeypatch, [True] * full_round_count + [False] * 3)
    assert len(set(disk.served.list_files()) - initial_paths) == full_round_count


def test_the_gradients_between_close_pins_stay(open_store, monkeypatch):
    disk = SmallDisk(open_store("a", 1), monkeypatch, pinned_steps=(2, 3, 5, 7))
    disk.total_bytes *= 10
    disk.run_rounds(3)
    assert disk.count_used_bytes() < disk.initial_bytes
    disk.assert_readable()


def test_no_link_is_freed_for_a_corrupt_snapshot(open_store, monkeypatch):
    disk = SmallDisk(open_store("a", 1), monkeypatch)
    disk.run_rounds(1)
    (snapshot,) = disk.served.store.find_chain("job-1", disk.retain.confirmed.key, 0)
    flip_bit(disk.served.store.get_path(snapshot), 3)
    disk.run_rounds(2)
    disk.assert_readable()


def test_no_link_is_freed_before_the_store_has_applied_the_commit(open_store, monkeypatch):
    disk = SmallDisk(open_store("a", 1), monkeypatch)
    disk.total_bytes += 4 * 4 * 10_000
    retain = build_retain(1, disk.training.write_step([disk.served]))
    for _ in range(2):
        compaction.compact_logs(disk.served.store, retain)
    disk.assert_readable()


@pytest.mark.parametrize("can_punch_holes", [False, True])
def test_no_snapshot_is_written_that_frees_less_than_it_takes(
    open_store, monkeypatch, can_punch_holes
):
    if not can_punch_holes:
        monkeypatch.setattr("soapstone.storage.disk._PUNCH_HOLE_MODE", 1 << 20)
    disk = SmallDisk(open_store("a", 1), monkeypatch)
    if can_punch_holes:
        disk.retain = build_retain(1, StateKey(2, 1), (StateKey(1, 1),))
    disk.run_rounds(2)
    assert disk.count_used_bytes() == disk.initial_bytes


@pytest.mark.parametrize("seed", range(12))
def test_no_compaction_loses_a_chunk_of_mixed_segments(open_store, monkeypatch, seed):
    """After a restart, a segment has both snapshots and gradients."""
    generator = random.Random(seed)
    served = open_store("a", 1)
    training = LoggedTraining(generate_states(dict.fromkeys(range(6), 4000)))
    keys = [training.write_chains([served], 2)]
    for _ in range(4):
        numbers = generator.sample(range(6), 6)
        groups = [sorted(numbers[:4]), sorted(numbers[4:])]
        keys.append(training.write_step([served], numbers[:2], groups=groups))
    retain = build_retain(1, keys[-1], tuple(generator.sample(keys[:-1], seed % 3)))
    usage = shutil.disk_usage("/")._replace(free=generator.choice([1, 2, 100]) * 13.5 * 4000)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    for _ in range(6):
        served.store.apply_retain(retain)
        compaction.compact_logs(served.store, retain)
        for key in (keys[-1], *retain.pinned):
            training.assert_readable([served], key)
    training.assert_readable([open_store("a")], keys[-1])


def test_a_commit_during_a_compaction_is_no_failure(open_store, states, monkeypatch, caplog):
    served = open_store("a", 1)
    training = LoggedTraining(states)
    key = training.write_chains([served], 2)
    connect_to_replayer = compaction.connect_to_replayer

    def commit_and_connect(store):
        served.store.apply_retain(build_retain(1, training.write_step([served], snapshots=states)))
        return connect_to_replayer(store)

    monkeypatch.setattr(compaction, "connect_to_replayer", commit_and_connect)
    compaction.compact_logs(served.store, build_retain(1, key))
    assert not caplog.records and not served.losses
    assert served.get_holdings() == {StateKey(3, 1): sorted(states)}


def test_the_scrub_drops_a_stored_log_that_fails_replay(open_store, states, monkeypatch):
    monkeypatch.setattr("soapstone.storage.resting_chains.MIN_REST_SECONDS", 0)
    served = open_store("a", 1)
    key = StateKey(3, 1)
    LoggedTraining(states).write_chains([served], 2)
    gradients = {1: AppliedGradient(np.ones(1000, np.float32), (0.5,) * 9)}
    write_states([served], key, states, gradients=gradients)
    with closing(StoreService(served.store, SECRET, 0.01)):
        wait_until(lambda: served.losses)
    assert [loss.has_failed_replay for loss in served.losses] == [True]
    holdings = served.get_holdings()
    assert holdings[key] == [0, 2, 7] and holdings[StateKey(2, 1)] == sorted(states)


@pytest.mark.parametrize("restarts_node", [False, True])
def test_a_copy_with_a_discarded_chunk_is_compacted(open_store, monkeypatch, restarts_node):
    disk = SmallDisk(open_store("a", 1), monkeypatch)
    key = disk.retain.confirmed.key
    source = disk.served
    disk.served = open_store("b", 1)
    copy_state(disk.served, [source], key, chunks=range(4))
    disk.served.store.apply_retain(disk.retain)
    assert discard_numbers(disk.served, key, [1]) == [0, 2, 3]
    if restarts_node:
        disk.served = open_store("b")
    disk.run_rounds(10)
    assert disk.served.store.count_valid_bytes() == 3 * 12 * 10_000
    states = {number: disk.training.history[key.step][number] for number in (0, 2, 3)}
    assert_readable([open_store("b")], key, states)
