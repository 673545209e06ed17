"""Nodes that several jobs require are assigned in the same order as node counts."""

import pytest

from soapstone.controller.queue.aging import STARVED_QUANTA
from soapstone.controller.queue.claims import MIN_QUANTUM_SECONDS, Demand
from soapstone.controller.queue.scheduler import Scheduler
from soapstone.protocol.registry import Registry, Reservation
from soapstone.spec.job import Resources

LARGE_NAMES = frozenset({"large0", "large1"})
NAMES = [*sorted(LARGE_NAMES), "small0", "small1"]
WIDE_DEMAND = Demand("wide", Resources(2, 2), user="a", required_nodes=LARGE_NAMES)


def build_running_demands(user):
    """Return two protected jobs of `user`, each on a large node that it requires."""
    return [
        Demand(
            f"on-{name}",
            Resources(1, 1),
            plan_nodes=frozenset({name}),
            is_running=True,
            user=user,
            is_protected=True,
            required_nodes=frozenset({name}),
        )
        for name in sorted(LARGE_NAMES)
    ]


@pytest.mark.parametrize("other_user", ["a", "b"])
def test_a_blocked_job_gets_its_required_nodes_within_three_quanta(other_user):
    registry = Registry()
    scheduler = Scheduler(registry)
    demands = [WIDE_DEMAND, *build_running_demands(other_user)]
    grants = [
        scheduler.schedule_jobs(demands, NAMES, registry, float(seconds))["wide"].nodes
        for seconds in range(int(STARVED_QUANTA * MIN_QUANTUM_SECONDS) + 2)
    ]
    assert (grants[0], grants[-1]) == (frozenset(), LARGE_NAMES)


def test_a_reservation_takes_required_nodes_from_protected_borrowers():
    registry = Registry(reservations={"large": Reservation(users=("a",), node_count=2)})
    demands = [*build_running_demands("b"), WIDE_DEMAND]
    grants = Scheduler(registry).schedule_jobs(demands, NAMES, registry, 1.0)
    assert grants["wide"].nodes == LARGE_NAMES
