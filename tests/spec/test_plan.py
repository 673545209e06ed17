"""The conversion of version 1 plans."""

import msgspec
import pytest

from soapstone.spec.plan import Plan, Schedule

# Two micro-batches are in flight on replica 0 until their weight gradients, and one on replica 1.
ORDER = [[0, 0, 0], [0, 0, 1], [0, 2, 0], [0, 2, 1], [0, 0, 2], [0, 2, 2]]
ORDER += [[0, micro_batch, phase] for micro_batch in (1, 3) for phase in range(3)]


def decode_plan(routes, order):
    stage = {"splits": [{}], "replicas": [[0], [1], [2]], "defer_weight_gradients": True}
    plan = {
        "version": 1,
        "nodes": ["a", "b", "c"],
        "node_count": 2,
        "strategy": {"stages": [stage], "micro_batch_tokens": 8},
        "schedule": {"routes": routes, "order": order},
        "owners": [[1, 0]],
        "predicted": {"step_seconds": 1, "peak_memory_bytes": 1, "job_seconds": 1},
        "search_seconds": 0,
        "may_reassign": True,
    }
    return msgspec.json.decode(msgspec.json.encode(plan), type=Plan)


def test_a_version_1_order_becomes_its_slot_counts():
    plan = decode_plan([[0, 1, 0, 1]], ORDER)
    assert (plan.version, plan.schedule) == (2, Schedule(4, ((2, 1, 1),)))
    encoded = msgspec.json.encode(plan)
    assert not any(key in encoded for key in (b"routes", b"order", b"may_reassign"))
    assert msgspec.json.decode(encoded, type=Plan) == plan


@pytest.mark.parametrize("routes", [[], [[]], [[0, 1, 0, 3]], [[0, 1, 0]], [[0] * 4] * 2])
def test_an_invalid_version_1_schedule_is_refused(routes):
    with pytest.raises(msgspec.ValidationError, match=r"schedule\.routes"):
        decode_plan(routes, ORDER)
