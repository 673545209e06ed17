"""Random links between nodes fail for good, and every job that has a place to run must finish."""

import itertools

from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.events import require
from tests.support.simulation.schedules import ProcessFaults
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World

COMMIT_SECONDS = 600.0


class LinkSchedule(ProcessFaults):
    """Cuts links between nodes, hosts and racks while nodes and controllers restart.

    All nodes keep reaching the controllers, and one random node keeps all its links, so every job
    can load its step somewhere. No operator acts.
    """

    def __init__(self, seed):
        super().__init__(
            World(seed, 4 + seed % 17, nodes_per_host=1 + seed % 2, rack_count=1 + seed % 5)
        )

    def run(self):
        world = self.world
        job_ids = [self._submit_job(index) for index in range(self.random.randint(1, 3))]
        hub = self._choose_agent().name
        for _ in range(self.random.randint(1, 4)):
            self.queue.run_for(self.queue.draw_delay(4.0))
            self._cut_links(hub)
            other_faults = (self.inject_node_crash, self.inject_node_termination)
            self.random.choice([*other_faults, self.inject_controller_crash, lambda: None])()
        records = world.checker.records

        def count_steps():
            return sum(records[job_id].step for job_id in job_ids if job_id in records)

        while not all(
            job_id in records and records[job_id].state == "finished" for job_id in job_ids
        ):
            step_count = count_steps()
            world.run_until(lambda n=step_count: count_steps() > n, COMMIT_SECONDS, "no commit")
        for job_id in job_ids:
            world.checker.check_history(job_id)
        world.run_until(world.find_current_controller)
        failed_links = world.find_current_controller().coordinator.membership.failed_links.links
        is_reachable = world.network.is_reachable
        require(not any(is_reachable(*link) for link in failed_links), "a working link is failed")
        world.close()

    def _submit_job(self, index):
        job = build_job(
            last_step=self.random.randint(20, 40),
            seed=index,
            checkpoint=Checkpoint(keep_every=5, keep_latest=2),
            resources=Resources(max_nodes=self.random.choice([None, None, 1, 2, 5])),
        )
        job_id = self.world.submit_job(job, f"key{index}")
        self.world.run_until(lambda: job_id in self.world.checker.records)
        return job_id

    def _cut_links(self, hub):
        nodes = [agent.node for name, agent in self.world.agents.items() if name != hub]
        sides = []
        for _ in range(2):
            level = self.random.choice(["name", "host", "rack"])
            label = getattr(self.random.choice(nodes), level)
            sides.append([node for node in nodes if getattr(node, level) == label])
        self.world.network.blocked.update(
            (first.name, second.name)
            for first, second in itertools.product(*sides)
            if first.host != second.host
        )
