"""An owner's window, with a mesh that only records what is sent."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from soapstone.graph.operator import ParameterShard
from soapstone.models.build import build_graph
from soapstone.runtime.integrity.row_codes import RowCodeTable
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.ownership import Ownership
from soapstone.runtime.peers import Peers, WeightAck, WeightRequest
from soapstone.runtime.weight_exchange import WeightExchange, Window
from tests.support.jobs import build_tiny_job

OWNER, WORKER_COUNT = 40, 100


class RecordingMesh:
    def __init__(self):
        self.receivers = []

    def send(self, peer, *_):
        self.receivers.append(peer)


@pytest.mark.parametrize(("window_chunks", "expected_count"), [(10, 10), (1, 4)])
def test_an_owner_serves_one_window_at_a_time_from_its_successor_on(
    tmp_path, window_chunks, expected_count
):
    graph, monitor, mesh = build_graph(build_tiny_job(tmp_path)), Monitor(), RecordingMesh()
    region = graph.chunks[0].region
    weights = np.zeros((region.row_count, region.column_count), np.float32)
    window = Window(window_chunks * weights.nbytes, 4)
    peers, ownership = Peers(OWNER, monitor), Ownership(graph, [OWNER] * len(graph.chunks))
    row_codes = RowCodeTable(graph, np.zeros(0, np.uint16))
    exchange = WeightExchange(peers, monitor, ownership, None, {0: weights}, [], window, row_codes)
    peers.connect(lambda _: mesh)
    expected_order = [*range(OWNER + 1, WORKER_COUNT), *range(OWNER)]
    for peer in sorted(expected_order):
        peers.handle_message(peer, msgspec.msgpack.encode(WeightRequest(7, 0, [0], region)))
    exchange.publish_chunks(0, 0)
    for acknowledged_count, peer in enumerate(expected_order):
        assert mesh.receivers == expected_order[: acknowledged_count + expected_count]
        peers.handle_message(peer, msgspec.msgpack.encode(WeightAck(7)))
    monitor.wait_until(lambda: True)


class QueuedMesh:
    """Keeps a node's sent messages in `queue`, until the test delivers them."""

    def __init__(self, queue):
        self._queue = queue

    def send(self, peer, lane, header, payload=(), on_sent=None):
        self._queue.append((peer, header, b"".join(payload), on_sent))


def test_a_relay_that_has_packed_a_chunk_redirects_to_its_owner(tmp_path):
    graph = build_graph(build_tiny_job(tmp_path, precision="int8"))
    _, parameter, region = graph.chunks[0]
    weights = np.full((region.row_count, region.column_count), 1.5, np.float32)
    chain_routes = SimpleNamespace(get_weight_source=lambda shard, chunk, owner, node: node - 1)
    queues = [[], [], []]
    members = []
    for node, queue in enumerate(queues):
        monitor = Monitor()
        peers = Peers(node, monitor)
        exchange = WeightExchange(
            peers,
            monitor,
            Ownership(graph, [0] * len(graph.chunks)),
            chain_routes,
            {} if node else {0: weights},
            [np.empty(weights.size, np.uint16)],
            Window(1 << 20, 4),
            RowCodeTable(graph, np.zeros(graph.row_code_count, np.uint16)),
        )
        peers.connect(lambda _, queue=queue: QueuedMesh(queue))
        members.append((peers, exchange))

    def deliver_messages():
        while any(queues):
            source = next(node for node, queue in enumerate(queues) if queue)
            target, header, payload, on_sent = queues[source].pop(0)
            peers, _ = members[target]
            if payload:
                peers.get_buffers(source, header, len(payload))[0][:] = payload
                on_sent()
            peers.handle_message(source, header)

    members[0][1].publish_chunks(0, 0)
    for _, exchange in members[1:]:
        matrix = np.zeros(weights.shape, np.uint16)
        fetch = exchange.start_fetch(0, ParameterShard(parameter, region), matrix, True)
        deliver_messages()
        assert exchange.has_arrived(fetch)
        assert (exchange.finish_fetch(fetch) == 0x3FC0).all()
        matrix.fill(7)
