"""Tokens, and the operator's commands on the registry. Every command is idempotent."""

import hmac
import math
import re
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from soapstone.protocol.coordinator import Coordinator
from soapstone.protocol.identity import OPERATOR, hash_token
from soapstone.protocol.queue.registry import (
    MAX_ACCOUNT_COUNT,
    MAX_RESERVATION_COUNT,
    Account,
    Limits,
    Registry,
    Reservation,
)
from soapstone.protocol.record import FINAL_STATES
from soapstone.spec.errors import InputError

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}")


def find_user(registry: Registry, operator_token: str, token: str) -> str | None:
    """Return the user whose token is `token`, or None."""
    hashes = {name: account.token_hash for name, account in registry.accounts.items()}
    hashes[OPERATOR] = hash_token(operator_token)
    token_hash = hash_token(token)
    return next((name for name in hashes if hmac.compare_digest(hashes[name], token_hash)), None)


def is_operator(registry: Registry, user: str) -> bool:
    """Return whether `user` may change other users' jobs and the registry."""
    return user == OPERATOR or registry.get_limits(user).is_operator


def add_account(coordinator: Coordinator, name: str, account: Account) -> None:
    """Create the user `name`."""
    accounts = coordinator.queue.registry.accounts
    if name == OPERATOR or accounts.get(name, account) != account:
        raise InputError(f"user {name} exists")
    _check_new_entry("user", name, accounts, MAX_ACCOUNT_COUNT)
    _store_account(coordinator, name, account)


def set_limits(coordinator: Coordinator, name: str, limits: Limits) -> None:
    """Replace the quotas and the role of user `name`."""
    _store_account(coordinator, name, replace(_find_account(coordinator, name), limits=limits))


def set_token_hash(coordinator: Coordinator, name: str, token_hash: str) -> None:
    """Replace the token of user `name`."""
    account = _find_account(coordinator, name)
    _store_account(coordinator, name, replace(account, token_hash=token_hash))


def remove_account(coordinator: Coordinator, name: str) -> None:
    """Remove a user whose jobs have all ended. They stay stored, for an operator to delete."""
    if name == OPERATOR:
        raise InputError(f"user {OPERATOR} is defined by the controllers' token")
    for job_id, machine in coordinator.jobs.items():
        if machine.record.user == name and machine.record.state not in FINAL_STATES:
            raise InputError(f"job {job_id} of user {name} has not ended; cancel it first")
    accounts = coordinator.queue.registry.accounts
    coordinator.queue.update_registry(accounts={k: v for k, v in accounts.items() if k != name})


def set_reservation(coordinator: Coordinator, name: str, reservation: Reservation) -> None:
    """Create or replace the reservation `name`. All reservations must fit at every time."""
    others = _list_other_reservations(coordinator, name)
    _check_new_entry("reservation", name, others, MAX_RESERVATION_COUNT)
    for user in set(reservation.users) - {OPERATOR}:
        _find_account(coordinator, user)
    now = coordinator.environment.get_unix_time()
    if reservation.ends_at is not None and reservation.ends_at <= max(now, reservation.starts_at):
        raise InputError(f"reservation {name} ends before it starts, or has already ended")
    reservations = others | {name: reservation}
    starts = [max(now, item.starts_at) for item in reservations.values()]
    node_count = len(coordinator.membership.known)
    for time in filter(reservation.is_active, starts):
        count = sum(item.node_count for item in reservations.values() if item.is_active(time))
        if count > node_count:
            raise InputError(
                f"with reservation {name}, {count} nodes would be reserved at once, but the "
                f"cluster has {node_count}"
            )
    coordinator.queue.update_registry(reservations=reservations)


def remove_reservation(coordinator: Coordinator, name: str) -> None:
    """Remove the reservation `name`, if it exists."""
    coordinator.queue.update_registry(reservations=_list_other_reservations(coordinator, name))


def set_drained(coordinator: Coordinator, names: Iterable[str], is_drained: bool) -> None:
    """Take the nodes `names` out of service, or return them to it."""
    selected, drained = set(names), set(coordinator.queue.registry.drained_nodes)
    if unknown := selected - drained - coordinator.membership.known.keys():
        raise InputError(f"there is no node named {min(unknown)!r}")
    drained = drained | selected if is_drained else drained - selected
    coordinator.queue.update_registry(drained_nodes=tuple(sorted(drained)))


def _list_other_reservations(coordinator: Coordinator, name: str) -> dict[str, Reservation]:
    """Leave out `name` and those that have ended."""
    now = coordinator.environment.get_unix_time()
    reservations = coordinator.queue.registry.reservations.items()
    return {k: v for k, v in reservations if k != name and now < (v.ends_at or math.inf)}


def _find_account(coordinator: Coordinator, name: str) -> Account:
    if name not in coordinator.queue.registry.accounts:
        raise InputError(f"there is no account named {name!r}")
    return coordinator.queue.registry.accounts[name]


def _store_account(coordinator: Coordinator, name: str, account: Account) -> None:
    accounts = coordinator.queue.registry.accounts
    if any(item.token_hash == account.token_hash for k, item in accounts.items() if k != name):
        raise InputError("another account has the same token")
    coordinator.queue.update_registry(accounts=accounts | {name: account})


def _check_new_entry(kind: str, name: str, names: Collection[str], max_count: int) -> None:
    if not _NAME.fullmatch(name):
        raise InputError(f"{kind} name {name!r} does not match {_NAME.pattern}")
    if name not in names and len(names) >= max_count:
        raise InputError(f"the cluster has the maximum of {max_count} {kind}s")
