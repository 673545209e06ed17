"""A worker's owned chunks and the weights and accumulators that its passes use."""

import threading
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.batch import MicroBatch
from soapstone.graph.graph import Graph
from soapstone.graph.operator import Accumulator, Matrix, ParameterShard
from soapstone.optimizer.state import ChunkState
from soapstone.program.arena_layout import ArenaLayout
from soapstone.program.exchange_routes import ExchangeRoutes
from soapstone.program.instructions import Compute, ParameterUse
from soapstone.runtime.arena import Arena
from soapstone.runtime.coverage import Coverage
from soapstone.runtime.gradient_collector import GradientCollector, OwnedAccumulator
from soapstone.runtime.gradient_sender import GradientSender
from soapstone.runtime.integrity.accumulators import AccumulatorCheck
from soapstone.runtime.integrity.row_codes import RowCodeTable
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.ownership import Ownership
from soapstone.runtime.peers import Peers
from soapstone.runtime.row_exchange import RowExchange, RowFetch
from soapstone.runtime.weight_exchange import (
    DEFAULT_WINDOW,
    UPLINK_WINDOW,
    Fetch,
    WeightCopy,
    WeightExchange,
)
from soapstone.runtime.weight_packer import WeightPacker


class Parameters:
    """Binds parameter uses to arena memory and to the exchanges with the owners.

    Resident weights are fetched once for each step, and resident accumulators are flushed once.
    Others live in the task's scratch memory, which starts at offset 0. `memory` lists the
    arrays with fixed addresses by their content, for failpoints. The weights of `row_lookups` are
    fetched row by row.
    """

    def __init__(
        self,
        graph: Graph,
        owners: list[int],
        routes: ExchangeRoutes,
        arena: Arena,
        layout: ArenaLayout,
        peers: Peers,
        monitor: Monitor,
        has_limited_uplinks: bool,
        row_lookups: Collection[ParameterUse],
    ) -> None:
        self._arena, self._layout, self._step = arena, layout, 0
        self.locks: dict[ParameterShard | None, threading.Lock] = defaultdict(threading.Lock)
        self.locks.update({shard: threading.Lock() for shard in layout.accumulators})
        state_offsets = {number: offsets[:4] for number, offsets in layout.chunks.items()}
        self.states, self.gradients, weights = _bind_chunks(graph, arena, state_offsets)
        self.mirrored_states, self.mirrored_gradients, mirrored_weights = _bind_chunks(
            graph, arena, layout.mirrored_chunks
        )
        sums = {}
        for number, offsets in layout.chunks.items():
            _, parameter, region = graph.chunks[number]
            matrix = arena.get_matrix(offsets.accumulator, region, parameter.gradient_format.dtype)
            lock = self.locks[offsets.accumulator_shard]
            sums[number] = OwnedAccumulator(matrix, graph.term_counts[parameter], lock)
        send_buffers, receive_buffers = (
            [arena.get_array(offset, (layout.message_bytes,), np.uint8) for offset in offsets]
            for offsets in (layout.send_buffers, layout.receive_buffers)
        )
        ownership = Ownership(graph, owners)
        shape = (layout.staging_elements,)
        staging = [arena.get_array(offset, shape, np.uint16) for offset in layout.staging_buffers]
        window = UPLINK_WINDOW if has_limited_uplinks else DEFAULT_WINDOW
        code_memory = arena.get_array(layout.row_codes, (graph.row_code_count,), np.uint16)
        self.row_codes = RowCodeTable(graph, code_memory)
        self.exchange = WeightExchange(
            peers,
            monitor,
            ownership,
            routes,
            weights,
            staging,
            window,
            self.row_codes,
            mirrored_weights,
        )
        self._row_exchange = RowExchange(peers, monitor, ownership, weights, self.row_codes)
        self._packer = WeightPacker(arena, layout)
        self._row_lookups = row_lookups
        self._row_fetches: dict[ParameterUse, RowFetch] = {}
        self.accumulator_check = AccumulatorCheck(graph.parameters)
        self.collector = GradientCollector(
            peers, monitor, ownership, sums, receive_buffers, self.accumulator_check
        )
        self.sender = GradientSender(
            peers, monitor, ownership, routes, self.collector, send_buffers, self.accumulator_check
        )
        for shard in layout.accumulators:
            matrix = self.get_accumulator(ParameterUse(shard, None))
            self.sender.route_shard(shard, matrix, self.locks[shard])
        self.memory: dict[str, list[NDArray[Any]]] = {
            name: [getattr(state, name) for state in (self.states | self.mirrored_states).values()]
            for name in ChunkState._fields
        }
        self.memory |= {
            "mean_gradient": list(self.gradients.values()),
            "owned_accumulator": [owned.matrix for owned in sums.values()],
            "resident_weights": [
                self.get_weights(ParameterUse(s, None)) for s in layout.resident_weights
            ],
            "resident_accumulator": [
                self.get_accumulator(ParameterUse(shard, None)) for shard in layout.accumulators
            ],
            "row_codes": list(self.row_codes.by_parameter.values()),
            "message_buffer": [*send_buffers, *receive_buffers, *staging],
        }
        self._fetches: dict[ParameterUse, Fetch] = {}
        self._unpacked: dict[ParameterUse, None] = {}
        self._flushes: dict[ParameterUse, int] = {}
        self._coverage: dict[ParameterUse, Coverage] = defaultdict(Coverage)
        self._remaining_flushes: Counter[ParameterUse] = Counter()

    def fetch_resident_weights(self, step: int) -> None:
        """Switch to the weights of `step`, and start fetching the resident ones in order of use."""
        self._step = step
        for shard in self._layout.resident_weights:
            self.gather_weights(ParameterUse(shard, None))

    def gather_weights(self, use: ParameterUse) -> None:
        """Start fetching the weights of `use`."""
        arguments = (self._step, use.shard, self.get_weights(use))
        if use in self._row_lookups:
            self._row_fetches[use] = self._row_exchange.start_fetch(*arguments)
        else:
            self._fetches[use] = self.exchange.start_fetch(*arguments, use.buffer is None)
            if self._packer.get_packing(use):
                self._unpacked[use] = None

    def publish_chunks(self, step: int, last_chunk: int) -> None:
        """Declare that the owned chunks up to number `last_chunk` hold the update of `step`."""
        self._row_exchange.publish_chunks(step, last_chunk)
        self.exchange.publish_chunks(step, last_chunk)

    def request_rows(self, batch: MicroBatch) -> None:
        """Start fetching the rows that `batch` selects in resident tables. Executor thread only."""
        for use, fetch in self._row_fetches.items():
            if not use.buffer:
                self._row_exchange.request_rows(fetch, batch.inputs)

    def get_weights(self, use: ParameterUse) -> Matrix:
        """Return the memory in which the weights of `use` arrive."""
        shard, buffer = use
        if buffer:
            return self._arena.get_matrix(buffer.offset, shard.region, buffer.encoding.dtype)
        if shard in self._layout.weights:
            return self._arena.get_matrix(self._layout.weights[shard], shard.region, np.float32)
        offset, _ = self._layout.packed_weights[shard]
        return self._arena.get_matrix(offset, shard.region, np.uint16)

    def list_operands(self, compute: Compute) -> list[Any]:
        """Return the weights that a pass takes, which are valid after `wait_for_weights`."""
        operands: list[Any] = []
        for use in compute.weights:
            packing = self._packer.get_packing(use)
            work = compute.work
            if packing and (work.optional_packings if packing.is_optional else work.packings):
                operands.append(self._packer.get_packed_weights(use))
            else:
                operands.append(self.get_weights(use))
        return operands

    def has_weights(self, use: ParameterUse, batch: MicroBatch) -> bool:
        """Return whether `wait_for_weights` would not wait for another node. This requests rows."""
        if fetch := self._row_fetches.get(use):
            return self._row_exchange.request_rows(fetch, batch.inputs)
        return self.exchange.has_arrived(self._fetches[use])

    def wait_for_weights(self, use: ParameterUse, batch: MicroBatch) -> None:
        """Block until the weights of `use` that `batch` needs have arrived."""
        if fetch := self._row_fetches.get(use):
            self._row_exchange.wait_for_rows(fetch, batch.inputs)
        else:
            self._finish_fetch(use)

    def can_pack_weights(self) -> bool:
        """Return whether the first of the weights that still need packing have arrived."""
        use = next(iter(self._unpacked), None)
        return use is not None and self.exchange.has_arrived(self._fetches[use])

    def pack_next_weights(self) -> None:
        """Pack the weights of `can_pack_weights` ahead of their first use."""
        self._finish_fetch(next(iter(self._unpacked)))

    def _finish_fetch(self, use: ParameterUse) -> None:
        fetch = self._fetches[use]
        self.exchange.finish_fetch(fetch)
        if use in self._unpacked:
            del self._unpacked[use]
            self._packer.pack_fetch(use, fetch, self.exchange.list_local_bands(fetch))

    def list_weight_copies(self, use: ParameterUse) -> list[WeightCopy]:
        """Return the copied pieces of the weights of `use`, after `wait_for_weights`."""
        return [] if use in self._row_lookups else self._fetches[use].copies

    def has_valid_rows(self, use: ParameterUse) -> bool:
        """Return whether the single rows that were copied for `use` match their owners' hashes."""
        return use not in self._row_lookups or self._row_fetches[use].has_valid_copies()

    def get_accumulator(self, use: ParameterUse) -> Accumulator:
        """Return the accumulator of `use`. Hold `locks[use.shard]` while adding to it."""
        offset = use.buffer.offset if use.buffer else self._layout.accumulators[use.shard]
        return self._arena.get_matrix(
            offset, use.shard.region, use.shard.parameter.gradient_format.dtype
        )

    def add_coverage(self, use: ParameterUse, coverage: Coverage, term_count: int) -> None:
        """Record that each token block of `coverage` added `term_count` terms to `use`."""
        self._coverage[use] = self._coverage[use].add(coverage, term_count)

    def expect_flushes(self, counts: Counter[ParameterUse]) -> None:
        """Set how often the step will call `flush_accumulator` for each resident use."""
        self._remaining_flushes = counts
        for use in (ParameterUse(shard, None) for shard in self._layout.accumulators):
            if not counts[use]:  # Other nodes may relay through this one, or wait for its term.
                self._start_flush(use)

    def add_flushes(self, counts: Counter[ParameterUse]) -> None:
        """Expect further calls of `flush_accumulator`, for uses that still expect one."""
        self._remaining_flushes = self._remaining_flushes + counts

    def flush_accumulator(self, use: ParameterUse) -> None:
        """Start sending the accumulator of `use`, unless it is resident and will be used again."""
        if use.buffer is None:
            self._remaining_flushes[use] -= 1
        if not self._remaining_flushes[use]:
            self._start_flush(use)

    def wait_for_flush(self, use: ParameterUse) -> None:
        """Block until the memory of `use` can be reused."""
        self.sender.wait_for_flush(self._flushes.pop(use))

    def wait_for_transfers(self) -> None:
        """Block until all fetches and flushes are complete, also those that no pass needed."""
        for use in self._fetches:
            self._finish_fetch(use)
        self._row_exchange.wait_for_answers()
        self.sender.wait_for_all_flushes()

    def close(self) -> None:
        """End the gradient threads."""
        self.collector.close()
        self.sender.close()

    def _start_flush(self, use: ParameterUse) -> None:
        matrix, coverage = self.get_accumulator(use), self._coverage.pop(use, Coverage())
        self._flushes[use] = self.sender.start_flush(self._step + 1, use, matrix, coverage)


def _bind_chunks(
    graph: Graph, arena: Arena, offsets: Mapping[int, Sequence[int]]
) -> tuple[dict[int, ChunkState], dict[int, Matrix], dict[int, Matrix]]:
    """Return the flat states, the flat gradients and the weight matrices at `offsets`."""
    states, gradients, weights = {}, {}, {}
    for number, chunk_offsets in offsets.items():
        region = graph.chunks[number].region
        *state, gradients[number] = (
            arena.get_array(offset, (region.element_count,), np.float32) for offset in chunk_offsets
        )
        states[number] = ChunkState(*state)
        weights[number] = states[number].weights.reshape(region.row_count, -1)
    return states, gradients, weights
