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


class BranchPoint(msgspec.Struct, frozen=True, array_like=True):
    """After a restore, `next_generation` continued a history of `step` and `history_generation`."""

    step: int
    history_generation: int
    next_generation: int


class Checkpoint(msgspec.Struct, frozen=True, kw_only=True):
    """A committed state of `chunk_count` chunks. `job_hash` identifies the job's mathematics.

    That excludes `skip_steps`: the (start, stop) ranges of the steps that were skipped so far.
    `used_seconds` is that of the job's record at the commit, for a restore of the metadata.
    If the job has adopted this state after a restore, `replaced_generation` is the highest
    generation of the commits that it had until then, or 0 if that of `row` is no lower.
    `branch_points` are the last restores at which this state's history may have left another one.
    """

    key: StateKey
    chunk_count: int
    job_hash: str
    row: HistoryRow
    skip_steps: tuple[tuple[int, int], ...] = ()
    used_seconds: float = 0.0
    replaced_generation: int = 0
    branch_points: tuple[BranchPoint, ...] = ()

    @property
    def history_generation(self) -> int:
        """The highest generation of the rows up to this step. It never decreases in one history."""
        return max(self.row.generation, self.replaced_generation)

    def excludes_row(self, row: HistoryRow) -> bool:
        """Return whether another history has committed `row`. Its digest may still be equal."""
        return row.generation > self.history_generation or any(
            row.metrics.step > point.step or row.generation > point.history_generation
            for point in self.branch_points
            if row.generation < point.next_generation
        )

    def may_span_restore(self, other: "Checkpoint", min_generation: int) -> bool:
        """Return whether `other` may be of another history. `min_generation` is the registry's."""
        earlier, later = sorted((self.history_generation, other.history_generation))
        is_adopted = bool(self.replaced_generation or other.replaced_generation)
        return is_adopted or (earlier < later and earlier <= min_generation)

    def supersedes(self, other: "Checkpoint", other_row: HistoryRow | None = None) -> bool:
        """Return whether a restore had lost `other`, which is not known to follow from this state.

        `other_row` is this step's row in the history of a later `other`.
        """
        if self.history_generation <= other.replaced_generation != 0:
            return False
        if self.key.step == other.key.step:
            other_row = other.row
        elif self.key.step > other.key.step:
            return False
        elif other_row is None or other_row.metrics.step != self.key.step:
            return self.history_generation > other.history_generation
        is_later = self.row.committed_at > other.row.committed_at
        is_later |= self.replaced_generation >= other.history_generation > 0
        return is_later and self.row.digest != other_row.digest


class Shard(msgspec.Struct, frozen=True, array_like=True):
    """Chunks that have the same holders (node names)."""

    chunks: ChunkRanges
    holders: tuple[str, ...]


Placement = tuple[Shard, ...]


class StateLocation(msgspec.Struct, frozen=True, kw_only=True):
    """Where to read chunks of the state `key` of job `job_id`.

    A reader tries each shard's holders in order. `stores` has the address of every holder.
    """

    job_id: str
    key: StateKey
    shards: Placement
    stores: dict[str, Address]
