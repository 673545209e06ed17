"""Runs a history: commands, faults and expectations, such as `kill 0 1; restore; refused`.

Each event calls the method `handle_EVENT` of `History`. Numbers name nodes or steps. `(a|b)` gives
one history for each alternative. Job commands apply to the last submitted or selected job, and
wait for their acknowledgement unless `attempt` or `unacknowledged` precedes them.

The world's checker and the client check every step of a history. At its end all faults are
repaired, and every job must finish with the reference's digests, its kept steps and its backups.
"""

import ast
import contextlib
import copy
import itertools
import re
from functools import partial

import pytest
from msgspec.structs import replace

from soapstone.controller.archive import archiver
from soapstone.controller.commands import (
    accounts,
    job_commands,
    node_commands,
    recomputation_commands,
    reservations,
)
from soapstone.controller.log.stored_log import read_head
from soapstone.controller.records.ancestry import extend_ancestors
from soapstone.protocol import api
from soapstone.protocol.identity import OPERATOR, hash_token
from soapstone.protocol.record import Origin
from soapstone.protocol.registry import Account, Reservation
from soapstone.protocol.witness import Append
from soapstone.spec.job import Checkpoint, Resources
from soapstone.storage import replica
from tests.support.simulation.client import PIN_PREFIX, Client
from tests.support.simulation.events import require
from tests.support.simulation.outcome import (
    check_commands,
    check_outcome,
    load_job,
    wait_for_service,
)
from tests.support.simulation.training import build_job
from tests.support.simulation.witness import ReplicaFile
from tests.support.simulation.world import World, build_node

REFUSAL_SECONDS = 40.0
SERVICE_SECONDS = 60.0
TIMEOUT_SECONDS = 200.0
TWO_TIMELINES = (
    "nodes 3; submit keep_every=10; (miscompute 14|wait 0); train 5; pause; snapshot; resume; "
    "train 25; pause; pin old; export; snapshot old; kill all; restore; start 3 4; refused; "
    "override; continue; resume; train 12; pause; pin new; snapshot new"
)


def list_cases(histories):
    """Return a pytest parameter for each choice of alternatives in each of `histories`, by name."""
    cases = []
    for name, text in histories.items():
        choices = [enumerate(part.split("|")) for part in re.split(r"[()]", text)]
        for parts in itertools.product(*choices):
            indices = "".join(f"-{index}" for index, _ in parts[1::2])
            cases.append(pytest.param("".join(part for _, part in parts), id=name + indices))
    return cases


def parse_value(text):
    with contextlib.suppress(ValueError, SyntaxError):
        return ast.literal_eval(text)
    return text


class History:
    """The first event is `nodes COUNT`. Even seeds use the redo log."""

    def __init__(self, seed, monkeypatch):
        self._seed = seed
        self._monkeypatch = monkeypatch
        self._job_ids = {}
        self._job_name = None
        self._snapshots = {}
        self._saved_disks = {}
        self._export = ()
        self._held_requests = []
        self._expects_acknowledgement = True
        self._answer_seconds = 60
        self._uncommitted_name = None

    def run(self, text):
        self.run_events(text)
        self.check_outcome()

    def run_events(self, text):
        for event in text.split(";"):
            try:
                self._handle_event(*event.split())
            except Exception as error:
                error.add_note(f"at the event {event.strip()!r} of: {text}")
                raise

    def check_outcome(self):
        self.handle_repair_disks("all")
        self.handle_repair_backups()
        for name, agent in self.world.agents.items():
            if not agent.is_alive or agent.witness.is_hung:
                self.handle_start(name)
        self.handle_served()
        check_outcome(self.world, self.client, finish_seconds=TIMEOUT_SECONDS)
        self.world.close()

    # Nodes

    def handle_nodes(self, count, per_host=1):
        interval = 1 if self._seed % 2 else 4
        self.world = World(self._seed, count, per_host, snapshot_interval=interval)
        self.client = Client(self.world)
        self.handle_wait(3)

    def handle_wait(self, seconds):
        self.world.queue.run_for(seconds)

    def handle_kill(self, *nodes):
        for agent in self._list_agents(nodes):
            agent.kill()

    def handle_start(self, *nodes, gap=0):
        """Restart or add `nodes`, `gap` seconds after each other."""
        for name in self._list_names(nodes):
            if name in self.world.agents:
                self.world.restart_node(name)
            else:
                self.world.add_node(build_node(name))
            self.handle_wait(gap)

    def handle_start_others(self):
        """Start all nodes but the first witness that has stored the step of `kill_at_commit`."""
        self.handle_start(*(name for name in self.world.agents if name != self._uncommitted_name))

    def handle_wipe(self, *nodes):
        for name in self._list_names(nodes):
            self.world.restart_node(name, is_wiped=True)

    def handle_replace_disks(self, *nodes, is_drained):
        """Replace each disk as soon as its drain has ended, or else 30 s after the previous one."""
        for name in self._list_names(nodes):
            if is_drained:
                self.handle_drain(name)
                self.handle_wait_for_drain(name)
            self.handle_wipe(name)
            if is_drained:
                self.handle_undrain(name)
            self.handle_wait(5 if is_drained else 30)

    def handle_erase_replicas(self, *nodes):
        for agent in self._list_agents(nodes):
            self._replace_replica(agent, ReplicaFile(f"replica{next(self.world.sequence)}"))

    def handle_save_disks(self):
        self._saved_disks = {n: agent.store.disk.copy() for n, agent in self.world.agents.items()}

    def handle_revert_disks(self, *nodes):
        for name in self._list_names(nodes):
            self.world.restart_node(name, self._saved_disks[name].copy())

    def handle_revert_replicas(self, *nodes):
        for agent in self._list_agents(nodes):
            self._replace_replica(agent, copy.deepcopy(self._saved_disks[agent.name].replica_file))

    def handle_erase_chunks(self):
        for name, agent in list(self.world.agents.items()):
            agent.store.disk.segments.clear()
            self.world.restart_node(name)
        self.handle_wait(10)

    def handle_hang(self, *nodes):
        for agent in self._list_agents(nodes):
            agent.witness.is_hung = True

    def handle_unhang(self, *nodes):
        for agent in self._list_agents(nodes):
            agent.witness.is_hung = False
            agent.witness.close_sessions()

    def handle_slow(self, *nodes, seconds):
        for agent in self._list_agents(nodes):
            agent.witness.fsync_seconds = seconds

    def handle_terminate(self, *nodes):
        for agent in self._list_agents(nodes):
            agent.terminate()

    def handle_wait_for_exit(self, *nodes):
        agents = self._list_agents(nodes)
        self.world.run_until(
            lambda: not any(agent.is_alive for agent in agents), 30, "no exit", 0.001
        )

    def handle_lose_append(self, node):
        (agent,) = self._list_agents([node])
        append_indices = itertools.count()
        agent.witness.may_handle = lambda _, item: type(item) is not Append or next(append_indices)

    def handle_hold_requests(self):
        """Delay all of the controller's requests to witnesses, and its successors' appends."""
        controller = self.world.controllers[-1]

        def may_handle(session, request):
            is_held = session.controller is controller or isinstance(request, Append)
            self._held_requests += [(session, request)] if is_held else []
            return not is_held

        for agent in self.world.agents.values():
            agent.witness.may_handle = may_handle

    def handle_release_requests(self):
        for session, request in self._held_requests:
            session.agent.witness.may_handle = lambda session, request: True
            session.agent.witness.handle_request(session, request)

    def handle_fail_disks(self, *nodes):
        for agent in self._list_agents(nodes):
            agent.store.disk.is_failing = True

    def handle_repair_disks(self, *nodes):
        for agent in self._list_agents(nodes):
            agent.store.disk.is_failing = False

    def handle_fail_backups(self):
        self.world.read_only_backup_nodes = {f"node{index}" for index in range(10)}

    def handle_repair_backups(self):
        self.world.read_only_backup_nodes = set()

    def handle_kill_at_commit(self, step, copies=2):
        """Kill all nodes once the metadata store, and `copies` witnesses, have the commit."""
        world = self.world
        records = world.checker.records
        while self.job_id not in records or records[self.job_id].step < step:
            world.queue.run_next_event()
        version = world.checker.log.head
        while len(names := world.checker.log.list_holders(version)) < copies:
            world.queue.run_next_event()
        self._uncommitted_name = min(names, default=None)
        self.handle_kill("all")

    def handle_wait_for_proposal(self):
        """Run until the metadata store has a further witness set, which no witness has yet."""
        deadline = self.world.queue.now + TIMEOUT_SECONDS
        while len(self.world.checker.log.head.state.witness_sets) < 2:
            require(self.world.queue.now < deadline, "hang: no witness set was proposed")
            self.world.queue.run_next_event()

    # Metadata

    def handle_snapshot(self, name="first"):
        self._snapshots[name] = dict(self.world.store.entries)

    def handle_restore(self, *words):
        """Restore a snapshot. Only witnesses show an `unmarked` one, or one under a `live` term.

        The new controller waits for all witnesses as after a restart, or else as after a `reboot`.
        """
        name = next((word for word in words if word in self._snapshots), "first")
        is_marked = "unmarked" not in words and "live" not in words
        self.world.has_rebooted = "reboot" in words
        self.world.restore_metadata(self._snapshots[name], is_marked, is_live="live" in words)

    def handle_take_over(self):
        self.world.start_controller()
        self.handle_wait(0.3)

    def handle_freeze_controller(self, seconds):
        self.world.controllers[-1].frozen_until = self.world.queue.now + seconds

    def handle_kill_controller(self):
        self.world.controllers[-1].kill()

    def handle_stop_clock(self):
        self.world.has_log_clock = False

    def handle_lose_metadata(self, mark="marked"):
        self.world.restore_metadata({}, is_marked=mark == "marked")

    def handle_corrupt(self, prefix):
        self.world.store.corrupt_values(prefix)
        self.handle_failover()

    def handle_interrupt_copy(self):
        """Kill the controller once it has begun to copy a replica to the metadata store."""
        self._monkeypatch.setattr(replica, "MAX_PAGE_BYTES", 2000)
        store = self.world.store
        while read_head(store).fault != "partial" or not store.read_range("history/", "", 4)[3:]:
            require(not self.world.list_serving_controllers(), "the copy was not interrupted")
            self.world.queue.run_next_event()
        self.handle_kill_controller()
        self.world.start_controller()

    def handle_failover(self, count=1, steps=0):
        for _ in range(count):
            self.handle_kill_controller()
            self.world.take_over()
            if steps:
                self.handle_train(self.load_selected_job().record.step + steps)

    def handle_attempt_override(self):
        self.world.controllers[-1].log.override()

    def handle_override(self):
        self.handle_attempt_override()
        coordinator = wait_for_service(self.world).coordinator
        self._wait_until(lambda: coordinator.succession.list_successors() is not None, "successors")

    def handle_continue(self):
        """Select the successor of the sealed job, after a `rebuild` if it has no complete step."""
        if self.load_selected_job().record.successor_job_id is None:
            self.handle_rebuild()
        self._wait_for_record(lambda record: record.successor_job_id)
        self._job_ids[self._job_name] = self.load_selected_job().record.successor_job_id

    def handle_archive(self):
        self._monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
        key = f"jobs/{self.job_id}"
        self._wait_until(lambda: key not in self.world.store.entries, "archived job")

    # Jobs

    def handle_submit(self, name="job", last_step=30, origin=None, **settings):
        start_step = origin.step if origin else 0
        keys = settings.keys() & set(Resources.__struct_fields__)
        job = build_job(
            last_step,
            start_step=start_step,
            start_position=4 * start_step,
            resources=Resources(**{key: settings.pop(key) for key in keys}),
            checkpoint=_change_checkpoint(Checkpoint(), settings),
        )
        controller = wait_for_service(self.world)
        self._job_name = name
        self._wait_until(lambda: self.world.find_job_id(name, controller), "job id")
        job_id = self._job_ids[name] = self.world.find_job_id(name, controller)
        command = partial(self.world.submit_job, job, name, origin)
        self._wait_for_answer(self.client.send_job_command(controller, job_id, command, origin))

    def handle_fork(self, name, step=None):
        """Resume a new job from a step of the selected one."""
        record = self.load_selected_job().record
        self.handle_submit(name, record.last_step, Origin(record.job_id, step or record.step))

    def handle_select(self, name):
        self._job_name = name

    def handle_train(self, step):
        self.world.wait_for_status(self.job_id, min_step=step, seconds=TIMEOUT_SECONDS)

    def handle_finish(self):
        self.world.wait_for_status(self.job_id, "finished", seconds=TIMEOUT_SECONDS)
        self.handle_wait(3)

    def handle_pause(self):
        self._change_job(job_commands.pause_job)

    def handle_resume(self):
        self._change_job(job_commands.resume_job)

    def handle_cancel(self):
        self._change_job(job_commands.cancel_job)

    def handle_delete(self):
        self._change_job(
            lambda _: job_commands.delete_job(self.world.coordinator, self.job_id, True)
        )

    def handle_update(self, skip_steps=None, **settings):
        def update_job(machine):
            job = replace(
                machine.job,
                name=f"name{next(self.world.sequence)}",
                skip_steps=(skip_steps,) if skip_steps else machine.job.skip_steps,
                checkpoint=_change_checkpoint(machine.job.checkpoint, settings),
            )
            job_commands.update_job(machine, api.Specification(job))

        self._change_job(update_job)

    def handle_pin(self, name, step=None, lifetime=None):
        self._change_job(job_commands.pin_step, PIN_PREFIX + name, api.PinRequest(step, lifetime))

    def handle_unpin(self, name):
        self._change_job(job_commands.unpin_step, PIN_PREFIX + name)

    def handle_verify(self):
        self._change_job(recomputation_commands.verify_job, api.VerifyRequest())

    def handle_cancel_verify(self):
        self._change_job(recomputation_commands.cancel_verification)

    def handle_rebuild(self):
        self._change_job(recomputation_commands.rebuild_job)

    def handle_fail_job(self):
        self._change_job(lambda machine: machine.fail("the loss is not finite"))

    def handle_miscompute(self, step):
        """Make the workers miscompute `step` until it is committed."""
        self.world.miscompute_once(self.job_id, step)

    def handle_skip_samples(self, step):
        self.world.empty_steps.add(step)

    def handle_export(self, step=None):
        machine = self.load_selected_job()
        cluster_id = self.world.coordinator.membership.cluster_id
        self._export = extend_ancestors(machine.record, step or machine.record.step, cluster_id)

    # Registry

    def handle_drain(self, *nodes):
        self._change_registry(reservations.set_drained, self._list_names(nodes), True)

    def handle_undrain(self, *nodes):
        self._change_registry(reservations.set_drained, self._list_names(nodes), False)

    def handle_retire(self, *nodes):
        """Drain `nodes` while the controller waits for witnesses."""
        self.world.controllers[-1].log.retire_nodes(self._list_names(nodes))

    def handle_quarantine(self, node):
        self._change_registry(
            lambda coordinator: coordinator.quarantines.quarantine_node(
                f"node{node}", "core 3 is wrong"
            )
        )

    def handle_unquarantine(self, node):
        self._change_registry(node_commands.lift_quarantine, f"node{node}")

    def handle_reserve(self, name):
        reservation = Reservation(users=(OPERATOR,), node_count=1)
        self._change_registry(reservations.set_reservation, name, reservation)

    def handle_unreserve(self, name):
        self._change_registry(reservations.remove_reservation, name)

    def handle_add_account(self, name):
        self._change_registry(accounts.add_account, name, Account(hash_token(name)))

    # Expectations

    def handle_attempt(self, name, *words, seconds=10, is_acknowledged=None, **options):
        """Send a command, and wait up to `seconds` for an acknowledgement that may not come."""
        defaults = self._expects_acknowledgement, self._answer_seconds
        self._expects_acknowledgement = is_acknowledged
        self._answer_seconds = seconds
        getattr(self, f"handle_{name}")(*words, **options)
        self._expects_acknowledgement, self._answer_seconds = defaults

    def handle_acknowledged(self, *words, **options):
        self.handle_attempt(*words, is_acknowledged=True, **options)

    def handle_unacknowledged(self, *words, **options):
        self.handle_attempt(*words, is_acknowledged=False, **options)

    def handle_refused(self, *nodes):
        """Require that no controller serves for a long time, and that the last names `nodes`."""
        self.handle_wait(REFUSAL_SECONDS)
        require(not self.world.list_serving_controllers(), "a controller serves")
        status = self.world.controllers[-1].log.get_status()
        missing = [name for name in self._list_names(nodes) if name not in status.problem]
        require(not missing, f"the refusal {status.problem!r} does not name {missing}")

    def handle_served(self):
        self.world.run_until(self.world.find_current_controller, SERVICE_SECONDS, "no service")
        check_commands(self.world, self.client)

    def handle_step_is(self, step):
        actual = self.load_selected_job().record.step
        require(actual >= step, f"the job is at step {actual}, before step {step}")

    def handle_export_is(self, expected):
        """Require that the last export is `wrong`, `suspect`, either (`doubtful`), or `clean`."""
        self.handle_wait(5)
        verdicts = wait_for_service(self.world).coordinator.verdicts
        self._wait_until(lambda: verdicts.update_ancestors(self._export), "verdict")
        error, suspicion = verdicts.judge_ancestors(self._export)
        actual = "wrong" if error else "suspect" if suspicion else "clean"
        allowed = ("wrong", "suspect") if expected == "doubtful" else (expected,)
        require(actual in allowed, f"verdict: the export is {actual}, and not {expected}")

    def handle_wait_for_drain(self, *nodes):
        for name in self._list_names(nodes):
            self._wait_until(
                lambda name=name: not self.world.coordinator.find_drain_blocker(name), "drain"
            )

    def handle_wait_for_recomputation(self):
        self._wait_for_record(lambda record: not record.is_recomputing)

    def handle_wait_for_verification(self):
        self.handle_wait(3)
        self._wait_for_record(lambda record: record.suspect_steps is None)

    def handle_wait_for_verdict(self, step):
        self._wait_for_record(lambda record: record.wrong_step == step)

    def handle_wait_for_time_limit(self):
        self._wait_for_record(lambda record: record.state == "cancelled")

    @property
    def job_id(self):
        return self._job_ids[self._job_name]

    def _handle_event(self, name, *words):
        options = dict(word.split("=") for word in words if "=" in word)
        arguments = [parse_value(word) for word in words if "=" not in word]
        getattr(self, f"handle_{name}")(
            *arguments, **{key: parse_value(value) for key, value in options.items()}
        )

    def _list_names(self, nodes):
        if "all" in nodes:
            return list(self.world.agents)
        return [node if isinstance(node, str) else f"node{node}" for node in nodes]

    def _list_agents(self, nodes):
        return [self.world.agents[name] for name in self._list_names(nodes)]

    def _replace_replica(self, agent, replica_file):
        agent.store.disk.replica_file = replica_file
        if agent.is_alive:
            self.world.restart_node(agent.name)

    def load_selected_job(self):
        return load_job(self.world, self.job_id)

    def _wait_until(self, condition, description):
        self.world.run_until(condition, TIMEOUT_SECONDS, f"no {description}")

    def _wait_for_record(self, condition):
        self._wait_until(
            lambda: condition(self.load_selected_job().writer.confirmed), "expected record"
        )

    def _change_job(self, command, *arguments):
        machine = self.load_selected_job()
        controller = self.world.controllers[-1]
        command = partial(command, machine, *arguments)
        self._wait_for_answer(self.client.send_job_command(controller, self.job_id, command))

    def _change_registry(self, command, *arguments):
        controller = wait_for_service(self.world)
        self._wait_for_answer(
            self.client.send_registry_command(
                controller, lambda: command(controller.coordinator, *arguments)
            )
        )

    def _wait_for_answer(self, command):
        """Run events until `command` is acknowledged or times out, and no further."""
        deadline = self.world.queue.now + self._answer_seconds
        while not command.is_acknowledged and self.world.queue.now < deadline:
            self.world.queue.run_next_event()
            self.client.collect_acknowledgements()
        is_expected = self._expects_acknowledgement in (None, command.is_acknowledged)
        require(is_expected, f"the command has is_acknowledged = {command.is_acknowledged}")


def _change_checkpoint(checkpoint, settings):
    url = "/backups" if "backup_every" in settings else checkpoint.backup_url
    return replace(checkpoint, backup_url=url, **settings)
