"""Assigns users' nodes to reservations that may overlap, by a maximum flow."""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence

from soapstone.protocol.usage import compute_fair_shares


class ReservedNodes:
    """The active `reservations`, each as (users, node count)."""

    def __init__(self, reservations: Sequence[tuple[Collection[str], int]] = ()) -> None:
        self._reservations = reservations
        self._indices: dict[str, list[int]] = defaultdict(list)
        for index, (users, _) in enumerate(reservations):
            for user in dict.fromkeys(users):
                self._indices[user].append(index)
        self._limits = {
            user: sum(reservations[index][1] for index in indices)
            for user, indices in self._indices.items()
        }
        self._covered_counts: dict[tuple[tuple[str, int], ...], int] = {}

    def is_member(self, user: str) -> bool:
        """Return whether `user` has a reservation."""
        return user in self._limits

    def is_shared(self, user: str, other: str) -> bool:
        """Return whether one reservation includes both users."""
        return any(other in self._reservations[i][0] for i in self._indices.get(user, ()))

    def count_covered_nodes(self, counts: Mapping[str, int]) -> int:
        """Return the most nodes of `counts`, which are by user, that reservations can cover."""
        limits = self._limits
        key = tuple((u, min(n, limits[u])) for u, n in counts.items() if n and u in limits)
        if key not in self._covered_counts:
            flows = [Counter[str]() for _ in self._reservations]
            self._covered_counts[key] = sum(self._push_flow(flows, u, n, set()) for u, n in key)
        return self._covered_counts[key]

    def compute_parts(self, limits: Mapping[str, float]) -> dict[str, float]:
        """Return each user's equal part of the reservations, at most `limits`.

        Reservations with fewer users are divided first.
        """
        parts = dict.fromkeys(limits, 0.0)
        for users, count in sorted(self._reservations, key=lambda r: len(limits.keys() & r[0])):
            unmet = {user: limits[user] - parts[user] for user in users if user in limits}
            for user, share in compute_fair_shares(unmet, count).items():
                parts[user] += share
        return parts

    def _push_flow(self, flows: list[Counter[str]], user: str, count: int, path: set[int]) -> int:
        """Add up to `count` nodes of `user` to `flows`, moving other users' nodes. Return how many.

        `path` has the reservations that the search has already visited.
        """
        indices = [index for index in self._indices[user] if index not in path]
        path.update(indices)
        added_count = 0
        for index in indices:
            flow = flows[index]
            size = min(count - added_count, self._reservations[index][1] - flow.total())
            flow[user] += size
            added_count += size
        for index in indices:
            flow = flows[index]
            for other in list(flow):
                while other != user and (size := min(count - added_count, flow[other])):
                    if not (size := self._push_flow(flows, other, size, path)):
                        break
                    flow[other] -= size
                    flow[user] += size
                    added_count += size
        if added_count:
            path.difference_update(indices)  # Only a reservation without any route stays excluded.
        return added_count
