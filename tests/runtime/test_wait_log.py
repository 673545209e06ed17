"""The attribution of an executor's waits."""

from types import SimpleNamespace

import pytest

from soapstone.runtime import wait_log
from soapstone.runtime.executor import TaskTiming
from soapstone.runtime.wait_log import WaitInterval, WaitLog, attribute_waits
from soapstone.spec.plan import Phase, Task
from soapstone.spec.waits import WaitReason


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=10.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(wait_log, "time", clock)
    return clock


@pytest.mark.parametrize(
    ("arrival", "expected"),
    [
        ((12.0, 13.0), [(10, 12, "input"), (12, 13, "slot"), (13, 15, "transfer")]),
        ((12.0, 12.0), [(10, 12, "input"), (12, 15, "transfer")]),
        ((5.0, 11.0), [(10, 11, "slot"), (11, 15, "transfer")]),
        ((5.0, 6.0), [(10, 15, "transfer")]),
    ],
)
def test_an_arrival_splits_the_wait_for_an_input(clock, arrival, expected):
    log = WaitLog()
    with log.record_wait(WaitReason.INPUT):
        log.record_arrival(*arrival)
        clock.now = 15.0
    assert log.pop_intervals() == expected
    assert log.pop_intervals() == []


def test_an_earlier_arrival_and_nested_waits_do_not_split_a_wait(clock):
    log = WaitLog()
    log.record_arrival(1.0, 2.0)
    with log.record_wait(WaitReason.INPUT):
        clock.now = 11.0
    with log.record_wait(WaitReason.VALIDATION), log.record_wait(WaitReason.INPUT):
        log.record_arrival(11.0, 11.5)
        clock.now = 12.0
    assert log.pop_intervals() == [(10, 11, "input"), (11, 12, "validation")]


def test_the_next_task_names_the_wait_for_an_input():
    tasks = [
        TaskTiming(Task(0, index, phase), 2.0 * index, 2.0 * index + 2, 1.0, 1.0, 1.0)
        for index, phase in enumerate([Phase.FORWARD, Phase.FORWARD, Phase.INPUT_GRADIENT])
    ]
    waits = [WaitInterval(start, start + 1, WaitReason.INPUT) for start in (0, 2, 4, 6)]
    waits.append(WaitInterval(7, 8, WaitReason.GRADIENTS))
    reasons = [wait.reason for wait in attribute_waits(waits, tasks)]
    assert reasons == ["fill", "upstream", "downstream", "drain", "gradients"]
