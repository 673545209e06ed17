"""Lets other users read a job's stored steps."""

from soapstone.controller.coordinator import Coordinator
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.queue.accounts import find_account
from soapstone.protocol import api
from soapstone.protocol.credentials import CREDENTIAL_SECONDS
from soapstone.protocol.record import JobRecord
from soapstone.spec.errors import InputError

# The record is written at every commit.
MAX_SHARED_USERS = 100
# The rest of a job's pins are left to its owner.
MAX_READER_PINS = 16
READER_PIN_PREFIX = "shared/"


def share_job(coordinator: Coordinator, machine: JobMachine, change: api.ShareChange) -> None:
    """Apply `change`. A later account with the name of one of its users gets no access."""
    record = machine.record
    users = set(change.users)
    owners = {owner for owner in record.shared_with if owner.partition("#")[0] not in users}
    for user in change.users if change.is_shared else ():
        find_account(coordinator, user)
        owners.add(coordinator.queue.registry.get_owner(user))
    if len(owners) > MAX_SHARED_USERS:
        raise InputError(
            f"job {record.job_id} would be shared with {len(owners)} users; the limit is "
            f"{MAX_SHARED_USERS}"
        )
    machine.writer.update(shared_with=tuple(sorted(owners)))


def format_reader_pin(user: str, name: str) -> str:
    """Return the stored name of the pin `name` of `user`, who can thus change no other pin."""
    return f"{READER_PIN_PREFIX}{user}/{name}"


def check_reader_pin(record: JobRecord, name: str, request: api.PinRequest) -> None:
    """Refuse a pin that does not expire soon, because its step counts towards the owner's quota."""
    if request.lifetime_seconds is None or request.lifetime_seconds > CREDENTIAL_SECONDS:
        raise InputError(
            f"only user {record.user} can pin a step of job {record.job_id} for more than "
            f"{CREDENTIAL_SECONDS} s"
        )
    names = {pin.name for pin in record.pins if pin.name.startswith(READER_PIN_PREFIX)}
    if len(names | {name}) > MAX_READER_PINS:
        raise InputError(f"job {record.job_id} has the maximum of {MAX_READER_PINS} shared pins")
