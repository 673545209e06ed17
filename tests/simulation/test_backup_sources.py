"""A recomputation starts from the job's newest usable backup, and moves on to a later one."""

import itertools

import pytest
from msgspec.structs import replace

from soapstone.controller.backups.written_backups import build_backup_list
from soapstone.controller.commands import job_commands, recomputation_commands
from soapstone.controller.job.backup_source import BackupSearchResult
from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.job.parent import ParentJob
from soapstone.controller.job.recovery import BlockedReason
from soapstone.protocol.api import PinRequest, VerifyRequest
from soapstone.protocol.messages import Holding, WriteBackup
from soapstone.protocol.record import Origin
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation import training
from tests.support.simulation.actions import drop_messages, fail_over, kill_nodes
from tests.support.simulation.agent import Worker
from tests.support.simulation.jobs import (
    delete_job,
    finish_job,
    hold_job,
    start_job,
    update_checkpoint,
)
from tests.support.simulation.recomputation import (
    describe_backup,
    replace_nodes,
    wait_for_recomputed_step,
    wait_for_result,
)
from tests.support.simulation.world import World


class BackupCluster:
    """A paused job with a backup of every 20th step. It does the work of `BackupSearch`.

    The backups of `unreadable_steps` are not found, and those of `load_faults` fail to load: on
    all nodes, or on the `failing_nodes`.
    """

    def __init__(self, monkeypatch, node_count=2, **checkpoint):
        self.world = World(seed=1, node_count=node_count)
        self.unreadable_steps, self.load_faults, self.loaded_steps = set(), {}, []
        self.failing_nodes = set()
        settings = Checkpoint(keep_latest=0, backup_url="/backups", backup_every=20, **checkpoint)
        self.job_id = start_job(self.world, min_step=110, last_step=400, checkpoint=settings)
        hold_job(self.world, self.job_id)
        load_state = Worker._load_state

        def load_backup(worker):
            if worker._start.source is None and (step := worker._start.step):
                self.loaded_steps.append(step)
                if step in self.load_faults and worker.name in (
                    self.failing_nodes or [worker.name]
                ):
                    suspects = (worker.name,) if self.failing_nodes else ()
                    fault = Fault(self.load_faults[step], "bad file", suspects)
                    return self.machine.run.report_fault(fault)
                for number in range(1, step + 1):
                    values = worker._values.items()
                    worker._values = {
                        c: training.update_value(v, worker._job, number) for c, v in values
                    }
            return load_state(worker)

        monkeypatch.setattr(Worker, "_load_state", load_backup)
        self.world.queue.schedule(0.0, self._run_due_search)

    @property
    def machine(self):
        return self.world.coordinator.jobs[self.job_id]

    def find_backup(self, steps, load_errors=()):
        error = None
        for step in reversed(build_backup_list(self.machine.record).written_steps):
            url = f"/backups/{self.job_id}/step-{step}"
            if step in steps and (step in self.unreadable_steps or url in load_errors):
                error = error or f"step {step} is not usable"
            elif step in steps:
                return BackupSearchResult(
                    describe_backup(url, step, self.world.backups[url]), error
                )
        return BackupSearchResult(None, error)

    def start_rebuild(self):
        replace_nodes(self.world, self.job_id)
        steps = recomputation_commands.list_rebuild_backup_steps(self.machine)
        found = self.find_backup(steps)
        self.world.run_command(recomputation_commands.rebuild_job, self.job_id, False, found)

    def _run_due_search(self):
        self.world.queue.schedule(1.0, self._run_due_search)
        if self.world.list_serving_controllers() and (
            query := self.machine.sources.find_backup_query()
        ):
            recomputation_commands.apply_backup_search(self.machine, self.find_backup(*query))


@pytest.mark.parametrize("kind", ["input", "data_unavailable", "stall"])
@pytest.mark.parametrize("has_failover", [False, True])
def test_a_rebuild_falls_back_to_the_next_older_backup(monkeypatch, kind, has_failover):
    cluster = BackupCluster(monkeypatch)
    cluster.load_faults = {100: kind, 80: kind}
    cluster.start_rebuild()
    if has_failover:
        cluster.world.run_until(lambda: 80 in cluster.loaded_steps)
        fail_over(cluster.world)
        cluster.world.wait_for_status(cluster.job_id)
    cluster.world.run_until(lambda: 60 < cluster.machine.recomputer.current.step < 80)
    assert "step 100" in cluster.machine.record.reason
    result = wait_for_result(cluster.world, cluster.job_id).recomputation
    assert (result.error, result.first_step) == (None, 61)
    cluster.world.run_until(lambda: cluster.world.get_status(cluster.job_id).copy_count == 2)


@pytest.mark.parametrize("is_loaded", [False, True])
def test_a_rebuild_moves_on_to_a_backup_that_becomes_readable(monkeypatch, is_loaded):
    cluster = BackupCluster(monkeypatch)
    if is_loaded:
        cluster.load_faults = dict.fromkeys(range(20, 101, 20), "data_unavailable")
    else:
        cluster.unreadable_steps = set(range(101))
    cluster.start_rebuild()
    cluster.world.run_until(lambda: 0 < cluster.machine.recomputer.current.step < 20)
    assert "step 100 is not usable" in cluster.machine.record.reason
    cluster.load_faults, cluster.unreadable_steps = {}, set()
    result = wait_for_result(cluster.world, cluster.job_id).recomputation
    assert (result.error, result.backup_error, result.first_step) == (None, None, 101)


def test_a_verification_starts_from_the_last_backup_before_its_range(monkeypatch):
    cluster = BackupCluster(monkeypatch)
    request = VerifyRequest(80, 105)
    steps = recomputation_commands.list_verify_backup_steps(cluster.machine, request)
    found = cluster.find_backup(steps)
    cluster.world.run_command(recomputation_commands.verify_job, cluster.job_id, request, found)
    result = wait_for_result(cluster.world, cluster.job_id).recomputation
    assert (result.error, result.first_step, result.matched_step) == (None, 61, 105)


def test_an_automatic_verification_skips_no_suspect_step(monkeypatch):
    cluster = BackupCluster(monkeypatch, node_count=3)
    cluster.machine.writer.update(suspect_steps=(80, 105), is_verification_due=True)
    cluster.world.run_command(job_commands.resume_job, cluster.job_id)
    cluster.world.run_until(lambda: cluster.machine.record.suspect_steps is None, 200)
    assert cluster.machine.record.recomputation.first_step == 61


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize(("unreadable_steps", "first_step"), [((), 61), (range(101), 91)])
def test_an_automatic_verification_without_an_origin_prefers_a_backup_to_a_suspect_step(
    monkeypatch, has_failover, unreadable_steps, first_step
):
    cluster = BackupCluster(monkeypatch, node_count=3, keep_steps=(90,))
    monkeypatch.setattr(ParentJob, "find_origin", lambda _: BlockedReason("failed", "deleted"))
    cluster.unreadable_steps = set(unreadable_steps)
    cluster.machine.writer.update(suspect_steps=(80, 105), is_verification_due=True)
    cluster.world.run_command(job_commands.resume_job, cluster.job_id)
    if has_failover:
        cluster.world.run_until(lambda: cluster.world.checker.records[cluster.job_id].recomputation)
        fail_over(cluster.world)
    cluster.world.run_until(lambda: cluster.world.checker.records[cluster.job_id].recomputation)
    result = wait_for_result(cluster.world, cluster.job_id).recomputation
    assert (result.error, result.first_step, result.matched_step) == (None, first_step, 105)


@pytest.mark.parametrize("kind", ["input", "data_unavailable", "stall"])
@pytest.mark.parametrize("name", ["node2", "node3"])
def test_one_node_that_cannot_read_a_backup_does_not_exclude_it(monkeypatch, kind, name):
    cluster = BackupCluster(monkeypatch)
    cluster.load_faults = dict.fromkeys(range(20, 101, 20), kind)
    cluster.start_rebuild()
    cluster.failing_nodes = {name}
    result = wait_for_result(cluster.world, cluster.job_id).recomputation
    assert (result.error, result.first_step, set(cluster.loaded_steps)) == (None, 101, {100})


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("state", ["finished", "paused"])
def test_a_stopped_job_is_rebuilt_from_the_backup_of_the_lost_step(
    monkeypatch, state, has_failover
):
    cluster = BackupCluster(monkeypatch)
    world, job_id = cluster.world, cluster.job_id
    if state == "finished":
        world.run_command(job_commands.resume_job, job_id)
        world.wait_for_status(job_id, "finished", seconds=600)
    else:
        world.run_command(job_commands.back_up_step, job_id, None, False)
    world.queue.run_for(10)
    step = cluster.machine.record.step
    cluster.machine.writer.update(suspect_steps=(step, step))
    cluster.start_rebuild()
    if has_failover:
        world.run_until(lambda: cluster.loaded_steps)
        fail_over(world)
        world.wait_for_status(job_id)
    assert wait_for_result(world, job_id).recomputation.error is None
    world.queue.run_for(10)
    status = world.get_status(job_id)
    assert (status.state, status.step, status.copy_count) == (state, step, 2)
    assert (set(cluster.loaded_steps), status.suspect_steps) == ({step}, (step, step))


def test_a_backup_that_two_nodes_cannot_load_is_excluded(monkeypatch):
    cluster = BackupCluster(monkeypatch)
    cluster.load_faults, cluster.failing_nodes = {100: "input"}, {"node2", "node3"}
    cluster.start_rebuild()
    result = wait_for_result(cluster.world, cluster.job_id).recomputation
    assert (result.error, result.first_step) == (None, 81)


def test_the_record_lists_the_backups_of_each_location():
    world = World(seed=1, node_count=3)
    job_id = start_job(world, 12, checkpoint=Checkpoint(backup_url="/old/", backup_every=5))
    hold_job(world, job_id)
    update_checkpoint(world, job_id, backup_url="/new")
    world.run_command(job_commands.resume_job, job_id)
    world.run_until(lambda: f"/new/{job_id}/step-30" in world.backups)
    world.queue.run_for(5)
    assert {
        f"{location.root}/{job_id}/step-{step}"
        for location in world.coordinator.jobs[job_id].record.written_backups
        for fields in location.ranges
        for step in range(*fields)
    } == set(world.backups)


def test_an_urgent_backup_precedes_a_full_queue():
    world = World(seed=1, node_count=3)
    for agent in world.agents.values():
        drop_messages(agent, WriteBackup)
    job_id = start_job(world, 13, checkpoint=Checkpoint(backup_url="/backups", backup_every=2))
    hold_job(world, job_id)
    world.run_command(job_commands.back_up_step, job_id, None, True)
    world.queue.run_for(1)
    status = world.get_status(job_id)
    assert status.pending_backup_step == status.step


def test_lost_pending_backups_yield_to_later_ones():
    world = World(seed=1, node_count=2)
    settings = Checkpoint(keep_latest=0, backup_url="s3://bucket", backup_every=2)
    job_id = world.submit_job(training.build_job(60, checkpoint=settings))
    world.wait_for_status(job_id)
    machine = world.coordinator.jobs[job_id]
    machine.backups.advance = lambda *_: None
    world.wait_for_status(job_id, min_step=11)
    world.run_command(job_commands.pin_step, job_id, "source", PinRequest())
    hold_job(world, job_id)
    for name, agent in list(world.agents.items()):
        segments = agent.store.disk.segments[job_id]
        for segment_id in [item for item in segments if item.key.step <= 8]:
            del segments[segment_id]
        world.restart_node(name)
    del machine.backups.advance
    world.run_command(job_commands.resume_job, job_id)
    world.wait_for_status(job_id, "finished", seconds=200)
    assert {f"s3://bucket/{job_id}/step-{step}" for step in (20, 30, 40)} <= set(world.backups)


@pytest.mark.parametrize("interruption", [None, "failure", "pause"])
def test_a_rebuild_leaves_a_cancelled_job_cancelled(interruption):
    world = World(seed=1, node_count=2)
    job_id = start_job(world, min_step=5)
    world.run_command(job_commands.cancel_job, job_id)
    world.queue.run_for(2)
    step = replace_nodes(world, job_id)
    if interruption is not None:
        world.step_errors[2] = "input"
        world.run_command(recomputation_commands.rebuild_job, job_id)
        if interruption == "pause":
            world.run_command(job_commands.pause_job, job_id)
        world.queue.run_for(20)
        world.step_errors.clear()
    world.run_command(recomputation_commands.rebuild_job, job_id)
    wait_for_result(world, job_id)
    world.queue.run_for(10)
    status = world.get_status(job_id)
    assert (status.state, status.step, status.copy_count) == ("cancelled", step, 2)


def test_a_rebuild_without_an_origin_waits_for_the_holders_of_its_progress():
    world = World(seed=1, node_count=7)
    parent_id = start_job(world, last_step=10)
    finish_job(world, parent_id)
    settings = {"checkpoint": Checkpoint(keep_steps=(12,)), "resources": Resources(max_nodes=1)}
    job = training.build_job(60, start_step=10, start_position=40, **settings)
    job_id = world.submit_job(job, "child", Origin(parent_id, 10))
    world.wait_for_status(job_id, min_step=35)
    hold_job(world, job_id)
    delete_job(world, parent_id)
    machine = world.coordinator.jobs[job_id]
    step = machine.record.step
    survey = machine.replicas.survey
    for name, chunks in survey.list_holdings(step)[machine.record.latest.checkpoint.key].items():
        survey.remove_holding(name, Holding(machine.record.latest.checkpoint.key, chunks))
        segments = world.agents[name].store.disk.segments[job_id]
        for segment_id in [item for item in segments if item.key.step > 12]:
            del segments[segment_id]
        world.restart_node(name)
        world.queue.run_for(2)
    world.run_command(recomputation_commands.rebuild_job, job_id)
    wait_for_recomputed_step(world, job_id, 20)
    holders = [n for n, agent in world.agents.items() if agent.store.disk.segments.get(job_id)]
    kill_nodes(world, holders)
    world.queue.run_for(20)
    assert world.coordinator.membership.log_problem is None
    for name in holders:
        world.restart_node(name)
    world.wait_for_status(job_id, min_step=step + 1)


@pytest.mark.parametrize("name", ["node0", "node2"])
def test_a_new_controller_asks_the_node_that_is_still_writing_a_backup(name):
    world = World(seed=1, node_count=3)
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="/backups"))
    hold_job(world, job_id)
    machine = world.coordinator.jobs[job_id]
    url = f"/backups/{job_id}/step-{machine.record.step}"
    member = world.coordinator.membership.members[name]
    member.join = replace(member.join, backup_urls=(url,))
    world.run_command(job_commands.back_up_step, job_id, None)
    world.run_until(lambda: url in world.backups)
    assert [writers[0] for writers in world.backup_writers.values()] == [name]


def test_a_backup_goes_to_nodes_that_reach_its_holders():
    world = World(seed=1, node_count=8)
    settings = {"checkpoint": Checkpoint(backup_url="s3://bucket")}
    job_id = start_job(world, resources=Resources(max_nodes=2), last_step=1000, **settings)
    machine = world.coordinator.jobs[job_id]
    holders = set(machine.run.holdings)
    links = set(itertools.product(holders, set(world.agents) - holders))
    world.network.blocked |= links
    world.coordinator.membership.set_failed_links(links | {link[::-1] for link in links})
    world.run_command(job_commands.back_up_step, job_id, None)
    world.run_until(lambda: world.backups or machine.backups.error)
    assert machine.backups.error is None
