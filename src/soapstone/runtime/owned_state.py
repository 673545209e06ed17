"""The chunks that a worker owns, which outlive its engine."""

import functools
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.graph import Graph
from soapstone.graph.operator import Matrix
from soapstone.graph.tensor import Parameter
from soapstone.kernels.rowwise.grid import GridChunk, GridSettings, compute_multipliers
from soapstone.kernels.threadpool.launch_stream import LaunchStream
from soapstone.kernels.threadpool.pool import get_thread_count, rotate_threads
from soapstone.models.non_finite import build_update_error
from soapstone.optimizer import adamw
from soapstone.optimizer.grid import build_grid_settings, write_multipliers
from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk
from soapstone.program.arena_layout import StateLayout
from soapstone.runtime.arena import Arena
from soapstone.runtime.integrity.owned_chunks import OwnedChunkCheck
from soapstone.spec.job import Job
from soapstone.spec.metrics import OptimizerScalars, StepMetrics

PreviousWeights = dict[int, NDArray[np.uint16]]
"""The upper 16 bits of the weights that were sent before the last update, by chunk number."""


class OwnedState:
    """The weights, moments and mean gradients of some chunks of `graph`, in memory of their own.

    It refers to no schedule, peer or task memory, so an engine for any plan that gives the node the
    same chunks can continue from it. `chunks` and `gradients` are by chunk number, and whoever
    stores them must verify them afterwards with `check`. `step` is None until they are filled.
    `update` has the coefficients of the last update. `weights` are those of `chunks` as matrices,
    and `multipliers` are the next step's, for each published chunk of a quantized parameter.
    """

    update: adamw.Update

    def __init__(self, graph: Graph, layout: StateLayout) -> None:
        self.graph = graph
        self.layout = layout
        self.memory = Arena(layout.size_bytes)
        self.chunks: dict[int, ChunkState] = {}
        self.gradients: dict[int, Matrix] = {}
        for number, offsets in layout.chunks.items():
            shape = (graph.chunks[number].region.element_count,)
            *arrays, gradient = (self.memory.get_array(o, shape, np.float32) for o in offsets)
            self.chunks[number] = ChunkState(*arrays)
            self.gradients[number] = gradient
        self.weights: dict[int, Matrix] = {
            number: state.weights.reshape(graph.chunks[number].region.row_count, -1)
            for number, state in self.chunks.items()
        }
        self.multipliers: dict[int, Matrix] = {
            number: self.memory.get_array(offset, (len(self.weights[number]),), np.float32)
            for number, offset in layout.multipliers.items()
        }
        self.check = OwnedChunkCheck(graph, self.chunks, self.gradients, self.multipliers)
        self.step: int | None = None
        self.gradient_exponent = 0
        self.scalars = OptimizerScalars()

    def confirm_step(self, step: int, gradient_exponent: int, scalars: OptimizerScalars) -> None:
        """Declare that `chunks` hold the update of `step`, which left the other arguments.

        A state that has had a step keeps its checksums, so no change since then goes unnoticed.
        """
        if self.step is None:
            self.check.record_states()
        elif self.step != step:
            raise ValueError(f"the owned chunks are at step {self.step}, not at step={step}")
        self.check.reset()
        self.step = step
        self.gradient_exponent = gradient_exponent
        self.scalars = scalars

    def compute_multipliers(self, job: Job, step: int, targets: dict[int, Matrix]) -> None:
        """Write the row multipliers of `step` for the chunks in `targets`, from the step before."""
        settings = build_grid_settings(job, self.graph, step, self.scalars)
        write_multipliers(self._list_grid_chunks(targets, targets, settings))

    def apply_update(
        self,
        job: Job,
        metrics: StepMetrics,
        previous: PreviousWeights,
        publish: Callable[[int], None],
    ) -> None:
        """Advance to `metrics.step`. Call `publish(number)` once the chunks up to it have.

        Unless the step is skipped, `previous` receives its chunks' present weights.
        """
        self.scalars = metrics.optimizer_scalars
        if metrics.is_skipped:
            self.compute_multipliers(job, metrics.step + 1, self.multipliers)
            publish(len(self.graph.chunks))
        else:
            self._run_adamw(job, metrics, previous, publish)
        self.step = metrics.step
        self.gradient_exponent = metrics.next_gradient_exponent

    def compute_expected_multipliers(self, job: Job, step: int) -> dict[int, Matrix]:
        """Return `multipliers` from a second computation, on other threads."""
        expected = {number: np.empty_like(values) for number, values in self.multipliers.items()}
        with rotate_threads():
            self.compute_multipliers(job, step, expected)
        return expected

    def compute_digest(self, step: int) -> str:
        """Return the partial digest of `chunks` as the state after `step`."""
        with ThreadPoolExecutor(get_thread_count(), "digest") as threads:
            hashes = threads.map(lambda n: hash_chunk(n, step, self.chunks[n]), self.chunks)
            return format_digest(sum(hashes))

    def _list_grid_chunks(
        self,
        numbers: Iterable[int],
        targets: dict[int, Matrix],
        settings: dict[Parameter, GridSettings],
    ) -> list[GridChunk]:
        """Return those of the chunks `numbers` that have multipliers in `targets`."""
        chunks = self.graph.chunks
        return [
            GridChunk(targets[n], self.chunks[n].second_moment, settings[chunks[n].parameter])
            for n in numbers
            if n in targets
        ]

    def _run_adamw(
        self,
        job: Job,
        metrics: StepMetrics,
        previous: PreviousWeights,
        publish: Callable[[int], None],
    ) -> None:
        # Each computation of the update has its own coefficients, which checks those too.
        self.check.compute_expected_update(adamw.build_update(job, metrics))
        self.update = adamw.build_update(job, metrics)
        settings = build_grid_settings(job, self.graph, metrics.step + 1, self.scalars)
        stream = LaunchStream()
        for numbers in self.check.group_chunks():
            with stream.capture_launches():
                self.check.update_chunks(numbers, self.update, previous)
                compute_multipliers(self._list_grid_chunks(numbers, self.multipliers, settings))
            stream.add_callback(functools.partial(publish, numbers[-1]))
        has_non_finite_value = stream.pop_result()
        self.check.finish_update(self.update)
        if has_non_finite_value:
            number = next(number for number, state in self.chunks.items() if not state.is_finite())
            raise build_update_error(job, metrics, self.graph.chunks[number].parameter)
