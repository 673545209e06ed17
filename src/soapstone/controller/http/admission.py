"""The checks of a submitted or updated job that need files, metadata or the planner."""

import asyncio

import msgspec

from soapstone.controller.active import ActiveController
from soapstone.controller.commands import check_specification
from soapstone.controller.environment import PlanFailure, SizingRequest
from soapstone.controller.http.backup_access import check_backup_owners
from soapstone.controller.queue import accounts
from soapstone.controller.shared_calls import compute_for_job
from soapstone.protocol.api import Specification
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.record import Sizing
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.fingerprint import compute_job_fingerprint

# The rest of the quota is left to the commits of accepted jobs. See journal/history-blocks.md.
MAX_METADATA_FRACTION = 0.8
FREE_SPACE_REUSE_SECONDS = 0.5


async def check_metadata_space(active: ActiveController) -> None:
    """Raise InputError if the metadata store has no room for a new job."""
    now = active.get_time()
    if now < active.has_free_space_until:
        return
    fraction = await active.used_fraction.read_value()
    if fraction < MAX_METADATA_FRACTION / 2:  # A burst of submissions reuses a low reading.
        is_burst = now < active.has_free_space_until + FREE_SPACE_REUSE_SECONDS
        active.has_free_space_until = now + FREE_SPACE_REUSE_SECONDS if is_burst else now
    if fraction > MAX_METADATA_FRACTION:
        raise InputError(
            f"the jobs' metadata takes {fraction:.0%} of etcd's quota, and no job is accepted "
            f"above {MAX_METADATA_FRACTION:.0%}; save old jobs with `logs --output` and `export`, "
            "and `delete` them"
        )


async def admit_job(
    active: ActiveController, specification: Specification, user: str
) -> Sizing | None:
    """Return the job's sizing, or raise InputError if it may not or cannot run.

    Without `data_roots`, only operators name files. A job that is submitted before the nodes have
    joined has no sizing yet, and `DeferredAdmission` checks it later. A request that is repeated
    after InProgressError continues to wait for the same checks.
    """
    check_specification(specification)
    key = user, await asyncio.to_thread(hash_bytes, msgspec.msgpack.encode(specification))
    return await active.admissions.await_result(
        key, lambda: _check_job(active, specification, user)
    )


async def _check_job(
    active: ActiveController, specification: Specification, user: str
) -> Sizing | None:
    coordinator, roots = active.coordinator, active.options.data_roots
    membership = coordinator.membership
    is_operator = accounts.is_operator(coordinator.queue.registry, user)
    if roots or not is_operator:
        await active.root_checker.check_job(specification.job, user)
    if not is_operator:
        await check_backup_owners(active, specification.job, user)
    job = specification.job
    await compute_for_job(job, compute_job_fingerprint, job)  # Fills its cache.
    if membership.known and not is_operator:
        await active.wait_until(membership.has_started)
    if not membership.known or not membership.has_started():
        return None
    cluster = coordinator.get_known_cluster()
    if not cluster.nodes:
        return None
    blob = await compute_for_job(job, compress_value, specification)
    result = await active.estimates.size_job(SizingRequest(blob, cluster), user)
    if isinstance(result, PlanFailure):
        raise (InputError if result.is_input_error else SoapstoneError)(result.reason)
    return result
