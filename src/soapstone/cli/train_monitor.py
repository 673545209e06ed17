"""Monitors the embedded cluster of `train`, and fails the command if the job cannot continue."""

import time
from pathlib import Path

from soapstone.cli.pause_timer import PauseTimer
from soapstone.local.launcher import EmbeddedCluster
from soapstone.local.scratch import find_write_problem
from soapstone.outputs.progress import ProgressDisplay
from soapstone.protocol.api import JobStatus
from soapstone.spec.errors import SoapstoneError

# With less free disk, the controller may be unable to record that the job has paused.
MIN_METADATA_BYTES = 256 << 10


class TrainMonitor:
    """Reports members that exit and a full disk, and applies `pause_timeout_seconds`.

    The timeout runs from the first pause after a commit, so attempts that fail do not restart it.
    """

    def __init__(
        self, cluster: EmbeddedCluster, state_path: Path, pause_timeout_seconds: float
    ) -> None:
        self._cluster = cluster
        self._state_path = state_path
        self._pause_timeout_seconds = pause_timeout_seconds
        self._step: int | None = None
        self._timer: PauseTimer | None = None

    def check_cluster(self, status: JobStatus | None, display: ProgressDisplay) -> None:
        """Raise SoapstoneError if the cluster has ended, or the job's pause has timed out."""
        self._cluster.check_running()
        for description in self._cluster.list_new_exits():
            display.show_message(description)
        if status is not None and (status.step != self._step or status.is_held):
            self._step = status.step
            self._timer = None
            return
        disk_problem = find_write_problem(self._state_path, MIN_METADATA_BYTES)
        reason = disk_problem or (status.reason if status and status.state == "paused" else None)
        if reason is None:
            return
        advice = "The same command resumes at the last committed step"
        if exited_members := self._cluster.exited_members:
            reason += f" ({'; '.join(member.describe_exit() for member in exited_members)})"
            advice = "Running the same command again restarts every node"
        elif "recover --accept-loss" in reason:
            advice = f"Run `soapstone recover --directory {self._state_path.parent} --accept-loss`"
        elif status is not None and status.copy_count == 0:
            advice = f"`soapstone rebuild {self._state_path.parent}` recomputes the step"
        elif status is not None and status.quarantines and disk_problem is None:
            advice = (
                "After a repair, or on another machine, run `soapstone unquarantine "
                f"{' '.join(status.quarantines)} --directory {self._state_path.parent}` and resume"
            )
        if self._timer is None:
            self._timer = PauseTimer(time.monotonic(), self._pause_timeout_seconds)
            if disk_problem is not None:
                display.show_message(f"paused: {disk_problem}")
            display.show_message(f"{advice}. Giving up in {self._pause_timeout_seconds:g} s.")
        if self._timer.has_expired(time.monotonic(), None if disk_problem else status):
            position = "" if self._step is None else f" after step {self._step}"
            raise SoapstoneError(f"the job is paused{position}: {reason}. {advice}.")
