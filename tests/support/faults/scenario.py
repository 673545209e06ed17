"""A cluster under the recorder's load, the faults that can be injected, and the final check."""

import contextlib
import signal

import pytest
from msgspec.structs import replace

from tests.support.commands import wait_until
from tests.support.faults import checker, disks
from tests.support.faults.cluster import TOKEN, Cluster, kill_processes, send_signal, stop_processes
from tests.support.faults.history import read_events
from tests.support.faults.patches import get_disk_fault_path
from tests.support.faults.recorder import Recorder
from tests.support.faults.sample_log import read_computed_samples
from tests.support.jobs import build_tiny_job

# A hang, also on an overloaded machine. Recovery times are measured in benchmarks/recovery.py.
RECOVERY_LIMIT_SECONDS = 180
ENDLESS_STEP_COUNT = 1_000_000
FULL_STATE_INTERVAL = 1
REDO_LOG_INTERVAL = 5

in_both_formats = pytest.mark.parametrize(
    "snapshot_interval", [FULL_STATE_INTERVAL, REDO_LOG_INTERVAL], ids=["full-state", "redo-log"]
)


def check_recorded_run(recorder, limit_seconds=RECOVERY_LIMIT_SECONDS) -> list[checker.Violation]:
    """End the record, and return its violations."""
    recorder.finish(limit_seconds)
    return _find_violations(recorder, limit_seconds)


def _find_violations(recorder, limit_seconds, cluster=None):
    """Return the violations in the record. With `cluster`, check samples and availability too."""
    record = checker.Record(read_events(recorder.path))
    reference = checker.Reference(record.job).get_steps(record.highest_step)
    violations = checker.check_record(record, reference, limit_seconds)
    if cluster is not None:
        computed_samples = read_computed_samples(cluster.directory)
        violations += checker.check_computed_samples(record, reference, computed_samples)
        violations += checker.check_availability(record)
    return violations


@contextlib.contextmanager
def start_scenario(
    launcher, directory, snapshot_interval, job=None, strategy="fsdp", plan=None, **cluster_options
):
    """Yield a scenario whose job has committed steps. The default job is tiny and endless."""
    job = job or build_tiny_job(directory, last_step=ENDLESS_STEP_COUNT)
    job = replace(job, checkpoint=replace(job.checkpoint, snapshot_every=snapshot_interval))
    with (
        Cluster(launcher, directory / "cluster", **cluster_options) as cluster,
        Recorder(
            directory / "record.jsonl", cluster.address, TOKEN, job, strategy=strategy, plan=plan
        ) as recorder,
    ):
        wait_until(lambda: recorder.commit_count)
        yield Scenario(cluster, recorder)


class Scenario:
    """Each fault is a context manager that records it, and ends it with the `with` block.

    "The job" is the current one of `recorder`, the first of `recorders`.
    """

    def __init__(self, cluster, *recorders):
        self.cluster = cluster
        self.client = cluster.client
        self.recorders = recorders
        self.recorder = recorders[0]

    def get_status(self):
        """Return the current job's status from a new request.

        The reply is recorded: a fault that ends at this status may be shorter than a poll interval.
        """
        return self.recorder.record_status(self.client)

    def wait_until(self, condition):
        """Return the first true result of `condition`. A timeout reports the job's status."""
        try:
            return wait_until(condition, RECOVERY_LIMIT_SECONDS)
        except AssertionError as error:
            statuses = [recorder.status for recorder in self.recorders]
            error.add_note(f"logs: {self.cluster.directory}; statuses: {statuses}")
            raise

    def wait_for_progress(self):
        """Return once each recorder has seen a step that was computed entirely after this call."""
        steps = {status.job_id: status.step for status in self.client.list_jobs()}
        counts = {r: sum(steps.get(job_id, 0) for job_id in r.job_ids) for r in self.recorders}
        self.wait_until(lambda: all(r.commit_count >= count + 3 for r, count in counts.items()))

    def wait_for_status(self, condition):
        """Return the first status from now on that satisfies `condition`."""
        return self.wait_until(lambda: condition(status := self.get_status()) and status)

    def wait_for_pause(self):
        return self.wait_for_status(lambda status: status.state == "paused")

    def wait_for_nodes(self):
        """Return once every node is connected."""
        self.wait_until(lambda: all(node.is_connected for node in self.client.list_nodes()))

    def wait_for_two_copies(self, status):
        """Return once the nodes' files hold two valid copies of the step in `status`."""
        nodes = self.cluster.nodes
        self.wait_until(lambda: disks.has_two_copies(nodes, status.job_id, status.latest))

    def wait_for_pinned_copies(self, job_id):
        """Return once the nodes' files hold two valid copies of each pinned step of `job_id`."""

        def has_copies():
            rows = (item.row for item in self.client.list_checkpoints(job_id) if item.pins)
            return all(disks.has_two_copies(self.cluster.nodes, job_id, row) for row in rows)

        self.wait_until(has_copies)

    def pause_job(self):
        """Hold the job at a step that has two copies, and return its status."""
        self.client.pause_job(self.recorder.status.job_id)
        status = self.get_status()
        self.wait_for_two_copies(status)
        return status

    def find_copies(self, status) -> list[disks.Copy]:
        """Return the valid copies of chunk 0 of the step in `status`."""
        return disks.find_valid_copies(self.cluster.nodes, status.job_id, status.latest)[0]

    def find_computing_node(self):
        """Return a node that has a worker of the current job."""

        def find_node():
            status = self.get_status()
            nodes = map(self.cluster.get_member, status.nodes if status.state == "running" else ())
            return next((node for node in nodes if node.list_workers()), None)

        return self.wait_until(find_node)

    def list_violations(self) -> list[checker.Violation]:
        """End the records, and return their violations."""
        for recorder in self.recorders:
            recorder.finish(RECOVERY_LIMIT_SECONDS)
        return [
            violation
            for recorder in self.recorders
            for violation in _find_violations(recorder, RECOVERY_LIMIT_SECONDS, self.cluster)
        ]

    def check_promises(self):
        """Check the records, the stored steps' copies, and that no member has crashed."""
        violations = self.list_violations()
        assert not violations, violations[:10]
        for status in self.client.list_jobs():
            if status.latest is not None:
                self.wait_for_two_copies(status)
                self.wait_for_pinned_copies(status.job_id)
        for member in self.cluster.members:
            log = member.log_path.read_text()
            assert member.is_running, f"{member.name} has ended: {log[-2000:]}"
            assert "Traceback" not in log, f"{member.name}: {log[log.index('Traceback') :][:4000]}"

    @contextlib.contextmanager
    def record_fault(self, kind, target, is_outage=False):
        """Record, in every record, that a fault lasts while the `with` block runs."""
        with contextlib.ExitStack() as stack:
            for recorder in self.recorders:
                stack.enter_context(recorder.record_fault(kind, target, is_outage))
            yield

    @contextlib.contextmanager
    def kill_members(self, kind, members, is_outage=False):
        """Kill all processes of `members` at once, and start them again at the end."""
        with self.record_fault(kind, _join_names(members), is_outage):
            kill_processes([process for member in members for process in member.list_processes()])
            yield
            for member in members:
                member.start()

    @contextlib.contextmanager
    def cut_power(self, members):
        """Kill `members`, and drop the segments that they have not fsynced."""
        with self.kill_members("power loss", members):
            for member in members:
                disks.drop_unsynced_segments(member)
            yield

    @contextlib.contextmanager
    def kill_processes(self, kind, member, processes):
        """Kill `processes`, which `member` has to replace by itself."""
        with self.record_fault(kind, member.name):
            kill_processes(processes)
            yield

    @contextlib.contextmanager
    def freeze_processes(self, kind, member, processes):
        """Stop `processes` of `member`, whose connections stay open, and wake them at the end."""
        with self.record_fault(kind, member.name):
            stop_processes(processes)
            try:
                yield
            finally:
                send_signal(processes, signal.SIGCONT)

    @contextlib.contextmanager
    def break_disks(self, kind, nodes):
        """Make the disks of `nodes` "full", "failing" or "stuck"."""
        paths = [get_disk_fault_path(node.directory, kind) for node in nodes]
        with self.record_fault(f"{kind} disk", _join_names(nodes)):
            for path in paths:
                path.touch()
            yield
            for path in paths:
                path.unlink()

    def inject_fault(self, action, role, member):
        """Return the fault that applies "kill" or "freeze" to a `role` in `member`.

        A "worker" is a child of a node. An "agent", "controller" or "etcd" is the main process.
        """
        kind = f"{action} {role}"
        processes = member.list_workers() if role == "worker" else [member.process]
        if action == "freeze":
            return self.freeze_processes(kind, member, processes)
        if role == "worker":
            return self.kill_processes(kind, member, processes)
        return self.kill_members(kind, [member])


def _join_names(members):
    return ",".join(member.name for member in members)
