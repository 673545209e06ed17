"""Jobs are routed around a slow CPU, disk, link or rack uplink, and return when it recovers."""

from statistics import fmean

import pytest
from msgspec.structs import replace

from soapstone.controller import commands
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.planning.node_choice import list_clusters
from soapstone.controller.stragglers.probes import LINK_PROBE_SECONDS
from soapstone.controller.stragglers.search_timers import LONG_SEARCH_SECONDS
from soapstone.controller.stragglers.slow_resources import collect_slow_resources
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.messages import StepWork
from soapstone.protocol.ranges import build_ranges
from tests.simulation import training
from tests.simulation.world import World

HOST_COUNT = 12
STEP_SECONDS = 16.0
OVERHEAD_SECONDS = 1.4
"""The simulated delays of a step on healthy nodes, with the storing of a first step."""

SLOWDOWNS = {
    "cpu": ("node3", 0.1, 1, 11),
    "disk": ("node3", 3 / 500, 1, 12),
    "link": ("node3", 0.1, 2, 11),
    "uplink": ("rack1", 0.1, 2, 6),
    "uplink of three": ("rack1", 0.1, 3, 8),
}
"""The slowed node or rack, its speed, the number of racks and the nodes that remain useful."""


class Scenario:
    """A job whose planner divides the work evenly. A long search predicts `long_search_ratio`."""

    def __init__(self, monkeypatch, seed, rack_count=1, node_count=HOST_COUNT, last_step=10_000):
        self.world = World(seed, node_count, rack_count=rack_count)
        self.world.hardware.work_seconds = STEP_SECONDS * node_count
        self.world.plan_seconds = 2.0
        self.speeds = self.world.hardware.speeds
        self.long_search_ratio = 1.0
        self.search_budgets = []
        self._plan_job = training.plan_job
        monkeypatch.setattr(training, "plan_job", self._plan_evenly)
        self.submit_job("first", last_step)

    def submit_job(self, key, last_step=10_000):
        self.job_id = self.world.submit_job(training.build_job(last_step), key)
        self._step = 0

    def cancel_job(self):
        self.world.run_command(commands.cancel_job, self.job_id)

    def run_steps(self, count):
        """Return the history rows of the next `count` steps."""
        self._step += count
        self.world.wait_for_status(self.job_id, min_step=self._step, seconds=200 * count)
        return Metadata(self.world.store).read_history(self.job_id, self._step - count, count)

    def find_slow_resources(self):
        membership = self.world.coordinator.membership
        return collect_slow_resources(membership.speeds.get_recent_speeds(membership.members))

    def count_cross_rack_copies(self):
        known = self.world.coordinator.membership.known
        partners = self.world.coordinator.jobs[self.job_id].run.partners
        return sum(known[owner].rack != known[holder].rack for owner, holder in partners.items())

    def _plan_evenly(self, request, generator, *options):
        nodes = list_clusters(request.cluster, request.speeds)[0].nodes
        names = tuple(node.name for node in nodes)
        indices = [index for index, node in enumerate(nodes) if node.disk_bytes]
        owners = [indices[chunk % len(indices)] for chunk in range(training.CHUNK_COUNT)]
        seconds = STEP_SECONDS * len(self.world.agents) / len(nodes)
        is_long = request.search_seconds in LONG_SEARCH_SECONDS
        if is_long:
            self.search_budgets.append(request.search_seconds)
        return replace(
            self._plan_job(request, generator, *options),
            plan=compress_value((names, owners)),
            nodes=names,
            node_count=len(names),
            owned_chunks=tuple(
                build_ranges(chunk for chunk, owner in enumerate(owners) if owner == index)
                for index in range(len(names))
            ),
            step_seconds=seconds * (self.long_search_ratio if is_long else 1),
            running_step_seconds=None,
        )


def count_restarts(rows):
    return len({row.generation for row in rows}) - 1


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("case", SLOWDOWNS)
def test_a_slow_resource_costs_two_steps_and_one_restart_and_is_used_again(monkeypatch, case, seed):
    resource = case.split()[0]
    name, speed, rack_count, useful_count = SLOWDOWNS[case]
    scenario = Scenario(monkeypatch, seed, rack_count)
    before = scenario.run_steps(3)
    scenario.speeds[resource, name] = speed
    slowed = scenario.run_steps(6)  # The first of these has begun at its normal speed.
    healthy_seconds = STEP_SECONDS * HOST_COUNT / useful_count
    assert max(row.step_seconds for row in slowed[2:]) < healthy_seconds + OVERHEAD_SECONDS
    assert slowed[-1].committed_at - before[-1].committed_at < 8.5 * healthy_seconds
    assert count_restarts(before + slowed) == 1
    known = scenario.world.coordinator.membership.known
    is_shared = (resource, rack_count) == ("uplink", 2)
    affected = [n.name for n in known.values() if is_shared or name in (n.name, n.rack)]
    assert scenario.find_slow_resources() == {(node, resource) for node in affected}
    assert scenario.count_cross_rack_copies() == (useful_count if rack_count > 1 else 0)

    scenario.speeds.clear()
    recovered = scenario.run_steps(4)
    assert max(row.step_seconds for row in recovered[2:]) < STEP_SECONDS + OVERHEAD_SECONDS
    assert count_restarts(slowed[-1:] + recovered) == 1
    assert not scenario.find_slow_resources()
    assert scenario.count_cross_rack_copies() == (HOST_COUNT if rack_count > 1 else 0)


@pytest.mark.parametrize("case", ["cpu", "link", "uplink"])
@pytest.mark.parametrize("has_recovered", [False, True])
def test_the_next_job_is_planned_from_new_measurements(monkeypatch, case, has_recovered):
    name, speed, rack_count, useful_count = SLOWDOWNS[case]
    scenario = Scenario(monkeypatch, 0, rack_count)
    scenario.speeds[case, name] = speed
    assert scenario.run_steps(2)[-1].node_count == useful_count
    scenario.cancel_job()
    if has_recovered:
        scenario.speeds.clear()
    scenario.submit_job("second")
    rows = scenario.run_steps(2)
    assert {row.node_count for row in rows} == {HOST_COUNT if has_recovered else useful_count}
    assert count_restarts(rows) == 0


def test_a_new_controller_goes_on_avoiding_a_slow_link_until_it_recovers(monkeypatch):
    scenario = Scenario(monkeypatch, 0, node_count=4)
    scenario.speeds["link", "node3"] = 0.1
    scenario.run_steps(2)
    scenario.world.controllers[0].kill()
    assert {row.node_count for row in scenario.run_steps(4)} == {3}
    scenario.speeds.clear()
    assert scenario.run_steps(3)[-1].node_count == 4


def test_a_job_returns_to_a_repaired_plan_with_one_restart(monkeypatch):
    scenario = Scenario(monkeypatch, 0, node_count=5)
    scenario.run_steps(1)
    scenario.world.agents["node4"].kill()
    scenario.run_steps(2)
    scenario.speeds["link", "node3"] = 0.1
    slowed = scenario.run_steps(3)
    scenario.speeds.clear()
    recovered = scenario.run_steps(4)
    assert (slowed[-1].node_count, recovered[-1].node_count) == (3, 4)
    assert count_restarts(slowed[-1:] + recovered) == 1


def test_slow_cores_are_blamed_for_their_disk_probe_without_any_reported_work(monkeypatch):
    scenario = Scenario(monkeypatch, 0, node_count=4)
    scenario.world.work = dict.fromkeys(scenario.world.agents, StepWork())
    scenario.speeds["cpu", "node3"] = scenario.speeds["disk", "node3"] = 0.1
    assert scenario.run_steps(1)[0].node_count == 3
    assert scenario.find_slow_resources() == {("node3", "cpu")}


def test_old_figures_are_measured_again_before_a_first_plan(monkeypatch):
    scenario = Scenario(monkeypatch, 0, node_count=4, last_step=1)
    scenario.run_steps(1)
    membership = scenario.world.coordinator.membership
    membership.set_profile(replace(membership.known["node1"], disk_write_mb_s=3.0))
    scenario.speeds["link", "node3"] = 0.1
    scenario.world.queue.run_for(600)
    scenario.submit_job("second")
    status = scenario.world.wait_for_status(scenario.job_id, "running")
    assert "node3" not in status.nodes
    assert membership.known["node1"].disk_write_mb_s > 300


def test_a_link_that_keeps_changing_causes_ever_fewer_restarts(monkeypatch):
    scenario = Scenario(monkeypatch, 0, node_count=4)
    rows = []
    for speed in [0.1, 1.0] * 8:
        scenario.speeds["link", "node3"] = speed
        rows += scenario.run_steps(4)
    assert 3 <= count_restarts(rows) <= 7


def test_a_cpu_that_keeps_changing_causes_ever_fewer_restarts(monkeypatch):
    scenario = Scenario(monkeypatch, 0, node_count=4)
    rows = []
    while (now := scenario.world.queue.now) < 20_000:
        scenario.speeds["cpu", "node2"] = 0.1 if now // 200 % 2 else 1.0
        rows += scenario.run_steps(1)
    assert 2 <= count_restarts(rows) <= 24  # The speed changes 100 times.


def test_jitter_and_a_common_slowdown_cause_no_restart_and_few_pauses(monkeypatch):
    scenario = Scenario(monkeypatch, 0, node_count=4)
    world = scenario.world
    rows = []
    for step in range(60):
        for name in world.agents:
            jitter = world.queue.random.uniform(0.8, 1.2)
            scenario.speeds["cpu", name] = jitter * (1.0 if step < 30 else 0.6)
        rows += scenario.run_steps(1)
    assert count_restarts(rows) == 0
    paused_seconds = LINK_PROBE_SECONDS * world.hardware.pause_count / len(world.agents)
    assert 0 < paused_seconds < 0.01 * world.queue.now


@pytest.mark.parametrize(
    ("predicted_ratio", "real_ratio", "restart_count"),
    [(1.0, 1.0, 0), (0.9, 0.9, 1), (0.9, 1.2, 2)],
)
def test_a_long_job_keeps_the_plan_of_a_long_search_only_if_it_is_faster(
    monkeypatch, predicted_ratio, real_ratio, restart_count
):
    scenario = Scenario(monkeypatch, 0, node_count=2)
    scenario.long_search_ratio = predicted_ratio
    plans = scenario.world.coordinator.jobs[scenario.job_id].plans
    rows = []
    for _ in range(40):
        rows += scenario.run_steps(1)
        ratio = real_ratio if plans.current.outline.step_seconds < STEP_SECONDS else 1.0
        scenario.world.hardware.work_seconds = 2 * STEP_SECONDS * ratio
    assert (scenario.search_budgets, count_restarts(rows)) == ([60.0], restart_count)
    assert fmean(row.step_seconds for row in rows[-5:]) < 1.05 * STEP_SECONDS * min(1, real_ratio)


def test_a_short_job_gets_no_long_search(monkeypatch):
    scenario = Scenario(monkeypatch, 0, node_count=2, last_step=100)
    scenario.run_steps(30)
    assert scenario.search_budgets == []
