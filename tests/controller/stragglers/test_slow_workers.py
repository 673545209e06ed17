"""When the detector reports a slow CPU."""

import pytest

from soapstone.controller.stragglers.slow_workers import SlowWorkerDetector
from soapstone.protocol.speed import Speed


def list_reporting_steps(cpu_speeds, step_seconds):
    """Return the numbers of the steps that report the worker, which has one speed in each."""
    detector = SlowWorkerDetector()
    return [
        step
        for step, cpu in enumerate(cpu_speeds, 1)
        if "a" in detector.add_step({}, {}, {"a": Speed(cpu=cpu), "b": Speed()}, step_seconds)
    ]


@pytest.mark.parametrize(("step_seconds", "expected_step"), [(3, 7), (10, 2), (19, 2), (25, 1)])
def test_a_slow_cpu_is_reported_after_twenty_seconds(step_seconds, expected_step):
    assert list_reporting_steps([0.1] * 8, step_seconds)[0] == expected_step


def test_a_normal_step_resets_the_slow_time():
    assert list_reporting_steps([0.1, 1.0] * 4, 15) == []


def test_a_cpu_at_half_speed_is_not_reported():
    assert list_reporting_steps([0.5] * 4, 25) == []


def test_a_cpu_that_slows_further_is_reported_again():
    assert list_reporting_steps([0.1, 0.1, 0.01], 25) == [1, 3]
