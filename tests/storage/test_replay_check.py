"""A holder's replay at a reader's request counts as progress for as long as it makes any."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from multiprocessing.connection import wait

import pytest
from msgspec.structs import replace

from soapstone.protocol.checkpoint import StateKey
from soapstone.storage import messages, replay_check
from soapstone.storage.copying import copy_chunks
from soapstone.storage.keepalive import KEEPALIVE_SECONDS
from soapstone.transport.connection import open_connection
from tests.support.stores import (
    JOB_ID,
    SECRET,
    TIMEOUT_SECONDS,
    LoggedTraining,
    build_copy,
    wait_until,
)

KEY = StateKey(2, 1)


@pytest.fixture
def source(open_store, states, monkeypatch):
    monkeypatch.setattr("soapstone.storage.keepalive.KEEPALIVE_SECONDS", 0.0)
    served = open_store("a", 1)
    LoggedTraining(states).write_chains([served], KEY.step)
    return served


def block_checks(monkeypatch, is_reading):
    """Return events: one that a check sets when it starts, and one that lets it end."""
    has_started = threading.Event()
    is_released = threading.Event()

    def check_slowly(store, child, chain, on_read):
        has_started.set()
        while not is_released.wait(0.01):
            if is_reading:
                on_read()

    monkeypatch.setattr(replay_check, "check_chain", check_slowly)
    return has_started, is_released


def request_check(served, number=0):
    connection = open_connection(served.address, SECRET, messages.STORE_LABEL, TIMEOUT_SECONDS)
    connection.send(messages.CheckChains(JOB_ID, KEY, (number,)))
    return closing(connection)


def test_a_copy_reports_progress_while_its_source_replays(source, open_store, monkeypatch):
    _, is_released = block_checks(monkeypatch, is_reading=True)
    target = open_store("b", 2)
    request = replace(build_copy([source], KEY, [0]), checks_replay=True)
    with ThreadPoolExecutor() as executor:
        executor.submit(copy_chunks, target.store, request, SECRET, threading.Event())
        try:
            wait_until(lambda: target.store.disk.transferred_bytes > 1)
        finally:
            is_released.set()
    assert target.get_holdings() == {KEY: [0]}


@pytest.mark.parametrize("is_reading", [True, False])
def test_a_queued_request_gets_keepalives_unless_the_running_one_hangs(
    source, monkeypatch, is_reading
):
    has_started, is_released = block_checks(monkeypatch, is_reading)
    with request_check(source):
        assert has_started.wait(TIMEOUT_SECONDS)
        with request_check(source) as queued:
            timeout_seconds = TIMEOUT_SECONDS if is_reading else 5 * KEEPALIVE_SECONDS
            has_keepalive = bool(wait([queued.socket], timeout_seconds))
            is_released.set()
            while queued.receive(messages.ChainChecked).is_pending:
                pass
    assert has_keepalive == is_reading


def test_a_reader_gets_keepalives_while_the_child_starts(source):
    with request_check(source, number=99) as connection:  # No chain is read for an absent chunk.
        assert connection.receive(messages.ChainChecked).is_pending
        while connection.receive(messages.ChainChecked).is_pending:
            pass
