"""The resources that weights, gradients and stored state use on their way to and from owners."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

from soapstone.graph.operator import ParameterShard
from soapstone.planner import rates
from soapstone.planner.events import Load
from soapstone.planner.hardware import Usage, create_usage
from soapstone.planner.problem import Problem
from soapstone.planner.stage_profile import ShardUse, UseKind
from soapstone.program.gradient_routes import GradientRoutes
from soapstone.program.lowering import Lowering


class ExchangeModel:
    """Turns uses of parameter shards into one aggregate flow over all links that they cross."""

    def __init__(self, problem: Problem, owners: Sequence[int], lowering: Lowering) -> None:
        self._graph, self._hardware, self._owners = problem.graph, problem.hardware, owners
        self._pieces: dict[ParameterShard, list[tuple[int, int, int]]] = {}
        self._routes, self._topology = GradientRoutes(lowering), lowering.strategy.gradient_exchange
        self._written_bytes_per_element = problem.written_bytes_per_element
        structure = problem.structure
        self._looked_up = {
            parameter
            for operator, is_rowwise in zip(structure.operators, structure.is_rowwise, strict=True)
            for parameter in operator.parameters
            if is_rowwise and parameter.columns and self._graph.use_counts[parameter] == 1
        }

    def build_load(self, uses: Iterable[ShardUse], nodes: Sequence[int], tokens: float) -> Load:
        """Return the flow of `uses` on the replica `nodes`. Accumulators hold `tokens` tokens."""
        # The elements, bytes and pieces for each (node, peer, whether they are gradients).
        totals: dict[tuple[int, int, bool], list[float]] = defaultdict(lambda: [0.0, 0.0, 0.0])
        blocking_counts = Counter[int]()
        for kind, rank, shard, _ in uses:
            node, is_flush = nodes[rank], kind in (UseKind.FLUSH, UseKind.LAST_FLUSH)
            element_bytes = self._get_gradient_bytes(shard, tokens) if is_flush else 4.0
            pieces = self._list_pieces(shard)
            for chunk, peer, element_count in pieces:
                if kind == UseKind.LAST_FLUSH:
                    peer = self._routes.get_hop(shard, chunk, peer, node).target
                total = totals[node, peer, is_flush]
                total[0] += element_count
                total[1] += element_count * element_bytes
                total[2] += 1
            if kind in (UseKind.GATHER, UseKind.FLUSH):
                blocking_counts[rank] += any(owner != node for _, owner, _ in pieces)
        usage, hardware = create_usage(), self._hardware
        for (node, peer, is_flush), (elements, byte_count, piece_count) in totals.items():
            if is_flush:
                # Offer, credit and data are three messages, where a transfer has two.
                hardware.add_transfer(usage, node, peer, byte_count, 1.5 * piece_count)
                self._add_packing(usage, node, peer, elements, piece_count)
            else:
                hardware.add_transfer(usage, peer, node, byte_count, piece_count)
        # Two shards that are not resident are under way at a time.
        round_trip = hardware.round_trip_seconds + 2 * hardware.message_seconds[nodes[0]]
        return Load(usage, max(blocking_counts.values(), default=0) * round_trip / 2)

    def get_relay_seconds(self, replica_count: int) -> float:
        """Return how long the last piece of a flush spends on the hops after its first."""
        hop_counts = {"direct": 0, "rack": 1, "ring": max(0, replica_count - 2)}
        elements, usage = self._graph.parameter_count / len(self._graph.chunks), create_usage()
        last_node = len(self._hardware) - 1
        self._hardware.add_transfer(usage, 0, last_node, elements * rates.PACKED_GRADIENT_BYTES, 2)
        hop_seconds = max(usage.values(), default=0.0) + 1.5 * self._hardware.round_trip_seconds
        hop_seconds += 2 * elements * rates.PACK_SECONDS_PER_ELEMENT
        return hop_counts[self._topology] * hop_seconds

    def build_store_load(self, node: int, element_count: int) -> Load:
        """Return the storing of `node`'s chunks on its own disk and on a distant partner's."""
        hardware, usage = self._hardware, create_usage()
        byte_count = element_count * self._written_bytes_per_element
        partner = (node + len(hardware) // 2) % len(hardware)
        hardware.add_transfer(usage, node, partner, byte_count, 1)
        thread_seconds = 0.0
        for holder in {node, partner}:
            resources, spec = hardware.node_resources[holder], hardware.nodes[holder]
            usage[resources.disk] += byte_count * hardware.disk_byte_seconds[holder]
            seconds = hardware.scale_seconds(holder, byte_count * rates.STORE_SECONDS_PER_BYTE)
            seconds += hardware.scale_seconds(holder, rates.COMMIT_CPU_SECONDS / 2)
            usage[resources.cores] += seconds / spec.cores
            thread_seconds = max(thread_seconds, seconds)
        return Load(usage, thread_seconds)

    def _add_packing(
        self, usage: Usage, node: int, owner: int, element_count: float, piece_count: float
    ) -> None:
        hardware, resources = self._hardware, self._hardware.node_resources
        seconds = piece_count * (rates.INSTRUCTION_SECONDS + rates.KERNEL_CALL_SECONDS)
        threads = [(node, resources[node].packer)]
        if node != owner:
            seconds += element_count * rates.PACK_SECONDS_PER_ELEMENT
            threads.append((owner, resources[owner].adder))
        for index, thread in threads:
            hardware.add_thread_time(usage, index, thread, hardware.scale_seconds(index, seconds))

    def _get_gradient_bytes(self, shard: ParameterShard, tokens: float) -> float:
        """Rows that no token looked up are zero, and about one token in three is new."""
        if shard.parameter not in self._looked_up:
            return rates.PACKED_GRADIENT_BYTES
        return rates.PACKED_GRADIENT_BYTES * min(1.0, tokens / 3 / shard.parameter.rows.size)

    def _list_pieces(self, shard: ParameterShard) -> list[tuple[int, int, int]]:
        """Return the chunk, owner and element count of each part of `shard` in one chunk."""
        if shard not in self._pieces:
            self._pieces[shard] = [
                (chunk.number, self._owners[chunk.number], common.element_count)
                for chunk in self._graph.chunks_by_parameter[shard.parameter]
                if (common := chunk.region.intersect(shard.region))
            ]
        return self._pieces[shard]
