"""Random commands on several jobs, and restores of the metadata under random faults and joins.

The expected state comes from the acknowledged commands alone. The world's checker meanwhile fails
the schedule at any step that goes back, and at any wrong digest, also of a resumed job.
"""

import random
from dataclasses import dataclass, field
from dataclasses import replace as replace_expected

from msgspec.structs import replace

from soapstone.controller import commands
from soapstone.controller.queue import accounts
from soapstone.controller.recomputation_commands import verify_job
from soapstone.controller.restore.acknowledgement import PendingCommand
from soapstone.controller.status import is_served
from soapstone.protocol import api, messages, registry
from soapstone.protocol.identity import hash_token
from soapstone.protocol.record import FINAL_STATES, Origin
from soapstone.protocol.registry import Account
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from tests.simulation.events import require
from tests.simulation.test_late_nodes import kill_nodes
from tests.simulation.test_restore import restore_metadata
from tests.simulation.training import build_job
from tests.simulation.world import World

LAST_STEP = 40
KEPT_INTERVAL = 8
WRONG_STEP = 2
PIN_NAMES = ("a", "b")
TIMEOUT_SECONDS = 900


@dataclass
class ExpectedJob:
    """`stop_state` is None for a job that trains until it has finished."""

    name: str
    stop_state: str | None = None
    wrong_step: int | None = None
    pins: dict[str, int] = field(default_factory=dict)


def describe_job(record):
    stopped = (record.recomputation and record.recomputation.previous) or record
    is_stopped = stopped.is_held or stopped.state in ("failed", "cancelled")
    pins = {pin.name: pin.stored.step for pin in record.pins if pin.name in PIN_NAMES}
    return ExpectedJob(record.name, stopped.state if is_stopped else None, record.wrong_step, pins)


def delay_inventories(agent, seconds):
    """Make `agent` answer no request for an inventory during the next `seconds`."""
    receive, deadline = agent.receive, agent.queue.now + seconds

    def receive_message(session, message):
        is_request = isinstance(message, messages.Fence | messages.ReadInventories)
        if is_request and agent.queue.now < deadline:
            agent.schedule(deadline - agent.queue.now, receive, session, message)
        else:
            receive(session, message)

    agent.receive = receive_message


class RestoreSchedule:
    def __init__(self, seed):
        self.world = World(seed, 2 + seed % 4, snapshot_interval=1 + seed % 3, stores_registry=True)
        self.random = random.Random(seed)
        self.jobs = {}
        self.deleted_ids = set()
        self.wrong_ids = set()
        self.tokens = {}
        self.backups = [{}]
        self.world.checker.check_job_deletion = self._check_job_deletion

    def run(self):
        self.world.queue.run_for(3)
        for _ in range(3):
            self._run_commands(3)
            self.backups.append(dict(self.world.store.entries))
            if len(self.world.agents) > 2 and self.random.random() < 0.5:
                self._choose_agent().kill()  # It returns stale, after the restore.
            self._run_commands(4)
            self._restore_metadata()
        self._finish_jobs()

    def submit_job(self, parent=None):
        key = f"job{next(self.world.sequence)}"
        step = parent.record.list_checkpoints()[-1].step if parent else 0
        checkpoint = Checkpoint(keep_every=KEPT_INTERVAL, backup_url="/backups")
        job = build_job(
            LAST_STEP, name=key, checkpoint=checkpoint, start_step=step, start_position=4 * step
        )
        job_id = self.world.submit_job(job, key, parent and Origin(parent.record.job_id, step))
        machine = self.world.coordinator.jobs[job_id]
        for item in filter(None, (parent, machine)):
            self._acknowledge_command(item.writer)
        self.jobs[job_id] = ExpectedJob(key)
        return machine

    def command_resume_from(self, parent):
        record = parent.record
        if record.latest and record.wrong_step is None and record.step < LAST_STEP:
            child = self.submit_job(parent)
            if self.random.random() < 0.5:
                self.command_pause(child)

    def command_pause(self, machine):
        was_running = describe_job(machine.record).stop_state is None
        if was_running and machine.record.step < LAST_STEP:
            self._apply_command(commands.pause_job, machine, stop_state="paused")

    def command_cancel(self, machine):
        if machine.record.visible_state not in FINAL_STATES and machine.record.step < LAST_STEP:
            self._apply_command(commands.cancel_job, machine, stop_state="cancelled")

    def command_resume(self, machine):
        self._apply_command(commands.resume_job, machine, stop_state=None)

    def command_update(self, machine):
        name = f"name{next(self.world.sequence)}"
        specification = api.Specification(replace(machine.job, name=name))
        self._apply_command(commands.update_job, machine, specification, name=name)

    def command_pin(self, machine):
        name, record = self.random.choice(PIN_NAMES), machine.record
        pins = self.jobs[record.job_id].pins
        if name in pins:
            others = {key: step for key, step in pins.items() if key != name}
            self._apply_command(commands.unpin_step, machine, name, pins=others)
        else:
            request = api.PinRequest(record.step)
            pins = pins | {name: record.step}
            self._apply_command(commands.pin_step, machine, name, request, pins=pins)

    def command_verify(self, machine):
        self._apply_command(verify_job, machine, api.VerifyRequest())

    def command_delete(self, machine):
        self.command_cancel(machine)
        job_id = machine.record.job_id
        writer = commands.delete_job(self.world.coordinator, job_id, is_forced=True)
        del self.jobs[job_id]
        self.deleted_ids.add(job_id)
        self._acknowledge_command(writer)

    def command_set_token(self, machine):
        coordinator = self.world.coordinator
        name = self.random.choice(["ada", "bob"])
        token_hash = hash_token(f"token{next(self.world.sequence)}")
        if name not in self.tokens:
            accounts.add_account(coordinator, name, Account(token_hash))
        else:
            accounts.set_token_hash(coordinator, name, token_hash)
        sequence = coordinator.queue.registry.sequence
        self._wait_until(lambda: self.world.controllers[-1].mirror.is_stored(sequence), "registry")
        self.tokens[name] = token_hash

    def command_find_wrong_step(self, machine):
        self._verify_wrong_job(self._submit_wrong_job())

    def _submit_wrong_job(self):
        world = self.world
        machine = self.submit_job()
        job_id = machine.record.job_id
        world.checker.miscomputed_job_ids.add(job_id)
        world.miscomputed_steps.add((job_id, WRONG_STEP))
        world.wait_for_status(job_id, min_step=WRONG_STEP + 1, seconds=TIMEOUT_SECONDS)
        self.command_pause(machine)
        world.miscomputed_steps.clear()
        return machine

    def _verify_wrong_job(self, machine):
        job_id = machine.record.job_id
        self.backups.append(dict(self.world.store.entries))
        self.command_verify(machine)
        self._wait_until(lambda: machine.record.wrong_step, "a verdict")
        self._acknowledge_command(machine.writer)
        self.jobs[job_id] = replace_expected(
            self.jobs[job_id], stop_state="failed", wrong_step=WRONG_STEP
        )
        self.wrong_ids.add(job_id)

    def _apply_command(self, command, machine, *arguments, **changes):
        job_id = machine.record.job_id
        command(machine, *arguments)
        self._acknowledge_command(machine.writer)
        self.jobs[job_id] = replace_expected(self.jobs[job_id], **changes)

    def _acknowledge_command(self, writer):
        controller = self.world.controllers[-1]
        command = PendingCommand(controller.coordinator, controller.mirror, writer)
        writer.flush()
        self._wait_until(command.is_durable, "an acknowledgement")

    def _check_job_deletion(self, job_id):
        require(job_id in self.deleted_ids, f"lost: a store deleted the live job {job_id}")

    def _wait_until(self, condition, description):
        self.world.run_until(condition, TIMEOUT_SECONDS, f"no {description}")

    def _choose_agent(self):
        return self.random.choice(list(self.world.agents.values()))

    def _load_job(self, job_id):
        """Return the job's machine as soon as a request would get it, or None for status 404."""

        def is_loaded():
            coordinator = self.world.coordinator
            if not (coordinator.restoration.is_complete and coordinator.archive.load_job(job_id)):
                return False
            return job_id not in coordinator.jobs or is_served(coordinator.jobs[job_id])

        self._wait_until(is_loaded, f"answer for job {job_id}")
        return self.world.coordinator.jobs.get(job_id)

    def _run_commands(self, count):
        """A restore may follow the last acknowledgement at once."""
        choices = [getattr(self, name) for name in dir(self) if name.startswith("command_")]
        choices += [self.command_resume, self.command_resume_from]
        for _ in range(count):
            self.world.queue.run_for(self.random.choice([0, 1, 4, 10]))
            if self.random.random() < 0.3:
                self.backups.append(dict(self.world.store.entries))
            if not self.jobs or self.random.random() < 0.1:
                self._wait_until(lambda: self.world.coordinator.restoration.is_complete, "service")
                self.submit_job()
                continue
            try:
                self.random.choice(choices)(self._load_job(self.random.choice(list(self.jobs))))
            except InputError:
                continue

    def _restore_metadata(self):
        """One node may also lose its disk or its manifests, if the others have all of them."""
        world, generator = self.world, self.random
        may_lose_node = all(agent.is_alive for agent in world.agents.values())
        fault = generator.choice([None, "disk", "manifests"]) if may_lose_node else None
        # No store gets earlier history rows again, so all others keep their disks throughout.
        victim = self._choose_agent().name
        if fault == "disk" and not world.checker.is_disk_redundant(victim):
            fault = None
        if fault == "manifests":  # A third store that lags would be another fault.
            world.queue.run_for(1)
        kill_nodes(world, list(world.agents))
        world.queue.run_for(generator.choice([0, 2]))
        if fault == "manifests":
            world.agents[victim].store.disk.manifests.clear()
        restore_metadata(world, generator.choice(self.backups), is_detected=True)
        delay = 0
        for name in generator.sample(sorted(world.agents), len(world.agents)):
            delay += generator.choice([0, 0, 1, 8])
            is_wiped = fault == "disk" and name == victim
            world.queue.schedule(
                delay, self._start_node, name, is_wiped, generator.choice([0, 0, 9])
            )
        if generator.random() < 0.4:
            world.queue.run_for(generator.uniform(0.1, delay + 2))
            world.controllers[-1].kill()
            world.take_over()
        self._check_commands()
        world.queue.run_for(delay + 20)
        self._check_commands()

    def _start_node(self, name, is_wiped, delay_seconds):
        self.world.restart_node(name, is_wiped=is_wiped)
        delay_inventories(self.world.agents[name], delay_seconds)

    def _check_commands(self):
        for job_id, expected in self.jobs.items():
            machine = self._load_job(job_id)
            actual = machine and describe_job(machine.writer.confirmed)
            require(actual == expected, f"undone: job {job_id} is {actual}, not {expected}")
        for job_id in sorted(self.deleted_ids):
            is_deleted = not self._load_job(job_id) and job_id in self.world.coordinator.deleted
            require(is_deleted, f"undone: job {job_id} has no tombstone")
        self._wait_until(lambda: self.world.coordinator.restoration.is_complete, "service")
        if len(self.world.coordinator.queue.registry.verdicts) >= registry.MAX_VERDICT_COUNT:
            self._wait_until(lambda: self.world.coordinator.archive.index.is_complete, "index")
            self.world.queue.run_for(1)  # The pass over the archive finds the other verdicts.
        for job_id in sorted(self.wrong_ids):
            verdict = self.world.coordinator.verdicts.by_job_id.get(job_id)
            require(verdict and verdict.wrong_step, f"undone: the verdict on job {job_id}")
        stored = self.world.coordinator.queue.registry.accounts
        tokens = {name: account.token_hash for name, account in stored.items()}
        require(tokens == self.tokens, f"undone: the tokens are {tokens}, not {self.tokens}")

    def _finish_jobs(self):
        world = self.world
        job_ids = [key for key, expected in self.jobs.items() if expected.wrong_step is None]
        for job_id in job_ids:
            self.command_resume(self._load_job(job_id))
            world.wait_for_status(job_id, "finished", seconds=TIMEOUT_SECONDS)
        world.queue.run_for(30)
        self._check_commands()
        for job_id in job_ids:
            record = self._load_job(job_id).record
            steps = {stored.step for stored in record.list_checkpoints()}
            missing = set(range(LAST_STEP, record.start_step, -KEPT_INTERVAL)) - steps
            require(not missing, f"lost: job {job_id} lacks the kept steps {missing}")
            world.checker.check_history(job_id)
            for stored in record.list_checkpoints():
                copy_count = world.checker.count_copies(job_id, stored.checkpoint.key)
                require(copy_count >= 2, f"lost: step {stored.step} has {copy_count} copies")


class DescendantSchedule(RestoreSchedule):
    """Also resumes from steps that then prove wrong, and deletes the jobs that computed them."""

    def command_fail_descendant(self, machine):
        parent = self._submit_wrong_job()
        child = self.submit_job(parent)
        child_id, start_step = child.record.job_id, child.record.start_step
        self.world.checker.miscomputed_job_ids.add(child_id)
        self.world.wait_for_status(child_id, min_step=start_step + 1, seconds=TIMEOUT_SECONDS)
        self.command_pause(child)
        self._verify_wrong_job(self._load_job(parent.record.job_id))
        self.jobs[child_id] = ExpectedJob(child.record.name, "failed", start_step)
        self._wait_until(lambda: self._load_job(child_id).record.wrong_step, "a failed child")
        self._acknowledge_command(self._load_job(child_id).writer)
        if self.random.random() < 0.5:
            self.command_delete(self._load_job(parent.record.job_id))
