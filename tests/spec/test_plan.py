"""Plan files of version 1, and schedules that a user has edited."""

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.planner.planning import adapt_plan, plan_job
from soapstone.spec.plan import Plan
from tests.support.planning import GIB, describe_cluster, describe_job

FORWARD = 0
BACKWARD = 1
JOB = describe_job()
CLUSTER = describe_cluster(2, memory_bytes=2 * GIB)


def decode_edited_plan(**fields):
    content = msgspec.to_builtins(plan_job(JOB, CLUSTER, "pipeline")) | fields
    return msgspec.json.decode(msgspec.json.encode(content), type=Plan)


def test_a_stored_order_becomes_the_slots_that_it_needs():
    order = [[0, 0, FORWARD], [0, 1, FORWARD], [1, 0, FORWARD], [1, 0, BACKWARD]]
    order += [[0, 0, BACKWARD], [1, 1, FORWARD], [1, 1, BACKWARD], [0, 1, BACKWARD]]
    schedule = {"routes": [[0, 0], [0, 0]], "order": order}
    plan = decode_edited_plan(version=1, may_reassign=True, schedule=schedule)
    assert (plan.version, plan.schedule.micro_batch_count) == (2, 2)
    assert plan.schedule.slots == ((2,), (1,))
    assert b"routes" not in (text := msgspec.json.encode(plan)) and b"may_reassign" not in text


@pytest.mark.parametrize(
    ("schedule", "message"),
    [
        ({"routes": [[0]], "order": []}, "schedule.routes does not give"),
        ({"routes": [[0], [0]], "order": [[0, 1, FORWARD]]}, "which schedule.routes lacks"),
        ({"slots": [[0], [1]]}, "schedule.slots"),
        ({"slots": [[10**9], [1]]}, "schedule.slots"),
        ({"slots": [[1], [1]], "lane_count": 0}, "schedule.lane_count"),
    ],
)
def test_an_invalid_schedule_is_refused(schedule, message):
    with pytest.raises(msgspec.ValidationError, match=message):
        decode_edited_plan(schedule=schedule)


def test_a_given_plan_gets_the_slots_that_fit_and_the_micro_batches_of_its_job():
    plan = plan_job(JOB, CLUSTER, "pipeline")
    schedule = replace(plan.schedule, slots=((5000,), (5000,)), micro_batch_count=10**12)
    adapted = adapt_plan(JOB, CLUSTER, replace(plan, schedule=schedule))
    assert adapted.predicted.peak_memory_bytes <= 2 * GIB
    assert 1 < adapted.schedule.slots[0][0] < 5000
    assert adapted.schedule.micro_batch_count == plan.schedule.micro_batch_count
