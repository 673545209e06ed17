"""Says why a decision gave a job no nodes.

The reason is the most lasting constraint that the job meets. Only a user's first job that can run
is told to wait for a turn, since no other job is sure to get one.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from msgspec.structs import replace

from soapstone.controller.queue.allocation import Grant
from soapstone.controller.queue.claims import Demand
from soapstone.controller.queue.contention import Contention
from soapstone.controller.queue.division import Division, Guarantee, compute_guarantee

UNSUITABLE_NODES_REASON = (
    "other jobs are using the nodes that it needs; the rest are too small, or it avoids them"
)
RESERVED_REASON = "the nodes are reserved for other users"
TURN_REASON = "other users' jobs have their turn under fair share"


def explain_waits(
    demands: Sequence[Demand],
    grants: Mapping[str, Grant],
    division: Division,
    contention: Contention,
    max_counts: Mapping[str, int],
) -> dict[str, Grant]:
    """Return `grants`, and an empty one with its reason for every other job of `demands`.

    `max_counts` has the jobs for which only avoided nodes were left.
    """
    by_user = defaultdict(list)
    for demand in sorted(demands, key=lambda demand: -demand.resources.priority):
        by_user[demand.user].append(demand)
    unleased = {  # A lease ends, so only what is guaranteed without one is reserved for good.
        user: [replace(claim, leased_count=0) for claim in claims]
        for user, claims in division.groups.items()
        if division.rules.reserved_nodes.is_member(user)
    }
    guarantee = compute_guarantee(unleased, division.rules)
    result = dict(grants)
    for user, own_demands in by_user.items():
        queue = _UserQueue(user, division, contention, guarantee)
        result.update(queue.iterate_empty_grants(own_demands, grants, max_counts))
    return {demand.job_id: result[demand.job_id] for demand in demands}


class _UserQueue:
    """Walks one user's jobs in the order in which they get nodes."""

    def __init__(
        self, user: str, division: Division, contention: Contention, guarantee: Guarantee
    ) -> None:
        self._user = user
        self._division = division
        self._contention = contention
        self._unreserved_count = guarantee.count_attainable_nodes(user, division.rules)
        self._withheld = guarantee.select_withheld_nodes(user, division.rules.reserved_nodes)
        # The nodes of the jobs so far, and the priority of the first job that has any.
        self._ahead_count = 0
        self._ahead_priority = 0
        # The priority of the first job so far that waits for other users' jobs.
        self._waiting_priority: int | None = None
        # The nodes of the remaining jobs that an earlier job cannot take from them now.
        claims = division.groups.get(user, ())
        self._retained_count = sum(division.count_retained_nodes(c.job_id) for c in claims)

    def iterate_empty_grants(
        self, demands: Sequence[Demand], grants: Mapping[str, Grant], max_counts: Mapping[str, int]
    ) -> Iterator[tuple[str, Grant]]:
        """Yield the id and the grant of each of `demands` that is not in `grants`."""
        division = self._division
        attainable = self._contention.attainable.get(self._user, {})
        cache: dict[tuple[int, int], Grant] = {}
        for demand in demands:
            job_id, priority = demand.job_id, demand.resources.priority
            if job_id in grants:
                self._ahead_priority = self._ahead_priority if self._ahead_count else priority
                self._ahead_count += division.counts[job_id]
                self._retained_count -= division.count_retained_nodes(job_id)
                cache.clear()
                continue
            key = (demand.min_nodes, priority)
            if not demand.required_nodes.isdisjoint(self._withheld):
                yield job_id, Grant(reason=RESERVED_REASON)
                continue
            is_taken = any(name in division.required_holders for name in demand.required_nodes)
            if is_taken or job_id in max_counts:
                grant = Grant(reason=UNSUITABLE_NODES_REASON)
            else:
                grant = cache[key] = cache.get(key) or Grant(reason=self._explain_wait(demand))
            yield job_id, grant
            is_next = grant.reason == TURN_REASON or job_id in attainable
            if is_next and self._waiting_priority is None:
                self._waiting_priority = priority
                cache.clear()

    def _explain_wait(self, demand: Demand) -> str:
        user, min_nodes = self._user, demand.min_nodes
        rules = self._division.rules
        counts = self._division.user_counts
        if min_nodes > rules.node_count:
            return (
                f"too few nodes are usable: it needs {min_nodes}, and there are {rules.node_count}"
            )
        quota = rules.user_limits[user]
        required_count = self._ahead_count + self._retained_count + min_nodes
        if self._unreserved_count < min_nodes <= quota:
            return RESERVED_REASON
        if required_count > quota and quota < rules.node_count:
            return f"it would exceed the node quota of user {user}, which is {quota}"
        has_other_users = counts[user] < counts.total()
        jobs = _describe_jobs(self._ahead_priority, demand)
        if self._ahead_count + min_nodes > self._unreserved_count:
            suffix = f"of user {user} come first" if has_other_users else "are using the nodes"
            return f"{jobs} {suffix}"
        if self._waiting_priority is not None:
            return f"{_describe_jobs(self._waiting_priority, demand)} of user {user} come first"
        if required_count > self._unreserved_count or not has_other_users:
            return f"later jobs of user {user} keep their nodes until their turn ends"
        if self._ahead_count and demand.job_id in self._contention.passed_job_ids:
            return f"{jobs} of user {user} come first, and other users' jobs have the other nodes"
        if self._ahead_count:
            return f"{jobs} of user {user} are using that user's fair share"
        return TURN_REASON


def _describe_jobs(priority: int, demand: Demand) -> str:
    return "higher-priority jobs" if priority > demand.resources.priority else "earlier jobs"
