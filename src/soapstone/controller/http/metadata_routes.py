"""The routes that also answer while the metadata is not served: its health, and its recovery."""

import asyncio
import math
import time
from collections.abc import Iterable

from aiohttp import web
from msgspec.structs import replace

from soapstone.controller.http.authorization import authorize_request, has_operator_token
from soapstone.controller.http.routes import read_body
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.log.service import LogService
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.store import DeposedError, MetadataUnavailableError
from soapstone.controller.metadata.values import decode_stored
from soapstone.controller.options import ETCD_CHECK_SECONDS
from soapstone.controller.term.election import Controller
from soapstone.protocol import api
from soapstone.protocol.node_names import expand_server_names
from soapstone.protocol.record import FINAL_STATES, JobRecord
from soapstone.spec.cluster import Node
from soapstone.spec.errors import InputError

# These only read, although they need a body.
READING_PATHS = ("/admission", "/verdict", "/attachments/missing")
NODE_PATHS = ("/nodes", "/metrics")

_UNMEASURED_NODE = Node(
    name="",
    host="",
    cores=0,
    memory_bytes=0,
    gflops_per_core=0,
    network_gbit_s=0,
    disk_write_mb_s=0,
    disk_bytes=0,
)


async def check_availability(controller: Controller, request: web.Request, path: str) -> None:
    """Refuse a command that could not be stored. An operator's `drain` may change that."""
    if (problem := controller.problem) is None:
        return
    # An empty store says nothing about jobs or accounts until a node has found it to be new.
    log = controller.log.log if controller.log else None
    is_unconfirmed = log and log.lacks_witness and log.state and log.state.is_provisional
    if is_unconfirmed and path not in NODE_PATHS:
        raise MetadataUnavailableError(problem)
    if request.method == "GET" or path in READING_PATHS:
        return
    if path == "/drains":
        await _authorize_request(controller, request)
        if (change := await read_body(request, api.DrainChange)).is_draining:
            controller.give_up_nodes(expand_server_names(change.names, _get_hosts(controller)))
    raise MetadataUnavailableError(problem)


def _get_hosts(controller: Controller) -> dict[str, str]:
    """Return the host of each node that the controller knows of, also before it is active."""
    witnesses = controller.log.status.witnesses if controller.log else ()
    hosts = {item.name: item.host for item in witnesses}
    hosts |= {name: hello.host for name, hello in controller.sessions.hellos.items()}
    known = controller.active.coordinator.membership.known if controller.active else {}
    return hosts | {name: node.host for name, node in known.items()}


async def list_waiting_nodes(controller: Controller, request: web.Request) -> list[api.NodeStatus]:
    """Return the nodes with a witness session and the absent witnesses, while those are awaited.

    No node has joined, so all measured figures are 0.
    """
    await _authorize_request(controller, request)
    status = controller.log.status if controller.log else api.LogStatus()
    is_lost = status.is_restoring and not status.witnesses
    if not (status.needed_nodes or is_lost or controller.upgrade_problem):
        raise DeposedError(controller.problem or controller.standby_reason)
    hellos = controller.sessions.hellos
    known = {item.name: (item.host, item.rack) for item in status.witnesses}
    known |= {name: (hello.host, hello.rack) for name, hello in hellos.items()}
    return [
        api.NodeStatus(
            node=replace(_UNMEASURED_NODE, name=name, host=host, rack=rack),
            is_connected=name in hellos,
            is_draining=False,
            problem="the metadata is not served yet; `doctor` says why" if name in hellos else None,
        )
        for name, (host, rack) in sorted(known.items())
    ]


async def get_metadata_health(controller: Controller, request: web.Request) -> api.MetadataHealth:
    """Return the `MetadataHealth`."""
    await _authorize_request(controller, request)
    store = controller.store
    active = controller.active
    store.comparison_request.set()
    age_seconds = max(0.0, time.monotonic() - store.compared_at)  # Read before its evidence.
    return api.MetadataHealth(
        comparison_age_seconds=age_seconds if math.isfinite(age_seconds) else None,
        corrupt_members=dict(store.corrupt_members),
        has_alarm=time.monotonic() - store.alarm_seen_at < 1.5 * ETCD_CHECK_SECONDS,
        slow_members=store.slow_members,
        repaired_keys=tuple(sorted(store.repaired_keys)),
        lost_keys=tuple(sorted(store.lost_keys)),
        unknown_job_ids=tuple(sorted(active.coordinator.table.unknown_job_ids)) if active else (),
        controller_errors=dict(active.coordinator.isolation.errors) if active else {},
        log=controller.log.status if controller.log else api.LogStatus(problem=controller.problem),
    )


async def get_recovery(controller: Controller, request: web.Request) -> api.Recovery:
    """Return the `Recovery` that `recover --accept-loss` would perform."""
    await _authorize_request(controller, request)
    service = _get_log(controller)
    if (problem := await _explain_loss(controller, service)) is None:
        return api.Recovery()
    source_node = service.status.source_node
    if source_node is None:
        records = await asyncio.to_thread(Metadata(controller.store).read_records)
    else:
        records = await _read_replica_records(controller, source_node)
    return api.Recovery(problem=problem, source_node=source_node, job_ids=_list_unfinished(records))


async def accept_loss(controller: Controller, request: web.Request) -> api.Recovery:
    """Accept the loss of metadata, and return the `Recovery`.

    The client repeats the request until the new timeline is served.
    """
    await _authorize_request(controller, request)
    service = _get_log(controller)
    if await _explain_loss(controller, service) is not None:
        service.call_soon(service.log.override)
        raise MetadataUnavailableError(controller.problem or "a new timeline is beginning")
    active = controller.active
    assert active is not None
    await active.verify_term()
    if not active.coordinator.table.timeline:
        raise InputError("there is no loss to accept: the metadata is complete")
    while (successors := active.coordinator.succession.list_successors()) is None:
        await active.wait_for_advance()
    return api.Recovery(successors=successors)


async def _authorize_request(controller: Controller, request: web.Request) -> None:
    """Raise unless the caller of `request` may use its route.

    While the metadata is not served, only the operator's token is accepted, because any account may
    have been revoked.
    """
    if controller.active is not None:
        await authorize_request(controller.active, request)
    elif controller.problem is None or not has_operator_token(controller.options, request):
        raise DeposedError(controller.problem or controller.standby_reason)


def _get_log(controller: Controller) -> LogService:
    if controller.log is None:
        raise DeposedError(controller.problem or controller.standby_reason)
    return controller.log


async def _explain_loss(controller: Controller, service: LogService) -> str | None:
    """Return what only a new timeline resolves, or None if the metadata is served without one."""
    if controller.active is not None:
        jobs = controller.active.coordinator.jobs.values()
        await controller.active.wait_until(lambda: all(map(_has_store_answers, jobs)))
        return next((job.replicas.conflict for job in jobs if job.replicas.conflict), None)
    if not service.status.is_restoring or service.log.takeover.is_copying:
        raise MetadataUnavailableError(controller.problem or controller.standby_reason)
    return service.status.problem


def _has_store_answers(job: JobMachine) -> bool:
    return job.replicas.is_surveyed or bool(job.replicas.conflict) or not job.record.generation


async def _read_replica_records(controller: Controller, name: str) -> list[JobRecord]:
    records = []
    after = "jobs/"
    while after.startswith("jobs/"):
        entries = (await controller.sessions.read_page(name, after)).entries
        values = (value for key, value in entries.items() if key.startswith("jobs/"))
        records += [decode_stored(value, JobRecord) for value in values]
        after = max(entries, default="")
    return records


def _list_unfinished(records: Iterable[JobRecord]) -> tuple[str, ...]:
    unfinished = (r for r in records if not r.is_deleted and r.visible_state not in FINAL_STATES)
    return tuple(sorted(record.job_id for record in unfinished))


METADATA_ROUTES = (
    ("GET", "/metadata", get_metadata_health),
    ("GET", "/recovery", get_recovery),
    ("POST", "/recovery", accept_loss),
)
