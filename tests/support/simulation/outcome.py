"""What must hold once all faults of a history or a schedule have ended."""

import contextlib
from functools import partial

from soapstone.controller.commands import job_commands, node_commands
from soapstone.controller.commands.recomputation_commands import rebuild_job
from soapstone.controller.commands.reservations import set_drained
from soapstone.controller.job.status import is_served
from soapstone.controller.metadata.layout import Metadata
from soapstone.protocol.identity import get_timeline, replace_timeline
from soapstone.spec.errors import InputError
from tests.support.simulation.events import require

TIMEOUT_SECONDS = 600.0


def wait_for_service(world):
    """Return the controller that answers requests, as soon as there is one."""
    world.run_until(world.find_current_controller, TIMEOUT_SECONDS, "no service")
    return world.find_current_controller()


def load_job(world, job_id):
    """Return the job's machine as soon as a request would get it, or None for status 404."""

    def is_loaded():
        controller = world.find_current_controller()
        if not (controller and controller.coordinator.load_job(job_id)):
            return False
        machine = controller.coordinator.jobs.get(job_id)
        return machine is None or is_served(machine)

    world.run_until(is_loaded, TIMEOUT_SECONDS, f"no answer for job {job_id}")
    return world.find_current_controller().coordinator.jobs.get(job_id)


def check_outcome(world, client, may_lose_chunks=False, finish_seconds=TIMEOUT_SECONDS):
    """Check the commands, finish every job that can train, and check what is stored."""
    check_commands(world, client)
    controller = wait_for_service(world)
    client.send_registry_command(controller, partial(_enable_nodes, controller.coordinator))
    is_finished = partial(_finish_jobs, world, client, may_lose_chunks)
    world.run_until(is_finished, finish_seconds, "the jobs did not finish", interval_seconds=2)
    world.renew_sessions()
    for job_id in list(world.checker.records):
        _check_job(world, job_id, may_lose_chunks)
    check_commands(world, client)
    world.run_until(world.checker.log.is_replicated, TIMEOUT_SECONDS, "too few replicas")


def check_commands(world, client):
    """Read every job that a command or an answer has named, also if it is archived."""
    controller = wait_for_service(world)
    client.read_registry(controller)
    for job_id in client.list_job_ids(controller.timeline):
        load_job(world, job_id)
        client.read_job(wait_for_service(world), job_id)


def _enable_nodes(coordinator):
    set_drained(coordinator, coordinator.queue.registry.drained_nodes, False)
    for name in list(coordinator.queue.registry.quarantines):
        node_commands.lift_quarantine(coordinator, name)


def _finish_jobs(world, client, may_lose_chunks):
    """Resume the stopped jobs, rebuild lost steps, and return whether no job can train on."""
    is_finished = True
    for job_id, record in list(world.checker.records.items()):
        if record.is_deleted or (record.state == "finished" and not record.is_recomputing):
            continue
        machine = load_job(world, job_id)
        record = machine.record
        is_stopped = machine.context.is_sealed and not record.is_successor_due
        needs_more_nodes = (machine.job.resources.min_nodes or 1) > len(world.agents)
        if is_stopped or record.wrong_step or needs_more_nodes:
            continue
        # A submission that was not acknowledged may have created the job without its origin's pin.
        submission = client.resume_submissions.get(replace_timeline(job_id, 0))
        may_lack_origin = may_lose_chunks or (submission and not submission.is_acknowledged)
        if may_lack_origin and not record.latest and _is_origin_lost(world.checker, record.origin):
            continue
        is_finished = False
        command = job_commands.resume_job
        if may_lose_chunks and record.latest:
            is_lost = not world.checker.count_copies(job_id, record.latest.checkpoint.key)
            command = rebuild_job if is_lost and not record.is_recomputing else command
        with contextlib.suppress(InputError):
            client.send_job_command(wait_for_service(world), job_id, partial(command, machine))
    return is_finished


def _is_origin_lost(checker, origin):
    stored = origin and checker.records[origin.job_id].find_checkpoint(origin.step)
    return origin and not (stored and checker.count_copies(origin.job_id, stored.checkpoint.key))


def _check_job(world, job_id, may_lose_chunks):
    checker = world.checker

    def wait_until(condition, description):
        world.run_until(condition, TIMEOUT_SECONDS, f"job {job_id} {description}")

    def list_copy_counts():
        checkpoints = checker.records[job_id].list_checkpoints()
        return [checker.count_copies(job_id, stored.checkpoint.key) for stored in checkpoints]

    if checker.records[job_id].is_deleted:
        disks = [agent.store.disk for agent in world.agents.values()]
        wait_until(lambda: not any(disk.segments[job_id] for disk in disks), "keeps its files")
        return
    if get_timeline(job_id) != wait_for_service(world).timeline:
        # Its record may list steps that were released after the snapshot, but not its last one.
        record = checker.records[job_id]
        if record.state == "finished" and not checker.is_miscomputed(record):
            checker.check_history(job_id, is_sealed=True)
            if not may_lose_chunks:
                key = record.latest.checkpoint.key
                wait_until(lambda: checker.count_copies(job_id, key) >= 2, "lacks two copies")
        return
    allowed = range(1, 2) if may_lose_chunks else range(2)
    wait_until(lambda: not set(list_copy_counts()).intersection(allowed), "lacks two copies")
    machine = load_job(world, job_id)
    if machine.record.state != "finished":
        return
    if not checker.is_miscomputed(machine.record):
        checker.check_history(job_id)
    _check_kept_steps(machine)
    if may_lose_chunks:
        return
    checker.check_stored_values(job_id)
    wait_until(partial(_stores_only_listed_steps, world, job_id), "keeps a released step")
    if machine.job.checkpoint.backup_every:
        has_backups = partial(_has_due_backups, world, machine.job, job_id)
        wait_until(has_backups, "has a backup that is neither written nor reported")


def _check_kept_steps(machine):
    record, settings = machine.record, machine.job.checkpoint
    steps = range(record.start_step + 1, record.last_step)
    due_steps = [step for step in steps if settings.keep_every and not step % settings.keep_every]
    expected = set(due_steps[::-1][: settings.keep_latest])
    missing = expected - {stored.step for stored in record.list_checkpoints()}
    require(not missing, f"lost: job {record.job_id} lacks the kept steps {missing}")


def _stores_only_listed_steps(world, job_id):
    disks = [agent.store.disk for agent in world.agents.values()]
    steps = {segment.key.step for disk in disks for segment in disk.segments[job_id]}
    checkpoints = world.checker.records[job_id].list_checkpoints()
    link_indices = range(world.snapshot_interval)
    return steps <= {stored.step - index for stored in checkpoints for index in link_indices}


def _has_due_backups(world, job, job_id):
    """Return whether the last step is backed up, and each other due one too or else reported."""
    if (status := world.get_status(job_id)) is None:
        return False
    record = world.checker.records[job_id]
    rows = Metadata(world.store).read_history(job_id, 0, record.step)
    url = f"{job.checkpoint.backup_url}/{job_id}/step-"
    absent_steps = [
        row.metrics.step
        for row in rows
        if world.backups.get(f"{url}{row.metrics.step}") != row.digest
    ]
    missing_steps = tuple(step for step in absent_steps if not step % job.checkpoint.backup_every)
    is_reported = (missing_steps, len(missing_steps)) == (
        status.missing_backup_steps,
        status.missing_backup_count,
    )
    return is_reported and record.step not in absent_steps
