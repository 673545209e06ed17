"""Runs the planner in other processes, so that a search never blocks the controller."""

import asyncio
import logging
import signal
import sys
import time
from asyncio.subprocess import PIPE, Process
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import msgspec
import psutil

from soapstone.controller.environment import (
    PlanFailure,
    PlanOutline,
    PlanRequest,
    Request,
    SizingRequest,
)
from soapstone.controller.job.plans import MAX_PLANNER_FAILURES
from soapstone.protocol.record import Sizing
from soapstone.transport.frames import PREFIX_BYTES, decode_body, decode_prefix, encode_frame

logger = logging.getLogger(__name__)

COMMAND = (sys.executable, "-P", "-m", "soapstone.controller.planning.planner_process")
MAX_SEARCH_PROCESSES = 4
# Beyond those, this many serve only users for whom no first plan is being searched.
SPARE_SEARCH_PROCESSES = 3
MAX_SIZING_PROCESSES = 2
MAX_FORECAST_PROCESSES = 1
# Sizings and first plans leave these to recoveries.
MIN_REPAIR_PROCESSES = 3
MAX_IDLE_PROCESSES = 5
BACKGROUND_NICENESS = 10
MAX_RETRY_SECONDS = 30.0
STALL_SECONDS = 30.0
TIME_LIMIT_SECONDS = 900.0


class PlannerPool:
    """Up to `size` planner processes, which stay alive with their imports and caches loaded.

    A request fails, and its process is killed, once that has used no CPU time for
    `stall_seconds` or has not answered within `time_limit_seconds`.
    """

    def __init__(
        self,
        command: tuple[str, ...],
        size: int,
        stall_seconds: float = STALL_SECONDS,
        time_limit_seconds: float = TIME_LIMIT_SECONDS,
        niceness: int = 0,
    ) -> None:
        self._niceness = niceness
        self._stall_seconds = stall_seconds
        self._time_limit_seconds = time_limit_seconds
        self._command = command
        self._slots = asyncio.Semaphore(size)
        self._idle: list[Process] = []

    async def start_process(self) -> None:
        """Start an idle process. A lack of memory or processes only delays that."""
        for delay_seconds in _iterate_delays():
            try:
                process = await asyncio.create_subprocess_exec(
                    *self._command, stdin=PIPE, stdout=PIPE
                )
                break
            except (OSError, RuntimeError) as error:  # The latter: no thread can wait for it.
                logger.warning("cannot start a planner, retrying in %g s: %s", delay_seconds, error)
                await asyncio.sleep(delay_seconds)
        self._idle.append(process)
        with suppress(psutil.Error):
            psutil.Process(process.pid).nice(psutil.Process().nice() + self._niceness)

    async def plan(self, request: Request) -> Any:
        """Return the answer to `request`. Cancelling the call kills the process."""
        async with self._slots:
            self._idle[:] = [process for process in self._idle if process.returncode is None]
            if not self._idle:
                await self.start_process()
            process = self._idle.pop()
            exchange = asyncio.create_task(_exchange_request(process, request))
            try:
                result = await self._await_answer(process, exchange)
            except TimeoutError as error:
                await _kill_process(process)
                return PlanFailure(f"the planner was killed: {error}", is_input_error=False)
            except (OSError, asyncio.IncompleteReadError, psutil.NoSuchProcess):
                with suppress(TimeoutError):  # Its pipes close just before it ends.
                    await asyncio.wait_for(process.wait(), 1.0)
                was_killed = process.returncode in (-signal.SIGKILL, -signal.SIGTERM)
                status = await _kill_process(process)
                reason = f"the planner ended with status {status}"
                return PlanFailure(reason, is_input_error=False, was_killed=was_killed)
            except asyncio.CancelledError:
                await _kill_process(process)
                raise
            self._idle.append(process)
            if len(self._idle) > MAX_IDLE_PROCESSES:
                await _kill_process(self._idle.pop(0))
            return result

    async def close(self) -> None:
        """Kill the idle processes."""
        while self._idle:
            await _kill_process(self._idle.pop())

    async def _await_answer(
        self, process: Process, exchange: asyncio.Task[PlanOutline | PlanFailure]
    ) -> PlanOutline | PlanFailure:
        deadline = time.monotonic() + self._time_limit_seconds
        try:
            cpu_seconds = _read_cpu_seconds(process)
            while not (await asyncio.wait([exchange], timeout=self._stall_seconds))[0]:
                previous_seconds = cpu_seconds
                cpu_seconds = _read_cpu_seconds(process)
                if cpu_seconds == previous_seconds:
                    raise TimeoutError(f"it used no CPU time for {self._stall_seconds:g} s")
                if time.monotonic() > deadline:
                    raise TimeoutError(f"it gave no answer in {self._time_limit_seconds:g} s")
            return exchange.result()
        finally:
            exchange.cancel()


class Planners:
    """One process for background searches, and one pool for all other requests.

    Each kind of request has processes that the others cannot take, and so do further users.
    """

    def __init__(self) -> None:
        search_count = MAX_SEARCH_PROCESSES + SPARE_SEARCH_PROCESSES
        size = search_count + MAX_SIZING_PROCESSES + MAX_FORECAST_PROCESSES + MIN_REPAIR_PROCESSES
        self._foreground = PlannerPool(COMMAND, size)
        self._background = PlannerPool(COMMAND, 1, niceness=BACKGROUND_NICENESS)
        self._search_counts: Counter[str] = Counter()
        self._has_ended_search = asyncio.Event()
        self._sizing_slots = asyncio.Semaphore(MAX_SIZING_PROCESSES)
        self._forecast_slots = asyncio.Semaphore(MAX_FORECAST_PROCESSES)

    async def start(self) -> None:
        """Start the process that answers the first request."""
        await self._foreground.start_process()

    async def plan(self, request: PlanRequest) -> PlanOutline | PlanFailure:
        """Return the answer to `request`."""
        if request.is_forecast:
            async with self._forecast_slots:
                return await self._foreground.plan(request)
        if request.previous is not None:
            return await self._repair_plan(request)
        if request.is_background:
            return await self._background.plan(request)
        counts, user = self._search_counts, request.user
        while counts.total() >= MAX_SEARCH_PROCESSES + SPARE_SEARCH_PROCESSES * (not counts[user]):
            await self._has_ended_search.wait()
        counts[user] += 1
        try:
            return await self._foreground.plan(request)
        finally:
            counts[user] -= 1
            self._has_ended_search.set()
            self._has_ended_search.clear()

    async def _repair_plan(self, request: PlanRequest) -> PlanOutline | PlanFailure:
        """The job has been planned before, so a killed planner is the host's fault."""
        delays = _iterate_delays()
        while True:
            result = await self._foreground.plan(request)
            if not (isinstance(result, PlanFailure) and result.was_killed):
                return result
            logger.warning("job %s: %s, and is started again", request.job_id, result.reason)
            await asyncio.sleep(next(delays))

    async def size_job(self, request: SizingRequest) -> Sizing | PlanFailure:
        """Return the answer to `request`. A planner that fails is replaced, as for a plan."""
        async with self._sizing_slots:
            for _ in range(MAX_PLANNER_FAILURES):
                result: Sizing | PlanFailure = await self._foreground.plan(request)
                if isinstance(result, Sizing) or result.is_input_error:
                    break
            return result

    async def close(self) -> None:
        """Kill the idle processes."""
        for pool in (self._foreground, self._background):
            await pool.close()


def _iterate_delays() -> Iterator[float]:
    seconds = 0.1
    while True:
        yield seconds
        seconds = min(2 * seconds, MAX_RETRY_SECONDS)


async def _exchange_request(process: Process, request: Request) -> Any:
    assert process.stdin is not None and process.stdout is not None
    process.stdin.write(encode_frame(request))
    await process.stdin.drain()
    prefix = decode_prefix(await process.stdout.readexactly(PREFIX_BYTES))
    decoder = msgspec.msgpack.Decoder(PlanOutline | Sizing | PlanFailure)
    return decode_body(decoder, prefix, await process.stdout.readexactly(prefix.body_bytes))


def _read_cpu_seconds(process: Process) -> float:
    times = psutil.Process(process.pid).cpu_times()
    return times.user + times.system


async def _kill_process(process: Process) -> int:
    with suppress(ProcessLookupError):
        process.kill()
    return await process.wait()
