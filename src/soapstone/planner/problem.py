"""A job and a cluster, with everything that all candidate strategies share."""

from functools import cached_property

from msgspec.structs import replace

from soapstone.data.reader import estimate_reader_bytes
from soapstone.graph.operators.rotary import list_rotary_tables
from soapstone.models.build import build_graph
from soapstone.planner.cost import durability
from soapstone.planner.cost.hardware import Hardware
from soapstone.planner.cost.operator_costs import OperatorCosts
from soapstone.planner.cost.structure import GraphStructure
from soapstone.planner.memory.batches import estimate_phase_bytes, estimate_step_bytes
from soapstone.planner.workload import check_sample_length
from soapstone.spec.cluster import Cluster
from soapstone.spec.job import Job
from soapstone.spec.step_sizes import apply_planned_size, find_largest_size


class Problem:
    """What to plan for. The job's `snapshot_every` overrides `snapshot_interval`."""

    def __init__(self, job: Job, cluster: Cluster, snapshot_interval: int | None = None) -> None:
        check_sample_length(job)
        self.largest_step = find_largest_size(job)
        job = apply_planned_size(job)
        # A micro-batch must hold any validation sample too.
        self.job = replace(job, data=replace(job.data, max_sample_tokens=job.max_sample_tokens))
        self.graph = build_graph(job)
        self.hardware = Hardware(cluster, job.precision)
        self.chunk_sizes = [chunk.region.element_count for chunk in self.graph.chunks]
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
        self.replayed_bytes_per_element = durability.get_replayed_bytes_per_element(
            self.snapshot_interval
        )
        self.disk_bytes_per_element = durability.get_disk_bytes_per_element(
            job, self.snapshot_interval
        )

    @cached_property
    def worker_job_bytes(self) -> int:
        """The memory that each worker needs for the job's data and tables, with any strategy."""
        datasets = filter(None, (self.job.data, self.job.validation))
        return (
            sum(map(estimate_reader_bytes, datasets))
            + sum(table.size_bytes for table in list_rotary_tables(self.graph.operators))
            + estimate_step_bytes(self.job, self.largest_step)
            + estimate_phase_bytes(self.job)
        )

    @cached_property
    def structure(self) -> GraphStructure:
        """The graph's edges and repeated operators."""
        return GraphStructure(self.graph, self.job.data.max_sample_tokens)

    @cached_property
    def costs(self) -> OperatorCosts:
        """Cached operator costs on a node of median speed."""
        nodes = sorted(self.hardware.nodes, key=lambda node: node.cores * node.gflops_per_core)
        return OperatorCosts(self.job, self.structure, nodes[len(nodes) // 2])
