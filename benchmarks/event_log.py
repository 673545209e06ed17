"""Measures the event log in etcd: 1,000 nodes that leave at once, and a log at its limit."""

import tempfile
import time
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

from soapstone.controller.events.buffer import EventBuffer
from soapstone.controller.events.log import EVENT_PREFIX, MAX_STORED_EVENTS, EventLog
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.store import Transaction
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.events import EventQuery
from soapstone.protocol.messages import Heartbeat
from tests.simulation.world import build_node
from tests.support.commands import wait_until
from tests.support.controllers import ControllerProcess
from tests.support.etcd import EtcdCluster
from tests.support.stub_nodes import run_stub_nodes

STUB_COUNT = 1000
KEYS_PER_TRANSACTION = 100


def measure_outage(directory, etcd_options, store):
    """Print what the log writes when `STUB_COUNT` stub nodes are killed."""
    heartbeats = {build_node(f"node{index:04}"): Heartbeat() for index in range(STUB_COUNT)}
    timeouts = Timeouts(silence_seconds=20)
    with ControllerProcess(directory, etcd=etcd_options, timeouts=timeouts) as server:
        client = server.client
        with run_stub_nodes(wait_until(server.find_channel_address), heartbeats):
            wait_until(lambda: len(client.list_nodes()) == STUB_COUNT)
            sequence = client.list_events()[-1].sequence
        wait_until(lambda: not any(node.is_connected for node in client.list_nodes()))
        events = client.list_events(after=sequence)
    entries = store.read_range(EVENT_PREFIX, f"{EVENT_PREFIX}{sequence:020}", STUB_COUNT)
    print(
        f"{sum(len(event.nodes) for event in events)} lost nodes: {len(events)} events, "
        f"{len(entries)} transactions, {sum(len(value) for _, value in entries)} bytes"
    )


def measure_full_log(store):
    """Print the times to load and to search a full log, with a key for each event."""
    buffer = EventBuffer(SimpleNamespace(get_unix_time=time.time))
    buffer.add_event("node_lost", "disconnected", ["node0"])
    value = compress_value(buffer.take_events())
    for start in range(0, MAX_STORED_EVENTS, KEYS_PER_TRANSACTION):
        keys = (f"{EVENT_PREFIX}{start + index:020}" for index in range(KEYS_PER_TRANSACTION))
        store.apply(Transaction(puts=dict.fromkeys(keys, value)))
    metadata = Metadata(store)
    log = EventLog(metadata, metadata.read_term())
    started_at = time.perf_counter()
    log.load_events()
    loaded_at = time.perf_counter()
    log.select_events(EventQuery(node="absent"))
    search_seconds = time.perf_counter() - loaded_at
    print(f"full log: load {loaded_at - started_at:.2f} s, search {search_seconds * 1e3:.1f} ms")


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as name,
        EtcdCluster(Path(name)) as etcd,
        closing(EtcdStore(etcd.options)) as etcd_store,
    ):
        measure_outage(Path(name) / "controller", etcd.options, etcd_store)
        measure_full_log(etcd_store)
