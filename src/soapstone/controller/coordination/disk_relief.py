"""Makes room for the runs that wait for disk space, by moving any job's copies.

A job releases its own optional steps, and never another job's: only if a disk has been short for
the shortage's whole delay, no move ends that, the releases together do, and none could be left out.
"""

from collections import Counter
from collections.abc import Sequence
from math import inf
from typing import NamedTuple

from soapstone.controller.environment import Environment
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.nodes.disk_account import DiskBytes, Remedy, Shortage
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.replication.offload import OffloadPlanner
from soapstone.controller.replication.optional_steps import list_optional_steps, release_steps
from soapstone.controller.replication.placement import count_margin_bytes
from soapstone.controller.replication.survey import Availability
from soapstone.controller.replication.trimming import Trim
from soapstone.controller.resident.table import JobTable
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.record import StoredCheckpoint

# A move leaves this part of the waiting run's need free on its target, up to the disk's margin.
MARGIN_FRACTION = 0.05

Moves = dict[JobMachine, dict[StateKey, Trim]]


class Release(NamedTuple):
    """The optional step `stored` of `machine` takes `held_bytes`."""

    machine: JobMachine
    stored: StoredCheckpoint
    held_bytes: DiskBytes


def select_releases(candidates: Sequence[Release], missing_bytes: DiskBytes) -> list[Release]:
    """Return the earliest `candidates` that free `missing_bytes`, or none if all are too few.

    None of the result can be left out.
    """
    selected = []
    surplus_bytes = Counter({disk: -size for disk, size in missing_bytes.items()})
    for candidate in candidates:
        if any(surplus_bytes[disk] < 0 for disk in candidate.held_bytes):
            selected.append(candidate)
            surplus_bytes.update(candidate.held_bytes)
    if any(size < 0 for size in surplus_bytes.values()):
        return []
    for index, candidate in reversed(list(enumerate(selected))):
        if all(surplus_bytes[disk] >= candidate.held_bytes[disk] for disk in missing_bytes):
            surplus_bytes.subtract(selected.pop(index).held_bytes)
    return selected


class DiskRelief:
    """Finds the `Remedy` of each `Shortage` of the jobs in `table`, and applies it."""

    def __init__(
        self,
        environment: Environment,
        timeouts: Timeouts,
        membership: Membership,
        table: JobTable,
    ) -> None:
        self._environment = environment
        self._timeouts = timeouts
        self._membership = membership
        self._table = table
        self._disks = table.disks
        self._unconfirmed: list[Release] = []  # Those that the metadata store has yet to confirm.
        self._released_at: dict[str, float] = {}  # By disk.
        self._changed_at: dict[str, float] = {}  # By disk, the time of the last move or release.

    def advance(self) -> None:
        """Examine the shortages that are due, and forget those of jobs that no longer wait."""
        now = self._environment.get_time()
        timeouts = self._timeouts
        for release in self._unconfirmed:
            self._released_at |= dict.fromkeys(release.held_bytes, now)
        self._unconfirmed = [item for item in self._unconfirmed if self._is_unconfirmed(item)]
        for job_id, shortage in list(self._disks.shortages.items()):
            age_seconds = now - shortage.checked_at
            if age_seconds > timeouts.exclusion_seconds or job_id not in self._table.jobs:
                del self._disks.shortages[job_id]
            elif age_seconds < timeouts.silence_seconds and now >= shortage.remedy_due_at:
                shortage.remedy = self._relieve_shortage(self._table.jobs[job_id], shortage)
                is_pending = shortage.remedy is Remedy.PENDING
                seconds = timeouts.heartbeat_seconds if is_pending else timeouts.repair_seconds
                shortage.remedy_due_at = now + seconds

    def _is_unconfirmed(self, release: Release) -> bool:
        record = release.machine.writer.confirmed
        is_resident = record is not None and record.job_id in self._table.jobs
        key = release.stored.checkpoint.key
        pins = record.pins if record and is_resident else ()
        return any(pin.stored.checkpoint.key == key for pin in pins)

    def _relieve_shortage(self, waiting: JobMachine, shortage: Shortage) -> Remedy:
        now = self._environment.get_time()
        missing_bytes = shortage.missing_bytes
        members = [member for disk in missing_bytes for member in self._disks.list_members(disk)]
        job_ids = set().union(*(member.job_ids for member in members))
        machines = [machine for key, machine in self._table.jobs.items() if key in job_ids]
        names = {member.node.name for member in members}
        if any(machine.replicas.trimming.is_freeing_space(names) for machine in machines):
            self._changed_at |= dict.fromkeys(missing_bytes, now)
        reported_at = min(shortage.checked_at, *(member.heartbeat_at for member in members), now)
        changed_at = max(self._changed_at.get(disk, -inf) for disk in missing_bytes)
        if reported_at < changed_at + self._timeouts.heartbeat_seconds:
            return Remedy.PENDING
        moves, unmoved_bytes = self._plan_moves(machines, waiting, shortage)
        if not unmoved_bytes:
            return self._start_moves(moves, shortage)
        candidates = self._list_releases(waiting)
        shortage.optional_bytes = Counter()
        for candidate in candidates:
            shortage.optional_bytes.update(candidate.held_bytes)
        if unmoved_bytes - shortage.optional_bytes:
            return Remedy.NONE
        started_at = shortage.started_at
        due = [
            disk
            for disk in missing_bytes
            if now >= started_at[disk] + shortage.delay_seconds
            # The stores get this long to delete what was released for any job, and to report it.
            if now >= self._released_at.get(disk, -inf) + self._timeouts.exclusion_seconds
        ]
        if due and moves:
            return self._start_moves(moves, shortage)
        due_bytes = Counter({disk: missing_bytes[disk] for disk in due})
        if releases := select_releases(candidates, due_bytes):
            self._release_steps(releases, waiting)
            self._unconfirmed += releases
            self._released_at |= {disk: now for item in releases for disk in item.held_bytes}
            waiting.space.add_release(due)
            started_at |= dict.fromkeys(due, now)
            self._changed_at |= dict.fromkeys(due, now)
            return Remedy.PENDING
        return Remedy.RELEASE

    def _count_kept_free_bytes(self, name: str, shortage: Shortage) -> int:
        """Return the space that a move must leave on node `name`."""
        member = self._membership.members[name]
        margin_bytes = int(MARGIN_FRACTION * max(shortage.needed_bytes.values()))
        byte_count = min(margin_bytes, count_margin_bytes(member.node))
        byte_count += self._disks.count_reserved_bytes(member.disk_name)
        return byte_count + self._disks.count_awaited_bytes(member.disk_name)

    def _plan_moves(
        self, machines: Sequence[JobMachine], waiting: JobMachine, shortage: Shortage
    ) -> tuple[Moves, DiskBytes]:
        """Return the possible moves, and what the disks would still lack after them."""
        targets = [item for item in self._membership.list_writable() if item.is_reliable_holder]
        spare_bytes: DiskBytes = Counter()
        for member in targets:
            kept_bytes = self._count_kept_free_bytes(member.node.name, shortage)
            if member.disk_name not in shortage.missing_bytes:
                spare_bytes[member.disk_name] = member.heartbeat.free_disk_bytes - kept_bytes
        members = self._membership.members
        planner = OffloadPlanner(members, targets, shortage.missing_bytes, spare_bytes)
        moves: Moves = {}
        for machine in sorted(machines, key=lambda item: item is not waiting):
            if not planner.missing_bytes or not _has_known_copies(machine):
                continue
            replicas = machine.replicas
            is_loading = machine.run is not None and not machine.run.is_running
            if is_loading or machine.adoption or (sizes := machine.space.sizes) is None:
                continue
            is_kept = any(pin.stored == machine.record.latest for pin in machine.record.pins)
            is_replaced = machine.run is not None or (machine is waiting and not is_kept)
            for checkpoint in replicas.trimming.list_movable_checkpoints(is_replaced):
                trim = planner.plan_moves(replicas.survey.get_placement(checkpoint), sizes)
                if trim.surplus:
                    moves.setdefault(machine, {})[checkpoint.key] = trim
        return moves, planner.missing_bytes

    def _start_moves(self, moves: Moves, shortage: Shortage) -> Remedy:
        for machine, trims in moves.items():
            names = sorted({name for trim in trims.values() for name in trim.kept})
            if machine.replicas.survey.fence(names):
                reserved = {name: self._count_kept_free_bytes(name, shortage) for name in names}
                machine.replicas.trimming.start_offload(trims, reserved)
                self._changed_at |= dict.fromkeys(
                    shortage.missing_bytes, self._environment.get_time()
                )
        return Remedy.PENDING

    def _list_releases(self, machine: JobMachine) -> list[Release]:
        """Return the optional steps of `machine` in the order in which they yield."""
        record = machine.record
        if not (record.pins and record.latest and _has_known_copies(machine)):
            return []
        availability = machine.replicas.survey.get_availability(record.latest.checkpoint)
        if availability is not Availability.AVAILABLE:
            return []  # `rebuild` may need any of them.
        steps = list_optional_steps(machine.settings, record)
        return [Release(machine, item, machine.space.count_held_bytes(item)) for item in steps]

    def _release_steps(self, releases: Sequence[Release], machine: JobMachine) -> None:
        release_steps(machine.writer, {item.stored.checkpoint.key for item in releases})
        for _, stored, _ in releases:
            message = f"step {stored.step} is no longer kept, because the next one lacks disk space"
            machine.context.record_event("step_released", message, step=stored.step)
        machine.writer.flush()


def _has_known_copies(machine: JobMachine) -> bool:
    """Return whether the copies of the job's steps are counted, and its record names them all."""
    replicas = machine.replicas
    is_counted = replicas.is_surveyed and replicas.survey.is_complete
    is_trusted = not (machine.context.is_sealed or replicas.conflict)
    return is_counted and is_trusted and replicas.is_generation_confirmed
