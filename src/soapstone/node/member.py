"""One member of a cluster as a child process that leads a process group and dies with its parent.

The child reads its options from standard input, which keeps secrets out of process arguments.
The parent holds that pipe open, so end of file means that the parent has ended, even by SIGKILL.
"""

import contextlib
import logging
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from soapstone.control.options import ControllerOptions
from soapstone.node.options import NodeOptions
from soapstone.spec.errors import SoapstoneError

STOP_TIMEOUT_SECONDS = 3.0


class ControllerRole(msgspec.Struct, frozen=True, tag=True):
    """Run a controller."""

    options: ControllerOptions


class NodeRole(msgspec.Struct, frozen=True, tag=True):
    """Run a node, with all of its processes restricted to `cpu_ids`, if given."""

    options: NodeOptions
    cpu_ids: tuple[int, ...] | None = None


class ProgramRole(msgspec.Struct, frozen=True, tag=True):
    """Run the external program `command` in `working_directory`."""

    command: tuple[str, ...]
    working_directory: str


Role = ControllerRole | NodeRole | ProgramRole


class Member:
    """Starts `role`, with its output appended to `log_path` (None: to our standard error).

    The child holds `inherited_descriptors`, such as a lock, for as long as it runs.
    """

    def __init__(
        self,
        name: str,
        role: Role,
        log_path: Path | None,
        inherited_descriptors: Sequence[int] = (),
    ) -> None:
        self.name = name
        self.log_path = log_path
        with log_path.open("ab") if log_path else contextlib.nullcontext() as log:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__, name],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                bufsize=0,
                process_group=0,
                pass_fds=inherited_descriptors,
                # NumPy would start one idle BLAS thread per CPU in every process.
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
            )
        assert self._process.stdin is not None
        self._pipe = self._process.stdin
        self._pipe.write(msgspec.json.encode(role, enc_hook=str) + b"\n")
        self.pid = self._process.pid
        self._reaping_lock = threading.Lock()
        self._reaper = threading.Thread(target=self._reap_group, daemon=True)
        self._reaper.start()

    @property
    def is_running(self) -> bool:
        """Whether the group's leader has not exited."""
        return self._process.returncode is None

    def describe_exit(self) -> str:
        """Return how the member ended, with the last line of its log if it failed by itself."""
        status = self._process.returncode
        if status < 0:
            return f"{self.name} was ended by {signal.Signals(-status).name}"
        description = f"{self.name} exited with status {status}"
        if status == 0 or self.log_path is None:
            return description
        last_line = self.log_path.read_text(errors="replace").strip().rpartition("\n")[2]
        return f"{description} ({self.log_path}: {last_line})"

    def send_signal(self, signal_number: int) -> None:
        """Signal the group's leader, if it is running."""
        with self._reaping_lock:
            if self.is_running:
                os.kill(self.pid, signal_number)

    def wait_for_exit(self, timeout_seconds: float | None = None) -> None:
        """Return once the whole group has been killed, or after `timeout_seconds`."""
        self._reaper.join(timeout_seconds)

    def _reap_group(self) -> None:
        # An exited leader that is not yet reaped keeps its id from being reused by another group.
        os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOWAIT)
        with self._reaping_lock:
            os.killpg(self.pid, signal.SIGKILL)
            self._process.wait()
        self._pipe.close()


def stop_members(members: Sequence[Member]) -> None:
    """Send SIGTERM to all `members`, and SIGKILL to those that do not exit in time."""
    for member in members:
        member.send_signal(signal.SIGTERM)
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    for member in members:
        member.wait_for_exit(max(0.0, deadline - time.monotonic()))
        member.send_signal(signal.SIGKILL)
        member.wait_for_exit()


def _kill_group_when_parent_ends(descriptor: int) -> None:
    os.read(descriptor, 1)
    os.killpg(0, signal.SIGKILL)


def run_role(role: Role) -> int:
    """Import only what `role` needs, run it, and return the exit status."""
    if isinstance(role, ProgramRole):
        return subprocess.call(role.command, cwd=role.working_directory, stdin=subprocess.DEVNULL)
    if isinstance(role, ControllerRole):
        from soapstone.control.server import run_controller

        run_controller(role.options)
    else:
        if role.cpu_ids is not None:
            os.sched_setaffinity(0, role.cpu_ids)
        from soapstone.node.agent import run_node

        run_node(role.options)
    return 0


def configure_logging() -> None:
    """Send the log of a controller or node to standard error."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(name)s: %(message)s")


def _run_member() -> None:
    line = sys.stdin.buffer.readline()
    role = msgspec.json.decode(line, type=Role, dec_hook=lambda _, text: Path(text))
    threading.Thread(target=_kill_group_when_parent_ends, args=(os.dup(0),), daemon=True).start()
    configure_logging()
    try:
        sys.exit(run_role(role))
    except SoapstoneError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    _run_member()
