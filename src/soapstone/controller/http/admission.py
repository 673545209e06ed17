"""The checks of a submitted or updated job that need files, metadata or the planner."""

from collections.abc import Set
from typing import NamedTuple

import msgspec

from soapstone.controller.commands import accounts
from soapstone.controller.commands.encoded_jobs import (
    EncodedJob,
    UpdatedJob,
    encode_submission,
    encode_update,
)
from soapstone.controller.commands.job_commands import describe_updated_job
from soapstone.controller.environment import PlanFailure, SizingRequest
from soapstone.controller.http.backup_access import check_backup_owners, store_backup_tokenizer
from soapstone.controller.http.job_bodies import JobBody
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.shared_calls import compute_for_job
from soapstone.controller.term.active import ActiveController
from soapstone.data.locations import get_parent_url
from soapstone.data.roots import iterate_job_urls
from soapstone.protocol.api import Submission
from soapstone.protocol.record import Sizing
from soapstone.spec.errors import InputError, SoapstoneError, prefix_errors
from soapstone.spec.job import Job
from soapstone.spec.size_limits import MAX_SPECIFICATION_BYTES, check_size

# The rest of the quota is left to the commits of accepted jobs. See journal/history-blocks.md.
MAX_METADATA_FRACTION = 0.8
FREE_SPACE_REUSE_SECONDS = 0.5
# An update that adds no more than this is accepted when the metadata store is nearly full.
MAX_UNCHECKED_GROWTH_BYTES = 4096


class Admission(NamedTuple):
    """An accepted job's sizing, and what its command need not compute again."""

    sizing: Sizing | None = None
    encoded: EncodedJob = EncodedJob()


async def check_update_space(active: ActiveController, blob: bytes, stored_bytes: int) -> None:
    """Like `check_metadata_space`, for a specification that replaces one of `stored_bytes`."""
    if len(blob) > stored_bytes + MAX_UNCHECKED_GROWTH_BYTES:
        await check_metadata_space(active)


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
    active: ActiveController, body: JobBody, user: str, updated: JobMachine | None = None
) -> Admission:
    """Return the job's admission, or raise InputError if it may not or cannot run.

    Without `data_roots`, only operators name files. A job that is submitted before the nodes have
    joined has no sizing yet, and `DeferredAdmission` checks it later. A request that is repeated
    after InProgressError continues to wait for the same checks.
    """
    previous = describe_updated_job(updated) if updated else None
    previous_id = updated.record.specification_id if updated else None
    key = user, body.key, body.specification.job.irregular_kept_count, previous_id
    admission: Admission = await active.job_calls.await_result(
        key, lambda: run_admission(active, body, user, previous)
    )
    return admission


def _encode_job(body: JobBody, previous: UpdatedJob | None) -> tuple[EncodedJob, Set[str]]:
    """Return the checked job, and the URLs of the `previous` job that it updates."""
    specification = body.specification
    if previous is not None:
        encoded = encode_update(previous, specification)
    else:
        encoded = encode_submission(body.submission or Submission(specification, ""))
    byte_count = len(msgspec.msgpack.encode(specification))
    check_size("the job", byte_count, MAX_SPECIFICATION_BYTES, "bytes with its lists of files")
    return encoded, {url for _, url in iterate_job_urls(previous.job)} if previous else set()


async def _check_backup_order(active: ActiveController, job: Job, user: str) -> None:
    """Refuse a `job` unless it continues the sample order of the backup `job.initial_state`."""
    if job.initial_state is None or not job.initial_state.weights:
        return
    url = get_parent_url(job.initial_state.weights[0].url)
    problem = f"start_position = {job.start_position} would repeat the samples of the backup"
    with prefix_errors(f"the controller cannot check whether {problem}"):
        is_continuation = await active.backup_reader.is_continuation(url, job, user)
    if not is_continuation:
        raise InputError(
            f"{problem} in initial_state, or skip some; pass origin=(the backup's job, its step) "
            "to resolve_job"
        )


async def run_admission(
    active: ActiveController, body: JobBody, user: str, previous: UpdatedJob | None = None
) -> Admission:
    """Like `admit_job`, however long that takes. An update has a `previous` job."""
    job = body.specification.job
    encoded, previous_urls = await compute_for_job(job, _encode_job, body, previous)
    coordinator = active.coordinator
    roots = active.options.data_roots
    membership = coordinator.membership
    is_operator = accounts.is_operator(coordinator.queue.registry, user)
    if roots or not is_operator:
        await active.root_checker.check_job(job, user)
    if not is_operator:
        await check_backup_owners(active, job, user, previous_urls)
    if not previous_urls:
        await _check_backup_order(active, job, user)
        await store_backup_tokenizer(active, job, user)
    if membership.known and not is_operator:
        await active.wait_until(membership.has_started)
    cluster = coordinator.get_known_cluster()
    if not (cluster.nodes and membership.has_started()):
        return Admission(None, encoded)
    # A quota is checked against the exact sizing, and an update may not be the owner's.
    has_quota = coordinator.queue.registry.get_limits(user).has_quota
    request = SizingRequest(encoded.blob, cluster, allows_provisional=not (has_quota or previous))
    result = await active.estimates.size_job(request, user)
    if isinstance(result, PlanFailure):
        raise (InputError if result.is_input_error else SoapstoneError)(result.reason)
    return Admission(result, encoded)
