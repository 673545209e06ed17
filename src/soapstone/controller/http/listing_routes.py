"""The routes that clients poll. They restore no archived job, and share their metadata reads."""

from collections.abc import Callable, Hashable, Mapping, Sequence
from math import inf
from typing import Annotated, Literal, TypeVar

import msgspec
from aiohttp import web

from soapstone.controller.commands.job_commands import UnknownJobError
from soapstone.controller.http.authorization import authenticate_user
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.reports.listing import ListedJob
from soapstone.controller.term.active import ActiveController
from soapstone.protocol import api
from soapstone.protocol.identity import derive_job_id
from soapstone.spec.errors import InputError

Jobs = TypeVar("Jobs", bound=Sequence[ListedJob])
Query = TypeVar("Query")


class PageQuery(msgspec.Struct, frozen=True):
    """The query of `GET /jobs`. `before` is a job id, and makes `only_ended` true by default.

    `ended_before`, in Unix seconds, and `state` are for the `order` "end".
    """

    limit: Annotated[int, msgspec.Meta(ge=0, le=api.MAX_ENDED_JOBS)] = api.MAX_ENDED_JOBS
    before: str | None = None
    only_ended: bool | None = None
    order: api.JobOrder = "submission"
    ended_before: float = inf
    state: Literal["finished", "failed", "cancelled"] | None = None

    def __post_init__(self) -> None:
        if self.order == "end" and self.before is not None:
            raise ValueError("order=end takes ended_before, not before")
        if self.order != "end" and (self.ended_before, self.state) != (inf, None):
            raise ValueError("ended_before and state need order=end")


def read_query(request: web.Request, query_type: type[Query]) -> Query:
    """Return the parameters in the URL of `request`, or raise InputError."""
    try:
        return msgspec.convert(dict(request.query), query_type, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid query: {error}") from error


async def select_served_jobs(
    active: ActiveController, select_jobs: Callable[[], Jobs | None]
) -> Jobs:
    """Return the first result of `select_jobs` that may be shown."""
    while (jobs := select_jobs()) is None or not active.listing.are_served(jobs):
        await active.wait_for_advance()
    return jobs


async def find_listed_job(active: ActiveController, job_id: str) -> ListedJob:
    """Return the machine or the archive entry of `job_id`, or raise UnknownJobError."""

    def select_job() -> list[ListedJob] | None:
        job = active.listing.find_job(job_id)
        if job is None and active.coordinator.archive.load_job(job_id):
            raise UnknownJobError(f"there is no job with the id {job_id!r}")
        return None if job is None else [job]

    await active.entry_reader.read_entry(job_id)
    return (await select_served_jobs(active, select_job))[0]


async def find_submission_id(active: ActiveController, idempotency_key: str, user: str) -> str:
    """Return the id of the job that `user` has submitted, or would, with `idempotency_key`."""
    base_id = derive_job_id(idempotency_key, active.coordinator.queue.registry.get_owner(user))
    while (job_id := active.coordinator.succession.find_newest_id(base_id)) is None:
        await active.wait_for_advance()
    return job_id


async def list_unfinished_jobs(active: ActiveController) -> list[JobMachine]:
    """Return the jobs that have not ended, in order of submission."""
    return await select_served_jobs(active, active.listing.list_unfinished_jobs)


async def get_status(active: ActiveController, request: web.Request) -> api.JobStatus:
    """Return the `JobStatus`."""
    return active.listing.build_status(await find_listed_job(active, request.match_info["job_id"]))


async def find_submission(active: ActiveController, request: web.Request) -> api.JobStatus | None:
    """Return the `JobStatus` of the caller's job with `idempotency_key`, or null."""
    if (key := request.query.get("idempotency_key")) is None:
        raise InputError("invalid query: idempotency_key is required")
    job_id = await find_submission_id(active, key, authenticate_user(active, request))
    try:
        return active.listing.build_status(await find_listed_job(active, job_id))
    except UnknownJobError:
        return None


async def list_jobs(active: ActiveController, request: web.Request) -> object:
    """Return the `JobStatus` of each job that a `PageQuery` selects."""
    query = read_query(request, PageQuery)
    listing = active.listing

    def select_page() -> list[ListedJob] | None:
        if query.order == "end":
            is_only_ended = query.only_ended is True
            return listing.select_by_end(
                query.ended_before, query.state, query.limit, is_only_ended
            )
        if query.before is None:
            return listing.select_page("", query.limit, query.only_ended is True)
        if (sort_key := listing.find_sort_key(query.before)) is not None:
            return listing.select_page(sort_key, query.limit, query.only_ended is not False)
        if active.coordinator.archive.load_job(query.before):
            raise InputError(f"before: there is no job with the id {query.before!r}")
        return None

    return await _respond_with_listing(active, query, select_page)


async def list_queue(active: ActiveController, request: web.Request) -> object:
    """Return a `QueueEntry` for each unfinished job."""
    starts = await active.estimates.forecast_starts()
    return await _respond_with_listing(active, "queue", active.listing.list_unfinished_jobs, starts)


async def _respond_with_listing(
    active: ActiveController,
    query: Hashable,
    select_jobs: Callable[[], Sequence[ListedJob] | None],
    starts: Mapping[str, float] | None = None,
) -> web.Response:
    while (body := active.listing_cache.encode_listing(query, select_jobs, starts)) is None:
        await active.wait_for_advance()
    return web.Response(body=body, content_type="application/json")


async def get_summary(active: ActiveController, request: web.Request) -> api.JobSummary:
    """Return the `JobSummary`."""
    await select_served_jobs(active, lambda: list(active.coordinator.jobs.values()))
    return active.listing.build_summary()


LISTING_ROUTES = (
    ("GET", "/jobs", list_jobs),
    ("GET", "/jobs/{job_id}", get_status),
    ("GET", "/submission", find_submission),
    ("GET", "/queue", list_queue),
    ("GET", "/summary", get_summary),
)
