"""Who is calling, and whether that user may use a route. The default is to refuse."""

from aiohttp import web

from soapstone.controller import commands
from soapstone.controller.active import ActiveController
from soapstone.controller.queue import accounts
from soapstone.protocol import api


async def authenticate_user(active: ActiveController, request: web.Request) -> str:
    """Return the user whose token the request carries."""
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    user = accounts.find_user(active.coordinator.queue.registry, active.options.token, token)
    if scheme != "Bearer" or user is None:
        await active.verify_term()  # A deposed controller does not know the newest accounts.
        raise web.HTTPUnauthorized(text="the token is missing or wrong")
    return user


async def authorize_request(active: ActiveController, request: web.Request, path: str) -> None:
    """Refuse the request unless its user may use the route `path`.

    Every user may read and submit, and owners may change their jobs. The rest is for operators.
    """
    user = await authenticate_user(active, request)
    is_open = request.method == "GET" or (request.method, path) == ("POST", "/jobs")
    is_open |= path.startswith("/attachments/")  # Storing a job's files is part of submitting it.
    if is_open or accounts.is_operator(active.coordinator.queue.registry, user):
        return
    if "job_id" not in request.match_info or request.match_info.get("command") == "rebuild":
        route = request.path.removeprefix(api.API_PREFIX)
        raise web.HTTPForbidden(text=f"user {user} is not an operator: {request.method} {route}")
    await check_owner(active, user, request.match_info["job_id"])


async def check_owner(active: ActiveController, user: str, job_id: str) -> None:
    """Refuse `user` unless it owns the job `job_id` or is an operator."""
    coordinator = active.coordinator
    await active.load_job(job_id)
    if job_id not in coordinator.jobs:
        await active.verify_term()
    owner = commands.find_owner(coordinator, job_id)
    registry = coordinator.queue.registry
    if owner != registry.get_owner(user) and not accounts.is_operator(registry, user):
        name = owner.partition("#")[0]
        account = "a removed account of that name" if name == user else f"user {name}"
        raise web.HTTPForbidden(text=f"job {job_id} belongs to {account}, not to {user}")
