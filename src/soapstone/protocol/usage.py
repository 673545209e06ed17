"""What each user has used, and how that compares with a fair share. All functions are pure."""

from collections.abc import Mapping
from math import exp, log

import msgspec

HALF_LIFE_SECONDS = 24 * 3600.0


class Usage(msgspec.Struct, frozen=True):
    """One user's node-seconds: in `total`, `decayed`, and decayed in `excess` of the fair share.

    Nodes that nobody else asked for are part of the fair share, so using them costs nothing later.
    """

    total: float = 0.0
    decayed: float = 0.0
    excess: float = 0.0


def compute_fair_shares(
    limits: Mapping[str, float], node_count: float, other_counts: Mapping[str, float] | None = None
) -> dict[str, float]:
    """Divide `node_count` so that users' totals, with `other_counts`, are as equal as possible.

    No user gets more than its limit.
    """
    starts = dict.fromkeys(limits, 0.0) | dict(other_counts or {})
    bounds = [(starts[user], 1) for user in limits]
    bounds += [(starts[user] + limit, -1) for user, limit in limits.items()]
    total = 0.0
    rising_count = 0
    remaining = float(node_count)
    for bound, change in sorted(bounds):
        if rising_count > 0 and (bound - total) * rising_count >= remaining:
            total += remaining / rising_count
            break
        remaining -= (bound - total) * rising_count
        total = bound
        rising_count += change
    return {user: min(limit, max(0.0, total - starts[user])) for user, limit in limits.items()}


def charge_usage(
    usages: Mapping[str, Usage],
    held_counts: Mapping[str, int],
    excess_counts: Mapping[str, float],
    seconds: float,
) -> dict[str, Usage]:
    """Return `usages` after `seconds` in which users held `held_counts` nodes."""
    rate = log(2) / HALF_LIFE_SECONDS
    factor = exp(-rate * seconds)
    weight = (1 - factor) / rate
    charged = {}
    for user in dict.fromkeys([*usages, *held_counts]):
        usage = usages.get(user, Usage())
        count = held_counts.get(user, 0)
        charged[user] = Usage(
            total=usage.total + count * seconds,
            decayed=usage.decayed * factor + count * weight,
            excess=usage.excess * factor + excess_counts.get(user, 0.0) * weight,
        )
    return charged
