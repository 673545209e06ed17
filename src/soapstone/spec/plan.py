"""Strategies, and plans: a strategy with its schedule, chunk owners and predictions."""

from collections import Counter
from collections.abc import Sequence
from enum import IntEnum
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import force_setattr

from soapstone.spec.job import SnapshotInterval

StrategyName = Literal["search", "data", "fsdp", "pipeline", "tensor", "3d", "random"]
ExchangeName = Literal["direct", "ring", "host", "rack"]

MAX_MICRO_BATCH_TOKENS = 1 << 24
MAX_SEARCH_SECONDS = 300

_PositiveCount = Annotated[int, msgspec.Meta(ge=1, le=1 << 24)]


class Phase(IntEnum):
    """The three parts of one micro-batch's work in a stage, in execution order."""

    FORWARD = 0
    INPUT_GRADIENT = 1
    WEIGHT_GRADIENT = 2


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


class Strategy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Stages that cover the graph's operators in order, and the token budget of a micro-batch.

    Resident accumulators go to their owners directly, around a ring of the nodes that have them,
    through one node of each host, or through one of each host and then one of each rack. The last
    two relay resident weights in the other direction. `hosts` and `racks` number each node's host
    and rack; for `rack`, empty `hosts` mean one node on each. Without `pack_gradients`, gradients
    travel as 8-byte integers, which takes twice the bytes and no packing.
    """

    stages: tuple[Stage, ...]
    micro_batch_tokens: Annotated[int, msgspec.Meta(le=MAX_MICRO_BATCH_TOKENS)]
    gradient_exchange: ExchangeName = "direct"
    racks: tuple[int, ...] = ()
    hosts: tuple[int, ...] = ()
    pack_gradients: bool = True


class Task(msgspec.Struct, frozen=True, array_like=True):
    """One phase of one micro-batch in one stage. All ranks of its replica run it together.

    `part` is the index of a forward phase's token slice, or of a weight gradient's matrix.
    """

    stage: int
    micro_batch: int
    phase: Phase
    part: int = 0


class Schedule(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The limits within which workers route and order tasks at run time.

    A step's samples are packed into `micro_batch_count` micro-batches, or a multiple if they need
    more. A replica holds at most `slot_counts[stage][replica]` at a time. The forward phase of
    micro-batch i runs in `forward_slice_counts[i]` token slices, and that of later ones whole.
    A wide replica runs up to `workspace_count` tasks, so that one computes while another waits for
    a transfer. A weight-gradient call covers up to `weight_gradient_batch_size` micro-batches.
    With `is_breadth_first`, a node prefers the task that has the most stages ahead of it.

    Version 1 had only `routes` and `order`. They are converted, and are unset afterwards.
    """

    micro_batch_count: _PositiveCount = 1
    slot_counts: tuple[tuple[_PositiveCount, ...], ...] = ()
    forward_slice_counts: tuple[Annotated[int, msgspec.Meta(ge=1, le=64)], ...] = ()
    workspace_count: Annotated[int, msgspec.Meta(ge=1, le=8)] = 1
    weight_gradient_batch_size: _PositiveCount = 1
    is_breadth_first: bool = False
    routes: tuple[tuple[int, ...], ...] | UnsetType = UNSET
    order: tuple[Task, ...] | UnsetType = UNSET


def _convert_schedule(
    stages: Sequence[Stage], routes: Sequence[Sequence[int]], order: Sequence[Task]
) -> Schedule:
    """Give each replica a slot for each micro-batch that a version 1 `order` has in flight."""
    if len(routes) != len(stages) or not all(
        0 < len(route) == len(routes[0]) and all(0 <= r < len(stage.replicas) for r in route)
        for stage, route in zip(stages, routes, strict=True)
    ):
        raise ValueError("schedule.routes does not give each stage a replica for each micro-batch")
    micro_batch_count = max(map(len, routes), default=1)
    in_flight = Counter[tuple[int, int]]()
    slot_counts = [[1] * len(stage.replicas) for stage in stages]
    for task in order:
        if not (0 <= task.stage < len(stages) and 0 <= task.micro_batch < micro_batch_count):
            raise ValueError(f"schedule.order has {task}, which is outside schedule.routes")
        replica = routes[task.stage][task.micro_batch]
        is_last = task.phase == Phase.INPUT_GRADIENT + stages[task.stage].defer_weight_gradients
        in_flight[task.stage, replica] += (task.phase == Phase.FORWARD) - is_last
        counts = slot_counts[task.stage]
        counts[replica] = max(counts[replica], in_flight[task.stage, replica])
    return Schedule(micro_batch_count, tuple(map(tuple, slot_counts)))


class Prediction(msgspec.Struct, frozen=True):
    """Simulated figures. `peak_memory_bytes` is that of the largest node.

    No plan for these nodes has a step below `lower_bound_seconds`, which version 1 lacks.
    """

    step_seconds: float
    peak_memory_bytes: int
    job_seconds: float
    lower_bound_seconds: float | None = None


class Plan(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Everything that a worker needs besides the job.

    Node indices refer to `nodes`, each of which runs a worker; `node_count` of them compute.
    `owners` gives each chunk's owner as (chunk count, node index) runs in chunk order. A chunk's
    whole state is stored every `snapshot_interval` steps, and its gradient in the steps between.
    With `has_limited_uplinks`, owners keep fewer bytes of weights in the network. Each node of one
    of the `twin_groups` has the memory to mirror the chunks of any other node of its group.
    Decoding makes version 2 of a version 1 plan, without its `may_reassign` and `estimate_scale`.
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
    may_reassign: bool | UnsetType = UNSET
    estimate_scale: float | UnsetType = UNSET
    has_limited_uplinks: bool = False
    twin_groups: tuple[tuple[int, ...], ...] = ()

    def __post_init__(self) -> None:
        routes, order = self.schedule.routes, self.schedule.order
        if routes is not UNSET or order is not UNSET:
            schedule = _convert_schedule(self.strategy.stages, routes or (), order or ())
            force_setattr(self, "schedule", schedule)
        force_setattr(self, "may_reassign", UNSET)
        force_setattr(self, "estimate_scale", UNSET)
        force_setattr(self, "version", 2)

    def list_owners(self) -> list[int]:
        """Return the owner's node index for each chunk."""
        return [node for chunk_count, node in self.owners for _ in range(chunk_count)]
