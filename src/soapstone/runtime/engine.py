"""One node's share of training: its program, its chunks and the optimizer step."""

import functools
import itertools
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from soapstone.data.schedule import SampleId, SampleSchedule
from soapstone.failpoints import reach_failpoint
from soapstone.graph.batch import (
    GradientGrid,
    MicroBatch,
    PassContext,
    PassResults,
    get_block_limit,
)
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS
from soapstone.kernels.threadpool.launch_stream import LaunchStream
from soapstone.models.build import build_graph
from soapstone.models.non_finite import PassInspector, build_update_error
from soapstone.optimizer import adamw
from soapstone.optimizer.grid import build_grid
from soapstone.optimizer.layer_norms import encode_square_sums
from soapstone.optimizer.scale import StepScale
from soapstone.optimizer.step import StepTotals, build_totals, run_step
from soapstone.program.arena_layout import ArenaLayout
from soapstone.program.exchange_routes import ExchangeRoutes
from soapstone.program.instructions import Template
from soapstone.program.lowering import lower_strategy
from soapstone.program.packing import get_attention_tokens
from soapstone.program.row_lookups import find_row_lookups
from soapstone.protocol.messages import StepWork
from soapstone.runtime.all_reduce import AllReduce
from soapstone.runtime.arena import Arena
from soapstone.runtime.assignment import Assignment
from soapstone.runtime.batches import Batch, BatchLoader
from soapstone.runtime.channels import Channels
from soapstone.runtime.dispatcher import Dispatcher
from soapstone.runtime.executor import Executor, PassSettings
from soapstone.runtime.import_exchange import ImportExchange
from soapstone.runtime.integrity.owned_chunks import OwnedChunkCheck
from soapstone.runtime.integrity.recomputation import RecomputationCheck
from soapstone.runtime.integrity.weight_copies import WeightCopyCheck
from soapstone.runtime.interpreter import Interpreter
from soapstone.runtime.mirror import Mirror, MirrorSender, Twins
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.parameters import Parameters
from soapstone.runtime.peers import Peers
from soapstone.runtime.reservation import Reservation
from soapstone.runtime.span_exchange import SpanExchange
from soapstone.runtime.wait_log import WaitLog
from soapstone.runtime.work_meter import WorkMeter
from soapstone.spec.job import Job
from soapstone.spec.metrics import StepMetrics, TargetCounts
from soapstone.spec.plan import Plan
from soapstone.spec.waits import WaitCause
from soapstone.transport.mesh import Mesh, MeshHandler


class StepHooks(NamedTuple):
    """Callbacks of `Engine.run_step`, which may block.

    Until `before_overwrite` returns, `gradients` stay as the last update used them, and until
    `before_update` returns, `states` do. `after_update` runs before the validation.
    """

    before_overwrite: Callable[[], object] = lambda: None
    before_update: Callable[[], object] = lambda: None
    after_update: Callable[[StepMetrics], object] = lambda metrics: None


class Engine:
    """Trains steps together with the plan's other nodes, and knows nothing of disks or commits.

    Fill `states` and `mirror.states`, and call `start`.
    Then all nodes call `run_step` for each step, for which the
    engine is the `StepBackend`. `work` describes the last step, and `overflow_count` is the number
    of computations of the current one that overflowed. `update` has the coefficients of the last
    update. Whoever stores `states` or `gradients` must verify them afterwards with `chunk_check`.
    """

    def __init__(
        self,
        job: Job,
        plan: Plan,
        node_index: int,
        create_mesh: Callable[[MeshHandler], Mesh],
        reservation: Reservation | None = None,
        twins: Twins | None = None,
    ) -> None:
        twin, mirrored = twins or Twins()
        self._job, self.graph, owners = job, build_graph(job), plan.list_owners()
        self._node_index = node_index
        self._micro_batch_count = plan.schedule.micro_batch_count
        self._lowerings = {
            training: lower_strategy(job, self.graph, plan.strategy, training)
            for training in ([True, False] if job.validation else [True])
        }
        self._assignments = {
            training: Assignment(self.graph, lowering, plan, node_index)
            for training, lowering in self._lowerings.items()
        }
        templates = self._assignments[True].memory.templates
        layout = ArenaLayout(
            self.graph,
            templates.values(),
            max(assignment.memory.size_bytes for assignment in self._assignments.values()),
            [chunk for chunk in self.graph.chunks if owners[chunk.number] == node_index],
            [chunk for chunk in self.graph.chunks if owners[chunk.number] == mirrored],
            HAS_BFLOAT16_PAIRS,
        )
        arena = Arena(layout.size_bytes, reservation)
        self.arena, monitor = arena, Monitor()
        self._monitor, self._peers = monitor, Peers(node_index, monitor)
        all_templates = itertools.chain(*self._lowerings[True].templates)
        row_lookups = {t: find_row_lookups(self.graph, [t]) for t in all_templates}
        routes = ExchangeRoutes(self._lowerings[True], row_lookups)
        self._parameters = Parameters(
            self.graph,
            owners,
            routes,
            arena,
            layout,
            self._peers,
            monitor,
            plan.has_limited_uplinks,
            find_row_lookups(self.graph, self._list_templates()),
        )
        self._all_reduce = AllReduce(self._peers, monitor, len(plan.nodes))
        self._create_checks(layout)
        self._wait_log = WaitLog(monitor)
        self._executor = self._create_executor(plan)
        attention_tokens = get_attention_tokens(job, self.graph)
        self._span_exchange = SpanExchange(self._peers, monitor, len(plan.nodes))
        self._awaits_batch = False
        self._loaders = {
            training: BatchLoader(
                job,
                training,
                plan.strategy.micro_batch_tokens,
                attention_tokens,
                self._span_exchange,
            )
            for training in self._lowerings
        }
        self._sample_schedule = SampleSchedule(job)
        self._reader = ThreadPoolExecutor(1, "sample-reader")
        self._batches: dict[int, Future[Batch | None]] = {}
        self.states = self._parameters.states
        self.gradients = self._parameters.gradients
        self.mirror = Mirror(self.graph, self._peers, monitor, mirrored, self._parameters)
        get_checksum = self.chunk_check.get_gradient_checksum
        self._mirror_sender = MirrorSender(
            self.graph, self._peers, monitor, twin, self.gradients, get_checksum
        )
        self.import_exchange = ImportExchange(self._peers, monitor, self.graph, owners, self.states)
        self._meter, self.work = WorkMeter(job, templates, len(plan.nodes)), StepWork()
        self._step_end_time: float | None = None
        self._hooks = StepHooks()
        self._gradient_exponent = 0
        self.overflow_count = 0
        self._peers.connect(create_mesh)

    @property
    def progress_count(self) -> int:
        """A counter that rises with every instruction and message."""
        return self._monitor.progress_count

    @property
    def is_waiting(self) -> bool:
        """Whether the executor is blocked on another node."""
        return self._monitor.is_waiting or (self._awaits_batch and self._span_exchange.is_waiting)

    @property
    def is_busy(self) -> bool:
        """Whether the node computes, or moves the weights of the current step."""
        is_mirroring = self._mirror_sender.is_sending or not self.mirror.is_updated()
        return not self.is_waiting or is_mirroring or self._parameters.exchange.has_transfers

    @property
    def step_fraction(self) -> float:
        """The fraction of the node's expected work in the current step that has run."""
        return min(1.0, self._executor.completed_fraction)

    def measure_partial_step(self) -> tuple[StepWork | None, float]:
        """Return the running step's work and seconds so far. Any thread may call this."""
        return self._meter.measure_partial_step(self._executor.timings)

    def start(self, step: int, gradient_exponent: int = 0) -> None:
        """Declare that `states` hold the update of `step`, which left `gradient_exponent`."""
        self._gradient_exponent = gradient_exponent
        self._reach_failpoint("engine.loaded", step)
        self.chunk_check.record_states()
        self.mirror.chunk_check.record_states()
        self._reach_failpoint("engine.started", step)
        self._publish_states(step)
        self._prepare_step_after(step)

    def run_step(self, step: int, hooks: StepHooks | None = None) -> StepMetrics:
        """Apply `step` to `states`, and return its metrics."""
        self._hooks = hooks or StepHooks()
        metrics = run_step(self._job, self, step, self._gradient_exponent)
        self._gradient_exponent = metrics.next_gradient_exponent
        self.overflow_count = 0
        return metrics

    def count_targets(self, step: int) -> TargetCounts:
        """Count the targets of `step`."""
        batch = self._get_batch(step)
        return TargetCounts() if batch is None else batch.targets

    def compute_gradients(self, step: int, scale: StepScale) -> StepTotals:
        """Leave the mean gradient of `step` in the owners' `gradients`. Only reads `states`."""
        if self._step_end_time is None:
            self._wait_log.pop_waits()
        start_time = self._step_end_time or time.monotonic()
        batch = self._get_batch(step)
        assert batch is not None
        self._prefetch_batch(step + 1)
        self._meter.start_step(start_time)
        row_codes = self._parameters.row_codes.by_parameter
        sizes = batch.coverage.block_count, batch.targets.unmasked
        grid = build_grid(self._job, step, row_codes, *sizes, scale.exponent)
        results = self._run_batch(step, scale, batch, training=True, grid=grid)
        self._reach_failpoint("engine.after_passes", step)
        with self._wait_log.record_block(WaitCause.COMMIT):
            self._hooks.before_overwrite()
            self._mirror_sender.wait_until_sent()
        with self._wait_log.record_waits(WaitCause.GRADIENT_EXCHANGE):
            # The backward pass completes the last chunks first.
            collector = self._parameters.collector
            sums = (
                (number, collector.wait_for_chunk(step, number, batch.coverage))
                for number in reversed(self.gradients)
            )
            sum_results = self.chunk_check.convert_gradients(
                sums, batch.targets.unmasked, scale.exponent, grid
            )
            collector.check_step_end()
            # Twins use the wait at the barrier, once it no longer depends on their own transfers.
            self._parameters.sender.wait_for_all_flushes()
        self.mirror.start_receiving()
        self._mirror_sender.start_sending()
        digits = encode_square_sums(self.graph, step, self.states, sum_results.chunk_square_sums)
        own_totals = build_totals(batch.targets.unmasked, results, sum_results, digits)
        totals = self._sum_over_nodes(own_totals)
        self._step_end_time = time.monotonic()
        timings = self._executor.timings
        waits = self._wait_log.pop_waits()
        work = self._meter.measure_step(step, timings, waits, start_time, self._step_end_time)
        self.work = replace(
            work,
            recomputation_count=self.recomputation_check.pop_clean_count(),
            sent_bytes=self._peers.pop_sent_bytes(),
        )
        if totals.has_overflow:
            self._verify_weights(totals)
            self.overflow_count += 1
        return totals

    def apply_update(self, metrics: StepMetrics) -> None:
        """Run AdamW on `states`, and publish each chunk's weights as soon as it is updated."""
        if metrics.is_skipped:
            self._sum_over_nodes(StepTotals())  # No node still fetches the previous step's weights.
            self._step_end_time = None
            self.work = StepWork()
        with self._wait_log.record_block(WaitCause.COMMIT):
            self._hooks.before_update()
        self._reach_failpoint("engine.before_update", metrics.step)
        self._batches.pop(metrics.step, None)
        self._prepare_step_after(metrics.step)
        self._executor.completed_fraction = 0.0
        if metrics.is_skipped:
            self._publish_states(metrics.step)
        else:
            self._update_states(metrics)
        self._reach_failpoint("engine.after_update", metrics.step)
        self._hooks.after_update(metrics)

    def compute_validation_totals(self, step: int, scale: StepScale, part_index: int) -> StepTotals:
        """Return the totals of one part of `Job.validation` for the weights of `step`."""
        results = PassResults()
        target_tokens = 0
        for sample_ids in self._sample_schedule.iterate_validation_batches(part_index):
            batch = self._pack_batch(sample_ids, training=False)
            results.add_results(self._run_batch(step, scale, batch, training=False))
            target_tokens += batch.targets.unmasked
        totals = self._sum_over_nodes(build_totals(target_tokens, results))
        self._verify_weights(totals)
        return totals

    def close(self) -> None:
        """Close the mesh, and make blocked and later calls raise."""
        self._monitor.fail(ConnectionError("the engine is closed"))
        self._peers.close()
        self._parameters.close()
        self.mirror.close()
        self._reader.shutdown(wait=False)
        for loader in self._loaders.values():
            loader.close()

    def _list_templates(self) -> list[Template]:
        return [t for item in self._assignments.values() for t in item.memory.templates.values()]

    def _create_executor(self, plan: Plan) -> Executor:
        monitor = self._monitor
        dispatcher = Dispatcher(self._peers, monitor, self.arena, plan)
        interpreter = Interpreter(
            self.arena,
            self._parameters,
            Channels(self._peers, monitor),
            dispatcher.transfers,
            self._all_reduce,
            self._checks,
            self._wait_log,
        )
        return Executor(
            dispatcher, interpreter, self._parameters, monitor, self._all_reduce, self._wait_log
        )

    def _create_checks(self, layout: ArenaLayout) -> None:
        parameters = self._parameters
        scratch_memory = self.arena.get_array(
            layout.recomputation_buffer, (layout.recomputation_bytes,), np.uint8
        )
        self.recomputation_check = RecomputationCheck(self.graph, scratch_memory)
        self.chunk_check = OwnedChunkCheck(
            self.graph,
            parameters.states,
            parameters.gradients,
            parameters.accumulator_check,
            parameters.row_codes,
        )
        self._checks = (
            self.recomputation_check,
            WeightCopyCheck(self._list_templates(), parameters),
            parameters.accumulator_check,
            parameters.row_codes,
        )

    def _verify_weights(self, totals: StepTotals) -> None:
        """Verify the owned weights behind `totals` that take effect before AdamW next does so."""
        self.chunk_check.verify_weights()
        self.mirror.chunk_check.verify_weights()
        if totals.has_overflow:
            self._all_reduce.sum_integers([])  # No node acts on an overflow from a flipped bit.

    def _reach_failpoint(self, name: str, step: int) -> None:
        reach_failpoint(name, memory=self._parameters.memory, step=step, node=self._node_index)

    def _publish_states(self, step: int) -> None:
        self._parameters.publish_chunks(step, len(self.graph.chunks))
        self.mirror.publish_chunks(step)

    def _update_states(self, metrics: StepMetrics) -> None:
        # Each computation of the update has its own coefficients, which checks those too.
        if self.mirror.states:
            self.mirror.start_update(metrics.step, adamw.build_update(self._job, metrics))
        self.chunk_check.compute_expected_update(adamw.build_update(self._job, metrics))
        self.update = adamw.build_update(self._job, metrics)
        stream = LaunchStream()
        publish_chunks = self._parameters.publish_chunks
        for number in self.states:
            with stream.capture_launches():
                self.chunk_check.update_chunk(number, self.update)
            stream.add_callback(functools.partial(publish_chunks, metrics.step, number))
            self._monitor.progress_count += 1
        has_non_finite_value = stream.pop_result()
        self.chunk_check.finish_update(self.update)
        if has_non_finite_value:
            number = next(number for number, state in self.states.items() if not state.is_finite())
            raise build_update_error(self._job, metrics, self.graph.chunks[number].parameter)

    def _run_batch(
        self,
        step: int,
        scale: StepScale,
        batch: Batch,
        training: bool,
        grid: GradientGrid | None = None,
    ) -> PassResults:
        self._reach_failpoint("engine.before_passes" if training else "engine.validating", step)
        block_limit = get_block_limit(batch.coverage.block_count, self.graph.max_use_count)

        def create_context(tokens: MicroBatch) -> PassContext:
            context = PassContext(tokens, self._job.seed, training, block_limit, scale.factor, grid)
            context.target_fraction = batch.targets.unmasked_fraction
            return context

        inspector = PassInspector(self._job, step, scale) if scale.is_inspected else None
        settings = PassSettings(create_context, inspector)
        return self._executor.run_batch(self._assignments[training], batch, settings)

    def _sum_over_nodes(self, totals: StepTotals) -> StepTotals:
        """Return the sum of all nodes' `totals`. This is the step's barrier."""
        with self._wait_log.record_waits(WaitCause.BARRIER):
            self._parameters.wait_for_transfers()
            self._monitor.wait_until(self.mirror.is_updated)
        for check in self._checks:
            check.verify_batch()
        if self._node_index:  # Each node has counted the targets of all nodes.
            totals = totals._replace(target_tokens=0)
        with self._wait_log.record_waits(WaitCause.BARRIER):
            return StepTotals(*self._all_reduce.sum_integers(totals))

    def _prepare_step_after(self, step: int) -> None:
        self._prefetch_batch(step + 1)
        if step < self._job.last_step or self._job.is_validation_step(step):
            self._parameters.fetch_resident_weights(step)

    def _get_batch(self, step: int) -> Batch | None:
        self._prefetch_batch(step)
        with self._wait_log.record_block(WaitCause.SAMPLES):
            self._awaits_batch = True
            batch = self._batches[step].result()
            self._awaits_batch = False
        return batch

    def _prefetch_batch(self, step: int) -> None:
        job = self._job
        if step <= job.last_step and step not in self._batches and step not in job.skip_steps:
            self._batches[step] = self._reader.submit(self._load_batch, step)

    def _load_batch(self, step: int) -> Batch | None:
        if sample_ids := self._sample_schedule.get_step(step):
            return self._pack_batch(sample_ids, training=True)
        return None

    def _pack_batch(self, sample_ids: Sequence[SampleId], training: bool) -> Batch:
        prefetch = self._assignments[training].prefetches_samples
        return self._loaders[training].load_batch(sample_ids, self._micro_batch_count, prefetch)
