"""A submission whose check outlasts the controller's wait is repeated, and not refused."""

import asyncio

import pytest

from soapstone.client import Client, http
from soapstone.client.responses import Response
from soapstone.controller import shared_calls


class BlockedCall:
    """Returns the number of the call, once `may_return` is set."""

    def __init__(self):
        self.may_return = asyncio.Event()
        self.has_started = asyncio.Event()
        self.call_count = 0

    async def __call__(self):
        self.call_count += 1
        call_number = self.call_count
        self.has_started.set()
        await self.may_return.wait()
        return call_number


def test_repeated_requests_share_one_call_whose_result_is_not_reused(monkeypatch):
    async def repeat_request():
        call = BlockedCall()
        calls = shared_calls.ResumableCalls()
        monkeypatch.setattr(shared_calls, "RESULT_WAIT_SECONDS", 0.01)
        for _ in range(3):
            with pytest.raises(shared_calls.InProgressError):
                await calls.await_result("job", call)
        monkeypatch.setattr(shared_calls, "RESULT_WAIT_SECONDS", 60)
        call.may_return.set()
        return [await calls.await_result("job", call) for _ in range(2)]

    assert asyncio.run(repeat_request()) == [1, 2]


def test_callers_share_only_a_read_that_begins_after_their_calls():
    async def read_concurrently():
        call = BlockedCall()
        read = shared_calls.CoalescedRead(call)
        first = asyncio.create_task(read.read_value())
        await call.has_started.wait()
        later = [asyncio.create_task(read.read_value()) for _ in range(3)]
        await asyncio.sleep(0)
        later.pop(0).cancel()
        call.may_return.set()
        return await asyncio.gather(first, *later)

    assert asyncio.run(read_concurrently()) == [1, 2, 2]


def test_the_client_repeats_a_request_in_progress_beyond_its_timeout(monkeypatch):
    responses = [(202, b'{"error": "checking"}', None)] * 3 + [(200, b"[]", None)]
    monkeypatch.setattr(http, "fetch_response", lambda *_: Response(*responses.pop(0)))
    assert Client("127.0.0.1:1", "token", timeout_seconds=0).list_jobs() == []
    assert not responses
