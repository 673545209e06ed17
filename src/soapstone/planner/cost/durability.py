"""What storing every step costs, and the choice between full state and the redo log."""

from itertools import chain
from statistics import fmean
from typing import NamedTuple

from soapstone.graph.encoding import FLOAT32
from soapstone.graph.graph import Graph
from soapstone.planner.cost import rates
from soapstone.planner.cost.hardware import Hardware
from soapstone.planner.workload import get_step_tokens
from soapstone.spec.checkpoint_steps import count_required_checkpoints, derives_snapshots
from soapstone.spec.job import Job
from soapstone.spec.precision import Precision

_SHORT_INTERVALS = (2, 3, 4)
_LONG_INTERVAL = 8
"""Longer ones save few bytes, and lengthen recovery (journal/redo-log.md)."""

_MAX_CORE_FRACTION = 0.01
_MAX_TRANSFER_FRACTION = 0.5
"""The parts of a step for which storing it may occupy the cores, and the disks or links."""

_DRIVE_WRITES_PER_DAY = 1.0
_NEGLIGIBLE_DRIVE_WRITES = 10.0
"""The wear that a job may cause: the usual rating of a server's SSD, or this much in all."""

_MAX_DISK_FRACTION = 0.5
"""The rest is for uneven owners, default kept checkpoints and exports."""

_MAX_SPARE_DISK_FRACTION = 0.75
"""Beyond that, a short log may take this part of what full state would leave free."""

_MIN_LOGGED_NODE_BYTES = 8 << 20
"""For a smaller state on each node, a commit's fixed costs exceed those of its bytes."""


class ModelWork(NamedTuple):
    """The parameters that a step stores, and the FLOPs of the products that it computes."""

    parameter_count: int
    step_flops: float


def measure_model_work(job: Job, graph: Graph) -> ModelWork:
    """Return the work of a step of `job`, from the passes of its `graph`."""
    tokens = job.data.max_sample_tokens
    passes = (graph.list_passes(op, op.get_whole_shard(tokens)) for op in graph.operators)
    costs = (work.cost for work in chain(*passes))
    flops = sum(cost.flops for cost in costs if cost.kind != "rowwise")
    return ModelWork(graph.parameter_count, flops / tokens * get_step_tokens(job))


def get_written_bytes_per_element(job: Job, snapshot_interval: int) -> float:
    """Return the mean bytes that a step adds to one copy, if no floats pack."""
    is_packed = job.precision == Precision.INT8
    link_bytes = rates.LOGGED_GRID_BYTES if is_packed else rates.GRADIENT_BYTES_PER_ELEMENT
    gradient_bytes = (snapshot_interval - 1) * link_bytes
    return (rates.STATE_BYTES_PER_ELEMENT + gradient_bytes) / snapshot_interval


def get_sent_bytes_per_element(job: Job, snapshot_interval: int) -> float:
    """Return the mean bytes that a step sends to the second holder."""
    link_bytes = rates.GRADIENT_BYTES_PER_ELEMENT * rates.get_packed_fraction(FLOAT32)
    if job.precision == Precision.INT8:
        link_bytes = rates.LOGGED_GRID_BYTES
    if derives_snapshots(snapshot_interval):
        return link_bytes
    gradient_bytes = (snapshot_interval - 1) * link_bytes
    return (rates.STATE_BYTES_PER_ELEMENT + gradient_bytes) / snapshot_interval


def get_replayed_bytes_per_element(snapshot_interval: int) -> float:
    """Return the mean bytes that one holder reads and replays in a step, at the cost of writes.

    A packed gradient takes as long as its float32 bytes.
    """
    chain_count = snapshot_interval - (not derives_snapshots(snapshot_interval))
    gradient_bytes = (chain_count + 1) / 2 * rates.GRADIENT_BYTES_PER_ELEMENT
    return chain_count / snapshot_interval * (rates.STATE_BYTES_PER_ELEMENT + gradient_bytes)


def get_log_bytes_per_element(snapshot_interval: int) -> int:
    """Return the most bytes that the redo log adds to one copy of a step's snapshot."""
    return (snapshot_interval - 1) * rates.GRADIENT_BYTES_PER_ELEMENT // 2


def get_disk_bytes_per_element(job: Job, snapshot_interval: int) -> int:
    """Return the peak disk space per owned element, for its own copy and a partner's equal share.

    At the peak, a full snapshot is being written while the previous one and its log are needed.
    """
    snapshot_bytes = rates.STATE_BYTES_PER_ELEMENT * (2 + count_required_checkpoints(job))
    return 2 * (snapshot_bytes + get_log_bytes_per_element(snapshot_interval))


def choose_snapshot_interval(job: Job, work: ModelWork, hardware: Hardware) -> int:
    """Return the shortest interval that is cheap in time, or else the cheapest that fits.

    An interval is considered only if it causes little wear, or if no longer one fits.
    """
    if not hardware.nodes:
        return 1
    node_elements = work.parameter_count / len(hardware)
    if node_elements * rates.STATE_BYTES_PER_ELEMENT < _MIN_LOGGED_NODE_BYTES:
        return 1
    disk_bytes = min(node.disk_bytes for node in hardware.nodes) / node_elements
    fitting = _list_fitting_intervals(job, disk_bytes, len(hardware))
    fitting = [i for i in fitting if not _has_excessive_wear(job, work, hardware, i)] or fitting[
        -1:
    ]
    return min(fitting, key=lambda i: max(1.0, _compute_time_ratio(job, work, hardware, i)))


def _list_fitting_intervals(job: Job, disk_bytes: float, node_count: int) -> list[int]:
    """Return 1, and the intervals to consider with `disk_bytes` for each owned element.

    If full state fits after the loss of a node, the log leaves space for that plan's first step.
    """
    full_bytes = get_disk_bytes_per_element(job, 1)
    max_bytes = full_bytes + _MAX_SPARE_DISK_FRACTION * (disk_bytes - full_bytes)
    growth = 1 / max(1, node_count - 1)
    if full_bytes * (1 + growth) <= disk_bytes:
        max_bytes = min(max_bytes, disk_bytes - 2 * rates.STATE_BYTES_PER_ELEMENT * growth)
    short = [i for i in _SHORT_INTERVALS if get_disk_bytes_per_element(job, i) <= max_bytes]
    has_space = get_disk_bytes_per_element(job, _LONG_INTERVAL) <= _MAX_DISK_FRACTION * disk_bytes
    return [1, *short[-1:], *[_LONG_INTERVAL] * has_space]


def _estimate_step_seconds(work: ModelWork, hardware: Hardware) -> float:
    """Return the time of a step's matrix products, since no plan exists yet."""
    gflops = sum(map(hardware.get_gflops, range(len(hardware))))
    return work.step_flops / (gflops * 1e9)


def _has_excessive_wear(job: Job, work: ModelWork, hardware: Hardware, interval: int) -> bool:
    """Return whether a snapshot every `interval` steps, with its log, exceeds the limit on wear."""
    step_count = job.last_step - job.start_step
    step_bytes = 2 * work.parameter_count * get_written_bytes_per_element(job, interval)
    drive_writes = step_count * step_bytes / sum(node.disk_bytes for node in hardware.nodes)
    speedup = min(node.get_product_speedup(job.precision) for node in hardware.nodes)
    job_days = step_count * _estimate_step_seconds(work, hardware) / speedup / 86400
    return drive_writes > max(_DRIVE_WRITES_PER_DAY * job_days, _NEGLIGIBLE_DRIVE_WRITES)


def _compute_time_ratio(
    job: Job, work: ModelWork, hardware: Hardware, snapshot_interval: int
) -> float:
    """Return the largest ratio of the time that storing a step takes to its limit."""
    nodes = range(len(hardware))
    gflops = sum(map(hardware.get_gflops, nodes))
    written_bytes = 2 * work.parameter_count * get_written_bytes_per_element(job, snapshot_interval)
    disk_bytes = written_bytes + work.parameter_count * get_replayed_bytes_per_element(
        snapshot_interval
    )
    core_seconds = disk_bytes * rates.STORE_SECONDS_PER_BYTE * rates.REFERENCE_GFLOPS / gflops
    sent_bytes = work.parameter_count * get_sent_bytes_per_element(job, snapshot_interval)
    # They are both sent and received.
    core_seconds += fmean(
        hardware.get_driver_seconds(n, 2 * sent_bytes / len(nodes), 0) for n in nodes
    )
    disk_rate = sum(1 / (hardware.disk_byte_seconds[n] * hardware.nodes_per_disk[n]) for n in nodes)
    link_rates = {
        node.host: 1 / hardware.nic_byte_seconds[n] for n, node in enumerate(hardware.nodes)
    }
    transfer_seconds = max(disk_bytes / disk_rate, sent_bytes / sum(link_rates.values()))
    required_seconds = max(
        core_seconds / _MAX_CORE_FRACTION, transfer_seconds / _MAX_TRANSFER_FRACTION
    )
    return required_seconds / _estimate_step_seconds(work, hardware)
