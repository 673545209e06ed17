"""Runs a node's tasks of one batch, in the order that its dispatcher chooses."""

import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from soapstone.graph.batch import MicroBatch, PassContext, PassResults
from soapstone.kernels.peak import measure_fma_peak
from soapstone.models.non_finite import PassInspector
from soapstone.program.instructions import ParameterUse, Pool
from soapstone.runtime.all_reduce import AllReduce
from soapstone.runtime.assignment import Assignment
from soapstone.runtime.batches import Batch
from soapstone.runtime.dispatcher import Dispatch, Dispatcher
from soapstone.runtime.interpreter import Binding, Interpreter, Predicate
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.parameters import Parameters
from soapstone.runtime.slots import Slot
from soapstone.runtime.wait_log import WaitLog
from soapstone.spec.plan import Phase, Task
from soapstone.spec.waits import WaitCause

MAX_TIMING_COUNT = 4096
"""Further tasks of a batch are added to the last timing of their stage and phase."""

_PROBE_SECONDS = 0.02


class TaskTiming(NamedTuple):
    """When a task ran, in monotonic seconds, and how much of that time it waited for other nodes.

    A task that was suspended for another one has several timings. It completed `phase_count`
    phases, which are `fill` times the phase of a full micro-batch of samples of mean length.
    `cpu_seconds` is the CPU time of the executor thread.
    """

    task: Task
    start_time: float
    stop_time: float
    wait_seconds: float
    fill: float
    cpu_seconds: float
    phase_count: float = 1.0

    @property
    def busy_seconds(self) -> float:
        """The time in which the task computed."""
        return self.stop_time - self.start_time - self.wait_seconds


class PassSettings(NamedTuple):
    """The factory of a batch's contexts, and the inspector of its passes."""

    create_context: Callable[[MicroBatch], PassContext]
    inspector: PassInspector | None


@dataclass(eq=False)
class _Run:
    """Tasks that have started, and have taken `seconds` so far."""

    dispatch: Dispatch
    bindings: list[Binding]
    instructions: Iterator[Predicate | None]
    seconds: float = 0.0


class _Clocks(NamedTuple):
    """The executor's clocks at one moment."""

    monotonic_seconds: float
    wait_seconds: float
    cpu_seconds: float


class Executor:
    """Runs one task at a time. A task that waits for another rank yields to other tasks."""

    def __init__(
        self,
        dispatcher: Dispatcher,
        interpreter: Interpreter,
        parameters: Parameters,
        monitor: Monitor,
        all_reduce: AllReduce,
        wait_log: WaitLog,
    ) -> None:
        self._dispatcher = dispatcher
        self._interpreter = interpreter
        self._parameters = parameters
        self._monitor = monitor
        self._all_reduce = all_reduce
        self._wait_log = wait_log
        self._batch_count = 0
        self._suspended: dict[_Run, Predicate] = {}
        self._unrequested_rows: set[int] = set()
        self._grant_counts = Counter[int]()  # Of the unfinished slots, by micro-batch.
        self.completed_fraction = 0.0
        self.timings: list[TaskTiming] = []

    def run_batch(
        self, assignment: Assignment, batch: Batch, settings: PassSettings
    ) -> PassResults:
        """Run the node's part of `batch`, and return the results of its passes."""
        self._open_batch(assignment, batch, settings)
        results = PassResults()
        previous = None
        while run := self._wait_for_run(batch, settings):
            start = self._read_clocks()
            is_finished = self._continue_run(run, batch)
            self._record_timing(run, start, is_finished, is_continued=run is previous)
            previous = run
            if is_finished:
                self._finish_run(run, batch)
                for binding in run.bindings:
                    results.add_results(binding.context)
        self.completed_fraction = 1.0
        if assignment.training:
            self._dispatcher.speed.finish_step(_probe_speed)
        return results

    def _open_batch(self, assignment: Assignment, batch: Batch, settings: PassSettings) -> None:
        self._batch_count += 1
        self._unrequested_rows.clear()
        self._work_share = assignment.work_share
        self.completed_fraction = 0.0
        self.timings = []
        self._last_timing_indices: dict[tuple[int, Phase], int] = {}
        if assignment.training:
            self._dispatcher.speed.start_step(_probe_speed)
            # An open stage counts as one more micro-batch, whose flushes run when it is closed.
            flushes = (program.resident_flushes for program in assignment.programs)
            self._parameters.expect_flushes(sum(flushes, Counter[ParameterUse]()))
        # An inspector reports the first pass with a non-finite value in any row.
        allows_slices = assignment.training and not settings.inspector
        with self._monitor.lock:
            self._dispatcher.open_batch(assignment, batch.row_counts, allows_slices)

    def _wait_for_run(self, batch: Batch, settings: PassSettings) -> _Run | None:
        """Return the tasks to resume or start, or None at the end of the batch."""
        dispatcher = self._dispatcher
        while True:
            self._apply_decisions(batch)
            with self._monitor.lock:
                self._monitor.raise_failure()
                if dispatcher.decisions:
                    continue
                if run := self._find_resumable_run():
                    del self._suspended[run]
                    return run
                if dispatch := dispatcher.start_tasks():
                    break
                if dispatcher.is_finished:
                    return None
                if not self._parameters.can_pack_weights():
                    self._wait_for_event()
                    continue
            self._parameters.pack_next_weights()
        workspace_offset = dispatch.group.workspace_offsets[dispatch.workspace]
        bindings = [self._bind_task(s, workspace_offset, batch, settings) for s in dispatch.slots]
        return _Run(dispatch, bindings, self._interpreter.run_tasks(bindings))

    def _find_resumable_run(self) -> _Run | None:
        return next((run for run, can_resume in self._suspended.items() if can_resume()), None)

    def _get_wait_cause(self) -> WaitCause:
        return WaitCause.PARTNER_RANK if self._suspended else self._dispatcher.get_wait_cause()

    def _wait_for_event(self) -> None:
        dispatcher = self._dispatcher

        def get_state() -> tuple[int, bool, bool, _Run | None]:
            is_receiving = dispatcher.transfers.is_receiving
            can_pack = self._parameters.can_pack_weights()
            return dispatcher.event_count, is_receiving, can_pack, self._find_resumable_run()

        state = get_state()
        earlier_seconds = self._monitor.wait_seconds
        with self._wait_log.record_waits(self._get_wait_cause()):
            self._monitor.wait_until(lambda: get_state() != state)
        for run in self._suspended:  # A replica is as slow as its slowest rank.
            run.seconds += (self._monitor.wait_seconds - earlier_seconds) / len(self._suspended)

    def _apply_decisions(self, batch: Batch) -> None:
        """Prepare for granted micro-batches, and flush the accumulators that have become final."""
        parameters = self._parameters
        while self._dispatcher.decisions:
            program, micro_batch = self._dispatcher.decisions.popleft()
            if micro_batch is None:
                for use in program.resident_flushes.elements():
                    parameters.flush_accumulator(use)
            else:
                parameters.add_flushes(program.resident_flushes)
                self._grant_counts[micro_batch] += 1
                self._unrequested_rows.add(micro_batch)
        for micro_batch in list(self._unrequested_rows):
            if (future := batch.request_micro_batch(micro_batch)).done():
                self._unrequested_rows.remove(micro_batch)
                parameters.request_rows(future.result().tokens)

    def _bind_task(
        self, slot: Slot, workspace_offset: int, batch: Batch, settings: PassSettings
    ) -> Binding:
        if not (future := batch.request_micro_batch(slot.micro_batch)).done():
            with self._wait_log.record_block(WaitCause.SAMPLES):
                future.result()
        micro_batch = future.result()
        program = slot.tasks[0]
        tokens = micro_batch.tokens.cut_blocks(program.rows) if program.rows else micro_batch.tokens
        offsets = slot.offsets | {Pool.SCRATCH: workspace_offset}
        context = settings.create_context(tokens)
        return Binding(
            self._batch_count, slot, program, offsets, micro_batch, context, settings.inspector
        )

    def _continue_run(self, run: _Run, batch: Batch) -> bool:
        """Run instructions until `run` is suspended or has finished. Return whether the latter."""
        for can_resume in run.instructions:
            self._monitor.progress_count += 1
            if can_resume:
                self._suspended[run] = can_resume
                return False
            if self._dispatcher.decisions or self._unrequested_rows:
                self._apply_decisions(batch)
        return True

    def _finish_run(self, run: _Run, batch: Batch) -> None:
        for slot in run.dispatch.slots:
            self._grant_counts[slot.micro_batch] -= len(slot.tasks) == 1
            if not self._grant_counts[slot.micro_batch]:
                del self._grant_counts[slot.micro_batch]
                self._unrequested_rows.discard(slot.micro_batch)
                batch.release_micro_batch(slot.micro_batch)
        full_work = sum(binding.program.work for binding in run.bindings)
        self.completed_fraction += full_work / (self._work_share * len(batch.row_counts))
        work = sum(binding.program.work * binding.micro_batch.fill for binding in run.bindings)
        with self._monitor.lock:
            if not self._all_reduce.has_overflow:
                self._dispatcher.speed.add_task(run.seconds, work)
            self._dispatcher.finish_tasks(run.dispatch)

    def _read_clocks(self) -> _Clocks:
        return _Clocks(time.monotonic(), self._monitor.wait_seconds, time.thread_time())

    def _record_timing(
        self, run: _Run, start: _Clocks, is_finished: bool, is_continued: bool
    ) -> None:
        stop = self._read_clocks()
        fill = sum(b.program.phase_fraction * b.micro_batch.fill for b in run.bindings)
        timing = TaskTiming(
            run.bindings[0].program.task,
            start.monotonic_seconds,
            stop.monotonic_seconds,
            stop.wait_seconds - start.wait_seconds,
            fill if is_finished else 0.0,
            stop.cpu_seconds - start.cpu_seconds,
            sum(b.program.phase_fraction for b in run.bindings) if is_finished else 0.0,
        )
        run.seconds += timing.busy_seconds
        if not run.bindings[0].slot.program.is_resident:  # Each micro-batch has these waits.
            run.seconds += timing.wait_seconds
        key = (timing.task.stage, timing.task.phase)
        is_full = len(self.timings) >= MAX_TIMING_COUNT
        if is_continued or (is_full and key in self._last_timing_indices):
            index = self._last_timing_indices[key]
            earlier = self.timings[index]
            pause_seconds = timing.start_time - earlier.stop_time
            self.timings[index] = timing._replace(
                start_time=earlier.start_time,
                wait_seconds=earlier.wait_seconds + pause_seconds + timing.wait_seconds,
                phase_count=earlier.phase_count + timing.phase_count,
                fill=earlier.fill + timing.fill,
                cpu_seconds=earlier.cpu_seconds + timing.cpu_seconds,
            )
        else:
            self._last_timing_indices[key] = len(self.timings)
            self.timings.append(timing)


def _probe_speed() -> float:
    return measure_fma_peak(_PROBE_SECONDS)
