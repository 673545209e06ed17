"""The file through which the first task of a Slurm job step directs the others.

The first task holds its lock, and appends each new `StepState` as a line. So the others learn of
that task's death from the lock, also before a controller exists.
"""

import fcntl
import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from soapstone.atomic_files import create_directory, try_lock
from soapstone.local.slurm import SlurmTask
from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.errors import InputError

# A job that has committed no step in this many allocations in a row is not requeued.
MAX_IDLE_ALLOCATION_COUNT = 3


class StepState(msgspec.Struct, frozen=True):
    """`row_count` is the length of `steps.jsonl` at the start, and `address` the controller's.

    Once the first task `has_ended`, the machines' stores may be deleted if the job `is_saved`.
    It `has_saved_progress` if a recomputation continues from a later step in the next allocation.
    """

    row_count: int
    address: str | None = None
    has_ended: bool = False
    is_saved: bool = False
    has_saved_progress: bool = False


class StepFile:
    """The file of the job step of `task`, which trains in `directory`."""

    def __init__(self, task: SlurmTask, directory: OutputDirectory) -> None:
        self.path = directory.logs_path / f"{_get_prefix(task, 0)}{task.step_id}.jsonl"
        self._task = task
        self._directory = directory

    @contextmanager
    def hold_lock(self) -> Iterator[None]:
        """Create the file with its first state, and keep it locked during the block."""
        self._create_directory()
        with self.path.open("wb") as file:
            if not try_lock(file.fileno(), self.path.parent):
                raise InputError(f"{self.path}: another soapstone command is using the file")
            self.append_state(StepState(self._count_rows()))
            yield

    def append_state(self, state: StepState) -> None:
        """Make `state` the result of `read_state` on all machines."""
        with self.path.open("ab") as file:
            file.write(msgspec.json.encode(state) + b"\n")

    def read_state(self) -> StepState | None:
        """Return the last state, or None before the first task has created the file."""
        self._create_directory()
        # Opening a directory invalidates NFS's negative lookup cache.
        os.close(os.open(self.path.parent, os.O_RDONLY))
        return _read_last_state(self.path)

    def watch_lock(self) -> threading.Event:
        """Return an event that is set once the first task has released the existing file."""
        is_released = threading.Event()

        def wait_for_lock() -> None:
            with suppress(OSError), self.path.open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH)
            is_released.set()

        threading.Thread(target=wait_for_lock, daemon=True).start()
        return is_released

    def has_recent_progress(self) -> bool:
        """Return False if the last `MAX_IDLE_ALLOCATION_COUNT` allocations were in vain."""
        if any(
            state.has_saved_progress
            for offset in range(MAX_IDLE_ALLOCATION_COUNT)
            for state in self._read_states(offset)
        ):
            return True
        row_counts = [state.row_count for state in self._read_states(MAX_IDLE_ALLOCATION_COUNT - 1)]
        return not row_counts or min(row_counts) < self._count_rows()

    def _read_states(self, allocation_offset: int) -> Iterator[StepState]:
        paths = self.path.parent.glob(f"{_get_prefix(self._task, allocation_offset)}*.jsonl")
        return filter(None, map(_read_last_state, paths))

    def _create_directory(self) -> None:
        create_directory(self._directory.path)
        self.path.parent.mkdir(0o700, exist_ok=True)

    def _count_rows(self) -> int:
        return self._directory.count_steps() if self._directory.has_steps() else 0


def _get_prefix(task: SlurmTask, allocation_offset: int) -> str:
    return f"slurm-{task.job_id}.{task.restart_count - allocation_offset}."


def _read_last_state(path: Path) -> StepState | None:
    with suppress(FileNotFoundError):
        if lines := path.read_bytes().split(b"\n")[:-1]:
            return msgspec.json.decode(lines[-1], type=StepState)
    return None
