"""A job and a cluster, with everything that all candidate strategies share."""

from functools import cache, cached_property

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from soapstone.models.build import build_graph
from soapstone.planner.cost import durability
from soapstone.planner.cost.hardware import Floats, Hardware
from soapstone.planner.cost.operator_costs import OperatorCosts
from soapstone.planner.cost.stage_load import StageLoad, StageLoads
from soapstone.planner.cost.structure import GraphStructure
from soapstone.planner.effort import Effort
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.plan import Strategy
from soapstone.spec.step_sizes import apply_planned_size

RATE_NOISE_RATIO = 1.5
"""Links or disks that differ by less than this factor are within the noise of their measurement."""


class Problem:
    """What to plan for. The job's `snapshot_every` overrides `snapshot_interval`.

    Nodes that `may_mirror` hold the second copy of a replica's chunks, where memory allows.
    """

    def __init__(self, job: Job, cluster: Cluster, snapshot_interval: int | None = None) -> None:
        if not cluster.nodes:
            raise InputError("the cluster has no nodes")
        job = apply_planned_size(job)
        # A micro-batch must hold any validation sample too.
        self.job = replace(job, data=replace(job.data, max_sample_tokens=job.max_sample_tokens))
        self.graph = build_graph(job)
        self.structure = GraphStructure(self.graph, job.max_sample_tokens)
        self.hardware = Hardware(cluster, job.precision)
        self.effort = Effort()
        self.chunk_sizes = [chunk.region.element_count for chunk in self.graph.chunks]
        self.snapshot_interval = interval = (
            job.checkpoint.snapshot_every
            or snapshot_interval
            or durability.choose_snapshot_interval(job, self.structure, self.hardware)
        )
        self.written_bytes_per_element = durability.get_written_bytes_per_element(job, interval)
        self.disk_bytes_per_element = durability.get_disk_bytes_per_element(job, interval)
        is_cheaper = durability.is_mirroring_cheaper(self.hardware, self.written_bytes_per_element)
        self.may_mirror = np.full(len(cluster.nodes), is_cheaper)
        self.get_byte_seconds = cache(self.hardware.estimate_byte_seconds)
        self.get_hop_seconds = cache(self.hardware.estimate_hop_seconds)
        self._loads: dict[int, StageLoads] = {}

    def get_costs(self, tokens: int) -> OperatorCosts:
        """Return the operator costs for micro-batches of `tokens`."""
        return self._get_loads(tokens).costs

    def list_loads(self, strategy: Strategy) -> list[StageLoad]:
        """Return the load of each stage of `strategy`."""
        return self._get_loads(strategy.micro_batch_tokens).list_loads(strategy.stages)

    def _get_loads(self, tokens: int) -> StageLoads:
        if tokens not in self._loads:
            costs = OperatorCosts(self.job, self.structure, self.hardware, tokens, self.effort)
            self._loads[tokens] = StageLoads(self.structure, costs)
        return self._loads[tokens]

    @cached_property
    def is_weak_owner(self) -> NDArray[np.bool_]:
        """Whether each node has under half of the largest memory, or of the fastest disk's rate."""
        memory, seconds = self.hardware.memory_bytes, self.hardware.disk_byte_seconds
        return np.asarray((2 * memory < memory.max()) | (seconds > 2 * seconds.min()))

    def get_owner_capacities(self, has_weak_owners: bool) -> Floats:
        """Return how many elements each node may own, whatever its free memory."""
        may_own = has_weak_owners | ~self.is_weak_owner
        return may_own * self.hardware.disk_bytes / self.disk_bytes_per_element

    @cached_property
    def owner_weights(self) -> Floats:
        """Each node's relative share of chunks, which is less if its link or disk is slow."""
        hardware = self.hardware
        seconds = np.array([hardware.nic_byte_seconds, hardware.disk_byte_seconds]).T
        weights = RATE_NOISE_RATIO * (np.median(seconds, axis=0) / seconds).min(axis=1)
        return np.where(hardware.disk_bytes > 0, np.minimum(1.0, weights), 1e-9)
