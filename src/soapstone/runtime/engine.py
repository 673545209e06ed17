"""One node's share of training: its program, its exchanges and the optimizer step."""

import dataclasses
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from soapstone.data.schedule import SampleSchedule
from soapstone.failpoints import reach_failpoint
from soapstone.graph.batch import PassResults, get_block_limit
from soapstone.graph.grid import GradientGrid
from soapstone.kernels.workspace import use_workspace
from soapstone.models.build import build_graph
from soapstone.models.non_finite import PassInspector
from soapstone.optimizer.grid import StepSize
from soapstone.optimizer.grid_check import sum_grid_errors
from soapstone.optimizer.noise_check import sum_changes
from soapstone.optimizer.norms import sum_layer_squares
from soapstone.optimizer.scale import StepScale
from soapstone.optimizer.step import run_step
from soapstone.optimizer.totals import StepTotals, build_totals
from soapstone.program.arena_layout import ArenaLayout, StateLayout
from soapstone.program.exchange_routes import ExchangeRoutes
from soapstone.program.lowering import Lowering, lower_strategy
from soapstone.program.packing import get_attention_tokens
from soapstone.program.slots import TaskLayout, count_lanes
from soapstone.protocol.messages import StepWork
from soapstone.runtime.all_gather import AllGather
from soapstone.runtime.all_reduce import AllReduce
from soapstone.runtime.arena import Arena, touch_arenas
from soapstone.runtime.batches import Batch, BatchLoader, PendingBatch
from soapstone.runtime.carryover import Carryover, build_work_key
from soapstone.runtime.executor import Executor, PassSettings
from soapstone.runtime.holder_probe import HolderProbe
from soapstone.runtime.import_exchange import ImportExchange
from soapstone.runtime.integrity.activations import ActivationCheck
from soapstone.runtime.integrity.recomputation import RecomputationCheck
from soapstone.runtime.integrity.rotary_tables import RotaryTableCheck
from soapstone.runtime.integrity.weight_copies import WeightCopyCheck
from soapstone.runtime.kept_work import KeptWork
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.owned_state import OwnedState
from soapstone.runtime.parameters import Parameters
from soapstone.runtime.peers import Peers
from soapstone.runtime.policy_host import PolicyHost
from soapstone.runtime.reservation import MemoryReservation
from soapstone.runtime.resident_sums import ResidentSums
from soapstone.runtime.step_ledger import StepLedger
from soapstone.runtime.work_meter import WorkMeter
from soapstone.spec.errors import CorruptionError
from soapstone.spec.job import Job
from soapstone.spec.metrics import OptimizerScalars, StepMetrics
from soapstone.spec.mode import Mode
from soapstone.spec.plan import Plan, Slicing
from soapstone.spec.waits import WaitReason
from soapstone.transport.mesh import Mesh, MeshHandler

RETAINING_STEP_COUNT = 50
"""After this many steps of one engine, losses are too rare for retained gradients to pay."""

_MIN_CONTINUING_REPLICAS = 4
"""With fewer in a stage, the micro-batches that wait for a lost one hold too many slots."""


class StepHooks(NamedTuple):
    """Callbacks of `Engine.run_step`, which may block.

    Until `before_overwrite` returns, `state.gradients` stay as the last update used them, and until
    `before_update` returns, `state.chunks` do. `after_update` runs before the validation.
    If the step cannot end, the previous step's retained sums stay until `before_clearing` returns.
    """

    before_overwrite: Callable[[], object] = lambda: None
    before_update: Callable[[], object] = lambda: None
    after_update: Callable[[StepMetrics], object] = lambda metrics: None
    before_clearing: Callable[[], object] = lambda: None


class Engine:
    """Trains steps together with the plan's other nodes, and knows nothing of disks or commits.

    Fill `state.chunks`, or pass the `state` of a closed engine, and call `start`. Then all nodes
    call `run_step` for each step, for which the engine is the `StepBackend`. `work` describes the
    last step, and `overflow_count` counts the computations of the current one that overflowed.

    After `suspend`, `run_step` raises SuspendedError. The next engine of the node gets the result
    of `build_carryover`, and uses it if its plan has the same stages.
    """

    def __init__(
        self,
        job: Job,
        plan: Plan,
        node_index: int,
        create_mesh: Callable[[MeshHandler], Mesh],
        reservation: MemoryReservation | None = None,
        state: OwnedState | None = None,
        carryover: Carryover | None = None,
    ) -> None:
        self._job = job
        self._node_index = node_index
        self._work_key = build_work_key(plan, node_index)
        if carryover and carryover.work_key != self._work_key:
            carryover.release_pages()
            carryover = None
        earlier = state or carryover
        self.graph = earlier.graph if earlier else build_graph(job)
        self._lowerings = {
            mode: self._lower_plan(plan, mode, carryover) for mode in job.list_modes()
        }
        self._templates = {
            mode: lowering.get_templates(node_index) for mode, lowering in self._lowerings.items()
        }
        self._schedule = plan.schedule
        lane_counts = count_lanes(plan.strategy.stages, plan.schedule.lane_count)
        task_layout = TaskLayout(
            list(self._lowerings.values()), plan.schedule, lane_counts, node_index
        )
        owners = plan.list_owners()
        layout = self._allocate_memory(plan, task_layout.size_bytes, state)
        kept_sums = carryover and carryover.sums
        self.sums = kept_sums or ResidentSums(layout)
        self._monitor = Monitor()
        self._peers = Peers(node_index, self._monitor)
        self._parameters = Parameters(
            self.state,
            self.sums,
            owners,
            self._templates,
            ExchangeRoutes(self._lowerings[Mode.TRAINING]),
            self.arena,
            layout,
            self._peers,
            self._monitor,
            plan.has_limited_uplinks,
        )
        filled = []
        if carryover:
            filled = self._parameters.take_weights(carryover.step, carryover.weights)
            dataclasses.replace(carryover, sums=None).release_pages()
        new_arenas = [self.state.memory] * (not state) + [self.sums.memory] * (not kept_sums)
        touch_arenas([*new_arenas, self.arena], reservation, filled)
        self._holder_probe = HolderProbe(self._peers, self._parameters.is_starting_step)
        self._all_reduce = AllReduce(self._peers, self._monitor, len(plan.nodes))
        self._create_checks(layout)
        self._host = PolicyHost(
            self._lowerings, plan.schedule, task_layout, self.arena, self._peers, self._monitor
        )
        self._executor = Executor(
            job.seed,
            self._host,
            self.arena,
            self._parameters,
            self._monitor,
            self._all_reduce,
            self.checks,
            self._activation_check,
        )
        attention_tokens = get_attention_tokens(job, self.graph)
        self._all_gather = AllGather(self._peers, self._monitor, len(plan.nodes))
        token_budget = plan.strategy.micro_batch_tokens
        self._loaders = {
            mode: BatchLoader(job, mode, token_budget, attention_tokens, self._all_gather)
            for mode in self._lowerings
        }
        self._sample_schedule = SampleSchedule(job)
        self._reader = ThreadPoolExecutor(1, "sample-reader")
        self._batches: dict[int, Future[PendingBatch | None]] = {}
        self.import_exchange = ImportExchange(
            self._peers, self._monitor, self.graph, owners, self.state.chunks
        )
        self._meter = WorkMeter(job, self._templates[Mode.TRAINING], len(plan.nodes), self._monitor)
        self.work = StepWork()
        self._step_end_time: float | None = None
        self._hooks = StepHooks()
        self.overflow_count = 0
        self._expected_instruction_count = 1.0
        self.kept_work = KeptWork(
            self._lowerings[Mode.TRAINING],
            node_index,
            self.sums,
            self._parameters,
            self._all_gather,
            self._all_reduce,
        )
        self._retaining_step_count = RETAINING_STEP_COUNT * plan.strategy.retains_gradients
        self._peers.connect(create_mesh)

    @property
    def resident_bytes(self) -> int:
        """The memory of the state, the accumulators and the arena that has been touched."""
        return sum(a.resident_bytes for a in (self.state.memory, self.sums.memory, self.arena))

    @property
    def expects_losses(self) -> bool:
        """Whether the plan follows a recent loss, so that the engine retains its gradients."""
        return self._retaining_step_count > 0

    @property
    def progress_count(self) -> int:
        """A counter that rises with every instruction and message."""
        return self._monitor.progress_count

    @property
    def is_waiting(self) -> bool:
        """Whether the executor is blocked on another node."""
        return self._monitor.is_waiting

    @property
    def step_fraction(self) -> float:
        """The instructions that have run in the current step, over the expected number."""
        return min(
            1.0, self._executor.interpreter.instruction_count / self._expected_instruction_count
        )

    def is_starting_step(self, holder: int | None) -> bool:
        """Return whether other work on this node or on `holder` would delay the pipeline's fill."""
        is_holder_starting = holder is not None and self._holder_probe.poll_holder(holder)
        return is_holder_starting or self._parameters.is_starting_step()

    def start(
        self, step: int, gradient_exponent: int = 0, scalars: OptimizerScalars | None = None
    ) -> None:
        """Declare that `state` holds the update of `step`, which left the other arguments."""
        self._reach_failpoint("engine.loaded", step)
        self.state.confirm_step(step, gradient_exponent, scalars or OptimizerScalars())
        self.state.compute_multipliers(self._job, step + 1, self.state.multipliers)
        self._reach_failpoint("engine.started", step)
        self._parameters.publish_chunks(step, len(self.graph.chunks))
        self._prepare_step_after(step)

    def run_step(self, step: int, hooks: StepHooks | None = None) -> StepMetrics:
        """Apply `step` to `state`, and return its metrics."""
        self._hooks = hooks or StepHooks()
        metrics = run_step(self._job, self, step, self.state.gradient_exponent, self.state.scalars)
        self.overflow_count = 0
        self._retaining_step_count -= 1
        return metrics

    def has_samples(self, step: int) -> bool:
        """Return whether `step` has any sample."""
        return self._get_batch(step) is not None

    def measure_step(self, step: int) -> StepSize:
        """Return the size of `step`."""
        batch = self._get_batch(step)
        assert batch is not None
        return self._loaders[Mode.TRAINING].measure_batch(batch)

    def compute_gradients(self, step: int, scale: StepScale) -> StepTotals:
        """Leave the mean gradient of `step` in the owners' `state.gradients`. No chunk changes."""
        start_time = self._step_end_time or time.monotonic()
        pending = self._get_batch(step)
        assert pending is not None
        batch = self._wait_for_batch(Mode.TRAINING, pending)
        self._prefetch_batch(step + 1)
        ledger, batch = self.kept_work.start_ledger(step, scale, batch)
        self._parameters.start_ledger(ledger, self.expects_losses, self._hooks.before_clearing)
        self._run_batch(ledger, batch, Mode.TRAINING)
        self.kept_work.finish_passes(ledger)
        self._parameters.release_rows()
        self._monitor.wait_until(lambda: self._monitor.can_finish_step)  # Else flushes are missing.
        self._reach_failpoint("engine.after_passes", step)
        totals = build_totals(self.graph, ledger.results)
        expected_multipliers = self.state.compute_expected_multipliers(self._job, step)
        target_tokens = batch.target_tokens
        if target_tokens is None:
            (target_tokens,) = self._all_reduce.sum_integers([totals.target_tokens])
        with self._monitor.waits.record_wait(WaitReason.COMMIT):
            self._hooks.before_overwrite()
        # The backward pass completes the last chunks first.
        collector = self._parameters.collector
        numbers = list(reversed(self.state.chunks))
        sums = ((n, collector.wait_for_chunk(step, n, batch.coverage)) for n in numbers)
        square_sums = self.state.check.convert_gradients(
            sums, target_tokens, scale, self._parameters.accumulator_check
        )
        self.state.check.verify_multipliers(expected_multipliers)
        collector.check_step_end()
        chunk_sums = [(self.graph.chunks[n], s) for n, s in zip(numbers, square_sums, strict=True)]
        totals = totals.add_sums(sum_layer_squares(self.graph, step, chunk_sums, self.state.chunks))
        if scale.is_probe:
            totals = totals.add_sums(sum_changes(self.graph, self.state.check.probe_changes))
        grids = self.state.multipliers, ledger.clamped_counts
        totals = totals.add_sums(sum_grid_errors(self._job, self.graph, scale, chunk_sums, *grids))
        totals = totals.add_gradients(self.graph, chunk_sums, target_tokens, scale.exponent)
        totals = self._sum_over_nodes(totals)
        ledger.is_valid &= not totals.has_overflow
        if not self.kept_work.confirm_units(ledger):
            return self.compute_gradients(step, scale)
        self._step_end_time = time.monotonic()
        timings = self._executor.timings
        work = self._meter.measure_step(step, timings, start_time, self._step_end_time)
        self.work = replace(
            work,
            recomputation_count=self.recomputation_check.pop_clean_count(),
            read_sample_count=pending.read_sample_count,
            read_seconds=pending.read_seconds,
        )
        if totals.has_overflow:
            self._verify_weights(totals)
            self.overflow_count += 1
        elif totals.target_tokens != target_tokens:
            raise CorruptionError(
                f"step {step} has a loss of {totals.target_tokens} targets, but its gradient "
                f"was divided by {target_tokens}"
            )
        return totals

    def apply_update(self, metrics: StepMetrics) -> None:
        """Run AdamW on `state`, and publish each chunk's weights as soon as it is updated."""
        if metrics.is_skipped:
            # After this barrier, no node still fetches the previous step's weights.
            self._sum_over_nodes(build_totals(self.graph, PassResults()))
            self._step_end_time = None
            self.work = StepWork()
        with self._monitor.waits.record_wait(WaitReason.COMMIT):
            self._hooks.before_update()
        self._reach_failpoint("engine.before_update", metrics.step)
        self._batches.pop(metrics.step, None)
        self._prepare_step_after(metrics.step)
        self._executor.interpreter.instruction_count = 0
        self._parameters.apply_update(self._job, metrics)
        self._reach_failpoint("engine.after_update", metrics.step)
        self._hooks.after_update(metrics)

    def compute_validation_totals(self, step: int, scale: StepScale, part_index: int) -> StepTotals:
        """Return the totals of one part of `Job.validation` for the weights of `step`."""
        ledger = StepLedger(step, scale)
        with self._monitor.waits.record_wait(WaitReason.VALIDATION):
            for sample_ids in self._sample_schedule.iterate_validation_batches(part_index):
                pending = self._loaders[Mode.VALIDATION].start_batch(sample_ids)
                batch = self._wait_for_batch(Mode.VALIDATION, pending)
                self._run_batch(ledger, batch, Mode.VALIDATION)
                self._parameters.release_rows()
            totals = self._sum_over_nodes(build_totals(self.graph, ledger.results))
        self._verify_weights(totals)
        return totals

    def record_lost_peer(self) -> None:
        """Go on computing, but send no further resident accumulator. Any thread may call this."""
        with self._monitor.lock:
            self._monitor.can_finish_step = False

    def can_continue(self, plan: Plan, node_index: int, step: int) -> bool:
        """Return whether further work pays if the node gets `node_index` in `plan` after `step`.

        A single stage has nothing to drain, and would need a further round for the lost units.
        """
        stages = self._lowerings[Mode.TRAINING].strategy.stages
        return (
            len(stages) > 1
            and self.state.step == step
            and build_work_key(plan, node_index) == self._work_key
            and all(len(stage.replicas) >= _MIN_CONTINUING_REPLICAS for stage in stages)
            and all(stage.is_resident for stage in stages)
        )

    def continue_step(self, on_idle: Callable[[], None]) -> None:
        """Compute until `suspend`, and call `on_idle` once nothing seems left. For any thread.

        A pipeline then drains once, not twice (journal/kept-work.md).
        """
        self._monitor.report_idleness(on_idle)

    def suspend(self) -> None:
        """End the started micro-batches as far as possible. Any thread may call this."""
        with self._monitor.lock:
            self._host.suspend()
            self._monitor.suspend()

    def build_carryover(self, step: int) -> Carryover:
        """Close the idle engine, and return what is of use to one that starts after `step`.

        Its sums have passed the checks that end a step, and the next engine verifies their weights.
        """
        has_failed = self._monitor.has_failed
        self.close()
        parameters = self._parameters
        parameters.join_threads()
        arenas = [self.arena, self.state.memory]
        carryover = Carryover(self._work_key, self.graph, self._lowerings, step, arenas)
        if not has_failed and self.kept_work.close_ledger(step + 1):
            for check in (parameters.multipliers, parameters.prepared, self._rotary_check):
                check.verify_batch()
            if self.state.step is not None:
                self.state.check.verify_weights()
            carryover.sums = self.sums
        else:
            self.sums.release_pages()
        carryover.weights = parameters.list_resident_weights(step)
        parameters.release_pages()
        return carryover

    def close(self) -> None:
        """Close the mesh, and make blocked and later calls raise."""
        self._monitor.fail(ConnectionError("the engine is closed"))
        self._peers.close()
        self._parameters.close()
        self._reader.shutdown(wait=False)

    def _lower_plan(self, plan: Plan, mode: Mode, carryover: Carryover | None) -> Lowering:
        if carryover:
            return dataclasses.replace(carryover.lowerings[mode], strategy=plan.strategy)
        slicings = plan.schedule.list_slicings()
        return lower_strategy(
            self._job, self.graph, plan.strategy, mode, self._node_index, slicings
        )

    def _allocate_memory(
        self, plan: Plan, task_bytes: int, state: OwnedState | None
    ) -> ArenaLayout:
        """Set `state` and `arena`, which starts with `task_bytes` for slots and lanes."""
        owners = plan.list_owners()
        templates = self._templates[Mode.TRAINING].values()
        owned = [chunk for chunk in self.graph.chunks if owners[chunk.number] == self._node_index]
        self.state = state or OwnedState(self.graph, StateLayout(owned, templates))
        if self.state.layout.owned != owned:
            raise ValueError(f"the plan gives node {self._node_index} other chunks than its state")
        layout = ArenaLayout(
            self.graph,
            templates,
            task_bytes,
            self.state.layout,
            plan.strategy.has_weight_deltas,
            plan.strategy.retains_gradients,
        )
        self.arena = Arena(layout.size_bytes)
        return layout

    def _create_checks(self, layout: ArenaLayout) -> None:
        parameters = self._parameters
        templates = [
            template
            for lowering in self._lowerings.values()
            for variants in lowering.get_variants(self._node_index).values()
            for template in variants
        ]
        scratch_memory = self.arena.get_array(
            layout.recomputation_buffer, (layout.recomputation_bytes,), np.uint8
        )
        self.recomputation_check = RecomputationCheck(self.graph, scratch_memory)
        self._activation_check = ActivationCheck(self.graph)
        self._rotary_check = RotaryTableCheck(self.graph.operators if templates else ())
        self.checks = (
            self.recomputation_check,
            WeightCopyCheck(templates, parameters.list_weight_copies),
            parameters.accumulator_check,
            parameters.multipliers,
            parameters.prepared,
            self._rotary_check,
        )

    def _verify_weights(self, totals: StepTotals) -> None:
        """Verify the owned weights behind `totals` that take effect before AdamW next does so."""
        self.state.check.verify_weights()
        if totals.has_overflow:
            self._all_reduce.sum_integers([])  # No node acts on an overflow from a flipped bit.

    def _reach_failpoint(self, name: str, step: int) -> None:
        reach_failpoint(name, memory=self._parameters.memory, step=step, node=self._node_index)

    def _run_batch(self, ledger: StepLedger, batch: Batch, mode: Mode) -> None:
        step = ledger.step
        scale = ledger.scale
        is_training = mode is Mode.TRAINING
        self._reach_failpoint("engine.before_passes" if is_training else "engine.validating", step)
        settings = PassSettings(
            mode,
            get_block_limit(batch.coverage.block_count, self.graph.max_use_count),
            scale.factor,
            PassInspector(self._job, step, scale) if scale.is_inspected else None,
            GradientGrid(
                self._parameters.multipliers.values,
                self.graph.use_counts,
                batch.coverage.block_count,
                scale.grid_bits,
                scale.shifts,
                ledger.clamped_counts,
            ),
            scale.embedding_factor,
        )
        self._expected_instruction_count = self._estimate_instructions(mode, batch.filled)
        self._executor.start_batch(batch, mode)
        if is_training and (cpu_shares := self._meter.probe_if_idle()):
            with self._monitor.lock:
                for speed in self._host.speeds.groups.values():
                    speed.record_idle_step(*cpu_shares)
        with use_workspace(self._parameters.workspace):
            self._executor.finish_batch(batch, settings, ledger)

    def _estimate_instructions(self, mode: Mode, micro_batches: Sequence[int]) -> float:
        """Return the node's instructions in a batch that is routed by the planned speeds."""
        count = 0.0
        slicing_counts = Counter(map(self._schedule.get_slicing, micro_batches))
        for stage, (replica, rank) in self._lowerings[mode].roles[self._node_index].items():
            speeds = [1 / seconds for seconds in self._schedule.micro_batch_seconds[stage]]
            variants = self._lowerings[mode].get_rank_variants(stage, rank)
            for slicing, batch_count in slicing_counts.items():
                pieces = variants.get(slicing, variants[Slicing.NONE]).pieces
                length = sum(len(piece.instructions) for piece in pieces)
                count += length * batch_count * speeds[replica] / sum(speeds)
        return max(1.0, count)

    def _sum_over_nodes(self, totals: StepTotals) -> StepTotals:
        """Return the sums of all nodes' `totals`. This is the step's barrier."""
        self._parameters.wait_for_transfers()
        for check in self.checks:
            check.verify_batch()
        return totals.replace_integers(self._all_reduce.sum_integers(totals.list_integers()))

    def _prepare_step_after(self, step: int) -> None:
        self._prefetch_batch(step + 1)
        if step < self._job.last_step or self._job.is_validation_step(step):
            self._parameters.fetch_resident_weights(step)

    def _wait_for_batch(self, mode: Mode, pending: PendingBatch) -> Batch:
        return self._loaders[mode].wait_for_batch(pending, self._schedule.micro_batch_count)

    def _get_batch(self, step: int) -> PendingBatch | None:
        self._prefetch_batch(step)
        with self._monitor.waits.record_wait(WaitReason.SAMPLES):
            return self._batches[step].result()

    def _prefetch_batch(self, step: int) -> None:
        job = self._job
        if step <= job.last_step and step not in self._batches and step not in job.skip_steps:
            self._batches[step] = self._reader.submit(self._start_batch, step)

    def _start_batch(self, step: int) -> PendingBatch | None:
        if sample_ids := self._sample_schedule.get_step(step):
            return self._loaders[Mode.TRAINING].start_batch(sample_ids)
        return None
