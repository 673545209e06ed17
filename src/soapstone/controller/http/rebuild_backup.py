"""Finds the backup that a `rebuild` starts from."""

import asyncio
import logging

from soapstone.controller.backups.backup_schedule import get_backup_root
from soapstone.controller.commands.recomputation_commands import (
    get_max_backup_step,
    list_lost_steps,
)
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.job.recovery import Source
from soapstone.controller.term.active import ActiveController
from soapstone.protocol.api import BackupDescription
from soapstone.spec.errors import InputError

logger = logging.getLogger(__name__)


async def find_rebuild_backup(
    active: ActiveController, machine: JobMachine, resumes_job: bool
) -> BackupDescription | None:
    """Return the newest backup between the job's newest lost step and its last complete state."""
    record = machine.record
    root = get_backup_root(machine.job)
    lost_step = max(list_lost_steps(machine), default=0)
    source = machine.sources.find_earlier_state(lost_step - 1)
    source_step = source.stored.step if isinstance(source, Source) else record.start_step
    steps = range(source_step + 1, get_max_backup_step(machine, resumes_job) + 1)
    if root is None or not steps:
        return None
    url = f"{root}/{record.job_id}"
    return await active.backup_reader.searches.await_result(
        (url, steps), lambda: _find_backup(active, record.job_id, record.user, url, steps)
    )


async def _find_backup(
    active: ActiveController, job_id: str, user: str, url: str, steps: range
) -> BackupDescription | None:
    """Return the newest readable backup of `steps` at `url` that has the history's digest.

    From a backup with another digest, the rebuild would declare the next committed step wrong.
    """
    try:
        stored_steps = await active.backup_reader.list_steps(url, user)
    except InputError as error:
        logger.warning("job %s is rebuilt without its backups: %s", job_id, error)
        return None
    for step in sorted((step for step in stored_steps if step in steps), reverse=True):
        try:
            backup = await active.backup_reader.describe_backup(f"{url}/step-{step}", user)
        except InputError as error:
            logger.warning("job %s is rebuilt without its backup %d: %s", job_id, step, error)
            continue
        rows = await asyncio.to_thread(active.metadata.read_history, job_id, step - 1, 1)
        state = backup.state
        if (backup.step, state.digest, state.gradient_exponent, state.optimizer_scalars) in [
            (
                row.metrics.step,
                row.digest,
                row.metrics.next_gradient_exponent,
                row.metrics.optimizer_scalars,
            )
            for row in rows[:1]
        ]:
            return backup
    return None
