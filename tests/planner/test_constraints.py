"""The job's `[plan]` table."""

import pytest
from msgspec.structs import replace

from soapstone.jobs.update import update_settings
from soapstone.models.build import build_graph
from soapstone.planner.planning import adapt_plan, check_fit, plan_job
from soapstone.spec.errors import InputError
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.job import PlanConstraints
from tests.support.planning import describe_cluster, describe_job

CONSTRAINTS = PlanConstraints(2, 3, {"*.attention.core": {"heads": 2}, "*.up": {"hidden": 1}})


def describe_constrained_job(constraints):
    return describe_job(256, 2, batch_size=8, plan=constraints)


def test_constraints_hold_through_repairs():
    job = describe_constrained_job(CONSTRAINTS)
    plan = None
    operators = build_graph(job).operators
    for node_count in (7, 5, 2, 6):
        plan = plan_job(job, describe_cluster(node_count), previous=plan)
        assert [stage.width for stage in plan.strategy.stages] == [2, 2, 2]
        splits = zip(operators, (s for t in plan.strategy.stages for s in t.splits), strict=True)
        assert [s.feature_degrees for op, s in splits if op.name.endswith(".core")] == [(2,), (2,)]


def test_a_split_alone_implies_a_width():
    job = describe_constrained_job(PlanConstraints(splits={"head": {"vocabulary": 3}}))
    assert plan_job(job, describe_cluster(4)).strategy.stages[-1].splits[-1].feature_degrees == (3,)


@pytest.mark.parametrize(
    ("constraints", "message"),
    [
        (PlanConstraints(width=5), "no plan of this strategy on 4 nodes"),
        (PlanConstraints(stages=99), "plan.stages = 99: the model has 33 operators"),
        (PlanConstraints(splits={"*.kore": {"heads": 2}}), "matches no operator; some names are"),
        (PlanConstraints(splits={"*.core": {"head": 2}}), "can be cut by tokens, heads"),
        (PlanConstraints(splits={"*.core": {"heads": 5}}), "has 4 parts of heads"),
        (PlanConstraints(3, splits={"*.core": {"heads": 2}}), "does not divide plan.width = 3"),
    ],
)
def test_impossible_constraints_are_refused(constraints, message):
    with pytest.raises(InputError, match=message):
        check_fit(describe_constrained_job(constraints), describe_cluster(4))


def test_a_named_strategy_or_a_given_plan_must_comply():
    job = describe_constrained_job(PlanConstraints(stages=2))
    cluster = describe_cluster(2)
    assert len(plan_job(job, cluster, "pipeline").strategy.stages) == 2
    given = plan_job(replace(job, plan=PlanConstraints()), cluster, "data")
    with pytest.raises(InputError, match=r"plan\.stages = 2: the plan has 1 stages"):
        adapt_plan(job, cluster, given)
    with pytest.raises(InputError, match=r"plan\.width = 2: the plan has width 1"):
        check_fit(replace(job, plan=PlanConstraints(width=2)), cluster, "data")


def test_an_update_changes_the_constraints_but_not_the_mathematics():
    job = describe_constrained_job(CONSTRAINTS)
    updated = update_settings(job, ["plan.width=4", "plan.stages="])
    assert updated.plan == replace(CONSTRAINTS, width=4, stages=None)
    assert compute_job_fingerprint(updated) == compute_job_fingerprint(job)
