"""The work of `soapstone train`. Input is checked before any state is created or changed."""

import contextlib
import functools
import math
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from soapstone.cli import stored_job
from soapstone.cli.admission import check_admission
from soapstone.cli.origin import OriginOptions
from soapstone.cli.save_owner import record_save_owner
from soapstone.cli.saves import Saves, add_save_directory
from soapstone.cli.slurm_monitor import follow_saved_job
from soapstone.cli.train_monitor import TrainMonitor
from soapstone.client import Client
from soapstone.jobs.backup import Backup, read_backup
from soapstone.jobs.compare import format_changes, list_changes
from soapstone.jobs.file_versions import check_same_files
from soapstone.jobs.resolve import resolve_job
from soapstone.jobs.resume_report import describe_remaining_steps, describe_resume
from soapstone.jobs.source_usage import describe_source_usage
from soapstone.local.allocation import Allocation
from soapstone.local.launcher import EmbeddedCluster
from soapstone.local.machine import MachineShares
from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.export import PinnedStep
from soapstone.outputs.follow import JobFollower, check_backup, check_finished
from soapstone.outputs.progress import ProgressDisplay
from soapstone.outputs.protection import check_output_directory
from soapstone.protocol.api import JobStatus, Planning, Specification
from soapstone.protocol.skip_steps import check_skip_steps
from soapstone.spec.errors import InputError, prefix_errors
from soapstone.spec.job import Job

POLL_TIMEOUT_SECONDS = 2.0


@dataclass(frozen=True)
class Training:
    """One invocation of `train` for the job file `job_path`, on `allocation` or this machine."""

    job_path: Path
    directory: OutputDirectory
    divide_machine: Callable[[int], MachineShares]
    planning: Planning
    pause_timeout_seconds: float
    accepts_timestamps: bool
    plan_path: Path | None
    allocation: Allocation | None = None
    save_interval_seconds: float = math.inf

    def run(self, overrides: Sequence[str], origin_options: OriginOptions) -> None:
        """Start or resume the job, follow it to its end and export it."""
        with contextlib.ExitStack() as stack:
            stored_job.check_state_owner(self.directory)
            previous = self._read_previous_job(origin_options)
            new_job_error = None
            if previous is None:
                try:
                    job = self._prepare_new_job(stack, overrides, origin_options)
                except InputError as error:
                    job = self._prepare_unlogged_job(stack, overrides, origin_options, error)
                    origin_options.check_verdict(job, self.directory)
                    new_job_error = error
            else:
                job = self._resolve_started_job(previous, overrides)
                origin_options.check_verdict(job, self.directory)
                if self.directory.count_steps() < job.last_step - job.start_step:
                    self._check_fit(job)
                self._lock_directory(stack)
            job = stored_job.relocate_initial_state(self.directory, job)
            # The stored job must not continue before it has this invocation's settings.
            cluster = stack.enter_context(
                self.allocation.create_cluster()
                if self.allocation
                else EmbeddedCluster(self.directory, self._get_shares(job), awaits_client=True)
            )
            try:
                client = self._connect_client(cluster, job)
                stored = stored_job.find_stored_job(client, self.directory)
                if previous is None and (started := _fetch_started_job(client, stored)):
                    job = self._resolve_unlogged_job(job, started, overrides, origin_options)
                elif new_job_error is not None:
                    raise new_job_error
                if self.directory.has_distributed_state():
                    job = add_save_directory(self.directory, job)
                specification = Specification(job, self.planning)
                self._train_and_export(cluster, client, stored, specification, origin_options)
            except KeyboardInterrupt:
                print("stopping; the same command resumes at the last committed step", flush=True)
                raise
            except OSError:
                self.directory.check_location()
                raise

    def _read_previous_job(self, origin_options: OriginOptions) -> Job | None:
        """Return the job whose steps the directory holds, if it holds any."""
        path = self.directory.path
        if not self.directory.has_steps():
            return None
        previous = self.directory.read_job()
        if previous is None or not self.directory.state_path.is_dir():
            raise InputError(
                f"--output {path} holds results but no training state to resume; "
                "remove it or choose another directory"
            )
        origin_options.check_same_origin(self.directory, previous)
        return previous

    def _resolve_started_job(self, previous: Job, overrides: Sequence[str]) -> Job:
        job = resolve_job(
            self.job_path, overrides, previous, accepts_timestamps=self.accepts_timestamps
        )
        self._check_unchanged(previous, job)
        self._check_output(job)
        return job

    def _prepare_unlogged_job(
        self,
        stack: contextlib.ExitStack,
        overrides: Sequence[str],
        origin_options: OriginOptions,
        new_job_error: InputError,
    ) -> Job:
        """Return the job of `job.json` if the command resumes it, or raise `new_job_error`.

        `steps.jsonl` may have lost its rows, and a started job no longer needs all of its inputs.
        """
        directory = self.directory
        try:
            if not directory.state_path.is_dir() or (previous := directory.read_job()) is None:
                raise new_job_error
            origin_options.check_same_origin(directory, previous)
            job = self._resolve_started_job(previous, overrides)
            self._check_fit(job)
        except InputError:
            raise new_job_error from None
        stack.close()  # `_prepare_new_job` may have locked the directory.
        self._lock_directory(stack)
        return job

    def _prepare_new_job(
        self, stack: contextlib.ExitStack, overrides: Sequence[str], origin_options: OriginOptions
    ) -> Job:
        """Resolve and check the job, lock the directory on `stack` and fetch the origin's state."""
        with contextlib.ExitStack() as origin_stack:
            origin: Backup | PinnedStep | None
            if (interrupted := self._find_interrupted_job(overrides, origin_options)) is not None:
                job, origin = interrupted
                origin_options.check_verdict(replace(job, initial_state=origin.state))
            else:
                origin = origin_stack.enter_context(origin_options.open_origin())
                job = origin_options.resolve_new_job(
                    self.job_path, overrides, origin, self._check_new_job
                )
                origin_options.check_new_job(job, origin)
            self._check_new_job(job)
            self._lock_directory(stack)
            print(describe_source_usage(job), end="", flush=True)
            if origin is None:
                return job
            print(describe_resume(job, origin.job), flush=True)
            origin_options.record_origin(self.directory)
            backup = origin if isinstance(origin, Backup) else self._copy_origin(origin)
            return replace(job, initial_state=backup.state)

    def _find_interrupted_job(
        self, overrides: Sequence[str], origin_options: OriginOptions
    ) -> tuple[Job, Backup] | None:
        """Return the job and its copied origin, if the same command ended before its first step.

        The source may have trained on since, or been deleted.
        """
        previous = self.directory.read_job() if origin_options.reference else None
        if previous is None or previous.initial_state is None:
            return None
        with contextlib.suppress(InputError):  # A job without steps is replaced.
            origin = read_backup(
                self.directory.get_initial_state_path(previous.initial_state.digest)
            )
            origin_options.check_same_origin(self.directory, previous)
            job = origin_options.resolve_new_job(self.job_path, overrides, origin)
            if not list_changes(previous, job):
                return job, origin
        return None

    def _resolve_unlogged_job(
        self, job: Job, started: Job, overrides: Sequence[str], origin_options: OriginOptions
    ) -> Job:
        """Resolve `job` as a resume of `started`, whose committed steps `steps.jsonl` has lost."""
        if list_changes(started, job):
            origin_options.check_same_origin(self.directory, started)
        job = resolve_job(
            self.job_path, overrides, started, accepts_timestamps=self.accepts_timestamps
        )
        return stored_job.relocate_initial_state(self.directory, job)

    def _lock_directory(self, stack: contextlib.ExitStack) -> None:
        stack.enter_context(self.directory)
        stored_job.record_state_owner(self.directory)

    def _copy_origin(self, origin: PinnedStep) -> Backup:
        path = self.directory.get_initial_state_path(origin.digest)
        origin.copy_state(path)
        return read_backup(path)

    def _get_shares(self, job: Job) -> MachineShares:
        return self.divide_machine(self.planning.count_required_nodes(job.resources.min_nodes))

    def _check_new_job(self, job: Job) -> None:
        self._check_output(job)
        self._check_fit(job)

    def _check_output(self, job: Job) -> None:
        arguments = {"JOB": self.job_path, "--plan": self.plan_path}
        check_output_directory(self.directory, job, arguments)
        self.directory.check_cluster_file()

    def _check_fit(self, job: Job) -> None:
        check_admission(self.job_path, job, self._get_shares(job).estimate_cluster(), self.planning)

    def _check_unchanged(self, previous: Job, job: Job) -> None:
        if changes := list_changes(previous, job):
            raise InputError(
                f"{self.job_path}: the job in {self.directory.path} cannot resume with changed "
                f"mathematics: {format_changes(changes)}. Choose another --output, and add "
                f"--resume-from {self.directory.path} to continue from its state."
            )

    def _connect_client(self, cluster: EmbeddedCluster, job: Job) -> Client:
        shares = self._get_shares(job)
        print(
            f"{job.name}: starting {shares.describe()}. {cluster.storage_description}", flush=True
        )
        cluster.wait_for_controller()
        if self.allocation is not None:  # The controller admits the job for the nodes that it has.
            cluster.wait_for_nodes(functools.partial(print, flush=True))
        return cluster.create_client()

    def _train_and_export(
        self,
        cluster: EmbeddedCluster,
        client: Client,
        stored: JobStatus | None,
        specification: Specification,
        origin_options: OriginOptions,
    ) -> None:
        specification = self._keep_gradient_version(client, stored, specification)
        status = self._submit_or_resume(client, stored, specification)
        self.directory.check_location()
        self.directory.write_job(specification.job)
        if specification.job.start_step < status.step < status.last_step:
            print(describe_remaining_steps(specification.job, status.step), flush=True)
        cluster.wait_for_nodes(functools.partial(print, flush=True))
        monitor = TrainMonitor(cluster, self.directory.state_path, self.pause_timeout_seconds)
        polling_client = cluster.create_client(POLL_TIMEOUT_SECONDS)
        display = ProgressDisplay(specification.job, sys.stdout)
        with JobFollower(
            polling_client,
            status.job_id,
            specification.job,
            self.directory,
            display,
            status.step,
            owns_log=True,
        ) as follower:
            if self.directory.has_distributed_state():
                job = specification.job
                saves = Saves(client, job, status, self.directory, self.save_interval_seconds)
                status = follow_saved_job(
                    follower, display, monitor.check_cluster, saves, self.allocation
                )
            else:
                status = follower.follow(monitor.check_cluster)
        if status.wrong_step is not None:
            backup_url = specification.job.checkpoint.backup_url
            record_save_owner(self.directory, backup_url, status.job_id)
        with cluster.serve_readers():
            check_finished(status)
            origin_options.check_verdict(specification.job, self.directory)
            with PinnedStep(client, status.job_id) as pinned:
                pinned.write_model(self.directory.model_path)
            print(f"exported step {pinned.step} to {self.directory.model_path}", flush=True)
            check_backup(status)

    def _keep_gradient_version(
        self, client: Client, status: JobStatus | None, specification: Specification
    ) -> Specification:
        """Return `specification` with the `gradient_version` of the same stored job, if any.

        If `steps.jsonl` has no rows, the job was resolved as a new one, with the latest version.
        """
        stored = None if status is None else client.get_job(status.job_id)
        if stored is None or list_changes(stored, specification.job):
            return specification
        return replace(specification, job=specification.job.keep_arithmetic(stored))

    def _submit_or_resume(
        self, client: Client, status: JobStatus | None, specification: Specification
    ) -> JobStatus:
        """Resume the stored job, or submit a new one, and return its status.

        A different stored job is replaced if it has no committed step, and refused otherwise.
        """
        if status is not None:
            stored_job.record_job_id(self.directory, status.job_id)
            stored = client.get_specification(status.job_id)
            start_step = stored.job.start_step
            if status.step > start_step:  # `steps.jsonl` may have lost its rows.
                with prefix_errors(self.job_path):
                    check_same_files(stored.job, specification.job, self.accepts_timestamps)
            if not list_changes(stored.job, specification.job):
                check_skip_steps(stored.job, specification.job, status.step)
                if stored != specification and (
                    status.state != "finished"
                    or status.pending_backup_step is not None
                    or stored.job.name != specification.job.name
                    or stored.job.model != specification.job.model
                    or stored.job.data != specification.job.data
                    or stored.job.validation != specification.job.validation
                    or stored.job.initial_state != specification.job.initial_state
                    or stored.job.checkpoint != specification.job.checkpoint
                ):
                    client.update_job(status.job_id, specification)
                return client.resume_job(status.job_id)
            if status.step == start_step:
                status = client.cancel_job(status.job_id)
            if status.step > start_step:
                self._check_unchanged(stored.job, specification.job)
            client.delete_job(status.job_id)
        planning = specification.planning
        job_id = client.submit_job(
            specification.job,
            idempotency_key=stored_job.record_submission_key(self.directory),
            strategy=planning.strategy,
            search_seed=planning.search_seed,
            search_seconds=planning.search_seconds,
            plan=planning.plan,
        )
        stored_job.record_job_id(self.directory, job_id)  # A later timeline changes the id.
        return client.get_status(job_id)


def _fetch_started_job(client: Client, status: JobStatus | None) -> Job | None:
    """Return the job of `status` if it, or a sealed job that it continues, has committed a step."""
    if status is None:
        return None
    job = client.get_job(status.job_id)
    return job if status.step > job.start_step else None
