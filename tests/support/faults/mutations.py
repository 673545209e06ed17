"""Deliberate bugs, which the launcher applies to real members to show that the checker can fail."""

import asyncio
import contextlib
import os

from msgspec.structs import replace

from soapstone.controller.job import partners
from soapstone.controller.log.service import LogService
from soapstone.controller.metadata.store import DeposedError
from soapstone.controller.term.active import ActiveController
from soapstone.controller.term.election import Controller
from soapstone.data.schedule import SampleSchedule
from soapstone.storage.ledger import Ledger
from tests.support.faults.patches import wrap_function

DEPOSITION_DELAY_SECONDS = 3.0


def remove_fsync():
    os.fsync = lambda descriptor: None


def commit_on_one_copy():
    partners.choose_partners = lambda owners, *_: {node.name: node.name for node in owners}


def drop_fencing():
    """Make stores accept every generation, and a deposed controller write job records.

    That write bypasses the log. Overwriting the log's position too would start a restore, which
    removes the wrong row again, in a race with the clients that read it.
    """

    def apply_despite_deposition(original, service, transaction):
        if not any(key.startswith("jobs/") for key in transaction.puts):
            return original(service, transaction)
        with contextlib.suppress(DeposedError):
            if (outcome := original(service, transaction)).is_applied:
                return outcome
        return service.store.apply(replace(transaction, conditions={}, deleted_prefixes=()))

    wrap_function(LogService, "apply", apply_despite_deposition)
    Ledger.accepts_generation = lambda ledger, generation: True


def serve_status_from_memory():
    async def skip_verification(active):
        pass

    ActiveController.verify_term = skip_verification


def repeat_samples():
    """Step 3 trains on the samples of step 2."""

    def get_step(original, schedule, step):
        return original(schedule, 2 if step == 3 else step)

    wrap_function(SampleSchedule, "get_step", get_step)


def delay_deposition():
    """Make a controller notice late that its term has ended, which must be harmless."""

    def finish_later(original, active, task):
        has_failed = not task.cancelled() and task.exception() is not None
        delay_seconds = DEPOSITION_DELAY_SECONDS if has_failed else 0
        asyncio.get_running_loop().call_later(delay_seconds, original, active, task)

    async def fail_later(original, *arguments):
        try:
            await original(*arguments)
        except DeposedError:
            await asyncio.sleep(DEPOSITION_DELAY_SECONDS)
            raise

    wrap_function(ActiveController, "_finish_task", finish_later)
    wrap_function(LogService, "run", fail_later)
    wrap_function(Controller, "_pulse_forever", fail_later)
