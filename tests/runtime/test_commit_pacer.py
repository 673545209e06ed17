"""The delay of a commit, with a clock that only sleeping advances."""

from types import SimpleNamespace

import pytest

from soapstone.runtime import commit_pacer, holder_probe
from soapstone.runtime.commit_pacer import CommitPacer
from soapstone.runtime.holder_probe import QUERY_SECONDS, HolderProbe
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import Peers
from tests.support.memory_mesh import MemoryNetwork


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    clock.sleep = lambda seconds: setattr(clock, "now", clock.now + seconds)
    monkeypatch.setattr(commit_pacer, "time", clock)
    return clock


@pytest.mark.parametrize(
    ("step_seconds", "commit_seconds", "busy_seconds", "expected_seconds"),
    [
        (10, 1, 0, 0),
        (10, 1, 1, 1),
        (10, 1, 9, 2),
        (10, 4, 9, 1),
        (10, 6, 9, 0),
        (100, 1, 90, 5),
        (0.5, 0, 0.4, 0),
    ],
)
def test_a_commit_waits_while_the_node_is_busy_up_to_a_deadline(
    clock, step_seconds, commit_seconds, busy_seconds, expected_seconds
):
    pacer = CommitPacer(lambda: clock.now % step_seconds < busy_seconds, max_seconds=5)
    delays = []
    for step in range(3):
        clock.now = step * step_seconds
        with pacer.pace_commit(snapshot_fraction=0.25):
            pacer.wait_for_turn()
            delays.append(clock.now - step * step_seconds)
            clock.sleep(commit_seconds)
    assert delays == pytest.approx([0, expected_seconds, expected_seconds], abs=0.01)


def test_a_full_snapshot_has_no_delay_and_does_not_shorten_the_next_one(clock):
    pacer = CommitPacer(lambda: True, max_seconds=5)
    delays = []
    for step, (snapshot_fraction, commit_seconds) in enumerate([(1, 8), (0, 2), (1, 8), (0, 2)]):
        clock.now = 10 * step
        with pacer.pace_commit(snapshot_fraction):
            pacer.wait_for_turn()
            delays.append(clock.now - 10 * step)
            clock.sleep(commit_seconds)
    assert delays == pytest.approx([0, 2, 0, 2], abs=0.01)


def test_an_owner_follows_its_holder_with_one_query_at_a_time(monkeypatch):
    clock = SimpleNamespace(now=1.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(holder_probe, "time", clock)
    network = MemoryNetwork(2, seed=0)
    answers = iter([True, False])
    probes = []
    for node, factory in enumerate(network.factories):
        peers = Peers(node, Monitor())
        probes.append(HolderProbe(peers, answers.__next__))
        peers.connect(factory)
    for previous, expected in [(False, True), (True, False)]:
        assert [probes[0].poll_holder(1) for _ in range(3)] == [previous] * 3
        assert [network.deliver_message() for _ in range(3)] == [True, True, False]
        assert probes[0].poll_holder(1) == expected and not network.deliver_message()
        clock.now += 2 * QUERY_SECONDS
