"""Runs at most one worker, relays its messages, and enforces the node's memory limit."""

import asyncio
import logging
import os
import signal
import socket
import time
from collections.abc import Callable
from contextlib import closing, suppress

import msgspec

from soapstone.node.memory import MemoryMeter
from soapstone.node.processes import describe_exit
from soapstone.node.specification_download import SpecificationDownload
from soapstone.node.worker_history import WorkerHistory
from soapstone.node.zygote import Zygote
from soapstone.protocol import messages
from soapstone.protocol.worker_messages import (
    CORRUPT_FRAME_EXIT_STATUS,
    ProgressReport,
    WorkerSettings,
)
from soapstone.transport.channel import Channel
from soapstone.transport.frames import ChecksumError

logger = logging.getLogger(__name__)

_FromWorker = messages.FromWorker | ProgressReport
_Report = Callable[[messages.FromWorker | messages.ReadSpecification], None]


class _Worker:
    """One requested worker. It has a process id and a channel only while its process exists.

    Without a `start` it is a standby, and reports nothing: a new process that reserves memory, or
    a kept one with the work of an earlier generation.
    """

    def __init__(self, job_id: str, generation: int) -> None:
        self.job_id = job_id
        self.generation = generation
        self.arena_bytes = 0
        self.start: messages.StartWorker | None = None
        self.complete_start: messages.StartWorker | None = None  # It has the whole job.
        self.process_id: int | None = None
        self.channel: Channel | None = None
        self.history: WorkerHistory | None = None
        self.expiry: asyncio.TimerHandle | None = None

    def assign_start(
        self,
        start: messages.StartWorker,
        settings: WorkerSettings,
        report: _Report,
    ) -> None:
        self.history = WorkerHistory(start, settings.data_roots, time.monotonic())
        self.start = start
        self.generation = start.generation
        self.report = report
        self.progress = messages.WorkerProgress(job_id=start.job_id, generation=start.generation)
        self.progress_time = time.monotonic()

    def send_start(self) -> None:
        if self.complete_start is not None and self.channel is not None:
            self.channel.send(self.complete_start)

    def record_message(self, message: messages.ToWorker | messages.FromWorker) -> None:
        if self.history is not None:
            self.history.record_message(message, time.monotonic())

    def cancel_expiry(self) -> None:
        if self.expiry is not None:
            self.expiry.cancel()

    def kill_process(self) -> None:
        if self.process_id is not None:
            with suppress(ProcessLookupError):  # It is reaped early only if the zygote has ended.
                os.kill(self.process_id, signal.SIGKILL)
            self.process_id = None


class Supervisor:
    """Forks workers from `zygote`, in tasks of `task_group`. Without a zygote it starts none."""

    def __init__(
        self, zygote: Zygote | None, meter: MemoryMeter, task_group: asyncio.TaskGroup
    ) -> None:
        self._zygote = zygote
        self._meter = meter
        self._task_group = task_group
        self._worker: _Worker | None = None
        self._last_history: WorkerHistory | None = None  # It outlasts its worker.
        self._zygote_lock = asyncio.Lock()
        self._download = SpecificationDownload()

    @property
    def worker_id(self) -> int | None:
        """The process id of the current worker."""
        return self._worker.process_id if self._worker else None

    async def measure_idle_gflops(self, thread_count: int) -> float:
        """Return the rate of each of `thread_count` cores, or 0 if a worker may be using them."""
        if self._zygote is None or self._zygote_lock.locked():
            return 0.0
        async with self._zygote_lock:
            return (await self._zygote.measure_speed(thread_count)).gflops_per_core

    def start_worker(
        self,
        start: messages.StartWorker,
        settings: WorkerSettings,
        report: _Report,
    ) -> None:
        """Replace the current worker, unless it is the one that `start` asks for."""
        if self._zygote is None:
            return
        worker = self._get_worker(start) or self._replace_worker(
            start.job_id, start.generation, settings
        )
        if worker.start is None:
            self._meter.reset_peak()  # Heartbeats name the new worker before it is forked.
            worker.assign_start(start, settings, report)
            self._last_history = worker.history
            worker.complete_start = self._download.complete_start(start, report)
            worker.send_start()

    def handle_piece(self, piece: messages.SpecificationPiece) -> None:
        """Take a piece of the specification that the current worker's start waits for."""
        worker = self._get_worker(piece)
        if (
            worker
            and worker.start
            and not worker.complete_start
            and self._download.add_piece(piece)
        ):
            worker.progress_time = time.monotonic()
            worker.complete_start = self._download.complete_start(worker.start, worker.report)
            worker.send_start()

    def start_standby(self, stop: messages.StopWorker, settings: WorkerSettings) -> None:
        """Keep the worker of `stop` for the next generation, or start one with as much memory.

        A repetition renews the standby. Without one, its job has probably paused.
        """
        worker = self._get_worker(stop)
        if worker is None:
            self.stop_job_worker(stop.job_id, stop.generation)
            next_stop = msgspec.structs.replace(stop, generation=stop.generation + 1)
            if (worker := self._get_worker(next_stop)) is None:
                return
        elif stop.keeps_process:
            worker.start = worker.complete_start = None
            worker.generation += 1
        else:
            settings = msgspec.structs.replace(settings, reserved_bytes=worker.arena_bytes)
            worker = self._replace_worker(stop.job_id, stop.generation + 1, settings)
        worker.cancel_expiry()
        worker.expiry = asyncio.get_running_loop().call_later(
            messages.STANDBY_SECONDS, self._expire_standby, worker, worker.generation
        )

    def keep_running_worker(self) -> messages.RunningWorker | None:
        """Describe the current worker if it may have work to keep, and otherwise kill it.

        It then waits for the next controller's decision, however long that takes.
        """
        running = None
        if (worker := self._worker) is not None and worker.history is not None:
            worker.cancel_expiry()
            running = worker.history.describe_worker(time.monotonic(), worker.generation)
        if running is None:
            self.stop_worker()
        return running

    def redirect_reports(self, report: _Report) -> None:
        """Pass the worker's last stored step or failure, and its further reports, to `report`."""
        history = self._last_history
        if (worker := self._worker) is not None:
            worker.report = report
            if worker.start and history and history.last_report:
                report(history.last_report)
        if history and history.own_failure:
            report(history.own_failure)

    def stop_worker(self) -> None:
        """Kill the current worker, if any. It reports nothing more."""
        if self._worker is not None:
            self._worker.kill_process()
            self._worker = None

    def stop_job_worker(self, job_id: str, max_generation: int | None = None) -> None:
        """Kill the current worker if it is of `job_id` and not newer than `max_generation`."""
        worker = self._worker
        if worker is None or worker.job_id != job_id:
            return
        if max_generation is None or worker.generation <= max_generation:
            self.stop_worker()

    def forward_message(self, message: messages.ToWorker) -> None:
        """Pass `message` to the worker of its job and generation, or drop it."""
        if (worker := self._get_worker(message)) and worker.start and worker.channel:
            worker.record_message(message)
            worker.channel.send(message)

    def get_start(self) -> messages.StartWorker | None:
        """Return the start of the current worker, unless that is a standby."""
        worker = self._worker
        return worker.start if worker else None

    def get_progress(self) -> messages.WorkerProgress | None:
        """Return the current worker's last report."""
        if self._worker is None or self._worker.start is None:
            return None
        silent_seconds = time.monotonic() - self._worker.progress_time
        return msgspec.structs.replace(
            self._worker.progress, generation=self._worker.generation, silent_seconds=silent_seconds
        )

    def enforce_memory_limit(self, limit_bytes: int) -> None:
        """Kill and report the worker if the last measurement exceeds `limit_bytes`."""
        used_bytes = self._meter.unreclaimable_bytes
        if self._worker and self._worker.process_id and used_bytes > limit_bytes:
            reason = f"the node used {used_bytes} bytes of memory, over its limit of {limit_bytes}"
            self._fail_worker(self._worker, "memory", reason)

    def _replace_worker(self, job_id: str, generation: int, settings: WorkerSettings) -> _Worker:
        self.stop_worker()
        self._worker = _Worker(job_id, generation)
        self._task_group.create_task(self._run_worker(self._worker, settings))
        return self._worker

    def _expire_standby(self, worker: _Worker, generation: int) -> None:
        if worker is self._worker and worker.start is None and worker.generation == generation:
            self.stop_worker()

    def _get_worker(self, message: messages.JobMessage) -> _Worker | None:
        worker = self._worker
        if worker and (worker.job_id, worker.generation) == (message.job_id, message.generation):
            return worker
        return None

    def _fail_worker(self, worker: _Worker, kind: messages.FailureKind, reason: str) -> None:
        if worker is not self._worker:
            return
        logger.warning("job %s, generation %d: %s", worker.job_id, worker.generation, reason)
        self.stop_worker()
        if worker.start is not None:
            failure = messages.WorkerFailed(
                job_id=worker.job_id, generation=worker.generation, kind=kind, reason=reason
            )
            worker.record_message(failure)
            worker.report(failure)

    async def _run_worker(self, worker: _Worker, settings: WorkerSettings) -> None:
        assert self._zygote is not None
        async with self._zygote_lock:
            if worker is not self._worker:
                return
            try:
                channel = await self._fork_worker(self._zygote, worker)
            except OSError as error:
                self._fail_worker(worker, "system", f"cannot start the worker: {error}")
                return
            with closing(channel):
                channel.send(settings)
                worker.channel = channel
                worker.send_start()
                with suppress(OSError):
                    await self._relay_messages(worker, channel)
            worker.kill_process()
            # A start that arrives while it is reaped needs a new one.
            self._expire_standby(worker, worker.generation)
            exit_code = await self._zygote.reap_worker()
        if exit_code == CORRUPT_FRAME_EXIT_STATUS:
            self._fail_worker(worker, "corruption", "a frame to the worker had a wrong checksum")
        else:
            self._fail_worker(worker, "crash", f"the worker {describe_exit(exit_code)}")

    async def _fork_worker(self, zygote: Zygote, worker: _Worker) -> Channel:
        """Start the process of `worker`, and return the channel to it."""
        agent_socket, worker_socket = socket.socketpair()
        with worker_socket:
            channel = Channel(*await asyncio.open_connection(sock=agent_socket), _FromWorker)
            try:
                worker.process_id = await zygote.fork_worker(worker_socket)
            except BaseException:
                channel.close()
                raise
        return channel

    async def _relay_messages(self, worker: _Worker, channel: Channel) -> None:
        while worker is self._worker:
            try:
                message = await channel.receive()
            except ChecksumError as error:
                self._fail_worker(worker, "corruption", f"from the worker, {error}")
                return
            if isinstance(message, ProgressReport):
                worker.progress = message.progress
                worker.progress_time = time.monotonic()
                worker.arena_bytes = message.arena_bytes
            elif worker is self._worker:
                if message.generation == worker.generation:
                    worker.record_message(message)
                worker.report(message)
