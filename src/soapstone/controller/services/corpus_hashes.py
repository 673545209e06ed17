"""The hashes of token files: shared among submissions, and added to jobs of earlier releases."""

import asyncio
import logging
import sys
from asyncio.subprocess import PIPE
from collections import deque
from collections.abc import Iterable, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.shared_calls import compute_for_job
from soapstone.protocol.api import KnownHashes
from soapstone.protocol.record import FINAL_STATES
from soapstone.spec.errors import InputError
from soapstone.spec.input_files import list_corpus_files
from soapstone.spec.job import Dataset, InputFile, Job, TokenFile

logger = logging.getLogger(__name__)

COMMAND = ("nice", sys.executable, "-P", "-m", "soapstone.jobs.hash_process")
POLL_SECONDS = 1.0
RETRY_SECONDS = 600.0
MAX_RECENT_CORPORA = 32

_Files = tuple[TokenFile, ...]


class CorpusHashes:
    """Knows the files of the jobs of `coordinator`, and those of its latest submissions."""

    def __init__(self, coordinator: Coordinator, roots: Sequence[str]) -> None:
        self._coordinator = coordinator
        self._roots = roots
        self._recent_files: deque[_Files] = deque(maxlen=MAX_RECENT_CORPORA)
        self._hashed_files: dict[_Files, _Files] = {}

    def record_submission(self, job: Job) -> None:
        """Remember the hashes of `job`, also for the time after it has been archived."""
        for data in _list_datasets(job):
            is_hashed = bool(data.files) and data.files[0].file.content_hash is not None
            if is_hashed and all(data.files is not files for files in self._recent_files):
                self._recent_files.append(data.files)

    async def find_hashes(self, job: Job) -> list[KnownHashes | None]:
        """Return the latest known hashes of each of `list_corpus_files(job)`."""
        jobs = self._collect_unfinished_jobs().values()
        lists = [*(d.files for item in jobs for d in _list_datasets(item)), *self._recent_files]
        return await compute_for_job(job, _find_hashes, job, {id(n): n for n in lists}.values())

    async def upgrade_jobs_forever(self) -> None:
        """Give hashes to each unfinished job that an earlier release has stored without them."""
        retry_times: dict[str, float] = {}
        while True:
            await asyncio.sleep(POLL_SECONDS)
            for job_id, job in self._collect_unfinished_jobs().items():
                now = self._coordinator.environment.get_time()
                is_old = job.gradient_version == 1
                if is_old and retry_times.get(job_id, 0) <= now and _list_unhashed_datasets(job):
                    try:
                        await self._upgrade_job(job_id, job)
                    except (InputError, OSError) as error:
                        logger.warning("job %s has no hashes of its token files: %s", job_id, error)
                        retry_times[job_id] = now + RETRY_SECONDS

    def _collect_unfinished_jobs(self) -> dict[str, Job]:
        jobs = {}
        for job_id, machine in list(self._coordinator.jobs.items()):
            if machine.record.state not in FINAL_STATES:
                with machine.isolate_errors():
                    jobs[job_id] = machine.job
        return jobs

    async def _upgrade_job(self, job_id: str, job: Job) -> None:
        for dataset in _list_unhashed_datasets(job):
            if dataset.files not in self._hashed_files:
                logger.info("hashing %d token file(s) of job %s", len(dataset.files), job_id)
                self._hashed_files[dataset.files] = await self._hash_files(dataset)

        def add_hashes(dataset: Dataset) -> Dataset:
            return replace(dataset, files=self._hashed_files.get(dataset.files, dataset.files))

        if self._collect_unfinished_jobs().get(job_id) == job:
            machine = self._coordinator.jobs[job_id]
            validation = job.validation and add_hashes(job.validation)
            job = replace(job, data=add_hashes(job.data), validation=validation)
            job_commands.update_job(
                machine, replace(machine.specification, job=job), machine.record.sizing
            )
            # It covered versions instead of hashes, so no repeated submission could match it.
            machine.writer.update(submission_hash=None)

    async def _hash_files(self, dataset: Dataset) -> _Files:
        process = await asyncio.create_subprocess_exec(*COMMAND, stdin=PIPE, stdout=PIPE)
        try:
            output, _ = await process.communicate(msgspec.json.encode((self._roots, dataset)))
        finally:
            with suppress(ProcessLookupError):
                process.kill()
        if process.returncode:
            raise InputError(f"the process that hashes them has exited with {process.returncode}")
        result: Dataset | str = msgspec.json.decode(output, type=Dataset | str)
        if isinstance(result, str):
            raise InputError(result)
        return result.files


def _list_datasets(job: Job) -> list[Dataset]:
    return [data for data in (job.data, job.validation) if data is not None]


def _list_unhashed_datasets(job: Job) -> list[Dataset]:
    """Return the datasets without hashes. All files of one have the same kind of check."""
    return [d for d in _list_datasets(job) if d.files and _is_unhashed(d.files[0].file)]


def _is_unhashed(file: InputFile) -> bool:
    return file.content_hash is None and file.fingerprint.startswith("sampled:")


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
