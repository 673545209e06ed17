"""The hashes of token files that a submission can take from other jobs.

The search takes no longer than hashing the files would, however many jobs and lists there are.
"""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing, suppress
from functools import partial

from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.shared_calls import compute_for_job, compute_in_thread
from soapstone.protocol.api import KnownHashes
from soapstone.protocol.record import FINAL_STATES
from soapstone.spec.input_files import list_corpus_files, list_datasets
from soapstone.spec.job import InputFile, Job, TokenFile

MAX_RECENT_CORPORA = 32
HASH_BYTES_PER_SECOND = 200e6
MIN_SEARCH_SECONDS = 1.0

_Files = tuple[TokenFile, ...]
_Key = tuple[object, ...]


class CorpusHashes:
    """Knows the files of the jobs of `coordinator`, and those of its latest submissions."""

    def __init__(
        self, coordinator: Coordinator, wait_until: Callable[[Callable[[], bool]], Awaitable[None]]
    ) -> None:
        self._coordinator = coordinator
        self._wait_until = wait_until
        self._recent_files: deque[_Files] = deque(maxlen=MAX_RECENT_CORPORA)

    def record_submission(self, job: Job) -> None:
        """Remember the hashes of `job`, also for the time after it has been archived."""
        for data in list_datasets(job):
            is_hashed = bool(data.files) and data.files[0].file.content_hash is not None
            if is_hashed and all(data.files is not files for files in self._recent_files):
                self._recent_files.append(data.files)

    async def find_hashes(self, job: Job) -> list[KnownHashes | None]:
        """Return the latest known hashes of each of `list_corpus_files(job)`."""
        keys, missing = await compute_for_job(job, _list_keys, job)
        seconds = MIN_SEARCH_SECONDS + sum(missing.values()) / HASH_BYTES_PER_SECOND
        found: dict[_Key, KnownHashes] = {}
        searched: dict[int, _Files] = {}  # Jobs share equal lists.
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds), aclosing(self._iterate_lists(job)) as lists:
                while len(found) < len(missing) and (files := await anext(lists, None)) is not None:
                    if id(files) not in searched:
                        searched[id(files)] = files
                        found = await compute_in_thread(_select_hashes, files, missing) | found
        return list(map(found.get, keys))

    async def _iterate_lists(self, job: Job) -> AsyncGenerator[_Files, None]:
        """Yield the latest first. Unread lists that other patterns have selected come last."""
        for files in reversed(list(self._recent_files)):
            yield files
        for is_first_pass in (True, False):
            for job_id, machine in reversed(list(self._coordinator.jobs.items())):
                await asyncio.sleep(0)
                datasets = []
                if machine.record.state in FINAL_STATES:
                    continue
                if is_first_pass and machine.specifications.unread_segments:
                    patterns_hash = None
                    with machine.isolate_errors():
                        patterns_hash = machine.settings.data.patterns_hash
                    if patterns_hash != job.data.patterns_hash:
                        continue
                await self._wait_until(partial(self._coordinator.load_job, job_id))
                with machine.isolate_errors():
                    datasets = list_datasets(machine.job)
                for data in datasets:
                    yield data.files


def _get_key(file: InputFile) -> _Key:
    return file.url.partition("?")[0], file.size_bytes, file.fingerprint, file.version, file.stamp


def _list_keys(job: Job) -> tuple[list[_Key], dict[_Key, int]]:
    """Return the key of each file, and the sizes of those that a hash can be found for."""
    files = list_corpus_files(job)
    return list(map(_get_key, files)), {_get_key(f): f.size_bytes for f in files if f.version}


def _select_hashes(files: _Files, keys: dict[_Key, int]) -> dict[_Key, KnownHashes]:
    return {
        key: KnownHashes(file.content_hash, file.blocks)
        for item in files
        for file in item.list_files()
        if file.content_hash and file.blocks and (key := _get_key(file)) in keys
    }
