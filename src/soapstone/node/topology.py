"""The sockets, NUMA domains, caches and SMT siblings of the CPUs that this process may use."""

import ctypes
import os
import platform
from collections import defaultdict
from collections.abc import Collection
from pathlib import Path
from typing import NamedTuple

from soapstone.node import cgroups

_SET_MEMPOLICY_NUMBERS = {"x86_64": 238, "aarch64": 237}
_MPOL_INTERLEAVE = 3
_MASK_BITS = 1024


class Core(NamedTuple):
    """A physical core. `cpu_ids` are its allowed SMT siblings, and `cache_id` is its L3 cache."""

    socket_id: int
    numa_domain: int
    cache_id: int
    cpu_ids: tuple[int, ...]


def list_cores() -> list[Core]:
    """Return the allowed cores. Those of one socket, NUMA domain or cache are consecutive."""
    siblings: dict[str, list[int]] = defaultdict(list)
    for cpu_id in sorted(os.sched_getaffinity(0)):
        siblings[_read_value(cpu_id, "topology/thread_siblings_list") or str(cpu_id)].append(cpu_id)
    return sorted(_describe_core(tuple(cpu_ids)) for cpu_ids in siblings.values())


def count_usable_cores() -> int:
    """Return the number of allowed cores, or the CPU quota if that is lower.

    Siblings share the vector units that one kernel thread fills, and a pool that exceeds its quota
    spends it on threads that wait for a throttled one.
    """
    return max(1, int(min(len(list_cores()), cgroups.read_cpu_quota())))


def confine_process(cpu_ids: Collection[int]) -> None:
    """Allow this process `cpu_ids` and their siblings, on which its I/O threads can run."""
    cores = [core for core in list_cores() if any(cpu_id in cpu_ids for cpu_id in core.cpu_ids)]
    os.sched_setaffinity(0, [cpu_id for core in cores for cpu_id in core.cpu_ids])


def interleave_memory() -> None:
    """Spread the pages of this process and its children over its NUMA domains, if it has several.

    Every thread reads the whole arena. Within one domain, Linux allocates locally by default.
    A container may forbid the call, which costs only speed.
    """
    domains = {core.numa_domain for core in list_cores()}
    if len(domains) > 1 and (number := _SET_MEMPOLICY_NUMBERS.get(platform.machine())):
        mask = sum(1 << domain for domain in domains).to_bytes(_MASK_BITS // 8, "little")
        ctypes.CDLL(None).syscall(number, _MPOL_INTERLEAVE, mask, ctypes.c_ulong(_MASK_BITS))


def _describe_core(cpu_ids: tuple[int, ...]) -> Core:
    links = _get_cpu_directory(cpu_ids[0]).glob("node[0-9]*")
    return Core(
        socket_id=int(_read_value(cpu_ids[0], "topology/physical_package_id") or 0),
        numa_domain=min((int(link.name.removeprefix("node")) for link in links), default=0),
        cache_id=int(_read_value(cpu_ids[0], "cache/index3/id") or 0),
        cpu_ids=cpu_ids,
    )


def _get_cpu_directory(cpu_id: int) -> Path:
    return cgroups.SYSTEM_ROOT / f"sys/devices/system/cpu/cpu{cpu_id}"


def _read_value(cpu_id: int, name: str) -> str | None:
    """Sandboxes and some virtual machines have no such file."""
    path = _get_cpu_directory(cpu_id) / name
    return path.read_text().strip() if path.exists() else None
