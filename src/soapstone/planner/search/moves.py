"""Changes to a strategy, as data. Each keeps stages on the same replicas or on disjoint nodes."""

from collections.abc import Mapping
from dataclasses import dataclass
from itertools import accumulate
from typing import Literal

from msgspec.structs import replace

from soapstone.planner.cost.hardware import Hardware
from soapstone.planner.cost.node_groups import Replicas
from soapstone.spec.plan import ExchangeName, Split, Stage, Strategy

StageOption = Literal["resident_weights", "resident_accumulators", "defer_weight_gradients"]


def list_starts(strategy: Strategy) -> list[int]:
    """Return the first operator of each stage, and then the number of operators."""
    return list(accumulate((len(stage.splits) for stage in strategy.stages), initial=0))


def _replace_stages(strategy: Strategy, stages: Mapping[int, Stage]) -> Strategy:
    """Return `strategy` with some stages replaced, and without those that have no operator."""
    merged = (stages.get(index, stage) for index, stage in enumerate(strategy.stages))
    return replace(strategy, stages=tuple(stage for stage in merged if stage.splits))


@dataclass(frozen=True)
class SetSplits:
    """Give the operators at `offsets` in a stage the split `split`."""

    stage: int
    offsets: tuple[int, ...]
    split: Split

    def apply(self, strategy: Strategy) -> Strategy:
        """Return the changed strategy."""
        splits = list(strategy.stages[self.stage].splits)
        for offset in self.offsets:
            splits[offset] = self.split
        stage = replace(strategy.stages[self.stage], splits=tuple(splits))
        return _replace_stages(strategy, {self.stage: stage})


@dataclass(frozen=True)
class SetOption:
    """Set a residency or deferral option of some stages."""

    stages: tuple[int, ...]
    option: StageOption
    value: bool

    def apply(self, strategy: Strategy) -> Strategy:
        """Return the changed strategy."""
        change = {self.option: self.value}
        return _replace_stages(
            strategy, {index: replace(strategy.stages[index], **change) for index in self.stages}
        )


@dataclass(frozen=True)
class MoveOperators:
    """Move operators from stage `source` to its neighbor `target`, where they get `splits`."""

    source: int
    target: int
    splits: tuple[Split, ...]

    def apply(self, strategy: Strategy) -> Strategy:
        """Return the changed strategy, without the source stage if nothing is left of it."""
        source, target = strategy.stages[self.source], strategy.stages[self.target]
        count = len(self.splits)
        if self.target < self.source:
            kept, grown = source.splits[count:], target.splits + self.splits
        else:
            kept, grown = source.splits[:-count], self.splits + target.splits
        stages = {self.source: replace(source, splits=kept)}
        return _replace_stages(strategy, stages | {self.target: replace(target, splits=grown)})


@dataclass(frozen=True)
class DivideStage:
    """Cut a stage before the operator at `offset`, and run one part on `replicas`."""

    stage: int
    offset: int
    replicas: Replicas
    is_start_moved: bool

    def apply(self, strategy: Strategy) -> Strategy:
        """Return the changed strategy. The stage's old group loses any replicas of `replicas`."""
        old = strategy.stages[self.stage]
        kept = tuple(nodes for nodes in old.replicas if nodes not in self.replicas)
        stages = list(SetGroups({old.replicas: kept}, {}).apply(strategy).stages)
        first, second = (self.replicas, kept) if self.is_start_moved else (kept, self.replicas)
        stages[self.stage : self.stage + 1] = [
            replace(old, splits=old.splits[: self.offset], replicas=first),
            replace(old, splits=old.splits[self.offset :], replicas=second),
        ]
        return replace(strategy, stages=tuple(stages))


@dataclass(frozen=True)
class SetGroups:
    """Replace each group of replicas in `groups`, and the splits of the stages in `splits`.

    The stages in `splits` must end up in one group. Those that are adjacent become one stage.
    """

    groups: Mapping[Replicas, Replicas]
    splits: Mapping[int, tuple[Split, ...]]

    def apply(self, strategy: Strategy) -> Strategy:
        """Return the changed strategy."""
        stages = {
            index: replace(stage, replicas=replicas, splits=self.splits.get(index, stage.splits))
            for index, stage in enumerate(strategy.stages)
            if (replicas := self.groups.get(stage.replicas))
        }
        for index in sorted(self.splits, reverse=True):
            if index - 1 in self.splits:
                stages[index - 1] = replace(
                    stages[index - 1], splits=stages[index - 1].splits + stages[index].splits
                )
                stages[index] = replace(stages[index], splits=())
        return _replace_stages(strategy, stages)


@dataclass(frozen=True)
class SetTokens:
    """Change the token budget of a micro-batch."""

    tokens: int

    def apply(self, strategy: Strategy) -> Strategy:
        """Return the changed strategy."""
        return replace(strategy, micro_batch_tokens=self.tokens)


@dataclass(frozen=True)
class SetExchange:
    """Exchange resident weights and gradients over the topology `name` of `hardware`."""

    name: ExchangeName
    hardware: Hardware

    def apply(self, strategy: Strategy) -> Strategy:
        """Return the changed strategy."""
        hosts = self.hardware.host_numbers if self.name in ("host", "rack") else ()
        racks = self.hardware.rack_numbers if self.name == "rack" else ()
        if racks and len(set(hosts)) == len(hosts):
            hosts = ()
        return replace(strategy, gradient_exchange=self.name, racks=racks, hosts=hosts)


@dataclass(frozen=True)
class SetPacking:
    """Send gradients packed, or as 8-byte integers."""

    is_packed: bool

    def apply(self, strategy: Strategy) -> Strategy:
        """Return the changed strategy."""
        return replace(strategy, pack_gradients=self.is_packed)


def list_exchange_names(hardware: Hardware) -> list[ExchangeName]:
    """Return the topologies that can be the fastest. A ring never is (journal/relays.md)."""
    names: list[ExchangeName] = ["direct"]
    if 1 < len(set(hardware.host_numbers)) < len(hardware):
        names.append("host")
    if hardware.uplink_byte_seconds:
        names.append("rack")
    return names


Move = (
    SetSplits
    | SetOption
    | MoveOperators
    | DivideStage
    | SetGroups
    | SetTokens
    | SetExchange
    | SetPacking
)
