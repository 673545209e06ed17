"""`rebuild`, `verify` and `unquarantine`, on a cluster or on the directory of `train`."""

import contextlib
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from soapstone.cli import options
from soapstone.cli.connection import connect_job, create_client, is_train_directory, open_job
from soapstone.cli.pause_timer import PauseTimer
from soapstone.cli.save_owner import record_save_owner
from soapstone.cli.stored_job import relocate_initial_state, relocate_saves
from soapstone.client import Client
from soapstone.outputs.directory import OutputDirectory
from soapstone.protocol.api import JobStatus
from soapstone.protocol.identity import get_timeline, replace_timeline
from soapstone.protocol.record import Recomputation
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.terminal_text import escape_controls

POLL_SECONDS = 0.1
REPORT_SECONDS = 10.0
# Nothing restarts the members of a directory's cluster, so a pause of this length is permanent.
PAUSE_TIMEOUT_SECONDS = 30.0


def run_verify(
    reference: options.JobReference,
    from_step: Annotated[
        int | None,
        typer.Option(min=0, metavar="N", help="The first step to check. Default: the earliest."),
    ] = None,
    to_step: Annotated[
        int | None,
        typer.Option(min=0, metavar="M", help="The last step to check. Default: the latest."),
    ] = None,
    is_cancelling: Annotated[
        bool, typer.Option("--cancel", help="End the running verification.")
    ] = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Recompute committed steps from a kept one, on other nodes, and compare their digests."""
    if is_cancelling:
        if from_step is not None or to_step is not None:
            raise InputError("--cancel cannot be combined with --from-step or --to-step")
        with open_job(reference, address, ca_file, is_writing=True) as (client, job_id):
            client.cancel_verification(job_id)
        print(f"{reference}: no verification is running")
        return
    with _open_computing_job(reference, address, ca_file) as (client, job_id, pause_timeout):
        status = client.get_status(job_id)
        sealed_id = _find_suspect_predecessor(status)
        if sealed_id is not None and (from_step is None or from_step <= status.start_step):
            assert status.inherited_suspicion is not None
            steps = status.inherited_suspicion.steps
            name = reference if is_train_directory(reference) else sealed_id
            _verify_steps(client, sealed_id, name, *steps, pause_timeout)
            if min(status.step, to_step or status.step) <= status.start_step:
                return
            from_step = None
        _verify_steps(client, job_id, reference, from_step, to_step, pause_timeout)


def _find_suspect_predecessor(status: JobStatus) -> str | None:
    """Return the sealed job that the job continues, if steps of that one are suspect."""
    suspicion = status.inherited_suspicion
    if suspicion is None or suspicion.is_lost:
        return None
    successor_id = replace_timeline(suspicion.job_id, get_timeline(status.job_id))
    return suspicion.job_id if successor_id == status.job_id else None


def _verify_steps(
    client: Client,
    job_id: str,
    reference: str,
    from_step: int | None,
    to_step: int | None,
    pause_timeout: float | None,
) -> None:
    """Run one verification of `job_id`, which messages call `reference`, and print its result."""
    try:
        status = client.verify_job(job_id, from_step, to_step)
        last_step = to_step or (status.recomputation and status.recomputation.last_step) or 0
        status = _follow_recomputation(client, status, pause_timeout)
    except (KeyboardInterrupt, _PausedError):
        client.cancel_verification(job_id)
        raise
    if status.wrong_step is not None and is_train_directory(reference):
        backup_url = client.get_job(job_id).checkpoint.backup_url
        record_save_owner(OutputDirectory(Path(reference)), backup_url, job_id)
    if status.wrong_step is not None and (to_step is None or status.wrong_step <= to_step):
        raise SoapstoneError((status.reason or "").replace(job_id, reference))
    result = _get_result(status, "; --from-step can start it from a later kept step")
    if result.matched_step < last_step or result.first_step > (from_step or result.first_step):
        raise SoapstoneError(
            f"another command has replaced the result of verify by that of steps "
            f"{result.first_step} to {result.matched_step}"
        )
    print(
        f"{reference}: steps {result.first_step} to {result.matched_step} were recomputed, and "
        "their digests equal the committed ones"
    )
    if result.has_shared_nodes:
        print("too few other nodes were available, so some that had computed them took part")


def run_rebuild(
    reference: options.JobReference, address: options.Address = None, ca_file: options.CaFile = None
) -> None:
    """Recompute a stored step from an earlier one, when both copies of a chunk are gone."""
    with _open_computing_job(reference, address, ca_file) as (client, job_id, pause_timeout):
        is_cluster_temporary = pause_timeout is not None
        status = client.rebuild_job(job_id, resumes_job=not is_cluster_temporary)
        if is_cluster_temporary:
            result = _get_result(_follow_recomputation(client, status, pause_timeout))
            print(f"{reference}: step {result.last_step} is stored again")
        else:
            print(f"{job_id}: {status.state} at step {status.step}/{status.last_step}")
            if (current := status.recomputation) and current.backup_error:
                _report(f"starting from step {current.step}, since {current.backup_error}")


def run_unquarantine(
    names: Annotated[list[str], typer.Argument(metavar="NODE...")],
    directory: Annotated[
        str | None, typer.Option(metavar="DIR", help="The directory of `train` that has the nodes.")
    ] = None,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Let quarantined nodes compute again, after their repair."""
    with contextlib.ExitStack() as stack:
        if directory is None:
            client = create_client(address, ca_file)
        elif is_train_directory(directory):
            client = stack.enter_context(open_job(directory, address, ca_file, is_writing=True))[0]
        else:
            raise InputError(f"--directory {directory}: not a directory of `soapstone train`")
        for name in names:
            client.lift_quarantine(name)
    print(f"{', '.join(names)}: not quarantined")


class _PausedError(SoapstoneError):
    """The recomputation cannot proceed on the directory's cluster."""


@contextlib.contextmanager
def _open_computing_job(
    reference: str, address: str | None, ca_file: Path | None
) -> Iterator[tuple[Client, str, float | None]]:
    """Yield a client, the job id, and a pause timeout if the cluster was started for this command.

    That cluster has the nodes of the last `train`. Its job is paused, so that it trains no step.
    """
    directory = OutputDirectory(Path(reference))
    with connect_job(reference, address, ca_file, is_writing=True, needs_workers=True) as opened:
        client = opened.client
        job_id = opened.job_id
        if opened.is_shared or not opened.is_temporary:
            yield client, job_id, None
            return
        recomputation = client.get_status(job_id).recomputation
        if recomputation and recomputation.purpose == "verify" and not recomputation.is_automatic:
            # No command holds the directory, so the one that began this verification has exited.
            recomputation = client.cancel_verification(job_id).recomputation
        if recomputation is None or not recomputation.is_active or not recomputation.previous:
            client.pause_job(job_id)
        specification = client.get_specification(job_id)
        job = relocate_saves(directory, job_id, specification.job)
        if (job := relocate_initial_state(directory, job)) != specification.job:
            client.update_job(job_id, replace(specification, job=job))
        plan = client.get_plan(job_id)
        stored_count = len(client.list_nodes())

    from soapstone.local.launcher import EmbeddedCluster
    from soapstone.local.machine import divide_machine

    required_count = specification.planning.count_required_nodes(
        specification.job.resources.min_nodes
    )
    shares = divide_machine(directory.state_path, max(stored_count, required_count))
    if directory.has_distributed_state():  # The last `train` had the nodes of many machines.
        shares = divide_machine(directory.state_path, max(2, required_count))
    elif plan is not None and plan.predicted.peak_memory_bytes > shares.memory_bytes:
        shares = divide_machine(directory.state_path, max(len(plan.nodes), required_count))
    with directory, EmbeddedCluster(directory, shares, is_temporary=True) as cluster:
        cluster.wait_for_nodes(_report)
        with cluster.serve_readers():
            yield cluster.create_client(), job_id, PAUSE_TIMEOUT_SECONDS * shares.timeout_factor


def _follow_recomputation(
    client: Client, status: JobStatus, pause_timeout: float | None
) -> JobStatus:
    """Report progress on standard error, and return the status once the recomputation has ended."""
    reported_at = time.monotonic()
    timer = None
    step = None
    reason = None
    while (current := status.recomputation) is not None and current.is_active:
        now = time.monotonic()
        if status.reason not in (None, reason):
            reason = status.reason
            _report(f"{reason}")
        if now - reported_at >= REPORT_SECONDS and current.step >= current.first_step:
            reported_at = now
            _report(f"recomputed step {current.step} of {current.last_step}")
        if pause_timeout is None or status.recomputation_state != "paused" or current.step != step:
            timer = None
            step = current.step
        elif (timer := timer or PauseTimer(now, pause_timeout)).has_expired(now, status):
            raise _PausedError(f"{current.purpose} cannot continue: {status.reason}")
        time.sleep(POLL_SECONDS)
        status = client.get_status(status.job_id)
        if status.recomputation is None or status.recomputation.number != current.number:
            raise SoapstoneError(f"another command has replaced the result of {current.purpose}")
    return status


def _get_result(status: JobStatus, start_hint: str = "") -> Recomputation:
    """Return the recomputation, or raise its error, with `start_hint` if it computed no step."""
    result = status.recomputation
    assert result is not None
    if result.error is not None:
        hint = start_hint if result.step < result.first_step else ""
        raise SoapstoneError(
            f"{result.purpose} stopped after step {result.step}: {result.error}{hint}"
        )
    return result


def _report(message: str) -> None:
    print(escape_controls(message), file=sys.stderr, flush=True)
