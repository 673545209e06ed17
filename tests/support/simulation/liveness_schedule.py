"""Bursts of faults that no operator repairs, after each of which the log must release a write.

It must if two hosts of the last released witness set run with their replicas. Only the true state
of the machines and of the metadata store decides that, and never the controller.
"""

from collections import Counter
from functools import partial

from soapstone.controller.commands.reservations import set_drained
from soapstone.controller.log.stored_log import read_head
from soapstone.controller.log.takeover import has_enough_witnesses
from soapstone.controller.metadata.store import Transaction
from tests.support.simulation.events import require
from tests.support.simulation.restore_schedule import run_and_close
from tests.support.simulation.world import World, build_node

BURST_COUNT = 6
MAX_RELEASE_SECONDS = 30.0
WRITE_INTERVAL_SECONDS = 0.1
MAX_NODE_COUNT = 9


def run_schedule(seed, _monkeypatch=None):
    """Return the counts of events."""
    return run_and_close(LivenessSchedule(seed), f"liveness_schedule.run_schedule({seed})")


def watch_pulse(world, blocked_count=0):
    """Take over as a standby does that has sessions with all running nodes."""
    head = read_head(world.store)
    agents = [agent for agent in world.agents.values() if agent.is_alive]
    is_blocked = has_enough_witnesses(head, [a.witness.build_hello() for a in agents]) and any(
        not has_enough_witnesses(head, controller.driver.list_hellos())
        for controller in world.controllers[-1:]
    )
    if is_blocked and blocked_count > world.timeouts.silence_seconds:
        world.start_controller()
        is_blocked = False
    world.queue.schedule(1.0, watch_pulse, world, blocked_count + 1 if is_blocked else 0)


def isolate_controller(world):
    """Cut the last controller off from all nodes or all but one. It still reaches the store."""
    names = list(world.agents)
    names = world.queue.random.sample(names, len(names) - world.queue.random.randint(0, 1))
    for controller in world.controllers[-1:]:
        world.network.blocked |= {(controller.name, name) for name in names}


class LivenessSchedule:
    """Every choice comes from the seed. Each schedule uses a random subset of the faults."""

    def __init__(self, seed):
        nodes_per_host = 1 + seed % 2
        host_count = 2 + seed // 2 % (6 // nodes_per_host)
        self.world = World(seed, host_count * nodes_per_host, nodes_per_host, 1 + seed % 7 % 3)
        self.queue = self.world.queue
        self.random = self.queue.random
        self.counts = Counter()
        self.actions = []
        self._released_submission_at = 0.0
        self._writing_controllers = set()
        self._has_drained = False

    def run(self):
        world = self.world
        world.run_until(lambda: world.checker.log.is_intact() if self._get_released() else False)
        self.queue.run_for(3)
        self._submit_write()
        watch_pulse(world)
        all_faults = [name for name in dir(self) if name.startswith("inject_")]
        faults = [name for name in all_faults if self.random.random() < 0.5] or all_faults
        for _ in range(BURST_COUNT):
            for _ in range(self.random.randint(1, 3)):
                name = self.random.choice([*faults, "restart_stopped_node"])
                self.counts[name] += 1
                self.actions.append((round(self.queue.now, 2), name, getattr(self, name)()))
                self.queue.run_for(self.queue.draw_delay(self.random.choice([0.03, 0.5, 4.0])))
            self._check_release()

    def restart_stopped_node(self):
        if names := [name for name, agent in self.world.agents.items() if not agent.is_alive]:
            self.world.restart_node(name := self.random.choice(names))
            return name
        return None

    def inject_node_crash(self):
        agent = self._choose_agent()
        agent.kill(is_silent=self.random.random() < 0.5)
        return agent.name

    def inject_host_reboot(self):
        """Stop the nodes of a host, with or without SIGTERM, and restart only some of them."""
        host = self._choose_agent().node.host
        grace_seconds = self.random.choice([0.0, self.queue.draw_delay(3.0)])
        for agent in [item for item in self.world.agents.values() if item.node.host == host]:
            if grace_seconds:
                agent.schedule(0.0, agent.terminate, grace_seconds)
            self.queue.schedule(grace_seconds, agent.kill, self.random.random() < 0.5)
            if self.random.random() < 0.7:
                delay_seconds = grace_seconds + self.random.uniform(0.1, 8.0)
                self.queue.schedule(delay_seconds, self.world.restart_node, agent.name)
        return host

    def inject_termination_of_all(self):
        """Send SIGTERM to all nodes at about the same time, and restart all but one."""
        agents = list(self.world.agents.values())
        for agent in agents:
            agent.schedule(self.queue.draw_delay(0.2), agent.terminate, 4.0)
        for agent in self.random.sample(agents, len(agents) - 1):
            self.queue.schedule(self.random.uniform(6, 9), self.world.restart_node, agent.name)

    def inject_slow_witness(self):
        agent = self._choose_agent()
        agent.witness.fsync_seconds = self.random.choice([0.3, 0.7, 1.5, 2.5])
        return agent.name, agent.witness.fsync_seconds

    def inject_slow_disks(self):
        seconds = self.random.choice([0.3, 1.5])
        for agent in self.world.agents.values():
            agent.witness.fsync_seconds = seconds
        return seconds

    def inject_disk_failure(self):
        agent = self._choose_agent()
        agent.store.disk.is_failing = not agent.store.disk.is_failing
        return agent.name

    def inject_empty_disk(self):
        """Restart a node with an empty disk, and perhaps lose it again at once."""
        self.world.restart_node(name := self._choose_agent().name, is_wiped=True)
        if self.random.random() < 0.5:
            self.queue.schedule(self.queue.draw_delay(0.5), self.world.agents[name].kill)
        return name

    def inject_new_host(self):
        if (index := len(self.world.agents)) < MAX_NODE_COUNT:
            self.world.add_node(build_node(f"node{index}", f"new{index}", f"rack{index % 2}"))

    def inject_drain(self):
        """Drain or undrain a node by an ordinary command, which a blocked log does not store."""
        name = self._choose_agent().name
        controller = self.world.find_current_controller()
        is_known = controller and name in controller.coordinator.membership.known
        if is_known and controller.log.get_status().problem is None:
            coordinator = controller.coordinator
            set_drained(coordinator, [name], name not in coordinator.queue.registry.drained_nodes)
            self._has_drained = True
        return name

    def inject_controller_crash(self):
        if self.world.controllers:
            self.world.controllers[-1].kill(is_silent=self.random.random() < 0.5)

    def inject_controller_isolation(self):
        isolate_controller(self.world)

    def _choose_agent(self):
        return self.random.choice(list(self.world.agents.values()))

    def _get_released(self):
        version = self.world.checker.log.last_released
        return version.state if version and version.state.witness_sets else None

    def _submit_write(self):
        """Keep one write in flight at each controller, as a job's commits do."""
        for controller in self.world.list_serving_controllers():
            if controller not in self._writing_controllers:
                self._writing_controllers.add(controller)
                write = partial(self._apply_write, controller, self.queue.now)
                controller.driver.start_call(write)
        self.queue.schedule(WRITE_INTERVAL_SECONDS, self._submit_write)

    def _apply_write(self, controller, submitted_at):
        controller.driver.apply(Transaction(puts={"load": str(submitted_at).encode()}))
        self._writing_controllers.remove(controller)
        self._released_submission_at = max(self._released_submission_at, submitted_at)
        host_count = len({item.host for item in self._get_released().witness_sets[-1]})
        require(host_count >= 2 or self._has_drained, "one witness: no node was drained")

    def _check_release(self):
        self.queue.run_for(10)  # The nodes that restart by themselves have done so.
        started_at = self.queue.now
        while self._released_submission_at < started_at:
            if not self._has_quorum(self._get_released().witness_sets[-1]):
                self.counts["too_few_witnesses"] += 1
                return
            if self.queue.now - started_at > MAX_RELEASE_SECONDS:
                self._require_inherited_set()
                return
            self.queue.run_for(0.5)
        self.counts["releases"] += 1

    def _require_inherited_set(self):
        """A term cannot know whether its predecessor has released the set that it proposed last."""
        version = self.world.checker.log.head
        log = self.world.controllers[-1].log
        while log.state and version.state.position.epoch == log.state.position.epoch:
            version = version.parent
        is_inherited = not log.is_serving and not all(
            map(self._has_quorum, version.state.witness_sets)
        )
        problem = f"{log.get_status().problem}, after {self.actions}"
        require(is_inherited, f"hang: no release in {MAX_RELEASE_SECONDS} s: {problem}")
        self.counts["inherited_sets"] += 1

    def _has_quorum(self, members):
        disks = (agent.store.disk for agent in self.world.agents.values() if agent.is_alive)
        statuses = (disk.replica_file.status for disk in disks if not disk.is_failing)
        replica_ids = {status.replica_id for status in statuses}
        return len({item.host for item in members if item.replica_id in replica_ids}) >= 2
