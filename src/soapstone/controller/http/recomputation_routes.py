"""The routes for `rebuild`, `verify`, verdicts and quarantines."""

from functools import partial
from typing import Annotated

import msgspec
from aiohttp import web

from soapstone.controller.commands import node_commands, recomputation_commands
from soapstone.controller.http.ordering import apply_job_command, apply_registry_command
from soapstone.controller.http.routes import Handler, confirm_and_report, find_served_job, read_body
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.term.active import ActiveController
from soapstone.protocol import api
from soapstone.protocol.storage_notes import describe_inherited_suspicion
from soapstone.spec.job import MAX_ANCESTOR_COUNT, Ancestor

_Ancestors = Annotated[list[Ancestor], msgspec.Meta(max_length=MAX_ANCESTOR_COUNT)]


async def _find_surveyed_job(active: ActiveController, request: web.Request) -> JobMachine:
    """Return the job that the path names, once the stores have said which steps they hold."""
    machine = await find_served_job(active, request)
    await active.wait_until(lambda: machine.replicas.survey.is_complete)
    if machine.record.origin is not None:
        await active.load_job(machine.record.origin.job_id)
        if (parent := active.coordinator.jobs.get(machine.record.origin.job_id)) is not None:
            await active.wait_until(lambda: parent.replicas.survey.is_complete)
    return await find_served_job(active, request)  # It may have been archived or deleted meanwhile.


async def rebuild_job(active: ActiveController, request: web.Request) -> api.JobStatus:
    """Start a rebuild with an optional `RebuildRequest`, and return the `JobStatus`."""
    has_body = bool(await request.read())
    body = await read_body(request, api.RebuildRequest) if has_body else api.RebuildRequest()
    machine = await _find_surveyed_job(active, request)
    steps = recomputation_commands.list_rebuild_backup_steps(machine)
    found = await active.backup_search.await_backup(machine, steps)
    machine = await _find_surveyed_job(active, request)
    command = partial(recomputation_commands.rebuild_job, machine, body.resumes_job, found)
    apply_job_command(active, request, machine, command)
    return await confirm_and_report(active, machine)


async def verify_job(active: ActiveController, request: web.Request) -> api.JobStatus:
    """Start a verification with an optional `VerifyRequest`, and return the `JobStatus`."""
    has_body = bool(await request.read())
    body = await read_body(request, api.VerifyRequest) if has_body else api.VerifyRequest()
    machine = await _find_surveyed_job(active, request)
    steps = recomputation_commands.list_verify_backup_steps(machine, body)
    found = await active.backup_search.await_backup(machine, steps)
    machine = await _find_surveyed_job(active, request)
    command = partial(recomputation_commands.verify_job, machine, body, found)
    apply_job_command(active, request, machine, command)
    return await confirm_and_report(active, machine)


async def cancel_verification(active: ActiveController, request: web.Request) -> api.JobStatus:
    """End the verification, and return the `JobStatus`."""
    machine = await find_served_job(active, request)
    command = partial(recomputation_commands.cancel_verification, machine)
    apply_job_command(active, request, machine, command)
    return await confirm_and_report(active, machine)


async def get_verdict(active: ActiveController, request: web.Request) -> api.AncestorVerdict:
    """Return the `AncestorVerdict` on an `Ancestor` list of up to 1,000 entries.

    A wrong step is final, so it is reported without waiting for the other ancestors' stores.
    """
    ancestors = await read_body(request, _Ancestors)
    verdicts = active.coordinator.verdicts
    await active.wait_until(
        lambda: (
            verdicts.update_ancestors(ancestors)
            or verdicts.judge_ancestors(ancestors).error is not None
        )
    )
    error, suspicion = verdicts.judge_ancestors(ancestors)
    await active.confirm_registry()
    timeline = active.coordinator.table.timeline
    warning = describe_inherited_suspicion(suspicion, timeline) if suspicion else None
    return api.AncestorVerdict(error, warning)


async def lift_quarantine(active: ActiveController, request: web.Request) -> None:
    """End a node's quarantine."""
    command = partial(node_commands.lift_quarantine, active.coordinator, request.match_info["name"])
    await apply_registry_command(active, request, command)


RECOMPUTATION_ROUTES: tuple[tuple[str, str, Handler], ...] = (
    ("POST", "/jobs/{job_id}/{command:rebuild}", rebuild_job),
    ("POST", "/jobs/{job_id}/verify", verify_job),
    ("DELETE", "/jobs/{job_id}/verify", cancel_verification),
    ("POST", "/verdict", get_verdict),
    ("DELETE", "/quarantines/{name}", lift_quarantine),
)
