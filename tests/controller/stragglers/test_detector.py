"""When a delay lasts."""

import pytest

from soapstone.controller.stragglers.delays import Delay, Part
from soapstone.controller.stragglers.detector import StragglerDetector


def find_first_lasting_step(part, factors, healthy_seconds):
    """Return the number of the first step with a straggler. Each is `factors` times as long."""
    detector = StragglerDetector()
    for step, factor in enumerate(factors, 1):
        delay = Delay("a", part, factor, (factor - 1) * healthy_seconds, "", is_severe=factor > 5)
        delays = [delay] * (factor > 1)
        if detector.add_step(delays, factor * healthy_seconds, ["a"], 0.0)[0]:
            return step
    return None


@pytest.mark.parametrize(
    ("part", "factors", "healthy_seconds", "expected_step"),
    [
        (Part.LINK, [10] * 9, 0.2, 3),
        (Part.LINK, [10] * 9, 0.025, 7),
        (Part.LINK, [10] * 9, 60, 3),
        (Part.CPU, [10] * 9, 2.5, 3),
        (Part.CPU, [10] * 9, 15, 1),
        (Part.CPU, [4] * 9, 1, 5),
        (Part.CPU, [10, 1] * 9, 0.5, 7),
        (Part.CPU, [10, 1, 1] * 9, 5, None),
        (Part.DISK_WRITES, [6, 1000, 6, 1, 1], 0.01, None),
    ],
    ids=[
        "three steps",
        "short steps",
        "long steps",
        "short CPU steps",
        "long CPU step",
        "mild",
        "intermittent",
        "isolated",
        "one stall",
    ],
)
def test_the_first_step_of_a_lasting_delay(part, factors, healthy_seconds, expected_step):
    assert find_first_lasting_step(part, factors, healthy_seconds) == expected_step


def test_bursts_of_load_on_every_node_cause_ever_fewer_trials():
    detector = StragglerDetector()
    trial_times = []
    for now in range(3600):
        name = f"node{len(trial_times)}"
        delay = Delay(name, Part.CPU, 10, 0.9, "", is_certain=False, is_severe=True)
        if detector.add_step([delay] * (now % 20 < 3), 1.0, [name], now)[0]:
            detector.record_eviction(delay)
            trial_times.append(now)
    assert trial_times == [2, 22, 42, 182, 442, 942, 1922]
