"""A submission whose check outlasts the controller's wait is repeated, and not refused."""

import asyncio

import pytest

from soapstone import client
from soapstone.controller.environment import SizingRequest
from soapstone.controller.planning import estimates
from soapstone.protocol.record import Sizing
from tests.support.engines import build_cluster

SIZING = Sizing(1, None, 12, 1.0)


class BlockedPlanners:
    def __init__(self):
        self.may_answer, self.request_count = asyncio.Event(), 0

    async def size_job(self, request):
        self.request_count += 1
        await self.may_answer.wait()
        return SIZING


def test_repeated_requests_share_one_sizing(monkeypatch):
    async def repeat_request():
        planners, request = BlockedPlanners(), SizingRequest(b"job", build_cluster(2))
        sizer = estimates.Estimates(None, planners)
        monkeypatch.setattr(estimates, "SIZING_WAIT_SECONDS", 0.01)
        for _ in range(3):
            with pytest.raises(estimates.SizingInProgressError):
                await sizer.size_job(request)
        monkeypatch.setattr(estimates, "SIZING_WAIT_SECONDS", 60)
        planners.may_answer.set()
        return await sizer.size_job(request), planners.request_count

    assert asyncio.run(repeat_request()) == (SIZING, 1)


def test_the_client_repeats_a_request_in_progress_beyond_its_timeout(monkeypatch):
    responses = [(202, b'{"error": "checking"}')] * 3 + [(200, b"[]")]
    monkeypatch.setattr(client, "send_request", lambda *_: responses.pop(0))
    assert client.Client("127.0.0.1:1", "token", timeout_seconds=0).list_jobs() == []
    assert not responses
