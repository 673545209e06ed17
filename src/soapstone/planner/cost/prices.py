"""Linear combinations of `Costs`, which order the search's candidates before any simulation."""

import numpy as np

from soapstone.planner.cost import rates
from soapstone.planner.cost.hardware import Floats
from soapstone.planner.cost.operator_costs import Costs
from soapstone.planner.problem import Problem

COMPUTE_PRICES = np.array(Costs(1, 1, 1))
RESIDENT_PRICES = np.array(Costs(resident_weight_bytes=1, resident_accumulator_bytes=1))


def get_transfer_prices(problem: Problem, width: int) -> Floats:
    """Return the seconds of the transfers among `width` ranks."""
    elapsed, cores = problem.get_byte_seconds(width)
    prices = Costs(
        forward_bytes=elapsed,
        backward_bytes=elapsed,
        message_count=2 * rates.MESSAGE_SECONDS + rates.MESSAGE_BYTES * cores,
        round_count=problem.hardware.get_round_trip_seconds(),
    )
    return np.array(prices)


def get_exchange_prices(problem: Problem, node_count: int) -> tuple[Floats, Floats]:
    """Return the elapsed and the core seconds of one fetch and flush among `node_count` nodes."""
    elapsed, cores = problem.get_byte_seconds(node_count)
    pack_seconds = problem.hardware.get_seconds(rates.Work(2 * rates.PACK_SECONDS_PER_ELEMENT))
    remote_fraction = 1 - 1 / node_count
    byte_prices = remote_fraction * np.array(Costs(weight_bytes=1, gradient_bytes=1))
    pack_costs = Costs(shard_elements=pack_seconds, parameter_count=5 * rates.MESSAGE_SECONDS)
    pack_prices = remote_fraction * np.array(pack_costs)
    return elapsed * byte_prices + pack_prices, cores * byte_prices + pack_prices
