"""An owner's window, with a mesh that only records what is sent."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from soapstone.graph.operator import ParameterShard
from soapstone.models.build import build_graph
from soapstone.program.exchange_routes import Hop
from soapstone.runtime.delta_cache import DeltaCache
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.ownership import Ownership
from soapstone.runtime.peers import Peers, WeightAck, WeightRequest
from soapstone.runtime.weight_fetcher import WeightFetcher
from soapstone.runtime.weight_server import WeightServer, Window
from tests.support.jobs import build_tiny_job

OWNER = 40
WORKER_COUNT = 100


class RecordingMesh:
    def __init__(self):
        self.receivers = []

    def send(self, peer, lane, header, payload, on_sent):
        self.receivers.append(peer)
        if on_sent:
            on_sent()


@pytest.mark.parametrize(
    ("window_chunks", "is_packed", "expected_count"), [(10, False, 10), (1, False, 4), (4, True, 8)]
)
def test_an_owner_serves_one_window_at_a_time_from_its_successor_on(
    tmp_path, window_chunks, is_packed, expected_count
):
    """A packed answer has half of the chunk's bytes."""
    graph = build_graph(build_tiny_job(tmp_path))
    monitor = Monitor()
    mesh = RecordingMesh()
    region = graph.chunks[0].region
    weights = np.zeros((region.row_count, region.column_count), np.float32)
    window = Window(window_chunks * weights.nbytes, 4)
    peers = Peers(OWNER, monitor)
    ownership = Ownership(graph, [OWNER] * len(graph.chunks))
    state = SimpleNamespace(weights={0: weights}, multipliers={})
    work = []
    cache = DeltaCache(np.empty(weights.nbytes, np.uint8))
    cache.store_entry(0, (0, region), np.zeros(weights.nbytes // 2, np.uint8))
    staging = [np.empty(weights.nbytes, np.uint8) for _ in range(4)]
    packer = SimpleNamespace(submit=work.append)
    exchange = WeightServer(peers, monitor, ownership, state, {}, cache, staging, window, packer)
    peers.connect(lambda _: mesh)
    expected_order = [*range(OWNER + 1, WORKER_COUNT), *range(OWNER)]
    for peer in sorted(expected_order):
        request = WeightRequest(7, 0, [0], region, has_previous=is_packed)
        peers.handle_message(peer, msgspec.msgpack.encode(request))
    exchange.publish_chunks(0, 0)
    for acknowledged_count, peer in enumerate(expected_order):
        while work:
            work.pop(0)()
        assert mesh.receivers == expected_order[: acknowledged_count + expected_count]
        peers.handle_message(peer, msgspec.msgpack.encode(WeightAck(7)))
    monitor.wait_until(lambda: True)


def test_a_node_asks_for_differences_only_while_it_has_no_backlog_of_answers(tmp_path):
    """The node owns chunk 0, and has a window of one message. Node 0 owns all other chunks."""
    graph = build_graph(build_tiny_job(tmp_path))
    monitor = Monitor()
    mesh = RecordingMesh()
    peers = Peers(OWNER, monitor)
    ownership = Ownership(graph, [OWNER] + [0] * (len(graph.chunks) - 1))
    region = graph.chunks[0].region
    weights = np.zeros((region.row_count, region.column_count), np.float32)
    state = SimpleNamespace(weights={0: weights}, multipliers={})
    buffers = [np.empty(1 << 20, np.uint8)]
    packer = SimpleNamespace(submit=lambda work: work())
    server = WeightServer(peers, monitor, ownership, state, {}, None, buffers, Window(1, 1), packer)
    routes = SimpleNamespace(get_weight_hop=lambda *_: Hop(0))
    fetcher = WeightFetcher(peers, monitor, ownership, routes, state, server, None, buffers, None)
    peers.connect(lambda _: mesh)
    for peer in (1, 2):
        peers.handle_message(peer, msgspec.msgpack.encode(WeightRequest(7, 1, [0], region)))
    shard = ParameterShard(graph.parameters[-1], graph.parameters[-1].region)
    fetcher.keep_shard(0, shard)
    matrix = np.zeros((shard.region.row_count, shard.region.column_count), np.float32)
    fetcher.start_fetch(1, shard, matrix, True, 0)
    assert mesh.receivers == []
    server.publish_chunks(1, 0)
    assert mesh.receivers == [1]
    peers.handle_message(1, msgspec.msgpack.encode(WeightAck(7)))
    assert mesh.receivers == [1, 2, 0]
