"""Decides when a recomputation searches the job's backups for a later state to start from.

A backup that cannot be read never blocks a recomputation, and is never taken for absent: the
workers start from an older state, and the search repeats until they no longer need that backup.
A backup fails to load only once an attempt without the first suspected nodes has failed too.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.job_context import JobContext
from soapstone.protocol.api import BackupDescription
from soapstone.spec.job import InitialState

_TRANSIENT_FAULT_KINDS = ("data_unavailable", "stall")
LOAD_FAULT_KINDS = ("input", "data_changed", *_TRANSIENT_FAULT_KINDS)


class BackupQuery(NamedTuple):
    """Asks for the newest backup of `steps`. `load_errors` excludes some, by `get_backup_key`."""

    steps: range
    load_errors: Mapping[str, str] = {}


class BackupSearchResult(NamedTuple):
    """The newest usable `backup`, and the `error` that has ruled out a later one."""

    backup: BackupDescription | None = None
    error: str | None = None


class _LoadFailure(NamedTuple):
    error: str
    retry_at: float
    failure_count: int


def get_backup_key(state: InitialState) -> str:
    """Return what tells the backup `state` from a backup of the same step at another location."""
    return state.weights[0].url


class BackupSearchSchedule:
    """The searches of one recomputation in one term. While one `is_awaited`, no workers start."""

    def __init__(self, context: JobContext) -> None:
        self.is_awaited = False
        self._context = context
        self._searched_step = math.inf  # The last search has covered all later steps.
        self._retry_at = math.inf
        self._failures: dict[str, _LoadFailure] = {}
        self._first_suspects: dict[str, tuple[str, ...]] = {}

    def find_due_query(self, source_step: int, max_step: int) -> BackupQuery | None:
        """Return the search for a backup after `source_step` and up to `max_step`, if it is due."""
        now = self._context.environment.get_time()
        is_due = source_step < self._searched_step or now >= self._retry_at
        if not (self.is_awaited or (is_due and source_step < max_step)):
            return None
        errors = {key: item.error for key, item in self._failures.items() if now < item.retry_at}
        return BackupQuery(range(source_step + 1, max_step + 1), errors)

    def record_search(self, searched_step: int, error: str | None) -> None:
        """Note that no usable backup is later than `searched_step`, apart from one with `error`."""
        self.is_awaited = False
        self._searched_step = searched_step
        self._retry_at = math.inf if error is None else self._get_retry_time(0)

    def list_failed_nodes(self, state: InitialState) -> tuple[str, ...]:
        """Return the nodes on which the backup `state` has first failed to load."""
        return self._first_suspects.get(get_backup_key(state), ())

    def blame_nodes(self, state: InitialState, fault: Fault) -> bool:
        """Return whether `fault` is the first with the backup `state`, and may be its nodes'."""
        key = get_backup_key(state)
        if key in self._first_suspects or not fault.suspects:
            return False
        self._first_suspects[key] = fault.suspects
        return True

    def record_load_failure(self, state: InitialState, fault: Fault) -> None:
        """Exclude the backup `state`: for a doubling time if `fault` is transient, else for good.

        Each attempt to load it interrupts the workers.
        """
        key = get_backup_key(state)
        count = self._failures[key].failure_count + 1 if key in self._failures else 1
        retry_at = self._get_retry_time(count) if fault.kind in _TRANSIENT_FAULT_KINDS else math.inf
        self._first_suspects.pop(key, None)  # Other nodes may have failed in the next attempt.
        self._failures[key] = _LoadFailure(fault.reason, retry_at, count)
        self.is_awaited = True

    def _get_retry_time(self, failure_count: int) -> float:
        seconds = self._context.timeouts.exclusion_seconds * 2.0**failure_count
        return self._context.environment.get_time() + seconds
