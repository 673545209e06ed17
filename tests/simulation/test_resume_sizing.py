"""`resume` checks the node quota against the present nodes."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from soapstone.controller.commands import accounts, job_commands
from soapstone.controller.http import routes
from soapstone.controller.planning.estimates import Estimates
from soapstone.protocol.record import Sizing
from soapstone.protocol.registry import Account, Limits
from soapstone.spec.errors import InputError
from tests.support.simulation.shared_cluster import submit_job
from tests.support.simulation.world import World


def test_a_resume_passes_a_lowered_node_quota_if_the_job_now_fits(monkeypatch):
    def resume_job(min_nodes):
        planners = Mock(size_job=AsyncMock(return_value=Sizing(min_nodes, None, 1000, 4.0)))
        active = Mock(coordinator=coordinator, estimates=Estimates(coordinator, planners))
        asyncio.run(routes.run_command(active, Mock(match_info={"command": "resume"})))

    world = World(seed=1, node_count=4)
    coordinator = world.coordinator
    accounts.add_account(coordinator, "a", Account("0" * 64))
    job_id = submit_job(world, "a", sizing=Sizing(3, None, 1000, 4.0))
    world.wait_for_status(job_id, "running", 2)
    world.run_command(job_commands.cancel_job, job_id)
    step = world.wait_for_status(job_id, "cancelled").step
    accounts.set_limits(coordinator, "a", Limits(node_quota=1))
    monkeypatch.setattr(routes, "find_served_job", AsyncMock(return_value=coordinator.jobs[job_id]))
    monkeypatch.setattr(routes, "apply_job_command", lambda *arguments: arguments[-1]())
    monkeypatch.setattr(routes, "confirm_and_report", AsyncMock())
    with pytest.raises(InputError, match="the node quota of user a is 1"):
        resume_job(2)
    resume_job(1)
    assert len(world.wait_for_status(job_id, "running", step + 2).nodes) == 1
