"""No step is deleted or committed on a count of copies that is incomplete or out of date."""

import pytest

from soapstone.controller.commands import job_commands
from soapstone.controller.commands.recomputation_commands import rebuild_job
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.jobs import finish_job, hold_job, start_job, update_checkpoint
from tests.support.simulation.stored_steps import get_latest_key, list_holders
from tests.support.simulation.training import CHUNK_COUNT
from tests.support.simulation.world import World


def list_record_steps(world, job_id):
    return sorted(stored.step for stored in world.checker.records[job_id].list_checkpoints())


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_slow_discard_spares_a_copy_whose_keepers_are_lost(is_silent):
    world = World(seed=1, node_count=5)
    job_id = start_job(world, last_step=6, resources=Resources(max_nodes=1))
    finish_job(world, job_id)
    name = list_holders(world, job_id)[0]
    world.agents[name].kill()
    world.run_until(lambda: len(list_holders(world, job_id)) == 3)
    world.restart_node(name)
    for agent in world.agents.values():
        agent.discard_seconds = 1.0
    survey = world.coordinator.jobs[job_id].replicas.survey
    world.run_until(lambda: survey.discards)
    ((name, key),) = survey.discards
    for keeper in set(list_holders(world, job_id)) - {name}:
        world.agents[keeper].kill(is_silent)
    world.queue.run_for(30)
    assert len(world.agents[name].store.disk.list_valid_chunks(job_id, key)) == CHUNK_COUNT
    assert world.get_status(job_id).copy_count == 2


def start_job_with_kept_steps():
    world = World(seed=1, node_count=4)
    job_id = start_job(world, 13, 1000, checkpoint=Checkpoint(keep_every=4, keep_latest=3))
    return world, job_id


@pytest.mark.parametrize("fence_seconds", [0.5, 10.0])
def test_keep_latest_spares_the_only_complete_step_during_a_survey(fence_seconds):
    world, job_id = start_job_with_kept_steps()
    hold_job(world, job_id)
    for name, agent in world.agents.items():
        segments = agent.store.disk.segments[job_id]
        for segment_id in [item for item in segments if item.key.step > 8]:
            del segments[segment_id]
        world.restart_node(name)
    world.queue.run_for(10)
    world.run_command(job_commands.resume_job, job_id)
    world.run_until(lambda: "no reachable valid copy" in world.get_status(job_id).reason)
    for agent in world.agents.values():
        agent.fence_seconds = fence_seconds
    world.run_command(job_commands.pause_job, job_id)
    world.queue.run_for(fence_seconds - 0.4)
    update_checkpoint(world, job_id, keep_latest=1)
    for agent in world.agents.values():
        agent.fence_seconds = 0.0
    world.queue.run_for(60)
    assert 8 in list_record_steps(world, job_id)
    world.run_command(rebuild_job, job_id)
    assert world.coordinator.jobs[job_id].record.recomputation.first_step == 9
    world.run_until(lambda: len(list_record_steps(world, job_id)) == 2)
    assert world.checker.count_copies(job_id, get_latest_key(world, job_id)) == 2


def test_keep_latest_takes_effect_once_the_committed_step_is_counted():
    world, job_id = start_job_with_kept_steps()
    world.run_command(job_commands.pause_job, job_id)
    update_checkpoint(world, job_id, keep_latest=1)
    assert len(world.coordinator.jobs[job_id].record.pins) == 3
    world.queue.run_for(5)
    assert list_record_steps(world, job_id) == [12, world.get_status(job_id).step]


@pytest.mark.parametrize("has_earlier_fault", [False, True])
def test_a_step_does_not_commit_after_the_report_of_a_lost_copy(has_earlier_fault):
    world = World(seed=1, node_count=4)
    job_id = start_job(world, last_step=10, resources=Resources(min_nodes=4))
    machine = world.coordinator.jobs[job_id]
    run = machine.run
    lost_keys = []
    handle_message = machine.handle_message

    def report_loss_before_the_last_report(name, message):
        is_last = isinstance(message, messages.StepStored) and len(run._reports) == 3
        if is_last and not lost_keys:
            lost_keys.append(StateKey(message.metrics.step, run.generation))
            holder, chunks = next(iter(run.holdings.items()))
            if has_earlier_fault:
                failure = messages.WorkerFailed(
                    job_id=job_id, generation=run.generation, kind="peer", reason="", peer=name
                )
                handle_message(holder, failure)
            holding = messages.Holding(lost_keys[0], chunks)
            handle_message(holder, messages.ChunksLost(job_id=job_id, holding=holding))
        handle_message(name, message)
        assert machine.record.latest.checkpoint.key not in lost_keys

    machine.handle_message = report_loss_before_the_last_report
    assert finish_job(world, job_id).recovery_count == 1
    assert lost_keys
