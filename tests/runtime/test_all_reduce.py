"""Sums of any length pass through the mesh, whose headers have a limit."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from soapstone.runtime.all_reduce import AllReduce
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import Peers
from tests.support.mesh import create_mesh_factories


def test_the_counts_of_300_000_experts_are_summed():
    factories = create_mesh_factories(3)
    monitors = [Monitor() for _ in factories]
    nodes = [Peers(index, monitor) for index, monitor in enumerate(monitors)]
    reductions = [AllReduce(*pair, len(nodes)) for pair in zip(nodes, monitors, strict=True)]

    def sum_twice(index):
        try:
            values = range(index, 300_000 + index)
            return reductions[index].sum_integers(values), reductions[index].sum_integers([])
        except Exception as error:
            for monitor in monitors:
                monitor.fail(error)
            raise

    with ThreadPoolExecutor(len(nodes)) as threads:
        list(threads.map(Peers.connect, nodes, factories))
        with closing(nodes[0]), closing(nodes[1]), closing(nodes[2]):
            results = list(threads.map(sum_twice, range(len(nodes))))
    assert results == [(list(range(3, 900_003, 3)), [])] * 3
