"""Runs the instructions of a piece on the micro-batches in some slots."""

import functools
import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

from soapstone.failpoints import has_failpoint, reach_failpoint
from soapstone.graph.batch import PassContext
from soapstone.graph.operator import Matrix
from soapstone.kernels.checksums import track_accumulators
from soapstone.kernels.rowwise.combine import combine_tree
from soapstone.kernels.threadpool.launch_stream import LaunchStream
from soapstone.kernels.threadpool.pool import Launch, get_thread_count
from soapstone.models.non_finite import PassInspector
from soapstone.program.instructions import (
    Clear,
    Combine,
    Compute,
    Flush,
    Gather,
    Instruction,
    ParameterUse,
    Piece,
    Receive,
    Send,
    View,
    Wait,
    WaitFlush,
)
from soapstone.runtime.all_reduce import AllReduce
from soapstone.runtime.arena import Arena
from soapstone.runtime.channels import Channels
from soapstone.runtime.coverage import BatchCoverage
from soapstone.runtime.integrity.activations import Launches, SlotChecksums, record_checked_launches
from soapstone.runtime.integrity.check import IntegrityCheck, PassArrays, PassCall
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.parameters import Parameters
from soapstone.runtime.slot_table import Slot, SlotTable
from soapstone.runtime.step_ledger import OpenUnit

_RECORDED_INSTRUCTIONS = 256
_MIN_OVERLAP_THREADS = 4


class Binding(NamedTuple):
    """A slot with its micro-batch, and with the `offsets` of its pools and of a lane's scratch."""

    slot: Slot
    offsets: list[int]
    context: PassContext
    coverage: BatchCoverage
    inspector: PassInspector | None
    checksums: SlotChecksums
    unit: OpenUnit


Condition = Callable[[], bool] | None

_Call = tuple[Sequence[Binding], Instruction]
"""An instruction on one micro-batch, or a pass with `run_many` on several."""


class Interpreter:
    """Runs instructions one at a time. Kernels use the thread pool; transfers are asynchronous.

    Once any node has seen an overflow, the batch's results are useless, so its remaining kernels
    are skipped. Transfers and flushes still run, which leaves the exchanges ready for a repeat.

    A repeated unit runs only the passes that write activations, and discards their sums.
    """

    def __init__(
        self,
        channels: Channels,
        arena: Arena,
        parameters: Parameters,
        monitor: Monitor,
        all_reduce: AllReduce,
        checks: Sequence[IntegrityCheck],
    ) -> None:
        self._channels = channels
        self._arena = arena
        self._parameters = parameters
        self._monitor = monitor
        self._all_reduce = all_reduce
        self._checks = checks
        self.stream = LaunchStream()
        self.instruction_count = 0

    def start_batch(self, slots: SlotTable) -> None:
        """Use `slots` from now on."""
        self._slots = slots
        self.instruction_count = 0

    def run_piece(
        self, bindings: Sequence[Binding], piece: Piece, should_pause: Callable[[], bool]
    ) -> Iterator[Condition]:
        """Run `piece` on each of `bindings`. For each wait for a rank, yield a test of its end.

        Before a pass, yield None if it `should_pause`. Launches may outlast the last instruction,
        so the caller finishes `stream`.
        """
        for call, launches in self._record_kernels(_list_calls(bindings, piece)):
            (binding, *_), instruction = call
            if type(instruction) not in (Compute, Combine, Flush):
                self.stream.finish_launches()
            if type(instruction) is Wait:
                has_ended = functools.partial(self._has_ended, binding.slot, instruction.transfer)
                if not has_ended():
                    yield has_ended
            elif type(instruction) is Compute and should_pause():
                yield None
            self._execute(*call, launches)
            self._monitor.progress_count += 1
            self.instruction_count += len(call[0])

    def _has_ended(self, slot: Slot, transfer: Send | Receive) -> bool:
        key = self._slots.get_channel_key(slot, transfer)
        if type(transfer) is Send:
            return not self._channels.is_sending(key)
        return not self._channels.is_receiving(key)

    def _record_kernels(self, calls: Iterator[_Call]) -> Iterator[tuple[_Call, Launches]]:
        """Yield each call with its kernel launches, which are recorded many at a time.

        Python is several times slower right after a kernel, which has emptied the caches. With
        several threads it is still better to record each instruction during the previous one.
        """
        size = _RECORDED_INSTRUCTIONS if get_thread_count() < _MIN_OVERLAP_THREADS else 1
        while window := list(itertools.islice(calls, size)):
            yield from [(call, self._record_instruction(*call)) for call in window]

    def _record_instruction(
        self, bindings: Sequence[Binding], instruction: Instruction
    ) -> Launches:
        if not isinstance(instruction, Compute | Combine):
            return Launches([], [], [])
        binding = bindings[0]
        checksums = [item.checksums for item in bindings]
        record = functools.partial(record_checked_launches, instruction, checksums)
        if self._all_reduce.has_overflow or not _has_effect(binding, instruction):
            return record([[]] * len(bindings), None)
        if isinstance(instruction, Combine):
            sources = [self._get_matrix(binding, view) for view in instruction.sources]
            output = self._get_matrix(binding, instruction.output)
            arguments = output, sources, instruction.merge_counts, instruction.reduction
            return record([[*sources, output]], functools.partial(combine_tree, *arguments))
        arrays = [self._get_pass_arrays(item, instruction) for item in bindings]
        call_pass = functools.partial(self._call_pass, bindings, instruction, arrays)
        return record([[*item.reads, *item.writes] for item in arrays], call_pass)

    def _call_pass(
        self, bindings: Sequence[Binding], compute: Compute, arrays: Sequence[PassArrays]
    ) -> None:
        get_checksum = self._parameters.accumulator_check.get_kernel_checksum
        checksums = [get_checksum(use.shard.parameter) for use in compute.accumulators]
        accumulators = arrays[0].accumulators
        tracked = list(zip(accumulators, checksums, strict=True))
        with track_accumulators([] if bindings[0].unit.is_repeated else tracked):
            if compute.work.run_many:
                calls = [(b.context, *item.reads) for b, item in zip(bindings, arrays, strict=True)]
                compute.work.run_many(calls, *accumulators)
            else:
                compute.work.run(bindings[0].context, *itertools.chain(*arrays[0]))

    def _get_pass_arrays(self, binding: Binding, compute: Compute) -> PassArrays:
        get_accumulator = self._parameters.get_accumulator
        if binding.unit.is_repeated:
            get_accumulator = self._parameters.get_discarded_accumulator
        return PassArrays(
            [self._get_matrix(binding, view) for view in compute.reads],
            list(map(self._parameters.get_weights, compute.weights)),
            [self._get_matrix(binding, view) for view in compute.writes],
            list(map(get_accumulator, compute.accumulators)),
        )

    def _execute(
        self, bindings: Sequence[Binding], instruction: Instruction, launches: Launches
    ) -> None:
        binding = bindings[0]
        slot = binding.slot
        match instruction:
            case Compute():
                self._compute(bindings, instruction, launches)
            case Combine():
                self._start_launches(itertools.chain(*launches))
            case Send(_, view):
                checksum = binding.checksums.compute_sent_checksum(instruction)
                binding.unit.transfer_balance += checksum
                matrix = self._get_matrix(binding, view)
                reach_failpoint("activation.sending", arrays=[matrix] if matrix.size else [])
                with self._monitor.lock:
                    self._slots.post_send(slot, instruction, matrix, checksum)
            case Receive(_, view, peer):
                key = self._slots.get_channel_key(slot, instruction)
                target = self._get_matrix(binding, view)
                with self._monitor.lock:
                    self._channels.post_receive(key, slot.nodes[peer.rank], target)
            case Wait(Receive() as receive, index):
                checksum = self._channels.pop_checksum(self._slots.get_channel_key(slot, receive))
                binding.unit.transfer_balance -= checksum
                if index is not None:
                    binding.checksums.add_received_checksum(index, checksum)
            case Gather(use):
                self._parameters.gather_weights(use)
            case Clear(use):
                self._parameters.get_accumulator(use).fill(0)
            case Flush(use):
                self._flush_accumulator(use)
            case WaitFlush(use):
                self._parameters.wait_for_flush(use)

    def _flush_accumulator(self, use: ParameterUse) -> None:
        """Send `use` after the launches so far, unless it is resident and needed again."""
        with self._monitor.lock:  # The stage may have closed during this piece.
            uses = self._slots.flushes.pop_final_uses()
            if use.buffer or self._slots.flushes.release_use(use):
                uses.append(use)
        for final_use in uses:
            self.stream.add_callback(functools.partial(self._parameters.start_flush, final_use))

    def _compute(self, bindings: Sequence[Binding], compute: Compute, recorded: Launches) -> None:
        """Start the pass. Before the thread blocks, it runs pending unlocks and flushes."""
        parameters = self._parameters
        stream = self.stream
        binding = bindings[0]
        parameters.request_rows(compute, binding.context)
        # Gathered weights must arrive before their memory is reused, even if the pass is skipped.
        for use in compute.weights:
            if not parameters.has_weights(use):
                stream.finish_launches()
            parameters.wait_for_weights(use)
        if compute.accumulators:
            parameters.start_adding(item.unit for item in bindings)
        call, *joint_calls = (
            PassCall(compute, item.context, functools.partial(self._get_pass_arrays, item, compute))
            for item in bindings
        )
        call = call._replace(joint_calls=joint_calls)
        launches = recorded.kernels
        for check in self._checks:
            launches = check.extend_launches(call, launches)
        launches = [*recorded.before, *launches, *recorded.after]
        if recorded.kernels and has_failpoint("pass.starting"):
            stream.finish_launches()
            reach_failpoint(
                "pass.starting", arrays=call.get_arrays().reads, phase=compute.work.phase
            )
        if binding.unit.is_repeated or not _has_rows(binding, compute):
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
                for item in bindings:
                    coverage = item.coverage.get_coverage(compute.tokens)
                    parameters.add_coverage(use, coverage, compute.work.term_count)
            self._start_launches(launches)
        finally:
            for lock in locks:
                stream.add_callback(lock.release)
        if binding.inspector:
            self._inspect_pass(binding.inspector, binding, compute)

    def _inspect_pass(self, inspector: PassInspector, binding: Binding, compute: Compute) -> None:
        binding.context.headroom_mask |= self.stream.pop_result()
        reads, _, writes, _ = self._get_pass_arrays(binding, compute)
        inspector.check_pass(binding.context, compute.work, compute.tokens, reads, writes)

    def _start_launches(self, launches: Iterable[Launch]) -> None:
        for launch in launches:
            self.stream.start_launch(launch)

    def _get_matrix(self, binding: Binding, view: View) -> Matrix:
        buffer, (row_start, row_stop, column_start, column_stop) = view
        get_row = binding.context.batch.get_row
        first_row, _, first_column, last_column = buffer.region
        base = binding.offsets[buffer.pool] + buffer.offset
        origin = get_row(first_row)
        shape = (get_row(row_stop) - origin, last_column - first_column)
        columns = slice(column_start - first_column, column_stop - first_column)
        matrix = self._arena.get_array(base, shape, buffer.encoding.dtype)
        return matrix[get_row(row_start) - origin :, columns]


def _list_calls(bindings: Sequence[Binding], piece: Piece) -> Iterator[_Call]:
    """Yield the calls that run `piece` on all of `bindings`."""
    if len(bindings) == 1 or not piece.is_interleavable or bindings[0].inspector:
        yield from (((binding,), item) for binding in bindings for item in piece.instructions)
        return
    for item in piece.instructions:
        is_joint = type(item) is Compute and item.work.run_many
        if is_joint and all(_has_effect(binding, item) for binding in bindings):
            yield bindings, item
        else:
            yield from (((binding,), item) for binding in bindings)


def _has_effect(binding: Binding, instruction: Instruction) -> bool:
    """Return whether the kernels of `instruction` must run."""
    if binding.unit.is_repeated and type(instruction) is Compute and instruction.accumulators:
        changes_activations = instruction.writes or instruction.work.modifies_first_read
        return bool(changes_activations) and _has_rows(binding, instruction)
    return _has_rows(binding, instruction)


def _has_rows(binding: Binding, instruction: Instruction) -> bool:
    """Return whether `instruction` is anything but a pass without actual rows."""
    if type(instruction) is not Compute:
        return True
    rows = binding.context.batch.get_rows(instruction.tokens)
    return rows.start < rows.stop
