"""The workers' agreement on the work of earlier generations that a step builds on."""

import dataclasses
import logging
from collections import Counter
from collections.abc import Collection, Iterable
from typing import NamedTuple

import msgspec

from soapstone.optimizer.scale import StepScale
from soapstone.program.lowering import Lowering
from soapstone.runtime.all_gather import AllGather
from soapstone.runtime.all_reduce import AllReduce
from soapstone.runtime.batches import Batch
from soapstone.runtime.parameters import Parameters
from soapstone.runtime.resident_sums import ResidentSums
from soapstone.runtime.step_ledger import StepLedger, Unit

logger = logging.getLogger(__name__)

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

    Offers would overlap if a process outlived a generation in which others did its work again.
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


class KeptWork:
    """Lets the first computation of an engine on `node` build on all nodes' kept `sums`.

    `unit_count` units of all nodes were not computed again.
    """

    def __init__(
        self,
        lowering: Lowering,
        node: int,
        sums: ResidentSums,
        parameters: Parameters,
        all_gather: AllGather,
        all_reduce: AllReduce,
    ) -> None:
        self.unit_count = 0
        self._lowering = lowering
        self._node = node
        self._sums = sums
        self._parameters = parameters
        self._all_gather = all_gather
        self._all_reduce = all_reduce
        self._has_agreed = False
        self._is_unconfirmed = False
        self._changed_count = 0

    def start_ledger(self, step: int, scale: StepScale, batch: Batch) -> tuple[StepLedger, Batch]:
        """Return the ledger of a computation, and the part of `batch` that it must run."""
        if self._has_agreed:
            return StepLedger(step, scale), batch
        self._has_agreed = True
        sums = self._sums
        if sums.ledger and (sums.ledger.step, sums.ledger.scale) != (step, scale):
            sums.clear_matrices()
        agreement = self._exchange_offers(sums.ledger.finished_units if sums.ledger else ())
        if self._node in agreement.dropping_nodes:
            sums.clear_matrices()
        if agreement.dropping_nodes:
            self._all_reduce.sum_integers([])  # No gradient may arrive before that is done.
        ledger = sums.ledger or StepLedger(step, scale)
        ledger.repeated_units = agreement.list_repeated_units(self._lowering, self._node)
        ledger.has_all_passes = False
        self.unit_count = len(agreement.units)
        self._is_unconfirmed = bool(agreement.units)
        if agreement.units and not self._node:
            logger.info("step %d builds on %d finished units", step, self.unit_count)
        filled = [n for n in batch.filled if n not in agreement.complete_micro_batches]
        return ledger, dataclasses.replace(batch, filled=filled)

    def finish_passes(self, ledger: StepLedger) -> None:
        """Compare the weights of the kept units with the present ones, and record those."""
        self._changed_count = self._parameters.count_changed_weights(ledger.weight_checksums)
        ledger.is_valid &= not self._changed_count
        if ledger.is_valid:
            ledger.weight_checksums = self._parameters.list_weight_checksums()
        ledger.has_all_passes = True

    def confirm_units(self, ledger: StepLedger) -> bool:
        """Return whether all kept units had the weights and inputs that they would have now.

        A lost node may have sent wrong values, and ended before its own checks.
        """
        if not self._is_unconfirmed:
            return True
        self._is_unconfirmed = False
        if not any(self._all_reduce.sum_integers([ledger.transfer_balance, self._changed_count])):
            return True
        logger.warning("step %d is repeated, because its kept work is unproven", ledger.step)
        ledger.is_valid = False
        self.unit_count = 0
        return False

    def close_ledger(self, step: int) -> bool:
        """Return whether the sums are exactly some units of `step`, and record their weights."""
        ledger = self._sums.ledger
        is_mixed = self._parameters.collector.mixed_step == step
        if ledger is None or is_mixed or not ledger.can_resume(step):
            return False
        if not ledger.has_all_passes:
            ledger.weight_checksums += self._parameters.list_weight_checksums()
        return True

    def _exchange_offers(self, units: Collection[Unit]) -> Agreement:
        offer = WorkOffer(self._node, list(units))
        self._all_gather.add_part(_GATHER_KEY, msgspec.msgpack.encode(offer))
        parts = self._all_gather.pop_parts(_GATHER_KEY)
        offers = (msgspec.msgpack.decode(part, type=WorkOffer) for part in parts)
        return select_offers(offers, self._lowering)
