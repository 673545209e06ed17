"""Sizing and planning on nodes of which some are too small."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from soapstone.controller.environment import PlanRequest
from soapstone.controller.planning import planner_process
from soapstone.controller.planning.planner_process import choose_plan, outline_plan
from soapstone.controller.planning.sizing import size_job
from soapstone.planner import fit_check, planning, problem
from soapstone.planner.fit_check import FitCheck
from soapstone.protocol.api import Planning, Specification
from soapstone.protocol.encoding import compress_value
from soapstone.spec.errors import InputError
from soapstone.spec.job import Resources
from soapstone.spec.plan import Prediction
from tests.support.planning import GIB, describe_cluster, describe_job

MIB = 2**20


@pytest.mark.parametrize("strategy", ["search", "fsdp", "data"])
def test_an_accepted_job_is_planned_without_the_small_nodes(strategy):
    cluster = describe_cluster(5, memory_bytes=[100 * MIB, 2 * GIB, *[100 * MIB] * 3])
    specification = Specification(describe_job(512, 3), Planning(strategy))
    assert size_job(specification, cluster).min_nodes == 1
    assert choose_plan(specification, cluster, None).nodes == ("node1",)


def test_a_job_is_sized_on_a_smaller_node_if_the_largest_lacks_disk():
    cluster = describe_cluster(2, memory_bytes=[16 * GIB, 8 * GIB], disk_bytes=[MIB, 100 * GIB])
    specification = Specification(describe_job(512, 3, resources=Resources(max_nodes=1)))
    assert size_job(specification, cluster).min_nodes == 1


def test_a_job_is_refused_if_only_its_estimate_fits(monkeypatch):
    monkeypatch.setattr(FitCheck, "candidates", [Mock(estimate=Mock(step_seconds=1.0))])
    job = describe_job(512, 3, sequence_length=16384)
    cluster = describe_cluster(2, memory_bytes=484 * MIB)
    with pytest.raises(InputError, match="does not fit on 2 nodes"):
        size_job(Specification(job, Planning("pipeline")), cluster)


def test_a_repair_that_does_not_fit_falls_back_to_a_search(monkeypatch):
    def refuse_repair(*arguments):
        raise InputError("the job does not fit")

    specification = Specification(describe_job(64, 1))
    previous = choose_plan(specification, describe_cluster(3), None)
    monkeypatch.setattr(planning, "repair_plan", refuse_repair)
    assert len(choose_plan(specification, describe_cluster(2), previous).nodes) == 2


@pytest.mark.parametrize(
    ("node_count", "options", "is_background", "is_preliminary"),
    [
        (3, Planning(), False, True),
        (2, Planning(), False, False),
        (3, Planning(), True, False),
        (3, Planning("data"), False, False),
        (3, Planning(search_seconds=0.1), False, False),
    ],
)
def test_only_the_default_search_for_many_idle_nodes_is_quick(
    monkeypatch, node_count, options, is_background, is_preliminary
):
    search_strategy = Mock(wraps=planning.search_strategy)
    monkeypatch.setattr(planning, "search_strategy", search_strategy)
    monkeypatch.setattr(planner_process, "MIN_PRELIMINARY_NODE_COUNT", 3)
    specification = compress_value(Specification(describe_job(64, 1), options))
    request = PlanRequest(
        job_id="job",
        specification=specification,
        cluster=describe_cluster(node_count),
        previous=None,
        is_background=is_background,
    )
    outline = planner_process.answer_request(request)
    assert search_strategy.call_args.args[-1] == is_preliminary
    assert outline.is_preliminary == outline.may_improve == is_preliminary


def test_no_set_below_min_nodes_is_planned():
    cluster = describe_cluster(2, memory_bytes=[2 * GIB, 50 * MIB])
    job = describe_job(512, 3, resources=Resources(min_nodes=2))
    with pytest.raises(InputError, match="does not fit"):
        choose_plan(Specification(job, Planning("data")), cluster, None)


@pytest.mark.parametrize("least_count", [5, 7, 8])
def test_the_smallest_node_count_is_confirmed_between_powers_of_two(monkeypatch, least_count):
    def refuse_few_nodes(check, is_quick=False):
        if len(check._problem.hardware) < least_count:
            raise InputError("the job does not fit")

    monkeypatch.setattr(FitCheck, "confirm_fit", refuse_few_nodes)
    specification = Specification(describe_job(64, 1), Planning("fsdp"))
    assert size_job(specification, describe_cluster(8)).min_nodes == least_count


@pytest.mark.parametrize(("least_count", "provisional_count"), [(7, 7), (11, 16)])
def test_a_provisional_sizing_of_a_large_job_omits_the_bisection(
    monkeypatch, least_count, provisional_count
):
    def refuse_few_nodes(check, is_quick=False):
        if len(check._problem.hardware) < least_count:
            raise InputError("the job does not fit")

    monkeypatch.setattr(FitCheck, "confirm_fit", refuse_few_nodes)
    specification = Specification(describe_job(64, 1), Planning("fsdp"))
    exact = size_job(specification, describe_cluster(16))
    assert (exact.min_nodes, exact.is_provisional) == (least_count, False)
    assert size_job(specification, describe_cluster(16), allows_provisional=True) == replace(
        exact, min_nodes=provisional_count, is_provisional=provisional_count > least_count
    )


def test_the_smallest_node_count_is_found_without_a_search(monkeypatch):
    def refuse_few_nodes(check):
        if len(check._problem.hardware) < 6:
            raise InputError("no regular layout fits")

    monkeypatch.setattr(FitCheck, "_assemble_candidate", refuse_few_nodes)
    monkeypatch.setattr(fit_check, "search_strategy", None)
    assert size_job(Specification(describe_job(64, 1)), describe_cluster(8)).min_nodes == 6


def test_sizing_builds_one_graph_and_estimates_each_node_count_once(monkeypatch):
    build_graph = Mock(wraps=problem.build_graph)
    list_quick_candidates = Mock(wraps=fit_check.list_quick_candidates)
    monkeypatch.setattr(problem, "build_graph", build_graph)
    monkeypatch.setattr(fit_check, "list_quick_candidates", list_quick_candidates)
    size_job(Specification(describe_job(512, 3)), describe_cluster(8, memory_bytes=400 * MIB))
    node_counts = [len(call.args[0].hardware) for call in list_quick_candidates.call_args_list]
    assert len(node_counts) == len(set(node_counts)) > 1
    assert build_graph.call_count == 1


def test_a_given_plan_is_admitted_without_a_simulation(monkeypatch):
    job = describe_job(256, 3)
    cluster = describe_cluster(3)
    given = choose_plan(Specification(job, Planning("pipeline")), cluster, None)
    monkeypatch.setattr(planning, "simulate_step", None)
    sizing = size_job(Specification(job, Planning(plan=given)), cluster)
    assert sizing.min_nodes == sizing.max_nodes == 3
    assert 0.5 < sizing.step_node_seconds / (3 * given.predicted.step_seconds) <= 1


@pytest.mark.parametrize("strategy", ["search", "data"])
def test_a_job_is_refused_if_it_fits_only_below_min_nodes(strategy):
    def build_specification(min_nodes):
        job = describe_job(512, 3, resources=Resources(min_nodes=min_nodes))
        return Specification(job, Planning(strategy))

    cluster = describe_cluster(3, memory_bytes=[2 * GIB, 2 * GIB, 50 * MIB])
    size_job(build_specification(2), cluster)
    with pytest.raises(InputError, match="does not fit"):
        size_job(build_specification(3), cluster)


@pytest.mark.parametrize("interval", [1, 2, 16])
def test_the_repair_of_a_given_plan_has_no_longer_log_than_was_admitted(interval):
    job = describe_job(256, 3)
    cluster = describe_cluster(3, network_gbit_s=0.001)
    remaining = cluster.select_nodes(cluster.nodes[:2])
    searched = choose_plan(Specification(job, Planning("fsdp")), cluster, None)
    given = replace(searched, snapshot_interval=interval)
    specification = Specification(job, Planning(plan=given))
    repaired = choose_plan(specification, remaining, given)
    assert outline_plan(job, repaired).log_bytes <= size_job(specification, cluster).log_bytes
    assert repaired.snapshot_interval == min(interval, 8)


def test_a_given_plan_is_replaced_only_once_it_has_run():
    job = describe_job(256, 3)
    cluster = describe_cluster(3)
    given = choose_plan(Specification(job, Planning("fsdp")), cluster, None)
    specification = Specification(job, Planning(plan=given))
    remaining = cluster.select_nodes(cluster.nodes[:2])
    with pytest.raises(InputError, match="the plan needs 3 nodes"):
        choose_plan(specification, remaining, None)
    plan = choose_plan(specification, remaining, given)
    assert plan.nodes and set(plan.nodes) <= {node.name for node in remaining.nodes}


def test_a_given_plan_is_not_replaced_because_it_is_offered_small_nodes(
    monkeypatch,
):
    job = describe_job(256, 3)
    cluster = describe_cluster(3)
    given = choose_plan(Specification(job, Planning("fsdp")), cluster, None)
    monkeypatch.setattr(planner_process, "adapt_plan", Mock(side_effect=InputError("does not fit")))
    with pytest.raises(InputError, match="does not fit"):
        choose_plan(Specification(job, Planning(plan=given)), cluster, None)


@pytest.mark.parametrize(
    ("step_seconds", "job_seconds", "bound_seconds", "expected"),
    [(80, 2e6, 60, 180), (8, 2e6, 6, 80), (80, 2e6, 78, 0), (80, 8000, 60, 0), (0.5, 2e6, 0.1, 0)],
)
def test_a_background_search_lasts_while_it_can_pay(
    step_seconds, job_seconds, bound_seconds, expected
):
    predicted = Prediction(step_seconds, 0, job_seconds, bound_seconds)
    assert planner_process.get_background_seconds(predicted) == expected
