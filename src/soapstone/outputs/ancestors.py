"""The steps that precede a resumed job's own, from its parent and that job's parents."""

import contextlib
from collections.abc import Sequence
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.client import Client
from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.step_log import StepLine, build_step_line, iterate_intact_lines
from soapstone.protocol.identity import JOB_ID_PREFIX
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job


class Ancestor(NamedTuple):
    """The job `reference`, and its `lines` up to the `step` that the next job resumed from."""

    reference: str
    step: int
    lines: Sequence[StepLine] = ()


def read_ancestors(client: Client, job: Job) -> list[Ancestor]:
    """Return the jobs that `job` continues, oldest first.

    The oldest has no lines if it is a backup, is in another cluster, or was deleted or replaced.
    """
    ancestors: list[Ancestor] = []
    while job.parent is not None:
        ancestors.insert(0, Ancestor(job.parent, job.start_step))
        if (found := _read_job(client, job.parent, job.start_step)) is None:
            break
        parent, lines = found
        digest = job.initial_state.digest if job.initial_state else job.origin_digest
        if not lines or lines[-1].digest != digest:
            break
        ancestors[0] = ancestors[0]._replace(lines=lines)
        job = parent
    return ancestors


def _read_job(client: Client, reference: str, last_step: int) -> tuple[Job, list[StepLine]] | None:
    """Return a job and its lines up to `last_step`, without their samples."""
    with contextlib.suppress(InputError, OSError):
        if reference.startswith(JOB_ID_PREFIX):
            job = client.get_job(reference)
            rows = (row for row in client.get_history(reference) if row.metrics.step <= last_step)
            return job, [build_step_line(job, row, []) for row in rows]
        directory = OutputDirectory(Path(reference))
        if directory.has_steps() and (stored := directory.read_job()) is not None:
            with directory.steps_path.open("rb") as file:
                lines = iterate_intact_lines(file, stored.start_step)
                earlier = takewhile(lambda line: line.step <= last_step, lines)
                return stored, [replace(line, samples=[]) for line in earlier]
    return None
