"""Members of an embedded cluster: processes that lead a process group and die with the launcher."""

import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from soapstone.local import roles
from soapstone.node.processes import describe_exit
from soapstone.outputs.directory import OutputDirectory

STOP_TIMEOUT_SECONDS = 3.0


class LocalMember:
    """The state of one process. `pid` is None until it starts, and `exit_code` until it ends."""

    def __init__(self, name: str, log_path: Path) -> None:
        self.name = name
        self.log_path = log_path
        self.pid: int | None = None
        self.exit_code: int | None = None

    @property
    def has_exited(self) -> bool:
        """Whether the process has ended."""
        return self.exit_code is not None

    def describe_exit(self) -> str:
        """Return how the member ended, with the last line of its log if it failed by itself."""
        assert self.exit_code is not None
        description = f"{self.name} {describe_exit(self.exit_code)}"
        if self.exit_code <= 0 or not self.log_path.exists():
            return description
        last_line = self.log_path.read_text(errors="replace").strip().rpartition("\n")[2]
        return f"{description} ({self.log_path}: {last_line})"


class ChildMember(LocalMember):
    """Starts `role` in a child process, which holds `descriptors` and `directory`'s lock."""

    def __init__(
        self,
        name: str,
        log_path: Path,
        role: roles.Role,
        directory: OutputDirectory,
        descriptors: Sequence[int] = (),
    ) -> None:
        super().__init__(name, log_path)
        with log_path.open("ab") as log:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", roles.__name__, name],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                process_group=0,
                pass_fds=[directory.lock_descriptor, *descriptors],
            )
        assert self._process.stdin is not None
        self._pipe = self._process.stdin
        options = roles.ChildOptions(role, directory.path, directory.lock_descriptor)
        self._pipe.write(msgspec.json.encode(options, enc_hook=str) + b"\n")
        self._pipe.flush()
        self.pid = self._process.pid
        self._reaping_lock = threading.Lock()
        self._reaper = threading.Thread(target=self._reap_group, daemon=True)
        self._reaper.start()

    def send_signal(self, signal_number: int) -> None:
        """Signal the process, unless it has exited."""
        with self._reaping_lock:
            if not self.has_exited:
                os.kill(self._process.pid, signal_number)

    def wait_for_exit(self, timeout_seconds: float | None = None) -> None:
        """Return once the whole group has been killed, or after `timeout_seconds`."""
        self._reaper.join(timeout_seconds)

    def _reap_group(self) -> None:
        # An exited leader that is not yet reaped keeps its id from being reused by another group.
        os.waitid(os.P_PID, self._process.pid, os.WEXITED | os.WNOWAIT)
        with self._reaping_lock:
            os.killpg(self._process.pid, signal.SIGKILL)
            self.exit_code = self._process.wait()
        self._pipe.close()


class NodeGroupProcess(ChildMember):
    """A child that forks `nodes`. `members` holds their states, in the same order."""

    def __init__(
        self, log_path: Path, nodes: Sequence[roles.LocalNode], directory: OutputDirectory
    ) -> None:
        self.members = [
            LocalMember(str(node.options.name), node.log_path or log_path) for node in nodes
        ]
        reading_end, writing_end = os.pipe()
        role = roles.NodesRole(tuple(nodes), writing_end)
        super().__init__("nodes", log_path, role, directory, [writing_end])
        os.close(writing_end)
        self._reader = threading.Thread(target=self._read_events, args=[reading_end], daemon=True)
        self._reader.start()

    def wait_for_descendants(self) -> None:
        """Return once no process holds the event pipe, which every descendant has inherited."""
        self._reader.join(STOP_TIMEOUT_SECONDS)

    def _read_events(self, descriptor: int) -> None:
        with os.fdopen(descriptor, "rb") as lines:
            for line in lines:
                event = msgspec.json.decode(line, type=roles.NodeEvent)
                member = self.members[event.index]
                member.pid = event.pid or member.pid
                member.exit_code = event.exit_code


def stop_members(members: Sequence[ChildMember]) -> None:
    """Send SIGTERM to all `members`, and SIGKILL to those that do not exit in time.

    Members that have inherited a blocked SIGTERM are killed at once.
    """
    is_blocked = signal.SIGTERM in signal.pthread_sigmask(signal.SIG_BLOCK, ())
    for member in members:
        member.send_signal(signal.SIGKILL if is_blocked else signal.SIGTERM)
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    for member in members:
        member.wait_for_exit(max(0.0, deadline - time.monotonic()))
        member.send_signal(signal.SIGKILL)
        member.wait_for_exit()
