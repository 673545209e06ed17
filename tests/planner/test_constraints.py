"""The job's `[plan]` table."""

import pytest

from soapstone.planner.planning import find_plan, plan_job
from soapstone.spec.errors import InputError
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.job import PlanConstraints
from tests.support.planning import describe_cluster, describe_job

HEADS = {"*.attention.core": {"heads": 2}}


@pytest.mark.parametrize(
    "constraints",
    [
        PlanConstraints(width=2, stages=3, splits=HEADS),
        PlanConstraints(stages=5),
        PlanConstraints(width=3),
        PlanConstraints(splits=HEADS | {"*.mlp.*": {"tokens": 2}}),
    ],
)
def test_constraints_hold_through_every_repair(constraints):
    job = describe_job(256, 3, plan=constraints)
    plan = None
    for node_count in (8, 7, 3, 9):
        cluster = describe_cluster(node_count)
        plan, problem, *_ = find_plan(job, cluster, previous=plan, search_seconds=0.1)
        stages = plan.strategy.stages
        assert constraints.stages in (None, len(stages))
        assert all(constraints.width in (None, stage.width) for stage in stages)
        splits = (split for stage in stages for split in stage.splits)
        for operator, split in zip(problem.graph.operators, splits, strict=True):
            if constraints.splits and operator.name.endswith(".core"):
                assert split.feature_degrees == (2,)
            if "*.mlp.*" in constraints.splits and ".mlp." in operator.name:
                assert split.token_degree == 2


@pytest.mark.parametrize(
    ("constraints", "message"),
    [
        (PlanConstraints(width=5), "replicas of 5 nodes, and the job has 4"),
        (PlanConstraints(stages=999), "plan.stages = 999: the model has 93 operators"),
        (PlanConstraints(width=1, splits=HEADS), "plan.width = 1: plan.splits needs 2 ranks"),
        (PlanConstraints(splits={"attention": {"heads": 2}}), '"attention" matches no operator'),
        (PlanConstraints(splits={"*.core": {"heads": 9}}), "heads = 9: .* heads <= 8"),
        (PlanConstraints(splits={"*.core": {"head": 2}}), "head = 2: .* allows tokens <= "),
    ],
)
def test_impossible_constraints_are_refused(constraints, message):
    with pytest.raises(InputError, match=message):
        plan_job(describe_job(plan=constraints), describe_cluster(4))


def test_constraints_exclude_a_named_strategy_and_keep_the_fingerprint():
    job = describe_job(plan=PlanConstraints(width=2))
    assert compute_job_fingerprint(job) == compute_job_fingerprint(describe_job())
    with pytest.raises(InputError, match="excludes --strategy data"):
        plan_job(job, describe_cluster(4), "data")
