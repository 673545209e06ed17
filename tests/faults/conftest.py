import contextlib

import pytest

from tests.faults.launcher import Launcher
from tests.faults.scenario import start_scenario


@pytest.fixture(scope="session")
def launcher():
    with Launcher() as launcher:
        yield launcher


@pytest.fixture(params=[1, 5], ids=["full-state", "redo-log"])
def snapshot_interval(request):
    return request.param


@pytest.fixture
def create_scenario(launcher, tmp_path, snapshot_interval):
    """A function that takes the options of `start_scenario`. The cluster ends with the test."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(
            start_scenario(launcher, tmp_path, snapshot_interval, **options)
        )
