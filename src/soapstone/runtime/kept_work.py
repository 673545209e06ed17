"""The workers' agreement on the work of earlier generations that a step builds on."""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import NamedTuple

import msgspec

from soapstone.program.lowering import Lowering
from soapstone.runtime.all_gather import AllGather
from soapstone.runtime.step_ledger import Unit

_GATHER_KEY = ("offers", 0)


class WorkOffer(msgspec.Struct, array_like=True):
    """The accumulators of `node` have all terms of `units`, and no others."""

    node: int
    units: list[Unit]


class Agreement(NamedTuple):
    """The offers of `keeping_nodes` count, and `dropping_nodes` must zero their accumulators.

    `units` are the (stage, rank, micro-batch) of the offers that count. Those have all units of
    `complete_micro_batches`, so that these need not run at all.
    """

    keeping_nodes: frozenset[int]
    dropping_nodes: frozenset[int]
    units: frozenset[tuple[int, int, int]]
    complete_micro_batches: frozenset[int]

    def list_repeated_units(self, lowering: Lowering, node: int) -> frozenset[Unit]:
        """Return the units that must add nothing if they are routed to `node`."""
        ranks = {stage: rank for stage, (_, rank) in lowering.roles[node].items()}
        return frozenset(
            (stage, micro_batch)
            for stage, rank, micro_batch in self.units
            if ranks.get(stage) == rank
        )


def select_offers(offers: Iterable[WorkOffer], lowering: Lowering) -> Agreement:
    """Return the agreement that takes each offer, largest first, unless it repeats a unit.

    Offers overlap if a node has missed a generation, in which others did its work again.
    """
    units: set[tuple[int, int, int]] = set()
    keeping_nodes = set()
    dropping_nodes = set()
    for offer in sorted(offers, key=lambda offer: (-len(offer.units), offer.node)):
        roles = lowering.roles[offer.node]
        offered = {(stage, roles[stage][1], micro_batch) for stage, micro_batch in offer.units}
        if not units.isdisjoint(offered):
            dropping_nodes.add(offer.node)
        elif offered:
            keeping_nodes.add(offer.node)
            units |= offered
    rank_count = sum(stage.width for stage in lowering.strategy.stages)
    counts = Counter(micro_batch for *_, micro_batch in units)
    complete = frozenset(number for number, count in counts.items() if count == rank_count)
    return Agreement(
        frozenset(keeping_nodes), frozenset(dropping_nodes), frozenset(units), complete
    )


def agree_on_work(
    all_gather: AllGather, lowering: Lowering, node: int, units: Collection[Unit]
) -> Agreement:
    """Offer the `units` of `node`, and return the agreement. Each node calls this once."""
    all_gather.add_part(_GATHER_KEY, msgspec.msgpack.encode(WorkOffer(node, list(units))))
    parts = all_gather.pop_parts(_GATHER_KEY)
    return select_offers((msgspec.msgpack.decode(p, type=WorkOffer) for p in parts), lowering)
