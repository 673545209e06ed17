"""A simulated cluster, and the operations that tests and fault schedules apply to it."""

import dataclasses
import itertools

from soapstone.controller.commands import job_commands
from soapstone.controller.log.state_file import get_cold_start_seconds
from soapstone.controller.log.takeover import Evidence
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.store import MetadataUnavailableError
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol import api
from soapstone.protocol.identity import derive_job_id, get_timeline, replace_timeline
from soapstone.spec.cluster import Node
from tests.support.simulation.agent import Agent
from tests.support.simulation.checker import Checker
from tests.support.simulation.controller import SimulatedController
from tests.support.simulation.disk import Disk
from tests.support.simulation.events import EventQueue, Network, require
from tests.support.simulation.metadata_store import MemoryStore

TIMEOUTS = Timeouts(
    heartbeat_seconds=0.8, silence_seconds=3, stall_seconds=4, exclusion_seconds=5, repair_seconds=2
)


def build_node(name, host=None, rack=None):
    return Node(
        name=name,
        host=host or name,
        rack=rack,
        cores=1,
        memory_bytes=2**30,
        gflops_per_core=100.0,
        network_gbit_s=10.0,
        disk_write_mb_s=500.0,
        disk_bytes=2**30,
    )


class World:
    """`step_errors` makes workers fail at a step. `slow_seconds` lengthens every step, and
    `plan_seconds` every search. Workers report the `work` of their node. Those of the nodes in
    `node_errors` fail when they load, and each adds `miscompute(name, step)` to its values.
    `empty_steps` have no samples. New controllers find `evidence` in their directories.
    """

    def __init__(self, seed, node_count=4, nodes_per_host=1, rack_count=1, snapshot_interval=1):
        self.snapshot_interval = snapshot_interval
        self.queue = EventQueue(seed)
        self.network = Network(self.queue)
        self.timeouts = TIMEOUTS
        self.checker = Checker(self)
        self.store = MemoryStore(self.queue, self.checker.check_transaction)
        self.evidence = Evidence(store_id=self.store.store_id)
        self.has_log_clock = True
        self.has_rebooted = False
        self.sequence = itertools.count()
        self.controllers = []
        self.agents = {}
        self.seeds = {}
        self.backups = {}
        self.local_backups = {}  # Replaces `backups` for each node without the shared mount.
        self.backup_writers = {}  # By the node that has the local copy, or None, and the URL.
        self.read_only_backup_nodes = set()
        self.step_errors = {}
        self.work = {}
        self.node_errors = {}
        self.work_groups = {}
        self.empty_steps = set()
        self._miscomputed_generations = {}
        self.miscompute = lambda name, step: 0
        self.slow_seconds = self.plan_seconds = 0.0
        for index in range(node_count):
            host = index // nodes_per_host
            self.add_node(build_node(f"node{index}", f"host{host}", f"rack{host % rack_count}"))
        self.take_over()
        self.queue.schedule(0.0, self._poll_status)
        self.queue.schedule(0.0, self._watch_leader, 0)

    @property
    def coordinator(self):
        return self.controllers[-1].coordinator

    def add_node(self, node, disk=None, draining=False):
        disk = disk or Disk(f"disk{next(self.sequence)}")
        self.agents[node.name] = Agent(self, node, disk, draining)

    def restart_node(self, name, disk=None, is_wiped=False, draining=False):
        agent = self.agents[name]
        agent.kill()
        self.add_node(agent.node, None if is_wiped else disk or agent.store.disk, draining)

    def find_store(self, reader, name):
        agent = self.agents.get(name)
        is_reachable = agent and agent.is_responsive and self.network.is_reachable(reader, name)
        return agent.store if is_reachable else None

    def count_slow_progress(self):
        return int(self.queue.now) if self.slow_seconds else 0

    def miscompute_once(self, job_id, step):
        """Make all workers miscompute `step` of `job_id` until it is committed."""
        self.checker.miscomputed_job_ids.add(job_id)
        self._miscomputed_generations[job_id, step] = set()

    def is_miscomputed(self, job_id, step, generation):
        if (generations := self._miscomputed_generations.get((job_id, step))) is None:
            return False
        if self.checker.log.released[get_timeline(job_id)].records[job_id].step < step:
            generations.add(generation)
        return generation in generations

    def get_log_time(self):
        """Without `has_log_clock`, the clock cannot order epochs, as after it was set back."""
        return self.queue.now if self.has_log_clock else 0.0

    def list_serving_controllers(self):
        """Return the controllers that believe that they are active."""
        return [item for item in self.controllers if item.is_responsive and item.coordinator]

    def find_current_controller(self):
        return next((item for item in self.controllers if item.is_current), None)

    def start_controller(self):
        """Begin a term, whether or not the last one's controller is alive."""
        metadata = Metadata(self.store)
        metadata.process_token = "simulated"
        try:
            term = metadata.begin_term(metadata.read_leadership(), f"c{next(self.sequence)}")
        except MetadataUnavailableError:
            return
        self.controllers.append(SimulatedController(self, term))
        for agent in self.agents.values():  # A standby has its witness sessions already.
            agent.schedule(0.0, agent.witness.connect_controllers)

    def take_over(self):
        """Begin a term, and return as soon as its controller serves, or else after a second."""
        self.start_controller()
        deadline = self.queue.now + 1.0
        while self.queue.now < deadline and not self.find_current_controller():
            self.queue.run_next_event()

    def restore_metadata(self, entries, is_marked=True, has_directories=False, is_live=False):
        """Replace the store's entries, and begin a term unless the last one's controller `is_live`.

        The controllers' directories are rolled back too, unless the restore `has_directories`.
        """
        for controller in self.controllers[: -1 if is_live else None]:
            controller.kill()
        self.store.entries = dict(entries)
        self.store.corrupt_keys = set()
        if is_marked:
            self.store.store_id = f"store{next(self.sequence)}"
        last_state = self.evidence.last_state if has_directories else None
        wait_seconds = (
            0.0 if has_directories else get_cold_start_seconds(self.timeouts, self.has_rebooted)
        )
        self.evidence = Evidence(
            last_state, self.store.store_id, is_marked or None, wait_seconds=wait_seconds
        )
        self.checker.log.check_restore()
        if not is_live:
            self.start_controller()

    def observe_log(self, log):
        """Check what `log` has released, and record its state in the controllers' directories."""
        if log.state is None or not log.is_serving:
            return
        self.checker.log.check_release(log.state)
        known = self.evidence.last_state
        if known is None or log.state.position >= known.position or known.is_provisional:
            self.evidence = dataclasses.replace(self.evidence, last_state=log.state, wait_seconds=0)

    def record_promises(self, peers):
        """Pass the epochs of `peers` to the next term, since real sessions outlast a term."""
        epoch = max((peer.status.promised_epoch for peer in peers), default=0)
        self.evidence = dataclasses.replace(self.evidence, promised_epoch=epoch)

    def call_metadata(self, function):
        """Return `function(metadata, term)` of the last controller, which may wait for the log."""
        controller = self.controllers[-1]
        results = []
        controller.driver.start_call(
            lambda: results.append(function(controller.metadata, controller.term))
        )
        self.run_until(lambda: results, interval_seconds=0.001)
        return results[0]

    def wait_for_registry(self):
        """Return as soon as the registry's changes so far are released."""
        controller = self.controllers[-1]
        sequence = controller.coordinator.queue.registry.sequence
        controller.advance_soon()
        while controller.stored_registry.sequence < sequence:
            self.queue.run_next_event()

    def renew_sessions(self):
        """A channel loses no message without ending, so only a new session repairs such a loss."""
        for agent in self.agents.values() if self.network.has_had_anomaly else ():
            agent.schedule(5.0, agent.close_session)

    def close(self):
        for controller in list(self.controllers):
            controller.kill(is_silent=True)

    def find_job_id(self, key, controller):
        """Return the id that a submission of `key` gets, or None while the archive is read."""
        return controller.coordinator.succession.find_newest_id(derive_job_id(key))

    def get_seed(self, job_id):
        return self.seeds[replace_timeline(job_id, 0)]

    def submit_job(self, job, key="job", origin=None, controller=None):
        self.seeds[derive_job_id(key)] = job.seed
        submission = api.Submission(api.Specification(job), key, origin)
        coordinator = (controller or self.controllers[-1]).coordinator
        return job_commands.submit_job(coordinator, submission).record.job_id

    def run_command(self, command, job_id, *arguments):
        command(job_commands.find_job(self.coordinator, job_id), *arguments)

    def get_status(self, job_id):
        return self.controllers[-1].read_status(job_id) if self.controllers else None

    def run_until(self, condition, seconds=60.0, description="the condition", interval_seconds=0.1):
        deadline = self.queue.now + seconds
        while not condition():
            states = [(r.state, r.step, r.reason) for r in self.checker.records.values()]
            require(self.queue.now < deadline, f"hang: {description} in {seconds} s; {states}")
            self.queue.run_for(interval_seconds)

    def wait_for_status(self, job_id, state=None, min_step=0, seconds=60.0):
        def has_status():
            status = self.get_status(job_id)
            return status and state in (None, status.state) and status.step >= min_step

        self.run_until(has_status, seconds, f"no state {state} at step {min_step}")
        return self.get_status(job_id)

    def _poll_status(self):
        for controller in self.list_serving_controllers():
            for job_id in controller.coordinator.jobs:
                if (status := controller.read_status(job_id)) is not None:
                    self.checker.check_status(status, controller.timeline)
        self.queue.schedule(self.queue.draw_delay(0.4), self._poll_status)

    def _watch_leader(self, silent_count):
        term = Metadata(self.store).read_term()
        if any(item.term == term and item.is_responsive for item in self.controllers):
            silent_count = 0
        elif silent_count > self.timeouts.silence_seconds:
            self.start_controller()
        self.queue.schedule(1.0, self._watch_leader, silent_count + 1)
