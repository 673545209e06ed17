"""Adds the hashes of token files to unfinished jobs that earlier releases stored without them."""

import asyncio
import logging
import sys
from asyncio.subprocess import PIPE
from collections.abc import Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.protocol.record import FINAL_STATES
from soapstone.spec.errors import InputError
from soapstone.spec.input_files import list_datasets
from soapstone.spec.job import Dataset, InputFile, Job, TokenFile

logger = logging.getLogger(__name__)

COMMAND = ("nice", sys.executable, "-P", "-m", "soapstone.jobs.hash_process")
POLL_SECONDS = 1.0
RETRY_SECONDS = 600.0

_Files = tuple[TokenFile, ...]


class TokenHashMigration:
    """Hashes the files under `roots` in another process, while the jobs of `coordinator` train."""

    def __init__(self, coordinator: Coordinator, roots: Sequence[str]) -> None:
        self._coordinator = coordinator
        self._roots = roots
        self._hashed_files: dict[_Files, _Files] = {}

    async def upgrade_jobs_forever(self) -> None:
        """Give hashes to each unfinished job that an earlier release has stored without them."""
        retry_times: dict[str, float] = {}
        while True:
            await asyncio.sleep(POLL_SECONDS)
            for job_id, job in self._collect_old_jobs().items():
                now = self._coordinator.environment.get_time()
                if retry_times.get(job_id, 0) <= now and _list_unhashed_datasets(job):
                    try:
                        await self._upgrade_job(job_id, job)
                    except (InputError, OSError) as error:
                        logger.warning("job %s has no hashes of its token files: %s", job_id, error)
                        retry_times[job_id] = now + RETRY_SECONDS

    def _collect_old_jobs(self) -> dict[str, Job]:
        jobs = {}
        for job_id, machine in list(self._coordinator.jobs.items()):
            if machine.record.state not in FINAL_STATES:
                with machine.isolate_errors():
                    is_old = machine.settings.gradient_version == 1
                    if is_old and machine.specifications.load_file_list():
                        jobs[job_id] = machine.job
        return jobs

    async def _upgrade_job(self, job_id: str, job: Job) -> None:
        for dataset in _list_unhashed_datasets(job):
            if dataset.files not in self._hashed_files:
                logger.info("hashing %d token file(s) of job %s", len(dataset.files), job_id)
                self._hashed_files[dataset.files] = await self._hash_files(dataset)

        def add_hashes(dataset: Dataset) -> Dataset:
            return replace(dataset, files=self._hashed_files.get(dataset.files, dataset.files))

        if self._collect_old_jobs().get(job_id) == job:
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


def _list_unhashed_datasets(job: Job) -> list[Dataset]:
    """Return the datasets without hashes. All files of one have the same kind of check."""
    return [d for d in list_datasets(job) if d.files and _is_unhashed(d.files[0].file)]


def _is_unhashed(file: InputFile) -> bool:
    return file.content_hash is None and file.fingerprint.startswith("sampled:")
