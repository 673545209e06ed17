"""The weights and accumulators that a worker's passes use."""

import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.batch import Indices, PassContext
from soapstone.graph.encoding import BFLOAT16
from soapstone.graph.operator import Accumulator, Matrix, ParameterShard
from soapstone.kernels.checksums import compute_checksum
from soapstone.optimizer.state import ChunkState
from soapstone.program.arena_layout import ArenaLayout
from soapstone.program.exchange_routes import ExchangeRoutes
from soapstone.program.instructions import Compute, ParameterUse, Template, find_whole_uses
from soapstone.runtime.arena import Arena, SparseTable, move_array
from soapstone.runtime.coverage import Coverage
from soapstone.runtime.delta_cache import DeltaCache
from soapstone.runtime.gradient_collector import GradientCollector, OwnedAccumulator
from soapstone.runtime.gradient_sender import GradientSender
from soapstone.runtime.integrity.accumulators import AccumulatorCheck
from soapstone.runtime.integrity.weight_copies import verify_copies
from soapstone.runtime.monitor import BackgroundQueue, Monitor
from soapstone.runtime.owned_state import OwnedState
from soapstone.runtime.ownership import Ownership
from soapstone.runtime.peers import Peers
from soapstone.runtime.prepared_weights import PreparedWeights
from soapstone.runtime.resident_sums import ResidentSums
from soapstone.runtime.row_exchange import RowExchange, RowFetch
from soapstone.runtime.row_multipliers import RowMultipliers
from soapstone.runtime.step_ledger import OpenUnit, StepLedger, WeightChecksum
from soapstone.runtime.weight_fetcher import Fetch, WeightCopy, WeightFetcher
from soapstone.runtime.weight_server import DEFAULT_WINDOW, UPLINK_WINDOW, WeightServer
from soapstone.spec.job import Job
from soapstone.spec.metrics import StepMetrics
from soapstone.spec.mode import Mode


class Parameters:
    """Binds parameter uses to memory and to the exchanges with the owners.

    Resident weights are fetched once for each step, and resident accumulators are flushed once.
    Others live in the task's scratch memory, which starts at `scratch_offset`. Of weights that
    `templates` only look up, just the rows that micro-batches need travel. `memory` lists the
    arrays with fixed addresses by their content, for failpoints.
    """

    def __init__(
        self,
        state: OwnedState,
        resident_sums: ResidentSums,
        owners: list[int],
        templates: Mapping[Mode, Mapping[int, Template]],
        routes: ExchangeRoutes,
        arena: Arena,
        layout: ArenaLayout,
        peers: Peers,
        monitor: Monitor,
        has_limited_uplinks: bool,
    ) -> None:
        graph = state.graph
        self._state = state
        self._resident_sums = resident_sums
        self._monitor = monitor
        self._arena = arena
        self._layout = layout
        self._step = 0
        self.scratch_offset = 0
        self.locks: dict[ParameterShard | None, threading.Lock] = defaultdict(threading.Lock)
        accumulator_shards = [*layout.accumulators, *layout.sparse_accumulators]
        self.locks.update({shard: threading.Lock() for shard in accumulator_shards})
        self._sparse_weights = {
            ParameterUse(shard, None): SparseTable(shard.region, shard.parameter.encoding)
            for shard in layout.sparse_weights
        }
        all_templates = [item for stages in templates.values() for item in stages.values()]
        self._first_operators = find_whole_uses(all_templates)
        sums = {}
        for number, (offset, shard) in layout.sums.items():
            _, parameter, region = graph.chunks[number]
            memory = resident_sums.memory if shard else arena
            matrix = memory.get_matrix(offset, region, parameter.accumulator_encoding.dtype)
            term_count = graph.term_counts[parameter]
            sums[number] = OwnedAccumulator(matrix, term_count, self.locks[shard], bool(shard))
        send_buffers, receive_buffers = (
            [arena.get_array(offset, (layout.message_bytes,), np.uint8) for offset in offsets]
            for offsets in (layout.send_buffers, layout.receive_buffers)
        )
        ownership = Ownership(graph, owners)
        staging, delta_buffers = (
            [arena.get_array(offset, (layout.weight_bytes,), np.uint8) for offset in offsets]
            for offsets in (layout.staging_buffers, layout.delta_buffers)
        )
        previous = {
            number: arena.get_matrix(offset, graph.chunks[number].region, np.uint16)
            for number, offset in layout.previous_weights.items()
        }
        cache = arena.get_array(layout.delta_cache, (layout.delta_cache_bytes,), np.uint8)
        window = UPLINK_WINDOW if has_limited_uplinks else DEFAULT_WINDOW
        multipliers = {
            parameter: arena.get_array(offset, (2, parameter.rows.size), np.float32)
            for parameter, offset in layout.multipliers.items()
        }
        self.multipliers = RowMultipliers(multipliers)
        prepared = {
            shard: arena.get_array(offset, (layout.preparations[shard].size_bytes,), np.uint8)
            for shard, offset in layout.prepared_weights.items()
        }
        self.prepared = PreparedWeights(layout.preparations, prepared)
        self.workspace = arena.get_array(layout.workspace, (layout.workspace_bytes,), np.uint8)
        self._packer = BackgroundQueue("packer", monitor)
        self._unpacker = BackgroundQueue("unpacker", monitor)
        self._server = WeightServer(
            peers,
            monitor,
            ownership,
            state,
            previous,
            DeltaCache(cache),
            staging,
            window,
            self._packer,
        )
        self._weights = WeightFetcher(
            peers,
            monitor,
            ownership,
            routes,
            state,
            self._server,
            self.multipliers,
            delta_buffers,
            self._unpacker,
        )
        self._rows = RowExchange(peers, monitor, ownership, state, self.multipliers)
        self.accumulator_check = AccumulatorCheck(graph.parameters)
        self.collector = GradientCollector(
            peers, monitor, ownership, sums, receive_buffers, self.accumulator_check, self._unpacker
        )
        self.sender = GradientSender(
            peers,
            monitor,
            ownership,
            routes,
            self.collector,
            send_buffers,
            self.accumulator_check,
            self._packer,
        )
        self._row_accumulators = {
            shard
            for shard in accumulator_shards
            if not routes.has_whole_shard(shard, peers.node, is_accumulator=True)
        }
        accumulators = resident_sums.matrices
        for shard, matrix in accumulators.items():
            self.sender.route_shard(shard, matrix, self.locks[shard])
        self.memory: dict[str, list[NDArray[Any]]] = {
            name: [getattr(chunk, name) for chunk in state.chunks.values()]
            for name in ChunkState._fields
        }
        self.memory |= {
            "mean_gradient": list(state.gradients.values()),
            "owned_multipliers": list(state.multipliers.values()),
            "multipliers": list(multipliers.values()),
            "prepared_weights": [array.view(np.uint32) for array in prepared.values()],
            "owned_accumulator": [owned.matrix for owned in sums.values()],
            "resident_weights": [
                self.get_weights(ParameterUse(s, None)) for s in layout.resident_weights
            ],
            "resident_accumulator": list(accumulators.values()),
            "whole_accumulator": [
                item for shard, item in accumulators.items() if shard not in self._row_accumulators
            ],
            "row_accumulator": [accumulators[shard] for shard in self._row_accumulators],
            "message_buffer": [*send_buffers, *receive_buffers, *staging, *delta_buffers]
            + [cache] * bool(cache.size),
            "previous_weights": list(previous.values()),
        }
        self._fetches: dict[ParameterUse, Fetch] = {}
        self._resident_fetches: list[Fetch] = []
        self._unused_fetches: dict[ParameterUse, Fetch] = {}  # Resident, and read by no pass yet.
        self._row_fetches: dict[ParameterUse, RowFetch] = {}
        self._flushes: dict[ParameterUse, int] = {}
        self._discarded_accumulators: dict[ParameterShard, Accumulator] = {}

    def is_starting_step(self) -> bool:
        """Return whether the node moves the step's weights, or uses them for the first time.

        Every later stage waits for that. Any thread may call this.
        """
        with self._monitor.lock:
            fetches = list(self._unused_fetches.values())
            is_idle = self._monitor.is_waiting and all(map(self._weights.has_arrived, fetches))
            is_serving = bool(self._resident_fetches) and self._server.is_sending
            return is_serving or bool(fetches and not is_idle)

    def fetch_resident_weights(self, step: int) -> None:
        """Switch to the weights of `step`, and start fetching the resident ones in order of use."""
        self._step = step
        self.multipliers.start_step()
        self.prepared.reset()
        for shard in self._layout.resident_weights:
            self.gather_weights(ParameterUse(shard, None))
        self._unused_fetches = {use: f for use, f in self._fetches.items() if f.is_resident}
        self._resident_fetches = list(self._unused_fetches.values())

    def find_arrived_fetch(self) -> Fetch | None:
        """Return the first resident fetch that `prepare_weights` can complete without waiting."""
        fetches = (fetch for fetch in self._unused_fetches.values() if not fetch.is_complete)
        return next(filter(self._weights.has_arrived, fetches), None)

    def prepare_weights(self, fetch: Fetch) -> None:
        """Copy the owned pieces of the arrived `fetch`, and quantize it. No pass may be running."""
        self._weights.finish_fetch(fetch)
        if self.prepared.is_outdated(fetch.shard):
            self.prepared.prepare_shard(fetch.shard, fetch.matrix)
        self._monitor.progress_count += 1

    def gather_weights(self, use: ParameterUse) -> None:
        """Start fetching the weights of `use`, or prepare for `request_rows`."""
        arguments = self._step, use.shard, self.get_weights(use), use.buffer is None
        if use in self._first_operators:
            self._fetches[use] = self._weights.start_fetch(*arguments, self._first_operators[use])
        else:
            self._row_fetches[use] = self._rows.start_fetch(*arguments)

    def request_rows(self, compute: Compute, context: PassContext) -> None:
        """Start fetching the rows that `compute` looks up, or note those that it adds to.

        Call this before `wait_for_weights`.
        """
        if compute.work.get_parameter_rows is None:
            return
        rows = compute.work.get_parameter_rows(context)
        for use in (*compute.weights, *compute.accumulators):
            region = use.shard.region
            indices = rows[(rows >= region.row_start) & (rows < region.row_stop)] - region.row_start
            if compute.weights and use in self._row_fetches:
                self._rows.request_rows(self._row_fetches[use], indices)
            if compute.accumulators and (use.buffer or use.shard in self._row_accumulators):
                used_rows = self._ledger.used_rows
                used_rows.setdefault(use, np.zeros(region.row_count, bool))[indices] = True

    def prefetch_rows(self, template: Template, context: PassContext) -> None:
        """Start fetching the rows of resident weights that a later task of `template` looks up."""
        for compute in template.lookups:
            if not compute.weights[0].buffer:
                self.request_rows(compute, context)

    def release_rows(self) -> None:
        """Verify and drop the rows of sparse weights. Call this after the passes of each batch."""
        for use, table in self._sparse_weights.items():
            self.wait_for_weights(use)
            verify_copies([(use, copy) for copy in self.list_weight_copies(use)])
            table.release_pages()
            self.gather_weights(use)

    def publish_chunks(self, step: int, last_chunk: int) -> None:
        """Declare that the owned chunks up to number `last_chunk` hold the update of `step`."""
        self._rows.publish_chunks(step, last_chunk)
        self._server.publish_chunks(step, last_chunk)
        self._monitor.progress_count += 1

    def apply_update(self, job: Job, metrics: StepMetrics) -> None:
        """Advance the owned state to `metrics.step`, and serve each chunk as soon as it has."""
        self._server.update_step = None if metrics.is_skipped else metrics.step
        publish = partial(self.publish_chunks, metrics.step)
        self._state.apply_update(job, metrics, self._server.previous, publish)

    def get_weights(self, use: ParameterUse) -> Matrix:
        """Return the memory of the weights of `use`, which is valid after `wait_for_weights`."""
        if not use.buffer and (offset := self._state.layout.shards.get(use.shard)) is not None:
            return self._state.memory.get_matrix(offset, use.shard.region, np.float32)
        if table := self._sparse_weights.get(use):
            return table.matrix
        if use.buffer:
            offset = self.scratch_offset + use.buffer.offset
        else:
            offset = self._layout.weights[use.shard]
        return self._arena.get_matrix(offset, use.shard.region, use.shard.parameter.encoding.dtype)

    def has_weights(self, use: ParameterUse) -> bool:
        """Return whether `wait_for_weights` would return without waiting for another node."""
        if use in self._row_fetches:
            return self._rows.has_arrived(self._row_fetches[use])
        return self._weights.has_arrived(self._fetches[use])

    def wait_for_weights(self, use: ParameterUse) -> None:
        """Block until the weights of `use` have arrived."""
        if use in self._row_fetches:
            self._rows.finish_fetch(self._row_fetches[use])
        else:
            self._weights.finish_fetch(self._fetches[use])
            self._unused_fetches.pop(use, None)

    def list_weight_copies(self, use: ParameterUse) -> list[WeightCopy]:
        """Return the copied pieces of the weights of `use`, after `wait_for_weights`."""
        return (self._row_fetches.get(use) or self._fetches[use]).copies

    def list_resident_weights(self, step: int) -> dict[ParameterShard, Matrix]:
        """Return the resident weights that have all their values as of the update of `step`."""
        fetches = self._resident_fetches if self._state.step == step else ()
        return {f.shard: f.matrix for f in fetches if f.is_complete and f.step == step}

    def take_weights(self, step: int, weights: Mapping[ParameterShard, Matrix]) -> list[Matrix]:
        """Move another engine's resident `weights` of `step` here, and return their new memory."""
        targets = []
        for shard, source in weights.items():
            target = self.get_weights(ParameterUse(shard, None))
            if target.dtype == source.dtype:  # A change of owners can change it (`StateLayout`).
                targets.append(target)
                move_array(source, target)
                self._weights.keep_shard(step, shard)
        return targets

    def list_weight_checksums(self) -> list[WeightChecksum]:
        """Return the checksums of the resident weights that have arrived, except owned rows."""
        parts: list[tuple[ParameterShard, Indices | None]] = [
            (fetch.shard, None) for fetch in self._resident_fetches if fetch.is_complete
        ]
        for fetch in self._row_fetches.values():
            if rows := [copy.rows for copy in fetch.copies if copy.rows is not None]:
                parts += [(fetch.shard, np.concatenate(rows))] * fetch.is_resident
        return [WeightChecksum(*part, self._compute_weight_checksum(*part)) for part in parts]

    def count_changed_weights(self, checksums: list[WeightChecksum]) -> int:
        """Fetch the weights that `checksums` name, and return how many have another checksum."""
        for shard, rows, _ in checksums:
            use = ParameterUse(shard, None)
            if rows is not None:
                self._rows.request_rows(self._row_fetches[use], rows)
            self.wait_for_weights(use)
        return sum(self._compute_weight_checksum(s, rows) != c for s, rows, c in checksums)

    def start_ledger(
        self, ledger: StepLedger, retains_sums: bool, before_clearing: Callable[[], object]
    ) -> None:
        """Record the coming passes' sums in `ledger`, which may be that of the accumulators.

        With `retains_sums`, a node that relays nothing keeps its accumulators until the next
        ledger needs them. If the step can no longer end by then, `before_clearing` may block.
        """
        self._ledger = ledger
        self._retains_sums = retains_sums and not self.collector.relays
        self._before_clearing = before_clearing
        self.accumulator_check.use_kernel_checksums(ledger.kernel_checksums)

    def start_adding(self, units: Iterable[OpenUnit]) -> None:
        """Prepare the accumulators for a pass of `units`."""
        self._prepare_accumulators()
        self._ledger.partial_units.update(unit.unit for unit in units if not unit.is_repeated)

    def get_accumulator(self, use: ParameterUse) -> Accumulator:
        """Return the accumulator of `use`. Hold `locks[use.shard]` while adding to it."""
        if not use.buffer:
            return self._resident_sums.matrices[use.shard]
        parameter, region = use.shard
        offset = self.scratch_offset + use.buffer.offset
        return self._arena.get_matrix(offset, region, parameter.accumulator_encoding.dtype)

    def get_discarded_accumulator(self, use: ParameterUse) -> Accumulator:
        """Return a matrix like the accumulator of `use`, whose sums no step uses."""
        if use.shard not in self._discarded_accumulators:
            self._discarded_accumulators[use.shard] = np.zeros_like(self.get_accumulator(use))
        return self._discarded_accumulators[use.shard]

    def add_coverage(self, use: ParameterUse, coverage: Coverage, term_count: int) -> None:
        """Record that each token block of `coverage` added `term_count` terms to `use`."""
        self._ledger.coverage[use] = self._ledger.coverage[use].add(coverage, term_count)

    def start_flush(self, use: ParameterUse) -> None:
        """Start sending the accumulator of `use`. A resident one is sent once in every step.

        That holds even if no pass used it, because other nodes may relay through this one.
        If the step can no longer end, a resident one stays as it is for the next generation.
        """
        if not (use.buffer or self._monitor.can_finish_step):
            return
        self._prepare_accumulators()
        ledger = self._ledger
        is_retained = self._retains_sums and not use.buffer
        coverage = ledger.coverage[use]
        is_used = ledger.used_rows.get(use)
        if not is_retained:
            ledger.is_valid = False
            del ledger.coverage[use]
            ledger.used_rows.pop(use, None)
        self._flushes[use] = self.sender.start_flush(
            self._step + 1, use, self.get_accumulator(use), coverage, is_used, is_retained
        )

    def wait_for_flush(self, use: ParameterUse) -> None:
        """Block until the memory of `use` can be reused."""
        self.sender.wait_for_flush(self._flushes.pop(use))

    def wait_for_transfers(self) -> None:
        """Block until all fetches and flushes are complete, also those that no pass needed."""
        for use in (*self._fetches, *self._row_fetches):
            self.wait_for_weights(use)
        self.sender.wait_for_all_flushes()
        if not self._resident_sums.is_retained:
            self._resident_sums.release_tables()

    def close(self) -> None:
        """End the threads that pack and unpack."""
        self.sender.close()
        self._packer.close()
        self._unpacker.close()

    def join_threads(self) -> None:
        """Return once no thread of the closed exchanges reads or writes any array."""
        self._packer.join()
        self._unpacker.join()

    def release_pages(self) -> None:
        """Free the memory of the sparse weights."""
        for table in self._sparse_weights.values():
            table.release_pages()

    def _prepare_accumulators(self) -> None:
        """Make the resident accumulators those of the present ledger."""
        sums = self._resident_sums
        if sums.is_retained and sums.ledger is not self._ledger:
            if not self._monitor.can_finish_step:
                self._before_clearing()
            sums.clear_matrices()
        sums.ledger = self._ledger
        sums.is_retained = self._retains_sums

    def _compute_weight_checksum(self, shard: ParameterShard, rows: Indices | None) -> int:
        """Return a checksum of weights and their multipliers, which is the same on their owner."""
        index = slice(None) if rows is None else rows
        weights = self.get_weights(ParameterUse(shard, None))[index]
        is_rounded = self._state.graph.get_sent_encoding(shard.parameter) is BFLOAT16
        checksum = compute_checksum(weights, is_rounded=is_rounded)
        if shard.parameter.is_quantized:
            multipliers = self.multipliers.values[shard.parameter][shard.region.row_start :]
            checksum += compute_checksum(multipliers[: shard.region.row_count][index])
        return checksum
