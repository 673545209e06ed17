"""Strategies, and plans: a strategy with its task order, chunk owners and predictions."""

from collections.abc import Sequence
from enum import IntEnum
from typing import Annotated, Literal

import msgspec

from soapstone.spec.job import SnapshotInterval

StrategyName = Literal["search", "data", "fsdp", "pipeline", "tensor", "3d", "random"]
ExchangeName = Literal["direct", "ring", "host", "rack"]

MAX_MICRO_BATCH_TOKENS = 1 << 24

MIN_REASSIGNED_SHARE = 3
"""With fewer micro-batches a replica, all are claimed before any difference in speed shows."""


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
    and weights travel unpacked, which takes two to three times the bytes and less CPU time.
    """

    stages: tuple[Stage, ...]
    micro_batch_tokens: Annotated[int, msgspec.Meta(le=MAX_MICRO_BATCH_TOKENS)]
    gradient_exchange: ExchangeName = "direct"
    racks: tuple[int, ...] = ()
    hosts: tuple[int, ...] = ()
    pack_gradients: bool = True

    @property
    def has_weight_deltas(self) -> bool:
        """Whether resident weights travel as packed differences from the previous step's."""
        is_replicated = any(s.resident_weights and len(s.replicas) > 1 for s in self.stages)
        return self.pack_gradients and is_replicated


def can_reassign(stages: Sequence[Stage], micro_batch_count: int) -> bool:
    """Return whether each micro-batch runs on one node, which another can replace in time."""
    is_one_node = len(stages) == 1 and stages[0].width == 1
    return is_one_node and 1 < len(stages[0].replicas) <= micro_batch_count / MIN_REASSIGNED_SHARE


class Task(msgspec.Struct, frozen=True, array_like=True):
    """One phase of one micro-batch in one stage. All ranks of its replica run it together."""

    stage: int
    micro_batch: int
    phase: Phase


class Schedule(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The replica `routes[stage][micro_batch]` of every micro-batch, and the order of all tasks.

    `order` is a topological order: forward tasks follow those of earlier stages, input-gradient
    tasks follow those of later stages. Each node runs its own tasks in this order. A step whose
    samples need more micro-batches than the schedule has runs it several times.
    """

    routes: tuple[tuple[int, ...], ...]
    order: tuple[Task, ...]

    @property
    def micro_batch_count(self) -> int:
        """The number of micro-batches in one run of the schedule."""
        return len(self.routes[0])


class Prediction(msgspec.Struct, frozen=True):
    """Simulated figures. `peak_memory_bytes` is that of the largest node."""

    step_seconds: float
    peak_memory_bytes: int
    job_seconds: float


class Plan(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Everything that a worker needs besides the job.

    Node indices refer to `nodes`, each of which runs a worker; `node_count` of them compute.
    `owners` gives each chunk's owner as (chunk count, node index) runs in chunk order. A chunk's
    whole state is stored every `snapshot_interval` steps, and its gradient in the steps between.
    With `may_reassign`, replicas of one node may take each other's unstarted micro-batches. It is
    set unless the user gave a plan without it (journal/stragglers.md). `estimate_scale` is the
    simulated over the estimated step time of a searched plan, and corrects its repairs' estimates.
    With `has_limited_uplinks`, owners keep fewer bytes of weights in the network.
    """

    version: Literal[1] = 1
    nodes: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    node_count: int
    strategy: Strategy
    schedule: Schedule
    owners: tuple[tuple[int, int], ...]
    predicted: Prediction
    search_seconds: float
    snapshot_interval: SnapshotInterval = 1
    may_reassign: bool = False
    estimate_scale: float = 1.0
    has_limited_uplinks: bool = False

    def list_owners(self) -> list[int]:
        """Return the owner's node index for each chunk."""
        return [node for chunk_count, node in self.owners for _ in range(chunk_count)]
