"""A job and a cluster, with everything that all candidate strategies share."""

from collections.abc import Callable, Sequence
from functools import cached_property, reduce
from itertools import chain
from operator import attrgetter
from statistics import fmean

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from soapstone.data.reader import estimate_reader_bytes
from soapstone.graph.encoding import Encoding
from soapstone.graph.graph import Graph
from soapstone.graph.operators.rotary import list_rotary_tables
from soapstone.graph.tensor import Parameter
from soapstone.models.build import build_graph
from soapstone.planner.constraints import list_required_degrees
from soapstone.planner.cost import durability, rates
from soapstone.planner.cost.hardware import Hardware
from soapstone.planner.cost.structure import GraphStructure
from soapstone.planner.memory.backups import estimate_upload_bytes, estimate_writer_bytes
from soapstone.planner.memory.batches import (
    estimate_client_bytes,
    estimate_phase_bytes,
    estimate_step_bytes,
)
from soapstone.planner.workload import check_sample_length
from soapstone.program.arena_layout import (
    RECEIVE_BUFFER_COUNT,
    SEND_BUFFER_COUNT,
    get_recomputation_bytes,
)
from soapstone.spec.cluster import Cluster
from soapstone.spec.job import Job
from soapstone.spec.step_sizes import apply_planned_size, find_largest_size
from soapstone.spec.store_buffers import estimate_large_bytes

_REPLAYER_BYTES = 15 << 20
"""The private memory of a store's replayer, besides the state of one chunk."""

_FIRST_RESERVING_VERSION = 3
"""A job of an earlier `gradient_version` was accepted without some of today's terms, and must
still fit. Its plans leave that memory free only if they can."""

_CACHED_SHARD_COUNT = 8192
"""Candidates have most shards in common. This many suffice for a large pipeline in slices."""


class Problem:
    """What to plan for. The job's `snapshot_every` overrides `snapshot_interval`.

    A `similar` problem has the same job on other nodes, and shares its analysis of the model.
    """

    def __init__(
        self,
        job: Job,
        cluster: Cluster,
        snapshot_interval: int | None = None,
        similar: "Problem | None" = None,
    ) -> None:
        check_sample_length(job)
        self.largest_step = find_largest_size(job)
        job = apply_planned_size(job)
        # A micro-batch must hold any validation sample too.
        self.job = replace(job, data=replace(job.data, max_sample_tokens=job.max_sample_tokens))
        self.graph: Graph = similar.graph if similar else build_graph(job, _CACHED_SHARD_COUNT)
        self._similar = similar
        self.required_degrees = list_required_degrees(self.job, self.graph)
        self.hardware = Hardware(cluster, job.precision)
        self.losses_per_second = cluster.losses_per_second
        self.gradient_size_ratio = cluster.gradient_size_ratio
        self.chunk_sizes = [chunk.region.element_count for chunk in self.graph.chunks]
        self.replayer_bytes = _REPLAYER_BYTES + rates.STATE_BYTES_PER_ELEMENT * max(
            self.chunk_sizes
        )
        if job.gradient_version < _FIRST_RESERVING_VERSION:
            self.hardware.optional_bytes = (
                estimate_large_bytes(1)
                + self.replayer_bytes
                + self._estimate_backup_bytes()
                + estimate_client_bytes(self.job)
            )
        self.mean_chunk_elements = fmean(self.chunk_sizes)
        self.snapshot_interval = (
            job.checkpoint.snapshot_every
            or snapshot_interval
            or durability.choose_snapshot_interval(
                job, durability.measure_model_work(job, self.graph), self.hardware
            )
        )
        self.written_bytes_per_element = durability.get_written_bytes_per_element(
            job, self.snapshot_interval
        )
        self.sent_bytes_per_element = durability.get_sent_bytes_per_element(
            job, self.snapshot_interval
        )
        self.replayed_bytes_per_element = durability.get_replayed_bytes_per_element(
            self.snapshot_interval
        )
        self.disk_bytes_per_element = durability.get_disk_bytes_per_element(
            job, self.snapshot_interval
        )

    @cached_property
    def worker_job_bytes(self) -> int:
        """The memory that each node needs for the job's data and backups, with any strategy."""
        datasets = filter(None, (self.job.data, self.job.validation))
        return (
            sum(map(estimate_reader_bytes, datasets))
            + sum(table.size_bytes for table in list_rotary_tables(self.graph.operators))
            + estimate_step_bytes(self.job, self.largest_step)
            + estimate_phase_bytes(self.job)
            + estimate_client_bytes(self.job)
            + self._estimate_backup_bytes()
        )

    @cached_property
    def buffer_bytes(self) -> int:
        """About the memory of each arena's message buffers and of its checks."""
        message_bytes = (SEND_BUFFER_COUNT + RECEIVE_BUFFER_COUNT) * self.graph.max_gradient_bytes
        return message_bytes + get_recomputation_bytes(self.graph)

    @cached_property
    def store_byte_seconds(self) -> NDArray[np.float64]:
        """Each node's time to store a byte, in the rows (one thread, its share of a disk)."""
        hardware = self.hardware
        thread_seconds = [
            hardware.scale_seconds(n, rates.STORE_SECONDS_PER_BYTE) for n in range(len(hardware))
        ]
        return np.array(
            [thread_seconds, np.multiply(hardware.disk_byte_seconds, hardware.nodes_per_disk)]
        )

    @cached_property
    def has_tied_weights(self) -> bool:
        """Whether the head uses the embedding's weights."""
        return max(self.graph.use_counts.values()) > 1

    @cached_property
    def structure(self) -> GraphStructure:
        """The graph's edges and repeated operators."""
        if self._similar:
            return self._similar.structure
        return GraphStructure(self.graph, self.job.data.max_sample_tokens)

    @cached_property
    def sample_work(self) -> rates.Work:
        """The kernels of all passes on the longest sample, without the time of calling them."""
        return reduce(rates.Work.add, chain(*self.structure.works))

    def get_format(self, is_resident: bool, is_gradient: bool) -> rates.ElementFormat:
        """Return the cost of sending the mean weight or gradient element, packed if possible."""
        if is_gradient:
            size, seconds = rates.get_gradient_format(
                True, self.job.precision, self.factored_fraction
            )
            return rates.ElementFormat(self.gradient_size_ratio * size, seconds)
        return rates.get_weight_format(self._sent_weight_bytes, is_resident)

    @cached_property
    def factored_parameters(self) -> set[Parameter]:
        """The weights of which many gradients travel as factors.

        The first experts are not among them: their router reads embeddings, and uses all experts.
        """
        weights = (self.graph.expert_rows.keys() & op.parameters for op in self.graph.operators)
        return set(chain(*list(filter(None, weights))[1:]))

    @cached_property
    def factored_fraction(self) -> float:
        """The part of the weights that is in `factored_parameters`."""
        element_count = sum(p.region.element_count for p in self.factored_parameters)
        return element_count / self.graph.parameter_count

    def compute_gradient_scales(self, cuts: Sequence[int]) -> NDArray[np.float64]:
        """Return a gradient element's bytes in each stage between `cuts`, over the model's mean."""
        element_counts, byte_counts = np.diff(self._gradient_prefix_sums[list(cuts)], axis=0).T
        mean_bytes = self._gradient_prefix_sums[-1, 1] / self._gradient_prefix_sums[-1, 0]
        return np.array(byte_counts / element_counts.clip(1) / mean_bytes)

    @cached_property
    def _gradient_prefix_sums(self) -> NDArray[np.float64]:
        """The elements and the packed bytes of the gradients before each operator."""
        sums = np.zeros((len(self.graph.operators) + 1, 2))
        for row, operator in zip(sums[1:], self.graph.operators, strict=True):
            for parameter in operator.parameters:
                is_factored = parameter in self.factored_parameters
                size, _ = rates.get_gradient_format(True, self.job.precision, is_factored)
                row += np.multiply(parameter.region.element_count, (1, size))
        return sums.cumsum(axis=0)

    @cached_property
    def _sent_weight_bytes(self) -> float:
        return self._get_mean_bytes(self.graph.get_sent_encoding)

    @cached_property
    def prepared_bytes(self) -> float:
        """The mean size of a weight's quantized forms, which a node prepares once a step."""
        tokens = self.job.data.max_sample_tokens
        prepared = (op.list_preparations(op.get_whole_shard(tokens)) for op in self.graph.operators)
        return sum(item.size_bytes for item in chain(*prepared)) / self.graph.parameter_count

    @cached_property
    def resident_bytes(self) -> tuple[float, ...]:
        """The mean sizes of a resident weight with its prepared forms, and of its accumulator."""
        weight_bytes = self._get_mean_bytes(attrgetter("encoding")) + self.prepared_bytes
        return weight_bytes, self._get_mean_bytes(attrgetter("accumulator_encoding"))

    @cached_property
    def mean_arena_bytes(self) -> float:
        """The memory that the mean node has for parameters and micro-batches."""
        limits = map(self.hardware.get_arena_limit, range(len(self.hardware)))
        return max(1.0, fmean(limits) - self.worker_job_bytes)

    @cached_property
    def reference_node(self) -> int:
        """The node of median speed, for which the search computes the operators' costs."""
        nodes = range(len(self.hardware))
        return sorted(nodes, key=self.hardware.get_gflops)[len(nodes) // 2]

    @cached_property
    def node_speeds(self) -> list[float]:
        """Each node's speed for this job, over that of `reference_node`."""
        seconds = [self.sample_work.get_seconds(n, self.job.precision) for n in self.hardware.nodes]
        return [seconds[self.reference_node] / value for value in seconds]

    def _estimate_backup_bytes(self) -> int:
        if (url := self.job.checkpoint.backup_url) is None:
            return 0
        return estimate_writer_bytes(self.job, self.graph) + estimate_upload_bytes(url)

    def _get_mean_bytes(self, get_encoding: Callable[[Parameter], Encoding]) -> float:
        sizes = (p.region.get_size_bytes(get_encoding(p)) for p in self.graph.parameters)
        return sum(sizes) / self.graph.parameter_count
