"""The test tiers: deterministic (unmarked), `process` and `exclusive`. See docs/testing.md."""

import os
from itertools import islice
from pathlib import Path

import pytest

from soapstone.failpoints import clear_failpoints

PROCESS_DIRECTORIES = {"end_to_end", "faults", "local", "node", "operations"}
PROCESS_FIXTURES = {"shared_etcd", "open_store"}
SLOW_FILES = {"test_random_strategies.py", "test_slow_resources.py", "test_row_exchange.py"}


def pytest_configure(config):
    """Give each xdist worker, and the processes that it starts, CPUs of its own."""
    if worker := getattr(config, "workerinput", None):
        cpu_ids = sorted(os.sched_getaffinity(0))
        cpu_count = len(cpu_ids) // worker["workercount"]
        index = int(worker["workerid"].removeprefix("gw")) % worker["workercount"]
        if cpu_count >= 2:
            os.sched_setaffinity(0, cpu_ids[index * cpu_count : (index + 1) * cpu_count])


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config, items):
    for item in items:
        directory = item.path.relative_to(Path(__file__).parent).parts[0]
        if directory in PROCESS_DIRECTORIES or PROCESS_FIXTURES.intersection(item.fixturenames):
            item.add_marker(pytest.mark.process)
    yield
    if worker := getattr(config, "workerinput", None):
        items[:] = _schedule_slow_items_first(items, worker["workercount"])


def _schedule_slow_items_first(items, worker_count):
    """xdist starts each worker on an equal block of `items`. Slow tests must not run last."""
    slow_items = [item for item in items if item.path.name in SLOW_FILES]
    other_items = (item for item in items if item.path.name not in SLOW_FILES)
    ordered = []
    for index in range(worker_count):
        size = (len(items) - len(ordered)) // (worker_count - index)
        block = slow_items[index::worker_count]
        ordered += [*block, *islice(other_items, max(0, size - len(block)))]
    return [*ordered, *other_items]


@pytest.fixture(autouse=True)
def _remove_failpoint_handlers():
    yield
    clear_failpoints()
