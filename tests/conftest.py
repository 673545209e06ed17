"""The test tiers: deterministic (unmarked), `process` and `exclusive`. See docs/testing.md."""

import os
from pathlib import Path

import pytest

from soapstone.failpoints import clear_failpoints

PROCESS_DIRECTORIES = {"end_to_end", "faults", "local", "node", "operations"}
PROCESS_FIXTURES = {"shared_etcd", "open_store"}


def pytest_configure(config):
    """Give each xdist worker, and the processes that it starts, CPUs of its own."""
    if worker := getattr(config, "workerinput", None):
        cpu_ids = sorted(os.sched_getaffinity(0))
        cpu_count = len(cpu_ids) // worker["workercount"]
        index = int(worker["workerid"].removeprefix("gw")) % worker["workercount"]
        if cpu_count >= 2:
            os.sched_setaffinity(0, cpu_ids[index * cpu_count : (index + 1) * cpu_count])


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        directory = item.path.relative_to(Path(__file__).parent).parts[0]
        if directory in PROCESS_DIRECTORIES or PROCESS_FIXTURES.intersection(item.fixturenames):
            item.add_marker(pytest.mark.process)


@pytest.fixture(autouse=True)
def _remove_failpoint_handlers():
    yield
    clear_failpoints()
