"""Every reason for deleting chunks, under random faults that outlast the repair delay."""

import contextlib
from collections import Counter

import pytest
from msgspec.structs import replace

from soapstone.controller.archive import archiver
from soapstone.controller.commands import job_commands, node_commands
from soapstone.controller.commands.recomputation_commands import rebuild_job, verify_job
from soapstone.protocol import api
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation import schedules
from tests.support.simulation.actions import retire_absent_nodes
from tests.support.simulation.archive import ArchiveSchedule
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.outcome import wait_for_service
from tests.support.simulation.recomputation import (
    replace_nodes,
    wait_for_recomputed_step,
    wait_for_result,
)
from tests.support.simulation.stored_steps import list_stored_steps
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World, build_node


def lower_keep_latest(machine):
    job = replace(machine.job, checkpoint=replace(machine.job.checkpoint, keep_latest=1))
    job_commands.update_job(machine, api.Specification(job))


@pytest.fixture
def world():
    return World(seed=1, node_count=2)


@pytest.fixture
def job_id(world):
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    finish_job(world, job_id)
    world.queue.run_for(2)
    return job_id


def count_copies(world, job_id):
    checkpoints = world.checker.records[job_id].list_checkpoints()
    return {s.step: world.checker.count_copies(job_id, s.checkpoint.key) for s in checkpoints}


def test_lowering_keep_latest_leaves_the_only_complete_step(world, job_id):
    for name, agent in list(world.agents.items()):
        segments = agent.store.disk.segments
        segments[job_id] = {s: values for s, values in segments[job_id].items() if s.key.step == 10}
        world.restart_node(name)
    world.queue.run_for(5)
    world.run_command(lower_keep_latest, job_id)
    world.queue.run_for(5)
    assert list_stored_steps(world, job_id) == [10]


def test_a_repair_of_a_step_that_was_just_rebuilt_keeps_every_pins_placement(world, job_id):
    replace_nodes(world, job_id)
    world.run_command(rebuild_job, job_id)
    wait_for_recomputed_step(world, job_id, 10)
    world.slow_seconds = 100
    world.agents["node2"].kill()
    world.add_node(build_node("node4"))
    retire_absent_nodes(world)
    world.queue.run_for(20)
    world.slow_seconds = 0
    assert wait_for_result(world, job_id).recomputation.error is None
    assert count_copies(world, job_id)[30] == 2


def test_a_node_that_has_missed_the_release_of_an_archived_step_deletes_it(
    world, job_id, monkeypatch
):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    world.agents["node0"].store.retain = lambda retain: None
    world.run_command(lower_keep_latest, job_id)
    world.run_until(lambda: job_id not in world.coordinator.jobs)
    world.queue.run_for(5)
    world.restart_node("node0")
    world.run_until(lambda: list_stored_steps(world, job_id) == [20, 30])


class DeletionSchedule(ArchiveSchedule):
    """At the end, the disks must hold two copies of each listed step, and no other step."""

    def inject_long_outage(self):
        for _ in range(self.random.randint(1, 2)):
            agent = self._choose_agent()
            agent.kill()
            self.queue.schedule(self.random.uniform(3.0, 15.0), self._revive_node, agent.name)

    inject_second_long_outage = inject_long_outage
    inject_third_long_outage = inject_long_outage

    def inject_rebuild(self):
        for job_id in self._job_ids:
            self._send_command(rebuild_job, job_id=job_id)

    def inject_verification(self):
        self._send_command(verify_job, api.VerifyRequest(self.random.choice([None, 4])))

    def inject_lower_keep_latest(self):
        self._send_command(lower_keep_latest)

    def inject_quarantine(self):
        name = self._choose_agent().name
        for controller in self.world.list_serving_controllers()[-1:]:
            coordinator = controller.coordinator
            coordinator.quarantines.quarantine_node(name, "simulated")
            self.queue.schedule(8.0, self._lift_quarantine, coordinator, name)

    def _lift_quarantine(self, coordinator, name):
        with contextlib.suppress(InputError):
            node_commands.lift_quarantine(coordinator, name)

    def _heal_faults(self):
        """End all faults, and lift the quarantines on whichever controller is active."""
        super()._heal_faults()
        self.queue.run_for(15)
        coordinator = wait_for_service(self.world).coordinator
        for name in list(coordinator.queue.registry.quarantines):
            self._lift_quarantine(coordinator, name)

    def _submit_jobs(self):
        for last_step in (7, 40):
            checkpoint = Checkpoint(keep_every=3, keep_latest=3, backup_url="url", backup_every=50)
            job = build_job(last_step, checkpoint=checkpoint, resources=Resources(1, 3))
            self._job_ids.append(self.world.submit_job(job, str(last_step)))
            self.world.wait_for_status(self._job_ids[-1], min_step=7)

    def _check_replication(self):
        super()._check_replication()
        self.world.run_until(lambda: not self.list_surplus(), 700, "surplus chunks stayed")

    def list_surplus(self):
        surplus = []
        for job_id, record in self.world.checker.records.items():
            needed = {stored.checkpoint.key for stored in record.list_checkpoints()}
            if any(not pin.name.startswith("kept-") for pin in record.pins):
                continue  # Such a step may have a chain.
            if not self.world.checker.count_copies(job_id, record.latest.checkpoint.key):
                continue  # Nothing is deleted while the committed step is missing.
            counts = Counter(
                (key, chunk)
                for disk in (agent.store.disk for agent in self.world.agents.values())
                for key in {segment_id.key for segment_id in disk.segments[job_id]}
                for chunk in disk.list_valid_chunks(job_id, key)
            )
            surplus += [
                (job_id, *item) for item, n in counts.items() if n > 2 * (item[0] in needed)
            ]
        return surplus


@pytest.mark.parametrize("seed", range(24))
def test_deletions_under_random_faults_lose_nothing_and_leave_nothing(monkeypatch, seed):
    monkeypatch.setattr(schedules, "FAULT_SECONDS", 80.0)
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", seed % 3)
    DeletionSchedule(seed, 1 + 3 * (seed // 2 % 2)).run()


def test_a_copy_that_ends_after_the_release_of_its_step_is_deleted(world, job_id):
    world.agents["node0"].kill()
    world.add_node(build_node("node2"))
    retire_absent_nodes(world)
    store = world.agents["node2"].store
    delayed_writes = []
    write = store.write
    store.write = lambda *arguments: delayed_writes.append(arguments)
    world.run_until(lambda: len(delayed_writes) == 3)
    world.run_command(lower_keep_latest, job_id)
    world.queue.run_for(1)
    for arguments in delayed_writes:
        write(*arguments)
    world.queue.run_for(10)
    assert sorted(segment_id.key.step for segment_id in store.disk.segments[job_id]) == [20, 30]
