"""Several streams store what one would, and no stream's failure is lost."""

import threading
from contextlib import closing
from functools import partial

import numpy as np
import pytest

from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw
from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.commit_streams import count_commit_streams
from soapstone.spec.errors import CorruptionError
from soapstone.storage.concurrent_writer import ConcurrentWriter
from soapstone.storage.errors import StoreWriteError
from soapstone.storage.replayer import serve_replays
from soapstone.storage.writer import AppliedGradient, StateWriter
from tests.support.store_operations import use_replayer
from tests.support.stores import (
    JOB_ID,
    SECRET,
    TIMEOUT_SECONDS,
    assert_readable,
    compute_digest,
    generate_states,
)

COEFFICIENTS = Coefficients(0.7, 0.9, 0.1, 0.95, 0.05, 0.999, 0.01, 1.1, 1e-8)
GROUPS = [range(6), range(6, 7), range(7, 12)]


@pytest.fixture
def stores(open_store):
    return [open_store(name, 1) for name in "ab"]


def open_writer(stores, states, stream_count, **options):
    holders = {store.name: store.address for store in stores}
    arguments = JOB_ID, states, holders, SECRET, TIMEOUT_SECONDS
    create_writer = partial(StateWriter, *arguments, replaying_holder="b", **options)
    return closing(ConcurrentWriter(create_writer, states, stream_count))


def update_states(states):
    gradients = {}
    for number, state in states.items():
        values = np.full(len(state.weights), number, np.float32)
        apply_adamw(*state, values, COEFFICIENTS)
        gradients[number] = AppliedGradient(values, COEFFICIENTS)
    return gradients


@pytest.mark.parametrize(("stream_count", "file_count"), [(1, 3), (3, 7), (8, 12)])
def test_streams_store_and_replay_their_parts_of_each_group(stores, stream_count, file_count):
    replayers = use_replayer(stores[1], serve_replays)
    states = generate_states(dict.fromkeys(range(12), 100))
    with open_writer(stores, states, stream_count) as writer:
        writer.write_state(StateKey(1, 1), {}, GROUPS)
        assert writer.sent_bytes == 12 * 100 * 12
        assert writer.holder_seconds.keys() == writer.disk_seconds.keys() == {"a", "b"}
        assert len(stores[0].list_files()) == file_count
        assert (writer.replayed_bytes, writer.replay_seconds) == (0, {})
        result = writer.write_state(StateKey(2, 1), update_states(states), GROUPS)
        assert writer.replayed_bytes == 12 * 100 * 12 + writer.sent_bytes
        assert writer.replay_seconds.keys() == {"b"} and writer.replay_seconds["b"] > 0
    assert result == (compute_digest(states, 2), ("a", "b"))
    assert len(replayers) == min(stream_count, 7)
    for store in stores:
        assert {len(store.store.find_chain(JOB_ID, StateKey(2, 1), n)) for n in states} == {2}
        assert_readable([store], StateKey(2, 1), states)


def test_a_wrong_log_in_any_stream_is_not_acknowledged(stores):
    use_replayer(stores[1], serve_replays)
    states = generate_states(dict.fromkeys(range(12), 100))
    with open_writer(stores, states, 3) as writer:
        writer.write_state(StateKey(1, 1), {})
        gradients = update_states(states)
        gradients[11].values[0] += 1
        with pytest.raises(CorruptionError, match="chunk 11 at step 2 replays to another state"):
            writer.write_state(StateKey(2, 1), gradients)


@pytest.mark.parametrize("number", [0, 6, 11])
def test_a_wrong_log_in_any_group_is_not_acknowledged(stores, number):
    use_replayer(stores[1], serve_replays)
    states = generate_states(dict.fromkeys(range(12), 100))
    with open_writer(stores, states, 1) as writer:
        writer.write_state(StateKey(1, 1), {}, GROUPS)
        gradients = update_states(states)
        gradients[number].values[0] += 1
        with pytest.raises(CorruptionError, match=f"chunk {number} at step 2 replays to another"):
            writer.write_state(StateKey(2, 1), gradients, GROUPS)


def test_the_group_of_snapshots_is_written_during_the_replay(stores):
    is_replaying = threading.Event()
    is_last_group_sent = threading.Event()

    def serve_late(connection):
        is_replaying.set()
        assert is_last_group_sent.wait(TIMEOUT_SECONDS)
        serve_replays(connection)

    def verify_chunks(numbers):
        if gradients and 0 in numbers:
            assert is_replaying.wait(TIMEOUT_SECONDS)
            is_last_group_sent.set()

    use_replayer(stores[1], serve_late)
    states = generate_states(dict.fromkeys(range(12), 100))
    gradients = {}
    with open_writer(stores, states, 1, verify_chunks=verify_chunks) as writer:
        writer.write_state(StateKey(1, 1), gradients, GROUPS)
        gradients = {n: item for n, item in update_states(states).items() if n not in GROUPS[0]}
        writer.write_state(StateKey(2, 1), gradients, GROUPS)
    link_counts = [len(stores[1].store.find_chain(JOB_ID, StateKey(2, 1), n)) for n in states]
    assert link_counts == [1] * 6 + [2] * 6


def test_streams_run_at_once_and_a_corruption_precedes_other_errors(stores):
    barrier = threading.Barrier(3, timeout=TIMEOUT_SECONDS)

    def verify_chunks(numbers):
        barrier.wait()
        raise CorruptionError("flipped") if 11 in numbers else StoreWriteError("a", "refused")

    states = generate_states(dict.fromkeys(range(12), 100))
    writer = open_writer(stores, states, 3, verify_chunks=verify_chunks)
    with writer as streams, pytest.raises(CorruptionError, match="flipped"):
        streams.write_state(StateKey(1, 1), {})


def test_an_owner_without_chunks_stores_nothing():
    with open_writer([], {}, 1) as writer:
        assert writer.write_state(StateKey(1, 1), {}) == (compute_digest({}, 1), ())


@pytest.mark.parametrize(
    ("core_count", "element_count", "expected"),
    [(2, 10**9, 1), (16, 10**6, 1), (16, 10**9, 2), (64, 62 * 10**6, 3), (64, 10**9, 8)],
)
def test_only_large_nodes_with_large_states_have_streams(core_count, element_count, expected):
    assert count_commit_streams(core_count, element_count) == expected
