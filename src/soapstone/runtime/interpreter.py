"""Runs the instructions of one task."""

import functools
import itertools
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from soapstone.graph.batch import MicroBatch, PassContext
from soapstone.graph.encoding import Encoding
from soapstone.graph.operator import Matrix
from soapstone.kernels.checksums import track_accumulators
from soapstone.kernels.rowwise.combine import combine_tree
from soapstone.kernels.rowwise.narrowing import convert_mixed
from soapstone.kernels.threadpool.launch_stream import LaunchStream
from soapstone.kernels.threadpool.pool import Launch, get_thread_count, record_launches
from soapstone.models.non_finite import PassInspector
from soapstone.program.instructions import (
    Clear,
    Combine,
    Compute,
    Flush,
    Gather,
    Instruction,
    Pool,
    Receive,
    Send,
    View,
    Wait,
    WaitFlush,
    list_buffers,
)
from soapstone.runtime.all_reduce import AllReduce
from soapstone.runtime.arena import Arena
from soapstone.runtime.batches import FilledBatch
from soapstone.runtime.channels import Channels
from soapstone.runtime.integrity.check import IntegrityCheck, PassArrays, PassCall
from soapstone.runtime.parameters import Parameters
from soapstone.runtime.peers import ChannelKey
from soapstone.runtime.slots import Slot
from soapstone.runtime.stage_program import TaskProgram
from soapstone.runtime.stage_transfers import StageTransfers
from soapstone.runtime.wait_log import WaitLog
from soapstone.spec.waits import WaitCause

_RECORDED_INSTRUCTIONS = 256
_MIN_OVERLAP_THREADS = 4

Predicate = Callable[[], bool]


class Binding(NamedTuple):
    """A task of batch number `batch`, with its micro-batch and the start of each pool.

    For a token slice, `context.batch` has further block boundaries at the ends of the slice.
    Each pass also covers the micro-batches of the `merged` tasks.
    """

    batch: int
    slot: Slot
    program: TaskProgram
    offsets: dict[Pool, int]
    micro_batch: FilledBatch
    context: PassContext
    inspector: PassInspector | None
    merged: "tuple[Binding, ...]" = ()

    def get_key(self, transfer: Send | Receive) -> ChannelKey:
        """Return the key of a `transfer` between two ranks of the replica."""
        return self.batch, self.slot.micro_batch, transfer.channel


class Interpreter:
    """Runs instructions one at a time. Kernels use the thread pool; transfers are asynchronous.

    Once any node has seen an overflow, the batch's results are useless, so its remaining kernels
    are skipped. Transfers and flushes still run, which leaves the exchanges ready for a repeat.
    """

    def __init__(
        self,
        arena: Arena,
        parameters: Parameters,
        channels: Channels,
        transfers: StageTransfers,
        all_reduce: AllReduce,
        checks: Sequence[IntegrityCheck],
        wait_log: WaitLog,
    ) -> None:
        self._arena = arena
        self._parameters = parameters
        self._channels = channels
        self._transfers = transfers
        self._all_reduce = all_reduce
        self._checks = checks
        self._wait_log = wait_log
        self._stream = LaunchStream()

    def run_tasks(self, bindings: Sequence[Binding]) -> Iterator[Predicate | None]:
        """Run the same task of one or more micro-batches, and yield None after each instruction.

        Where it needs another rank, finish its kernels and yield the condition for resuming it.
        Other tasks may run meanwhile.
        """
        first, *others = bindings
        if others and all(map(_can_merge, first.program.instructions)):
            bindings = [first._replace(merged=tuple(others))]
        for binding in bindings:
            yield from self._run_task(binding)

    def _run_task(self, binding: Binding) -> Iterator[Predicate | None]:
        try:
            for instruction, launches in self._record_kernels(binding):
                if type(instruction) is not Wait:
                    self._execute(binding, instruction, launches)
                    yield None
                elif instruction.transfer.peer.stage == binding.slot.stage:
                    key = binding.get_key(instruction.transfer)
                    if not self._channels.is_complete(key):
                        binding.context.headroom_mask |= self._stream.pop_result()
                        yield functools.partial(self._channels.is_complete, key)
        finally:
            binding.context.headroom_mask |= self._stream.pop_result()
        # An inspector would take the unwritten outputs of skipped kernels for results.
        if binding.context.overflow and not binding.inspector:
            self._all_reduce.announce_overflow()

    def _record_kernels(self, binding: Binding) -> Iterator[tuple[Instruction, list[Launch]]]:
        """Yield each instruction with its kernel launches, which are recorded many at a time.

        Python is several times slower right after a kernel, which has emptied the caches. With
        several threads it is still better to record each instruction during the previous one.
        """
        size = _RECORDED_INSTRUCTIONS if get_thread_count() < _MIN_OVERLAP_THREADS else 1
        remaining = iter(binding.program.instructions)
        while window := list(itertools.islice(remaining, size)):
            yield from [(item, self._record_launches(binding, item)) for item in window]

    def _record_launches(self, binding: Binding, instruction: Instruction) -> list[Launch]:
        if self._all_reduce.has_overflow:
            return []
        with record_launches() as launches:
            if type(instruction) is Compute:
                self._call_pass(binding, instruction)
            elif type(instruction) is Combine:
                self._call_combine(binding, instruction)
        return launches

    def _call_combine(self, binding: Binding, combine: Combine) -> None:
        views = combine.output, *combine.sources
        output, *sources = (self._get_task_matrix(binding, view) for view in views)
        if any(view.buffer.encoding == Encoding.MIXED for view in views):
            rows = _get_task_rows(binding, combine.output)
            convert_mixed(output, sources[0], binding.micro_batch.tokens.get_mixed_rows(rows))
        else:
            combine_tree(output, sources, combine.merge_counts, combine.reduction)

    def _call_pass(self, binding: Binding, compute: Compute) -> None:
        rows = binding.context.batch.get_rows(compute.tokens)
        if rows.start < rows.stop:
            arrays = self._get_pass_arrays(binding, compute)
            get_checksum = self._parameters.accumulator_check.get_kernel_checksum
            checksums = [get_checksum(use.shard.parameter) for use in compute.accumulators]
            with track_accumulators(list(zip(arrays.accumulators, checksums, strict=True))):
                if binding.merged and compute.work.run_merged:
                    calls = [
                        (item.context, self._get_pass_arrays(item, compute).reads)
                        for item in (binding, *binding.merged)
                    ]
                    compute.work.run_merged(calls, *arrays.accumulators)
                else:
                    compute.work.run(binding.context, *itertools.chain(*arrays))

    def _build_call(self, binding: Binding, compute: Compute) -> PassCall:
        get_arrays = functools.partial(self._get_pass_arrays, binding, compute)
        merged_calls = tuple(self._build_call(item, compute) for item in binding.merged)
        return PassCall(compute, binding.context, get_arrays, merged_calls)

    def _get_pass_arrays(self, binding: Binding, compute: Compute) -> PassArrays:
        batch = binding.context.batch
        return PassArrays(
            [self._get_matrix(binding, batch, view) for view in compute.reads],
            self._parameters.list_operands(compute),
            [self._get_matrix(binding, batch, view) for view in compute.writes],
            list(map(self._parameters.get_accumulator, compute.accumulators)),
        )

    def _execute(self, binding: Binding, instruction: Instruction, launches: list[Launch]) -> None:
        if type(instruction) not in (Compute, Combine, Flush):
            self._stream.finish_launches()
        match instruction:
            case Compute():
                self._compute(binding, instruction, launches)
            case Combine():
                self._start_launches(launches)
            case Send() | Receive():
                self._post_transfer(binding, instruction)
            case Gather(use):
                self._parameters.gather_weights(use)
            case Clear(use):
                self._parameters.get_accumulator(use).fill(0)
            case Flush(use):
                flush = functools.partial(self._parameters.flush_accumulator, use)
                for _ in (binding, *binding.merged):
                    self._stream.add_callback(flush)
            case WaitFlush(use):
                with self._wait_log.record_waits(WaitCause.GRADIENT_EXCHANGE):
                    self._parameters.wait_for_flush(use)

    def _post_transfer(self, binding: Binding, transfer: Send | Receive) -> None:
        slot = binding.slot
        matrix = self._get_task_matrix(binding, transfer.view)
        if type(transfer) is Send and transfer.peer.stage != slot.stage:
            rows = _get_stored_task_rows(binding, transfer.view)
            offset = rows.start * matrix.shape[1] * matrix.itemsize
            row_stop = binding.program.rows.stop if binding.program.rows else slot.row_count
            self._transfers.post_send(slot, transfer, matrix, offset, row_stop)
        else:
            channels = self._channels
            post = channels.post_send if type(transfer) is Send else channels.post_receive
            post(binding.get_key(transfer), slot.program.role.nodes[transfer.peer.rank], matrix)

    def _compute(self, binding: Binding, compute: Compute, launches: list[Launch]) -> None:
        """Start the pass. Before the thread blocks, it runs pending unlocks and flushes."""
        parameters = self._parameters
        stream = self._stream
        # Gathered weights must arrive before their memory is reused, even if the pass is skipped.
        for use in compute.weights:
            if not parameters.has_weights(use, binding.context.batch):
                stream.finish_launches()
            with self._wait_log.record_waits(WaitCause.WEIGHTS):
                parameters.wait_for_weights(use, binding.context.batch)
        call = self._build_call(binding, compute)
        for check in self._checks:
            launches = check.extend_launches(call, launches)
        rows = binding.context.batch.get_rows(compute.tokens)
        if rows.start == rows.stop:
            self._start_launches(launches)
            return
        locks = []
        try:
            for use in compute.accumulators:
                lock = parameters.locks[use.shard]
                if not lock.acquire(blocking=False):
                    stream.finish_launches()
                    lock.acquire()
                locks.append(lock)
                for item in (binding, *binding.merged):
                    coverage = item.micro_batch.coverage.get_coverage(compute.tokens)
                    parameters.add_coverage(use, coverage, compute.work.term_count)
            self._start_launches(launches)
        finally:
            for lock in locks:
                stream.add_callback(lock.release)
        if binding.inspector:
            self._inspect_pass(binding.inspector, binding, compute)

    def _inspect_pass(self, inspector: PassInspector, binding: Binding, compute: Compute) -> None:
        binding.context.headroom_mask |= self._stream.pop_result()
        reads, _, writes, _ = self._get_pass_arrays(binding, compute)
        inspector.check_pass(binding.context, compute.work, compute.tokens, reads, writes)

    def _start_launches(self, launches: list[Launch]) -> None:
        for launch in launches:
            self._stream.start_launch(launch)

    def _get_task_matrix(self, binding: Binding, view: View) -> Matrix:
        """Return the part of the template's `view` that belongs to the task's token slice."""
        matrix = self._get_matrix(binding, binding.micro_batch.tokens, view)
        return matrix[_get_stored_task_rows(binding, view)]

    def _get_matrix(self, binding: Binding, batch: MicroBatch, view: View) -> Matrix:
        buffer, (row_start, row_stop, column_start, column_stop) = view
        first_row, _, first_column, last_column = buffer.region
        origin, start, stop = (
            batch.get_stored_row(batch.get_row(row), buffer.encoding)
            for row in (first_row, row_start, row_stop)
        )
        shape = (stop - origin, last_column - first_column)
        offset = binding.offsets[buffer.pool] + buffer.offset
        columns = slice(column_start - first_column, column_stop - first_column)
        matrix = self._arena.get_array(offset, shape, buffer.encoding.dtype)
        return matrix[start - origin :, columns]


def _can_merge(instruction: Instruction) -> bool:
    """Return whether several micro-batches, which share one workspace, can run it as one."""
    if any(buffer.pool == Pool.SCRATCH for buffer in list_buffers(instruction)):
        return False
    if type(instruction) is not Compute:
        return type(instruction) is Flush
    has_all_rows = len(instruction.tokens) == instruction.shard.batch_tokens
    return has_all_rows and instruction.work.run_merged is not None


def _get_task_rows(binding: Binding, view: View) -> slice:
    """Return the actual rows of `view` that belong to the task."""
    rows = binding.micro_batch.tokens.get_rows(range(view.region.row_start, view.region.row_stop))
    if (task_rows := binding.program.rows) is None:
        return rows
    return slice(
        *(min(max(row, rows.start), rows.stop) for row in (task_rows.start, task_rows.stop))
    )


def _get_stored_task_rows(binding: Binding, view: View) -> slice:
    """Return the task's rows of the matrix of `view`."""
    batch = binding.micro_batch.tokens
    rows = _get_task_rows(binding, view)
    origin, start, stop = (
        batch.get_stored_row(row, view.buffer.encoding)
        for row in (batch.get_row(view.region.row_start), rows.start, rows.stop)
    )
    return slice(start - origin, stop - origin)
