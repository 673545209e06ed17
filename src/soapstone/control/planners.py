"""Runs the planner in other processes, so that a search never blocks the controller."""

import asyncio
import sys
from asyncio.subprocess import PIPE, Process
from contextlib import suppress

import msgspec

from soapstone.protocol.environment import PlanFailure, PlanOutline, PlanRequest
from soapstone.transport.frames import LENGTH_BYTES, decode_length, encode_frame

COMMAND = (sys.executable, "-m", "soapstone.control.planner_process")
MAX_FOREGROUND_PROCESSES = 4
BACKGROUND_COMMAND = ("nice", *COMMAND)


class PlannerPool:
    """Up to `size` planner processes, which stay alive with their imports and caches loaded."""

    def __init__(self, command: tuple[str, ...], size: int) -> None:
        self._command = command
        self._slots = asyncio.Semaphore(size)
        self._idle: list[Process] = []

    async def start_process(self) -> None:
        """Start an idle process ahead of the first request."""
        self._idle.append(
            await asyncio.create_subprocess_exec(*self._command, stdin=PIPE, stdout=PIPE)
        )

    async def plan(self, request: PlanRequest) -> PlanOutline | PlanFailure:
        """Return the answer to `request`. Cancelling the call kills the process."""
        async with self._slots:
            if not self._idle:
                await self.start_process()
            process = self._idle.pop()
            try:
                result = await _exchange_request(process, request)
            except (OSError, asyncio.IncompleteReadError):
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


class Planners:
    """One pool for the plans that jobs wait for, and one process for background searches."""

    def __init__(self) -> None:
        self._foreground = PlannerPool(COMMAND, MAX_FOREGROUND_PROCESSES)
        self._background = PlannerPool(BACKGROUND_COMMAND, 1)

    async def start(self) -> None:
        """Start the process that answers the first request."""
        await self._foreground.start_process()

    async def plan(self, request: PlanRequest) -> PlanOutline | PlanFailure:
        """Return the answer to `request`."""
        return await (self._background if request.is_background else self._foreground).plan(request)

    async def close(self) -> None:
        """Kill the idle processes."""
        await self._foreground.close()
        await self._background.close()


async def _exchange_request(process: Process, request: PlanRequest) -> PlanOutline | PlanFailure:
    assert process.stdin is not None and process.stdout is not None
    process.stdin.write(encode_frame(request))
    await process.stdin.drain()
    length = decode_length(await process.stdout.readexactly(LENGTH_BYTES))
    body = await process.stdout.readexactly(length)
    return msgspec.msgpack.decode(body, type=PlanOutline | PlanFailure)


async def _kill_process(process: Process) -> int:
    with suppress(ProcessLookupError):
        process.kill()
    return await process.wait()
