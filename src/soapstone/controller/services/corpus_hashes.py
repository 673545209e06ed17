"""The hashes of token files that a submission can take from other jobs."""

from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from functools import partial

from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.shared_calls import compute_for_job
from soapstone.protocol.api import KnownHashes
from soapstone.protocol.record import FINAL_STATES
from soapstone.spec.input_files import list_corpus_files, list_datasets
from soapstone.spec.job import InputFile, Job, TokenFile

MAX_RECENT_CORPORA = 32

_Files = tuple[TokenFile, ...]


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
        jobs = []
        for job_id, machine in list(self._coordinator.jobs.items()):
            if machine.record.state not in FINAL_STATES:
                await self._wait_until(partial(self._coordinator.load_job, job_id))
                with machine.isolate_errors():
                    jobs.append(machine.job)
        lists = [*(d.files for item in jobs for d in list_datasets(item)), *self._recent_files]
        return await compute_for_job(job, _find_hashes, job, {id(n): n for n in lists}.values())


def _find_hashes(job: Job, file_lists: Iterable[_Files]) -> list[KnownHashes | None]:
    def get_key(file: InputFile) -> tuple[object, ...]:
        location = file.url.partition("?")[0]
        return location, file.size_bytes, file.fingerprint, file.version, file.stamp

    keys = list(map(get_key, list_corpus_files(job)))
    found: dict[tuple[object, ...], KnownHashes | None] = dict.fromkeys(keys)
    for files in file_lists:
        for file in (part for item in files for part in item.list_files()):
            if file.version and file.content_hash and file.blocks and get_key(file) in found:
                found[get_key(file)] = KnownHashes(file.content_hash, file.blocks)
    return [found[key] for key in keys]
