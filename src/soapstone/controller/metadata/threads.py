"""Runs one term's calls of the metadata store on threads, so that no kind can starve another."""

import asyncio
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from enum import Enum, auto
from typing import TypeVar

from soapstone.controller.environment import RecordWrite
from soapstone.controller.metadata.store import MetadataUnavailableError, TooFewWitnessesError

logger = logging.getLogger(__name__)

T = TypeVar("T")

METADATA_RETRY_SECONDS = 0.1


class CallKind(Enum):
    """The kinds of metadata calls. Each has its own thread pool."""

    HEARTBEAT = auto()
    TERM_READ = auto()
    COMMIT = auto()
    """A write of a job that has, or is about to have, workers."""
    BATCH = auto()
    """A write that changes only a record, and shares a transaction with others."""
    ARCHIVE = auto()
    EVENTS = auto()
    OTHER = auto()


_THREAD_COUNTS = {CallKind.COMMIT: 64, CallKind.OTHER: 8}  # The log batches waiting calls.


def classify_write(write: RecordWrite) -> CallKind:
    """Return the kind of call that applies `write`."""
    record = write.record
    if write.rows or record.state in ("starting", "running"):
        return CallKind.COMMIT
    if write.blobs or not write.expected or write.expected.get_blob_ids() != record.get_blob_ids():
        return CallKind.OTHER
    return CallKind.BATCH


class MetadataThreads:
    """The thread pools of all kinds. Their threads exit when this object is freed."""

    def __init__(self) -> None:
        self._executors = {
            kind: ThreadPoolExecutor(_THREAD_COUNTS.get(kind, 1), kind.name.lower())
            for kind in CallKind
        }

    async def call_once(self, kind: CallKind, function: Callable[..., T], *arguments: object) -> T:
        """Return `function(*arguments)`."""
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._executors[kind], function, *arguments)

    async def repeat_call(
        self, kind: CallKind, function: Callable[..., T], *arguments: object
    ) -> T:
        """Repeat `function(*arguments)` until it does not raise MetadataUnavailableError."""
        while True:
            try:
                return await self.call_once(kind, function, *arguments)
            except MetadataUnavailableError as error:
                if not isinstance(error, TooFewWitnessesError):  # That is logged once.
                    logger.warning("repeating %s: %s", function.__name__, error)
                await asyncio.sleep(METADATA_RETRY_SECONDS)
