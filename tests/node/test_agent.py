"""Node processes under a scripted controller: sessions, workers, training and failures."""

import os
import signal
from contextlib import closing
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from soapstone.models.build import build_graph
from soapstone.optimizer.state import format_digest
from soapstone.planner.planning import plan_job
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import ChunkShard, StateKey, StateLocation
from soapstone.protocol.encoding import compress_broadcast, compress_value
from soapstone.spec.cluster import Cluster
from tests.support.engines import run_reference
from tests.support.jobs import build_tiny_job
from tests.support.scripted_controller import TIMEOUT_SECONDS, ScriptedController
from tests.support.stores import JOB_ID, wait_until


@pytest.fixture
def controller(tmp_path):
    with closing(ScriptedController(tmp_path)) as controller:
        yield controller


@pytest.fixture
def job(tmp_path):
    return build_tiny_job(tmp_path, validation_token_count=200, validate_every=2)


class Generation:
    """Drives one generation of `job` on `sessions`, in which every node holds every chunk."""

    def __init__(self, sessions, job, number):
        self.job, self.number = job, number
        # With the measured speeds, a node that was preempted in its probe might get no sample.
        nodes = tuple(replace(sessions[0].join.node, name=session.name) for session in sessions)
        self.plan = plan_job(job, Cluster(nodes), "fsdp")
        self.sessions = sorted(sessions, key=lambda session: self.plan.nodes.index(session.name))
        self.stores = {session.name: session.join.store_address for session in sessions}
        self.mark_stopped(number - 1)
        self.broadcast(messages.Fence)
        self.inventories = self.collect(messages.Inventory)

    def mark_stopped(self, generation):
        for session in self.sessions:
            session.stopped_generation = generation

    def broadcast(self, message_type, **fields):
        for session in self.sessions:
            session.send(message_type(job_id=JOB_ID, generation=self.number, **fields))

    def collect(self, message_type):
        return [session.receive(message_type) for session in self.sessions]

    def send_starts(self, key=None):
        shards = (ChunkShard(((0, len(self.plan.list_owners())),), tuple(self.stores)),)
        source = key and StateLocation(job_id=JOB_ID, key=key, shards=shards, stores=self.stores)
        for index, session in enumerate(self.sessions):
            session.send(
                messages.StartWorker(
                    job_id=JOB_ID,
                    generation=self.number,
                    job=compress_value(self.job),
                    plan=compress_broadcast(self.plan),
                    node_index=index,
                    step=key.step if key else 0,
                    source=source,
                    holders=self.stores if index in self.plan.list_owners() else {},
                )
            )

    def start_workers(self, key=None):
        self.send_starts(key)
        addresses = tuple(report.address for report in self.collect(messages.WorkerListening))
        self.broadcast(messages.ConnectMesh, addresses=addresses)

    def run_workers(self, key=None):
        """Start training, and return the digest of the loaded state."""
        self.start_workers(key)
        self.loaded = self.collect(messages.WorkerLoaded)
        self.broadcast(messages.RunSteps)
        return sum_digests(self.loaded)

    def collect_step(self):
        reports = self.collect(messages.StepStored)
        assert all(report.holders == tuple(self.stores) for report in reports)
        return reports[0].metrics, sum_digests(reports)


def sum_digests(reports):
    return format_digest(sum(int(report.partial_digest, 16) for report in reports))


def start_pair(controller, **options):
    """Return the processes of the nodes a and b, and their sessions, in that order."""
    processes = [controller.start_nodes("a", **options), controller.start_nodes("b")]
    return processes, sorted((controller.accept_session() for _ in "ab"), key=lambda s: s.name)


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_join_describes_the_node_and_sigterm_ends_it(controller):
    cpu_id = min(os.sched_getaffinity(0))
    process = controller.start_nodes("a", cores=(cpu_id,), rack="r", memory_bytes=1 << 30)
    session = controller.accept_session()
    node = session.join.node
    assert (node.name, node.rack, node.cores, node.memory_bytes) == ("a", "r", 1, 1 << 30)
    assert node.loopback and node.gflops_per_core > 0 and node.disk_write_mb_s > 0
    assert session.join.free_disk_bytes > 0
    heartbeat = session.receive(messages.Heartbeat)
    assert 10 << 20 < heartbeat.memory_bytes < 1 << 30 and heartbeat.store_error is None
    (zygote,) = process.children()
    assert os.getpgid(zygote.pid) == process.pid and zygote.cpu_affinity() == [cpu_id]
    assert "llvmlite" not in Path(f"/proc/{process.pid}/maps").read_text()
    process.terminate()
    session.receive(messages.Heartbeat, lambda h: h.is_leaving)
    session.send(messages.MayLeave())
    assert process.wait(TIMEOUT_SECONDS) == 0 and has_ended(zygote)


@pytest.mark.parametrize("ending", ["second signal", "next controller"])
def test_workers_go_on_after_sigterm_to_all_processes_of_their_node(controller, job, ending):
    processes, sessions = start_pair(controller)
    generation = Generation(sessions, job, 1)
    generation.run_workers()
    generation.collect_step()
    os.killpg(processes[0].pid, signal.SIGTERM)
    sessions[0].receive(messages.Heartbeat, lambda h: h.is_leaving)
    generation.broadcast(messages.StepCommitted, step=1)
    assert generation.collect_step() == run_reference(job)[1]
    if ending == "second signal":
        processes[0].terminate()
    else:
        sessions[0].connection.close()
        session = controller.accept_session()
        assert session.join.is_leaving and session.join.worker is not None
        session.send(messages.MayLeave())
    assert processes[0].wait(TIMEOUT_SECONDS / 2) == 0


def test_one_sigterm_to_each_process_of_a_group_begins_one_handover(controller):
    parent = controller.start_nodes("a", "b", store_only=True)
    sessions = [controller.accept_session() for _ in "ab"]
    for session in sessions:
        session.receive(messages.Heartbeat)
    parent.terminate()
    for session in sessions:
        session.receive(messages.Heartbeat, lambda h: h.is_leaving)
    for agent in parent.children():
        agent.terminate()
    for session in sessions:
        session.connection.close()
    assert all(controller.accept_session().join.is_leaving for _ in sessions)
    parent.terminate()
    assert parent.wait(TIMEOUT_SECONDS / 2) == 0


def test_a_handover_ends_once_no_controller_answers(controller):
    prelude = "from soapstone.node import handover; handover.CONTROLLER_TIMEOUT_SECONDS = 0.1"
    process = controller.start_nodes("a", store_only=True, prelude=prelude)
    session = controller.accept_session()
    session.receive(messages.Heartbeat)
    process.terminate()
    session.receive(messages.Heartbeat, lambda h: h.is_leaving)
    controller.stop_serving()
    assert process.wait(TIMEOUT_SECONDS / 2) == 0


def test_sigterm_during_the_fork_of_the_zygote_ends_the_node(controller):
    prelude = (
        "import os, signal\n"
        "signal.signal(signal.SIGTERM, signal.default_int_handler)\n"
        "os.register_at_fork(after_in_parent=lambda: signal.raise_signal(signal.SIGTERM))"
    )
    assert controller.start_nodes("a", prelude=prelude).wait(TIMEOUT_SECONDS / 10) == 0


def test_a_group_restarts_a_node_that_has_died(controller):
    prelude = (
        "import functools; from soapstone.node import group; group.RESTART_SECONDS = 0.01\n"
        "run_nodes = functools.partial(run_nodes, restarts_nodes=True)"
    )
    parent = controller.start_nodes("a", "b", store_only=True, prelude=prelude)
    disk_ids = {controller.accept_session().join.disk_id for _ in "ab"}
    killed, other = parent.children()
    killed.kill()
    assert controller.accept_session().join.disk_id in disk_ids and not has_ended(other)
    parent.send_signal(signal.SIGINT)
    assert parent.wait(TIMEOUT_SECONDS / 2) == 0


def test_a_failed_fork_of_a_worker_is_a_fault_of_its_run(controller, job):
    prelude = (
        "import errno, itertools, os\n"
        "calls = itertools.count()\n"
        "def fork(original=os.fork):\n"
        "    if next(calls) == 1:\n"
        "        raise OSError(errno.ENOMEM, 'injected')\n"
        "    return original()\n"
        "os.fork = fork"
    )
    _, sessions = start_pair(controller, prelude=prelude)
    Generation(sessions, job, 1).send_starts()
    failure = sessions[0].receive(messages.WorkerFailed)
    assert failure.kind == "system" and "Cannot allocate memory" in failure.reason
    sessions[1].receive(messages.WorkerListening)
    generation = Generation(sessions, job, 2)
    generation.run_workers()
    assert generation.collect_step() == run_reference(job)[0]


def test_a_node_exits_while_it_measures_its_links_and_its_speed(controller):
    """The measurement of the links ends after the event loop's tasks, which the probe needs."""
    prelude = (
        "import soapstone.node.session as session, soapstone.node.zygote as zygote\n"
        "import os, signal, threading\n"
        "has_ended = threading.Event()\n"
        "async def receive_replies(*arguments, receive=zygote.Zygote.receive_replies):\n"
        "    try:\n"
        "        await receive(*arguments)\n"
        "    finally:\n"
        "        threading.Timer(0.2, has_ended.set).start()\n"
        "zygote.Zygote.receive_replies = receive_replies\n"
        "session.measure_links = lambda *_: os.kill(os.getpid(), signal.SIGINT) or has_ended.wait()"
    )
    process = controller.start_nodes("a", prelude=prelude)
    session = controller.accept_session()
    session.send(messages.MeasureLinks(addresses=(), seconds=0.0, max_gflops_per_core=1.0))
    assert process.wait(TIMEOUT_SECONDS / 20) == 0


def test_sigterm_ends_a_node_without_a_controller_at_once(controller):
    process = controller.start_nodes("a", store_only=True)
    controller.accept_session(messages.Refusal(reason="try again", is_permanent=False))
    process.terminate()
    assert process.wait(TIMEOUT_SECONDS / 20) == 0


def test_training_resumes_from_stored_chunks_with_the_reference_digests(controller, job):
    expected = run_reference(job)
    _, sessions = start_pair(controller)
    first = Generation(sessions, job, 1)
    first.run_workers()
    for step in (1, 2):
        assert first.collect_step() == expected[step - 1]
        first.broadcast(messages.StepCommitted, step=step)
    first.collect_step()
    second = Generation(sessions, job, 2)
    assert [len(inventory.holdings) for inventory in second.inventories] == [3, 3]
    assert second.run_workers(StateKey(2, 1)) == expected[1][1]
    # Both workers read from the first holder.
    chunks = zip(build_graph(job).chunks, second.plan.list_owners(), strict=True)
    remote_bytes = sum(12 * chunk.region.element_count for chunk, owner in chunks if owner == 1)
    assert {s.name: r.moved_bytes for s, r in zip(second.sessions, second.loaded, strict=True)} == {
        "a": 0,
        "b": remote_bytes,
    }
    assert second.collect_step() == expected[2]
    second.broadcast(messages.StepCommitted, step=3)
    assert second.collect_step() == expected[3]


@pytest.mark.parametrize("outcome", ["started", "killed", "fenced"])
def test_a_restart_uses_the_standby_worker_unless_that_has_ended(controller, job, outcome):
    expected = run_reference(job)
    processes, sessions = start_pair(controller)
    first = Generation(sessions, job, 1)
    first.run_workers()
    first.collect_step()
    sessions[0].receive(messages.Heartbeat, lambda h: h.worker.step == 2)
    (zygote,) = processes[0].children()
    (previous,) = zygote.children()
    first.mark_stopped(1)
    first.broadcast(messages.StopWorker, is_restarting=True)
    wait_until(lambda: zygote.children() not in ([], [previous]))
    (standby,) = zygote.children()
    sessions[0].receive(messages.Heartbeat, lambda h: h.worker is None)
    if outcome == "killed":
        standby.kill()
    second = Generation(sessions, job, 3 if outcome == "fenced" else 2)
    if outcome != "started":
        wait_until(lambda: not zygote.children())
    assert second.run_workers(StateKey(1, 1)) == expected[0][1]
    assert second.collect_step() == expected[1]
    assert (zygote.children() == [standby]) == (outcome == "started")


def test_the_first_step_after_a_restart_extends_the_stored_chains(controller, job):
    job = replace(job, checkpoint=replace(job.checkpoint, snapshot_every=8))
    expected, (_, sessions), stored_bytes = run_reference(job), start_pair(controller), []
    for step in (1, 2, 3):
        generation = Generation(sessions, job, step)
        generation.run_workers(StateKey(step - 1, step - 1) if step > 1 else None)
        reports = generation.collect(messages.StepStored)
        assert sum_digests(reports) == expected[step - 1][1]
        stored_bytes.append(sum(report.stored_bytes for report in reports))
    assert max(stored_bytes[1:]) < 0.6 * stored_bytes[0]


def test_heartbeats_report_each_change_of_a_jobs_stored_chunks(controller, job):
    _, sessions = start_pair(controller)
    generation = Generation(sessions, job, 1)
    generation.run_workers()
    generation.collect_step()
    sessions[0].send(messages.DeleteJob(job_id=JOB_ID))
    sessions[0].receive(messages.Heartbeat, lambda h: h.entry_counts == {JOB_ID: 0})
    assert not sessions[0].receive(messages.Heartbeat).entry_counts


def test_a_worker_that_owns_no_chunk_needs_no_holder(controller, job):
    generation = Generation(start_pair(controller)[1], job, 1)
    generation.plan = replace(generation.plan, owners=((len(generation.plan.list_owners()), 0),))
    generation.run_workers()
    assert sum_digests(generation.collect(messages.StepStored)) == run_reference(job)[0][1]


def test_update_waits_for_the_commit_of_the_previous_step(controller, job):
    _, sessions = start_pair(controller)
    generation = Generation(sessions, job, 1)
    generation.run_workers()
    generation.collect_step()
    for session in sessions:
        session.receive(messages.Heartbeat, lambda h: h.worker.step == 2 and h.worker.is_waiting)
    inventories = Generation(sessions, job, 2).inventories
    assert {holding.key for i in inventories for holding in i.holdings} == {StateKey(1, 1)}


def test_killed_worker_is_reported_by_its_agent_and_named_by_its_peer(controller, job):
    processes, sessions = start_pair(controller)
    generation = Generation(sessions, job, 1)
    generation.run_workers()
    generation.collect_step()
    processes[0].children()[0].children()[0].kill()
    failure = sessions[0].receive(messages.WorkerFailed)
    assert failure.kind == "crash" and "signal 9" in failure.reason
    generation.broadcast(messages.StepCommitted, step=1)
    while isinstance(report := sessions[1].receive(messages.JobMessage), messages.StepStored):
        generation.broadcast(messages.StepCommitted, step=report.metrics.step)
    assert (report.kind, report.peer) == ("peer", "a")


@pytest.mark.parametrize(
    ("receiver", "field"),
    [
        ("connection", b"bind_host"),
        ("connection", b"node_index"),
        ("connection", b"addresses"),
        ("channel", b"WorkerListening"),
    ],
    ids=["settings", "start", "later message", "report"],
)
def test_corrupt_frame_between_agent_and_worker_is_no_crash(controller, job, receiver, field):
    prelude = (
        "from soapstone.failpoints import set_failpoint\n"
        f"def flip_bit(arrays, part): arrays[0][0] ^= part == 'body' and {field} in arrays[0]\n"
        f"set_failpoint('{receiver}.received', flip_bit)"
    )
    _, sessions = start_pair(controller, prelude=prelude)
    generation = Generation(sessions, job, 1)
    if field == b"addresses":
        generation.start_workers()
    else:
        generation.send_starts()
    failure = sessions[0].receive(messages.WorkerFailed)
    assert failure.kind == "corruption" and "checksum" in failure.reason


def test_frozen_worker_is_silent_and_dies_with_its_agent(controller, job):
    processes, sessions = start_pair(controller)
    generation = Generation(sessions, job, 1)
    generation.run_workers()
    generation.collect_step()
    children = processes[0].children(recursive=True)
    for child in children:
        child.send_signal(signal.SIGSTOP)
    sessions[0].receive(messages.Heartbeat, lambda h: h.worker.silent_seconds > 1)
    processes[0].kill()
    wait_until(lambda: len(children) == 2 and all(map(has_ended, children)))


def test_worker_over_the_memory_limit_is_killed(controller, job):
    prelude = (
        "import soapstone.runtime.worker_resources as worker, time\n"
        "worker.Engine = lambda *_: (bytearray(b'x') * (600 << 20), time.sleep(3600))"
    )
    _, sessions = start_pair(controller, prelude=prelude, memory_bytes=600 << 20)
    Generation(sessions, job, 1).start_workers()
    assert sessions[0].receive(messages.WorkerFailed).kind == "memory"
    assert sessions[0].heartbeat.peak_memory_bytes > 600 << 20


def test_the_memory_limit_holds_without_a_controller(controller, job, tmp_path, capfd):
    os.mkfifo(trigger_path := tmp_path / "trigger")
    prelude = (
        "import soapstone.runtime.worker_resources as worker, threading, time\n"
        "def allocate():\n"
        f"    open('{trigger_path}').read()\n"
        "    _ = bytearray(b'x') * (1 << 30), time.sleep(3600)\n"
        "def create_engine(*arguments, create=worker.Engine):\n"
        "    threading.Thread(target=allocate, daemon=True).start()\n"
        "    return create(*arguments)\n"
        "worker.Engine = create_engine"
    )
    processes, sessions = start_pair(controller, prelude=prelude, memory_bytes=1 << 30)
    generation = Generation(sessions, job, 1)
    generation.run_workers()
    generation.collect_step()
    (worker,) = processes[0].children()[0].children()
    sessions[0].connection.close()
    silent = controller.accept_session(messages.Refusal(reason="try again", is_permanent=False))
    assert silent.join.worker is not None
    trigger_path.write_text("")
    wait_until(lambda: has_ended(worker))
    assert f"over its limit of {1 << 30}" in capfd.readouterr().err
    assert not has_ended(processes[0])


def test_missing_chunks_and_missing_data_are_classified(controller, job, tmp_path):
    _, sessions = start_pair(controller)
    first = Generation(sessions, job, 1)
    first.start_workers(StateKey(1, 1))
    assert {failure.kind for failure in first.collect(messages.WorkerFailed)} == {"load"}
    (tmp_path / "train.bin").unlink()
    second = Generation(sessions, job, 2)
    second.run_workers()
    kinds = {failure.kind for failure in second.collect(messages.WorkerFailed)}
    assert kinds == {"data_unavailable"}


def test_refused_write_names_the_store(controller, job):
    _, sessions = start_pair(controller)
    generation = Generation(sessions, job, 1)
    controller.start_nodes("unfenced", store_only=True)
    generation.stores["unfenced"] = controller.accept_session().join.store_address
    generation.run_workers()
    for failure in generation.collect(messages.WorkerFailed):
        assert (failure.kind, failure.peer) == ("store", "unfenced")


def test_a_training_worker_outlives_its_session_and_repeats_its_last_report(controller, job):
    expected = run_reference(job)
    _, sessions = start_pair(controller)
    generation = Generation(sessions, job, 1)
    generation.run_workers()
    generation.collect_step()
    generation.broadcast(messages.StepCommitted, step=1)
    generation.collect_step()
    for session in sessions:
        session.connection.close()
    sessions = [controller.accept_session() for _ in sessions]
    generation.sessions = sorted(sessions, key=lambda session: session.join.worker.node_index)
    assert tuple(session.name for session in generation.sessions) == generation.plan.nodes
    assert {(s.join.worker.generation, s.join.worker.committed_step) for s in sessions} == {(1, 1)}
    assert generation.collect_step() == expected[1]
    generation.broadcast(messages.Fence)
    generation.collect(messages.Inventory)
    generation.broadcast(messages.StepCommitted, step=2)
    assert generation.collect_step() == expected[2]


def test_a_loading_worker_outlives_its_session_until_a_controller_stops_it(controller, job):
    processes, sessions = start_pair(controller)
    Generation(sessions, job, 1).start_workers()
    (worker,) = processes[0].children()[0].children()
    sessions[0].connection.close()
    silent = controller.accept_session(messages.Welcome(heartbeat_seconds=1, timeout_seconds=0.1))
    assert silent.join.job_ids == (JOB_ID,) and silent.join.disk_id == sessions[0].join.disk_id
    session = controller.accept_session()
    assert not (session.join.worker.is_training or has_ended(worker))
    session.connection.send(messages.StopWorker(job_id=JOB_ID, generation=1))
    wait_until(lambda: has_ended(worker))
    session.connection.close()
    controller.accept_session(messages.Refusal(reason="try again", is_permanent=False))
    controller.accept_session(messages.Refusal(reason="other version", is_permanent=True))
    assert processes[0].wait(TIMEOUT_SECONDS) == 1


@pytest.mark.parametrize("is_own_cluster", [False, True])
def test_a_refused_directory_is_offered_again(controller, is_own_cluster):
    controller.start_nodes("a", store_only=True)
    refusal = messages.Refusal(reason="another cluster", is_permanent=False, is_foreign=True)
    cluster_id = controller.accept_session(refusal).join.cluster_id
    welcome = messages.Welcome(heartbeat_seconds=0.05, timeout_seconds=3600, cluster_id=cluster_id)
    session = controller.accept_session(welcome if is_own_cluster else None)
    assert session.join.cluster_id is None
    if is_own_cluster:
        with pytest.raises(ConnectionError):
            session.receive(messages.Heartbeat)
    else:
        assert session.receive(messages.Heartbeat).store_error == refusal.reason
        session.connection.close()
    session = controller.accept_session(welcome)
    assert session.join.cluster_id == cluster_id
    assert session.receive(messages.Heartbeat).store_error is None


def test_stuck_disk_does_not_stop_heartbeats_or_shutdown(controller):
    prelude = "import os, time; os.fdatasync = lambda _: time.sleep(3600)"
    options = {"store_only": True, "io_timeout_seconds": 1, "grace_seconds": 0.1}
    process = controller.start_nodes("a", prelude=prelude, **options)
    session = controller.accept_session()
    assert session.join.draining and not process.children()
    for generation in (1, 2):
        session.send(messages.Fence(job_id=JOB_ID, generation=generation))
    assert session.receive(messages.Inventory).store_generation == 1
    session.receive(messages.Heartbeat, lambda h: "has taken over 1 s" in (h.store_error or ""))
    process.terminate()
    assert process.wait(TIMEOUT_SECONDS) == 0


def test_nodes_of_a_group_fail_alone_and_stop_together(controller):
    parent = controller.start_nodes("a", "b", "c", grace_seconds=0.1)
    assert {controller.accept_session().name for _ in range(3)} == {"a", "b", "c"}
    agents, descendants = parent.children(), parent.children(recursive=True)
    assert [os.getpgid(agent.pid) for agent in agents] == [agent.pid for agent in agents]
    agents[0].children()[0].kill()
    wait_until(lambda: has_ended(agents[0]))
    assert not any(map(has_ended, agents[1:]))
    parent.terminate()
    assert parent.wait(TIMEOUT_SECONDS) == 0 and all(map(has_ended, descendants))
