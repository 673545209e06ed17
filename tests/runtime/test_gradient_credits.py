"""The order in which an owner grants its receive buffers, with peers that only record them."""

from collections import Counter
from types import SimpleNamespace

import numpy as np

from soapstone.models.build import build_graph
from soapstone.runtime.gradient_collector import GradientCollector
from soapstone.runtime.integrity.accumulators import AccumulatorCheck
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.ownership import Ownership
from soapstone.runtime.peers import GradientData, GradientOffer
from tests.support.jobs import build_tiny_job

SLOT_COUNT = 6
CHUNKS = list(range(40))
REGION = (0, 1, 0, 1)


def test_a_slow_sender_holds_only_its_share_and_unsent_chunks_get_another_credit(tmp_path):
    """Sender 1 offers first, and later pauses. A message has at most three chunks."""
    graph = build_graph(build_tiny_job(tmp_path))
    handlers = {}
    credits = []
    added = []
    peers = SimpleNamespace(
        register=lambda kind, handle, *_: handlers.update({kind: handle}),
        send=lambda peer, credit: credits.append((peer, credit)),
    )
    collector = GradientCollector(
        peers,
        Monitor(),
        Ownership(graph, [0] * len(graph.chunks)),
        {},
        [np.zeros(4, np.uint8)] * SLOT_COUNT,
        AccumulatorCheck(graph.parameters),
        SimpleNamespace(submit=lambda work: work()),
    )
    for chunk in CHUNKS:
        collector.relays[chunk, REGION] = lambda offer, chunk, _: added.append((offer.offer, chunk))
    for peer in (1, 2, 3):
        handlers[GradientOffer](peer, GradientOffer(peer, 1, CHUNKS, REGION, 1, 0))

    def answer_credit(index):
        peer, credit = credits.pop(index)
        handlers[GradientData](
            peer, GradientData(credit.slot, True, 0, [1] * len(credit.chunks[:3]))
        )

    for _ in range(SLOT_COUNT):
        answer_credit(0)
    assert Counter(peer for peer, _ in credits) == {1: 2, 2: 2, 3: 2}
    while indices := [index for index, (peer, _) in enumerate(credits) if peer != 1]:
        answer_credit(indices[0])
    assert sum(peer != 1 for peer, _ in added) == 2 * len(CHUNKS)
    while credits:
        answer_credit(0)
    assert sorted(added) == [(peer, chunk) for peer in (1, 2, 3) for chunk in CHUNKS]
