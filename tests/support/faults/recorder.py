"""Concurrent clients that keep a cluster training, and record every request and reply."""

import contextlib
import functools
import tempfile
import threading
import time
import uuid
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.jobs.backup import read_backup
from soapstone.models.build import build_graph
from soapstone.models.weights import load_initial_state
from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk
from soapstone.outputs.export import PinnedStep
from soapstone.outputs.step_log import build_step_lines
from tests.support.faults import history
from tests.support.faults.checker import list_kept_steps

POLL_SECONDS = 0.1
HISTORY_SECONDS = 0.5
HISTORY_OVERLAP_STEPS = 5
REQUEST_TIMEOUT_SECONDS = 2.0
EXPORT_TIMEOUT_SECONDS = 30.0
FINAL_STEP_COUNT = 3


def compute_backup_digest(directory: Path) -> str:
    """Return the state digest of the files of `export --full-state`, ignoring the manifest's."""
    backup = read_backup(directory)
    job = replace(backup.job, start_step=backup.step, initial_state=backup.state)
    graph = build_graph(job)
    states = {
        chunk.number: ChunkState(*np.empty((3, chunk.region.element_count), np.float32))
        for chunk in graph.chunks
    }
    load_initial_state(job, graph, states)
    return format_digest(sum(hash_chunk(n, backup.step, state) for n, state in states.items()))


class Recorder:
    """A context manager that submits `job`, again whenever it finishes, and watches it.

    Two clients race to make each submission. Each controller has a client that asks only it for
    the status, so a deposed controller is asked too. Other clients list the jobs, read the
    history and each new plan, and export every `export_seconds`. `status` is the newest status of
    the current job, and `commit_count` the number of steps seen over all of `job_ids`. The search
    seed is the number of earlier submissions. Several recorders may share a cluster.
    """

    def __init__(
        self,
        path,
        address,
        token,
        job,
        *,
        ca_file=None,
        strategy="search",
        plan=None,
        export_seconds=2.0,
    ):
        self.path = Path(path)
        self.job = job
        self._planning = {"strategy": strategy, "plan": plan}
        self._plan_ids = {None}
        self.status = None
        self.commit_count = 0
        self._address = address
        self._export_seconds = export_seconds
        self._create_client = functools.partial(Client, token=token, ca_file=ca_file)
        self._key_prefix = uuid.uuid4().hex[:8]
        self.job_ids = []
        self._steps = {}
        self._history_steps = {}
        self._lock = threading.Lock()
        self._stopping = threading.Event()
        self._threads = []

    def __enter__(self):
        self._writer = history.RecordWriter(self.path)
        self._writer.write_event(history.Start(history.get_time(), self.job))
        for index in range(2):
            self._start_client(f"submitter{index}", self._submit_next_job, POLL_SECONDS)
        for index, address in enumerate(self._address.split(",")):
            self._start_client(f"watcher{index}", self._read_status, POLL_SECONDS, address)
        self._start_client("lister", self._list_jobs, HISTORY_SECONDS)
        self._start_client("historian", self._read_recent_history, HISTORY_SECONDS)
        self._start_client("planner", self._read_new_plan, POLL_SECONDS)
        self._start_client(
            "exporter", self._export_job, self._export_seconds, None, EXPORT_TIMEOUT_SECONDS
        )
        return self

    def __exit__(self, *_):
        self._stop_clients()
        self._writer.close()

    @contextlib.contextmanager
    def record_fault(self, kind, target, is_outage=False):
        """Record that a fault lasts while the `with` block runs."""
        started_at = history.get_time()
        yield
        self._writer.write_event(
            history.Fault(kind, target, started_at, history.get_time(), is_outage)
        )

    def record_status(self, client):
        """Return the current job's status from a new request of `client`, and record the reply."""
        sent_at = history.get_time()
        reply = _get_status(client, self.status.job_id)
        self._writer.write_event(
            history.Request("scenario", "status", sent_at, history.get_time(), reply)
        )
        return reply.statuses[0]

    def wait_for_commits(self, step_count, timeout_seconds) -> bool:
        """Return whether `step_count` further steps are seen within `timeout_seconds`."""
        expected_count = self.commit_count + step_count
        deadline = time.monotonic() + timeout_seconds
        while self.commit_count < expected_count and time.monotonic() < deadline:
            time.sleep(0.01)
        return self.commit_count >= expected_count

    def finish(self, timeout_seconds):
        """Wait for progress, cancel the job, and read every job's history and stored steps.

        Call this after the last fault has ended. The first listing keeps steps that were committed
        before the call, but not polled yet, from counting as progress.
        """
        client = self._create_client(self._address, timeout_seconds=timeout_seconds)
        self._list_jobs(history.FINAL_CLIENT, client)
        has_progressed = self.wait_for_commits(FINAL_STEP_COUNT, timeout_seconds)
        self._stop_clients()
        for job_id in self.job_ids if has_progressed else ():
            cancel_job = functools.partial(self._cancel_job, client, job_id)
            self._record_request(history.FINAL_CLIENT, "cancel", cancel_job)
            self._read_history(history.FINAL_CLIENT, client, job_id, 0)
            list_samples = functools.partial(_list_samples, client, job_id)
            self._record_request(history.FINAL_CLIENT, "samples", list_samples)
            self._export_job(history.FINAL_CLIENT, client, job_id)
            for step in list_kept_steps(self.job, self._steps[job_id]):
                export_step = functools.partial(_export_state, client, job_id, step)
                self._record_request(history.FINAL_CLIENT, "export", export_step)
        self._list_jobs(history.FINAL_CLIENT, client)
        self._writer.write_event(history.End(history.get_time()))

    def _start_client(
        self, name, send, interval_seconds, address=None, timeout_seconds=REQUEST_TIMEOUT_SECONDS
    ):
        client = self._create_client(address or self._address, timeout_seconds=timeout_seconds)

        def run_client():
            while not self._stopping.wait(interval_seconds):
                send(name, client)

        self._threads.append(threading.Thread(target=run_client, daemon=True))
        self._threads[-1].start()

    def _stop_clients(self):
        self._stopping.set()
        for thread in self._threads:
            thread.join()

    def _record_request(self, name, operation, send):
        sent_at = history.get_time()
        try:
            reply = send()
        except Exception as error:
            reply = history.Failure(type(error).__name__, str(error))
        request = history.Request(name, operation, sent_at, history.get_time(), reply)
        self._writer.write_event(request)
        if isinstance(reply, history.Statuses):
            self._record_statuses(reply.statuses)
        return reply

    def _record_statuses(self, statuses):
        with self._lock:
            for status in statuses:
                if status.job_id in self._steps and status.step >= self._steps[status.job_id]:
                    if status.job_id == self.job_ids[-1]:
                        self.status = status
                    self.commit_count += status.step - self._steps[status.job_id]
                    self._steps[status.job_id] = status.step

    def _submit_next_job(self, name, client):
        with self._lock:
            index = len(self.job_ids)
            if index and self._steps[self.job_ids[-1]] < self.job.last_step:
                return
        key = f"{self._key_prefix}-{index}"

        def submit_job():
            job_id = client.submit_job(
                self.job, idempotency_key=key, search_seed=index, **self._planning
            )
            return history.Submitted(key, job_id)

        reply = self._record_request(name, "submit", submit_job)
        with self._lock:
            if isinstance(reply, history.Submitted) and len(self.job_ids) == index:
                self._steps[reply.job_id] = self.job.start_step
                self.job_ids.append(reply.job_id)

    def _read_status(self, name, client):
        for job_id in self.job_ids[-1:]:
            self._record_request(name, "status", functools.partial(_get_status, client, job_id))

    def _list_jobs(self, name, client):
        self._record_request(name, "list", lambda: history.Statuses(client.list_jobs(), True))

    def _read_recent_history(self, name, client):
        """Read the newest rows of the last job, so that a later change to them is detected."""
        for job_id in self.job_ids[-1:]:
            after_step = max(0, self._history_steps.get(job_id, 0) - HISTORY_OVERLAP_STEPS)
            reply = self._read_history(name, client, job_id, after_step)
            if isinstance(reply, history.Rows) and reply.rows:
                self._history_steps[job_id] = reply.rows[-1].metrics.step

    def _read_history(self, name, client, job_id, after_step):
        def get_rows():
            return history.Rows(job_id, after_step, client.get_history(job_id, after_step))

        return self._record_request(name, "history", get_rows)

    def _read_new_plan(self, name, client):
        if (status := self.status) and status.plan_id not in self._plan_ids:
            get_plan = functools.partial(_describe_plan, client, status.job_id)
            if isinstance(self._record_request(name, "plan", get_plan), history.Planned):
                self._plan_ids.add(status.plan_id)

    def _export_job(self, name, client, job_id=None):
        job_id = job_id or (self.status and self.status.job_id)
        if job_id and self._steps[job_id] > self.job.start_step:
            self._record_request(name, "export", functools.partial(_export_state, client, job_id))

    @staticmethod
    def _cancel_job(client, job_id):
        status = client.get_status(job_id)
        return history.Statuses([status if status.is_final else client.cancel_job(job_id)])


def _get_status(client, job_id):
    return history.Statuses([client.get_status(job_id)])


def _list_samples(client, job_id):
    lines = build_step_lines(client.get_job(job_id), client.get_history(job_id))
    return history.Samples(job_id, {line.step: line.samples for line in lines})


def _describe_plan(client, job_id):
    plan = client.get_plan(job_id)
    is_resident = any(s.resident_weights or s.resident_accumulators for s in plan.strategy.stages)
    exchange = plan.strategy.gradient_exchange if is_resident else "direct"
    return history.Planned(job_id, plan.node_count, exchange, plan.snapshot_interval)


def _export_state(client, job_id, kept_step=None):
    with tempfile.TemporaryDirectory() as directory:
        with PinnedStep(client, job_id, kept_step) as pinned:
            pinned.write_backup(Path(directory))
        digest = compute_backup_digest(Path(directory))
        return history.Exported(job_id, pinned.step, digest, is_kept=kept_step is not None)
