"""Each reason for a wait is compared with the decision, and with what happens afterwards."""

import pytest

from soapstone.controller.queue.wait_reasons import (
    RESERVED_REASON,
    TURN_REASON,
    UNSUITABLE_NODES_REASON,
)
from tests.support.queue_model import add_job, build_model, build_reservations, run_model
from tests.support.queue_workload import Workload


@pytest.mark.parametrize("small_user", ["b", "c"])
def test_a_job_that_a_reservation_blocks_says_so_whoever_has_the_other_node(small_user):
    model = build_model(4, reservations=build_reservations(a=3))
    add_job(model, "a", 3, 3)
    blocked = add_job(model, "b", 2, 2)
    add_job(model, small_user, 1, 1)
    run_model(model, 100)
    assert model.grants[blocked.job_id].reason == "the nodes are reserved for other users"


def test_a_resumed_job_names_the_later_job_that_has_its_turn():
    model = build_model(2)
    add_job(model, "a", 2, 2)
    run_model(model, 5)
    resumed = add_job(model, "a", 2, 2)
    model.jobs.reverse()
    run_model(model, 5)
    assert model.grants[resumed.job_id].reason.startswith("later jobs of user a keep their nodes")
    run_model(model, 60)
    assert resumed.nodes


@pytest.mark.parametrize("node_count", [0, 2])
def test_a_job_that_needs_absent_nodes_blames_no_other_job(node_count):
    model = build_model(node_count)
    add_job(model, "a", 1, 1)
    wide = add_job(model, "a", 3, 3)
    run_model(model, 5)
    expected = f"too few nodes are usable: it needs 3, and there are {node_count}"
    assert model.grants[wide.job_id].reason == expected


def check_reason(workload, job):
    """Assert the facts that the reason of the waiting `job` states."""
    model = workload.model
    reason = model.grants[job.job_id].reason
    min_nodes = job.resources.min_nodes

    def count_nodes(jobs):
        return sum(len(model.grants[other.job_id].nodes) for other in jobs)

    own = [other for other in model.jobs if other.user == job.user]
    own.sort(key=lambda other: -other.resources.priority)
    ahead, later = own[: own.index(job)], own[own.index(job) + 1 :]
    others = [other for other in model.jobs if other.user != job.user]
    if reason == UNSUITABLE_NODES_REASON:
        assert job.required_nodes and any(
            model.grants[other.job_id].nodes & job.required_nodes for other in model.jobs
        )
    elif reason == RESERVED_REASON:
        foreign = [(u, n) for u, n in workload.reserved_counts.items() if job.user not in u]
        reserved_count = sum(n for users, n in foreign if any(o.user in users for o in others))
        assert min_nodes > workload.node_count - reserved_count or job.required_nodes
    elif "quota" in reason:
        assert count_nodes(own) + min_nodes > workload.quotas[job.user]
    elif reason == TURN_REASON:
        assert count_nodes(others)
    elif reason.startswith("later jobs"):
        assert count_nodes(later)
    else:
        is_higher = reason.startswith("higher-priority jobs")
        assert is_higher or reason.startswith("earlier jobs")
        named = [o for o in ahead if (o.resources.priority > job.resources.priority) == is_higher]
        assert count_nodes(named) if "are using" in reason else named
        assert not (reason.endswith("are using the nodes") and count_nodes(others))


@pytest.mark.parametrize("seed", range(40))
def test_reasons_state_facts_and_an_announced_turn_comes(seed):
    workload = Workload(seed)
    model = workload.model
    workload.submit_jobs()
    awaiting_turn = set()
    for index in range(300):
        model.start_jobs()
        waiting = [job for job in model.jobs if not model.grants[job.job_id].nodes]
        for job in waiting:
            check_reason(workload, job)
            if 20 < index < 60 and model.grants[job.job_id].reason == TURN_REASON:
                awaiting_turn.add(job.job_id)
        awaiting_turn &= {job.job_id for job in waiting}
        model.advance_time(model.now + 10)
    assert not awaiting_turn
