"""The resources that weights, gradients and stored state use on their way to and from owners."""

from collections import Counter
from collections.abc import Iterable, Sequence

from soapstone.graph.operator import ParameterShard
from soapstone.planner import rates
from soapstone.planner.events import Load
from soapstone.planner.hardware import Usage, create_usage
from soapstone.planner.problem import Problem
from soapstone.planner.stage_profile import ShardUse, UseKind


class ExchangeModel:
    """Turns uses of parameter shards into one aggregate flow over all links that they cross."""

    def __init__(self, problem: Problem, owners: Sequence[int]) -> None:
        self._graph, self._hardware, self._owners = problem.graph, problem.hardware, owners
        self._pieces: dict[ParameterShard, list[tuple[int, int]]] = {}
        structure = problem.structure
        self._looked_up = {
            parameter
            for operator, is_rowwise in zip(structure.operators, structure.is_rowwise, strict=True)
            for parameter in operator.parameters
            if is_rowwise and parameter.columns and self._graph.use_counts[parameter] == 1
        }

    def build_load(self, uses: Iterable[ShardUse], nodes: Sequence[int], tokens: float) -> Load:
        """Return the flow of `uses` on the replica `nodes`. Accumulators hold `tokens` tokens."""
        elements, sent_bytes, piece_counts = (Counter[tuple[int, int, bool]]() for _ in range(3))
        blocking_counts = Counter[int]()
        for kind, rank, shard, _ in uses:
            is_flush = kind in (UseKind.FLUSH, UseKind.LAST_FLUSH)
            element_bytes = self._get_gradient_bytes(shard, tokens) if is_flush else 4.0
            pieces = self._list_pieces(shard)
            for owner, element_count in pieces:
                key = (nodes[rank], owner, is_flush)
                elements[key] += element_count
                sent_bytes[key] += round(element_count * element_bytes)
                piece_counts[key] += 1
            if kind in (UseKind.GATHER, UseKind.FLUSH):
                blocking_counts[rank] += any(owner != nodes[rank] for owner, _ in pieces)
        usage, hardware = create_usage(), self._hardware
        for key, element_count in elements.items():
            node, owner, is_flush = key
            if is_flush:
                # Offer, credit and data are three messages, where a transfer has two.
                hardware.add_transfer(usage, node, owner, sent_bytes[key], 1.5 * piece_counts[key])
                self._add_packing(usage, node, owner, element_count, piece_counts[key])
            else:
                hardware.add_transfer(usage, owner, node, sent_bytes[key], piece_counts[key])
        # Two shards that are not resident are under way at a time.
        round_trip = hardware.round_trip_seconds + 2 * hardware.message_seconds[nodes[0]]
        return Load(usage, max(blocking_counts.values(), default=0) * round_trip / 2)

    def build_store_load(self, node: int, element_count: int) -> Load:
        """Return the storing of `node`'s chunks on its own disk and on a distant partner's."""
        hardware, usage = self._hardware, create_usage()
        byte_count = element_count * rates.STATE_BYTES_PER_ELEMENT
        partner = (node + len(hardware) // 2) % len(hardware)
        hardware.add_transfer(usage, node, partner, byte_count, 1)
        thread_seconds = 0.0
        for holder in {node, partner}:
            resources, spec = hardware.node_resources[holder], hardware.nodes[holder]
            usage[resources.disk] += byte_count / (spec.disk_write_mb_s * 1e6)
            seconds = hardware.scale_seconds(holder, byte_count * rates.STORE_SECONDS_PER_BYTE)
            seconds += hardware.scale_seconds(holder, rates.COMMIT_CPU_SECONDS / 2)
            usage[resources.cores] += seconds / spec.cores
            thread_seconds = max(thread_seconds, seconds)
        return Load(usage, thread_seconds)

    def _add_packing(
        self, usage: Usage, node: int, owner: int, element_count: int, piece_count: int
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

    def _list_pieces(self, shard: ParameterShard) -> list[tuple[int, int]]:
        """Return the owner and the element count of each part of `shard` in one chunk."""
        if shard not in self._pieces:
            self._pieces[shard] = [
                (self._owners[chunk.number], common.element_count)
                for chunk in self._graph.chunks_by_parameter[shard.parameter]
                if (common := chunk.region.intersect(shard.region))
            ]
        return self._pieces[shard]
