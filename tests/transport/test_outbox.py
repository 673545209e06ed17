"""The order of queued messages, and the sharing of the event loop."""

import asyncio
from types import SimpleNamespace

import pytest

from soapstone.transport import outbox as outbox_module
from soapstone.transport.frames import encode_frame
from soapstone.transport.outbox import MIN_SLICE_SECONDS, Outbox

SEND_SECONDS = MIN_SLICE_SECONDS / 4.5


@pytest.mark.parametrize(("other_task_seconds", "slice_size"), [(0, 5), (19.5 * SEND_SECONDS, 20)])
def test_a_broadcast_keeps_its_order_and_shares_the_loop(
    monkeypatch, other_task_seconds, slice_size
):
    clock = SimpleNamespace(seconds=0.0)
    sent = []
    sent_counts = [0]
    monkeypatch.setattr(outbox_module, "time", SimpleNamespace(monotonic=lambda: clock.seconds))

    class SlowChannel:
        def send_frame(self, frame):
            clock.seconds += SEND_SECONDS
            sent.append((self, frame))

    channels = [SlowChannel() for _ in range(100)]

    async def run():
        outbox = Outbox(pytest.fail)
        task = asyncio.create_task(outbox.send_forever())
        outbox.add_message(channels, "first")
        for turn in range(50):
            await asyncio.sleep(0)
            clock.seconds += other_task_seconds
            sent_counts.append(len(sent) - sum(sent_counts))
            if turn in (1, 40):
                outbox.add_message(channels[-1:], turn)
        task.cancel()

    asyncio.run(run())
    expected = [(channel, encode_frame("first")) for channel in channels]
    assert sent == expected + [(channels[-1], encode_frame(turn)) for turn in (1, 40)]
    assert max(sent_counts) == slice_size
