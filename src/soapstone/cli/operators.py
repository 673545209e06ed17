"""An operator's commands: `user`, `reservation`, `drain`, `undrain` and `remove-node`."""

import sys
import time
from datetime import datetime
from typing import Annotated

import typer
from msgspec.structs import replace

from soapstone.cli import options
from soapstone.cli.connection import create_client
from soapstone.cli.reports import print_table
from soapstone.client import Client
from soapstone.protocol.api import DrainBlocker, LimitsChange
from soapstone.protocol.node_names import expand_server_names
from soapstone.protocol.registry import Limits, Reservation
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.terminal_text import escape_cell
from soapstone.spec.units import format_bytes, parse_bytes, parse_seconds

POLL_SECONDS = 0.25
FIRST_REPORT_SECONDS = 10.0
REPORT_INTERVAL_SECONDS = 60.0
UNLIMITED = "none"

user_app = typer.Typer(no_args_is_help=True, help="Manage accounts, tokens and quotas.")
reservation_app = typer.Typer(no_args_is_help=True, help="Reserve nodes for some users' jobs.")

UserName = Annotated[str, typer.Argument(metavar="USER")]
ReservationName = Annotated[str, typer.Argument(metavar="NAME")]
NodeNames = Annotated[
    list[str],
    typer.Argument(metavar="NODE...", help="As `nodes` lists them. NAME also means NAME-0 etc."),
]
NodeQuota = Annotated[
    str | None, typer.Option(metavar="N|none", help="The most nodes that the user holds at once.")
]
StorageQuota = Annotated[
    str | None,
    typer.Option(
        metavar="SIZE|none", help="The disk space of the user's jobs, counting both copies."
    ),
]
IsOperator = Annotated[
    bool | None, typer.Option("--operator/--no-operator", help="Allow the commands of operators.")
]


@user_app.command("add")
def add_user(
    name: UserName,
    node_quota: NodeQuota = None,
    storage_quota: StorageQuota = None,
    is_operator: IsOperator = None,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Create an account, and print only its token. The cluster stores just a hash of it."""
    limits = _parse_limits(node_quota, storage_quota, is_operator).update_limits(Limits())
    print(create_client(address, ca_file).add_user(name, limits))


@user_app.command("update")
def update_user(
    name: UserName,
    node_quota: NodeQuota = None,
    storage_quota: StorageQuota = None,
    is_operator: IsOperator = None,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Change an account's quotas or role."""
    if (node_quota, storage_quota, is_operator) == (None, None, None):
        raise InputError("nothing to update: pass --node-quota, --storage-quota or --operator")
    change = _parse_limits(node_quota, storage_quota, is_operator)
    create_client(address, ca_file).update_limits(name, change)


@user_app.command("token")
def replace_token(
    name: UserName, address: options.Address = None, ca_file: options.CaFile = None
) -> None:
    """Revoke an account's token, and print only its new one."""
    print(create_client(address, ca_file).replace_token(name))


@user_app.command("remove")
def remove_user(
    name: UserName, address: options.Address = None, ca_file: options.CaFile = None
) -> None:
    """Remove an account whose jobs have all ended."""
    client = create_client(address, ca_file)
    if name not in client.list_users():
        raise InputError(f"there is no account named {name!r}")
    client.remove_user(name)


@user_app.command("list")
def list_users(
    as_json: options.AsJson = False, address: options.Address = None, ca_file: options.CaFile = None
) -> None:
    """Show the accounts."""
    users = create_client(address, ca_file).list_users()
    if as_json:
        options.print_json(users)
        return
    rows = [
        (
            name,
            "operator" if limits.is_operator else "user",
            UNLIMITED if limits.node_quota is None else str(limits.node_quota),
            UNLIMITED if (size := limits.storage_quota_bytes) is None else format_bytes(size),
        )
        for name, limits in users.items()
    ]
    print_table(("USER", "ROLE", "NODE QUOTA", "STORAGE QUOTA"), rows)


@reservation_app.command("add")
def add_reservation(
    name: ReservationName,
    users: Annotated[list[str], typer.Option("--user", help="A user. May be repeated.")],
    node_count: Annotated[int, typer.Option("--nodes", min=1, help="The number of nodes.")],
    start: Annotated[
        str | None, typer.Option(metavar="TIME", help="Such as 2031-05-04T09:00. Default: now.")
    ] = None,
    duration: Annotated[
        str | None, typer.Option(help="Such as 12h or 3d. Default: until it is removed.")
    ] = None,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Create or replace a reservation. Other jobs use its nodes for as long as they are idle."""
    try:
        starts_at = time.time() if start is None else datetime.fromisoformat(start).timestamp()
    except ValueError:
        raise InputError(f"--start {start!r}: expected a time such as 2031-05-04T09:00") from None
    try:
        ends_at = None if duration is None else starts_at + parse_seconds(duration)
    except ValueError as error:
        raise InputError(f"--duration {duration!r}: {error}") from None
    reservation = Reservation(
        users=tuple(users), node_count=node_count, starts_at=starts_at, ends_at=ends_at
    )
    create_client(address, ca_file).set_reservation(name, reservation)


@reservation_app.command("remove")
def remove_reservation(
    name: ReservationName, address: options.Address = None, ca_file: options.CaFile = None
) -> None:
    """End a reservation. Its jobs continue under fair share."""
    client = create_client(address, ca_file)
    if name not in client.list_reservations():
        raise InputError(f"there is no reservation named {name!r}")
    client.remove_reservation(name)


@reservation_app.command("list")
def list_reservations(
    as_json: options.AsJson = False, address: options.Address = None, ca_file: options.CaFile = None
) -> None:
    """Show the reservations."""
    reservations = create_client(address, ca_file).list_reservations()
    if as_json:
        options.print_json(reservations)
        return
    rows = [
        (
            name,
            str(item.node_count),
            _format_time(item.starts_at),
            "" if item.ends_at is None else _format_time(item.ends_at),
            ", ".join(item.users),
        )
        for name, item in reservations.items()
    ]
    print_table(("NAME", "NODES", "START", "END", "USERS"), rows)


def run_drain(
    names: NodeNames,
    wait: Annotated[
        bool, typer.Option("--wait", help="Return once every chunk has two copies elsewhere.")
    ] = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Take nodes out of service. Jobs leave them at their next commit, and chunks are copied."""
    client = create_client(address, ca_file)
    client.set_draining(names, True)
    names = expand_server_names(names, {n.node.name: n.node.host for n in client.list_nodes()})
    if wait:
        _wait_until_drained(client, names)
    print(f"{', '.join(names)}: {'drained' if wait else 'draining'}")


def run_undrain(
    names: NodeNames, address: options.Address = None, ca_file: options.CaFile = None
) -> None:
    """Return drained nodes to service."""
    create_client(address, ca_file).set_draining(names, False)
    print(f"{', '.join(names)}: in service")


def run_remove_node(
    names: NodeNames, address: options.Address = None, ca_file: options.CaFile = None
) -> None:
    """Remove drained nodes that are switched off permanently."""
    create_client(address, ca_file).remove_nodes(names)
    print(f"{', '.join(names)}: removed")


def _wait_until_drained(client: Client, names: list[str]) -> None:
    """Print why the nodes are still needed, and raise SoapstoneError if waiting cannot help."""
    has_warned = False
    report_at = time.monotonic() + FIRST_REPORT_SECONDS
    while blockers := _list_blockers(client, names):
        name, blocker = min(blockers.items(), key=lambda item: item[1].is_permanent)
        if blocker.is_permanent:
            raise SoapstoneError(f"node {name} cannot be drained: {escape_cell(blocker.reason)}")
        if not has_warned and len({node.host for node in client.get_cluster().nodes}) < 2:
            print("waiting: fewer than two other hosts can take the copies", file=sys.stderr)
            has_warned = True
        if time.monotonic() >= report_at:
            print(f"waiting for node {name}: {escape_cell(blocker.reason)}", file=sys.stderr)
            report_at = time.monotonic() + REPORT_INTERVAL_SECONDS
        time.sleep(POLL_SECONDS)


def _list_blockers(client: Client, names: list[str]) -> dict[str, DrainBlocker]:
    blockers = client.list_drain_blockers()
    if undrained := [name for name in names if name not in blockers]:
        raise SoapstoneError(f"node {undrained[0]} was returned to service before it had drained")
    return {name: blocker for name in names if (blocker := blockers[name])}


def _parse_limits(
    node_quota: str | None, storage_quota: str | None, is_operator: bool | None
) -> LimitsChange:
    change = LimitsChange()
    if node_quota is not None:
        if node_quota != UNLIMITED and not node_quota.isdecimal():
            raise InputError(f"--node-quota {node_quota!r}: expected a count or {UNLIMITED!r}")
        change = replace(change, node_quota=None if node_quota == UNLIMITED else int(node_quota))
    if storage_quota is not None:
        try:
            size = None if storage_quota == UNLIMITED else parse_bytes(storage_quota)
        except ValueError as error:
            raise InputError(f"--storage-quota {storage_quota!r}: {error}") from None
        change = replace(change, storage_quota_bytes=size)
    return change if is_operator is None else replace(change, is_operator=is_operator)


def _format_time(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M", time.localtime(unix_time))
