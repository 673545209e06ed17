"""No reply lists a chunk after the store has reported its loss."""

import queue
from contextlib import closing

import pytest

from soapstone.protocol import messages
from soapstone.protocol.checkpoint import StateKey
from soapstone.storage import service as service_module
from soapstone.storage.copying import copy_chunks
from soapstone.storage.service import StoreService
from tests.support.stores import (
    JOB_ID,
    SECRET,
    TIMEOUT_SECONDS,
    build_copy,
    flip_bit,
    write_states,
)

KEY = StateKey(1, 1)
INTACT = messages.Holding(KEY, ((0, 1), (2, 3), (7, 8)))


@pytest.fixture
def served(open_store, states):
    served = open_store("a", 1)
    write_states([served], KEY, states)
    return served


@pytest.fixture
def service(served, monkeypatch):
    monkeypatch.setattr(StoreService, "_scrub_chunks", lambda service: None)
    with closing(StoreService(served.store, SECRET, TIMEOUT_SECONDS)) as service:
        yield service


def add_loss(served, function):
    """Return `function`, followed by the loss of chunk 1 as the scrub would report it."""

    def call_and_lose_chunk(*arguments):
        result = function(*arguments)
        flip_bit(served.list_files()[0], 100)
        for chunk in served.store.list_chunks():
            served.store.reader.verify_chunk(chunk)
        assert len(served.losses) == 1
        return result

    return call_and_lose_chunk


def receive_reply(start, *arguments):
    replies = queue.Queue()
    start(*arguments, replies.put)
    return replies.get(timeout=TIMEOUT_SECONDS)


def test_answer_to_a_fence(served, service):
    served.store.build_inventory = add_loss(served, served.store.build_inventory)
    inventory = receive_reply(service.submit_request, messages.Fence(job_id=JOB_ID, generation=2))
    assert inventory.holdings == (INTACT,)


def test_inventories_of_archived_jobs(served, service):
    served.store.build_inventory = add_loss(served, served.store.build_inventory)
    reply = receive_reply(service.start_inventory, messages.ReadInventories(job_ids=(JOB_ID,)))
    assert reply.inventories[0].holdings == (INTACT,)


def test_result_of_a_copy(served, service, states):
    request = build_copy([served], KEY, states, 1)
    result = receive_reply(service.start_copy, add_loss(served, copy_chunks), request)
    assert "was lost" in result.error and result.stored_chunks is None


def test_result_of_a_discard(served, service, monkeypatch):
    discard_chunks = add_loss(served, service_module.discard_chunks)
    monkeypatch.setattr(service_module, "discard_chunks", discard_chunks)
    request = messages.DiscardChunks(job_id=JOB_ID, generation=1, holding=messages.Holding(KEY, ()))
    assert receive_reply(service.start_discard, request).remaining == INTACT
