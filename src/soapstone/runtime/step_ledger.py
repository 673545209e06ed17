"""The record of what a node has added to its resident accumulators in one computation of a step."""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.batch import Indices, PassResults
from soapstone.graph.grid import create_clamped_counts
from soapstone.graph.operator import ParameterShard
from soapstone.graph.tensor import Parameter
from soapstone.optimizer.scale import StepScale
from soapstone.program.instructions import ParameterUse
from soapstone.runtime.coverage import Coverage

Unit = tuple[int, int]
"""A stage and a micro-batch: one rank's part of that micro-batch, forward and backward."""


class WeightChecksum(NamedTuple):
    """The `checksum` that `rows` of the resident weights `shard` had. None stands for all rows."""

    shard: ParameterShard
    rows: Indices | None
    checksum: int


@dataclass(slots=True)
class OpenUnit:
    """A unit in a slot. If it `is_repeated`, some node's accumulators already have its terms.

    `activation_sums` are those of its `ActivationCheck`. `transfer_balance` is the sum of the
    checksums that it has sent, minus those that it has received.
    """

    unit: Unit
    is_repeated: bool
    activation_sums: Indices
    transfer_balance: int = 0


@dataclass(eq=False)
class StepLedger:
    """The work of one node on `step` at `scale`, possibly in several generations."""

    step: int
    scale: StepScale
    finished_units: set[Unit] = field(default_factory=set)
    """The accumulators have all terms of these."""
    partial_units: set[Unit] = field(default_factory=set)
    """The accumulators may have some terms of these."""
    repeated_units: frozenset[Unit] = frozenset()
    """Some node finished these in an earlier generation, so they must add nothing."""
    results: PassResults = field(default_factory=PassResults)
    coverage: dict[ParameterUse, Coverage] = field(default_factory=lambda: defaultdict(Coverage))
    used_rows: dict[ParameterUse, NDArray[np.bool_]] = field(default_factory=dict)
    kernel_checksums: dict[Parameter, Indices] = field(
        default_factory=lambda: defaultdict(lambda: np.zeros(1, np.int64))
    )
    """The sum of the integers that kernels have added, for `AccumulatorCheck`."""
    clamped_counts: dict[Parameter, Indices] = field(default_factory=create_clamped_counts)
    """The terms that kernels have saturated before they added them."""
    transfer_balance: int = 0
    """That of the finished units. Over all units of a step it is 0 if they had the same values."""
    weight_checksums: list[WeightChecksum] = field(default_factory=list)
    """Of the weights that the finished units may have used."""
    has_all_passes: bool = False
    """Whether the node has no further unit in this generation."""
    is_valid: bool = True
    """False after an overflow, or once the accumulators have changed other than through passes."""

    def can_resume(self, step: int) -> bool:
        """Return whether the accumulators hold exactly some finished units of `step`."""
        has_whole_units = bool(self.finished_units) and not self.partial_units
        return self.step == step and self.is_valid and has_whole_units

    def finish_unit(self, unit: OpenUnit, results: PassResults) -> None:
        """Record the end of `unit`. A repetition adds no total, but reports an overflow."""
        if unit.is_repeated:
            self.results.headroom_mask |= results.headroom_mask
            return
        self.partial_units.discard(unit.unit)
        self.finished_units.add(unit.unit)
        self.results.add_results(results)
        self.transfer_balance += unit.transfer_balance
