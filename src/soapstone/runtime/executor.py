"""The interpreter of a node's program."""

import time
from collections import Counter
from contextlib import ExitStack
from typing import NamedTuple

import numpy as np

from soapstone.graph.batch import PassContext, get_block_limit
from soapstone.graph.operator import Matrix
from soapstone.kernels.combine import combine_tree
from soapstone.program.instructions import (
    Clear,
    Combine,
    Compute,
    Flush,
    Gather,
    Instruction,
    Receive,
    Send,
    View,
    Wait,
    WaitFlush,
)
from soapstone.program.node_program import Action, ActionKind, NodeProgram, Program
from soapstone.runtime.arena import Arena
from soapstone.runtime.batches import Batch
from soapstone.runtime.channels import Channels
from soapstone.runtime.coverage import BatchCoverage
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.parameters import Parameters
from soapstone.spec.plan import Task


class TaskTiming(NamedTuple):
    """When a task ran, in Unix seconds, and how much of that time it waited for other nodes.

    `fill` is the work of its micro-batch relative to a full one of samples of mean length.
    """

    task: Task
    start_time: float
    stop_time: float
    wait_seconds: float
    fill: float


class _Binding(NamedTuple):
    """An action in one run of the schedule, with its micro-batch."""

    run: int
    action: Action
    context: PassContext
    coverage: BatchCoverage
    fill: float


class Executor:
    """Runs instructions one at a time. Kernels use the thread pool; transfers are asynchronous."""

    def __init__(
        self, seed: int, arena: Arena, parameters: Parameters, channels: Channels, monitor: Monitor
    ) -> None:
        self._seed, self._arena, self._parameters = seed, arena, parameters
        self._channels, self._monitor = channels, monitor
        self._run_count = 0
        self.completed_fraction = 0.0
        self.timings: list[TaskTiming] = []

    def run_batch(
        self, program: Program, node_program: NodeProgram, batch: Batch
    ) -> tuple[int, bool]:
        """Run the node's part of `batch`. Return its fixed-point loss and whether it overflowed."""
        bindings, contexts = self._bind_actions(node_program, batch, program.lowering.training)
        work = [(binding, binding.action.list_instructions()) for binding in bindings]
        if program.lowering.training:
            flushes = (i for _, instructions in work for i in instructions if type(i) is Flush)
            self._parameters.expect_flushes(Counter(f.use for f in flushes if not f.use.buffer))
        self.completed_fraction, self.timings = 0.0, []
        increment = 1 / max(1, sum(len(instructions) for _, instructions in work))
        for binding, instructions in work:
            start_time, earlier_wait_seconds = time.time(), self._monitor.wait_seconds
            for instruction in instructions:
                self._execute(program, binding, instruction)
                self._monitor.progress_count += 1
                self.completed_fraction += increment
            if binding.action.kind == ActionKind.RUN:
                waited = self._monitor.wait_seconds - earlier_wait_seconds
                self.timings.append(
                    TaskTiming(binding.action.task, start_time, time.time(), waited, binding.fill)
                )
        return sum(c.loss_sum for c in contexts), any(c.overflow for c in contexts)

    def _bind_actions(
        self, node_program: NodeProgram, batch: Batch, training: bool
    ) -> tuple[list[_Binding], list[PassContext]]:
        """Repeat the actions for each run of the schedule, without those of empty micro-batches."""
        bindings: list[_Binding] = []
        contexts: list[PassContext] = []
        limit = get_block_limit(batch.coverage.block_count)
        for micro_batches in batch.runs:
            self._run_count += 1
            bound = {
                number: (
                    PassContext(tokens, self._seed, training, limit),
                    BatchCoverage(tokens),
                    fill,
                )
                for number, (tokens, fill) in micro_batches.items()
            }
            contexts += [context for context, _, _ in bound.values()]
            bindings += [
                _Binding(self._run_count, action, *bound[action.task.micro_batch])
                for action in node_program.actions
                if action.task.micro_batch in bound
            ]
        return bindings, contexts

    def _execute(self, program: Program, binding: _Binding, instruction: Instruction) -> None:
        channels, micro_batch = self._channels, binding.action.task.micro_batch
        match instruction:
            case Compute():
                self._compute(binding, instruction)
            case Combine():
                output = self._get_matrix(binding, instruction.output)
                sources = [self._get_matrix(binding, view) for view in instruction.sources]
                combine_tree(output, sources, instruction.merge_counts, instruction.reduction)
            case Send() | Receive():
                post = channels.post_send if type(instruction) is Send else channels.post_receive
                key = (binding.run, micro_batch, instruction.channel)
                peer = program.get_node(instruction.peer, micro_batch)
                post(key, peer, self._get_matrix(binding, instruction.view))
            case Wait(transfer):
                wait = (
                    channels.wait_for_send if type(transfer) is Send else channels.wait_for_receive
                )
                wait((binding.run, micro_batch, transfer.channel))
            case Gather(use):
                self._parameters.gather_weights(use)
            case Clear(use):
                self._parameters.get_accumulator(use).fill(0)
            case Flush(use):
                self._parameters.flush_accumulator(use)
            case WaitFlush(use):
                self._parameters.wait_for_flush(use)

    def _compute(self, binding: _Binding, compute: Compute) -> None:
        parameters = self._parameters
        # Gathered weights must arrive before their memory is reused, even if the pass is skipped.
        weights = [parameters.get_weights(use) for use in compute.weights]
        rows = binding.context.batch.get_rows(compute.tokens)
        if rows.start == rows.stop:
            return
        reads = [self._get_matrix(binding, view) for view in compute.reads]
        writes = [self._get_matrix(binding, view) for view in compute.writes]
        if not compute.accumulators:
            compute.work.run(binding.context, *reads, *weights, *writes)
            return
        accumulators = [parameters.get_accumulator(use) for use in compute.accumulators]
        with ExitStack() as locks:
            for use in compute.accumulators:
                locks.enter_context(parameters.locks[use.shard])
                parameters.add_coverage(use, binding.coverage.get_coverage(compute.tokens))
            compute.work.run(binding.context, *reads, *weights, *writes, *accumulators)

    def _get_matrix(self, binding: _Binding, view: View) -> Matrix:
        buffer, (row_start, row_stop, column_start, column_stop) = view
        get_row, (first_row, _, first_column, last_column) = (
            binding.context.batch.get_row,
            buffer.region,
        )
        base, origin = binding.action.offsets[buffer.pool] + buffer.offset, get_row(first_row)
        shape = (get_row(row_stop) - origin, last_column - first_column)
        columns = slice(column_start - first_column, column_stop - first_column)
        return self._arena.get_array(base, shape, np.float32)[
            get_row(row_start) - origin :, columns
        ]
