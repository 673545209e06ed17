"""Chains of a snapshot and gradients: replay, deletion, copies, and faults in any link."""

import errno
import os
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest

from soapstone.planner.cost.durability import get_log_bytes_per_element
from soapstone.protocol.checkpoint import StateKey
from soapstone.storage.client import StateReader
from soapstone.storage.compaction import compact_logs
from soapstone.storage.errors import ChunksUnavailableError, StoreWriteError
from soapstone.storage.snapshots import SnapshotSchedule, select_extensible_chains
from soapstone.storage.writer import AppliedGradient
from tests.support.planning import describe_job
from tests.support.simulation.training import build_job
from tests.support.store_operations import ALL_CHUNKS, copy_state
from tests.support.stores import (
    JOB_ID,
    SECRET,
    LoggedTraining,
    build_location,
    build_retain,
    compute_digest,
    fail_call,
    flip_bit,
    generate_states,
    write_states,
)

OFFSET_IN_CHUNK_1 = 100


@pytest.fixture
def training(states):
    return LoggedTraining(states)


def list_steps(store):
    return sorted(int(path.name.split("-")[0]) for path in store.list_files())


def scrub_store(store):
    for chunk in store.store.list_chunks():
        store.store.reader.verify_chunk(chunk)


def flip_index_bit(path):
    flip_bit(path, path.stat().st_size - 30)


def test_each_holder_alone_replays_every_step_after_a_restart(open_store, training):
    training.write_chains([open_store("a", 1), open_store("b", 1)], 4)
    for name in "ab":
        store = open_store(name)
        assert store.get_holdings() == {StateKey(step, 1): ALL_CHUNKS for step in range(1, 5)}
        for key in store.get_holdings():
            training.assert_readable([store], key)
        snapshot_bytes, *log_bytes = (path.stat().st_size for path in store.list_files())
        assert log_bytes == [pytest.approx(snapshot_bytes / 3, rel=0.01)] * 3


def test_parts_of_a_chain_give_the_state_digest(open_store, training):
    store = open_store("a", 1)
    key = training.write_chains([store], 3)
    with StateReader(build_location([store], key, ALL_CHUNKS), SECRET) as reader:
        for number, state in training.history[3].items():
            region = SimpleNamespace(element_count=len(state.weights))
            chunk = SimpleNamespace(number=number, region=region)
            for name, expected in state._asdict().items():
                assert np.array_equal(reader.read_part(chunk, name), expected)
    assert reader.compute_digest() == compute_digest(training.history[3], 3)


def test_a_chain_stays_until_its_successor_commits_and_while_it_is_pinned(open_store, training):
    store = open_store("a", 1)
    training.write_chains([store], 1)
    keys = [training.write_step([store], chunks) for chunks in ([0, 1], [2, 7], [0, 1], [2, 7])]
    for confirmed, pinned, expected_steps in [
        (keys[0], (), [1, 2, 3, 4, 5]),
        (keys[1], (), [2, 3, 4, 5]),
        (keys[3], (keys[1],), [2, 3, 4, 5]),
        (keys[3], (), [4, 5]),
    ]:
        store.store.apply_retain(build_retain(1, confirmed, pinned))
        store = open_store("a")
        assert list_steps(store) == expected_steps
        for key in (confirmed, *pinned):
            training.assert_readable([store], key)
    assert store.get_holdings() == {keys[2]: [0, 1], keys[3]: ALL_CHUNKS}


@pytest.mark.parametrize("interval", [2, 4, 8])
def test_a_log_and_its_copy_take_the_disk_space_that_the_planner_reserves(open_store, interval):
    sizes = dict.fromkeys(range(8), 50_000)
    job = describe_job(last_step=1000)
    training = LoggedTraining(generate_states(sizes))
    schedule = SnapshotSchedule(job, 1, interval, sizes)
    stores = [open_store("a", 1)]
    expected_bytes = sum(sizes.values()) * (12 + get_log_bytes_per_element(interval))
    for step in range(1, 2 * interval + 2):
        snapshots = sizes.keys() - schedule.list_logged_chunks(step)
        key = training.write_step(stores, snapshots, groups=schedule.groups)
        if step == interval + 1:
            stores.append(open_store("b", 1))
            copy_state(stores[1], stores[:1], key, chunks=list(sizes))
        for store in stores:
            store.store.apply_retain(build_retain(1, key))
            training.assert_readable([store], key)
            ratio = sum(path.stat().st_size for path in store.list_files()) / expected_bytes
            assert (1 if step >= interval else 0) <= ratio < 1.03


def test_a_new_generation_deletes_aborted_links_and_needs_a_base_key(open_store, training):
    store = open_store("a", 1)
    training.write_chains([store], 4)
    store.apply_fence(2)
    store.store.apply_retain(build_retain(2, StateKey(3, 1)))
    assert list_steps(store) == [1, 2, 3]
    del training.history[4]
    key = training.write_step([store], generation=2)
    store.store.apply_retain(build_retain(2, key))
    assert set(list_steps(store)) == {4}
    training.assert_readable([open_store("a")], key)


def write_continued_chain(stores, training):
    """Store steps 1 to 3 in generation 1, and steps 3 and 4 in generation 3."""
    training.write_chains(stores[:1], 3)
    del training.history[3]
    for store in stores:
        store.apply_fence(3)
    training.write_step(stores, generation=3, base_key=StateKey(2, 1))
    return training.write_step(stores, generation=3, base_key=StateKey(2, 1))


def test_a_chain_continues_in_a_later_generation_until_its_snapshot(open_store, training):
    store = open_store("a", 1)
    key = write_continued_chain([store], training)
    store.store.apply_retain(build_retain(3, key))
    assert [path.name[:3] for path in store.list_files()] == ["1-1", "2-1", "3-3", "4-3"]
    flip_index_bit(store.list_files()[2])
    store.store.reader.restore_indexes(JOB_ID)
    store = open_store("a")
    target = open_store("b", 3)
    training.assert_readable([store], key)
    copy_state(target, [store], key, generation=3)
    training.assert_readable([target], key)
    store.store.apply_retain(build_retain(3, training.write_step([store], ALL_CHUNKS, 3)))
    assert list_steps(store) == [5]


def test_an_unreadable_index_keeps_the_links_of_earlier_generations(open_store, training):
    store = open_store("a", 1)
    key = write_continued_chain([store], training)
    (path,) = (path for path in store.list_files() if path.name.startswith("3-3"))
    flip_index_bit(path)
    open_store("a").store.apply_retain(build_retain(3, key))
    flip_index_bit(path)
    training.assert_readable([open_store("a")], key)


def test_a_holder_without_the_loaded_state_gets_snapshots(open_store, training):
    stores = [open_store("a", 1), open_store("b", 1)]
    key = write_continued_chain(stores, training)
    for store in stores:
        training.assert_readable([store], key)


@pytest.mark.parametrize("step", [1, 2, 3])
def test_a_corrupt_link_loses_every_later_state_until_its_repair(open_store, training, step):
    first, second = stores = [open_store("a", 1), open_store("b", 1)]
    key = training.write_chains(stores, 3)
    flip_bit(first.list_files()[step - 1], OFFSET_IN_CHUNK_1)
    training.assert_readable(stores, key)
    lost = [(loss.holding.key.step, loss.holding.chunks) for loss in first.losses]
    assert lost == [(later, ((1, 2),)) for later in range(step, 4)]
    expected = {StateKey(s, 1): ALL_CHUNKS if s < step else [0, 2, 7] for s in (1, 2, 3)}
    assert first.get_holdings() == expected
    with pytest.raises(ChunksUnavailableError, match="chunks 1 of step 3"):
        training.assert_readable([first], key)
    copy_state(first, [second], key)
    first.store.apply_retain(build_retain(1, key))
    training.assert_readable([open_store("a")], key)


@pytest.mark.parametrize("step", [1, 2, 3])
@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("damage", [lambda path: os.truncate(path, 20_000), os.unlink])
def test_a_truncated_or_deleted_link_falls_back(open_store, training, damage, is_restarted, step):
    first = open_store("a", 1)
    second = open_store("b", 1)
    key = training.write_chains([first, second], 3)
    damage(first.list_files()[step - 1])
    first = open_store("a") if is_restarted else first
    training.assert_readable([first, second], key)
    assert 2 not in first.get_holdings().get(key, [])
    copy_state(first, [second], key)
    training.assert_readable([open_store("a")], key)


@pytest.mark.parametrize("step", [1, 2])
def test_a_broken_chain_is_acknowledged_only_with_a_new_snapshot(open_store, training, step):
    stores = [open_store("a", 1), open_store("b", 1)]
    training.write_chains(stores, 2)
    flip_bit(stores[1].list_files()[step - 1], OFFSET_IN_CHUNK_1)
    scrub_store(stores[1])
    training.write_step(stores)
    key = training.write_step(stores)
    assert list_steps(stores[1]) == [1, 2, 3, 3, 4]
    assert stores[1].list_files("3-*")[1].stat().st_size < 20_000
    stores[1].store.apply_retain(build_retain(1, key))
    training.assert_readable([open_store("b")], key)


@pytest.mark.parametrize("step", [1, 2, 3])
@pytest.mark.parametrize("damage", [flip_index_bit, lambda path: flip_bit(path, OFFSET_IN_CHUNK_1)])
def test_a_transient_read_error_deletes_no_link(open_store, training, damage, step):
    key = training.write_chains([open_store("a", 1)], 3)
    store = open_store("a")
    damage(path := store.list_files()[step - 1])
    store = open_store("a")
    scrub_store(store)
    assert 1 not in store.get_holdings().get(key, [])
    store.store.apply_retain(build_retain(1, key))
    damage(path)
    training.assert_readable([open_store("a")], key)


def test_a_copy_is_one_file_from_two_damaged_sources_and_can_be_extended(open_store, training):
    sources = [open_store("a", 1), open_store("b", 1)]
    key = training.write_chains(sources, 3)
    flip_bit(sources[0].list_files()[1], OFFSET_IN_CHUNK_1)
    flip_bit(sources[1].list_files()[0], 100_000)
    target = open_store("c", 1)
    copy_state(target, sources, key)
    key = training.write_step([target])
    target.store.apply_retain(build_retain(1, key))
    assert list_steps(target) == [3, 4]
    copy_state(open_store("d", 1), [target], key)
    for name in "cd":
        training.assert_readable([open_store(name)], key)


@pytest.mark.parametrize(
    ("name", "error_number", "skip_count"),
    [("pwrite", errno.ENOSPC, 0), ("fsync", errno.EIO, 0), ("fsync", errno.EIO, 1)],
)
def test_a_failed_write_leaves_the_chain_as_it_was(
    open_store, training, monkeypatch, name, error_number, skip_count
):
    store = open_store("a", 1)
    key = training.write_chains([store], 2)
    with monkeypatch.context() as patch:
        fail_call(patch, name, error_number, skip_count)
        with pytest.raises(StoreWriteError, match=os.strerror(error_number)):
            training.write_step([store])
    assert store.list_files("3-*") == [] and max(store.get_holdings()) == key
    training.assert_readable([open_store("a")], key)


def test_a_fenced_store_refuses_a_gradient(open_store, training):
    store = open_store("a", 1)
    training.write_chains([store], 2)
    store.apply_fence(2)
    with pytest.raises(StoreWriteError, match="fenced at generation 2"):
        training.write_step([store])
    assert list_steps(store) == [1, 2]


def test_a_replay_that_misses_the_state_digest_is_refused(open_store, training, states):
    store = open_store("a", 1)
    training.write_chains([store], 1)
    gradients = {1: AppliedGradient(np.ones(1000, np.float32), (0.5,) * 9)}
    write_states([store], StateKey(2, 1), states, gradients=gradients)
    reader = StateReader(build_location([store], StateKey(2, 1), [1]), SECRET)
    with reader, pytest.raises(ChunksUnavailableError, match="in replay"):
        reader.read_states({1: states[1]})


def test_the_agent_imports_no_numba():
    code = "import sys, soapstone.node.agent; sys.exit('numba' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.parametrize("holder_names", ["ab", "ba"])
@pytest.mark.parametrize("link_count", [2, 4])
def test_a_restart_keeps_the_longer_chain_of_two_holders_within_the_interval(
    open_store, training, holder_names, link_count
):
    stores = [open_store(name, 1) for name in holder_names]
    key = training.write_chains(stores, link_count)
    compacted = stores[holder_names.index("a")].store
    compacted.apply_retain(build_retain(1, key))
    compact_logs(compacted, build_retain(1, key), writes_snapshots=True)
    assert {len(compacted.find_chain(JOB_ID, key, number)) for number in ALL_CHUNKS} == {1}
    source = build_location(stores, key, ALL_CHUNKS)
    start = SimpleNamespace(job_id=JOB_ID, source=source, holders=source.stores)
    chains = select_extensible_chains(start, 4, ALL_CHUNKS, StateReader(source, SECRET).count_links)
    assert chains == dict.fromkeys(ALL_CHUNKS, link_count)
    schedule = SnapshotSchedule(build_job(50), key.step + 1, 4, dict.fromkeys(chains, 1), chains)
    for _ in range(4):
        key = training.write_step(stores, chains.keys() - schedule.list_logged_chunks(key.step + 1))
        assert max(len(s.store.find_chain(JOB_ID, key, n)) for s in stores for n in chains) <= 4


def test_a_restart_extends_no_chain_of_a_holder_that_does_not_answer(open_store, training):
    stores = [open_store("a", 1), open_store("b", 1)]
    source = build_location(stores, training.write_chains(stores, 2), ALL_CHUNKS)
    start = SimpleNamespace(job_id=JOB_ID, source=source, holders=source.stores)
    stores[1].close()
    reader = StateReader(source, SECRET)
    assert select_extensible_chains(start, 4, ALL_CHUNKS, reader.count_links) == {}
