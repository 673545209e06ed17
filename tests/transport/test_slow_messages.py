"""A message whose bytes keep arriving is no silence, however long it takes."""

import asyncio
from types import SimpleNamespace

import pytest

from soapstone.controller.term.active import ActiveController
from soapstone.controller.timeouts import Timeouts
from soapstone.node.session import Session
from soapstone.transport.channel import PROGRESS_BYTES, Channel
from soapstone.transport.frames import encode_frame

TIMEOUT_SECONDS = 5.0
MESSAGE = bytes(20 * PROGRESS_BYTES)


def run_with_slow_link(receive_message, gap_seconds, on_part=lambda: None):
    """Return `receive_message(channel)`. The loop's clock moves only between parts."""

    async def run():
        clock = [0.0]
        asyncio.get_running_loop().time = lambda: clock[0]
        reader = asyncio.StreamReader()
        task = asyncio.create_task(receive_message(Channel(reader, None, bytes)))
        frame = encode_frame(MESSAGE)
        for start in range(0, len(frame), 2 * PROGRESS_BYTES):
            await asyncio.sleep(0)
            clock[0] += gap_seconds
            for _ in range(3):
                await asyncio.sleep(0)
            on_part()
            reader.feed_data(frame[start : start + 2 * PROGRESS_BYTES])
        reader.feed_eof()
        return await task

    return asyncio.run(run())


def receive_as_node(channel):
    session = SimpleNamespace(channel=channel, _loop=asyncio.get_running_loop())
    return Session._receive_message(session, TIMEOUT_SECONDS)


def test_a_node_waits_for_a_slow_message_but_not_for_a_silent_controller():
    assert run_with_slow_link(receive_as_node, TIMEOUT_SECONDS - 1) == MESSAGE
    with pytest.raises(TimeoutError):
        run_with_slow_link(receive_as_node, TIMEOUT_SECONDS + 1)


def test_a_controller_hears_and_pings_a_node_whose_heartbeats_wait_behind_a_slow_message():
    member = SimpleNamespace(heard_at=0.0)
    silences = []
    ping_times = [0.0]

    def get_time():
        return asyncio.get_running_loop().time()

    def receive_as_controller(channel):
        coordinator = SimpleNamespace(membership=SimpleNamespace(members={"node": member}))
        active = SimpleNamespace(
            coordinator=coordinator,
            get_time=get_time,
            _channels={},
            get_unix_time=get_time,
            options=SimpleNamespace(timeouts=Timeouts()),
            send=lambda names, ping: ping_times.append(ping.unix_time),
        )
        return ActiveController._receive_messages(active, "node", channel)

    run_with_slow_link(
        receive_as_controller,
        4,
        lambda: silences.append(get_time() - min(member.heard_at, ping_times[-1])),
    )
    assert max(silences) < TIMEOUT_SECONDS
