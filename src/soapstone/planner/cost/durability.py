"""What storing every step costs, and the choice between full state and the redo log."""

import numpy as np

from soapstone.planner.cost import rates
from soapstone.planner.cost.hardware import NETWORK_DOMAINS, Floats, Hardware, Resource, Traffic
from soapstone.planner.cost.structure import GraphStructure
from soapstone.planner.workload import get_step_tokens
from soapstone.spec.checkpoint_steps import count_required_checkpoints
from soapstone.spec.job import Job
from soapstone.spec.precision import Precision

_SHORT_INTERVALS = (2, 3, 4)
_LONG_INTERVAL = 8
"""Longer ones save few bytes, and lengthen recovery (journal/redo-log.md)."""

_MAX_CORE_FRACTION = 0.01
_MAX_TRANSFER_FRACTION = 0.5
"""The parts of a step for which storing it may occupy the cores, and the disks or links."""

RATED_DRIVE_WRITES_PER_DAY = 1.0
_NEGLIGIBLE_DRIVE_WRITES = 10.0
"""The wear that a job may cause: the usual rating of a server's SSD, or this much in all."""

_MAX_DISK_FRACTION = 0.5
"""The rest is for uneven owners, default kept checkpoints and exports."""

_MAX_SPARE_DISK_FRACTION = 0.75
"""Beyond that, a short log may take this part of what full state would leave free."""

_MIN_LOGGED_NODE_BYTES = 8 << 20
"""For a smaller state on each node, a commit's fixed costs exceed those of its bytes."""

_MIN_TWIN_SAVING_SECONDS = 15e-9
"""Five times what a twin spends on updating, hashing and verifying an element."""


def get_written_bytes_per_element(job: Job, snapshot_interval: int) -> float:
    """Return the mean bytes that a step adds to one copy."""
    is_dithered = job.precision == Precision.INT8
    size = rates.PACKED_DITHERED_BYTES if is_dithered else rates.GRADIENT_BYTES_PER_ELEMENT
    return (rates.STATE_BYTES_PER_ELEMENT + (snapshot_interval - 1) * size) / snapshot_interval


def get_log_bytes_per_element(snapshot_interval: int) -> int:
    """Return the most bytes that the redo log adds to one copy of a step's snapshot."""
    return (snapshot_interval - 1) * rates.GRADIENT_BYTES_PER_ELEMENT // 2


def get_disk_bytes_per_element(job: Job, snapshot_interval: int) -> int:
    """Return the peak disk space per owned element, for its own copy and a partner's equal share.

    At the peak, a full snapshot is being written while the previous one and its log are needed.
    """
    snapshot_bytes = rates.STATE_BYTES_PER_ELEMENT * (2 + count_required_checkpoints(job))
    return 2 * (snapshot_bytes + get_log_bytes_per_element(snapshot_interval))


def measure_store_usage(hardware: Hardware, byte_counts: Floats, sent_bytes: Floats) -> Floats:
    """Return the usage of storing each node's `byte_counts` there and on a distant, like node."""
    parts = np.array([[sent_bytes * (hardware.domain_counts[d] > 1)] for d in NETWORK_DOMAINS])
    usage = hardware.measure_usage(Traffic(parts, parts), np.ones(1), np.zeros(1))
    write_seconds = 2 * byte_counts * rates.STORE_SECONDS_PER_BYTE * hardware.thread_scales
    usage[Resource.CORES] += write_seconds / hardware.core_counts
    usage[Resource.DISK] = min(2, len(hardware)) * byte_counts * hardware.disk_byte_seconds
    return usage


def choose_snapshot_interval(job: Job, structure: GraphStructure, hardware: Hardware) -> int:
    """Return the shortest interval that is cheap in time and wear, or the longest that fits."""
    disk_bytes = hardware.disk_bytes[hardware.disk_bytes > 0]
    node_elements = structure.graph.parameter_count / max(1, len(disk_bytes))
    is_small = node_elements * rates.STATE_BYTES_PER_ELEMENT < _MIN_LOGGED_NODE_BYTES
    if is_small or not len(disk_bytes):
        return 1
    fitting = _list_fitting_intervals(job, float(disk_bytes.min()) / node_elements, len(disk_bytes))
    # The choice precedes the search, so the step time is that of the products alone.
    step_gflop = sum(structure.operator_flops) * get_step_tokens(job) / 1e9
    step_seconds = step_gflop / hardware.gflops.sum()
    owned = node_elements * (hardware.disk_bytes > 0)
    for interval in fitting:
        if _is_cheap(
            job, hardware, owned * get_written_bytes_per_element(job, interval), step_seconds
        ):
            return interval
    return max(fitting)


def is_mirroring_cheaper(hardware: Hardware, written_bytes_per_element: float) -> bool:
    """Return whether sending a commit costs most nodes much more than a twin's update does."""
    min_byte_seconds = _MIN_TWIN_SAVING_SECONDS / written_bytes_per_element
    cpu_seconds = np.array([2e-9 * node.network_cpu_seconds_per_gb for node in hardware.nodes])
    is_remote = [not node.loopback for node in hardware.nodes]
    byte_seconds = (cpu_seconds + hardware.nic_byte_seconds)[is_remote]
    return bool(2 * sum(seconds >= min_byte_seconds for seconds in byte_seconds) > len(hardware))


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


def _is_cheap(job: Job, hardware: Hardware, byte_counts: Floats, step_seconds: float) -> bool:
    usage = measure_store_usage(hardware, byte_counts, byte_counts)
    seconds = hardware.sum_shared_usage(usage)[:, 0]
    step_count = job.last_step - job.start_step
    drive_writes = 2 * step_count * byte_counts.sum() / hardware.disk_bytes.sum()
    rated_writes = RATED_DRIVE_WRITES_PER_DAY * step_count * step_seconds / 86400
    return bool(
        seconds[Resource.CORES].mean() <= _MAX_CORE_FRACTION * step_seconds
        and np.median(seconds, axis=1).max() <= _MAX_TRANSFER_FRACTION * step_seconds
        and drive_writes <= max(rated_writes, _NEGLIGIBLE_DRIVE_WRITES)
    )
