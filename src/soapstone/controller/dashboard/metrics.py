"""The cluster's state as Prometheus metrics."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import get_args

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from soapstone.protocol.api import JobStatus, JobSummary, NodeStatus
from soapstone.protocol.record import JobState

JOB_GAUGES: dict[str, tuple[str, Callable[[JobStatus], float | None]]] = {
    "step": ("The last committed step.", lambda job: job.step),
    "last_step": ("The step at which the job finishes.", lambda job: job.last_step),
    "loss": ("The loss of the last step.", lambda job: job.loss),
    "tokens_per_second": (
        "The rate of recent steps, and 0 unless the job is running.",
        lambda job: job.tokens_per_second if job.state == "running" else 0,
    ),
    "step_seconds": (
        "The last step's time.",
        lambda job: job.latest.step_seconds if job.latest else None,
    ),
    "commit_timestamp_seconds": (
        "The Unix time of the last commit.",
        lambda job: job.latest.committed_at if job.latest else None,
    ),
    "nodes": ("Nodes with a worker of the job.", lambda job: len(job.nodes)),
    "recoveries": ("Restarts after a fault, successful or not.", lambda job: job.recovery_count),
}
NODE_GAUGES: dict[str, tuple[str, Callable[[NodeStatus], float | None]]] = {
    "healthy": ("0 if the node has a problem.", lambda node: node.problem is None),
    "draining": ("1 if the node is draining.", lambda node: node.is_draining),
    "busy": ("1 if the node runs a job.", lambda node: node.job_id is not None),
    "memory_bytes": ("The memory of the node's processes.", lambda node: node.memory_bytes),
    "free_disk_bytes": ("Free space for the store.", lambda node: node.free_disk_bytes),
    "relative_compute_time": (
        "Compute time in a step over the median of the job's nodes.",
        lambda node: node.relative_compute_time,
    ),
    "cpu_speed": (
        "CPU speed in recent steps, relative to the node's profile.",
        lambda node: node.speed.cpu if node.speed else None,
    ),
}

Samples = Sequence[tuple[Sequence[str], float | None]]


@dataclass(eq=False)
class ClusterCollector(Collector):
    """One snapshot. `jobs` have not ended: the others count only in `summary`."""

    summary: JobSummary
    jobs: Sequence[JobStatus]
    nodes: Sequence[NodeStatus]

    def collect(self) -> Iterator[Metric]:
        counts = self.summary.job_counts
        states = [([state], counts.get(state, 0)) for state in get_args(JobState)]
        yield _build_gauge("jobs", "Jobs by state.", ["state"], states)
        copies: Samples = [([], self.summary.underreplicated_count)]
        yield _build_gauge("underreplicated_jobs", "Jobs with fewer than two copies.", [], copies)
        uncounted: Samples = [([], self.summary.uncounted_count)]
        yield _build_gauge("uncounted_jobs", "Jobs whose copies are not counted.", [], uncounted)
        for name, (description, get_job_value) in JOB_GAUGES.items():
            samples = [([job.job_id, job.name], get_job_value(job)) for job in self.jobs]
            yield _build_gauge(f"job_{name}", description, ["job_id", "name"], samples)
        connections = [([node.node.name], node.is_connected) for node in self.nodes]
        yield _build_gauge("node_connected", "1 if the node is connected.", ["node"], connections)
        connected = [node for node in self.nodes if node.is_connected]
        for name, (description, get_node_value) in NODE_GAUGES.items():
            samples = [([node.node.name], get_node_value(node)) for node in connected]
            yield _build_gauge(f"node_{name}", description, ["node"], samples)


def format_metrics(
    summary: JobSummary, jobs: Sequence[JobStatus], nodes: Sequence[NodeStatus]
) -> bytes:
    """Return the metrics of the cluster and of this process, in Prometheus's text format."""
    registry = CollectorRegistry()
    registry.register(ClusterCollector(summary, jobs, nodes))
    ProcessCollector(registry=registry)
    return generate_latest(registry)


def _build_gauge(name: str, description: str, labels: list[str], samples: Samples) -> Metric:
    gauge = GaugeMetricFamily(f"soapstone_{name}", description, labels=labels)
    for label_values, value in samples:
        if value is not None:
            gauge.add_metric(label_values, value)
    return gauge
