"""Fixtures of the simulated clusters."""

import pytest
from msgspec.structs import replace

from soapstone.protocol.ranges import build_ranges
from tests.support.simulation import training
from tests.support.simulation.training import CHUNK_COUNT


@pytest.fixture
def equal_shares(monkeypatch):
    """Make the planner divide the chunks evenly, as the real one does among small disks."""
    plan_job = training.plan_job

    def plan_equal_shares(request, generator):
        outline = plan_job(request, generator)
        numbers = generator.sample(range(CHUNK_COUNT), CHUNK_COUNT)
        count = len(outline.nodes)
        owned_chunks = tuple(build_ranges(numbers[index::count]) for index in range(count))
        return replace(outline, owned_chunks=owned_chunks)

    monkeypatch.setattr(training, "plan_job", plan_equal_shares)
