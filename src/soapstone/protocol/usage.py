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


def compute_fair_shares(limits: Mapping[str, float], node_count: float) -> dict[str, float]:
    """Divide `node_count` equally among users, none of whom gets more than its limit."""
    shares, remaining = {}, float(node_count)
    for index, user in enumerate(sorted(limits, key=limits.__getitem__)):
        shares[user] = min(limits[user], remaining / (len(limits) - index))
        remaining -= shares[user]
    return shares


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
        usage, count = usages.get(user, Usage()), held_counts.get(user, 0)
        charged[user] = Usage(
            total=usage.total + count * seconds,
            decayed=usage.decayed * factor + count * weight,
            excess=usage.excess * factor + excess_counts.get(user, 0.0) * weight,
        )
    return charged
