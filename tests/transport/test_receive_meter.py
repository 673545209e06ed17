"""The receive rate is low only if the node's own link is slow."""

import pytest

from soapstone.transport.receive_meter import MIN_PEER_BYTES, ReceiveMeter


def measure_rate(intervals_by_peer):
    """Return the rate in `MIN_PEER_BYTES` a second, of which each interval has delivered one."""
    meter = ReceiveMeter()
    reads = [
        (start + (stop - start) * (index + 1) / 64, (stop - start) / 64, peer)
        for peer, intervals in enumerate(intervals_by_peer)
        for start, stop in intervals
        for index in range(64)
    ]
    for stop_time, seconds, peer in sorted(reads):
        meter.add_read(peer, MIN_PEER_BYTES // 64, stop_time - seconds, stop_time)
    byte_count, rate = meter.pop_rate()
    assert byte_count == len(reads) * MIN_PEER_BYTES // 64 and meter.pop_rate() == (0, 0)
    return rate / MIN_PEER_BYTES


@pytest.mark.parametrize(
    ("intervals_by_peer", "expected"),
    [
        ([[(0, 1), (50, 51)], [(20, 21)]], 1),
        ([[(0, 10)], [(3, 4)]], 1),
        ([[(0, 8)]] * 8, 1),
        ([[(0, 10)], [(10, 20)]], 0.1),
        ([[(0, 10)]], 0),
    ],
    ids=["idle senders", "one slow sender", "shared link", "slow link", "one sender"],
)
def test_receive_rate(intervals_by_peer, expected):
    assert measure_rate(intervals_by_peer) == pytest.approx(expected)
