"""Random commands, verdicts and faults, with up to three restores of the metadata among them.

Faults overlap freely, except for the combinations that docs/promises.md names as limits. Only the
true contents of the disks decide which those are, and never the controller.
"""

import contextlib
import copy
from collections import Counter
from functools import partial

from msgspec.structs import replace

from soapstone.controller.archive import archiver
from soapstone.controller.commands import (
    accounts,
    job_commands,
    node_commands,
    recomputation_commands,
)
from soapstone.controller.commands.reservations import set_drained
from soapstone.controller.job.status import is_served
from soapstone.controller.log import stored_log
from soapstone.controller.log.stored_log import HEAD_KEY, JOURNAL_LENGTH
from soapstone.controller.records.ancestry import extend_ancestors
from soapstone.protocol import api
from soapstone.protocol.identity import get_timeline, hash_token
from soapstone.protocol.record import Origin
from soapstone.protocol.registry import Account
from soapstone.protocol.witness import MAX_PAGE_BYTES, Append
from soapstone.spec.errors import SoapstoneError
from soapstone.spec.job import Checkpoint, Resources
from soapstone.storage import replica
from tests.support.simulation.client import PIN_PREFIX, Client
from tests.support.simulation.events import require
from tests.support.simulation.outcome import TIMEOUT_SECONDS, check_outcome, wait_for_service
from tests.support.simulation.schedules import ProcessFaults
from tests.support.simulation.training import build_job
from tests.support.simulation.witness import ReplicaFile
from tests.support.simulation.world import World, build_node

FAULT_SECONDS = 45.0
OVERRIDE_SECONDS = 40.0
MAX_RESTORE_COUNT = 3
MAX_JOB_COUNT = 4
MAX_NODE_COUNT = 9
LAST_STEP = 24


def run_schedule(seed, monkeypatch):
    """Return the counts of events. Small limits make a schedule archive jobs and copy in pages."""
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", seed % 3)
    for module in (stored_log, replica):
        monkeypatch.setattr(module, "MAX_PAGE_BYTES", 4000 if seed % 4 else MAX_PAGE_BYTES)
    monkeypatch.setattr(stored_log, "JOURNAL_LENGTH", 8 if seed % 11 < 5 else JOURNAL_LENGTH)
    return run_and_close(RestoreSchedule(seed), f"run_schedule({seed}, monkeypatch)")


def run_and_close(schedule, call_text):
    """Return the counts of the events of `schedule`, which `call_text` runs again."""
    try:
        schedule.run()
    except Exception as error:
        error.add_note(f"{call_text} repeats this failure")
        raise
    finally:
        schedule.world.close()
    return schedule.counts


class RestoreSchedule(ProcessFaults):
    """Every choice comes from the seed. Each schedule uses a random subset of the faults."""

    def __init__(self, seed):
        world = World(
            seed,
            node_count=2 + seed % 6,
            nodes_per_host=1 + (seed % 12 >= 10),
            rack_count=1 + seed % 5 % 3,
            snapshot_interval=1 + 3 * (seed % 7 % 2),
        )
        super().__init__(world)
        self.client = Client(world)
        self.counts = Counter()
        self._snapshots = [{}]
        self._old_disks = []
        self._exports = []
        self._deadline = 0.0
        self._damage_count = 0  # Since all witnesses last had the whole log.
        self._restored_after = None  # The version that was released when a restore began.
        self._is_restore_marked = True
        self._may_lose_chunks = self.random.random() < 0.3
        self._may_override = self.random.random() < 0.25

    def run(self):
        world = self.world
        world.has_log_clock = self.random.random() < 0.5
        world.run_until(lambda: len(world.checker.log.head.state.witness_sets) == 1)
        world.run_until(world.checker.log.is_replicated)
        self._submit_job(wait_for_service(world))
        world.network.anomaly_rate = self.random.choice([0.0, 0.0, 0.002, 0.02])
        world.store.timeout_rate = self.random.choice([0.0, 0.05, 0.3])
        all_faults = [name for name in dir(self) if name.startswith("inject_")]
        restores = [name for name in all_faults if name.endswith("restore")]
        faults = [name for name in all_faults if self.random.random() < 0.4]
        faults = [name for name in faults if name not in restores]
        faults.append(self.random.choice(restores))
        job_commands = [name for name in dir(self) if name.startswith("command_")]
        self._deadline = self.queue.now + FAULT_SECONDS
        self._repeat_actions(faults, self.random.choice([1.0, 2.0, 4.0]))
        self._repeat_actions(job_commands, 1.0)
        self._repeat_actions(["save_snapshots"], 4.0)
        self.queue.run_for(FAULT_SECONDS + 3)
        self._heal_faults()
        self._recover_service()
        check_outcome(world, self.client, self._may_lose_chunks)
        self._check_exports()
        self.counts["verdicts"] = sum(bool(r.wrong_step) for r in world.checker.records.values())

    def save_snapshots(self):
        if not self.world.store.corrupt_keys:
            self._snapshots.append(dict(self.world.store.entries))
        agent = self._choose_agent()
        self._old_disks.append((agent.name, agent.store.disk.copy()))

    # Faults

    def inject_restore(self):
        """Restore a random snapshot. Keep the controllers' directories if only they show that."""
        if self.counts["restores"] >= MAX_RESTORE_COUNT or self.queue.now > self._deadline:
            return
        world, log = self.world, self.world.checker.log
        snapshot = self.random.choice([*self._snapshots, *self._snapshots[-2:]])
        has_directories = log.has_misleading_replica() or self.random.random() < 0.2
        is_marked = self.random.random() < 0.3 or log.hides_restore(snapshot)
        is_live = not is_marked and self.random.random() < 0.5
        self.counts["restores"] += 1
        self._restored_after = log.last_released
        self._is_restore_marked = is_marked
        if not is_live and self.random.random() < 0.5:
            for agent in world.agents.values():
                self._stop_node(agent, self.random.choice([1.0, 10.0]))
        if self.random.random() < 0.5:
            for name in log.list_holders(log.last_released)[: self.random.randint(1, 4)]:
                self._stop_node(world.agents[name], 10.0)
        world.restore_metadata(snapshot, is_marked, has_directories, is_live)
        if is_live and self.random.random() < 0.5:
            world.start_controller()

    def inject_corrupt_value(self):
        keys = sorted(self.world.store.entries.keys() - {HEAD_KEY, "term", "pulse"})
        log = self.world.checker.log
        is_intact = log.is_intact() and log.count_tolerated_losses() and not self._is_restoring
        is_repairable = is_intact and not log.has_misleading_replica()
        if keys and is_repairable and self.counts["restores"] < MAX_RESTORE_COUNT:
            self.counts["restores"] += 1
            self._restored_after = self.world.checker.log.last_released
            for controller in list(self.world.controllers):
                controller.kill()
            self.world.store.corrupt_values(self.random.choice(keys))

    def inject_long_outage(self):
        for _ in range(self.random.randint(1, 3)):
            self._stop_node(self._choose_agent(), 15.0)

    def inject_slow_witnesses(self):
        """Delay the requests of the present controllers to some witnesses, or only all appends."""
        controllers = list(self.world.controllers)
        delays_appends = self.random.random() < 0.5
        deadline = self.queue.now + self.queue.draw_delay(2.0)

        def may_handle(session, request):
            is_delayed = session.controller in controllers or (
                delays_appends and isinstance(request, Append)
            )
            if is_delayed and self.queue.now < deadline:
                agent = session.agent
                agent.schedule(deadline - self.queue.now, agent.witness.receive, session, request)
            return not is_delayed or self.queue.now >= deadline

        agents = list(self.world.agents.values())
        for agent in self.random.sample(agents, max(1, len(agents) - self.random.randint(0, 3))):
            agent.witness.may_handle = may_handle

    def inject_outage_before_restore(self):
        """Let few witnesses, and perhaps new hosts, write for a moment, and then restore."""
        agents = list(self.world.agents.values())
        absent = self.random.sample(agents, max(1, len(agents) - self.random.randint(0, 2)))
        seconds = self.random.choice([0.3, 2.0, 6.0])
        for agent in absent:
            agent.kill()
            self.queue.schedule(seconds, self._revive_node, agent.name)
        for _ in range(self.random.choice([0, 0, 2, 5])):
            self.inject_new_host()
        self.queue.schedule(seconds, self.inject_restore)

    def inject_takeover_before_restore(self):
        self.inject_slow_witnesses()
        self.queue.schedule(0.2, self.world.start_controller)
        self.queue.schedule(self.random.uniform(0.2, 0.6), self.inject_restore)

    def inject_empty_disk(self):
        if (agent := self._choose_expendable_agent()) and self._allow_damage():
            self.world.restart_node(agent.name, is_wiped=True)

    def inject_corrupt_replica(self):
        if self._allow_damage():
            replica_file = ReplicaFile(f"replica{next(self.world.sequence)}")
            self._replace_replica(self._choose_agent(), replica_file)

    def inject_old_disk(self):
        if not self._old_disks or self._is_restoring or not self._allow_damage():
            return
        name, disk = self.random.choice(self._old_disks)
        if self._may_lose_chunks or self.world.checker.is_disk_redundant(name):
            self.world.restart_node(name, disk.copy())
        else:
            self._replace_replica(self.world.agents[name], copy.deepcopy(disk.replica_file))

    def inject_new_host(self):
        if (index := len(self.world.agents)) < MAX_NODE_COUNT:
            self.world.add_node(build_node(f"node{index}", f"new{index}", f"rack{index % 2}"))

    def inject_drain_of_absent_nodes(self):
        names = [name for name, agent in self.world.agents.items() if not agent.is_responsive]
        if names and self.world.controllers and self._may_retire():
            self.world.controllers[-1].log.retire_nodes(names)

    def inject_override(self):
        if self._may_override and self.world.controllers and not self.world.store.corrupt_keys:
            self._override()

    # Commands

    def command_submit(self, controller, machine):
        self._submit_job(controller)

    def command_resume_from(self, controller, machine):
        if machine.record.latest and machine.record.step < LAST_STEP:
            self._submit_job(controller, Origin(machine.record.job_id, machine.record.step))

    def command_stop(self, controller, machine):
        command = self.random.choice([job_commands.pause_job, job_commands.cancel_job])
        self._change_job(controller, machine, command)

    def command_resume(self, controller, machine):
        self._change_job(controller, machine, job_commands.resume_job)

    command_resume_again = command_resume

    def command_update(self, controller, machine):
        job = replace(machine.job, name=f"name{next(self.world.sequence)}")
        self._change_job(controller, machine, job_commands.update_job, api.Specification(job))

    def command_pin(self, controller, machine):
        name = PIN_PREFIX + self.random.choice("ab")
        if any(pin.name == name for pin in machine.record.pins):
            self._change_job(controller, machine, job_commands.unpin_step, name)
        else:
            self._change_job(controller, machine, job_commands.pin_step, name, api.PinRequest())

    def command_verify(self, controller, machine):
        command = recomputation_commands.verify_job
        self._change_job(controller, machine, command, api.VerifyRequest())

    def command_delete(self, controller, machine):
        job_id = machine.record.job_id
        command = partial(job_commands.delete_job, controller.coordinator, job_id, is_forced=True)
        self.client.send_job_command(controller, job_id, command)

    def command_export(self, controller, machine):
        if (record := machine.writer.confirmed) and record.latest:
            cluster_id = controller.coordinator.membership.cluster_id
            self._exports.append(extend_ancestors(record, record.step, cluster_id))

    def command_set_token(self, controller, machine):
        name = self.random.choice(["ada", "bob"])
        token_hash = hash_token(f"token{next(self.world.sequence)}")
        if name in controller.coordinator.queue.registry.accounts:
            self._change_registry(controller, accounts.set_token_hash, name, token_hash)
        else:
            self._change_registry(controller, accounts.add_account, name, Account(token_hash))

    def command_drain(self, controller, machine):
        drained = controller.coordinator.queue.registry.drained_nodes
        if drained and self.random.random() < 0.6:
            self._change_registry(controller, set_drained, drained, False)
        else:
            self._change_registry(controller, set_drained, [self._choose_agent().name], True)

    def command_quarantine(self, controller, machine):
        if names := list(controller.coordinator.queue.registry.quarantines):
            self._change_registry(controller, node_commands.lift_quarantine, names[0])
        elif self.random.random() < 0.3:
            name = self._choose_agent().name
            quarantine_node = controller.coordinator.quarantines.quarantine_node
            command = partial(quarantine_node, name, "core 3 is wrong")
            self.client.send_registry_command(controller, command)

    @property
    def _is_restoring(self):
        return self._restored_after is self.world.checker.log.last_released

    def _may_retire(self):
        """Return whether witnesses may be retired without hiding an unmarked restore."""
        return self._is_restore_marked or not self._is_restoring

    def _allow_damage(self):
        """Return whether another replica may be lost, and count it if so."""
        if not self._is_restoring and self.world.checker.log.is_intact():
            self._damage_count = 0
        if not self._may_retire() or (self.world.store.corrupt_keys and self._damage_count):
            return False
        self._damage_count += 1
        return True

    def _repeat_actions(self, names, mean_seconds):
        def run_action():
            if self.queue.now < self._deadline:
                name = self.random.choice(names)
                self.counts[name] += 1
                action = getattr(self, name)
                self._send_command(action) if name.startswith("command_") else action()
                self.queue.schedule(self.queue.draw_delay(mean_seconds), run_action)

        self.queue.schedule(self.queue.draw_delay(mean_seconds), run_action)

    def _send_command(self, action):
        """Send a command for any job to any controller that believes that it is active."""
        controllers = self.world.list_serving_controllers()
        job_ids = [key for key, item in self.world.checker.records.items() if not item.is_deleted]
        if not controllers:
            return
        controller = self.random.choice(controllers)
        job_id = self.random.choice(job_ids) if job_ids else None
        is_loaded = job_id and controller.coordinator.load_job(job_id)
        machine = controller.coordinator.jobs.get(job_id) if is_loaded else None
        with contextlib.suppress(SoapstoneError):
            if machine is None or not is_served(machine):
                self.command_submit(controller, None)
            else:
                action(controller, machine)

    def _submit_job(self, controller, origin=None):
        if self.counts["jobs"] >= MAX_JOB_COUNT:
            return
        self.counts["jobs"] += 1
        key = f"job{self.counts['jobs']}"
        step = origin.step if origin else 0
        job = build_job(
            LAST_STEP,
            start_step=step,
            start_position=4 * step,
            checkpoint=Checkpoint(keep_every=8, backup_url="/backups", backup_every=12),
            resources=Resources(max_nodes=self.random.choice([None, 1, 2, 3])),
        )
        job_id = self.world.find_job_id(key, controller)
        if job_id is not None:
            command = partial(self.world.submit_job, job, key, origin, controller)
            self.client.send_job_command(controller, job_id, command, origin)
            if self.random.random() < 0.3:
                self.world.miscompute_once(job_id, step + 2)

    def _change_job(self, controller, machine, command, *arguments):
        job_id = machine.record.job_id
        self.client.send_job_command(controller, job_id, partial(command, machine, *arguments))

    def _change_registry(self, controller, command, *arguments):
        command = partial(command, controller.coordinator, *arguments)
        self.client.send_registry_command(controller, command)

    def _choose_expendable_agent(self):
        agent = self._choose_agent()
        is_allowed = self._may_lose_chunks or self.world.checker.is_disk_redundant(agent.name)
        return agent if is_allowed else None

    def _replace_replica(self, agent, replica_file):
        agent.store.disk.replica_file = replica_file
        if agent.is_alive:
            self.world.restart_node(agent.name)

    def _override(self):
        controller = self.world.controllers[-1]
        if controller.log.get_status().is_restoring:
            self.counts["overrides"] += 1
            self._may_lose_chunks = True
            controller.log.override()

    def _recover_service(self):
        """Run until a controller serves. Only the loss of two disks may need an override."""
        world = self.world
        for _ in range(int(TIMEOUT_SECONDS / OVERRIDE_SECONDS)):
            for _ in range(int(OVERRIDE_SECONDS)):
                self.queue.run_for(1)
                if world.checker.log.is_intact() and world.find_current_controller():
                    return
            is_expected = self._damage_count >= world.checker.log.count_tolerated_losses() + 1
            problem = world.controllers[-1].log.get_status().problem
            require(is_expected or self.counts["overrides"], f"recovery: {problem}")
            if "restore the snapshot again" in (problem or ""):
                world.restore_metadata({}, has_directories=True)
            self._override()

    def _check_exports(self):
        """An export of a step that its timeline has proved wrong, or has lost, is never clean."""
        controller = wait_for_service(self.world)
        verdicts, records = controller.coordinator.verdicts, self.world.checker.records
        for ancestors in self._exports:
            is_current = partial(verdicts.update_ancestors, ancestors)
            self.world.run_until(is_current, TIMEOUT_SECONDS, "no verdict")
            error, suspicion = verdicts.judge_ancestors(ancestors)
            last = ancestors[-1]
            record = records.get(last.job_id)
            is_wrong = record is not None and (record.wrong_step or LAST_STEP + 1) <= last.step
            require(error or not is_wrong, f"verdict: the wrong {last} is accepted")
            is_known = self.world.checker.has_digest(last.job_id, last.step, last.digest)
            is_lost = get_timeline(last.job_id) != controller.timeline and not is_known
            is_lost &= last.cluster_id == controller.coordinator.membership.cluster_id
            require(error or suspicion or not is_lost, f"verdict: the lost {last} is clean")
