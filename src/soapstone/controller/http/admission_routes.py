"""The route that checks a job before its client spends an hour on hashing the corpus."""

from functools import partial

from aiohttp import web

from soapstone.controller.commands import job_commands
from soapstone.controller.http.admission import check_metadata_space, run_admission
from soapstone.controller.http.authorization import authenticate_user
from soapstone.controller.http.job_bodies import JobBody, read_job_body
from soapstone.controller.http.routes import Handler
from soapstone.controller.term.active import ActiveController
from soapstone.protocol.api import KnownHashes


async def check_job(active: ActiveController, request: web.Request) -> list[KnownHashes | None]:
    """Check a `Specification`, and return each token file's `KnownHashes`, or null."""
    body = await read_job_body(active, request)
    user = authenticate_user(active, request)
    await check_metadata_space(active)
    hashes: list[KnownHashes | None] = await active.job_calls.await_result(
        ("hashes", user, body.key), partial(_find_hashes, active, body, user)
    )
    return hashes


async def _find_hashes(
    active: ActiveController, body: JobBody, user: str
) -> list[KnownHashes | None]:
    sizing = (await run_admission(active, body, user)).sizing
    job_commands.check_limits(active.coordinator, "", body.specification.job, user, sizing)
    return await active.corpus_hashes.find_hashes(body.specification.job)


ADMISSION_ROUTES: tuple[tuple[str, str, Handler], ...] = (("POST", "/admission", check_job),)
