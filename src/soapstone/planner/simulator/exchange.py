"""The resources that weights, gradients and stored state use on their way to and from owners."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain

from soapstone.graph.operator import ParameterShard
from soapstone.planner.cost import rates
from soapstone.planner.cost.hardware import Usage, create_usage
from soapstone.planner.cost.stage_profile import ShardUse, UseKind
from soapstone.planner.problem import Problem
from soapstone.planner.simulator.events import Load
from soapstone.program.exchange_routes import ExchangeRoutes, Neighborhood
from soapstone.program.lowering import Lowering

_Totals = dict[int, list[float]]
"""For each peer: the elements, gradient bytes, messages, weight bytes and packable weights."""

_TOTAL_COUNT = 5


class ExchangeModel:
    """Turns uses of parameter shards into one aggregate flow over all links that they cross.

    `flushed_bytes` counts the gradients of all loads so far, before `Problem.gradient_size_ratio`.
    """

    def __init__(self, problem: Problem, owners: Sequence[int], lowering: Lowering) -> None:
        self._graph = problem.graph
        self._hardware = problem.hardware
        self._owners = owners
        self._factored_parameters = problem.factored_parameters
        self._pieces: dict[ParameterShard, list[tuple[int, int, int]]] = {}
        self._routes = ExchangeRoutes(lowering)
        self._topology = lowering.strategy.gradient_exchange
        self._format, self._dense_format, self._expert_format = (
            rates.get_gradient_format(self._routes.is_packed, problem.job.precision, fraction)
            for fraction in (problem.factored_fraction, 0.0, 1.0)
        )
        is_batched = self._routes.is_packed and self._graph.message_chunk_count > 1
        self._later_piece_messages = 1 / rates.PIECES_PER_MESSAGE if is_batched else 1.0
        self._size_ratio = problem.gradient_size_ratio if self._routes.is_packed else 1.0
        self.flushed_bytes = 0.0
        self._has_deltas = lowering.strategy.has_weight_deltas
        self._written_bytes_per_element = problem.written_bytes_per_element
        self._sent_bytes_per_element = problem.sent_bytes_per_element
        self._replayed_bytes_per_element = problem.replayed_bytes_per_element
        preparations = (p for t in chain(*lowering.templates) for p in t.preparations.values())
        self._prepared_bytes = {item.shard: item.size_bytes for item in preparations}
        structure = problem.structure
        self._looked_up = {
            parameter
            for operator, is_rowwise in zip(structure.operators, structure.is_rowwise, strict=True)
            for parameter in operator.parameters
            if is_rowwise and parameter.columns and self._graph.use_counts[parameter] == 1
        }

    def build_load(
        self, uses: Iterable[ShardUse], replicas: Sequence[Sequence[int]], tokens: float
    ) -> Load:
        """Return the flow of `uses` on each of `replicas`. Accumulators hold `tokens` tokens."""
        groups: dict[tuple[UseKind, int, bool], list[ParameterShard]] = defaultdict(list)
        for use in uses:
            groups[use.kind, use.rank, self._is_by_row(use, replicas[0])].append(use.shard)
        usage = create_usage()
        hardware = self._hardware
        blocking_counts = Counter[int]()
        # The ranks of a cut by tokens have the same shards.
        ranks_by_key: dict[tuple[UseKind, bool, tuple[ParameterShard, ...]], list[int]] = {}
        for (kind, rank, is_by_row), shard_list in groups.items():
            ranks_by_key.setdefault((kind, is_by_row, tuple(shard_list)), []).append(rank)
        for (kind, is_by_row, shards), ranks in ranks_by_key.items():
            nodes = [replica[rank] for rank in ranks for replica in replicas]
            parts = [(nodes, self._sum_rows(shards, tokens))] if is_by_row else None
            for senders, totals in parts or self._route_pieces(kind, shards, nodes):
                if kind in (UseKind.FETCH, UseKind.GATHER):
                    is_packed = self._has_deltas and kind == UseKind.FETCH and not is_by_row
                    copy_count = len(self._routes.get_neighborhoods(shards[0], False))
                    self._add_fetch(usage, senders, totals, is_packed, copy_count)
                else:
                    self._add_flush(usage, senders, totals)
            if kind == UseKind.FETCH:
                self._add_preparation(usage, nodes, shards)
            for rank in ranks if kind in (UseKind.GATHER, UseKind.FLUSH) else ():
                blocking_counts[rank] += sum(
                    any(owner != replicas[0][rank] for _, owner, _ in self._list_pieces(shard))
                    for shard in shards
                )
        # Two shards that are not resident are under way at a time.
        round_trip = hardware.round_trip_seconds + 2 * hardware.message_seconds[replicas[0][0]]
        return Load(usage, max(blocking_counts.values(), default=0) * round_trip / 2)

    def get_relay_seconds(self, replica_count: int) -> float:
        """Return how long the last piece of a flush spends on the hops after its first."""
        hop_counts = {"direct": 0, "host": 1, "rack": 1, "ring": max(0, replica_count - 2)}
        elements = self._graph.parameter_count / len(self._graph.chunks)
        usage = create_usage()
        last_node = len(self._hardware) - 1
        self._hardware.add_transfer(usage, 0, last_node, elements * self._format.element_bytes, 2)
        hop_seconds = max(usage.values(), default=0.0) + 1.5 * self._hardware.round_trip_seconds
        hop_seconds += 2 * elements * self._format.element_seconds
        return hop_counts[self._topology] * hop_seconds

    def get_partner(self, node: int) -> int:
        """Return the distant node that is taken to hold the second copy of `node`'s chunks."""
        return (node + len(self._hardware) // 2) % len(self._hardware)

    def build_store_load(self, node: int, element_count: int) -> Load:
        """Return the storing of `node`'s chunks on its own disk and on a distant partner's."""
        hardware = self._hardware
        usage = create_usage()
        byte_count = element_count * self._written_bytes_per_element
        partner = self.get_partner(node)
        hardware.add_transfer(usage, node, partner, element_count * self._sent_bytes_per_element, 1)
        thread_seconds = 0.0
        for holder in {node, partner}:
            resources = hardware.node_resources[holder]
            spec = hardware.nodes[holder]
            disk_bytes = byte_count
            if holder == partner:
                disk_bytes += element_count * self._replayed_bytes_per_element
            usage[resources.disk] += disk_bytes * hardware.disk_byte_seconds[holder]
            seconds = hardware.scale_seconds(holder, disk_bytes * rates.STORE_SECONDS_PER_BYTE)
            seconds += hardware.scale_seconds(holder, rates.COMMIT_CPU_SECONDS / 2)
            usage[resources.cores] += seconds / spec.cores
            thread_seconds = max(thread_seconds, seconds)
        return Load(usage, thread_seconds)

    def _is_by_row(self, use: ShardUse, replica: Sequence[int]) -> bool:
        """Return whether `use` moves only the rows that tokens look up."""
        if use.kind in (UseKind.GATHER, UseKind.FLUSH):
            return use.shard.parameter in self._looked_up
        is_accumulator = use.kind == UseKind.LAST_FLUSH
        return not self._routes.has_whole_shard(use.shard, replica[use.rank], is_accumulator)

    def _sum_rows(self, shards: Sequence[ParameterShard], tokens: float) -> _Totals:
        """Sum the rows that `tokens` look up by owner. About one token in three is new."""
        share = min(1.0, tokens / 3 / shards[0].parameter.rows.size)
        totals = self._sum_pieces(shards)
        for total in totals.values():
            total[:] = [share * value for value in total]
            total[2] = max(1.0, total[2])
        return totals

    def _route_pieces(
        self, kind: UseKind, shards: Sequence[ParameterShard], nodes: list[int]
    ) -> Iterator[tuple[list[int], _Totals]]:
        """Yield parts of `nodes`, with what each node of the part exchanges with each peer."""
        is_flush = kind == UseKind.LAST_FLUSH
        if self._topology == "ring" and is_flush:
            yield from (([node], self._sum_pieces(shards, node)) for node in nodes)
        elif self._topology in ("direct", "ring") or kind in (UseKind.GATHER, UseKind.FLUSH):
            yield nodes, self._sum_pieces(shards)
        else:
            totals = self._sum_pieces(shards)
            parts = defaultdict(list)
            neighborhoods = self._routes.get_neighborhoods(shards[0], is_flush)
            for node in nodes:
                parts[neighborhoods[node][0].domains[node]].append(node)
            for part in parts.values():
                yield part, _relay_totals(totals, neighborhoods[part[0]], part[0])

    def _sum_pieces(
        self, shards: Iterable[ParameterShard], relay_source: int | None = None
    ) -> _Totals:
        """Sum the pieces of `shards` by owner, or by the next hop from `relay_source`."""
        totals: _Totals = defaultdict(lambda: [0.0] * _TOTAL_COUNT)
        for shard in shards:
            weight_bytes = self._graph.get_sent_encoding(shard.parameter).get_row_bytes(1)
            is_factored = shard.parameter in self._factored_parameters
            element_bytes, _ = self._expert_format if is_factored else self._dense_format
            peers = set()
            for chunk, peer, element_count in self._list_pieces(shard):
                if relay_source is not None:
                    peer = self._routes.get_gradient_hop(shard, chunk, peer, relay_source).target
                total = totals[peer]
                total[0] += element_count
                total[1] += element_count * element_bytes
                total[2] += self._later_piece_messages if peer in peers else 1
                peers.add(peer)
                total[3] += element_count * weight_bytes
                total[4] += element_count * bool(shard.parameter.columns)
        return totals

    def _add_fetch(
        self, usage: Usage, nodes: Sequence[int], totals: _Totals, is_packed: bool, copy_count: int
    ) -> None:
        """Charge the fetching of the same pieces by each of `nodes`.

        An owner packs them once for all `copy_count` nodes that have them.
        """
        added_bytes, element_seconds = rates.get_weight_format(0.0, is_packed)
        transfers = {
            peer: (size + packable * added_bytes, count)
            for peer, (_, _, count, size, packable) in totals.items()
        }
        self._hardware.add_collective(usage, nodes, transfers, is_outbound=False)
        if is_packed:
            seconds = {peer: total[4] * element_seconds for peer, total in totals.items()}
            self._add_thread_times(
                usage, nodes, seconds, "adder", "packer", 1 / max(1, copy_count - 1)
            )

    def _add_preparation(
        self, usage: Usage, nodes: Sequence[int], shards: Iterable[ParameterShard]
    ) -> None:
        """Charge each of `nodes` for quantizing its copy of `shards`."""
        hardware = self._hardware
        if size_bytes := sum(self._prepared_bytes.get(shard, 0) for shard in shards):
            work = rates.get_memory_work(size_bytes * rates.PREPARE_BYTES_PER_BYTE)
            for node in nodes:
                usage[hardware.node_resources[node].cores] += hardware.get_seconds(node, work)

    def _add_flush(self, usage: Usage, nodes: Sequence[int], totals: _Totals) -> None:
        """Charge the packing, sending and adding of the same pieces from each of `nodes`."""
        members = set(nodes)
        self.flushed_bytes += sum(t[1] * (len(nodes) - (p in members)) for p, t in totals.items())
        # Offer, credit and data are three messages, where a transfer has two.
        transfers = {
            peer: (self._size_ratio * size, 1.5 * count)
            for peer, (_, size, count, *_) in totals.items()
        }
        self._hardware.add_collective(usage, nodes, transfers, is_outbound=True)
        seconds = {
            peer: elements * self._format.element_seconds + count * rates.KERNEL_CALL_SECONDS
            for peer, (elements, _, count, *_) in totals.items()
        }
        self._add_thread_times(usage, nodes, seconds, "packer", "adder")

    def _add_thread_times(
        self,
        usage: Usage,
        nodes: Sequence[int],
        seconds: dict[int, float],
        node_thread: str,
        peer_thread: str,
        peer_share: float = 1.0,
    ) -> None:
        """Charge `seconds[peer]` to two `NodeResources`, for each node's exchange with `peer`.

        The peer gets only `peer_share` of that.
        """
        hardware = self._hardware
        members = set(nodes)
        total_seconds = sum(seconds.values())
        charges = [(node, node_thread, total_seconds - seconds.get(node, 0.0)) for node in nodes]
        for peer, value in seconds.items():
            charges.append(
                (peer, peer_thread, peer_share * value * (len(nodes) - (peer in members)))
            )
        for node, name, value in charges:
            thread = getattr(hardware.node_resources[node], name)
            hardware.add_thread_time(usage, node, thread, hardware.scale_seconds(node, value))

    def _list_pieces(self, shard: ParameterShard) -> list[tuple[int, int, int]]:
        """Return the chunk, owner and element count of each part of `shard` in one chunk."""
        if shard not in self._pieces:
            self._pieces[shard] = [
                (chunk.number, self._owners[chunk.number], common.element_count)
                for chunk in self._graph.chunks_by_parameter[shard.parameter]
                if (common := chunk.region.intersect(shard.region))
            ]
        return self._pieces[shard]


def _relay_totals(totals: _Totals, neighborhoods: list[Neighborhood], node: int) -> _Totals:
    """Return `totals` by the next hop from `node`, if all members lead equally many chunks."""
    relayed: _Totals = defaultdict(lambda: [0.0] * _TOTAL_COUNT)

    def add_total(peer: int, total: Sequence[float], fraction: float) -> None:
        relayed[peer] = [a + fraction * b for a, b in zip(relayed[peer], total, strict=True)]

    led_fraction = 1.0
    outside = dict(totals)
    for domains, members, _ in neighborhoods:
        for owner in [owner for owner in outside if domains[owner] == domains[node]]:
            add_total(owner, outside.pop(owner), led_fraction)
        outside_total = [sum(column) for column in zip(*outside.values(), strict=True)]
        for member in members if outside else ():
            add_total(member, outside_total, led_fraction / len(members))
        led_fraction = 1 / len(members)
    for owner, total in outside.items():
        add_total(owner, total, led_fraction)
    return relayed
