"""Decides whether a drained node can be switched off without leaving a chunk short of copies."""

from collections.abc import Iterator, Sequence

from soapstone.controller.archive.archiver import Archiver
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.replication.placement import COPY_COUNT, count_hosts
from soapstone.controller.resident.table import JobTable
from soapstone.protocol.api import DrainBlocker
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.record import JobRecord, StoredCheckpoint


def find_drain_blocker(
    membership: Membership, table: JobTable, archive: Archiver, name: str
) -> DrainBlocker | None:
    """Return why node `name` is still needed, or None. A permanent reason comes last."""
    permanent = None
    for blocker in filter(None, _iterate_blockers(membership, table, archive, name)):
        if not blocker.is_permanent:
            return blocker
        permanent = permanent or blocker
    return permanent


def _iterate_blockers(
    membership: Membership, table: JobTable, archive: Archiver, name: str
) -> Iterator[DrainBlocker | None]:
    is_working = membership.has_working_store(name)
    stored_ids = membership.members[name].job_ids if name in membership.members else set()
    if not (membership.has_started() and archive.is_surveyed):
        yield DrainBlocker("the controller is counting the copies")
    for job_id in table.deleting:
        yield DrainBlocker(f"job {job_id} is being deleted")
    if name in membership.needed_witnesses:
        yield DrainBlocker(membership.log_problem or "its copy of the metadata is being moved")
    for job_id, machine in table.jobs.items():
        if not is_working or job_id in stored_ids:
            yield from _iterate_job_blockers(machine, name)
    for job_id in archive.redundancy.degraded_ids:
        entry = archive.index.entries[job_id]
        for group in entry.groups:
            holders = [item.node.name for item in archive.redundancy.list_holders(entry, group)]
            subject = f"step {group.steps[0]} of job {job_id}"
            if name in holders or not is_working:
                recorded = [name] if job_id in stored_ids else group.holders or [name]
                yield _check_shard(membership, name, subject, holders, recorded)


def _iterate_job_blockers(machine: JobMachine, name: str) -> Iterator[DrainBlocker | None]:
    record = machine.record
    survey = machine.replicas.survey
    membership = machine.context.membership
    has_inventory = name in survey.fenced and membership.has_working_store(name)
    # Until the first commit of a generation is confirmed, the step before it is the committed one.
    is_moving = _get_generation(machine.writer.confirmed or record) != _get_generation(record)
    is_adopting = machine.adoption is not None and machine.run is None
    if is_moving or is_adopting or (machine.run is not None and name in machine.run.nodes):
        yield DrainBlocker(f"job {record.job_id} leaves it at its next commit")
    if machine.writer.confirmed and _list_pinned_keys(machine.writer.confirmed) - _list_pinned_keys(
        record
    ):
        yield DrainBlocker(f"job {record.job_id} is releasing a step")
    if not survey.is_complete:
        yield DrainBlocker(f"the controller is counting the copies of job {record.job_id}")
    for stored in record.list_checkpoints():
        subject = f"step {stored.step} of job {record.job_id}"
        for shard in survey.get_placement(stored.checkpoint):
            if name in shard.holders or not has_inventory:
                recorded = () if shard.holders else _list_possible_holders(machine, stored, name)
                yield _check_shard(membership, name, subject, shard.holders, recorded)


def _list_possible_holders(machine: JobMachine, stored: StoredCheckpoint, name: str) -> list[str]:
    """Return the recorded holders of the chunks of `stored` that have no connected holder.

    A step adopted from the stores has no recorded holders, so node `name` counts as one.
    """
    shards = machine.replicas.survey.list_missing_shards(stored)
    return [holder for shard in shards for holder in shard.holders or [name]]


def _check_shard(
    membership: Membership,
    name: str,
    subject: str,
    holders: Sequence[str],
    recorded_holders: Sequence[str],
) -> DrainBlocker | None:
    """Check a shard that node `name` may hold. Without a working store, that is every shard."""
    members = membership.members
    if not holders:
        if name not in recorded_holders:
            return None
        if name in members:
            problem = "its store does not answer or is failing"
            remedy = "Repair its disk"
        else:
            problem = "it is disconnected"
            remedy = "Start the node"
        reason = (
            f"{problem}, and {subject} has no other copy. {remedy}, or else `rebuild` or `delete` "
            "the job"
        )
        return DrainBlocker(reason, is_permanent=not membership.is_awaiting_return())
    reliable = [members[holder].node for holder in holders if members[holder].is_reliable_holder]
    if count_hosts(reliable) < COPY_COUNT:
        return DrainBlocker(f"{subject} does not have {COPY_COUNT} copies on other hosts yet")
    return None


def _list_pinned_keys(record: JobRecord) -> set[StateKey]:
    return {pin.stored.checkpoint.key for pin in record.pins}


def _get_generation(record: JobRecord) -> int | None:
    return record.latest.checkpoint.key.generation if record.latest else None
