"""A slow worker that one comparison has kept (journal/final-review.md)."""

import pytest

from soapstone.controller.stragglers.slow_workers import SlowWorkerDetector
from soapstone.protocol.speed import Speed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a further slowdown is reported")
def test_a_worker_that_stays_slow_for_an_hour_is_compared_again():
    detector = SlowWorkerDetector()
    reports = [detector.add_step({}, {}, {"a": Speed(cpu=0.1)}, 60) for _ in range(60)]
    assert any(reports[1:])
