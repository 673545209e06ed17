"""The description of a node that it joins with."""

import ipaddress
import os
import random
import time
from contextlib import suppress

import psutil
from msgspec.structs import asdict

from soapstone.cgroups import count_usable_cpus
from soapstone.node.link_meter import find_interface
from soapstone.node.memory import read_total_bytes
from soapstone.node.options import NodeOptions
from soapstone.node.speed_probe import ComputeSpeed
from soapstone.spec.cluster import Node
from soapstone.storage.disk import (
    BLOCK_BYTES,
    BUFFER_BYTES,
    Disk,
    allocate_buffer,
    open_direct,
    write_all,
)
from soapstone.storage.errors import DiskError
from soapstone.storage.store import ChunkStore

DEFAULT_MEMORY_FRACTION = 0.9
# What is assumed where nothing can be read or measured. Loopback: see journal/transport.md.
LOOPBACK_GBIT_S = 20.0
UNKNOWN_LINK_GBIT_S = 1.0
FAILED_DISK_MB_S = 100.0
DISK_WRITE_COUNT = 4
DISK_PROBE_SECONDS = 0.1
# A repeated probe must not take the last space from a job's step.
MIN_DISK_PROBE_FREE_BYTES = 1 << 30


def get_core_count(options: NodeOptions) -> int:
    """Return the number of threads that run kernels."""
    if isinstance(options.cores, int):
        return options.cores
    return len(options.cores) if options.cores else count_usable_cpus()


def measure_disk_write(disk: Disk) -> float | None:
    """Return the MB/s of the fastest of a few direct writes of a buffer, each with its fsync.

    Return None if the disk fails.
    """
    path = disk.directory / "profile"
    buffer = allocate_buffer(BUFFER_BYTES)
    with suppress(DiskError), disk.track_write():
        buffer[:] = random.randbytes(BLOCK_BYTES) * (len(buffer) // BLOCK_BYTES)
        descriptor = open_direct(path, os.O_WRONLY | os.O_CREAT)
        try:
            durations: list[float] = []
            while len(durations) < DISK_WRITE_COUNT and sum(durations) < DISK_PROBE_SECONDS:
                start_time = time.perf_counter()
                write_all(descriptor, buffer, 0)
                os.fsync(descriptor)
                durations.append(time.perf_counter() - start_time)
            return len(buffer) / min(durations) / 1e6
        finally:
            os.close(descriptor)
            path.unlink()
    return None


def profile_node(
    options: NodeOptions,
    store: ChunkStore,
    speed: ComputeSpeed,
    idle_memory_bytes: int,
    disk_bytes: int,
    local_host: str,
    host: str,
) -> Node:
    """Measure a node on `host`, whose interface to the cluster has the address `local_host`."""
    is_loopback = ipaddress.ip_address(local_host).is_loopback
    link_gbit_s = LOOPBACK_GBIT_S if is_loopback else _read_link_speed(local_host)
    default_memory_bytes = int(DEFAULT_MEMORY_FRACTION * read_total_bytes())
    return Node(
        name=store.identity.name,
        host=host,
        rack=options.rack,
        cores=get_core_count(options),
        memory_bytes=options.memory_bytes or default_memory_bytes,
        **asdict(speed),
        network_gbit_s=options.network_gbit_s or link_gbit_s,
        disk_write_mb_s=measure_disk_write(store.disk) or FAILED_DISK_MB_S,
        disk_bytes=disk_bytes,
        loopback=is_loopback,
        idle_memory_bytes=idle_memory_bytes,
    )


def _read_link_speed(local_host: str) -> float:
    """Return the nominal speed, which stands until the node has measured its links."""
    statistics = psutil.net_if_stats().get(find_interface(local_host) or "")
    return statistics.speed / 1000 if statistics and statistics.speed else UNKNOWN_LINK_GBIT_S
