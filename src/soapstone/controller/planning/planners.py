"""Runs the planner in other processes, so that a search never blocks the controller."""

import asyncio
import sys
import time
from asyncio.subprocess import PIPE, Process
from contextlib import nullcontext, suppress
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

COMMAND = (sys.executable, "-P", "-m", "soapstone.controller.planning.planner_process")
MAX_FOREGROUND_PROCESSES = 5
# Sizings and first plans leave the other foreground processes to recoveries.
MAX_SEARCH_PROCESSES = 4
MAX_SIZING_PROCESSES = 2
BACKGROUND_COMMAND = ("nice", *COMMAND)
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
    ) -> None:
        self._stall_seconds = stall_seconds
        self._time_limit_seconds = time_limit_seconds
        self._command = command
        self._slots = asyncio.Semaphore(size)
        self._idle: list[Process] = []

    async def start_process(self) -> None:
        """Start an idle process ahead of the first request."""
        self._idle.append(
            await asyncio.create_subprocess_exec(*self._command, stdin=PIPE, stdout=PIPE)
        )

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
                status = await _kill_process(process)
                return PlanFailure(f"the planner ended with status {status}", is_input_error=False)
            except asyncio.CancelledError:
                await _kill_process(process)
                raise
            self._idle.append(process)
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
    """One pool for first plans and repairs, and one process for background searches."""

    def __init__(self) -> None:
        self._foreground = PlannerPool(COMMAND, MAX_FOREGROUND_PROCESSES)
        self._background = PlannerPool(BACKGROUND_COMMAND, 1)
        self._search_slots = asyncio.Semaphore(MAX_SEARCH_PROCESSES)
        self._sizing_slots = asyncio.Semaphore(MAX_SIZING_PROCESSES)

    async def start(self) -> None:
        """Start the process that answers the first request."""
        await self._foreground.start_process()

    async def plan(self, request: PlanRequest) -> PlanOutline | PlanFailure:
        """Return the answer to `request`."""
        if request.is_background and request.previous is None:
            return await self._background.plan(request)
        async with self._search_slots if request.previous is None else nullcontext():
            return await self._foreground.plan(request)

    async def size_job(self, request: SizingRequest) -> Sizing | PlanFailure:
        """Return the answer to `request`. A planner that fails is replaced, as for a plan."""
        async with self._sizing_slots, self._search_slots:
            for _ in range(MAX_PLANNER_FAILURES):
                result: Sizing | PlanFailure = await self._foreground.plan(request)
                if isinstance(result, Sizing) or result.is_input_error:
                    break
            return result

    async def close(self) -> None:
        """Kill the idle processes."""
        for pool in (self._foreground, self._background):
            await pool.close()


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
