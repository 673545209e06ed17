"""Random schedules in which nodes leave and copies are deleted, but no fault damages a disk."""

from functools import partial
from itertools import combinations

from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.controller.commands.reservations import set_drained
from soapstone.controller.replication.pairs import list_kept_steps
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.events import require
from tests.support.simulation.holders import list_host_sets
from tests.support.simulation.schedules import FINISH_SECONDS, Schedule
from tests.support.simulation.stored_steps import list_holders
from tests.support.simulation.training import CHUNK_COUNT, build_job
from tests.support.simulation.world import World, build_node


class DepartureSchedule(Schedule):
    """A node that has handed over to another host returns with an empty disk."""

    FAULT_KINDS = (
        "group_termination",
        "group_termination",
        "drain",
        "slow_fences",
        "slow_discards",
        "node_crash",
        "keeper_crash",
        "controller_crash",
        "retention_update",
    )

    def __init__(self, seed, snapshot_interval=1):
        super().__init__(seed, snapshot_interval)
        self.may_lose_chunks = False
        self.world.checker.has_intact_disks = True
        self._crashed_agents = []
        self._is_healed = False

    def inject_group_termination(self):
        agents = [
            item for item in self.world.agents.values() if item not in self._terminated_agents
        ]
        for agent in self.random.sample(agents, self.random.randint(0, len(agents))):
            agent.schedule(self.random.choice([0.0, self.queue.draw_delay(0.3)]), agent.terminate)
            self._terminated_agents.append(agent)
            self.queue.schedule(1.0, self._watch_departure, agent)
        if self.random.random() < 0.3:
            self.queue.schedule(self.queue.draw_delay(0.5), self.inject_controller_crash)

    def inject_drain(self):
        name = self._choose_agent().name
        if (controller := self.world.find_current_controller()) is not None:
            membership = controller.coordinator.membership
            if name in membership.members:
                set_drained(controller.coordinator, [name], name not in membership.drained)

    def inject_slow_fences(self):
        for agent in self.world.agents.values():
            agent.fence_seconds = self.random.choice([0.0, 0.0, self.queue.draw_delay(2.0)])

    def inject_slow_discards(self):
        for agent in self.world.agents.values():
            agent.discard_seconds = self.queue.draw_delay(4.0)

    def inject_keeper_crash(self):
        """Stop the nodes that the next slow deletion relies on."""
        controller = self.world.find_current_controller()
        machines = controller.coordinator.jobs.values() if controller else ()
        discards = (item for job in machines for item in job.replicas.survey.discards.values())
        if keepers := next((item.keepers.stores for item in discards if item.keepers), None):
            for name in keepers:
                self._stop_node(self.world.agents[name], 6.0)
        elif not self._is_healed:
            self.queue.schedule(0.5, self.inject_keeper_crash)

    def inject_retention_update(self):
        """The loss of both holders of a chunk may leave only an older step complete."""
        job_id = self.random.choice(self._job_ids)
        record = self.world.checker.records.get(job_id)
        if record and record.latest and self.random.random() < 0.7:
            for name in list_holders(self.world, job_id, self.random.randrange(CHUNK_COUNT)):
                self._stop_node(self.world.agents[name], 6.0)
        update = partial(self._send_command, self._pause_and_update, job_id=job_id)
        self.queue.schedule(self.queue.draw_delay(0.5), update)
        self.queue.schedule(self.queue.draw_delay(2.0), self._send_command, job_commands.resume_job)

    def _pause_and_update(self, machine):
        """Lower `keep_latest` for a moment, while the new generation's survey is empty."""
        if machine.is_active:
            job_commands.pause_job(machine)
        had_complete_step = self._has_complete_step(machine)
        for count in (self.random.randint(0, 2), 3):
            job = replace(
                machine.job, checkpoint=replace(machine.job.checkpoint, keep_latest=count)
            )
            job_commands.update_job(machine, replace(machine.specification, job=job))
        is_kept = self._has_complete_step(machine) or not had_complete_step
        require(is_kept, "retention: an update released the only complete step")

    def _has_complete_step(self, machine):
        members = machine.context.membership.members
        disks = [self.world.agents[name].store.disk for name in members]
        job_id = machine.record.job_id
        keys = (stored.checkpoint.key for stored in machine.record.list_checkpoints())
        return any(
            len(set().union(*(disk.list_valid_chunks(job_id, key) for disk in disks)))
            == CHUNK_COUNT
            for key in keys
        )

    def _stop_node(self, agent, mean_seconds):
        self._crashed_agents.append(agent)
        super()._stop_node(agent, mean_seconds)

    def _watch_departure(self, agent):
        if self.world.agents[agent.name] is not agent:
            return
        if agent.is_alive:
            self.queue.schedule(1.0, self._watch_departure, agent)
            return
        is_explained = (
            agent.has_handed_over or not agent.is_leaving or agent in self._crashed_agents
        )
        require(is_explained, f"handover: node {agent.name} exited before it had handed over")
        is_wiped = agent.has_handed_over and self.world.checker.is_disk_redundant(agent.name)
        self.fault_counts["wiped_disk"] += is_wiped
        self.world.restart_node(agent.name, is_wiped=is_wiped)

    def _build_world(self, seed, snapshot_interval):
        world = World(seed, node_count=0, snapshot_interval=snapshot_interval)
        for host in range(3 + seed % 4):
            rack = f"rack{world.queue.random.randint(0, seed % 3) if host < 2 else 0}"
            for index in range(world.queue.random.choice([1, 1, 1, 2])):
                world.add_node(build_node(f"node{host}-{index}", f"host{host}", rack))
        return world

    def _submit_jobs(self):
        """A short job ends early, so that its steps are handed over and trimmed too."""
        for index, last_step in enumerate((3, self.random.randint(8, 20))):
            job = build_job(
                last_step,
                seed=index,
                checkpoint=Checkpoint(keep_every=1 + index, keep_latest=3),
                resources=Resources(max_nodes=self.random.choice([None, 2, 4])),
            )
            self._job_ids.append(self.world.submit_job(job, f"key{index}"))
        self.queue.run_for(self.random.uniform(4, 12))

    def _list_faults(self):
        self.world.network.anomaly_rate = 0.0  # A lost report would hide a copy or its deletion.
        return [getattr(self, f"inject_{kind}") for kind in self.FAULT_KINDS]

    def _heal_faults(self):
        world = self.world
        self._is_healed = True
        world.store.timeout_rate = 0.0
        for agent in world.agents.values():
            agent.fence_seconds = agent.discard_seconds = 0.0

        def have_left():
            for name, agent in world.agents.items():
                if agent not in self._terminated_agents:
                    self._revive_node(name)
            return not any(agent.is_leaving for agent in world.agents.values())

        self.queue.run_for(3)
        world.run_until(have_left, FINISH_SECONDS, "a handover did not end")
        super()._heal_faults()

    def _finish_jobs(self):
        controller = self.world.find_current_controller()
        if controller is None:
            return False
        if drained := controller.coordinator.queue.registry.drained_nodes:
            set_drained(controller.coordinator, drained, False)
        return super()._finish_jobs() and not controller.stored_registry.drained_nodes

    def _has_last_backups(self):
        return True

    def _check_replication(self):
        super()._check_replication()
        self.world.run_until(self._tolerates_two_losses, FINISH_SECONDS, "kept steps share a pair")

    def _tolerates_two_losses(self):
        """Return whether any two lost hosts of four or more leave a recent kept step complete."""
        hosts = {agent.node.host for agent in self.world.agents.values()}
        for job_id, record in self.world.checker.records.items():
            kept = [set(list_host_sets(self.world, job_id, s)) for s in list_kept_steps(record)[:2]]
            pairs = map(frozenset, combinations(hosts, 2))
            if len(hosts) >= 4 and len(kept) == 2 and (kept[0] & kept[1]).intersection(pairs):
                return False
        return True
