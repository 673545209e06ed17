"""The routes of the HTTP API, which docs/api.md describes."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

import msgspec
from aiohttp import web
from msgspec.structs import replace

from soapstone.controller.backups.written_backups import build_backup_list
from soapstone.controller.commands import accounts, job_commands
from soapstone.controller.commands.encoded_jobs import EncodedJob
from soapstone.controller.commands.idempotency import check_repetition
from soapstone.controller.http.admission import (
    Admission,
    admit_job,
    check_metadata_space,
    check_update_space,
)
from soapstone.controller.http.authorization import (
    authenticate_user,
    check_authorization,
    check_read_access,
    is_reader,
)
from soapstone.controller.http.job_bodies import decode_body, read_job_body
from soapstone.controller.http.listing_routes import find_listed_job, find_submission_id
from soapstone.controller.http.ordering import (
    apply_job_command,
    check_not_refused,
    check_request,
    record_refusal,
)
from soapstone.controller.job import status
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.nodes.speeds import scale_cluster
from soapstone.controller.planning.deferred_admission import exceeds_node_quota
from soapstone.controller.records.ancestry import extend_ancestors
from soapstone.controller.reports import node_reports
from soapstone.controller.shared_calls import InProgressError, compute_for_job
from soapstone.controller.term.active import ActiveController
from soapstone.jobs.continuation import is_continuation
from soapstone.protocol import api
from soapstone.protocol.credentials import CREDENTIAL_SECONDS, derive_credential
from soapstone.protocol.encoding import decompress_broadcast
from soapstone.protocol.record import JobRecord, Origin
from soapstone.protocol.request_order import REQUEST_ID_HEADER
from soapstone.protocol.storage_notes import describe_doubt
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.plan import Plan

T = TypeVar("T")
Handler = Callable[[ActiveController, web.Request], Awaitable[object]]

BACKUP_POLL_SECONDS = 0.25
MAX_STEP = 10**12 - 1
JOB_COMMANDS = {
    "pause": job_commands.pause_job,
    "resume": job_commands.resume_job,
    "cancel": job_commands.cancel_job,
}


class StepUnavailableError(Exception):
    """A pinned step cannot be read until its holders return."""


async def read_body(request: web.Request, body_type: type[T]) -> T:
    """Decode the request's JSON body as `body_type`."""
    return decode_body(await request.read(), partial(msgspec.json.decode, type=body_type))


async def find_served_job(active: ActiveController, request: web.Request) -> JobMachine:
    """Return the job that the path names, once its record may be shown."""
    job_id = request.match_info["job_id"]
    await active.load_job(job_id)
    await active.wait_until(
        lambda: status.is_served(job_commands.find_job(active.coordinator, job_id))
    )
    return job_commands.find_job(active.coordinator, job_id)


def get_confirmed_record(machine: JobMachine) -> JobRecord:
    """Return the job's confirmed record, or raise `UnknownJobError`."""
    job_id = machine.record.job_id
    record = machine.writer.confirmed
    if record is None or record.is_deleted:
        raise job_commands.UnknownJobError(f"there is no job with the id {job_id!r}")
    return record


async def confirm_and_report(active: ActiveController, machine: JobMachine) -> api.JobStatus:
    """Wait until a command is durable, and return the job's status."""
    await active.confirm_changes(machine.writer)
    return status.build_job_status(get_confirmed_record(machine), machine)


async def confirm_registry_value(active: ActiveController, value: T) -> T:
    """Return `value`, which was just derived from the registry, once that registry is durable."""
    await active.confirm_registry()
    return value


async def confirm_job(active: ActiveController, job_id: str) -> None:
    """Wait until all changes so far of the job `job_id` are durable, if there is such a job."""
    if (writer := active.coordinator.table.get_writer(job_id)) is not None:
        await active.confirm_changes(writer)


async def _check_sample_order(active: ActiveController, job: Job, origin: Origin) -> None:
    """Refuse an admitted `job` that would repeat samples. The command refuses an invalid step."""
    parent = job_commands.find_job(active.coordinator, origin.job_id).job
    has_valid_step = parent.start_step <= origin.step == job.start_step <= parent.last_step
    if has_valid_step and not await compute_for_job(parent, is_continuation, job, parent):
        raise InputError(
            f"start_position = {job.start_position} would repeat the samples of job "
            f"{origin.job_id}, or skip some; pass origin=(that job, {origin.step}) to resolve_job"
        )


async def _check_repetition(
    active: ActiveController, submission: api.Submission, key: str, job_id: str
) -> Admission:
    """Refuse `submission`, whose body has `key`, unless it has created the job `job_id`."""
    machine = active.coordinator.jobs[job_id]
    arguments = (machine.job, check_repetition, submission, machine.record, machine.job)
    await active.job_calls.await_result((job_id, key), partial(compute_for_job, *arguments))
    return Admission(None, EncodedJob(b"", machine.record.submission_hash))


async def submit_job(active: ActiveController, request: web.Request) -> api.JobStatus:
    """Create a job from a `Submission`, and return its `JobStatus`."""
    body = await read_job_body(active, request, is_submission=True)
    submission = body.submission
    assert submission is not None
    user = authenticate_user(active, request)
    admission = Admission()
    job_id = await find_submission_id(active, submission.idempotency_key, user)
    await active.load_job(job_id)
    if submission.origin is not None:
        await active.load_job(submission.origin.job_id)
    if job_id not in active.coordinator.jobs:
        try:
            if submission.origin is not None:
                await check_read_access(active, user, submission.origin.job_id)
            await check_metadata_space(active)
            admission = await admit_job(active, body, user)
            if submission.origin is not None:
                await _check_sample_order(active, submission.specification.job, submission.origin)
        except (InputError, web.HTTPException) as error:
            if job_id not in active.coordinator.jobs:  # Otherwise another attempt has applied.
                record_refusal(active, request, job_id, error)
                raise
    try:
        if job_id in active.coordinator.jobs and not admission.encoded.blob:
            admission = await _check_repetition(active, submission, body.key, job_id)
        authenticate_user(active, request)  # The token may have been revoked meanwhile.
        if job_id not in active.coordinator.jobs:
            check_not_refused(active, request, job_id)
        machine = job_commands.submit_job(active.coordinator, submission, user, *admission)
    except InputError as error:
        if job_id not in active.coordinator.jobs:
            record_refusal(active, request, job_id, error)
        await confirm_job(active, job_id)
        raise
    active.coordinator.membership.may_start_workers = True
    active.corpus_hashes.record_submission(submission.specification.job)
    if submission.origin is not None:
        await confirm_job(active, submission.origin.job_id)
    await active.confirm_changes(machine.writer)
    await active.wait_until(lambda: status.is_served(machine))
    return await confirm_and_report(active, machine)


async def get_specification(active: ActiveController, request: web.Request) -> web.Response:
    """Return the `Specification` and its `ETag`."""
    machine = await find_served_job(active, request)
    specification = machine.specification
    specification_id = machine.record.specification_id
    await active.confirm_changes(machine.writer)
    return _respond_with_etag(specification, specification_id)


async def update_job(active: ActiveController, request: web.Request) -> web.Response:
    """Replace the `Specification`, and return the `JobStatus`."""
    body = await read_job_body(active, request)
    machine = await find_served_job(active, request)
    specification = job_commands.count_irregular_steps(machine, body.specification)
    body = body._replace(specification=specification)
    job_id, checked_id = machine.record.job_id, machine.record.specification_id
    admission = Admission()
    refusal: Exception | None = None
    if check_request(active, request, machine.record) and specification != machine.specification:
        _check_precondition(request, machine.record)
        stored_bytes = len(machine.writer.blobs[machine.record.specification_id])
        try:
            admission = await admit_job(active, body, authenticate_user(active, request), machine)
            await check_update_space(active, admission.encoded.blob, stored_bytes)
        except (InputError, web.HTTPException) as error:
            refusal = error  # Raised as the command's, so that it enters the request log.
        machine = await find_served_job(active, request)

    def replace_specification() -> None:
        if refusal is not None:
            raise refusal
        # Only a request without an id may be the repetition of the one that changed the ETag.
        if specification != machine.specification or REQUEST_ID_HEADER in request.headers:
            _check_precondition(request, machine.record)
        if specification != machine.specification:
            sizing, encoded = admission
            blob = encoded.blob if machine.record.specification_id == checked_id else b""
            owner = active.coordinator.queue.registry.get_charged_user(machine.record.owner)
            job_commands.check_limits(active.coordinator, job_id, specification.job, owner, sizing)
            job_commands.update_job(machine, specification, sizing, blob)

    previous_id = machine.record.specification_id
    apply_job_command(active, request, machine, replace_specification)
    # A repeated request gets no ETag of a later update, which its caller has not read.
    is_current = (
        machine.record.specification_id != previous_id or specification == machine.specification
    )
    specification_id = machine.record.specification_id if is_current else None
    return _respond_with_etag(await confirm_and_report(active, machine), specification_id)


def _check_precondition(request: web.Request, record: JobRecord) -> None:
    """Refuse a request whose `If-Match` names another specification than that of `record`."""
    etags = request.if_match
    if etags is not None and all(tag.value not in ("*", record.specification_id) for tag in etags):
        raise web.HTTPPreconditionFailed(
            text=f"job {record.job_id} was updated after its specification was read; read it again"
        )


def _respond_with_etag(body: object, etag: str | None) -> web.Response:
    response = web.Response(body=msgspec.json.encode(body), content_type="application/json")
    response.etag = etag
    return response


async def get_plan(active: ActiveController, request: web.Request) -> Plan | None:
    """Return the current `Plan`, or null."""
    machine = await find_served_job(active, request)
    plan = machine.plans.current
    await active.confirm_changes(machine.writer)
    return await asyncio.to_thread(decompress_broadcast, plan.outline.plan, Plan) if plan else None


async def get_timeline(active: ActiveController, request: web.Request) -> api.MeasuredStep | None:
    """Return the last `MeasuredStep`, or null."""
    plans = (await find_served_job(active, request)).plans
    if (traced := plans.traced) is None:
        return None
    plan = await asyncio.to_thread(decompress_broadcast, traced.plan.outline.plan, Plan)
    spans = [traced.step.reports[name].work.spans for name in plan.nodes]
    cluster = scale_cluster(traced.cluster, traced.plan.speeds)
    calibrated = plans.forecast.correct_cluster(scale_cluster(traced.cluster, traced.speeds))
    waits = [traced.step.reports[name].work.wait_spans for name in plan.nodes]
    return api.MeasuredStep(traced.step.metrics.step, plan, cluster, spans, calibrated, waits)


async def check_not_deleted(active: ActiveController, job_id: str) -> None:
    """Raise `UnknownJobError` once a deletion is durable that may have removed the job's rows."""
    if job_id in active.coordinator.deleted:
        await confirm_job(active, job_id)
        job_commands.find_job(active.coordinator, job_id)


async def get_history(active: ActiveController, request: web.Request) -> object:
    """Return the `HistoryRow` of up to 1,000 steps after `after_step`."""
    text = request.query.get("after_step", "0")
    if not (text.isascii() and text.isdigit() and len(text) <= len(str(MAX_STEP))):
        raise InputError(f"after_step must be an integer from 0 to {MAX_STEP}, not {text!r}")
    job_id = request.match_info["job_id"]
    step = active.listing.build_status(await find_listed_job(active, job_id)).step
    rows = await asyncio.to_thread(active.read_history, job_id, int(text), api.MAX_HISTORY_ROWS)
    await check_not_deleted(active, job_id)
    return [row for row in rows if row.metrics.step <= step]  # No status shows a later one yet.


async def list_checkpoints(active: ActiveController, request: web.Request) -> object:
    """Return a `CheckpointStatus` for each stored step."""
    machine = await find_served_job(active, request)
    record = get_confirmed_record(machine)
    copy_counts = status.count_kept_copies(machine)
    if (
        status.build_job_status(record, machine).copy_count == 0
        and active.coordinator.membership.is_complete()
    ):
        copy_counts[record.step] = 0
    return status.list_checkpoints(record, copy_counts)


async def run_command(active: ActiveController, request: web.Request) -> api.JobStatus:
    """Apply the command, and return the `JobStatus`."""
    machine = await find_served_job(active, request)
    command = request.match_info["command"]
    if command == "resume" and exceeds_node_quota(active.coordinator, machine):
        await active.estimates.refresh_sizing(machine)
        machine = await find_served_job(active, request)

    def apply_command() -> None:
        if command == "resume":
            job_commands.check_resume_limits(active.coordinator, machine)
        JOB_COMMANDS[command](machine)

    apply_job_command(active, request, machine, apply_command)
    active.coordinator.membership.may_start_workers |= command == "resume"
    return await confirm_and_report(active, machine)


async def delete_job(active: ActiveController, request: web.Request) -> None:
    """Delete an ended job. With `force=true`, give up its pending backups."""
    job_id = request.match_info["job_id"]
    await active.load_job(job_id)
    is_forced = request.query.get("force") == "true"
    command = partial(job_commands.delete_job, active.coordinator, job_id, is_forced)
    try:
        if job_id not in active.coordinator.deleted:
            apply_job_command(
                active, request, job_commands.find_job(active.coordinator, job_id), command
            )
    except job_commands.BackupPendingError as error:
        await asyncio.sleep(BACKUP_POLL_SECONDS)
        raise InProgressError(f"{error}; repeat the request") from None
    await active.confirm_changes(active.coordinator.deleted[job_id])


async def pin_step(active: ActiveController, request: web.Request) -> api.PinnedState:
    """Keep the step of a `PinRequest` stored, and return its `PinnedState`."""
    pin_request = await read_body(request, api.PinRequest)
    machine = await find_served_job(active, request)
    name = _get_pin_name(active, request)
    reader = None if name == request.match_info["name"] else authenticate_user(active, request)
    if reader is not None:
        lifetime_seconds = min(pin_request.lifetime_seconds or math.inf, CREDENTIAL_SECONDS)
        pin_request = replace(pin_request, lifetime_seconds=lifetime_seconds)
    await active.wait_until(lambda: active.coordinator.verdicts.update_with_ancestors(machine))
    command = partial(job_commands.pin_step, machine, name, pin_request, reader)
    apply_job_command(active, request, machine, command)
    await confirm_and_report(active, machine)
    await active.wait_until(lambda: machine.replicas.survey.is_complete)
    survey = machine.replicas.survey
    pins = get_confirmed_record(machine).pins
    stored = next((pin.stored for pin in pins if pin.name == name), None)
    if stored is None:
        raise InputError(f"pin {name!r} expired or was removed before it could be used")
    checkpoint = stored.checkpoint
    if not survey.is_available(checkpoint):
        raise StepUnavailableError(
            f"{survey.describe_missing(stored)}; if none returns, `rebuild` recomputes the step"
        )
    location = survey.build_location(checkpoint.key, survey.get_placement(checkpoint))
    check_authorization(active, request)  # The token or its role may have changed meanwhile.
    grant_id = active.read_grants.get_grant_id(authenticate_user(active, request))
    expires_at = int(time.time()) + CREDENTIAL_SECONDS
    credential = derive_credential(
        active.options.secret, machine.record.job_id, expires_at, grant_id
    )
    ancestors = extend_ancestors(
        machine.record, stored.step, active.coordinator.membership.cluster_id
    )
    warning = describe_doubt(machine.record, stored.step)
    return api.PinnedState(checkpoint, location, credential, ancestors, warning)


async def unpin_step(active: ActiveController, request: web.Request) -> api.JobStatus:
    """Remove a pin, and return the `JobStatus`."""
    machine = await find_served_job(active, request)
    command = partial(job_commands.unpin_step, machine, _get_pin_name(active, request))
    apply_job_command(active, request, machine, command)
    return await confirm_and_report(active, machine)


async def back_up_step(active: ActiveController, request: web.Request) -> api.JobStatus:
    """Back up the step of a `BackupRequest` now, and return the `JobStatus`."""
    body = await read_body(request, api.BackupRequest)
    machine = await find_served_job(active, request)
    command = partial(job_commands.back_up_step, machine, body.step, body.is_urgent)
    apply_job_command(active, request, machine, command)
    return await confirm_and_report(active, machine)


async def list_backups(active: ActiveController, request: web.Request) -> api.BackupList:
    """Return the job's `BackupList`."""
    return build_backup_list(get_confirmed_record(await find_served_job(active, request)))


def _get_pin_name(active: ActiveController, request: web.Request) -> str:
    """Return the stored name of a pin. A user with whom the job is shared has a namespace."""
    user = authenticate_user(active, request)
    name = request.match_info["name"]
    return f"{name}@{user}" if is_reader(active, user, request.match_info["job_id"]) else name


async def share_job(active: ActiveController, request: web.Request) -> api.JobStatus:
    """Apply a `ShareChange`, and return the `JobStatus`."""
    change = await read_body(request, api.ShareChange)
    machine = await find_served_job(active, request)
    command = partial(accounts.share_job, active.coordinator, machine, change)
    apply_job_command(active, request, machine, command)
    return await confirm_and_report(active, machine)


async def list_nodes(active: ActiveController, request: web.Request) -> object:
    """Return each node's `NodeStatus`.

    No write is awaited, since an operator needs the list most while the log is blocked.
    """
    return node_reports.list_nodes(active.coordinator, active.released_registry)


async def get_cluster(active: ActiveController, request: web.Request) -> object:
    """Return the `Cluster` of usable nodes."""
    return await confirm_registry_value(active, active.coordinator.get_cluster())


ROUTES: tuple[tuple[str, str, Handler], ...] = (
    ("POST", "/jobs", submit_job),
    ("DELETE", "/jobs/{job_id}", delete_job),
    ("GET", "/jobs/{job_id}/specification", get_specification),
    ("PUT", "/jobs/{job_id}/specification", update_job),
    ("GET", "/jobs/{job_id}/plan", get_plan),
    ("GET", "/jobs/{job_id}/timeline", get_timeline),
    ("GET", "/jobs/{job_id}/history", get_history),
    ("GET", "/jobs/{job_id}/checkpoints", list_checkpoints),
    ("PUT", "/jobs/{job_id}/pins/{name}", pin_step),
    ("DELETE", "/jobs/{job_id}/pins/{name}", unpin_step),
    ("POST", "/jobs/{job_id}/{command:" + "|".join(JOB_COMMANDS) + "}", run_command),
    ("GET", "/jobs/{job_id}/backups", list_backups),
    ("POST", "/jobs/{job_id}/backups", back_up_step),
    ("POST", "/jobs/{job_id}/share", share_job),
    ("GET", "/nodes", list_nodes),
    ("GET", "/cluster", get_cluster),
)
