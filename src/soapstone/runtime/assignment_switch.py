"""Lets all nodes change to another assignment between the same two steps."""

from collections.abc import Sequence
from concurrent.futures import Future
from typing import NamedTuple

from soapstone.program.policies.policy import Assignment


class Proposal(NamedTuple):
    """An `assignment` that is ready to run. Later proposals have higher numbers."""

    number: int
    assignment: Assignment

    def list_votes(self) -> list[int]:
        """Return this node's terms of the sums that `AssignmentSwitch.apply_votes` takes."""
        return [self.number, self.number**2]


class AssignmentSwitch:
    """Replaces `current` after the first step at whose end all nodes have one proposal ready."""

    def __init__(self, assignment: Assignment, node_count: int) -> None:
        self._accepted = Proposal(0, assignment)
        self._node_count = node_count
        self._latest: Future[Proposal] | None = None

    @property
    def current(self) -> Assignment:
        """The assignment that all nodes follow."""
        return self._accepted.assignment

    def add_proposal(self, proposal: Future[Proposal]) -> None:
        """Replace earlier proposals by one that may be in preparation. Any thread may call this."""
        self._latest = proposal

    def get_ready_proposal(self) -> Proposal:
        """Return the proposal that this node votes for."""
        latest = self._latest
        return latest.result() if latest is not None and latest.done() else self._accepted

    def apply_votes(self, proposal: Proposal, vote_sums: Sequence[int]) -> bool:
        """Accept `proposal` if all nodes voted for it, and return whether `current` changed."""
        if proposal is self._accepted or not self._have_equal_numbers(*vote_sums):
            return False
        self._accepted = proposal
        return True

    def _have_equal_numbers(self, number_sum: int, square_sum: int) -> bool:
        """Return whether the variance of the nodes' numbers is zero."""
        return number_sum**2 == self._node_count * square_sum
