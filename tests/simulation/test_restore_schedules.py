"""Random restores undo nothing. `benchmarks/restore_schedules.py` runs thousands of seeds."""

from collections import Counter

import pytest

from tests.support.simulation.restore_schedule import run_schedule

SCHEDULE_COUNT = 200
BATCH_SIZE = 20


@pytest.mark.parametrize("first_seed", range(0, SCHEDULE_COUNT, BATCH_SIZE))
def test_random_restores_keep_the_promises(first_seed, monkeypatch):
    seeds = range(first_seed, first_seed + BATCH_SIZE)
    counts = sum((run_schedule(seed, monkeypatch) for seed in seeds), Counter())
    assert counts["restores"] >= BATCH_SIZE
