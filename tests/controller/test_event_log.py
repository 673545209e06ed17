"""The event log's bounds, its storage and its route."""

import contextlib
from types import SimpleNamespace

import pytest

from soapstone.cli.events import format_event
from soapstone.client import Client
from soapstone.controller.events import log as log_module
from soapstone.controller.events.buffer import MAX_PENDING_EVENTS, EventBuffer
from soapstone.controller.events.log import EventLog
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.store import DeposedError, MetadataUnavailableError
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.events import EventQuery
from soapstone.protocol.messages import Heartbeat
from soapstone.spec.errors import InputError
from tests.simulation.controller import MemoryStore
from tests.simulation.events import EventQueue
from tests.simulation.world import build_node
from tests.support.commands import wait_until
from tests.support.controllers import ControllerProcess
from tests.support.stub_nodes import run_stub_nodes


@pytest.fixture
def buffer():
    return EventBuffer(SimpleNamespace(get_unix_time=lambda: 1.0))


def open_log(store):
    metadata = Metadata(store)
    log = EventLog(metadata, metadata.begin_term(metadata.read_leadership(), "controller"))
    log.load_events()
    return log


def repeat_call(function, *arguments):
    while True:
        with contextlib.suppress(MetadataUnavailableError):
            return function(*arguments)


def write_events(log, buffer):
    for batch in log.build_batches(buffer.take_events()):
        repeat_call(log.append_batch, batch)
    repeat_call(log.delete_old_batches)


def test_merging_keeps_the_order_of_each_nodes_events(buffer):
    for kind, name in [("lost", "a"), ("joined", "a"), ("lost", "b"), ("lost", "a")]:
        buffer.add_node_event(f"node_{kind}", kind, name)
    assert [(event.message, event.nodes) for event in buffer.take_events()] == [
        *(("lost", ("a", "b")), ("joined", ("a",)), ("lost", ("a",)))
    ]


def test_a_thousand_lost_nodes_are_one_event_and_one_line(buffer):
    for index in range(1000):
        buffer.add_node_event("node_lost", "two\nlines", f"n{index}")
    (event,) = buffer.take_events()
    expected = "[n999, n0, n1, n2, n3, n4, n5, n6 and 992 more]  two lines"
    assert format_event(event, "n999").endswith(expected)


def test_a_flood_is_counted_and_split_into_several_values(buffer):
    store = MemoryStore()
    for _ in range(MAX_PENDING_EVENTS + 7):
        buffer.add_event("fault", "x" * 10_000)
    write_events(open_log(store), buffer)
    assert 1 < len(store.read_prefixes(["events/"])) < 10
    (last,) = open_log(store).select_events(EventQuery(limit=1))
    assert last.message.startswith("7 events were dropped")


@pytest.mark.parametrize("limit", [("MAX_STORED_EVENTS", 20), ("MAX_STORED_BYTES", 2000)])
def test_the_newest_events_survive_timeouts_and_takeovers_once(buffer, monkeypatch, limit):
    monkeypatch.setattr(log_module, *limit)
    store = MemoryStore(EventQueue(seed=1))
    for index in range(100):
        if index % 30 == 0:
            log = open_log(store)
        buffer.add_event("fault", str(index), [f"node{index % 2}"])
        store.timeout_rate = 0.5
        write_events(log, buffer)
        store.timeout_rate = 0.0
    events = open_log(store).select_events(EventQuery())
    assert 15 < len(events) == len(store.read_prefixes(["events/"])) < 25
    assert [int(event.message) for event in events] == list(range(100 - len(events), 100))
    query = EventQuery(node="node1", after=events[-7].sequence, limit=2)
    assert log.select_events(query) == [events[-5], events[-3]]
    buffer.add_event("fault", "from a deposed controller")
    with pytest.raises(DeposedError):
        write_events(log, buffer)


def test_served_events_survive_a_killed_controller(tmp_path, etcd_options):
    options = {"etcd": etcd_options, "timeouts": Timeouts(silence_seconds=60)}
    heartbeats = {build_node(f"node{index}"): Heartbeat() for index in range(50)}
    with ControllerProcess(tmp_path, **options) as server:
        with run_stub_nodes(wait_until(server.find_channel_address), heartbeats):
            wait_until(lambda: len(server.client.list_nodes()) == 50)
        wait_until(lambda: not any(node.is_connected for node in server.client.list_nodes()))
        events = server.client.list_events()
        assert sum(len(event.nodes) for event in events if event.kind == "node_lost") == 50
        kinds = [event.kind for event in server.client.list_events(node="node7")]
        assert kinds == ["node_joined", "node_lost"]
        for query in ({"node": "a&b"}, {"job_id": "job-0"}, {"limit": 0}, {"after": -1}):
            with pytest.raises(InputError, match=r"'a&b'|no job|invalid query"):
                server.client.list_events(**query)
        with pytest.raises(InputError, match="token"):
            Client(server.address, "wrong").list_events()
    with ControllerProcess(tmp_path, **options) as server:
        *earlier, takeover = server.client.list_events()
        assert (earlier, takeover.kind) == (events, "controller_active")
