"""Sends to many channels without blocking the event loop."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Sequence

from soapstone.transport.channel import Channel
from soapstone.transport.frames import FrameError, encode_frame

MIN_SLICE_SECONDS = 0.004


class Outbox:
    """A FIFO queue of messages, which `send_forever` encodes and sends in slices of time.

    A system call takes 30 to 500 microseconds, so a broadcast to 1,000 nodes would delay every
    other task by up to 0.5 s (journal/status-latency.md). A message that cannot be encoded is
    dropped, and passed to `handle_error`.
    """

    def __init__(self, handle_error: Callable[[object, Exception], None]) -> None:
        self._handle_error = handle_error
        self._queue: deque[tuple[Sequence[Channel], object]] = deque()
        self._has_message = asyncio.Event()

    def add_message(self, channels: Sequence[Channel], message: object) -> None:
        """Queue `message`, which must not change afterwards, for each of `channels`."""
        self._queue.append((channels, message))
        self._has_message.set()

    async def send_forever(self) -> None:
        """Send the queued messages until the task is cancelled."""
        while True:
            await self._has_message.wait()
            await self._send_queued()
            self._has_message.clear()

    async def _send_queued(self) -> None:
        """A slice is as long as the pause before it, so that a saturated loop cannot starve it."""
        deadline = time.monotonic() + MIN_SLICE_SECONDS
        while self._queue:
            channels, message = self._queue.popleft()
            try:
                frame = encode_frame(message)
            except (FrameError, OverflowError) as error:
                self._handle_error(message, error)
                continue
            for channel in channels:
                channel.send_frame(frame)
                if (paused_at := time.monotonic()) > deadline:
                    await asyncio.sleep(0)
                    now = time.monotonic()
                    deadline = now + max(MIN_SLICE_SECONDS, now - paused_at)
