"""The trees of relays for weights and gradients."""

import random
from collections import Counter

import pytest

from soapstone.models.build import build_graph
from soapstone.program.exchange_routes import ExchangeRoutes
from soapstone.program.lowering import lower_strategy
from soapstone.spec.plan import Split, Stage, Strategy
from tests.support.planning import describe_job

WORKER_COUNT = 24
HOSTS = tuple(node // 3 for node in range(WORKER_COUNT))
RACKS = tuple(node // 9 for node in range(WORKER_COUNT))


@pytest.mark.parametrize(("name", "levels"), [("host", [HOSTS]), ("rack", [HOSTS, RACKS])])
def test_a_chunk_leaves_each_domain_once_and_relays_know_their_children(name, levels):
    job = describe_job(64, 1)
    generator = random.Random(0)
    graph = build_graph(job)
    members = generator.sample(range(WORKER_COUNT), 17)
    stage = Stage((Split(),) * len(graph.operators), tuple((node,) for node in members))
    lowering = lower_strategy(job, graph, Strategy((stage,), 256, name, RACKS, HOSTS))
    routes = ExchangeRoutes(lowering)
    *_, shard = lowering.templates[0][0].resident_weights
    for chunk, owner in enumerate(range(WORKER_COUNT)):
        senders = [node for node in members if node != owner]
        hops = {node: routes.get_gradient_hop(shard, chunk, owner, node) for node in senders}
        child_counts = Counter(hop.target for hop in hops.values())
        for node, hop in hops.items():
            assert hop.child_count == child_counts[node]
            assert routes.get_weight_hop(shard, chunk, owner, node) == hop
        for domains in levels:
            exits = [domains[n] for n, hop in hops.items() if domains[n] != domains[hop.target]]
            assert sorted(exits) == sorted({domains[node] for node in members} - {domains[owner]})
