"""Loads and stores the chunks of one owner, on that owner's worker or on its twin's."""

import functools
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor

from soapstone.kernels.threadpool import pool
from soapstone.models.weights import load_initial_state
from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk
from soapstone.program.row_lookups import find_packed_chunks
from soapstone.protocol.checkpoint import StateKey
from soapstone.runtime.engine import Engine
from soapstone.runtime.mirror import Mirror
from soapstone.runtime.worker_link import AgentLink
from soapstone.spec.errors import CorruptionError
from soapstone.spec.job import Job
from soapstone.spec.metrics import StepMetrics
from soapstone.spec.plan import Plan
from soapstone.storage.client import StateReader
from soapstone.storage.snapshots import SnapshotSchedule, select_extensible_chains
from soapstone.storage.writer import AppliedGradient, StateWriter

Write = Callable[[], tuple[str, tuple[str, ...]]]
"""Stores a step, and returns its partial digest and the acknowledging nodes."""


class StoredShare:
    """The chunks that `engine` owns, or those that it mirrors. A mirror goes to the local store."""

    def __init__(
        self, link: AgentLink, job: Job, plan: Plan, engine: Engine, *, is_mirror: bool
    ) -> None:
        start = link.start
        self._start = start
        self._settings = link.settings
        self._job = job
        self._interval = plan.snapshot_interval
        self._engine = engine
        self._name = plan.nodes[start.node_index]
        self._chunks: Engine | Mirror = engine.mirror if is_mirror else engine
        self._packed_numbers = find_packed_chunks(engine.graph, self._chunks.states)
        self._source = start.mirrored_source if is_mirror else start.source
        self._exchange = None if is_mirror else engine.import_exchange
        self._reader: StateReader | None = None
        stores = {self._name: start.holders[self._name]} if is_mirror else start.holders
        peer = start.mirrored_index if is_mirror else start.twin_index
        self._holders = set(stores) if peer is None else {self._name, plan.nodes[peer]}
        self.writer = StateWriter(
            start.job_id,
            self._chunks.states,
            stores,
            link.settings.secret,
            link.settings.peer_timeout_seconds,
            start.source.key if start.source else None,
            functools.partial(
                self._chunks.chunk_check.verify_chunks, includes_gradients=self._interval > 1
            ),
        )

    @property
    def progress_count(self) -> int:
        """A counter that rises with every loaded chunk and stored byte."""
        return self.writer.progress_count + (len(self._reader.digests) if self._reader else 0)

    def load_state(self) -> str:
        """Fill the chunks, and return their partial digest."""
        self._digest = self._read_state() if self._source else self._initialize_state()
        link_counts = self._reader.link_counts if self._reader else {}
        self._snapshots = SnapshotSchedule(
            self._job,
            self._start.step + 1,
            self._interval,
            {number: len(state.weights) for number, state in self._chunks.states.items()},
            select_extensible_chains(self._start.job_id, self._source, self._holders, link_counts),
        )
        return self._digest

    def verify_loaded_state(self) -> None:
        """Raise CorruptionError if the state changed before the engine took its checksums."""
        if _compute_digest(self._start.step, self._chunks.states) != self._digest:
            raise CorruptionError(
                f"the state of step {self._start.step} changed while it was loaded"
            )

    def count_moved_bytes(self) -> int:
        """Return the bytes that `load_state` read from other nodes."""
        if self._reader is None:
            return 0
        return self._reader.received_bytes.total() - self._reader.received_bytes[self._name]

    def prepare_write(self, metrics: StepMetrics) -> Write:
        """Return the write of the step that the engine has just applied."""
        key = StateKey(metrics.step, self._start.generation)
        # A skipped step has no gradient, so it is stored as snapshots.
        logged = () if metrics.is_skipped else self._snapshots.list_logged_chunks(metrics.step)
        chunks = self._engine.graph.chunks
        gradients = {
            number: AppliedGradient(
                self._chunks.gradients[number],
                self._engine.update.get_coefficients(chunks[number]),
                number in self._packed_numbers,
            )
            for number in logged
        }
        return functools.partial(self.writer.write_state, key, gradients, self._snapshots.groups)

    def _initialize_state(self) -> str:
        job = self._job
        states = self._chunks.states
        load_initial_state(job, self._engine.graph, states, self._exchange)
        digest = _compute_digest(self._start.step, states)
        if job.initial_state is None and not job.model.weights and self._exchange:
            # Drawn weights have no known digest, so the owner's second draw must reproduce it.
            load_initial_state(job, self._engine.graph, states)
        return digest

    def _read_state(self) -> str:
        assert self._source is not None
        settings = self._settings
        self._reader = StateReader(self._source, settings.secret, settings.peer_timeout_seconds)
        with self._reader as reader:
            reader.read_states(self._chunks.states)
            return reader.compute_digest()


def _compute_digest(step: int, states: Mapping[int, ChunkState]) -> str:
    with ThreadPoolExecutor(pool.get_thread_count(), "digest") as threads:
        return format_digest(sum(threads.map(lambda n: hash_chunk(n, step, states[n]), states)))
