import contextlib

import pytest

from tests.faults.launcher import Launcher
from tests.faults.scenario import start_scenario


@pytest.fixture(scope="session")
def launcher():
    with Launcher() as launcher:
        yield launcher


@pytest.fixture
def create_scenario(launcher, tmp_path):
    """A function that takes the options of `start_scenario`. The cluster ends with the test."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(start_scenario(launcher, tmp_path, **options))
