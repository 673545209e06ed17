"""Follows the job of a `train` on several machines, saves it, and stops it for a requeue."""

import math
from contextlib import suppress

from soapstone.cli.saves import Saves
from soapstone.client import ClusterUnavailableError
from soapstone.local.allocation import Allocation
from soapstone.outputs.follow import JobFollower, Monitor
from soapstone.outputs.progress import ProgressDisplay
from soapstone.protocol.api import JobStatus
from soapstone.spec.errors import InputError, SoapstoneError

# The time that is left for the requeue after a save that has not finished.
REQUEUE_SECONDS = 15.0


class _StopError(Exception):
    """The job must leave its allocation."""


def follow_saved_job(
    follower: JobFollower,
    display: ProgressDisplay,
    monitor: Monitor,
    saves: Saves,
    allocation: Allocation | None,
) -> JobStatus:
    """Return the result of `follower.follow(monitor)`, once the job's steps are saved.

    If the job must leave `allocation` or cannot continue on it, it is saved and marked for a
    requeue. So is a finished job without time for its export. Leaving raises KeyboardInterrupt,
    like any other interruption of `train`.
    """

    def check_job(status: JobStatus | None, _: ProgressDisplay) -> None:
        save_count = saves.pending_count
        reason = allocation and allocation.find_stop_reason(saves.longest_seconds, save_count)
        if reason is not None:  # A finished job is followed only while it has work left.
            raise _StopError(reason)
        if status is not None:
            with suppress(ClusterUnavailableError):
                if saves.try_rebuild(status, display.show_message):
                    return  # `monitor` would announce the end of the pause timeout.
                saves.advance(status, display.show_message)
        monitor(status, display)

    def save_job() -> bool:
        seconds = allocation.get_remaining_seconds() - REQUEUE_SECONDS if allocation else math.inf
        is_saved = False
        with suppress(SoapstoneError):  # The controller may be gone.
            is_saved = saves.save_all_steps(follower, display.show_message, seconds)
        if allocation is not None:
            allocation.has_saved_progress = saves.has_saved_progress
        return is_saved

    saves.rebuild_finished_job(display.show_message)
    if allocation is None:
        return follower.follow(check_job)
    try:
        status = follower.follow(check_job)
    except _StopError as error:
        (reason,) = error.args
        display.show_message(f"saving the job, because {reason.value}")
        allocation.is_saved = save_job()
        allocation.needs_requeue = True
        raise KeyboardInterrupt from None
    except SoapstoneError as error:
        allocation.is_saved = save_job()
        allocation.needs_requeue = not isinstance(error, InputError)
        raise
    allocation.is_saved = save_job()
    export_seconds = saves.longest_seconds  # An export has a third of a save's bytes.
    is_late = allocation.get_remaining_seconds() < REQUEUE_SECONDS + export_seconds
    if is_late and status.state == "finished":
        display.show_message("the export is left to the next allocation: the time limit is near")
        allocation.needs_requeue = True
        raise KeyboardInterrupt
    with suppress(ClusterUnavailableError):
        status = follower.poll()  # The last saves may have ended an earlier backup's error.
    return status
