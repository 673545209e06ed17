"""Sends commands as the HTTP routes do, and checks that no later answer undoes one."""

import bisect
import contextlib
from typing import NamedTuple

from soapstone.controller.job.status import is_served
from soapstone.protocol.record import FINAL_STATES
from tests.support.simulation.events import require

REGISTRY = "registry"
PIN_PREFIX = "user-"
POLL_SECONDS = 0.3


class JobAttributes(NamedTuple):
    """What only commands change, except that `stop` becomes "ended" if the job ends by itself."""

    name: str
    stop: str | None
    pins: tuple


class Command:
    """`subject` has `attributes` after this command and its controller's earlier ones."""

    def __init__(self, controller, subject, attributes, order, is_confirmed=None):
        self.controller = controller
        self.subject = subject
        self.attributes = attributes
        self.order = order
        self.is_confirmed = is_confirmed
        self.is_acknowledged = False


def describe_job(record):
    """Return the `JobAttributes` of `record`, "deleted" for a tombstone, or None without one."""
    if record is None or record.is_deleted:
        return record and "deleted"
    stopped = (record.recomputation and record.recomputation.previous) or record
    stop = "paused" if stopped.is_held else None
    if stopped.state in FINAL_STATES:
        stop = "cancelled" if stopped.reason == "cancelled by a user" else "ended"
    pins = [pin for pin in record.pins if pin.name.startswith(PIN_PREFIX)]
    descriptions = sorted((pin.name, pin.stored.step, pin.lifetime_seconds) for pin in pins)
    return JobAttributes(record.name, stop, tuple(descriptions))


def describe_registry(registry):
    tokens = {name: account.token_hash for name, account in registry.accounts.items()}
    return tokens, registry.drained_nodes, set(registry.quarantines), set(registry.reservations)


def matches_attributes(expected, actual):
    if isinstance(expected, JobAttributes) and getattr(actual, "stop", None) == "ended":
        return expected._replace(stop="ended") == actual
    return expected == actual


class Client:
    """Keeps, by timeline and subject, the last acknowledged command and the undecided later ones.

    An answer must show the state after one of them, and then counts as its acknowledgement.
    """

    def __init__(self, world):
        self.resume_submissions = {}
        self._world = world
        self._commands = {}
        self._pending = []
        self._wrong_steps = {}
        world.queue.schedule(0.0, self._poll_controllers)

    def list_job_ids(self, timeline):
        return [key for line, key in self._commands if line == timeline and key != REGISTRY]

    def send_job_command(self, controller, job_id, command, origin=None):
        """Call `command`, which changes the resident or new job `job_id`, and return a Command.

        A submission with an `origin` also waits for the pin in the record of that job.
        """
        self.read_job(controller, job_id)
        command()
        job_ids = [job_id, origin.job_id] if origin else [job_id]
        sequences = {w: w.desired.sequence for w in map(controller.find_writer, job_ids)}
        for writer in sequences:
            writer.flush()

        def is_confirmed():
            return all(writer.is_confirmed(sequence) for writer, sequence in sequences.items())

        attributes = describe_job(controller.find_writer(job_id).desired)
        result = self._add_command(controller, job_id, attributes, is_confirmed)
        if origin is not None:
            self.resume_submissions[job_id] = result
        return result

    def send_registry_command(self, controller, command):
        self.read_registry(controller)
        command()
        registry = controller.coordinator.queue.registry
        return self._add_command(
            controller,
            REGISTRY,
            describe_registry(registry),
            lambda: controller.stored_registry.sequence >= registry.sequence,
        )

    def collect_acknowledgements(self):
        for command in self._pending:
            if command.controller.is_responsive and command.is_confirmed():
                command.is_acknowledged = True
                key = command.controller.timeline, command.subject
                later = [item for item in self._commands[key] if item.order >= command.order]
                self._commands[key] = later or [command]
        self._pending = [
            item for item in self._pending if item.controller.is_alive and not item.is_acknowledged
        ]

    def read_job(self, controller, job_id):
        """Check the job `job_id`, which must not be archived."""
        writer = controller.find_writer(job_id)
        record = writer and writer.confirmed
        if not self._check_attributes(controller, job_id, describe_job(record)) or record is None:
            return
        key = controller.timeline, job_id
        if (known_step := self._wrong_steps.get(key)) is not None:
            is_kept = record.wrong_step is not None and record.wrong_step <= known_step
            require(is_kept, f"undone: the verdict on step {known_step} of job {job_id}")
        self._wrong_steps[key] = record.wrong_step

    def read_registry(self, controller):
        self._check_attributes(controller, REGISTRY, describe_registry(controller.stored_registry))

    def _add_command(self, controller, subject, attributes, is_confirmed):
        order = controller.epoch, next(self._world.sequence)
        command = Command(controller, subject, attributes, order, is_confirmed)
        commands = self._commands[controller.timeline, subject]
        bisect.insort(commands, command, key=lambda item: item.order)
        self._pending.append(command)
        controller.advance_soon()
        return command

    def _check_attributes(self, controller, subject, attributes):
        """Return False if the controller would not answer."""
        self.collect_acknowledgements()
        first = Command(controller, subject, attributes, (0, 0))
        commands = self._commands.setdefault((controller.timeline, subject), [first])
        if not controller.is_current:
            return False
        with contextlib.suppress(StopIteration):
            match = next(
                item for item in commands if matches_attributes(item.attributes, attributes)
            )
            later = commands[commands.index(match) + 1 :]
            commands[:] = [match, *(item for item in later if item.order[0] >= controller.epoch)]
            return True
        expected = [item.attributes for item in commands]
        return require(False, f"undone: {subject} is {attributes}, and none of {expected}")

    def _poll_controllers(self):
        for controller in self._world.list_serving_controllers():
            self.read_registry(controller)
            for job_id, machine in controller.coordinator.jobs.items():
                if machine.writer.confirmed and is_served(machine):
                    self.read_job(controller, job_id)
        self._world.queue.schedule(POLL_SECONDS, self._poll_controllers)
