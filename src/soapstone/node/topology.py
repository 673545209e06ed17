"""The sockets, NUMA domains, last-level caches and SMT siblings of the available CPUs."""

import itertools
import os
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

CPU_DIRECTORY = Path("/sys/devices/system/cpu")


class Core(NamedTuple):
    """A physical core with the available `cpu_ids`, which are SMT siblings.

    Cores with equal fields share that part of the machine, so sorted cores are near each other.
    """

    socket: int
    domain: int
    cache: str
    cpu_ids: tuple[int, ...]


def list_cores() -> list[Core]:
    """Return the cores on which this process may run, sorted."""
    cores: dict[str, Core] = {}
    for cpu_id in sorted(os.sched_getaffinity(0)):
        directory = CPU_DIRECTORY / f"cpu{cpu_id}"
        siblings = _read_attribute(directory / "topology/thread_siblings_list", str(cpu_id))
        core = cores.get(siblings) or Core(
            int(_read_attribute(directory / "topology/physical_package_id", "0")),
            min((int(path.name[len("node") :]) for path in directory.glob("node*")), default=0),
            _read_attribute(directory / "cache/index3/shared_cpu_list", ""),
            (),
        )
        cores[siblings] = core._replace(cpu_ids=(*core.cpu_ids, cpu_id))
    return sorted(cores.values(), key=lambda core: (*core[:2], _get_first_id(core.cache), core))


def count_numa_sockets(cores: Sequence[Core]) -> int:
    """Return the number of sockets that have memory of their own.

    A virtual machine may call each CPU a socket, but has only one NUMA domain then.
    """
    return min(len({core.socket for core in cores}), len({core.domain for core in cores}))


def divide_cores(cores: Sequence[Core], part_count: int) -> list[list[Core]]:
    """Return `part_count` disjoint parts of the sorted `cores`, of the largest equal size.

    Each lies within one cache if all can, or else within one domain, or else within one socket.
    """
    size = len(cores) // part_count
    for field_count in (3, 2, 1, 0):
        groups = [list(group) for _, group in itertools.groupby(cores, lambda c: c[:field_count])]  # noqa: B023
        parts = [
            group[start : start + size]
            for group in groups
            for start in range(0, len(group) - size + 1, size)
        ]
        if len(parts) >= part_count:
            break
    return parts[:part_count]


def add_siblings(cpu_ids: Sequence[int]) -> set[int]:
    """Return `cpu_ids` with their available SMT siblings."""
    cores = (core for core in list_cores() if not set(core.cpu_ids).isdisjoint(cpu_ids))
    return {cpu_id for core in cores for cpu_id in core.cpu_ids}


def _get_first_id(cpu_list: str) -> int:
    return int(cpu_list.replace("-", ",").split(",")[0] or 0)


def _read_attribute(path: Path, default: str) -> str:
    """Return the text at `path`, or `default` in a sandbox or on a CPU that has no such file."""
    return path.read_text().strip() if path.exists() else default
