import contextlib

import pytest

from tests.support.faults.launcher import Launcher
from tests.support.faults.scenario import REDO_LOG_INTERVAL, start_scenario


@pytest.fixture(scope="session")
def launcher():
    with Launcher() as launcher:
        yield launcher


@pytest.fixture
def snapshot_interval():
    """The redo log's interval. Tests of both durable formats override it with `in_both_formats`."""
    return REDO_LOG_INTERVAL


@pytest.fixture
def create_scenario(launcher, tmp_path, snapshot_interval):
    """A function that takes the options of `start_scenario`. The cluster ends with the test."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(
            start_scenario(launcher, tmp_path, snapshot_interval, **options)
        )
