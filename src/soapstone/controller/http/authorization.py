"""Who is calling, and whether that user may use a route. The default is to refuse."""

from aiohttp import web

from soapstone.controller.commands import accounts, job_commands
from soapstone.controller.options import ControllerOptions
from soapstone.controller.term.active import ActiveController
from soapstone.protocol import api
from soapstone.protocol.registry import Registry


def authenticate_user(active: ActiveController, request: web.Request) -> str:
    """Return the user whose token the request carries."""
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    user = accounts.find_user(active.coordinator.queue.registry, active.options.token, token)
    if scheme != "Bearer" or user is None:
        raise web.HTTPUnauthorized(text="the token is missing or wrong")
    return user


def has_operator_token(options: ControllerOptions, request: web.Request) -> bool:
    """Return whether `request` has the controllers' own token, which needs no metadata."""
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return scheme == "Bearer" and accounts.find_user(Registry(), options.token, token) is not None


async def authorize_request(active: ActiveController, request: web.Request) -> None:
    """Like `check_authorization`, but first restore the job of `request` if it is archived."""
    if (job_id := _find_protected_job(active, request)) is not None:
        await active.load_job(job_id)
    check_authorization(active, request)


def check_authorization(active: ActiveController, request: web.Request) -> None:
    """Refuse `request` unless its user may make it now."""
    if (job_id := _find_protected_job(active, request)) is not None:
        user = authenticate_user(active, request)
        if not (_is_pin_route(request) and is_reader(active, user, job_id)):
            _check_loaded_owner(active, user, job_id)


def is_reader(active: ActiveController, user: str, job_id: str) -> bool:
    """Return whether the loaded job `job_id` is shared with `user`."""
    machine = active.coordinator.jobs.get(job_id)
    owner = active.coordinator.queue.registry.get_owner(user)
    return machine is not None and owner in machine.record.readers


async def check_read_access(active: ActiveController, user: str, job_id: str) -> None:
    """Refuse `user` unless it may read the stored steps of the job `job_id`."""
    await active.load_job(job_id)
    if not is_reader(active, user, job_id):
        _check_loaded_owner(active, user, job_id)


def _is_pin_route(request: web.Request) -> bool:
    """Return whether the path names a pin. No other route has both a `job_id` and a `name`."""
    return {"job_id", "name"} <= request.match_info.keys()


async def check_owner(active: ActiveController, user: str, job_id: str) -> None:
    """Refuse `user` unless it owns the job `job_id` or is an operator."""
    await active.load_job(job_id)
    _check_loaded_owner(active, user, job_id)


def _find_protected_job(active: ActiveController, request: web.Request) -> str | None:
    """Return the id of the job that the user of `request` must own, or None if it needs none.

    Every user may read and submit, and owners may change their jobs. The rest is for operators.
    """
    user = authenticate_user(active, request)
    route = request.path.removeprefix(api.API_PREFIX)
    is_open = request.method == "GET" or (request.method, route) == ("POST", "/jobs")
    is_open |= route in ("/verdict", "/admission")  # They only read, but need a body.
    is_open |= route.startswith("/attachments/")  # Storing a job's files is part of submitting it.
    if is_open or accounts.is_operator(active.coordinator.queue.registry, user):
        return None
    if "job_id" not in request.match_info or request.match_info.get("command") == "rebuild":
        raise web.HTTPForbidden(text=f"user {user} is not an operator: {request.method} {route}")
    return request.match_info["job_id"]


def _check_loaded_owner(active: ActiveController, user: str, job_id: str) -> None:
    owner = job_commands.find_owner(active.coordinator, job_id)
    registry = active.coordinator.queue.registry
    if owner != registry.get_owner(user) and not accounts.is_operator(registry, user):
        name = owner.partition("#")[0]
        account = "a removed account of that name" if name == user else f"user {name}"
        raise web.HTTPForbidden(text=f"job {job_id} belongs to {account}, not to {user}")
