"""Finds the jobs that wait while later jobs of their user run. All functions are pure."""

from collections.abc import Mapping, Sequence
from math import inf
from typing import NamedTuple

from soapstone.controller.queue.division import Claim, Division, Rules, group_claims


class Backfill(NamedTuple):
    """Later jobs of the same user hold `node_count` nodes while `claim` waits.

    `competing_users` are the other users who could use some of those nodes.
    """

    claim: Claim
    node_count: int
    competing_users: list[str]


def find_backfills(
    claims: Sequence[Claim], node_count: int, rules: Rules, division: Division
) -> list[Backfill]:
    """Describe each user's first waiting job, if later jobs hold most of that user's nodes."""
    groups = group_claims(claims)
    idle_count = max(0, node_count - sum(claim.held_count for claim in claims))
    node_limits = division.compute_node_limits(groups)
    increments = _find_smallest_increments(groups, node_limits)
    backfills = []
    for user, ordered in groups.items():
        earlier_count, held_count = 0, sum(claim.held_count for claim in ordered)
        for claim in ordered:
            later_count = held_count - earlier_count
            if later_count < max(1, earlier_count):
                break
            if not claim.held_count and earlier_count + claim.min_nodes <= node_limits[user]:
                members = {
                    name for users, _ in rules.reservations if user in users for name in users
                }
                unreserved_count = min(later_count, held_count - division.reserved_counts[user])
                competing_users = []
                for other, size in increments.items():
                    count = later_count if other in members else unreserved_count
                    if other != user and count > 0 and size <= idle_count + count:
                        competing_users.append(other)
                backfills.append(Backfill(claim, later_count, competing_users))
                break
            earlier_count += claim.held_count
    return backfills


def _find_smallest_increments(
    groups: Mapping[str, Sequence[Claim]], node_limits: Mapping[str, int]
) -> dict[str, float]:
    """Return the least number of further nodes that a job could use, for users who have one."""
    increments = {}
    for user, claims in groups.items():
        sizes = (c.next_count - c.held_count for c in claims if c.can_grow or not c.held_count)
        size = min(filter(None, sizes), default=inf)
        if sum(c.held_count for c in claims) + size <= node_limits[user]:
            increments[user] = size
    return increments
