"""`--resume-from`: the job and step whose full state a new job starts from."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from soapstone.cli.connection import is_train_directory, open_job
from soapstone.jobs.backup import Backup, read_backup
from soapstone.outputs.export import PinnedStep
from soapstone.spec.errors import InputError


@dataclass(frozen=True)
class OriginOptions:
    """The values of `--resume-from` and `--step`, and the cluster that a job id refers to."""

    reference: str | None
    step: int | None
    address: str | None
    ca_file: Path | None

    def __post_init__(self) -> None:
        if self.reference is None and self.step is not None:
            raise InputError(f"--step {self.step} requires --resume-from")

    @contextlib.contextmanager
    def open_origin(self) -> Iterator[Backup | PinnedStep | None]:
        """Yield the origin, which stays readable until the context ends, or None without one."""
        if self.reference is None:
            yield None
        elif Path(self.reference).is_dir() and not is_train_directory(self.reference):
            backup = read_backup(Path(self.reference))
            if self.step not in (None, backup.step):
                raise InputError(f"--step {self.step}: {self.reference} holds step {backup.step}")
            yield backup
        else:
            with (
                open_job(self.reference, self.address, self.ca_file) as (client, job_id),
                PinnedStep(client, job_id, self.step) as pinned,
            ):
                yield pinned
