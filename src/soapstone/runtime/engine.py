"""One node's share of training: its program, its chunks and the optimizer step."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from soapstone.data.order import list_sample_ids
from soapstone.models.build import build_graph
from soapstone.optimizer import adamw
from soapstone.program.arena_layout import ArenaLayout
from soapstone.program.gradient_routes import GradientRoutes
from soapstone.program.lowering import lower_strategy
from soapstone.program.node_program import Program
from soapstone.program.packing import get_attention_tokens
from soapstone.runtime.all_reduce import AllReduce
from soapstone.runtime.arena import Arena
from soapstone.runtime.batches import Batch, BatchLoader
from soapstone.runtime.channels import Channels
from soapstone.runtime.executor import Executor, TaskTiming
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.parameters import Parameters
from soapstone.runtime.peers import Peers
from soapstone.spec.errors import GradientOverflowError
from soapstone.spec.job import Job
from soapstone.spec.metrics import StepMetrics
from soapstone.spec.plan import Plan
from soapstone.transport.mesh import Mesh, MeshHandler


class Engine:
    """Trains steps together with the plan's other nodes, and knows nothing of disks or commits.

    Fill `states` and call `start`. Then all nodes call `compute_gradients`, `apply_update` and,
    when it is due, `compute_validation_loss` for each step.
    """

    def __init__(
        self, job: Job, plan: Plan, node_index: int, create_mesh: Callable[[MeshHandler], Mesh]
    ) -> None:
        self._job, self.graph, owners = job, build_graph(job), plan.list_owners()
        self._programs = {
            training: Program(
                lower_strategy(job, self.graph, plan.strategy, training), plan.schedule
            )
            for training in ([True, False] if job.validation else [True])
        }
        self._node_programs = {key: p.expand_node(node_index) for key, p in self._programs.items()}
        layout = ArenaLayout(
            self.graph,
            self._programs[True].get_templates(node_index).values(),
            max(program.task_bytes for program in self._node_programs.values()),
            [chunk for chunk in self.graph.chunks if owners[chunk.number] == node_index],
        )
        arena, monitor = Arena(layout.size_bytes), Monitor()
        self._monitor, self._peers = monitor, Peers(node_index, monitor)
        routes = GradientRoutes(self._programs[True].lowering)
        self._parameters = Parameters(
            self.graph, owners, routes, arena, layout, self._peers, monitor
        )
        channels = Channels(self._peers, monitor)
        self._executor = Executor(job.seed, arena, self._parameters, channels, monitor)
        self._all_reduce = AllReduce(self._peers, monitor, len(plan.nodes))
        local = {action.task.micro_batch for action in self._node_programs[True].actions}
        attention_tokens = get_attention_tokens(job, self.graph)
        self._loaders = {
            training: BatchLoader(job, dataset, plan, local, attention_tokens)
            for training, dataset in ((True, job.data), (False, job.validation))
            if dataset
        }
        self._reader = ThreadPoolExecutor(1, "sample-reader")
        self._batches: dict[int, Future[Batch]] = {}
        self.states = self._parameters.states
        self.gradients = self._parameters.gradients
        self.timings: list[TaskTiming] = []
        self._peers.connect(create_mesh)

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
        """The fraction of the current step's instructions that have run."""
        return self._executor.completed_fraction

    @property
    def busy_seconds(self) -> float:
        """The time that the last step's tasks took, without waits."""
        return sum(t.stop_time - t.start_time - t.wait_seconds for t in self.timings)

    def start(self, step: int) -> None:
        """Declare that `states` hold the update of `step`."""
        self._parameters.exchange.publish_chunks(step, len(self.graph.chunks))
        self._prepare_step_after(step)

    def compute_gradients(
        self, step: int, before_overwrite: Callable[[], None] | None = None
    ) -> StepMetrics:
        """Leave the mean gradient of `step` in the owners' `gradients`. Only reads `states`.

        Until `before_overwrite` returns, `gradients` stay as the last update used them.
        """
        batch = self._batches.pop(step).result()
        self._prefetch_batch(step + 1)
        loss_sum, overflow = self._run_batch(batch, training=True)
        self.timings, square_sum = self._executor.timings, 0
        if before_overwrite is not None:
            before_overwrite()
        # The backward pass completes the last chunks first.
        for number in reversed(self.gradients):
            sums = self._parameters.collector.wait_for_chunk(step, number, batch.coverage)
            gradient = self.gradients[number]
            square_sum += adamw.convert_gradient(gradient, sums.reshape(-1), batch.target_tokens)
        self._parameters.collector.check_step_end()
        loss_sum, square_sum = self._sum_over_nodes(step, overflow, loss_sum, square_sum)
        return adamw.build_metrics(self._job, step, loss_sum, square_sum, batch.target_tokens)

    def apply_update(self, metrics: StepMetrics) -> None:
        """Run AdamW on `states`, and publish each chunk's weights as soon as it is updated."""
        self._prepare_step_after(metrics.step)
        self._executor.completed_fraction = 0.0
        update = adamw.build_update(self._job, metrics)
        for number, state in self.states.items():
            adamw.update_chunk(state, self.gradients[number], update, self.graph.chunks[number])
            self._parameters.exchange.publish_chunks(metrics.step, number)
            self._monitor.progress_count += 1

    def compute_validation_loss(self, step: int) -> float:
        """Return the mean loss of the weights of `step` over all validation samples."""
        sample_count = self._job.validation.sample_count if self._job.validation else 0
        loss_sum, target_tokens, overflow = 0, 0, False
        for start in range(0, sample_count, self._job.global_batch_size):
            indices = range(start, min(start + self._job.global_batch_size, sample_count))
            batch = self._loaders[False].load_batch([(0, index) for index in indices])
            batch_loss, batch_overflow = self._run_batch(batch, training=False)
            loss_sum, target_tokens = loss_sum + batch_loss, target_tokens + batch.target_tokens
            overflow |= batch_overflow
        (loss_sum,) = self._sum_over_nodes(step, overflow, loss_sum)
        return adamw.get_mean_loss(loss_sum, target_tokens)

    def close(self) -> None:
        """Close the mesh, and make blocked and later calls raise."""
        self._monitor.fail(ConnectionError("the engine is closed"))
        self._peers.close()
        self._parameters.close()
        self._reader.shutdown(wait=False)

    def _run_batch(self, batch: Batch, training: bool) -> tuple[int, bool]:
        return self._executor.run_batch(
            self._programs[training], self._node_programs[training], batch
        )

    def _sum_over_nodes(self, step: int, overflow: bool, *values: int) -> list[int]:
        self._parameters.wait_for_transfers()
        overflow_count, *totals = self._all_reduce.sum_integers([overflow, *values])
        if overflow_count:
            raise GradientOverflowError(
                f"a loss or gradient of step {step} is not finite or exceeds the fixed-point limit"
            )
        return totals

    def _prepare_step_after(self, step: int) -> None:
        self._prefetch_batch(step + 1)
        if step < self._job.last_step or self._job.is_validation_step(step):
            self._parameters.fetch_resident_weights(step)

    def _prefetch_batch(self, step: int) -> None:
        job = self._job
        if step <= job.last_step and step not in self._batches:
            sample_ids = list_sample_ids(job.seed, job.data.sample_count, job.get_positions(step))
            self._batches[step] = self._reader.submit(self._loaders[True].load_batch, sample_ids)
