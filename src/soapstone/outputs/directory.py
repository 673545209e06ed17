"""The layout of an output directory, and its lock."""

import os
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Self

import msgspec

from soapstone.atomic_files import create_directory, try_lock, write_json
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.job import Job

LOCK_TIMEOUT_SECONDS = 3.0
# A batch job must outlast a `status` of its directory, and the NFS lease of a dead machine.
DISTRIBUTED_LOCK_TIMEOUT_SECONDS = 300.0


class _ClusterDescription(msgspec.Struct):
    """The keys that identify the `cluster.json` of an embedded cluster."""

    address: str
    token: str
    controllers: list[object]


class DirectoryLockedError(InputError):
    """Another command holds the lock of the directory."""


def is_directory_moved(path: Path, descriptor: int) -> bool:
    """Return whether `path` no longer names the directory that is open as `descriptor`."""
    try:
        return not os.path.samestat(os.fstat(descriptor), path.stat())
    except (FileNotFoundError, NotADirectoryError):
        return True
    except OSError:  # A disk error does not mean that the directory has moved.
        return False


def check_replaceable(path: Path, schema: type | None = None) -> None:
    """Refuse an existing `path`, unless it is a JSON file of the type `schema`."""
    if not path.exists():
        return
    if schema is not None and path.is_file():
        with suppress(OSError, ValueError, RecursionError):
            msgspec.json.decode(path.read_bytes(), type=schema)
            return
    raise InputError(
        f"{path} is not an earlier output, and would be overwritten; move it, or choose another "
        "directory"
    )


class OutputDirectory:
    """The paths in one directory. As a context manager, it creates and locks the directory.

    NFS locks a directory only on one machine. So a command that `is_distributed` creates a lock
    file, which every later command locks too.
    """

    def __init__(self, path: Path, is_distributed: bool = False) -> None:
        self._is_distributed = is_distributed
        self.path = path.absolute()
        self.job_path = self.path / "job.json"
        self.model_path = self.path / "model"
        self.steps_path = self.path / "steps.jsonl"
        self.events_path = self.path / "tensorboard"
        self.plan_path = self.path / "plan.json"
        self.timeline_path = self.path / "timeline.json"
        self.predicted_timeline_path = self.path / "predicted_timeline.json"
        self.summary_path = self.path / "summary.json"
        self.cluster_path = self.path / "cluster.json"
        self.state_path = self.path / "state"
        self.identity_path = self.state_path / "train.json"
        self.distributed_lock_path = self.state_path / "distributed.lock"
        self.saves_path = self.path / "saves"
        self.logs_path = self.path / "logs"
        # Holds the previous `job.json` and logs while `reference` replaces the model.
        self.replaced_results_path = self.path / ".reference-replaced"

    def __enter__(self) -> Self:
        with ExitStack() as stack:
            try:
                create_directory(self.path)
                if self._is_distributed:
                    self.create_state_directory()
                    self.distributed_lock_path.touch()
                descriptors = self._open_locks(stack)
            except OSError as error:
                message = f"{self.path}: cannot use the directory: {error.strerror}"
                raise InputError(message) from None
            self.lock_descriptor = descriptors[0]
            # The processes of a killed cluster hold the lock until they have exited.
            deadline = time.monotonic() + (
                DISTRIBUTED_LOCK_TIMEOUT_SECONDS if self._is_distributed else LOCK_TIMEOUT_SECONDS
            )
            while not all(try_lock(descriptor, self.path) for descriptor in descriptors):
                if time.monotonic() > deadline:
                    raise DirectoryLockedError(
                        f"{self.path}: another soapstone command is using the directory"
                    )
                time.sleep(0.02)
            self._locks = stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._locks.close()

    def get_id(self) -> tuple[int, int]:
        """Return the device and inode of the directory."""
        status = self.path.stat()
        return status.st_dev, status.st_ino

    def is_moved(self) -> bool:
        """Return whether the locked directory has been renamed or deleted."""
        return is_directory_moved(self.path, self.lock_descriptor)

    def check_location(self) -> None:
        """Raise SoapstoneError if writes by path would not reach the locked directory."""
        if self.is_moved():
            raise SoapstoneError(
                f"{self.path} was moved or deleted while this command was using it; run the "
                "command again with the directory's new path"
            )

    def get_initial_state_path(self, digest: str) -> Path:
        """Return the location of `train`'s copy of the state `digest` of another job."""
        return self.state_path / f"initial-{digest}"

    def list_event_files(self) -> list[Path]:
        """Return the TensorBoard event files that Soapstone has written."""
        patterns = ("events.out.tfevents.0", "events.out.tfevents.*.soapstone-*")
        return [path for pattern in patterns for path in sorted(self.events_path.glob(pattern))]

    def has_distributed_state(self) -> bool:
        """Return whether a `train` on several machines has stored steps outside the directory."""
        return self.distributed_lock_path.exists()

    def has_results(self) -> bool:
        """Return whether a command has written results to the directory."""
        return self.job_path.is_file() or (self.replaced_results_path / "job.json").is_file()

    def read_job(self) -> Job | None:
        """Return the job that the directory's files belong to, if any."""
        if not self.job_path.is_file():
            return None
        try:
            return msgspec.json.decode(self.job_path.read_bytes(), type=Job)
        except msgspec.DecodeError as error:
            raise InputError(f"{self.job_path}: not a job written by soapstone: {error}") from None

    def write_job(self, job: Job) -> None:
        """Write `job.json` for its owner alone, since the job's URLs may have credentials."""
        write_json(self.job_path, job, mode=0o600)

    def list_result_files(self) -> list[Path]:
        """Return the files that commands write directly in the directory."""
        return [
            self.job_path,
            self.steps_path,
            self.plan_path,
            self.timeline_path,
            self.predicted_timeline_path,
            self.summary_path,
            self.cluster_path,
        ]

    def check_cluster_file(self) -> None:
        """Refuse a `cluster.json` that no embedded cluster has written."""
        check_replaceable(self.cluster_path, _ClusterDescription)

    def has_steps(self) -> bool:
        """Return whether any step has been logged."""
        return self.steps_path.is_file() and self.steps_path.stat().st_size > 0

    def count_steps(self) -> int:
        """Return the number of whole lines in `steps.jsonl`, which must exist."""
        with self.steps_path.open("rb") as lines:
            return sum(line.endswith(b"\n") for line in lines)

    def create_state_directory(self) -> None:
        """Create the directory of an embedded cluster's state, which holds its secrets."""
        create_directory(self.state_path, mode=0o700)

    def is_locked(self) -> bool:
        """Return whether a command is using the directory, which must exist."""
        with ExitStack() as stack:
            return not all(try_lock(item, self.path) for item in self._open_locks(stack))

    def _open_locks(self, stack: ExitStack) -> list[int]:
        """Return a descriptor of the directory, and one of its lock file if that is writable."""
        descriptors = [os.open(self.path, os.O_RDONLY | os.O_DIRECTORY)]
        stack.callback(os.close, descriptors[0])
        if os.access(self.distributed_lock_path, os.W_OK):
            descriptors.append(stack.enter_context(self.distributed_lock_path.open("r+b")).fileno())
        return descriptors
