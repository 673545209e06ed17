"""The routes for the queue, usage, accounts, reservations and drained nodes."""

from functools import partial

from aiohttp import web

from soapstone.controller.commands import accounts, node_commands, reservations
from soapstone.controller.http.ordering import apply_registry_command
from soapstone.controller.http.routes import Handler, confirm_registry_value, read_body
from soapstone.controller.reports import queue_reports
from soapstone.controller.term.active import ActiveController
from soapstone.protocol import api
from soapstone.protocol.registry import Account, Limits, Reservation


async def list_usage(active: ActiveController, request: web.Request) -> list[api.UserUsage]:
    """Return each user's `UserUsage`."""
    return await confirm_registry_value(active, queue_reports.list_usage(active.coordinator))


async def list_users(active: ActiveController, request: web.Request) -> dict[str, Limits]:
    """Return each account's `Limits`."""
    registry = active.coordinator.queue.registry
    limits = {name: registry.get_limits(name) for name in sorted(registry.accounts)}
    return await confirm_registry_value(active, limits)


async def add_user(active: ActiveController, request: web.Request) -> None:
    """Create an `Account`."""
    account = await read_body(request, Account)
    command = partial(accounts.add_account, active.coordinator, request.match_info["name"], account)
    await apply_registry_command(active, request, command)


async def set_limits(active: ActiveController, request: web.Request) -> None:
    """Replace the account's `Limits`."""
    limits = await read_body(request, Limits)
    command = partial(accounts.set_limits, active.coordinator, request.match_info["name"], limits)
    await apply_registry_command(active, request, command)


async def update_limits(active: ActiveController, request: web.Request) -> None:
    """Apply a `LimitsChange`."""
    change = await read_body(request, api.LimitsChange)
    name = request.match_info["name"]

    def change_limits() -> None:
        limits = accounts.find_account(active.coordinator, name).limits
        accounts.set_limits(active.coordinator, name, change.update_limits(limits))

    await apply_registry_command(active, request, change_limits)


async def set_token(active: ActiveController, request: web.Request) -> None:
    """Apply a `TokenChange`."""
    token_hash = (await read_body(request, api.TokenChange)).token_hash
    command = partial(
        accounts.set_token_hash, active.coordinator, request.match_info["name"], token_hash
    )
    await apply_registry_command(active, request, command)


async def remove_user(active: ActiveController, request: web.Request) -> None:
    """Remove an account."""
    command = partial(accounts.remove_account, active.coordinator, request.match_info["name"])
    await apply_registry_command(active, request, command)


async def list_reservations(active: ActiveController, request: web.Request) -> object:
    """Return each `Reservation` by name."""
    return await confirm_registry_value(active, active.coordinator.queue.registry.reservations)


async def set_reservation(active: ActiveController, request: web.Request) -> None:
    """Create or replace a `Reservation`."""
    reservation = await read_body(request, Reservation)
    command = partial(
        reservations.set_reservation, active.coordinator, request.match_info["name"], reservation
    )
    await apply_registry_command(active, request, command)


async def remove_reservation(active: ActiveController, request: web.Request) -> None:
    """Remove a reservation."""
    command = partial(
        reservations.remove_reservation, active.coordinator, request.match_info["name"]
    )
    await apply_registry_command(active, request, command)


async def set_drained(active: ActiveController, request: web.Request) -> None:
    """Apply a `DrainChange`."""
    change = await read_body(request, api.DrainChange)
    command = partial(
        reservations.set_drained, active.coordinator, change.names, change.is_draining
    )
    await apply_registry_command(active, request, command)


async def remove_nodes(active: ActiveController, request: web.Request) -> None:
    """Apply a `NodeRemoval`."""
    names = (await read_body(request, api.NodeRemoval)).names
    command = partial(node_commands.remove_nodes, active.coordinator, names)
    await apply_registry_command(active, request, command)
    await active.maintenance.store_changed_nodes()


async def list_drain_blockers(
    active: ActiveController, request: web.Request
) -> dict[str, api.DrainBlocker | None]:
    """Return each drained node's `DrainBlocker`, or null."""
    names = active.coordinator.queue.registry.drained_nodes
    blockers = {name: active.coordinator.find_drain_blocker(name) for name in names}
    return await confirm_registry_value(active, blockers)


async def list_drained(active: ActiveController, request: web.Request) -> dict[str, bool]:
    """Return whether each drained node can be switched off."""
    coordinator = active.coordinator
    names = coordinator.queue.registry.drained_nodes
    drained = {name: queue_reports.is_drained(coordinator, name) for name in names}
    return await confirm_registry_value(active, drained)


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
    ("POST", "/nodes/removals", remove_nodes),
)
