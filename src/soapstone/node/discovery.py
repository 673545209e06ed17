"""Finds the active controller, or any controller for a witness session, and connects to it.

Each controller is polled by itself, so a frozen one delays nothing and the timeout can be long.
It must exceed the time that a controller needs to answer every node once: otherwise all nodes give
up on their queued requests and repeat them (journal/scaling.md).
"""

import asyncio
import logging
import random
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path

import soapstone.client.adapter  # noqa: F401  Nodes that are forked later share this import.
from soapstone.client.arguments import create_tls_context, parse_address
from soapstone.client.http import ask_controller
from soapstone.node.options import NodeOptions
from soapstone.protocol import messages
from soapstone.protocol.witness import ToWitness
from soapstone.transport.address import Address
from soapstone.transport.channel import Channel, open_channel

logger = logging.getLogger(__name__)

MIN_RETRY_SECONDS = 0.02
MAX_RETRY_SECONDS = 0.5
CONNECT_TIMEOUT_SECONDS = 8.0
PROBE_TIMEOUT_SECONDS = 2.0

# The last request to each controller. A standby holds it, so a later search waits for the same one.
_requests: dict[tuple[str, Path | None, bool], Future[Address | None]] = {}


async def connect_to_controller(options: NodeOptions) -> Channel:
    """Return a channel to the active controller, however long that takes."""
    logger.info("waiting for an active controller among %s", ", ".join(options.controllers))
    return await _connect(options, options.controllers, is_witness=False)


async def connect_as_witness(options: NodeOptions, url: str) -> Channel:
    """Return a channel to the controller at `url`, active or not, however long that takes."""
    return await _connect(options, [url], is_witness=True)


async def has_running_controller(options: NodeOptions) -> bool:
    """Return whether any controller answers, active or not."""
    with suppress(TimeoutError):
        async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
            await _find_controller(options, options.controllers, accepts_standby=True)
        return True
    return False


def generate_delays() -> Iterator[float]:
    """Yield the random, growing delays between attempts."""
    seconds = MIN_RETRY_SECONDS
    while True:
        yield seconds * random.uniform(0.5, 1.0)
        seconds = min(1.3 * seconds, MAX_RETRY_SECONDS)


async def _connect(options: NodeOptions, urls: Sequence[str], is_witness: bool) -> Channel:
    message_type = ToWitness if is_witness else messages.ToAgent
    delays = generate_delays()
    last_failure = None
    while True:
        address = await _find_controller(options, urls, accepts_standby=is_witness)
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                return await open_channel(
                    address, options.secret, messages.CHANNEL_LABEL, message_type
                )
        except OSError as error:
            if repr(error) != last_failure:
                last_failure = repr(error)
                logger.info("waiting for a controller: %s", last_failure)
        await asyncio.sleep(next(delays))


async def _find_controller(
    options: NodeOptions, urls: Sequence[str], accepts_standby: bool
) -> Address:
    ca_file = Path(options.ca_file) if options.ca_file else None
    polls = [asyncio.create_task(_poll_controller(url, ca_file, accepts_standby)) for url in urls]
    try:
        finished, _ = await asyncio.wait(polls, return_when=asyncio.FIRST_COMPLETED)
        return finished.pop().result()
    finally:
        for poll in polls:
            poll.cancel()


async def _poll_controller(url: str, ca_file: Path | None, accepts_standby: bool) -> Address:
    delays = generate_delays()
    key = (url, ca_file, accepts_standby)
    while True:
        with suppress(RuntimeError):  # The system has refused a thread.
            if key not in _requests or _requests[key].done():
                _requests[key] = _start_request(*key)
            if address := await asyncio.wrap_future(_requests[key]):
                return address
        await asyncio.sleep(next(delays))


def _start_request(url: str, ca_file: Path | None, accepts_standby: bool) -> Future[Address | None]:
    """Ask in a daemon thread, which does not delay the node's exit."""
    arguments = (parse_address(url), create_tls_context(ca_file), CONNECT_TIMEOUT_SECONDS)
    future: Future[Address | None] = Future()
    future.set_running_or_notify_cancel()  # A search that ends does not cancel it.

    def send_request() -> None:
        try:
            future.set_result(ask_controller(*arguments, accepts_standby, not accepts_standby))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=send_request, name="discovery", daemon=True).start()
    return future
