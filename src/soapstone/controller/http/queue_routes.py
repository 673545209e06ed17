"""The routes for the queue, usage, accounts, reservations and drained nodes."""

from aiohttp import web

from soapstone.controller.active import ActiveController
from soapstone.controller.http.routes import Handler, read_body
from soapstone.controller.queue import accounts, reports, reservations
from soapstone.controller.replication.draining import find_drain_blocker
from soapstone.protocol import api
from soapstone.protocol.registry import Account, Limits, Reservation


async def list_usage(active: ActiveController, request: web.Request) -> list[api.UserUsage]:
    await active.verify_term()
    return reports.list_usage(active.coordinator)


async def list_users(active: ActiveController, request: web.Request) -> dict[str, Limits]:
    await active.confirm_registry()
    registry = active.coordinator.queue.registry
    return {name: registry.get_limits(name) for name in sorted(registry.accounts)}


async def add_user(active: ActiveController, request: web.Request) -> None:
    account = await read_body(request, Account)
    accounts.add_account(active.coordinator, request.match_info["name"], account)
    await active.confirm_registry()


async def set_limits(active: ActiveController, request: web.Request) -> None:
    limits = await read_body(request, Limits)
    accounts.set_limits(active.coordinator, request.match_info["name"], limits)
    await active.confirm_registry()


async def update_limits(active: ActiveController, request: web.Request) -> None:
    change = await read_body(request, api.LimitsChange)
    name = request.match_info["name"]
    limits = accounts.find_account(active.coordinator, name).limits
    accounts.set_limits(active.coordinator, name, change.update_limits(limits))
    await active.confirm_registry()


async def set_token(active: ActiveController, request: web.Request) -> None:
    token_hash = (await read_body(request, api.TokenChange)).token_hash
    accounts.set_token_hash(active.coordinator, request.match_info["name"], token_hash)
    await active.confirm_registry()


async def remove_user(active: ActiveController, request: web.Request) -> None:
    accounts.remove_account(active.coordinator, request.match_info["name"])
    await active.confirm_registry()


async def list_reservations(active: ActiveController, request: web.Request) -> object:
    await active.confirm_registry()
    return active.coordinator.queue.registry.reservations


async def set_reservation(active: ActiveController, request: web.Request) -> None:
    reservation = await read_body(request, Reservation)
    reservations.set_reservation(active.coordinator, request.match_info["name"], reservation)
    await active.confirm_registry()


async def remove_reservation(active: ActiveController, request: web.Request) -> None:
    reservations.remove_reservation(active.coordinator, request.match_info["name"])
    await active.confirm_registry()


async def set_drained(active: ActiveController, request: web.Request) -> None:
    change = await read_body(request, api.DrainChange)
    reservations.set_drained(active.coordinator, change.names, change.is_draining)
    await active.confirm_registry()


async def list_drain_blockers(
    active: ActiveController, request: web.Request
) -> dict[str, api.DrainBlocker | None]:
    await active.confirm_registry()
    names = active.coordinator.queue.registry.drained_nodes
    return {name: find_drain_blocker(active.coordinator, name) for name in names}


async def list_drained(active: ActiveController, request: web.Request) -> dict[str, bool]:
    await active.confirm_registry()
    coordinator = active.coordinator
    names = coordinator.queue.registry.drained_nodes
    return {name: reports.is_drained(coordinator, name) for name in names}


QUEUE_ROUTES: tuple[tuple[str, str, Handler], ...] = (
    ("GET", "/usage", list_usage),
    ("GET", "/users", list_users),
    ("PUT", "/users/{name}", add_user),
    ("PUT", "/users/{name}/limits", set_limits),
    ("PATCH", "/users/{name}/limits", update_limits),
    ("PUT", "/users/{name}/token", set_token),
    ("DELETE", "/users/{name}", remove_user),
    ("GET", "/reservations", list_reservations),
    ("PUT", "/reservations/{name}", set_reservation),
    ("DELETE", "/reservations/{name}", remove_reservation),
    ("GET", "/drains", list_drained),
    ("GET", "/drains/blockers", list_drain_blockers),
    ("POST", "/drains", set_drained),
)
