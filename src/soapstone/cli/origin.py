"""`--resume-from`: the job and step whose full state a new job starts from."""

import contextlib
import dataclasses
import functools
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from soapstone.atomic_files import write_atomically
from soapstone.cli.connection import create_client, is_job_id, is_train_directory, open_job
from soapstone.cli.save_owner import find_save_owner
from soapstone.client import InvalidTokenError, UntrustedClusterError
from soapstone.controller.records.ancestry import list_backup_ancestors
from soapstone.data.locations import get_parent_url
from soapstone.data.roots import is_url, list_backups
from soapstone.data.urls import get_absolute_url
from soapstone.jobs.backup import Backup, read_backup, read_manifest
from soapstone.jobs.continuation import starts_within_epoch
from soapstone.jobs.resolve import JobCheck, resolve_job
from soapstone.models.export_layout import MANIFEST_NAME
from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.export import PinnedStep
from soapstone.protocol.api import AncestorVerdict, JobStatus
from soapstone.protocol.identity import JOB_ID_PREFIX
from soapstone.spec.errors import InputError, SoapstoneError, prefix_errors, warn_user
from soapstone.spec.job import Ancestor, Job

_RECORD_NAME = "origin"


def _apply_verdict(
    source: str,
    read_verdict: Callable[[], AncestorVerdict],
    fatal_errors: tuple[type[InputError], ...] = (),
) -> None:
    """Raise if `read_verdict` reports a wrong step, or fails with one of `fatal_errors`.

    Other failures are not fatal, because the job has its own copy of the state from `source`.
    """
    try:
        verdict = read_verdict()
    except fatal_errors as error:
        raise InputError(
            f"{error}. Repeat the command with valid credentials; `train` keeps its committed steps"
        ) from None
    except (SoapstoneError, OSError) as error:
        warn_user(f"continuing without the verdicts of {source}: {error}")
        return
    if verdict.error is not None:
        raise InputError(
            f"the job has wrong weights according to {source}, because {verdict.error}. "
            "A new job needs a new --output"
        )
    if verdict.warning is not None:
        warn_user(f"the job's initial weights are not known to be right: {verdict.warning}")


@dataclasses.dataclass(frozen=True)
class OriginOptions:
    """The values of `--resume-from` and of the options that go with it."""

    reference: str | None
    step: int | None
    address: str | None
    ca_file: Path | None
    starts_new_epoch: bool = False
    continues_epoch: bool = False

    def __post_init__(self) -> None:
        if self.reference is None and self.step is not None:
            raise InputError(f"--step {self.step} requires --resume-from")
        if self.reference is None and self.starts_new_epoch:
            raise InputError("--new-epoch requires --resume-from")
        if self.reference is None and self.continues_epoch:
            raise InputError("--continue-epoch requires --resume-from")
        if self.starts_new_epoch and self.continues_epoch:
            raise InputError("--new-epoch and --continue-epoch exclude each other")

    def resolve_new_job(
        self,
        path: Path,
        overrides: Sequence[str],
        origin: Backup | PinnedStep | None,
        check_job: JobCheck | None = None,
    ) -> Job:
        """Return the job of the file `path` that starts from the result of `open_origin`."""
        return resolve_job(
            path,
            overrides,
            origin=None if origin is None else (origin.job, origin.step),
            starts_new_epoch=self.starts_new_epoch,
            continues_epoch=self.continues_epoch,
            check_job=check_job,
        )

    @contextlib.contextmanager
    def open_origin(self, is_submission: bool = False) -> Iterator[Backup | PinnedStep | None]:
        """Yield the origin, which stays readable until the context ends, or None without one.

        For a submission, the cluster reads a backup that only its account or credentials may open.
        """
        if self.reference is None:
            yield None
        elif self._is_backup(self.reference):
            backup = self._read_backup(self.reference, is_submission)
            if self.step not in (None, backup.step):
                raise InputError(f"--step {self.step}: {self.reference} holds step {backup.step}")
            yield backup
        else:
            with (
                open_job(self.reference, self.address, self.ca_file) as (client, job_id),
                PinnedStep(client, job_id, self.step, Path(self.reference)) as pinned,
            ):
                if not is_submission:  # A cluster checks a submission itself.
                    self._check_step(client.get_status(job_id), pinned.step)
                yield pinned

    def check_new_job(self, job: Job, origin: Backup | PinnedStep | None) -> None:
        """Run `check_verdict`, but skip the source that `open_origin` has just queried."""
        if not isinstance(origin, PinnedStep):
            self.check_verdict(replace(job, initial_state=origin.state) if origin else job)
        elif not self._is_job_id:
            self._check_cluster_verdict(origin.ancestors)

    def check_verdict(self, job: Job, directory: OutputDirectory | None = None) -> None:
        """Refuse to train or export `job` if a step that it descends from has proved wrong.

        This asks the cluster at `address`, and the directory of `train` that `--resume-from` names,
        or has named for the job's `directory`, also through one of its saves. Either may be gone,
        or hold other jobs now.
        """
        ancestors = list_backup_ancestors(job)
        # If the job has no initial state, the record belongs to a job that it has replaced.
        recorded = self._read_reference(directory) if directory and job.initial_state else None
        if origin_id := self._find_origin_id(recorded):
            ancestors = ancestors or (Ancestor(origin_id, job.start_step),)
            self._require_cluster_verdict(origin_id, ancestors)
            return
        reference = find_save_owner(self.reference or recorded)
        # A copied initial state may lack `ancestors`.
        if reference is not None and is_train_directory(reference) and job.initial_state:

            def read_verdict() -> AncestorVerdict:
                with open_job(reference, None, None) as (client, job_id):
                    return client.get_verdict(ancestors or [Ancestor(job_id, job.start_step)])

            _apply_verdict(f"--resume-from {reference}", read_verdict)
        self._check_cluster_verdict(ancestors)

    def _find_origin_id(self, recorded: str | None) -> str | None:
        """Return the job id that `--resume-from` is, or was in the run that `recorded` it."""
        if recorded is not None and recorded.startswith(JOB_ID_PREFIX):  # A path is absolute.
            return recorded
        return self.reference if self._apply_record(recorded)._is_job_id else None

    def _apply_record(self, recorded: str | None) -> Self:
        """Return options that treat the `recorded` origin as a path, even if it was deleted."""
        if self._is_job_id and recorded == get_absolute_url(str(self.reference)):
            return dataclasses.replace(self, reference=recorded)
        return self

    def _require_cluster_verdict(self, origin_id: str, ancestors: tuple[Ancestor, ...]) -> None:
        """Run `_check_cluster_verdict`, but fail if the token or the CA file is invalid."""
        with prefix_errors(f"checking --resume-from {origin_id} for wrong steps"):
            client = create_client(self.address, self.ca_file)
            fatal_errors = (InvalidTokenError, UntrustedClusterError)
            _apply_verdict("the cluster", lambda: client.get_verdict(ancestors), fatal_errors)

    def _check_cluster_verdict(self, ancestors: tuple[Ancestor, ...]) -> None:
        if ancestors and self.address:
            _apply_verdict(
                "the cluster",
                lambda: create_client(self.address, self.ca_file).get_verdict(ancestors),
            )

    @staticmethod
    def _read_reference(directory: OutputDirectory) -> str | None:
        """Return the origin that `record_origin` wrote, unless it is now `directory` itself."""
        path = directory.state_path / _RECORD_NAME
        reference = os.fsdecode(path.read_bytes()) if path.exists() else None
        return None if reference == get_absolute_url(str(directory.path)) else reference

    def _check_step(self, status: JobStatus, step: int) -> None:
        if status.wrong_step is not None and status.wrong_step <= step:
            raise InputError(
                f"--resume-from {self.reference}: the weights of step {step} are wrong, because "
                f"its first wrong step is step {status.wrong_step}; pass an earlier --step and a "
                "new --output"
            )

    def find_submitted_job(self, idempotency_key: str | None) -> Job | None:
        """Return the job that has `idempotency_key`, if these options may name its start.

        Its source may have trained on since, or been deleted. The controller compares an `Origin`.
        """
        if idempotency_key is None:
            return None
        client = create_client(self.address, self.ca_file)
        if (status := client.find_submission(idempotency_key)) is None:
            return None
        job = client.get_job(status.job_id)
        if self.reference is None:
            is_same_start = job.start_step == 0
        elif job.initial_state is None:
            is_same_start = job.start_step > 0 and self._is_job_id
        else:
            directory = get_absolute_url(self.reference).rstrip("/")
            is_same_start = (
                get_parent_url(job.initial_state.weights[0].url) == directory
                and self.starts_new_epoch == job.invocation.starts_new_epoch
            )
        return job if is_same_start and self.step in (None, job.start_step) else None

    def record_origin(self, directory: OutputDirectory) -> None:
        """Record in the locked `directory` what its new job starts from."""
        directory.create_state_directory()
        write_atomically(directory.state_path / _RECORD_NAME, self._encode_reference())

    def check_same_origin(self, directory: OutputDirectory, previous: Job) -> None:
        """Refuse to resume `previous` unless these options name its starting state, or nothing."""
        if self.reference is None:
            return
        if (options := self._apply_record(self._read_reference(directory))) is not self:
            options.check_same_origin(directory, previous)
            return
        refusal = InputError(
            f"--output {directory.path} holds a job that started after step {previous.start_step}, "
            f"not from --resume-from {self.reference}; that starts a new job, so choose another "
            "directory"
        )
        if previous.initial_state is None or self.step not in (None, previous.start_step):
            raise refusal
        if self.starts_new_epoch and starts_within_epoch(previous):
            raise InputError(
                f"--output {directory.path} holds a job that started without --new-epoch; choose "
                "another directory, or leave out --new-epoch to continue that job"
            )
        record_path = directory.state_path / _RECORD_NAME
        recorded = record_path.read_bytes() if record_path.exists() else None
        # The origin that the same command names may have trained on since, or been deleted.
        may_be_same = recorded in (None, self._encode_reference())
        if recorded is not None and may_be_same and self._is_job_id:
            # The record is written before `job.json`, which may still describe a replaced job.
            if any(item.job_id != self.reference for item in previous.initial_state.ancestors[-1:]):
                raise refusal
            return  # A job id is never used again.
        try:
            step = previous.start_step if may_be_same else self.step
            digest = self._read_digest(self.reference, step)
        except SoapstoneError as error:
            if not may_be_same:
                raise
            warn_user(f"continuing from the stored state, without --resume-from: {error}")
            return
        if digest != previous.initial_state.digest:
            raise InputError(f"{refusal}, or leave out --resume-from to continue the earlier job")

    def _read_backup(self, reference: str, is_submission: bool) -> Backup:
        if is_submission and is_url(url := get_absolute_url(reference)) and list_backups(url):
            try:
                return read_backup(url)
            except SoapstoneError as error:  # Each backend reports lacking credentials differently.
                with prefix_errors(f"{error}; asking the cluster instead"):
                    return self._fetch_backup(url)
        if not self._is_private(reference):
            return read_backup(reference)
        path = os.path.realpath(get_absolute_url(reference))
        if not (is_submission and list_backups(path)):
            raise InputError(
                f"--resume-from {reference}: permission denied. Only `submit` can resume from a "
                "backup that another Unix account's cluster has written"
            )
        return self._fetch_backup(path)

    def _fetch_backup(self, url: str) -> Backup:
        description = create_client(self.address, self.ca_file).get_backup(url)
        return Backup(description.job, description.step, description.state)

    @staticmethod
    def _is_private(reference: str) -> bool:
        """Return whether `reference` is a directory that this process may not enter."""
        if is_url(reference) or (reference.startswith(JOB_ID_PREFIX) and os.sep not in reference):
            return False
        try:
            Path(get_absolute_url(reference), MANIFEST_NAME).stat()
        except OSError as error:
            return isinstance(error, PermissionError)
        return False

    def _read_digest(self, reference: str, step: int | None) -> str | None:
        """Return the digest of a backup, or of a job's `step` (None: its latest)."""
        if self._is_backup(reference):
            return read_manifest(get_absolute_url(reference)).digest
        with open_job(reference, self.address, self.ca_file) as (client, job_id):
            step = step or client.get_status(job_id).step
            rows = client.get_history(job_id, max(step - 1, 0))
        return rows[0].digest if rows else None

    def _encode_reference(self) -> bytes:
        reference = str(self.reference)
        return os.fsencode(reference if self._is_job_id else get_absolute_url(reference))

    def _is_backup(self, reference: str) -> bool:
        if self._is_job_id or is_train_directory(reference):
            return False
        return self._is_private(reference) or is_url(reference) or Path(reference).is_dir()

    @functools.cached_property
    def _is_job_id(self) -> bool:
        """Whether the reference is a job id, which shadows a directory of the same name."""
        return is_job_id(str(self.reference), self.address, self.ca_file)
