"""The operator's commands that set nodes aside: reserving and draining. All are idempotent."""

import math
from collections.abc import Iterable

from soapstone.controller.commands.accounts import check_new_entry, find_account
from soapstone.controller.commands.node_commands import expand_node_names
from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.protocol.identity import OPERATOR
from soapstone.protocol.registry import (
    MAX_RESERVATION_COUNT,
    Reservation,
)
from soapstone.spec.errors import InputError


def set_reservation(coordinator: Coordinator, name: str, reservation: Reservation) -> None:
    """Create or replace the reservation `name`. All reservations must fit at every time."""
    others = _list_other_reservations(coordinator, name)
    check_new_entry("reservation", name, others, MAX_RESERVATION_COUNT)
    for user in set(reservation.users) - {OPERATOR}:
        find_account(coordinator, user)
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
    """Remove the reservation `name`."""
    coordinator.queue.update_registry(reservations=_list_other_reservations(coordinator, name))


def set_drained(coordinator: Coordinator, names: Iterable[str], is_drained: bool) -> None:
    """Take the nodes or servers `names` out of service, or return them to it."""
    selected = set(expand_node_names(coordinator, names))
    drained = set(coordinator.queue.registry.drained_nodes)
    if unknown := selected - drained - coordinator.membership.known.keys():
        raise InputError(f"there is no node named {min(unknown)!r}")
    drained = drained | selected if is_drained else drained - selected
    coordinator.queue.update_registry(drained_nodes=tuple(sorted(drained)))


def _list_other_reservations(coordinator: Coordinator, name: str) -> dict[str, Reservation]:
    """Leave out `name` and those that have ended."""
    now = coordinator.environment.get_unix_time()
    reservations = coordinator.queue.registry.reservations.items()
    return {k: v for k, v in reservations if k != name and now < (v.ends_at or math.inf)}
