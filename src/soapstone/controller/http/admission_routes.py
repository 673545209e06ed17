"""The route that checks a job before its client spends an hour on hashing the corpus."""

from aiohttp import web

from soapstone.controller.commands import job_commands
from soapstone.controller.http.admission import admit_job, check_metadata_space
from soapstone.controller.http.authorization import authenticate_user
from soapstone.controller.http.routes import Handler, read_specification
from soapstone.controller.term.active import ActiveController
from soapstone.protocol.api import KnownHashes


async def check_job(active: ActiveController, request: web.Request) -> list[KnownHashes | None]:
    """Check a `Specification`, and return each token file's `KnownHashes`, or null."""
    specification = await read_specification(request)
    user = authenticate_user(active, request)
    await check_metadata_space(active)
    sizing = await admit_job(active, specification, user)
    job_commands.check_limits(active.coordinator, "", specification.job, user, sizing)
    return await active.corpus_hashes.find_hashes(specification.job)


ADMISSION_ROUTES: tuple[tuple[str, str, Handler], ...] = (("POST", "/admission", check_job),)
