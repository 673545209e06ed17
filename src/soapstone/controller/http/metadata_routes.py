"""The health of the metadata, and the refusal to serve from metadata that may be old."""

import math
import time

from aiohttp import web

from soapstone.controller.active import ActiveController
from soapstone.controller.http.authorization import authenticate_user, may_accept_step
from soapstone.controller.membership import abbreviate_list
from soapstone.controller.metadata.checksummed_store import ChecksummedStore
from soapstone.controller.metadata.store import MetadataUnavailableError
from soapstone.controller.options import ETCD_CHECK_SECONDS
from soapstone.controller.restore.node_reports import NodeReports
from soapstone.protocol import api
from soapstone.protocol.identity import OPERATOR

RESTORATION_PATHS = ("/metadata", "/nodes", "/cluster", "/drains")
LISTING_PATHS = ("/jobs", "/queue", "/summary", "/metrics")


async def wait_for_restoration(active: ActiveController, request: web.Request, path: str) -> None:
    """Return once the nodes have corrected the metadata, or refuse the request while they are away.

    Until then any account may be a revoked one, so only the controllers' token may act on nodes.
    """
    restoration = active.coordinator.restoration
    if restoration.is_complete:
        _check_confirmed_jobs(active, request, path)
        return
    if path in RESTORATION_PATHS and authenticate_user(active, request) == OPERATOR:
        return
    if names := restoration.list_awaited_nodes():
        raise MetadataUnavailableError(
            "the metadata may have been restored from a backup, and is not served until these "
            "nodes have reported with their earlier disks, or `drain` has given them up; "
            + _describe_awaited_nodes(restoration.reports, set(names))
        )
    if restoration.is_awaiting_nodes and not restoration.reports.knows_earlier_nodes:
        raise MetadataUnavailableError(
            "the metadata was lost, and is not served until a node has joined with its earlier "
            "disk, or `drain` has given up a node"
        )
    await active.wait_until(lambda: restoration.is_complete)
    _check_confirmed_jobs(active, request, path)


def _describe_awaited_nodes(reports: NodeReports, names: set[str]) -> str:
    absent_names, empty_names = reports.find_absent_nodes(), reports.find_empty_nodes()
    groups = {
        "absent": names & absent_names,
        "joined, but yet to answer": names - absent_names - empty_names,
        "joined with an empty disk": names & empty_names,
    }
    return "; ".join(
        f"{label}: {abbreviate_list(sorted(group))}" for label, group in groups.items() if group
    )


def _check_confirmed_jobs(active: ActiveController, request: web.Request, path: str) -> None:
    """Refuse to show an unconfirmed job. An operator's `rebuild` or `cancel` accepts its step."""
    restoration = active.coordinator.restoration
    job_ids = restoration.list_unconfirmed_jobs()
    if not (request.method == "GET" and path in LISTING_PATHS):
        job_ids = [key for key in job_ids if key == request.match_info.get("job_id")]
    if not job_ids:
        return
    if may_accept_step(active, request):
        return
    raise MetadataUnavailableError(
        "the metadata may be older than the disks of absent nodes, and no connected node has the "
        f"recorded step of these jobs: {abbreviate_list(job_ids)}. They are not served until a "
        "holder has joined, or an operator's `rebuild` or `cancel` accepts the loss of later steps"
    )


async def get_metadata_health(active: ActiveController, request: web.Request) -> api.MetadataHealth:
    store = active.metadata.store
    assert isinstance(store, ChecksummedStore)
    restoration = active.coordinator.restoration
    store.comparison_request.set()
    age_seconds = max(0.0, time.monotonic() - store.compared_at)  # Read before its evidence.
    return api.MetadataHealth(
        comparison_age_seconds=age_seconds if math.isfinite(age_seconds) else None,
        corrupt_members=dict(store.corrupt_members),
        has_alarm=time.monotonic() - store.alarm_seen_at < 1.5 * ETCD_CHECK_SECONDS,
        repaired_keys=tuple(sorted(store.repaired_keys)),
        lost_keys=tuple(sorted(store.lost_keys)),
        protected_steps={
            job_id: machine.record.protected_steps
            for job_id, machine in active.coordinator.jobs.items()
            if machine.record.protected_steps is not None
        },
        is_awaiting_nodes=restoration.is_awaiting_nodes,
        awaited_nodes=tuple(restoration.list_awaited_nodes()),
        unconfirmed_job_ids=tuple(restoration.list_unconfirmed_jobs()),
        unknown_job_ids=tuple(
            sorted(filter(restoration.is_forgotten, restoration.unknown_job_ids))
        ),
    )


METADATA_ROUTES = (("GET", "/metadata", get_metadata_health),)
