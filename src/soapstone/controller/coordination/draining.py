"""Decides whether a node is still needed, for `drain` and for a handover after SIGTERM.

A node is needed until the log and every stored step have two copies on other hosts. A leaving node
cannot wait for new hosts, so it is needed only for the copies that the staying hosts can hold.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from soapstone.controller.archive.archiver import Archiver
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.replication.placement import COPY_COUNT, count_hosts
from soapstone.controller.resident.table import JobTable
from soapstone.protocol.api import DrainBlocker
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.record import JobRecord, StoredCheckpoint


class StayingHosts(NamedTuple):
    """The hosts that can take a leaving node's copies, now or after a short interruption.

    Those that are not `in_service` take only what no other host can. Unless they `can_commit`, the
    log stops once the leaving nodes have exited. If the cluster `has_recovering_host`, which is
    absent or cannot store, a chunk that only leaving nodes have waits for that host.
    """

    hosts: frozenset[str]
    in_service: frozenset[str]
    can_commit: bool
    has_recovering_host: bool


def find_staying_hosts(membership: Membership) -> StayingHosts:
    """Return the hosts of the nodes that have a working disk and are not leaving."""
    members = [
        member
        for member in membership.members.values()
        if not member.is_leaving and member.heartbeat.store_error is None
    ]
    returning = frozenset(node.host for node in membership.list_returning())
    recovering = {node.host for node in membership.list_rebooting()}
    others = membership.members.values()
    recovering |= {m.node.host for m in others if m.heartbeat.store_error and not m.is_draining}
    recovering -= {member.node.host for member in others if member.is_leaving}
    is_mirrored = count_hosts(membership.known.values()) <= COPY_COUNT  # Each has every chunk.
    return StayingHosts(
        hosts=returning.union(member.node.host for member in members),
        in_service=returning.union(m.node.host for m in members if m.is_reliable_holder),
        can_commit=count_hosts(member.node for member in members) >= COPY_COUNT,
        has_recovering_host=bool(recovering) and not is_mirrored,
    )


def find_drain_blocker(
    membership: Membership,
    table: JobTable,
    archive: Archiver,
    name: str,
    staying: StayingHosts | None = None,
) -> DrainBlocker | None:
    """Return why node `name` is still needed, or None. A permanent reason comes last.

    `staying` is given if the node is leaving.
    """
    permanent = None
    for blocker in filter(None, _iterate_blockers(membership, table, archive, name, staying)):
        if not blocker.is_permanent:
            return blocker
        permanent = permanent or blocker
    return permanent


def _iterate_blockers(
    membership: Membership,
    table: JobTable,
    archive: Archiver,
    name: str,
    staying: StayingHosts | None,
) -> Iterator[DrainBlocker | None]:
    is_working = membership.has_working_store(name)
    stored_ids = membership.members[name].job_ids if name in membership.members else set()
    stops_log = staying is not None and not staying.can_commit
    # No write is confirmed any more, so only copies are worth waiting for.
    has_stopped_log = stops_log and membership.log_problem is not None
    if not (membership.has_started() and (archive.is_surveyed or has_stopped_log)):
        yield DrainBlocker("the controller is counting the copies")
    if not has_stopped_log:
        yield from (DrainBlocker(f"job {job_id} is being deleted") for job_id in table.deleting)
    if name in membership.needed_witnesses and not has_stopped_log:
        yield DrainBlocker(membership.log_problem or "its copy of the metadata is being moved")
    for job_id, machine in table.jobs.items():
        if has_stopped_log:
            yield from _iterate_recorded_blockers(machine, name, staying)
        elif stops_log and (machine.run or machine.adoption or not machine.writer.is_idle):
            yield DrainBlocker(f"job {job_id} needs the log for its next commit")
        elif not is_working or job_id in stored_ids:
            yield from _iterate_job_blockers(machine, name, staying)
    for job_id in archive.redundancy.degraded_ids:
        entry = archive.index.entries[job_id]
        for group in entry.groups:
            holders = [item.node.name for item in archive.redundancy.list_holders(entry, group)]
            subject = f"step {group.steps[0]} of job {job_id}"
            if name in holders or not is_working:
                recorded = [name] if job_id in stored_ids else group.holders or [name]
                yield _check_shard(membership, name, subject, holders, recorded, staying)


def _iterate_job_blockers(
    machine: JobMachine, name: str, staying: StayingHosts | None
) -> Iterator[DrainBlocker | None]:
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
    # An operator can act on a store that stays silent. A handover has only its grace period.
    is_awaited = staying is not None and name in survey.unanswered and record.latest is not None
    if not survey.is_complete or is_awaited or name in machine.replicas.trimming.discarding_nodes:
        yield DrainBlocker(f"the controller is counting the copies of job {record.job_id}")
    for stored in record.list_checkpoints():
        subject = f"step {stored.step} of job {record.job_id}"
        for shard in survey.get_placement(stored.checkpoint):
            if name in shard.holders or not has_inventory:
                recorded = () if shard.holders else _list_possible_holders(machine, stored, name)
                yield _check_shard(membership, name, subject, shard.holders, recorded, staying)


def _iterate_recorded_blockers(
    machine: JobMachine, name: str, staying: StayingHosts | None
) -> Iterator[DrainBlocker | None]:
    """Check a job while the log is blocked. Either of its two records may become the last one.

    No new survey can begin, so the recorded holders stand in for those that are not counted.
    """
    survey = machine.replicas.survey
    membership = machine.context.membership
    if machine.record.job_id not in membership.members[name].job_ids:
        return
    desired = machine.record.list_checkpoints()
    counted_keys = {stored.checkpoint.key for stored in desired if survey.has_all_answers}
    for stored in (*desired, *(machine.writer.confirmed or machine.record).list_checkpoints()):
        placement = survey.get_placement(stored.checkpoint)
        if stored.checkpoint.key not in counted_keys:
            with machine.isolate_errors():
                placement = survey.read_recorded_placement(stored)
        subject = f"step {stored.step} of job {machine.record.job_id}"
        for shard in placement:
            if name in shard.holders:
                holders = [holder for holder in shard.holders if holder in membership.members]
                yield _check_shard(membership, name, subject, holders, (), staying)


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
    staying: StayingHosts | None,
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
    reliable = {members[item].node.host for item in holders if members[item].is_reliable_holder}
    remaining = {members[item].node.host for item in holders if not members[item].is_leaving}
    is_lacking = len(reliable) < COPY_COUNT
    if is_lacking and staying is not None:  # As in `plan_copies`.
        is_lacking = not staying.in_service <= reliable or (
            len(remaining) < COPY_COUNT and not staying.hosts <= remaining
        )
        is_lacking |= staying.has_recovering_host and not remaining
    if is_lacking:
        return DrainBlocker(f"{subject} does not have {COPY_COUNT} copies on other hosts yet")
    return None


def _list_pinned_keys(record: JobRecord) -> set[StateKey]:
    return {pin.stored.checkpoint.key for pin in record.pins}


def _get_generation(record: JobRecord) -> int | None:
    return record.latest.checkpoint.key.generation if record.latest else None
