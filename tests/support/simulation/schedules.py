"""Random schedules of faults and commands, after which every job must finish correctly."""

import contextlib
from collections import Counter

from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.controller.commands.recomputation_commands import rebuild_job
from soapstone.protocol import api
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.disk import CORRUPT
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World

FAULT_SECONDS = 20.0
FINISH_SECONDS = 300.0


class ProcessFaults:
    """The faults of `world` that lose no stored data."""

    def __init__(self, world):
        self.world = world
        self.queue = world.queue
        self.random = world.queue.random
        self._terminated_agents = []

    def inject_node_crash(self):
        self._stop_node(self._choose_agent(), 3.0)

    def inject_node_termination(self):
        agent = self._choose_agent()
        grace_seconds = self.queue.draw_delay(4.0)
        self._terminated_agents.append(agent)
        agent.schedule(0.0, agent.terminate, grace_seconds)
        self.queue.schedule(grace_seconds + 0.1, self._revive_leaving_node, agent)

    def inject_power_loss(self):
        for process in [*self.world.agents.values(), *self.world.controllers]:
            process.kill(is_silent=True)
        for name in self.world.agents:
            self.queue.schedule(self.queue.draw_delay(2.0), self._revive_node, name)

    def inject_node_freeze(self):
        self._choose_agent().frozen_until = self.queue.now + self.queue.draw_delay(3.0)

    def inject_worker_crash(self):
        agent = self._choose_agent()
        if agent.worker is not None:
            agent.worker.fail("crash")
            agent.kill_worker()

    def inject_worker_freeze(self):
        if (worker := self._choose_agent().worker) is not None:
            worker.freeze(self.queue.draw_delay(5.0))

    def inject_disk_failure(self):
        disk = self._choose_agent().store.disk
        disk.is_failing = True
        self.queue.schedule(self.queue.draw_delay(4.0), setattr, disk, "is_failing", False)

    def inject_partition(self):
        names = [*self.world.agents, *(item.name for item in self.world.controllers)]
        side = self.random.sample(names, self.random.randint(1, 2))
        links = {(first, second) for first in side for second in names if second not in side}
        reverse = {(second, first) for first, second in links}
        links = self.random.choice([links, reverse, links | reverse])
        self.world.network.blocked |= links
        self.queue.schedule(
            self.queue.draw_delay(4.0), self.world.network.blocked.difference_update, links
        )

    def inject_controller_crash(self):
        if self.world.controllers:
            self.world.controllers[-1].kill(is_silent=self.random.random() < 0.5)

    def inject_controller_freeze(self):
        if self.world.controllers:
            self.world.controllers[-1].frozen_until = self.queue.now + self.queue.draw_delay(6.0)

    def inject_stale_controller(self):
        """The controller freezes, and its pulse does not tell it that it has been deposed."""
        if self.world.controllers:
            controller = self.world.controllers[-1]
            controller.frozen_until = self.queue.now + self.random.uniform(4, 8)
            controller.pulse_resumes_at = controller.frozen_until + self.queue.draw_delay(4.0)

    def inject_takeover(self):
        self.world.start_controller()

    def _choose_agent(self):
        return self.random.choice(list(self.world.agents.values()))

    def _heal_faults(self):
        world = self.world
        world.network.anomaly_rate = world.store.timeout_rate = 0.0
        world.network.blocked.clear()
        for agent in self._terminated_agents:
            self._revive_leaving_node(agent)
        for name, agent in world.agents.items():
            agent.store.disk.is_failing = False
            self._revive_node(name)

    def _revive_node(self, name):
        if not self.world.agents[name].is_alive:
            self.world.restart_node(name)

    def _revive_leaving_node(self, agent):
        if self.world.agents[agent.name] is agent:
            self.world.restart_node(agent.name)

    def _stop_node(self, agent, mean_seconds):
        agent.kill(is_silent=self.random.random() < 0.5)
        self.queue.schedule(self.queue.draw_delay(mean_seconds), self._revive_node, agent.name)


class Schedule(ProcessFaults):
    """Every choice comes from the seed. Only some schedules may destroy all copies of a chunk."""

    def __init__(self, seed, snapshot_interval=1):
        super().__init__(self._build_world(seed, snapshot_interval))
        self.may_lose_chunks = self.random.random() < 0.2
        self.fault_counts = Counter()
        self._old_disks = {}
        self._job_ids = []

    def run(self):
        world = self.world
        self._submit_jobs()
        world.network.anomaly_rate = self.random.choice([0.0, 0.0, 0.002, 0.02])
        world.store.timeout_rate = self.random.choice([0.0, 0.05, 0.3])
        world.plan_seconds = self.random.choice([0.0, 0.0, 0.0, 1.5])
        mean_gap = self._draw_mean_gap()
        faults = self._list_faults()
        deadline = self.queue.now + FAULT_SECONDS
        while self.queue.now < deadline:
            self.queue.run_for(self.queue.draw_delay(mean_gap))
            fault = self.random.choice(faults)
            self.fault_counts[fault.__name__] += 1
            fault()
        deadline = self.queue.now + FINISH_SECONDS
        self._heal_faults()
        world.run_until(self._finish_jobs, deadline - self.queue.now, "the jobs did not finish")
        for job_id in self._job_ids:
            world.checker.check_history(job_id)
        self._check_replication()
        if not self.may_lose_chunks:
            world.run_until(self._has_last_backups, FINISH_SECONDS, "a backup was not written")
        world.close()

    def inject_empty_disk(self):
        if (agent := self._choose_expendable_agent()) is not None:
            self.world.restart_node(agent.name, is_wiped=True)

    def inject_old_disk(self):
        """The first choice of a node copies its disk, and the next one goes back to that copy."""
        if (agent := self._choose_expendable_agent()) is None:
            return
        if agent.name in self._old_disks:
            self.world.restart_node(agent.name, self._old_disks.pop(agent.name))
        for name, other in self.world.agents.items():
            self._old_disks.setdefault(name, other.store.disk.copy())

    def inject_corruption(self):
        if (agent := self._choose_expendable_agent()) is not None:
            for segments in agent.store.disk.segments.values():
                for values in segments.values():
                    values[self.random.choice(sorted(values))] = CORRUPT

    def inject_scrub(self):
        agent = self._choose_agent()
        agent.schedule(0.0, agent.store.scrub)

    def inject_pin(self):
        name = self.random.choice("ab")
        lifetime = self.random.choice([None, 3.0])
        self._send_command(job_commands.pin_step, name, api.PinRequest(None, lifetime))

    def inject_unpin(self):
        self._send_command(job_commands.unpin_step, self.random.choice("ab"))

    def inject_update(self):
        def rename_job(machine):
            job = replace(machine.job, name=f"name{next(self.world.sequence)}")
            job_commands.update_job(machine, replace(machine.specification, job=job))

        self._send_command(rename_job)

    def inject_pause(self):
        self._send_command(self.random.choice([job_commands.pause_job, job_commands.cancel_job]))
        self.queue.schedule(self.queue.draw_delay(1.0), self._send_command, job_commands.resume_job)

    def _build_world(self, seed, snapshot_interval):
        return World(
            seed,
            node_count=3 + seed % 5,
            nodes_per_host=1 + seed % 2,
            rack_count=1 + seed % 3,
            snapshot_interval=snapshot_interval,
        )

    def _submit_jobs(self):
        job_count = self.random.choice([1, 1, 2])
        # Kept and backed-up steps are full snapshots, so long chains need them further apart.
        scale = 1 if self.world.snapshot_interval == 1 else self.random.choice([1, 3])
        for index in range(job_count):
            job = build_job(
                last_step=self.random.randint(4, 20) // job_count,
                seed=index,
                checkpoint=Checkpoint(
                    keep_every=3 * scale, keep_latest=2, backup_url="url", backup_every=4 * scale
                ),
                resources=Resources(max_nodes=self.random.choice([None, 1, 2, 3])),
            )
            self._job_ids.append(self.world.submit_job(job, f"key{index}"))
        self.world.run_until(lambda: len(self.world.checker.records) == job_count)

    def _draw_mean_gap(self):
        return self.random.choice([0.5, 1.5, 4.0])

    def _list_faults(self):
        return [getattr(self, name) for name in dir(self) if name.startswith("inject_")]

    def _choose_expendable_agent(self):
        agent = self._choose_agent()
        is_allowed = self.may_lose_chunks or self.world.checker.is_disk_redundant(agent.name)
        return agent if is_allowed else None

    def _send_command(self, command, *arguments, job_id=None):
        """Send a command to any controller that believes that it is active."""
        if controllers := self.world.list_serving_controllers():
            controller = self.random.choice(controllers)
            with contextlib.suppress(InputError):
                job_id = job_id or self.random.choice(self._job_ids)
                machine = job_commands.find_job(controller.coordinator, job_id)
                if machine.specifications.load_file_list():  # The API waits for this.
                    command(machine, *arguments)

    def _finish_jobs(self):
        """Undo the users' pauses, rebuild the lost steps, and return whether all is done."""
        checker = self.world.checker
        records = [checker.records[job_id] for job_id in self._job_ids]
        for record in records:
            if record.is_held or record.state == "cancelled":
                self._send_command(job_commands.resume_job, job_id=record.job_id)
            elif self.may_lose_chunks and record.state == "paused" and record.latest:
                key = record.latest.checkpoint.key
                if checker.count_copies(record.job_id, key) == 0:
                    self._send_command(rebuild_job, job_id=record.job_id)
        return all(record.state == "finished" for record in records)

    def _has_last_backups(self):
        return all(
            self.world.backups.get(f"url/{job_id}/step-{record.step}")
            == record.latest.checkpoint.row.digest
            for job_id, record in self.world.checker.records.items()
        )

    def _check_replication(self):
        world, checker = self.world, self.world.checker
        world.renew_sessions()
        for agent in world.agents.values():
            agent.schedule(0.0, agent.store.scrub)

        def is_replicated():
            counts = [
                checker.count_copies(job_id, stored.checkpoint.key)
                for job_id, record in checker.records.items()
                for stored in record.list_checkpoints()
            ]
            return all(count >= 2 or (count == 0 and self.may_lose_chunks) for count in counts)

        world.run_until(is_replicated, FINISH_SECONDS, "two copies were not restored")


class ChurnSchedule(Schedule):
    """Faults of nodes about once a step, so that most of them strike a recovery."""

    FAULT_KINDS = ("node_crash", "node_freeze", "worker_crash", "worker_freeze", "partition")

    def _list_faults(self):
        faults = [getattr(self, f"inject_{kind}") for kind in self.FAULT_KINDS]
        return [*faults, self.break_connection, self.break_connection]

    def _draw_mean_gap(self):
        return self.random.choice([0.2, 0.5, 1.0])

    def break_connection(self):
        first, second = self.random.sample(list(self.world.agents.values())[:3], 2)
        if first.worker is not None:
            first.worker.fail("peer", peer=second.name)
