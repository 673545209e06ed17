"""A job commits on mutually reachable nodes, whichever links between nodes are down."""

import itertools

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.controller.nodes.failed_links import FailedLinks
from soapstone.controller.nodes.link_survey import SAMPLE_COUNT
from soapstone.controller.reports import node_reports
from soapstone.operations.doctor import assess_nodes
from soapstone.planner.planning import plan_job
from soapstone.protocol import api
from soapstone.protocol.record import Sizing
from soapstone.spec.job import Checkpoint, Resources
from tests.support.planning import describe_cluster, describe_job
from tests.support.simulation.agent import Agent
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.link_schedule import LinkSchedule
from tests.support.simulation.progress_schedule import ProgressSchedule
from tests.support.simulation.shared_cluster import submit_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World, build_node


def list_rack(world, rack):
    return {name for name, agent in world.agents.items() if agent.node.rack == rack}


def cut_links(world, first_names, second_names):
    links = set(itertools.product(first_names, second_names))
    world.network.blocked |= links
    return links


def test_a_failed_link_between_two_racks_is_left_out_at_once_and_named():
    world = World(seed=1, node_count=60, rack_count=3)
    job_id = start_job(world, last_step=100_000)
    racks = [list_rack(world, f"rack{index}") for index in range(3)]
    links = cut_links(world, racks[0], racks[1])
    step = world.wait_for_status(job_id, "starting").step
    status = world.wait_for_status(job_id, "running", step + 2, seconds=30)
    assert set(status.nodes) in (racks[0] | racks[2], racks[1] | racks[2])
    expected = "the network is down between rack rack0 and rack rack1"
    assert status.reason == expected
    findings = assess_nodes(node_reports.list_nodes(world.coordinator))
    assert [(item.level, item.message) for item in findings] == [("error", expected)]

    generation = world.wait_for_status(job_id, "running").generation
    world.queue.run_for(20)
    assert world.get_status(job_id).generation == generation
    world.network.blocked -= links
    world.run_until(lambda: len(world.get_status(job_id).nodes) == 60)
    assert world.wait_for_status(job_id, "running").reason is None
    assert assess_nodes(node_reports.list_nodes(world.coordinator))[0].level == "ok"


def test_a_fault_on_a_healthy_network_costs_few_probes(monkeypatch):
    target_counts = []
    probe_stores = Agent._probe_stores

    def count_targets(agent, session, request):
        target_counts.append(len(request.addresses))
        probe_stores(agent, session, request)

    monkeypatch.setattr(Agent, "_probe_stores", count_targets)
    world = World(seed=1, node_count=50)
    job_id = start_job(world, last_step=12)
    world.agents["node3"].worker.fail("peer", peer="node4")
    finish_job(world, job_id)
    assert sorted(target_counts)[-2:] == [50, 50] and sorted(target_counts)[-3] <= SAMPLE_COUNT
    assert not world.coordinator.membership.failed_links.links


@pytest.mark.parametrize("seconds", [2.5, 3.5, 10])
def test_a_frozen_node_has_no_failed_link(seconds):
    world = World(seed=1)
    job_id = start_job(world, last_step=40)
    world.agents["node0"].worker.fail("peer", peer="node1")
    world.agents["node1"].frozen_until = world.queue.now + seconds
    finish_job(world, job_id)
    assert world.coordinator.membership.failed_links.version == 0


def test_a_job_runs_where_it_can_load_its_step():
    """Both copies are on the smaller side of a partition."""
    world = World(seed=1, node_count=5)
    job_id = start_job(world, last_step=100_000, resources=Resources(max_nodes=2))
    workers = set(world.get_status(job_id).nodes)
    cut_links(world, workers, world.agents.keys() - workers)
    world.agents[min(workers)].worker.fail("peer", peer=max(workers))
    world.run_until(lambda: world.coordinator.membership.failed_links.links)
    status = world.wait_for_status(job_id, "running", world.get_status(job_id).step + 20)
    assert set(status.nodes) == workers and status.recovery_count == 1


def test_a_leaving_node_hands_over_to_a_node_that_it_reaches(monkeypatch):
    world = World(seed=1, node_count=6)
    checkpoint = Checkpoint(keep_steps=(1, 2))
    job_id = start_job(
        world, last_step=100_000, resources=Resources(max_nodes=2), checkpoint=checkpoint
    )
    workers = set(world.wait_for_status(job_id, "running", 3).nodes)
    cut_links(world, workers, sorted(world.agents.keys() - workers)[:-1])
    world.agents[min(workers)].worker.fail("peer", peer=max(workers))
    world.run_until(lambda: world.coordinator.membership.failed_links.links)
    targets = set()
    copy_chunks = Agent._copy_chunks

    def record_target(agent, *arguments):
        targets.add(agent.name)
        copy_chunks(agent, *arguments)

    monkeypatch.setattr(Agent, "_copy_chunks", record_target)
    world.agents[min(workers)].terminate()
    world.run_until(lambda: not world.agents[min(workers)].is_alive)
    assert targets - workers == {max(world.agents.keys() - workers)}


def test_a_job_takes_the_only_side_on_which_it_fits():
    world = World(seed=1, node_count=0)
    for name in ("a1", "a2", "b1", "b2", "b3"):
        node = build_node(name, rack=name[0])
        world.add_node(replace(node, memory_bytes=2**33) if name < "b" else node)
    job_id = start_job(world, last_step=100_000, resources=Resources(3, 3))
    cut_links(world, list_rack(world, "a"), list_rack(world, "b"))
    status = world.wait_for_status(job_id, "running", world.get_status(job_id).step + 5)
    assert set(status.nodes) == list_rack(world, "b")


def test_two_jobs_use_both_sides_of_a_failed_link():
    world = World(seed=1, node_count=4, rack_count=2)
    job_ids = [submit_job(world, "a", key, 100_000, resources=Resources(2, 2)) for key in "xy"]
    steps = [world.wait_for_status(job_id, "running", 3).step for job_id in job_ids]
    cut_links(world, list_rack(world, "rack0"), list_rack(world, "rack1"))
    for job_id, step in zip(job_ids, steps, strict=True):
        world.wait_for_status(job_id, "running", step + 10)
    assert {world.get_status(job_id).state for job_id in job_ids} == {"running"}


def test_a_handover_uses_the_direction_of_a_link_that_works(monkeypatch):
    world = World(seed=1, node_count=5)
    job_id = start_job(world, last_step=4, resources=Resources(max_nodes=2))
    holders = set(world.get_status(job_id).nodes)
    finish_job(world, job_id)
    unreachable_name, *others = sorted(world.agents.keys() - holders)
    links = cut_links(world, holders, [unreachable_name]) | set(itertools.product(holders, others))
    find_store = world.find_store
    monkeypatch.setattr(world, "find_store", lambda *link: link not in links and find_store(*link))
    membership = world.coordinator.membership
    membership.network_faults.append((tuple(sorted(holders)), ()))
    world.run_until(lambda: len(membership.failed_links.links) == len(links) + len(holders))
    for name in holders:
        world.agents[name].terminate()
    world.run_until(lambda: all(world.agents[name].has_handed_over for name in holders), 4)


def test_a_failed_copy_finds_the_failed_links_of_an_idle_cluster():
    world = World(seed=1, node_count=6)
    job_id = start_job(world, last_step=4, resources=Resources(max_nodes=2))
    holders = set(world.get_status(job_id).nodes)
    finish_job(world, job_id)
    cut_links(world, holders, sorted(world.agents.keys() - holders)[:-1])
    world.agents[min(holders)].terminate()
    world.run_until(lambda: world.coordinator.membership.describe_failed_links(), 15)


@pytest.mark.parametrize("seed", range(24))
def test_every_job_commits_under_random_failed_links(seed):
    LinkSchedule(seed).run()


@pytest.mark.parametrize("seed", range(12))
def test_every_job_commits_under_faults_of_links_controllers_and_witnesses(seed):
    ProgressSchedule(seed).run()


def test_a_plan_file_is_repaired_without_a_node_that_is_cut_off():
    world = World(seed=1, node_count=4)
    planning = api.Planning(plan=plan_job(describe_job(64, 1), describe_cluster(4), "data"))
    submission = api.Submission(api.Specification(build_job(100_000), planning), "key")
    machine = job_commands.submit_job(world.coordinator, submission, "a", Sizing(4, 4, 1000, 4.0))
    job_id = machine.record.job_id
    world.seeds[job_id] = machine.job.seed
    world.wait_for_status(job_id, "running", 3)
    cut_links(world, ["node3"], ["node0", "node1", "node2"])
    status = world.wait_for_status(job_id, "running", world.get_status(job_id).step + 5)
    assert status.nodes == ("node0", "node1", "node2")


def test_a_node_that_keeps_freezing_is_finally_tolerated():
    world = World(seed=1, node_count=3)
    world.slow_seconds = 6.0
    job_id = start_job(world, last_step=100_000, resources=Resources(min_nodes=3))
    step = world.get_status(job_id).step
    for _ in range(20):
        world.agents["node2"].frozen_until = world.queue.now + 4.5
        world.queue.run_for(7.0)
    assert world.get_status(job_id).step >= step + 3
    world.wait_for_status(job_id, "running", world.get_status(job_id).step + 1)
    seconds = world.coordinator.membership.get_silence_seconds("node2")
    assert seconds == world.timeouts.silence_seconds


def test_the_silence_of_an_idle_node_lengthens_no_timeout():
    world = World(seed=1, node_count=4)
    job_id = start_job(world, last_step=100_000, resources=Resources(max_nodes=2))
    name = min(world.agents.keys() - world.coordinator.jobs[job_id].run.nodes)
    world.agents[name].frozen_until = world.queue.now + 6.0
    world.run_until(lambda: name not in world.coordinator.membership.members)
    assert not world.coordinator.membership.silence_counts


@pytest.mark.parametrize(
    ("first_names", "second_names", "expected"),
    [
        ("abcd", "efgh", "rack 0 and rack 1"),
        ("ab", "efgh", "host h0 and rack 1"),
        ("a", "c", "a in rack 0 and c in rack 0"),
        ("abc", "e", "a with 2 more nodes in rack 0 and e in rack 1"),
    ],
)
def test_failed_links_are_named_by_the_largest_whole_group(first_names, second_names, expected):
    nodes = {n: build_node(n, f"h{i // 2}", str(i // 4)) for i, n in enumerate("abcdefgh")}
    links = FailedLinks()
    links.set_links(itertools.product(first_names, second_names))
    assert links.describe(nodes) == f"the network is down between {expected}"


@pytest.mark.parametrize(
    ("large_name", "expected"), [(None, [["c"], ["a", "b"]]), ("c", [["a", "b"], ["c"]])]
)
def test_the_side_with_less_memory_is_left_out_first(large_name, expected):
    nodes = [build_node(name) for name in "abcd"]
    nodes = [replace(n, memory_bytes=2**33) if n.name == large_name else n for n in nodes]
    links = FailedLinks()
    links.set_links([("a", "c"), ("c", "b")])
    assert links.list_exclusions(nodes, nodes) == expected
