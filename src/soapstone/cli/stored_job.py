"""The one job that belongs to a directory of `train`, among those of its embedded cluster."""

import re
import uuid
from pathlib import Path

import msgspec
from msgspec.structs import replace

from soapstone.atomic_files import write_json
from soapstone.client import Client
from soapstone.data.roots import is_url
from soapstone.data.urls import get_absolute_url
from soapstone.jobs.compare import list_changes
from soapstone.outputs.directory import OutputDirectory
from soapstone.protocol.api import JobStatus
from soapstone.protocol.identity import derive_job_id
from soapstone.spec.errors import InputError
from soapstone.spec.job import InputFile, Job


class _JobIdentity(msgspec.Struct, frozen=True):
    """The content of `state/train.json`. `job_id` is None before the first submission."""

    job_id: str | None = None


def check_state_owner(directory: OutputDirectory) -> None:
    """Refuse a `directory` with the state of a cluster that `train` has not started."""
    if directory.identity_path.exists() or directory.job_path.exists():
        return
    if any(path for name in ("token", "node*") for path in directory.state_path.glob(name)):
        raise InputError(
            f"--output {directory.path} holds the state of another cluster, such as that of "
            "`soapstone local`; choose another directory"
        )


def record_state_owner(directory: OutputDirectory) -> None:
    """Mark the state of the locked `directory` as that of `train`, before any member starts."""
    check_state_owner(directory)
    directory.create_state_directory()
    if not directory.identity_path.exists():
        write_json(directory.identity_path, _JobIdentity())


def find_stored_job(client: Client, directory: OutputDirectory) -> JobStatus | None:
    """Return the status of the directory's job, or None if its cluster does not have it.

    A sealed job's successor replaces it. Without a recorded id, it is the job of `job.json` that
    has the latest step.
    """
    statuses = client.list_jobs(limit=None)
    if (job_id := _read_identity(directory).job_id) is not None:
        by_id = {status.job_id: status for status in statuses}
        status = by_id.get(job_id)
        while status is not None and status.successor_job_id in by_id:
            status = by_id[status.successor_job_id]
        return status
    if not statuses or (expected := directory.read_job()) is None:
        return None
    if len(statuses) == 1:  # It may have replaced the job of `job.json` just before a crash.
        return statuses[0]
    jobs = {status.job_id: client.get_job(status.job_id) for status in statuses}
    matches = [status for status in statuses if not list_changes(jobs[status.job_id], expected)]
    return max(
        matches,
        key=lambda status: (jobs[status.job_id].skip_steps == expected.skip_steps, status.step),
        default=None,
    )


def record_job_id(directory: OutputDirectory, job_id: str) -> None:
    """Record the id of the directory's job."""
    if _read_identity(directory).job_id != job_id:
        write_json(directory.identity_path, _JobIdentity(job_id))


def record_submission_key(directory: OutputDirectory) -> str:
    """Return the idempotency key of the directory's next job, once it is durable."""
    if directory.has_steps():  # A new job would remove them from `steps.jsonl`.
        raise InputError(
            f"--output {directory.path} holds results, but {directory.state_path} has no job to "
            "resume; restore that, or choose another directory"
        )
    key = uuid.uuid4().hex
    write_json(directory.identity_path, _JobIdentity(derive_job_id(key)))
    return key


def relocate_initial_state(directory: OutputDirectory, job: Job) -> Job:
    """Return `job` with the present location of the initial state that `directory` has copied."""
    state = job.initial_state
    if state is None or not (path := directory.get_initial_state_path(state.digest)).is_dir():
        return job
    pattern = re.compile(rf".*/state/{re.escape(path.name)}(?=/)", re.DOTALL)
    location = get_absolute_url(str(path))

    def relocate_files(files: tuple[InputFile, ...]) -> tuple[InputFile, ...]:
        return tuple(replace(file, url=pattern.sub(lambda _: location, file.url)) for file in files)

    state = replace(
        state,
        weights=relocate_files(state.weights),
        first_moment=relocate_files(state.first_moment),
        second_moment=relocate_files(state.second_moment),
    )
    return replace(job, initial_state=state)


def relocate_saves(directory: OutputDirectory, job_id: str, job: Job) -> Job:
    """Return `job` with the present location of its saves, if they have moved with `directory`."""
    url = job.checkpoint.backup_url or ""
    is_save_path = not is_url(url) and Path(url).name == directory.saves_path.name
    if not (is_save_path and (directory.saves_path / job_id).is_dir()):
        return job
    url = get_absolute_url(str(directory.saves_path))
    return replace(job, checkpoint=replace(job.checkpoint, backup_url=url))


def _read_identity(directory: OutputDirectory) -> _JobIdentity:
    """Return the content of `state/train.json`, or no job id if it is absent or corrupt."""
    try:
        return msgspec.json.decode(directory.identity_path.read_bytes(), type=_JobIdentity)
    except (FileNotFoundError, ValueError):
        return _JobIdentity()
