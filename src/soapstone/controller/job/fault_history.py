"""Decides whether repeated faults are the job's, and not those of a few defective nodes."""

from soapstone.controller.job.fault_kinds import Fault, FaultCause
from soapstone.controller.nodes.membership import Membership

# From this many attempts, the job no longer waits to try the disconnected nodes too.
MAX_ATTEMPTS_ON_CONNECTED_NODES = 20


class FaultHistory:
    """The faults of one kind in one step.

    A fault has moved if it shares no suspect with the one before.
    """

    def __init__(self) -> None:
        self._last_suspects: set[str] = set()
        self._attempt_count = 0
        self._suspects: set[str] = set()
        self._has_new_suspect = False
        self._move_count = 0

    def add_fault(self, fault: Fault) -> None:
        """Note `fault`, which has ended an attempt."""
        self._attempt_count += 1
        self._has_new_suspect = not self._suspects.issuperset(fault.suspects)
        self._move_count += self._last_suspects.isdisjoint(fault.suspects)
        self._last_suspects = set(fault.suspects)
        self._suspects.update(fault.suspects)

    def is_caused_by_job(self, fault: Fault, membership: Membership) -> bool:
        """Return whether `fault`, which was added last, should fail the job."""
        rule = fault.rule
        if rule.max_attempts is None or self._attempt_count < rule.max_attempts:
            return False
        if rule.max_attempts == 1 or not fault.suspects:
            return True
        untried = set(membership.list_compute_names()) - self._suspects
        if self._attempt_count >= MAX_ATTEMPTS_ON_CONNECTED_NODES:
            untried &= membership.members.keys()
        if not untried or self._move_count >= rule.max_move_count:
            return True
        return rule.cause is FaultCause.JOB and not self._has_new_suspect
