"""Lasting faults of links, controllers and witnesses at once, under which every job must commit."""

from tests.support.simulation.events import require
from tests.support.simulation.link_schedule import COMMIT_SECONDS, LinkSchedule
from tests.support.simulation.liveness_schedule import isolate_controller, watch_pulse


class ProgressSchedule(LinkSchedule):
    """Adds faults that last to the failed links, and bounds each job's wait for its next commit."""

    def run(self):
        watch_pulse(self.world)
        self._watch_commits({})
        super().run()

    def inject_controller_isolation(self):
        isolate_controller(self.world)

    def inject_slow_witnesses(self):
        agents = list(self.world.agents.values())
        for agent in self.random.sample(agents, self.random.randint(1, len(agents))):
            agent.witness.fsync_seconds = self.random.choice([0.3, 0.7, 1.5, 2.5])

    def inject_host_reboot(self):
        """Stop the nodes of one host, perhaps with the controller, and restart them later."""
        host = self._choose_agent().node.host
        for agent in [item for item in self.world.agents.values() if item.node.host == host]:
            self._stop_node(agent, 20.0)
        if self.random.random() < 0.5:
            self.inject_controller_crash()

    def _cut_links(self, hub):
        super()._cut_links(hub)
        for inject in (
            self.inject_controller_isolation,
            self.inject_slow_witnesses,
            self.inject_host_reboot,
        ):
            if self.random.random() < 0.4:
                self.queue.schedule(self.queue.draw_delay(2.0), inject)

    def _watch_commits(self, commits):
        """`commits` has each job's last step, and the time at which that was first seen."""
        for job_id, record in self.world.checker.records.items():
            if commits.setdefault(job_id, (record.step, self.queue.now))[0] != record.step:
                commits[job_id] = (record.step, self.queue.now)
            is_overdue = self.queue.now - commits[job_id][1] > COMMIT_SECONDS
            problem = f"hang: job {job_id} is {record.state} at step {record.step}: {record.reason}"
            require(record.state == "finished" or not is_overdue, problem)
        self.queue.schedule(5.0, self._watch_commits, commits)
