"""Strategies, and plans: a strategy with its slots, chunk owners and predictions."""

from collections import Counter
from collections.abc import Sequence
from enum import IntEnum, IntFlag
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import force_setattr

from soapstone.spec.job import SnapshotInterval

StrategyName = Literal["search", "data", "fsdp", "pipeline", "tensor", "3d", "random"]
ExchangeName = Literal["direct", "ring", "host", "rack"]

MAX_MICRO_BATCH_TOKENS = 1 << 24
MAX_LANE_COUNT = 8
MAX_SLOT_COUNT = 1 << 16


class Phase(IntEnum):
    """The three parts of one micro-batch's work in a stage, in execution order."""

    FORWARD = 0
    INPUT_GRADIENT = 1
    WEIGHT_GRADIENT = 2


class Slicing(IntFlag):
    """The phases that a micro-batch runs in slices of rows."""

    NONE = 0
    FORWARD = 1
    INPUT_GRADIENT = 2


class Split(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """How one operator is divided among the nodes of a replica.

    `token_degree` cuts the micro-batch at token-block boundaries, between or inside samples.
    `feature_degrees` has one degree for each of the operator's `dimensions`, or is empty for no
    cut. Shards are numbered in row-major order over (tokens, *dimensions), and shard i runs on
    rank `ranks[i]` of the replica. With `recompute`, the backward pass recomputes the output.
    """

    token_degree: int = 1
    feature_degrees: tuple[int, ...] = ()
    ranks: tuple[int, ...] = (0,)
    recompute: bool = False


class Stage(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Consecutive operators, one for each of `splits`, on replicas of equal width.

    `replicas[r][rank]` is a node index. A node is in at most one replica of a stage, and in any
    number of stages. Weights and accumulators that are not resident are gathered or flushed at
    each use. With `defer_weight_gradients`, weight gradients are tasks of their own; otherwise
    they run in the input-gradient tasks.
    """

    splits: tuple[Split, ...]
    replicas: tuple[tuple[int, ...], ...]
    resident_weights: bool = True
    resident_accumulators: bool = True
    defer_weight_gradients: bool = False

    @property
    def width(self) -> int:
        """The number of nodes in one replica."""
        return len(self.replicas[0])

    @property
    def is_resident(self) -> bool:
        """Whether both weights and accumulators are resident, so its work survives a node loss."""
        return self.resident_weights and self.resident_accumulators


class Strategy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Stages that cover the graph's operators in order, and the token budget of a micro-batch.

    Resident accumulators go to their owners directly, around a ring of the nodes that have them,
    through one node of each host, or through one of each host and then one of each rack. The last
    two relay resident weights in the other direction. `hosts` and `racks` number each node's host
    and rack; for `rack`, empty `hosts` mean one node on each. Without `pack_gradients`, gradients
    and weights travel unpacked, which takes two to three times the bytes and less CPU time.

    With `retains_gradients`, owners sum in memory of their own, so that an accumulator still has
    only its node's work after the exchange. A loss at the end of a step then costs little. That
    takes memory and one more pass over the accumulators, so only the repair after a loss sets it
    (journal/kept-work.md).
    """

    stages: tuple[Stage, ...]
    micro_batch_tokens: Annotated[int, msgspec.Meta(le=MAX_MICRO_BATCH_TOKENS)]
    gradient_exchange: ExchangeName = "direct"
    racks: tuple[int, ...] = ()
    hosts: tuple[int, ...] = ()
    pack_gradients: bool = True
    retains_gradients: bool = False

    @property
    def has_weight_deltas(self) -> bool:
        """Whether resident weights travel as packed differences from the previous step's."""
        is_replicated = any(s.resident_weights and len(s.replicas) > 1 for s in self.stages)
        return self.pack_gradients and is_replicated


class Task(msgspec.Struct, frozen=True, array_like=True):
    """One phase of one micro-batch in one stage. All ranks of its replica run it together."""

    stage: int
    micro_batch: int
    phase: Phase


class Schedule(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The limits within which the workers route micro-batches and order tasks at run time.

    A step's samples are packed into a multiple of `micro_batch_count` micro-batches. A replica
    holds at most `slots[stage][replica]` of them at a time. Until its speed is measured, it is
    taken to need `micro_batch_seconds[stage][replica]` for each. A wide replica runs up to
    `lane_count` tasks at once, so that one computes while another transfers. The first
    `sliced_count` micro-batches run forward in slices of rows, which shortens the pipeline's fill.
    The last `backward_sliced_count` do so for their input gradients, which shortens its drain.

    The planner recomputes `micro_batch_count` and `micro_batch_seconds` for a user's plan.
    Only plans of version 1 have `routes` and `order`, and decoding converts them.
    """

    micro_batch_count: Annotated[int, msgspec.Meta(ge=1)] = 1
    slots: tuple[tuple[Annotated[int, msgspec.Meta(ge=1, le=MAX_SLOT_COUNT)], ...], ...] = ()
    micro_batch_seconds: tuple[tuple[Annotated[float, msgspec.Meta(gt=0)], ...], ...] = ()
    lane_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_LANE_COUNT)] = 1
    sliced_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    backward_sliced_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    routes: tuple[tuple[int, ...], ...] | UnsetType = UNSET
    order: tuple[Task, ...] | UnsetType = UNSET

    def get_slicing(self, micro_batch: int) -> Slicing:
        """Return the sliced phases of `micro_batch`. They repeat every `micro_batch_count`."""
        index = micro_batch % self.micro_batch_count
        is_early = index < self.sliced_count
        is_late = index >= self.micro_batch_count - self.backward_sliced_count
        return Slicing(Slicing.FORWARD * is_early | Slicing.INPUT_GRADIENT * is_late)

    def list_slicings(self) -> list[Slicing]:
        """Return the distinct results of `get_slicing`."""
        first_indices = (0, self.sliced_count, self.micro_batch_count - self.backward_sliced_count)
        return sorted(set(map(self.get_slicing, first_indices)))


class Prediction(msgspec.Struct, frozen=True):
    """Simulated figures. `peak_memory_bytes` is that of the largest node.

    No plan on the same nodes has a step below `lower_bound_seconds`.
    """

    step_seconds: float
    peak_memory_bytes: int
    job_seconds: float
    lower_bound_seconds: float = 0.0


class Plan(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Everything that a worker needs besides the job.

    Node indices refer to `nodes`, each of which runs a worker; `node_count` of them compute.
    `owners` gives each chunk's owner as (chunk count, node index) runs in chunk order. A chunk's
    whole state is stored every `snapshot_interval` steps, and its gradient in the steps between.
    `estimate_scale` is the simulated over the estimated step time of a searched plan, and corrects
    its repairs' estimates.
    With `has_limited_uplinks`, owners keep fewer bytes of weights in the network.
    """

    version: Literal[1, 2] = 2
    nodes: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    node_count: int
    strategy: Strategy
    schedule: Schedule
    owners: tuple[tuple[int, int], ...]
    predicted: Prediction
    search_seconds: float
    snapshot_interval: SnapshotInterval = 1
    may_reassign: bool | UnsetType = UNSET  # Only in version 1.
    estimate_scale: float = 1.0
    has_limited_uplinks: bool = False

    def __post_init__(self) -> None:
        routes = self.schedule.routes
        order = self.schedule.order
        if routes is not UNSET:
            force_setattr(self, "schedule", _convert_order(self.strategy, routes, order or ()))
        force_setattr(self, "version", 2)
        force_setattr(self, "may_reassign", UNSET)

    def list_owners(self) -> list[int]:
        """Return the owner's node index for each chunk."""
        return [node for chunk_count, node in self.owners for _ in range(chunk_count)]


def _convert_order(
    strategy: Strategy, routes: Sequence[Sequence[int]], order: Sequence[Task]
) -> Schedule:
    """Return a schedule with a slot for each micro-batch that `order` has in flight at a time."""
    stages = strategy.stages
    if len(routes) != len(stages) or len({len(route) for route in routes}) != 1 or not routes[0]:
        raise ValueError("schedule.routes does not give each stage a replica for each micro-batch")
    held_counts: Counter[tuple[int, int]] = Counter()
    peak_counts: Counter[tuple[int, int]] = Counter()
    for task in order:
        if not (0 <= task.stage < len(stages) and 0 <= task.micro_batch < len(routes[0])):
            raise ValueError(f"schedule.order has {task}, which schedule.routes lacks")
        key = (task.stage, routes[task.stage][task.micro_batch])
        last_phase = Phase.INPUT_GRADIENT + stages[task.stage].defer_weight_gradients
        held_counts[key] += (task.phase == Phase.FORWARD) - (task.phase == last_phase)
        peak_counts[key] = max(peak_counts[key], held_counts[key])
    slots = tuple(
        tuple(max(1, peak_counts[index, replica]) for replica in range(len(stage.replicas)))
        for index, stage in enumerate(stages)
    )
    return Schedule(len(routes[0]), slots, tuple((1.0,) * len(row) for row in slots))
