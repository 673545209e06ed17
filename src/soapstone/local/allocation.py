"""One `train` on all machines of a Slurm job step. journal/slurm.md has the design.

The first task runs the embedded cluster of the shared directory, whose own nodes only store. They
are the metadata's witnesses. The first task of every machine adds that machine's nodes.
"""

import math
import os
import signal
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from enum import Enum

from msgspec.structs import replace

from soapstone.local import slurm
from soapstone.local.launcher import START_TIMEOUT_SECONDS, EmbeddedCluster, RemoteNodes
from soapstone.local.machine_nodes import MachineNodes
from soapstone.local.member import LocalMember, stop_members
from soapstone.local.sharing import has_temporary_cluster
from soapstone.local.step_file import MAX_IDLE_ALLOCATION_COUNT, StepFile, StepState
from soapstone.outputs.directory import DirectoryLockedError
from soapstone.spec.errors import SoapstoneError

POLL_SECONDS = 0.25
# Counted from the start of the first machine's nodes. A later machine joins the running job.
MACHINE_TIMEOUT_SECONDS = 120.0
END_TIME_INTERVAL_SECONDS = 60.0
STOP_MARGIN_SECONDS = 60.0
# Task N requeues after this delay times sqrt(N), unless Slurm is already ending the job.
REQUEUE_DELAY_SECONDS = 2.0


class StopReason(Enum):
    """Why an unfinished job leaves its allocation."""

    TERMINATION = "Slurm has sent SIGTERM"
    REQUEST = "SIGUSR1 has arrived"
    TIME_LIMIT = "the time limit is near"


class Allocation:
    """One task's role in a distributed `train`. The controller listens on `interface`, if given.

    During `lead_tasks`, the caller sets `is_saved` once no store has a needed step, and
    `needs_requeue` if the job should continue in another allocation. `has_saved_progress` is that
    of `StepState`.
    """

    def __init__(self, machine: MachineNodes, interface: str | None) -> None:
        self.machine = machine
        self.is_saved = False
        self.has_saved_progress = False
        self.needs_requeue = False
        self._task = machine.task
        self._interface = interface
        self._step_file = StepFile(machine.task, machine.directory)
        self._started_at = time.time()
        self._end_time: float | None = None
        self._end_time_read_at = -math.inf
        self._signals = slurm.StopSignals()
        if self._task.cpu_ids:  # The other tasks of this machine exit.
            os.sched_setaffinity(0, self._task.cpu_ids)

    @contextmanager
    def lead_tasks(self) -> Iterator[None]:
        """Run the block as the first task. The other tasks end with it.

        The job is requeued for as long as a command such as `verify` has the directory.
        """
        is_displaced = False
        try:
            with self._step_file.hold_lock():
                try:
                    yield
                finally:
                    with suppress(OSError):  # A full disk must not hide the block's error.
                        self._update_state(
                            has_ended=True,
                            is_saved=self.is_saved,
                            has_saved_progress=self.has_saved_progress,
                        )
        except DirectoryLockedError:
            is_displaced = has_temporary_cluster(self.machine.directory)
            raise
        finally:
            if self.is_saved:
                self.machine.delete_stores()
            if self.needs_requeue or is_displaced:
                self._requeue_job(needs_progress=not is_displaced)

    def create_cluster(self) -> EmbeddedCluster:
        """Return the cluster that the first task runs."""
        host = slurm.find_own_address(self._task, self._interface)
        return _AllocationCluster(self.machine, host, lambda url: self._update_state(address=url))

    def serve_machine(self) -> None:
        """Run this machine's nodes until the first task ends. Requeue the job if that was lost."""
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while (state := self._step_file.read_state()) is None:
            if time.monotonic() > deadline:
                raise SoapstoneError(
                    f"the first task has not created {self._step_file.path}; all tasks need the "
                    "same --output, on a shared file system"
                )
            time.sleep(POLL_SECONDS)
        is_released = self._step_file.watch_lock()
        while state.address is None and not is_released.wait(POLL_SECONDS):
            state = self._read_state()
        if state.address is not None:
            with self.machine.run_nodes(state.address) as group:
                reported: list[LocalMember] = []
                while not is_released.wait(POLL_SECONDS):
                    for member in [m for m in group.members if m.has_exited and m not in reported]:
                        print(f"{member.describe_exit()}; it is not restarted", flush=True)
                        reported.append(member)
        state = self._read_state()
        if state.is_saved:
            self.machine.delete_stores()
        if not state.has_ended:
            time.sleep(REQUEUE_DELAY_SECONDS * math.sqrt(self._task.index))
            self._requeue_job("the controller's task was lost; ")

    def find_stop_reason(self, save_seconds: float, pending_count: int = 0) -> StopReason | None:
        """Return why the job must be saved now, if a save takes `save_seconds`.

        `pending_count` saves are due already, and one more may begin. At least half of the
        allocation's time is for training.
        """
        if self._signals.has_arrived(signal.SIGTERM):
            return StopReason.TERMINATION
        if self._signals.has_arrived(signal.SIGUSR1):
            return StopReason.REQUEST
        if time.monotonic() - self._end_time_read_at > END_TIME_INTERVAL_SECONDS:
            with suppress(SoapstoneError):  # Slurm's controller may be restarting.
                self._end_time = slurm.read_end_time(self._task)
            self._end_time_read_at = time.monotonic()
        if self._end_time is None:
            return None
        max_margin_seconds = (self._end_time - self._started_at) / 2
        total_seconds = (pending_count + 2) * save_seconds
        margin_seconds = min(STOP_MARGIN_SECONDS + total_seconds, max_margin_seconds)
        return StopReason.TIME_LIMIT if time.time() >= self._end_time - margin_seconds else None

    def get_remaining_seconds(self) -> float:
        """Return the time until the last known time limit."""
        return math.inf if self._end_time is None else self._end_time - time.time()

    def _read_state(self) -> StepState:
        if (state := self._step_file.read_state()) is None:
            raise SoapstoneError(f"{self._step_file.path} was moved or deleted")
        return state

    def _update_state(self, **changes: object) -> None:
        self._step_file.append_state(replace(self._read_state(), **changes))

    def _requeue_job(self, prefix: str = "", needs_progress: bool = True) -> None:
        """Requeue the Slurm job, unless Slurm has cancelled it or it makes no progress.

        Outside a grace time, SIGTERM means that the job is cancelled or already requeued.
        """
        try:
            if self._signals.has_arrived(signal.SIGTERM) and not slurm.is_in_grace_time(self._task):
                return
            if needs_progress and not self._step_file.has_recent_progress():
                raise SoapstoneError(f"{MAX_IDLE_ALLOCATION_COUNT} allocations have logged no step")
            print(f"{prefix}requeuing job {self._task.job_id}", flush=True)
            slurm.requeue_job(self._task)
        except SoapstoneError as error:
            print(f"{prefix}the job is not requeued: {error}", file=sys.stderr, flush=True)


class _AllocationCluster(EmbeddedCluster):
    """Calls `publish_address` once the other machines can start their nodes."""

    storage_description = "Steps are stored on those machines' disks."

    def __init__(
        self, machine: MachineNodes, host: str, publish_address: Callable[[str], None]
    ) -> None:
        shares = machine.shares
        remote = RemoteNodes(host, shares.machine_count * shares.node_count)
        super().__init__(machine.directory, None, awaits_client=True, remote=remote)
        self._machine = machine
        self._publish_address = publish_address

    def _start_members(self) -> None:
        super()._start_members()
        self._publish_address(self.address)
        self._machine_group = self._cleanup.enter_context(self._machine.run_nodes(self.address))
        self._cleanup.callback(stop_members, self._controllers)  # Before any node.

    def _list_members(self) -> list[LocalMember]:
        return [*super()._list_members(), *self._machine_group.members]

    def _wait_for_joins(self, report: Callable[[str], object]) -> None:
        super()._wait_for_joins(report)
        self._wait_for_group(self._machine_group, report)
        client = self.create_client()
        stores = {member.name for member in self._group.members}
        machine_count = self._machine.task.machine_count
        deadline = time.monotonic() + MACHINE_TIMEOUT_SECONDS

        def count_machines() -> int:
            nodes = (status.node for status in client.list_nodes() if status.is_connected)
            return len({node.host for node in nodes if node.name not in stores})

        self._wait_until(lambda: count_machines() >= machine_count or time.monotonic() > deadline)
        if (count := count_machines()) < machine_count:
            report(f"only {count} of {machine_count} machines have joined; see their logs")
