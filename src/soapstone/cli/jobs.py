"""Commands that create, follow and change jobs on a running cluster."""

import contextlib
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, TextIO

import typer
from msgspec.structs import replace

from soapstone.cli import options
from soapstone.cli.connection import JobConnection, connect_job, create_client, is_train_directory
from soapstone.jobs.compare import format_changes, list_changes
from soapstone.outputs.directory import OutputDirectory
from soapstone.protocol.api import JobStatus, Planning, Specification
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError, SoapstoneError, prefix_errors, warn_user
from soapstone.spec.job import InputFile, Job


def run_submit(
    job_path: options.JobPath,
    wait: Annotated[bool, typer.Option("--wait", help="Follow the job until it ends.")] = False,
    output: options.OptionalOutputPath = None,
    overrides: options.Overrides = None,
    strategy: options.Strategy = None,
    search_seed: options.SearchSeed = 0,
    search_seconds: options.SearchSeconds = None,
    plan_path: options.PlanPath = None,
    resume_from: options.ResumeFrom = None,
    step: options.Step = None,
    starts_new_epoch: options.NewEpoch = False,
    continues_epoch: options.ContinueEpoch = False,
    idempotency_key: Annotated[
        str | None, typer.Option(help="Your submissions with the same key create one job.")
    ] = None,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Submit a job, and print only its id on standard output."""
    from soapstone.cli.origin import OriginOptions
    from soapstone.jobs.backup import Backup
    from soapstone.jobs.resolve import resolve_job
    from soapstone.jobs.resume_report import describe_resume
    from soapstone.jobs.source_usage import describe_source_usage

    if output is not None and not wait:
        raise InputError(f"--output {output} requires --wait; `logs --output` writes files later")
    if resume_from is not None and is_train_directory(resume_from):
        raise InputError(
            f"--resume-from {resume_from}: the cluster cannot read a directory of `train`; pass "
            f"the result of `soapstone export {resume_from} --full-state --output DIR`"
        )
    planning = options.build_planning(strategy, search_seed, plan_path, search_seconds)
    arguments = {"JOB": job_path, "--plan": plan_path}

    def check_job(job: Job) -> list[InputFile]:
        if output is not None:
            _check_output(output, job, arguments)
        return create_client(address, ca_file).check_job(Specification(job, planning))

    with contextlib.ExitStack() as stack:
        origin_options = OriginOptions(
            resume_from, step, address, ca_file, starts_new_epoch, continues_epoch
        )
        with contextlib.ExitStack() as origin_stack:
            source = None
            if (submitted := origin_options.find_submitted_job(idempotency_key)) is not None:
                job = resolve_job(job_path, overrides or (), submitted)
                job = replace(job, origin_digest=submitted.origin_digest)
            else:
                source = origin_stack.enter_context(origin_options.open_origin(is_submission=True))
                job = origin_options.resolve_new_job(job_path, overrides or (), source, check_job)
                if isinstance(source, Backup):
                    job = replace(job, initial_state=source.state)
                elif source is not None:
                    job = replace(job, origin_digest=source.digest)
            origin = None
            if resume_from is not None and job.initial_state is None:
                origin = Origin(resume_from, job.start_step, starts_new_epoch)
            client = create_client(address, ca_file)
            directory = stack.enter_context(_open_output(output, job, arguments))
            if directory is not None and idempotency_key is None:
                _record_job(directory, job)
            job_id = client.submit_job(
                job,
                idempotency_key=idempotency_key,
                strategy=planning.strategy,
                search_seed=planning.search_seed,
                search_seconds=planning.search_seconds,
                plan=planning.plan,
                origin=origin,
            )
            if source is not None:
                print(describe_resume(job, source.job), file=sys.stderr)
        print(describe_source_usage(job), end="", file=sys.stderr)
        print(job_id, flush=True)
        if idempotency_key is not None:  # The job may exist, and have been updated.
            stored = client.get_specification(job_id)
            if stored.planning != planning:
                warn_user(
                    f"job {job_id} exists, and keeps its planning options; `update` changes them"
                )
            if directory is not None:
                _record_job(directory, stored.job)
        if wait:
            _mirror_job(
                JobConnection(client, job_id),
                job,
                directory,
                sys.stderr,
                follow=True,
                list_steps=False,
            )


def run_logs(
    reference: options.JobReference,
    follow: Annotated[bool, typer.Option("--follow", help="Continue until the job ends.")] = False,
    output: options.OptionalOutputPath = None,
    as_json: Annotated[
        bool, typer.Option("--json", help="Print the lines of steps.jsonl.")
    ] = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Print a job's committed steps. With --output, write its files, and its model once it ends."""
    with connect_job(reference, address, ca_file) as connection:
        job = connection.client.get_job(connection.job_id)
        with _open_output(output, job, {}) as directory:
            if directory is not None:
                _record_job(directory, job)
            _mirror_job(connection, job, directory, sys.stdout, follow, True, as_json)


def run_share(
    job_id: options.JobId,
    users: Annotated[
        list[str], typer.Option("--user", metavar="NAME", help="A user. May be repeated.")
    ],
    more_users: Annotated[list[str] | None, typer.Argument(metavar="[NAME]...")] = None,
    is_revoking: Annotated[bool, typer.Option("--revoke", help="End their access.")] = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Let other users export a job and resume from it."""
    names = [*users, *(more_users or ())]
    status = create_client(address, ca_file).share_job(job_id, names, not is_revoking)
    print(f"{job_id}: shared with {', '.join(status.shared_with) or 'nobody'}")


def run_pause(
    job_id: options.JobId, address: options.Address = None, ca_file: options.CaFile = None
) -> None:
    """Stop a job at its last committed step, until `resume`."""
    _print_state(create_client(address, ca_file).pause_job(job_id))


def run_resume(
    job_id: options.JobId,
    accepts_timestamps: options.AcceptTimestamps = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Continue a paused, failed or cancelled job, unless it is sealed or has a wrong step."""
    client = create_client(address, ca_file)
    if accepts_timestamps:
        from soapstone.jobs.file_versions import accept_versions

        step = client.get_status(job_id).step
        client.modify_job(job_id, lambda old: replace(old, job=accept_versions(old.job, step)))
    _print_state(client.resume_job(job_id))


def run_cancel(
    job_id: options.JobId, address: options.Address = None, ca_file: options.CaFile = None
) -> None:
    """End a job. Its last committed step stays stored until `delete`."""
    _print_state(create_client(address, ca_file).cancel_job(job_id))


def run_delete(
    job_id: options.JobId,
    is_forced: Annotated[
        bool, typer.Option("--force", help="Do not wait for pending or failing backups.")
    ] = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Remove a job that has ended, with its history and all of its stored steps."""
    create_client(address, ca_file).delete_job(job_id, is_forced)
    print(f"{job_id}: deleted")


def run_update(
    job_id: options.JobId,
    overrides: options.Overrides = None,
    strategy: options.Strategy = None,
    search_seed: Annotated[
        int | None,
        typer.Option(min=0, max=options.MAX_INTEGER, help="A new seed for the plan search."),
    ] = None,
    search_seconds: options.SearchSeconds = None,
    plan_path: options.PlanPath = None,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Change a job's name, resources.*, checkpoint.*, plan.*, data paths or future skip_steps."""
    from soapstone.jobs.update import update_settings

    if not overrides and {strategy, search_seed, search_seconds, plan_path} == {None}:
        raise InputError(
            "nothing to update: pass --set, --strategy, --search-seed, --search-seconds or --plan"
        )
    given = options.build_planning(strategy, search_seed or 0, plan_path, search_seconds)

    def change_specification(old: Specification) -> Specification:
        method = given if strategy or plan_path else old.planning
        seed = old.planning.search_seed if search_seed is None else search_seed
        seconds = old.planning.search_seconds if search_seconds is None else search_seconds
        planning = Planning(method.strategy, seed, method.plan, seconds)
        return replace(old, job=update_settings(old.job, overrides or ()), planning=planning)

    _print_state(create_client(address, ca_file).modify_job(job_id, change_specification))


def _print_state(status: JobStatus) -> None:
    print(f"{status.job_id}: {status.state} at step {status.step}/{status.last_step}")


@contextlib.contextmanager
def _open_output(
    output: Path | None, job: Job, arguments: dict[str, Path | None]
) -> Iterator[OutputDirectory | None]:
    """Lock `output`. Raise InputError if it holds the results of a job that computes others."""
    if output is None:
        yield None
        return
    with _check_output(output, job, arguments) as directory:
        previous = directory.read_job()
        if directory.has_steps() and (previous is None or list_changes(previous, job)):
            changes = f": {format_changes(list_changes(previous, job))}" if previous else ""
            raise InputError(f"--output {output} holds the steps of another job{changes}")
        yield directory


def _check_output(output: Path, job: Job, arguments: dict[str, Path | None]) -> OutputDirectory:
    from soapstone.outputs.protection import check_output_directory

    directory = OutputDirectory(output)
    if directory.state_path.exists():
        raise InputError(f"--output {output} holds the state of a cluster; choose another one")
    check_output_directory(directory, job, arguments)
    return directory


def _record_job(directory: OutputDirectory, job: Job) -> None:
    """Write `job.json`. Refuse a `directory` whose logged steps differ in `skip_steps`."""
    from soapstone.outputs.step_log import check_logged_skip_steps

    if directory.has_steps():
        with prefix_errors(f"--output {directory.path} holds the steps of another job"):
            check_logged_skip_steps(directory, job)
    directory.write_job(job)


def _mirror_job(
    connection: JobConnection,
    job: Job,
    directory: OutputDirectory | None,
    stream: TextIO,
    follow: bool,
    list_steps: bool,
    as_json: bool = False,
) -> None:
    from soapstone.outputs.export import PinnedStep
    from soapstone.outputs.follow import JobFollower, check_backup, check_finished
    from soapstone.outputs.progress import JsonDisplay, ProgressDisplay

    def check_training(status: JobStatus | None, _: ProgressDisplay) -> None:
        """Raise SoapstoneError if no `train` runs the job, since a directory has no standby."""
        if connection.is_temporary:
            raise SoapstoneError(
                f"job {job_id} has not ended, and `train` is not running in its directory"
            )
        if connection.is_shared and status is None:
            raise SoapstoneError(f"the `train` of job {job_id} has stopped, or does not answer")

    client = connection.client
    job_id = connection.job_id
    display = JsonDisplay(job) if as_json else ProgressDisplay(job, stream, list_steps)
    with JobFollower(client, job_id, job, directory, display) as follower:
        status = follower.follow(check_training) if follow else follower.poll()
    if follow:
        check_finished(status)
    elif status.is_final and status.reason is not None:
        display.show_message(f"{status.state}: {status.reason}")
    if directory is not None and status.state == "finished" and status.suspect_steps is None:
        with PinnedStep(client, job_id) as pinned:
            pinned.write_final_model(directory)
    if follow:
        check_backup(status)
