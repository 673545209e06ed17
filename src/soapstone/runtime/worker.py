"""The worker process: loads a state, then computes, stores and reports each step."""

import functools
import gc
import os
import socket
import threading
import time
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor

from soapstone.data.files import get_read_count
from soapstone.data.roots import restrict_process
from soapstone.kernels.threadpool import pool
from soapstone.protocol import messages
from soapstone.protocol.encoding import decompress_broadcast, decompress_value
from soapstone.protocol.worker_messages import ProgressReport, WorkerSettings
from soapstone.runtime.commit_pacer import CommitPacer
from soapstone.runtime.engine import Engine, StepHooks
from soapstone.runtime.mirror import Twins
from soapstone.runtime.reservation import Reservation
from soapstone.runtime.stored_share import StoredShare, Write
from soapstone.runtime.worker_link import AgentLink, exit_on_disconnection
from soapstone.spec.job import Job
from soapstone.spec.metrics import StepMetrics
from soapstone.spec.plan import Plan
from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.connection import Connection
from soapstone.transport.mesh import Mesh, MeshHandler


@exit_on_disconnection()
def run_worker(agent_socket: socket.socket) -> None:
    """Run the worker that the agent describes on `agent_socket`, until the process is killed.

    A failed worker keeps its connections open, so that peers do not report it as a second fault.
    """
    connection, reservation = Connection(agent_socket), None
    settings: WorkerSettings = connection.receive(WorkerSettings)
    if settings.reserved_bytes:
        reservation = Reservation(settings.reserved_bytes, settings.thread_count, settings.niceness)
    link = AgentLink(connection, settings)
    restrict_process(settings.data_roots)
    worker = _Worker(link, reservation)
    threading.Thread(target=worker.report_progress, name="progress", daemon=True).start()
    os.nice(settings.niceness)  # Affects only this thread and those that it starts later.
    try:
        worker.train_job()
    except Exception as error:
        worker.report_failure(error)
    link.wait_until_killed()


class _PeerRecorder:
    """Passes events on to the engine's `handler`, and remembers the first peer that failed."""

    def __init__(self, handler: MeshHandler) -> None:
        self.get_buffers, self.handle_message = handler.get_buffers, handler.handle_message
        self.failed_peer: int | None = None
        self._handler = handler

    def handle_error(self, peer: int, error: Exception) -> None:
        if self.failed_peer is None:
            self.failed_peer = peer
        self._handler.handle_error(peer, error)


class _Worker:
    """One generation of one job on this node."""

    def __init__(self, link: AgentLink, reservation: Reservation | None) -> None:
        self._link, self._start, self._settings = link, link.start, link.settings
        self._step, self._reservation = self._start.step, reservation
        self._engine: Engine | None = None
        self._shares: list[StoredShare] = []
        self._is_loaded = False
        self._recorder: _PeerRecorder | None = None
        self._storer = ThreadPoolExecutor(1, "state-writer")
        self._pacer = CommitPacer(self._is_busy, self._settings.peer_timeout_seconds / 4)
        self._set_up_clock = time.pthread_getcpuclockid(threading.get_ident())
        self._set_up_seconds = 0

    def train_job(self) -> None:
        start, settings = self._start, self._settings
        self._listener = open_listener(settings.bind_host)
        address = settings.advertise_host, get_listener_address(self._listener)[1]
        self._link.send_report(messages.WorkerListening, address=address)
        assert start.job is not None
        job = decompress_value(start.job, Job)
        self._plan = decompress_broadcast(start.plan, Plan)
        pool.start_threads(settings.thread_count, settings.cpu_ids)
        twins = Twins(start.twin_index, start.mirrored_index)
        engine = self._engine = Engine(
            job, self._plan, start.node_index, self._create_mesh, self._reservation, twins
        )
        self._shares = [
            StoredShare(self._link, job, self._plan, engine, is_mirror=is_mirror)
            for is_mirror in ([False] if twins.mirrored is None else [False, True])
        ]
        partial_digest, *mirrored_digests = [share.load_state() for share in self._shares]
        engine.start(start.step, start.gradient_exponent)
        for share in self._shares:
            share.verify_loaded_state()
            if len(self._plan.strategy.stages) > 1:
                share.writer.wait_for_turn = self._pacer.wait_for_turn
        self._is_loaded = True
        self._link.send_report(
            messages.WorkerLoaded,
            partial_digest=partial_digest,
            moved_bytes=sum(share.count_moved_bytes() for share in self._shares),
            mirrored_digest=next(iter(mirrored_digests), None),
        )
        gc.freeze()
        self._link.wait_for_run()
        for self._step in range(start.step + 1, job.last_step + 1):
            self._run_step(engine)

    def report_failure(self, error: Exception) -> None:
        """Report `error` after the step that is being stored, which can then still commit."""
        if not isinstance(error, ConnectionError):
            self._storer.shutdown()
        self._send_failure(error)

    def report_progress(self) -> None:
        while True:
            engine = self._engine
            work, work_seconds = engine.measure_partial_step() if engine else (None, 0.0)
            progress = messages.WorkerProgress(
                job_id=self._start.job_id,
                generation=self._start.generation,
                progress_count=self._count_progress(),
                step=self._step,
                step_fraction=engine.step_fraction if engine else 0.0,
                is_waiting=self._link.is_waiting or bool(engine and engine.is_waiting),
                work=work,
                work_seconds=work_seconds,
                overflow_count=engine.overflow_count if engine else 0,
            )
            arena_bytes = engine.arena.resident_bytes if engine else self._settings.reserved_bytes
            self._link.send_message(ProgressReport(progress=progress, arena_bytes=arena_bytes))
            time.sleep(self._settings.progress_interval_seconds)

    def _count_progress(self) -> int:
        """Set-up has no instructions to count, so the main thread's CPU time stands for them.

        Only whole seconds count, so a thread that merely polls makes no progress.
        """
        if not self._is_loaded:
            self._set_up_seconds = int(time.clock_gettime(self._set_up_clock))
        return (
            self._set_up_seconds
            + get_read_count()
            + (self._engine.progress_count if self._engine else 0)
            + sum(share.progress_count for share in self._shares)
        )

    def _create_mesh(self, handler: MeshHandler) -> Mesh:
        start, settings = self._start, self._settings
        addresses = self._link.wait_for_addresses()
        self._recorder = _PeerRecorder(handler)
        return Mesh(
            self._listener,
            addresses,
            start.node_index,
            settings.secret,
            f"mesh {start.job_id} {start.generation}",
            self._recorder,
            settings.peer_timeout_seconds,
        )

    def _is_busy(self) -> bool:
        return bool(self._engine and self._engine.is_busy) and not self._link.is_waiting

    def _send_failure(self, error: Exception) -> None:
        peer = self._recorder.failed_peer if self._recorder else None
        self._link.report_failure(error, None if peer is None else self._plan.nodes[peer])

    def _run_step(self, engine: Engine) -> None:
        wait_for_commit = functools.partial(self._link.wait_for_commit, self._step - 1)
        final_metrics: Future[StepMetrics] = Future()

        def start_storing(metrics: StepMetrics) -> None:
            writes = [share.prepare_write(metrics) for share in self._shares]
            self._storer.submit(self._store_step, engine, writes, final_metrics, engine.work)

        hooks = StepHooks(before_update=wait_for_commit, after_update=start_storing)
        if self._plan.snapshot_interval > 1:
            # Until its commit, the previous step's gradients may be on their way to the stores.
            hooks = hooks._replace(before_overwrite=wait_for_commit)
        try:
            final_metrics.set_result(engine.run_step(self._step, hooks))
        finally:
            final_metrics.cancel()  # Has an effect only if validation failed.

    def _store_step(
        self,
        engine: Engine,
        writes: list[Write],
        metrics: Future[StepMetrics],
        work: messages.StepWork,
    ) -> None:
        writer = self._shares[0].writer
        try:
            with self._pacer.pace_commit():
                partial_digest, holders = writes[0]()
                engine.mirror.wait_until_updated()
                mirrored_digest, mirrored_holders = writes[1]() if writes[1:] else (None, ())
            work.sent_bytes["commit"] = writer.sent_bytes * len(holders[1:])
            self._link.send_report(
                messages.StepStored,
                metrics=metrics.result(),
                partial_digest=partial_digest,
                holders=holders,
                mirrored_digest=mirrored_digest,
                mirrored_holders=mirrored_holders,
                work=work,
                stored_bytes=writer.sent_bytes,
            )
        except CancelledError:
            pass
        except Exception as error:
            self._send_failure(error)
