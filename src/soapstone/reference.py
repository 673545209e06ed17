"""The single-process trainer whose bits every plan must reproduce.

It runs each operator whole, with the cluster's kernels and optimizer, and knows nothing of plans.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleId, SampleSchedule
from soapstone.graph.batch import MicroBatch, PassContext, PassResults, Sample, get_block_limit
from soapstone.graph.dimension import TreePath, count_merges
from soapstone.graph.encoding import BFLOAT16, FLOAT32, Encoding
from soapstone.graph.graph import Chunk, Graph
from soapstone.graph.grid import GradientGrid, create_clamped_counts
from soapstone.graph.operator import Access, Matrix, Operator, Pass
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.kernels.constants import SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.rowwise.adamw import apply_adamw
from soapstone.kernels.rowwise.combine import combine_tree
from soapstone.kernels.rowwise.grid import GridChunk, GridSettings, compute_multipliers
from soapstone.kernels.rowwise.narrowing import round_matrix
from soapstone.kernels.threadpool import pool
from soapstone.models.build import build_graph
from soapstone.models.non_finite import PassInspector, build_update_error
from soapstone.models.weights import load_initial_state
from soapstone.optimizer import adamw
from soapstone.optimizer.grid import StepSize, build_grid_settings, build_step_size
from soapstone.optimizer.grid_check import sum_grid_errors
from soapstone.optimizer.noise_check import measure_change, sum_changes
from soapstone.optimizer.norms import sum_layer_squares
from soapstone.optimizer.scale import StepScale
from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk
from soapstone.optimizer.step import run_step
from soapstone.optimizer.totals import StepTotals, build_totals
from soapstone.spec.errors import DataChangedError, InputError
from soapstone.spec.job import Job
from soapstone.spec.metrics import StepMetrics
from soapstone.spec.mode import Mode
from soapstone.spec.plan import Phase
from soapstone.spec.step_sizes import apply_planned_size
from soapstone.spec.units import format_bytes

MICRO_BATCH_TOKENS = 4096
"""Samples run together up to this many tokens. It affects speed and memory, never a result."""

_MIN_HUGE_PAGE_ALLOCATION_BYTES = 1 << 20
_HUGE_PAGE_BYTES = 2 << 20
_LINE_BYTES = 64
_PARAMETER_BYTES = {Mode.TRAINING: 24, Mode.VALIDATION: 4}
"""Training adds two moments, the float32 gradient and its int64 accumulator to the weights."""

_PROCESS_BYTES = 400 << 20
"""The compiled kernels, the input files' buffers and the export's."""

ParameterArrays = dict[Parameter, NDArray[Any]]
WeightLoader = Callable[[Graph, Mapping[int, NDArray[np.float32]]], None]
"""Fills the flat array of each chunk number with the chunk's weights."""


def _allocate_zeros(shape: tuple[int, int], dtype: DTypeLike) -> NDArray[Any]:
    byte_count = shape[0] * shape[1] * np.dtype(dtype).itemsize
    if byte_count < _MIN_HUGE_PAGE_ALLOCATION_BYTES:
        return np.zeros(shape, dtype)
    return pool.allocate_huge_pages(byte_count).view(dtype).reshape(shape)


def _round_to_pages(byte_count: int) -> int:
    is_small = byte_count < _MIN_HUGE_PAGE_ALLOCATION_BYTES
    return byte_count if is_small else -(-byte_count // _HUGE_PAGE_BYTES) * _HUGE_PAGE_BYTES


def _allocate_parameter_arrays(encodings: Mapping[Parameter, Encoding]) -> ParameterArrays:
    """Return zeroed arrays in one allocation, because each one rounds up to a huge page."""
    sizes = [parameter.region.get_size_bytes(item) for parameter, item in encodings.items()]
    offsets = [0, *accumulate(-(-size // _LINE_BYTES) * _LINE_BYTES for size in sizes)]
    memory = _allocate_zeros((1, offsets.pop()), np.uint8)
    return {
        parameter: np.ndarray(
            (parameter.rows.size, parameter.region.column_count), encoding.dtype, memory, offset
        )
        for (parameter, encoding), offset in zip(encodings.items(), offsets, strict=True)
    }


def _get_chunk_view(arrays: ParameterArrays, chunk: Chunk) -> NDArray[Any]:
    return arrays[chunk.parameter][chunk.region.row_start : chunk.region.row_stop].reshape(-1)


def _round_values(tensor: Tensor, values: Matrix) -> None:
    """Round the complete `values` of a bfloat16 `tensor`, which the reference stores as float32."""
    if tensor.encoding is BFLOAT16:
        round_matrix(values)


class _Call(NamedTuple):
    """One pass of `operator` on the rows `tokens`."""

    operator: Operator
    tokens: range
    work: Pass


class _GraphWalker:
    """Runs all passes on one micro-batch, and reuses a buffer after its tensor's last use."""

    def __init__(
        self, graph: Graph, weights: ParameterArrays, accumulators: ParameterArrays, max_rows: int
    ) -> None:
        self._graph = graph
        self._weights = weights
        self._accumulators = accumulators
        self._max_rows = max_rows
        outputs = [operator.output for operator in graph.operators if operator.output]
        self._edges = {*outputs, *(output.gradient for output in outputs)}
        self._free_buffers: dict[tuple[object, ...], list[Matrix]] = defaultdict(list)
        # A gradient at a fan-out has one buffer per term until it is read; others have one, at ().
        self._terms: dict[Tensor, dict[TreePath, Matrix]] = defaultdict(dict)

    def run_micro_batch(self, context: PassContext, inspector: PassInspector | None = None) -> None:
        """Add the loss to `context` and, when training, the gradients to the accumulators."""
        calls = self._list_calls(context)
        last_calls = {a.tensor: call for call in calls for a in call.work.reads + call.work.writes}
        for call in calls:
            self._run_call(call, context, inspector)
            for access in call.work.reads + call.work.writes:
                if last_calls[access.tensor] is call:
                    self._release_buffers(access.tensor)

    def _list_calls(self, context: PassContext) -> list[_Call]:
        row_count = context.batch.row_count
        forward: list[_Call] = []
        backward: list[_Call] = []
        for operator in self._graph.operators:
            whole = operator.get_whole_shard(row_count)
            tile = operator.tile_tokens or row_count
            tiles = [range(row, min(row + tile, row_count)) for row in range(0, row_count, tile)]
            calls = [
                _Call(operator, tokens, work)
                for tokens in tiles
                if context.batch.get_row(tokens.start) < context.batch.get_row(tokens.stop)
                for work in operator.list_passes(whole._replace(tokens=tokens))
                if context.mode is Mode.TRAINING or not work.is_gradient
            ]
            forward += [call for call in calls if call.work.phase == Phase.FORWARD]
            backward[:0] = [call for call in calls if call.work.phase != Phase.FORWARD]
        return forward + backward

    def _run_call(self, call: _Call, context: PassContext, inspector: PassInspector | None) -> None:
        work = call.work
        batch = context.batch
        for read in work.reads:
            self._sum_terms(read.tensor, batch.row_count)
        paths = self._graph.list_term_paths(call.operator, work)
        reads = [self._get_view(call, batch, read, ()) for read in work.reads]
        writes = [self._get_view(call, batch, *t) for t in zip(work.writes, paths, strict=True)]
        work.run(
            context,
            *reads,
            *(self._weights[shard.parameter] for shard in work.weights),
            *writes,
            *(self._accumulators[shard.parameter] for shard in work.accumulators),
        )
        for write, path, values in zip(work.writes, paths, writes, strict=True):
            if not path:
                _round_values(write.tensor, values)
        if inspector:
            inspector.check_pass(context, work, call.tokens, reads, writes)

    def _get_view(self, call: _Call, batch: MicroBatch, access: Access, path: TreePath) -> Matrix:
        """Return the rows of `access`. A tiled operator's private tensors hold only one tile."""
        rows = batch.get_rows(range(access.region.row_start, access.region.row_stop))
        terms = self._terms[access.tensor]
        if path not in terms:
            terms[path] = self._acquire_buffer(access.tensor)
        is_tile = call.operator.tile_tokens and access.tensor not in self._edges
        return terms[path][: rows.stop - rows.start] if is_tile else terms[path][rows]

    def _sum_terms(self, tensor: Tensor, row_count: int) -> None:
        terms = self._terms[tensor]
        if len(terms) > 1:
            total = self._acquire_buffer(tensor)
            paths = sorted(terms)
            sources = [terms[path][:row_count] for path in paths]
            merge_counts = np.array([count_merges(path) for path in paths], np.int64)
            combine_tree(total[:row_count], sources, merge_counts, "sum")
            _round_values(tensor, total[:row_count])
            self._release_buffers(tensor)
            self._terms[tensor][()] = total

    def _acquire_buffer(self, tensor: Tensor) -> Matrix:
        shape = (self._max_rows, tensor.features.size)
        dtype = (FLOAT32 if tensor.encoding is BFLOAT16 else tensor.encoding).dtype
        buffers = self._free_buffers[shape, dtype]
        return buffers.pop() if buffers else _allocate_zeros(shape, dtype)

    def _release_buffers(self, tensor: Tensor) -> None:
        for buffer in self._terms.pop(tensor, {}).values():
            self._free_buffers[buffer.shape, buffer.dtype].append(buffer)


class _BufferMeter(_GraphWalker):
    """Walks the graph without running a kernel, and records the part of each buffer in use."""

    def __init__(self, graph: Graph, max_rows: int) -> None:
        super().__init__(graph, {}, {}, max_rows)
        self.workspace_bytes = 0
        self.used_bytes: dict[int, int] = defaultdict(int)

    def _run_call(self, call: _Call, context: PassContext, inspector: PassInspector | None) -> None:
        shard = call.operator.get_whole_shard(self._max_rows)
        workspace_bytes = call.operator.get_workspace_bytes(shard, len(call.tokens))
        self.workspace_bytes = max(self.workspace_bytes, workspace_bytes)
        for read in call.work.reads:
            if len(self._terms[read.tensor]) > 1:
                total = self._acquire_buffer(read.tensor)
                self.used_bytes[id(total)] = total.nbytes
                self._release_buffers(read.tensor)
                self._terms[read.tensor][()] = total
        paths = self._graph.list_term_paths(call.operator, call.work)
        for write, path in zip(call.work.writes, paths, strict=True):
            view = self._get_view(call, context.batch, write, path)
            buffer = self._terms[write.tensor][path]
            stop = view.ctypes.data - buffer.ctypes.data + view.nbytes
            self.used_bytes[id(buffer)] = max(self.used_bytes[id(buffer)], stop)


def estimate_memory_bytes(
    job: Job, graph: Graph, max_rows: int, thread_count: int, mode: Mode = Mode.TRAINING
) -> int:
    """Return a bound on the memory that `mode` needs with micro-batches of `max_rows` tokens."""
    meter = _BufferMeter(graph, max_rows)
    batch = MicroBatch([Sample(0, 0, np.zeros(max_rows + 1, np.int64))], job.token_block)
    meter.run_micro_batch(PassContext(batch, job.seed, mode, 1.0))
    parameter_count = sum(parameter.region.element_count for parameter in graph.parameters)
    return (
        parameter_count * _PARAMETER_BYTES[mode]
        + sum(map(_round_to_pages, meter.used_bytes.values()))
        + _round_to_pages(meter.workspace_bytes)
        + _PROCESS_BYTES
        + thread_count * SCRATCH_BYTES_PER_THREAD
    )


def choose_max_rows(
    job: Job, graph: Graph, thread_count: int, memory_bytes: int | None, mode: Mode = Mode.TRAINING
) -> int:
    """Return the tokens of a micro-batch: up to MICRO_BATCH_TOKENS, as `memory_bytes` allows."""
    longest = job.max_sample_tokens
    batch_size = apply_planned_size(job).global_batch_size
    max_rows = max(longest, min(MICRO_BATCH_TOKENS, longest * batch_size))
    while memory_bytes is not None:
        needed_bytes = estimate_memory_bytes(job, graph, max_rows, thread_count, mode)
        if needed_bytes <= memory_bytes:
            break
        if max_rows == longest:
            raise InputError(
                f"the reference needs {format_bytes(needed_bytes)} of memory "
                f"({_PARAMETER_BYTES[mode]} bytes a parameter, and the activations of one sample "
                f"of {longest} tokens), but {format_bytes(memory_bytes)} is available. Use a "
                "larger machine, or pass --memory if swap space makes up the difference"
            )
        max_rows = max(longest, max_rows // 2)
    return max_rows


class ReferenceTrainer:
    """Trains `job` on `thread_count` threads, within `memory_bytes` if that is given.

    It starts from the job's initial state, or from a copy of `states`, given in chunk order.
    The next step starts with `gradient_exponent` and `scalars`; set them along with `states`.
    With `load_weights` it can only validate, and touches no memory but that of the weights.
    """

    def __init__(
        self,
        job: Job,
        thread_count: int,
        states: Iterable[ChunkState] | None = None,
        memory_bytes: int | None = None,
        load_weights: WeightLoader | None = None,
    ) -> None:
        self._job = job
        self._thread_count = thread_count
        self.gradient_exponent = job.start_gradient_exponent
        self.scalars = job.start_optimizer_scalars
        self.graph = graph = build_graph(job)
        mode = Mode.TRAINING if load_weights is None else Mode.VALIDATION
        self._max_rows = choose_max_rows(job, graph, thread_count, memory_bytes, mode)
        pool.start_threads(thread_count)
        float_encodings = dict.fromkeys(graph.parameters, FLOAT32)
        fields = [_allocate_parameter_arrays(float_encodings) for _ in ChunkState._fields]
        self.states = [
            ChunkState(*(_get_chunk_view(arrays, chunk) for arrays in fields))
            for chunk in graph.chunks
        ]
        if load_weights is None:
            self._fill_states(states)
        else:
            load_weights(graph, {n: state.weights for n, state in enumerate(self.states)})
        gradients = _allocate_parameter_arrays(float_encodings)
        accumulators = _allocate_parameter_arrays(
            {parameter: parameter.accumulator_encoding for parameter in graph.parameters}
        )
        self._multipliers = {
            parameter: np.empty(parameter.rows.size, np.float32)
            for parameter in graph.parameters
            if parameter.is_quantized
        }
        self._chunk_multipliers = {
            number: self._multipliers[parameter][region.row_start : region.row_stop]
            for number, parameter, region in graph.chunks
            if parameter.is_quantized
        }
        self._clamped_counts = create_clamped_counts()
        self.gradients = [_get_chunk_view(gradients, chunk) for chunk in graph.chunks]
        self._accumulators = [_get_chunk_view(accumulators, chunk) for chunk in graph.chunks]
        self._square_sums: dict[Chunk, int] = {}
        self._schedule = SampleSchedule(job)
        self._readers = {mode: JobReader(job, mode) for mode in job.list_modes()}
        self._walker = _GraphWalker(graph, fields[0], accumulators, self._max_rows)

    def run_step(self, step: int) -> tuple[StepMetrics, str]:
        """Apply `step` to `states`, and return its metrics and the digest of the new state."""
        metrics = run_step(self._job, self, step, self.gradient_exponent, self.scalars)
        self.gradient_exponent = metrics.next_gradient_exponent
        self.scalars = metrics.optimizer_scalars
        return metrics, self.compute_digest(step)

    def has_samples(self, step: int) -> bool:
        """Return whether `step` has any sample."""
        return bool(self._schedule.get_step(step))

    def measure_step(self, step: int) -> StepSize:
        """Return the size of `step`."""
        reader = self._readers[Mode.TRAINING]
        sample_ids = self._schedule.get_step(step)
        lengths = reader.get_input_counts(sample_ids)
        samples = (reader.read_samples([sample_id])[0] for sample_id in sample_ids)
        counts = (
            (sample.count_targets() for sample in samples) if reader.has_loss_masks else lengths
        )
        return build_step_size(self._job, lengths, sum(counts))

    def compute_gradients(self, step: int, scale: StepScale) -> StepTotals:
        """Leave the mean gradient of `step` in `gradients`."""
        settings = build_grid_settings(self._job, self.graph, step, self.scalars)
        self._clamped_counts = create_clamped_counts()
        accumulators = [
            self._prepare_accumulator(c, settings[c.parameter], scale) for c in self.graph.chunks
        ]
        totals = self._run_batches(step, scale, [self._schedule.get_step(step)], Mode.TRAINING)
        chunks = []
        changes = {}
        for chunk in self.graph.chunks:
            if scale.keeps_gradient(chunk.parameter):
                gradient = self.gradients[chunk.number]
                refined = np.empty_like(gradient)
                sums = [(refined, accumulators[chunk.number])]
                adamw.convert_gradients(sums, totals.target_tokens, scale.exponent)
                if scale.is_probe:
                    changes[chunk.number] = measure_change(gradient, refined)
                else:
                    gradient[:] = adamw.merge_refined_gradient(gradient, refined, scale.tolerance)
            else:
                chunks.append(chunk)
        arrays = ((self.gradients[c.number], accumulators[c.number]) for c in chunks)
        square_sums = adamw.convert_gradients(arrays, totals.target_tokens, scale.exponent)
        self._square_sums.update(zip(chunks, square_sums, strict=True))
        chunk_sums = list(self._square_sums.items())
        totals = totals.add_sums(sum_layer_squares(self.graph, step, chunk_sums, self.states))
        if scale.is_probe:
            totals = totals.add_sums(sum_changes(self.graph, changes))
        grids = self._chunk_multipliers, self._clamped_counts
        totals = totals.add_sums(sum_grid_errors(self._job, self.graph, scale, chunk_sums, *grids))
        return totals.add_gradients(self.graph, chunk_sums, totals.target_tokens, scale.exponent)

    def apply_update(self, metrics: StepMetrics) -> None:
        """Run AdamW on `states`, unless the step is skipped."""
        if metrics.is_skipped:
            return
        update = adamw.build_update(self._job, metrics)
        for chunk in self.graph.chunks:
            arrays = *self.states[chunk.number], self.gradients[chunk.number]
            if apply_adamw(*arrays, update.get_coefficients(chunk)):
                raise build_update_error(self._job, metrics, chunk.parameter)

    def compute_validation_totals(self, step: int, scale: StepScale, part_index: int) -> StepTotals:
        """Return the totals of one part of `Job.validation`."""
        batches = self._schedule.iterate_validation_batches(part_index)
        return self._run_batches(step, scale, batches, Mode.VALIDATION)

    def compute_digest(self, step: int) -> str:
        """Return the digest of `states` as the state after `step`."""

        def hash_states(first: int) -> int:
            numbers = range(first, len(self.states), self._thread_count)
            return sum(hash_chunk(number, step, self.states[number]) for number in numbers)

        with ThreadPoolExecutor(self._thread_count) as executor:
            return format_digest(sum(executor.map(hash_states, range(self._thread_count))))

    def _prepare_accumulator(
        self, chunk: Chunk, settings: GridSettings, scale: StepScale
    ) -> NDArray[Any] | adamw.GridSums:
        """Return the accumulator of `chunk`, with its new multipliers if it has any."""
        number, parameter, _ = chunk
        if not parameter.is_quantized:
            return self._accumulators[number]
        multipliers = self._chunk_multipliers[number]
        compute_multipliers([GridChunk(multipliers, self.states[number].second_moment, settings)])
        return adamw.GridSums(self._accumulators[number], multipliers, scale.get_shift(parameter))

    def _fill_states(self, sources: Iterable[ChunkState] | None) -> None:
        if sources is None:
            job = self._job
            load_initial_state(job, self.graph, dict(enumerate(self.states)))
            backup = job.initial_state
            if backup and (digest := self.compute_digest(job.start_step)) != backup.digest:
                raise DataChangedError(
                    f"the backup with {backup.weights[0].url} has digest {digest}, "
                    f"expected {backup.digest}"
                )
            return
        for state, source in zip(self.states, sources, strict=True):
            for target, values in zip(state, source, strict=True):
                target[:] = values

    def _run_batches(
        self, step: int, scale: StepScale, batches: Iterable[Sequence[SampleId]], mode: Mode
    ) -> StepTotals:
        """Return the totals of `batches`, without `square_sum`. Stop at the first overflow."""
        job = self._job
        reader = self._readers[mode]
        inspector = PassInspector(job, step, scale) if scale.is_inspected else None
        results = PassResults()
        for sample_ids in batches:
            lengths = reader.get_input_counts(sample_ids)
            block_count = sum(-(-length // job.token_block) for length in lengths)
            block_limit = get_block_limit(block_count, self.graph.max_use_count)
            grid = GradientGrid(
                self._multipliers, self.graph.use_counts, block_count, scale.grid_bits
            )._replace(shifts=scale.shifts, clamped_counts=self._clamped_counts)
            for group in _group_samples(lengths, self._max_rows):
                batch = MicroBatch(reader.read_samples(sample_ids[group]), job.token_block)
                context = PassContext(batch, job.seed, mode, block_limit, scale.factor, grid)
                context.embedding_factor = scale.embedding_factor
                self._walker.run_micro_batch(context, inspector)
                results.add_results(context)
                if context.overflow:
                    return build_totals(self.graph, results)
        return build_totals(self.graph, results)


def _group_samples(lengths: Sequence[int], max_rows: int) -> Iterator[slice]:
    """Yield runs of consecutive samples whose `lengths` add up to at most `max_rows`."""
    start = row_count = 0
    for index, length in enumerate(lengths):
        if row_count + length > max_rows:
            yield slice(start, index)
            start = index
            row_count = 0
        row_count += length
    yield slice(start, len(lengths))
