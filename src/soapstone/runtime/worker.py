"""The worker process: loads a state, then computes, stores and reports each step."""

import functools
import gc
import os
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from contextlib import suppress

from soapstone.data.files import get_read_count
from soapstone.data.roots import restrict_process
from soapstone.kernels.threadpool import pool
from soapstone.models.weights import load_initial_state, verify_initial_state
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.encoding import decompress_broadcast
from soapstone.protocol.job_transfer import decode_job
from soapstone.protocol.worker_messages import ProgressReport, WorkerSettings
from soapstone.runtime.commit_pacer import CommitPacer
from soapstone.runtime.engine import Engine, StepHooks
from soapstone.runtime.monitor import SuspendedError
from soapstone.runtime.owned_state import OwnedState
from soapstone.runtime.reservation import MemoryReservation
from soapstone.runtime.worker_link import AgentLink, GenerationLink, exit_on_disconnection
from soapstone.runtime.worker_resources import WorkerResources
from soapstone.spec.commit_streams import count_commit_streams
from soapstone.spec.errors import CorruptionError
from soapstone.spec.job import Job
from soapstone.spec.metrics import StepMetrics
from soapstone.spec.plan import Plan
from soapstone.storage.client import StateReader
from soapstone.storage.concurrent_writer import ConcurrentWriter
from soapstone.storage.snapshots import SnapshotSchedule, select_extensible_chains
from soapstone.storage.writer import AppliedGradient, StateWriter
from soapstone.transport.connection import Connection
from soapstone.transport.frames import ChecksumError
from soapstone.transport.mesh import Mesh, MeshHandler

MAX_SET_UP_CPU_SECONDS = 900
"""Further CPU time of a set-up is no progress, so a loop in it ends as a stall."""


@exit_on_disconnection()
def run_worker(agent_socket: socket.socket) -> None:
    """Run the worker that the agent describes on `agent_socket`, until the process is killed.

    A failed worker keeps its connections open, so that peers do not report it as a second fault.
    """
    connection, reservation = Connection(agent_socket), None
    settings: WorkerSettings = connection.receive(WorkerSettings)
    if settings.reserved_bytes:
        reservation = MemoryReservation(
            settings.reserved_bytes, settings.thread_count, settings.niceness
        )
    agent = AgentLink(connection, settings)
    restrict_process(settings.data_roots)
    resources = WorkerResources(settings, reservation)
    agent.on_message = functools.partial(resources.end_earlier_step, agent)
    worker = _Worker(agent.latest, settings, resources)

    def report_progress() -> None:
        while True:
            agent.send_message(worker.build_progress_report())
            time.sleep(settings.progress_interval_seconds)

    threading.Thread(target=report_progress, name="progress", daemon=True).start()
    os.nice(settings.niceness)  # Affects only this thread and those that it starts later.
    while True:
        worker.run_generation(agent.own_failure)
        worker = _Worker(agent.latest, settings, resources)


class _PeerRecorder:
    """Passes events on to the engine's `handler`, and remembers the first peer that failed.

    A broken connection goes to `on_loss` instead, so that the engine computes what it still can.
    """

    def __init__(self, handler: MeshHandler, on_loss: Callable[[Exception], None]) -> None:
        self.get_buffers, self.handle_message = handler.get_buffers, handler.handle_message
        self.failed_peer: int | None = None
        self._handler = handler
        self._on_loss = on_loss

    def handle_error(self, peer: int, error: Exception) -> None:
        if self.failed_peer is None:
            self.failed_peer = peer
        if isinstance(error, OSError) and not isinstance(error, ChecksumError):
            self._on_loss(ConnectionError(f"the connection to worker {peer} failed: {error}"))
        else:
            self._handler.handle_error(peer, error)


class _Worker:
    """One generation of one job on this node."""

    def __init__(
        self, link: GenerationLink, settings: WorkerSettings, resources: WorkerResources
    ) -> None:
        self._link = link
        self._start = link.start
        self._settings = settings
        self._resources = resources
        self._step = link.start.step
        self._engine: Engine | None = None
        self._reader: StateReader | None = None
        self._link_counts: dict[int, int] = {}
        self._writer: ConcurrentWriter | None = None
        self._recorder: _PeerRecorder | None = None
        self._mesh: Mesh | None = None
        self._storer = ThreadPoolExecutor(1, "state-writer")
        self._set_up_clock = time.pthread_getcpuclockid(threading.get_ident())
        self._set_up_start_seconds = time.thread_time()
        self._set_up_seconds = 0
        self._is_closed = False

    def run_generation(self, earlier_failure: Exception | None) -> None:
        """Train until the next generation. A process with an `earlier_failure` only reports it."""
        try:
            if earlier_failure is not None:
                raise earlier_failure
            with suppress(SuspendedError):
                self._train_job()
        except Exception as error:
            self._report_failure(error)
        self._link.wait_for_suspension()
        self._is_closed = True
        if self._writer is not None:
            self._storer.submit(self._writer.close)
        self._storer.shutdown(wait=False)

    def build_progress_report(self) -> ProgressReport:
        engine = self._engine
        progress = messages.WorkerProgress(
            job_id=self._start.job_id,
            generation=self._start.generation,
            progress_count=self._count_progress(),
            step=self._step,
            step_fraction=engine.step_fraction if engine else 0.0,
            is_waiting=self._link.is_waiting or bool(engine and engine.is_waiting),
            overflow_count=engine.overflow_count if engine else 0,
        )
        engine = self._resources.engine
        arena_bytes = engine.resident_bytes if engine else self._settings.reserved_bytes
        return ProgressReport(progress=progress, arena_bytes=arena_bytes)

    def _train_job(self) -> None:
        start, settings, resources = self._start, self._settings, self._resources
        resources.start_listening(self._link)
        job = decode_job(start)
        self._plan = decompress_broadcast(start.plan, Plan)
        if not resources.pools:
            pool.start_threads(settings.thread_count, settings.cpu_ids)
            resources.pools = pool.list_pools()
        if resources.engine is not None:
            # Once all workers listen, none needs the last mesh to end a micro-batch.
            self._link.wait_for_addresses()
            self._link.check_suspension()
        engine = self._engine = resources.replace_engine(start, job, self._plan, self._create_mesh)
        self._link.check_suspension()
        if self._recorder is not None and self._recorder.failed_peer is not None:
            engine.record_lost_peer()
        partial_digest = self._load_state(job, engine)
        own_name = self._plan.nodes[start.node_index]
        partners = (start.holders.keys() - {own_name}) & set(self._plan.nodes)
        partner = self._plan.nodes.index(partners.pop()) if partners else None
        self._pacer = CommitPacer(
            lambda: not engine.expects_losses and engine.is_starting_step(partner),
            settings.peer_timeout_seconds / 2,
        )
        create_writer = functools.partial(
            StateWriter,
            start.job_id,
            engine.state.chunks,
            start.holders,
            settings.secret,
            settings.peer_timeout_seconds,
            start.source.key if start.source else None,
            functools.partial(
                engine.state.check.verify_chunks,
                includes_gradients=self._plan.snapshot_interval > 1
                and not start.stores_loaded_step,
            ),
            replaying_holder=min(start.holders, key=lambda name: name == own_name, default=None),
            wait_for_turn=self._pacer.wait_for_turn,
        )
        sizes = {number: len(state.weights) for number, state in engine.state.chunks.items()}
        stream_count = count_commit_streams(settings.thread_count, sum(sizes.values()))
        writer = self._writer = ConcurrentWriter(create_writer, engine.state.chunks, stream_count)
        self._snapshots = SnapshotSchedule(
            job, start.step + 1, self._plan.snapshot_interval, sizes, self._link_counts
        )
        engine.start(start.step, start.gradient_exponent, start.optimizer_scalars)
        # The engine's checksums are those of the loaded state only if that is unchanged after them.
        if engine.state.compute_digest(start.step) != partial_digest:
            raise CorruptionError(f"the state of step {start.step} changed while it was loaded")
        self._link.send_report(
            messages.WorkerLoaded,
            partial_digest=partial_digest,
            moved_bytes=self._count_moved_bytes(),
        )
        gc.collect()  # The last generation's program.
        self._link.wait_for_run()
        if start.stores_loaded_step:
            self._store_loaded_step(writer, partial_digest)
            return
        for self._step in range(start.step + 1, job.last_step + 1):
            self._run_step(job, engine, writer)

    def _report_failure(self, error: Exception) -> None:
        """Report `error` after the step that is being stored, which can then still commit."""
        peer = self._recorder.failed_peer if self._recorder else None
        peer_name = None if peer is None else self._plan.nodes[peer]
        if not isinstance(error, ConnectionError):
            self._storer.submit(lambda: None).result()
        self._link.report_failure(error, peer_name)

    def _handle_lost_peer(self, error: Exception) -> None:
        if self._engine is not None:
            self._engine.record_lost_peer()
        self._report_failure(error)

    def _count_progress(self) -> int:
        """Return a counter that rises while the worker makes progress.

        During set-up, which runs no instructions, it counts whole CPU seconds of the main thread.
        """
        if self._writer is None:
            cpu_seconds = time.clock_gettime(self._set_up_clock)
            self._set_up_seconds = int(cpu_seconds - self._set_up_start_seconds)
        return (
            min(self._set_up_seconds, MAX_SET_UP_CPU_SECONDS)
            + sum(item.count_progress() for item in self._resources.pools)
            + get_read_count()
            + (self._engine.progress_count if self._engine else 0)
            + (self._mesh.progress_count if self._mesh else 0)
            + (self._reader.progress_count if self._reader else 0)
            + (self._writer.progress_count if self._writer else 0)
        )

    def _create_mesh(self, handler: MeshHandler) -> Mesh:
        start, settings = self._start, self._settings
        addresses = self._link.wait_for_addresses()
        self._recorder = _PeerRecorder(handler, self._handle_lost_peer)
        listener = self._resources.listener
        assert listener is not None
        self._resources.listener = None
        self._mesh = Mesh(
            listener,
            addresses,
            start.node_index,
            settings.secret,
            f"mesh {start.job_id} {start.generation}",
            self._recorder,
            settings.peer_timeout_seconds,
        )
        return self._mesh

    def _load_state(self, job: Job, engine: Engine) -> str:
        """Fill the owned chunks, and return their partial digest."""
        start, settings = self._start, self._settings
        if start.source is None:
            checksum = load_initial_state(
                job, engine.graph, engine.state.chunks, engine.import_exchange
            )
            digest = engine.state.compute_digest(start.step)
            if job.initial_state is None and not job.model.weights:
                # Drawn weights have no known digest, so a second draw must reproduce this one.
                load_initial_state(job, engine.graph, engine.state.chunks)
            else:
                verify_initial_state(engine.state.chunks, checksum)
            return digest
        self._reader = StateReader(start.source, settings.secret, settings.peer_timeout_seconds)
        states = dict(engine.state.chunks)

        def read_states(reader: StateReader) -> str:
            with reader:
                reader.read_states(states)
                self._link_counts = select_extensible_chains(
                    start, self._plan.snapshot_interval, set(states), reader.count_links
                )
                return reader.compute_digest()

        try:  # A frozen holder must not delay the next generation.
            return self._link.wait_for_result(self._storer.submit(read_states, self._reader))
        finally:
            states.clear()  # An abandoned read ends at its next chunk.

    def _count_moved_bytes(self) -> int:
        if self._reader is None:
            return 0
        received_bytes = self._reader.received_bytes
        return received_bytes.total() - received_bytes[self._plan.nodes[self._start.node_index]]

    def _run_step(self, job: Job, engine: Engine, writer: ConcurrentWriter) -> None:
        wait_for_commit = functools.partial(self._link.wait_for_commit, self._step - 1)
        final_metrics: Future[StepMetrics] = Future()

        def start_storing(metrics: StepMetrics) -> None:
            gradients = self._get_logged_gradients(engine.state, metrics)
            write_state = functools.partial(
                writer.write_state,
                StateKey(self._step, self._start.generation),
                gradients,
                self._snapshots.groups,
            )
            snapshot_fraction = 1 - len(gradients) / max(1, len(engine.state.chunks))
            self._storer.submit(
                self._store_step, writer, write_state, final_metrics, engine.work, snapshot_fraction
            )

        hooks = StepHooks(
            before_update=wait_for_commit,
            after_update=start_storing,
            before_clearing=functools.partial(self._link.wait_for_any_commit, self._step - 1),
        )
        if self._plan.snapshot_interval > 1:
            # Until its commit, the previous step's gradients may be on their way to the stores.
            hooks = hooks._replace(before_overwrite=wait_for_commit)
        try:
            final_metrics.set_result(engine.run_step(self._step, hooks))
        finally:
            final_metrics.cancel()  # Has an effect only if validation failed.

    def _store_loaded_step(self, writer: ConcurrentWriter, loaded_digest: str) -> None:
        def write_state() -> tuple[str, tuple[str, ...]]:
            key = StateKey(self._step, self._start.generation)
            partial_digest, holders = writer.write_state(key, {}, self._snapshots.groups)
            if partial_digest != loaded_digest:
                raise CorruptionError(f"the state of step {key.step} changed while it was stored")
            return partial_digest, holders

        metrics: Future[StepMetrics] = Future()
        metrics.set_result(StepMetrics(self._step, None, None, 0.0, 0))
        self._storer.submit(self._store_step, writer, write_state, metrics, messages.StepWork())

    def _get_logged_gradients(
        self, state: OwnedState, metrics: StepMetrics
    ) -> dict[int, AppliedGradient]:
        if metrics.is_skipped:  # It has no gradient, so it is stored as snapshots.
            return {}
        chunks = state.graph.chunks
        derived = set(self._snapshots.list_derived_chunks(metrics.step))
        return {
            number: AppliedGradient(
                state.gradients[number],
                state.update.get_coefficients(chunks[number]),
                unit=1 / metrics.target_tokens,
                ends_chain=number in derived,
            )
            for number in derived.union(self._snapshots.list_logged_chunks(metrics.step))
        }

    def _store_step(
        self,
        writer: ConcurrentWriter,
        write_state: Callable[[], tuple[str, tuple[str, ...]]],
        metrics: Future[StepMetrics],
        work: messages.StepWork,
        snapshot_fraction: float = 1.0,
    ) -> None:
        try:
            assert self._mesh is not None
            received = self._mesh.receive_meter.pop_rate()
            with self._pacer.pace_commit(snapshot_fraction):
                partial_digest, holders = write_state()
            self._link.send_report(
                messages.StepStored,
                metrics=metrics.result(),
                partial_digest=partial_digest,
                holders=holders,
                work=work,
                stored_bytes=writer.sent_bytes,
                store_seconds=writer.holder_seconds,
                disk_seconds=writer.disk_seconds,
                received_bytes=received.byte_count,
                receive_rate=received.bytes_per_second,
                replayed_bytes=writer.replayed_bytes,
                replay_seconds=writer.replay_seconds,
            )
        except CancelledError:
            pass
        except Exception as error:
            if not self._is_closed:  # The state's memory may have been freed.
                self._link.report_failure(error)
