"""The events that faults and commands cause."""

from soapstone.controller import commands
from soapstone.controller.quarantine import lift_quarantine, quarantine_node
from soapstone.spec.job import Checkpoint, Resources
from tests.simulation.test_scenarios import finish_job, start_job
from tests.simulation.test_slow_resources import Scenario
from tests.simulation.training import build_job
from tests.simulation.world import World


def take_events(world):
    return world.coordinator.membership.events.take_events()


def list_kinds(events, job_id):
    return [event.kind for event in events if event.job_id == job_id]


def test_a_lost_node_is_linked_to_its_job_and_to_the_step_resumed_from():
    world = World(seed=1)
    job_id = start_job(world)
    name = world.get_status(job_id).nodes[0]
    world.agents[name].kill()
    finish_job(world, job_id)
    started, lost, resumed, *_, ended = (event for event in take_events(world) if event.job_id)
    assert (started.kind, started.step) == ("job_started", 0)
    assert (lost.kind, lost.job_id, lost.nodes) == ("node_lost", job_id, (name,))
    assert (resumed.kind, resumed.nodes) == ("job_resumed", (name,))
    assert resumed.message.startswith(f"resumed from step {lost.step} on ")
    assert "with a new plan" in resumed.message
    assert (ended.kind, ended.message, ended.step) == ("job_ended", "finished", 30)


def test_all_nodes_of_an_outage_are_linked_to_the_job_in_one_event():
    world = World(seed=1, node_count=8)
    job_id = start_job(world)
    used_nodes = world.coordinator.jobs[job_id].run.nodes
    for agent in world.agents.values():
        agent.kill()
    world.queue.run_for(60)
    events = take_events(world)
    (lost,) = (event for event in events if event.kind == "node_lost" and event.job_id)
    assert set(lost.nodes) == used_nodes
    assert list_kinds(events, job_id)[-1] == "job_paused"
    world.queue.run_for(60)
    assert take_events(world) == []


def test_a_node_that_fails_with_the_controller_is_linked_to_its_job():
    world = World(seed=1)
    job_id = start_job(world)
    name = world.get_status(job_id).nodes[0]
    world.controllers[-1].kill()
    world.agents[name].kill()
    finish_job(world, job_id)
    events = [event for event in take_events(world) if event.nodes == (name,)]
    assert list_kinds(events, job_id) == ["node_lost", "job_resumed"]


def test_a_failover_a_pause_and_a_preemption_explain_the_next_start():
    world = World(seed=1)
    job_id = start_job(world, last_step=10_000)
    world.controllers[-1].kill()
    world.take_over()
    world.queue.run_for(10)
    assert any("(the controller changed)" in event.message for event in take_events(world))
    world.run_command(commands.pause_job, job_id)
    world.wait_for_status(job_id, "paused")
    world.run_command(commands.resume_job, job_id)
    world.wait_for_status(job_id, "running")
    assert list_kinds(take_events(world), job_id) == ["job_paused", "job_resumed"]
    urgent_job = build_job(5, resources=Resources(min_nodes=4, priority=5))
    finish_job(world, world.submit_job(urgent_job, "urgent"))
    world.wait_for_status(job_id, "running")
    assert list_kinds(take_events(world), job_id) == ["preemption", "job_resumed"]


def test_quarantines_drains_and_backups():
    world = World(seed=1)
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="/backups", backup_every=15))
    finish_job(world, job_id)
    messages = [event.message for event in take_events(world) if event.kind == "backup_written"]
    assert messages == [f"step {step} was backed up" for step in (15, 30)]
    quarantine_node(world.coordinator, "node1", "a wrong product")
    lift_quarantine(world.coordinator, "node1")
    world.coordinator.queue.update_registry(drained_nodes=("node2", "node3"))
    quarantined, suspected, lifted, drained = take_events(world)
    assert (suspected.job_id, suspected.nodes) == (job_id, ("node1",))
    assert (quarantined.kind, quarantined.nodes) == ("node_quarantined", ("node1",))
    assert "a wrong product" in quarantined.message
    assert lifted.kind == "node_unquarantined"
    assert (drained.kind, drained.nodes) == ("node_drained", ("node2", "node3"))


def test_a_backup_that_keeps_failing_is_recorded_once():
    world = World(seed=1)
    finish_job(world, start_job(world, checkpoint=Checkpoint(backup_url="/hung", backup_every=30)))
    world.queue.run_for(100)
    assert [event.kind for event in take_events(world)].count("backup_failed") == 1


def test_a_replan_names_the_slow_resource(monkeypatch):
    scenario = Scenario(monkeypatch, seed=1)
    scenario.run_steps(6)
    take_events(scenario.world)
    scenario.speeds["cpu", "node3"] = 0.1
    scenario.run_steps(3)
    del scenario.speeds["cpu", "node3"]
    scenario.run_steps(6)
    events = [event for event in take_events(scenario.world) if event.nodes == ("node3",)]
    assert list_kinds(events, scenario.job_id) == [
        *("resource_slow", "replan", "job_resumed", "resource_recovered", "replan", "job_resumed")
    ]
    assert events[1].message == "avoiding the slow cpu of node3"
