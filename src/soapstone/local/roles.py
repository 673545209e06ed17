"""What a child process of the launcher can run, and that process's entry point.

The child reads its role from standard input, which keeps secrets out of process arguments. The
parent holds that pipe open, so end of file means that the parent has ended, even by SIGKILL.
"""

import logging
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from soapstone.controller.options import ControllerOptions
from soapstone.node.options import NodeOptions
from soapstone.outputs.directory import is_directory_moved
from soapstone.spec.errors import SoapstoneError
from soapstone.spec.redaction import redact_text
from soapstone.spec.terminal_text import escape_controls

LOCATION_POLL_SECONDS = 0.05


class LocalNode(msgspec.Struct, frozen=True):
    """A node whose processes are restricted to `cpu_ids` and write to `log_path`, if given."""

    options: NodeOptions
    cpu_ids: tuple[int, ...] | None = None
    log_path: Path | None = None

    def prepare_process(self) -> None:
        """Apply the settings to the calling process."""
        if self.cpu_ids is not None:
            os.sched_setaffinity(0, self.cpu_ids)
        if self.log_path is not None:
            with self.log_path.open("ab") as log:
                os.dup2(log.fileno(), sys.stdout.fileno())
                os.dup2(log.fileno(), sys.stderr.fileno())


class NodeEvent(msgspec.Struct, frozen=True):
    """Node `index` has started as `pid`, or has ended with `exit_code`."""

    index: int
    pid: int | None = None
    exit_code: int | None = None


class ControllerRole(msgspec.Struct, frozen=True, tag=True):
    """Run a controller."""

    options: ControllerOptions


class NodesRole(msgspec.Struct, frozen=True, tag=True):
    """Fork `nodes`, and write one `NodeEvent` per line to `event_descriptor`."""

    nodes: tuple[LocalNode, ...]
    event_descriptor: int


class ProgramRole(msgspec.Struct, frozen=True, tag=True):
    """Run the external program `command` in `working_directory`."""

    command: tuple[str, ...]
    working_directory: Path


Role = ControllerRole | NodesRole | ProgramRole


class ChildOptions(msgspec.Struct, frozen=True):
    """A child runs `role` while `directory` is the one that is locked by `lock_descriptor`."""

    role: Role
    directory: Path
    lock_descriptor: int


class LogFormatter(logging.Formatter):
    """Omits the credentials in users' URLs, and escapes the control characters in their text."""

    def format(self, record: logging.LogRecord) -> str:
        return escape_controls(redact_text(super().format(record)))


def configure_logging() -> None:
    """Send the log of a controller or node to standard error."""
    handler = logging.StreamHandler()
    handler.setFormatter(LogFormatter("%(asctime)s %(name)s: %(message)s"))
    logging.basicConfig(level=logging.INFO, handlers=[handler])


def run_local_nodes(
    nodes: Sequence[LocalNode], report: Callable[[NodeEvent], object], restarts_nodes: bool = False
) -> None:
    """Load the kernels once, fork `nodes`, and return when all of them have ended."""
    from soapstone.node.group import run_nodes

    run_nodes(
        [node.options for node in nodes],
        on_start=lambda index, pid: report(NodeEvent(index, pid=pid)),
        on_exit=lambda index, exit_code: report(NodeEvent(index, exit_code=exit_code)),
        prepare_child=lambda index: nodes[index].prepare_process(),
        restarts_nodes=restarts_nodes,
    )


def _run_role(role: Role) -> int:
    """Import only what `role` needs, run it, and return the exit status."""
    if isinstance(role, ProgramRole):
        status = subprocess.call(role.command, cwd=role.working_directory, stdin=subprocess.DEVNULL)
        if status < 0:  # The launcher names the signal that ends this process.
            if -status != signal.SIGKILL:
                signal.signal(-status, signal.SIG_DFL)
            signal.raise_signal(-status)
        return status
    if isinstance(role, ControllerRole):
        from soapstone.controller.server import run_controller

        run_controller(role.options)
    else:
        descriptor = role.event_descriptor
        run_local_nodes(
            role.nodes, lambda event: os.write(descriptor, msgspec.json.encode(event) + b"\n")
        )
    return 0


def _kill_group_when_parent_ends() -> None:
    os.read(sys.stdin.fileno(), 1)
    os.killpg(0, signal.SIGKILL)


def _kill_group_when_directory_moves(options: ChildOptions) -> None:
    """Kill this process group once the directory has been moved or deleted.

    Otherwise its members would recreate their files at the old path, which another run may use.
    """
    while not is_directory_moved(options.directory, options.lock_descriptor):
        time.sleep(LOCATION_POLL_SECONDS)
    os.killpg(0, signal.SIGKILL)


def _run_child() -> None:
    line = sys.stdin.buffer.readline()
    options = msgspec.json.decode(line, type=ChildOptions, dec_hook=lambda _, text: Path(text))
    threading.Thread(target=_kill_group_when_parent_ends, daemon=True).start()
    threading.Thread(target=_kill_group_when_directory_moves, args=[options], daemon=True).start()
    configure_logging()
    try:
        sys.exit(_run_role(options.role))
    except SoapstoneError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    _run_child()
