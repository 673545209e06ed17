"""Metropolis search over any space, given a proposer and a cost function."""

from collections.abc import Callable, Hashable
from math import log
from random import Random
from typing import TypeVar

State = TypeVar("State", bound=Hashable)

_START_TEMPERATURE, _END_TEMPERATURE = 0.02, 0.0005
"""The relative increase in cost that is accepted with probability 1/e."""


def search_mcmc(
    initial: State,
    propose_state: Callable[[State, Random], State | None],
    get_cost: Callable[[State], float],
    proposal_count: int,
    random: Random,
) -> dict[State, float]:
    """Walk from `initial` for `proposal_count` proposals, and return the cost of each state seen.

    Acceptance depends on the ratio of costs, so one cooling schedule suits steps of milliseconds
    and of minutes. The last quarter of the walk restarts from the best state.
    """
    current, costs = initial, {initial: get_cost(initial)}
    current_cost = costs[initial]
    for index in range(proposal_count):
        if index == proposal_count * 3 // 4:
            current, current_cost = min(costs.items(), key=lambda item: item[1])
        if (proposal := propose_state(current, random)) is None:
            continue
        if (cost := costs.get(proposal)) is None:
            cost = costs[proposal] = get_cost(proposal)
        cooling = (_END_TEMPERATURE / _START_TEMPERATURE) ** (index / proposal_count)
        if log(cost / current_cost) <= _START_TEMPERATURE * cooling * random.expovariate(1.0):
            current, current_cost = proposal, cost
    return costs
