"""Committed steps, and where their chunks are stored."""

import msgspec

from soapstone.protocol.ranges import ChunkRanges
from soapstone.spec.metrics import StepMetrics
from soapstone.transport.address import Address


class StateKey(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Identifies one stored state of a job: a step, and the generation that computed it.

    A copy keeps the key of its source. A step that is computed again after an abort has another
    key, so its chunks never mix with the aborted ones.
    """

    step: int
    generation: int


class HistoryRow(msgspec.Struct, frozen=True, kw_only=True):
    """One committed step. It trained on the positions `Job.get_positions(metrics.step)`.

    `committed_at` is in Unix seconds. `step_seconds` is the time since the previous commit, or
    since the workers started to run if the step is the first of its generation.
    """

    metrics: StepMetrics
    digest: str
    generation: int
    node_count: int
    committed_at: float
    step_seconds: float


class CheckpointMetadata(msgspec.Struct, frozen=True, kw_only=True):
    """A committed state of `chunk_count` chunks. `job_hash` identifies the job's mathematics.

    That excludes `skip_steps`: the (start, stop) ranges of the steps that were skipped so far.
    """

    key: StateKey
    chunk_count: int
    job_hash: str
    row: HistoryRow
    skip_steps: tuple[tuple[int, int], ...] = ()


class ChunkShard(msgspec.Struct, frozen=True, array_like=True):
    """Chunks that have the same holders (node names)."""

    chunks: ChunkRanges
    holders: tuple[str, ...]


Placement = tuple[ChunkShard, ...]


class StateLocation(msgspec.Struct, frozen=True, kw_only=True):
    """Where to read chunks of the state `key` of job `job_id`.

    A reader tries each shard's holders in order. `stores` has the address of every holder.
    """

    job_id: str
    key: StateKey
    shards: Placement
    stores: dict[str, Address]
