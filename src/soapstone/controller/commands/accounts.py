"""Tokens, and the operator's commands on accounts. Every command is idempotent."""

import hmac
import re
from collections.abc import Collection

from msgspec.structs import replace

from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.job.machine import JobMachine
from soapstone.protocol.api import ShareChange
from soapstone.protocol.identity import OPERATOR, hash_token
from soapstone.protocol.record import FINAL_STATES
from soapstone.protocol.registry import (
    MAX_ACCOUNT_COUNT,
    Account,
    Limits,
    Registry,
)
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
    """Create the user `name`, who inherits nothing from a removed user of that name.

    One of the registry's `revoked_users` gets its jobs back.
    """
    accounts = coordinator.queue.registry.accounts
    if name == OPERATOR or accounts.get(name, account) != account:
        raise InputError(f"user {name} exists")
    check_new_entry("user", name, accounts, MAX_ACCOUNT_COUNT)
    if name not in accounts:
        if name not in coordinator.queue.registry.revoked_users:
            _forget_user(coordinator, name)  # Metadata version 1 kept these after a removal.
        _store_account(coordinator, name, account)


def set_limits(coordinator: Coordinator, name: str, limits: Limits) -> None:
    """Replace the quotas and the role of user `name`."""
    _store_account(coordinator, name, replace(find_account(coordinator, name), limits=limits))


def set_token_hash(coordinator: Coordinator, name: str, token_hash: str) -> None:
    """Replace the token of user `name`."""
    account = find_account(coordinator, name)
    _store_account(coordinator, name, replace(account, token_hash=token_hash))


def remove_account(coordinator: Coordinator, name: str) -> None:
    """Remove a user whose jobs have all ended. They stay stored, for an operator to delete."""
    if name == OPERATOR:
        raise InputError(f"user {OPERATOR} is defined by the controllers' token")
    owner = coordinator.queue.registry.get_owner(name)
    for job_id, machine in coordinator.jobs.items():
        if machine.record.owner == owner and machine.record.state not in FINAL_STATES:
            if machine.record.visible_state in FINAL_STATES:
                raise InputError(
                    f"job {job_id} of user {name} is being recomputed; wait for the end of its "
                    "`verify` or `rebuild`"
                )
            raise InputError(f"job {job_id} of user {name} has not ended; cancel it first")
    if name in (*coordinator.queue.registry.accounts, *coordinator.queue.registry.revoked_users):
        _store_account(coordinator, name, None)
        _forget_user(coordinator, name)


def find_account(coordinator: Coordinator, name: str) -> Account:
    """Return the account of user `name`, or raise InputError."""
    if name not in coordinator.queue.registry.accounts:
        raise InputError(f"there is no account named {name!r}")
    return coordinator.queue.registry.accounts[name]


def _store_account(coordinator: Coordinator, name: str, account: Account | None) -> None:
    """Create, replace or (with None) remove the account `name`."""
    registry = coordinator.queue.registry
    accounts = {key: item for key, item in registry.accounts.items() if key != name}
    if account is not None:
        if any(item.token_hash == account.token_hash for item in accounts.values()):
            raise InputError("another account has the same token")
        accounts[name] = account
    account_ids = registry.account_ids
    if account is None:
        account_ids = {key: value for key, value in account_ids.items() if key != name}
    elif name not in registry.accounts and name not in registry.revoked_users:
        # A time differs from the ids of removed accounts, and from those of a lost timeline.
        unix_microseconds = int(coordinator.environment.get_unix_time() * 1e6)
        account_ids = account_ids | {name: unix_microseconds + registry.sequence}
    coordinator.queue.update_registry(
        accounts=accounts,
        account_ids=account_ids,
        revoked_users=tuple(user for user in registry.revoked_users if user != name),
    )


def _forget_user(coordinator: Coordinator, name: str) -> None:
    """Remove the usage and the reservations of the name `name`."""
    queue = coordinator.queue
    usages = queue.scheduler.usages
    queue.scheduler.usages = {user: usage for user, usage in usages.items() if user != name}
    reservations = {
        key: replace(reservation, users=users)
        for key, reservation in queue.registry.reservations.items()
        if (users := tuple(user for user in reservation.users if user != name))
    }
    queue.update_registry(reservations=reservations)


def is_valid_name(name: str) -> bool:
    """Return whether an account or a reservation can have `name`."""
    return _NAME.fullmatch(name) is not None


def check_new_entry(kind: str, name: str, names: Collection[str], max_count: int) -> None:
    """Raise InputError if `name` is invalid, or would be one too many beside `names`."""
    if not is_valid_name(name):
        raise InputError(f"{kind} name {name!r} does not match {_NAME.pattern}")
    if name not in names and len(names) >= max_count:
        raise InputError(f"the cluster has the maximum of {max_count} {kind}s")


def share_job(coordinator: Coordinator, machine: JobMachine, change: ShareChange) -> None:
    """Change the readers of a job. Its owner and operators need no share, and get none."""
    registry = coordinator.queue.registry
    readers = {
        item for item in machine.record.readers if item.partition("#")[0] not in change.users
    }
    for user in change.users if change.is_shared else ():
        find_account(coordinator, user)
        if registry.get_owner(user) != machine.record.owner and not is_operator(registry, user):
            readers.add(registry.get_owner(user))
    machine.writer.update(readers=tuple(sorted(readers)))
