"""The checks of a submitted or updated job that need files, metadata or the planner."""

import asyncio
from collections.abc import Set

import msgspec

from soapstone.controller.commands import accounts
from soapstone.controller.commands.job_commands import check_specification
from soapstone.controller.environment import PlanFailure, SizingRequest
from soapstone.controller.http.backup_access import check_backup_owners, store_backup_tokenizer
from soapstone.controller.shared_calls import compute_for_job
from soapstone.controller.term.active import ActiveController
from soapstone.data.locations import get_parent_url
from soapstone.data.roots import iterate_job_urls
from soapstone.protocol.api import Specification
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.record import Sizing
from soapstone.protocol.specification_blobs import compress_specification
from soapstone.spec.errors import InputError, SoapstoneError, prefix_errors
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.job import Job
from soapstone.spec.size_limits import MAX_CONFIG_BYTES, MAX_SPECIFICATION_BYTES, check_size

# The rest of the quota is left to the commits of accepted jobs. See journal/history-blocks.md.
MAX_METADATA_FRACTION = 0.8
FREE_SPACE_REUSE_SECONDS = 0.5
# An update that adds no more than this is accepted when the metadata store is nearly full.
MAX_UNCHECKED_GROWTH_BYTES = 4096


class _RawModel(msgspec.Struct):
    config: msgspec.Raw = msgspec.Raw()
    base_config: msgspec.Raw = msgspec.Raw()


class _RawJob(msgspec.Struct):
    model: _RawModel


class _RawBody(msgspec.Struct):
    """A `Submission` has `specification`, and a `Specification` has `job`."""

    specification: "_RawBody | None" = None
    job: _RawJob | None = None


def check_config_sizes(body: bytes) -> None:
    """Refuse a large config before it is decoded: millions of small lists take seconds."""
    if len(body) > MAX_CONFIG_BYTES:
        raw = msgspec.json.decode(body, type=_RawBody)
        if (job := (raw.specification or raw).job) is not None:
            for name, config in msgspec.structs.asdict(job.model).items():
                check_size(f"model.{name}", len(config), MAX_CONFIG_BYTES, "bytes of JSON")


async def check_update_space(
    active: ActiveController, specification: Specification, stored_bytes: int
) -> None:
    """Like `check_metadata_space`, for a `specification` that replaces one of `stored_bytes`."""
    blob = await compute_for_job(specification.job, compress_specification, specification)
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
    active: ActiveController, specification: Specification, user: str, previous: Job | None = None
) -> Sizing | None:
    """Return the job's sizing, or raise InputError if it may not or cannot run.

    Without `data_roots`, only operators name files. A job that is submitted before the nodes have
    joined has no sizing yet, and `DeferredAdmission` checks it later. A request that is repeated
    after InProgressError continues to wait for the same checks. An update has a `previous` job.
    """
    check_specification(specification)
    encoded = msgspec.msgpack.encode(specification)
    check_size("the job", len(encoded), MAX_SPECIFICATION_BYTES, "bytes with its lists of files")
    previous_urls = frozenset(url for _, url in (iterate_job_urls(previous) if previous else ()))
    key = user, previous_urls, await asyncio.to_thread(hash_bytes, encoded)
    return await active.admissions.await_result(
        key, lambda: _check_job(active, specification, user, previous_urls)
    )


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


async def _check_job(
    active: ActiveController, specification: Specification, user: str, previous_urls: Set[str]
) -> Sizing | None:
    coordinator = active.coordinator
    roots = active.options.data_roots
    membership = coordinator.membership
    is_operator = accounts.is_operator(coordinator.queue.registry, user)
    if roots or not is_operator:
        await active.root_checker.check_job(specification.job, user)
    if not is_operator:
        await check_backup_owners(active, specification.job, user, previous_urls)
    job = specification.job
    if not previous_urls:
        await _check_backup_order(active, job, user)
        await store_backup_tokenizer(active, job, user)
    await compute_for_job(job, compute_job_fingerprint, job)  # Fills its cache.
    if membership.known and not is_operator:
        await active.wait_until(membership.has_started)
    if not membership.known or not membership.has_started():
        return None
    cluster = coordinator.get_known_cluster()
    if not cluster.nodes:
        return None
    blob = await compute_for_job(job, compress_specification, specification)
    result = await active.estimates.size_job(SizingRequest(blob, cluster), user)
    if isinstance(result, PlanFailure):
        raise (InputError if result.is_input_error else SoapstoneError)(result.reason)
    return result
