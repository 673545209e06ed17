"""The memory and CPU limits of this process's control groups, in versions 1 and 2.

Slurm, systemd and Kubernetes set a limit on an ancestor of the process's own group, so the lowest
value on the path to the root applies.
"""

import math
import os
from contextlib import suppress
from pathlib import Path

MEMBERSHIP_PATH = Path("/proc/self/cgroup")
MOUNT_DIRECTORY = Path("/sys/fs/cgroup")

_MEMORY_FILE_NAMES = ("memory.max", "memory.high", "memory.limit_in_bytes")


def limit_memory_bytes(byte_count: int) -> int:
    """Return `byte_count`, or the lowest memory limit if that is lower."""
    limits = (
        limit
        for directory in _list_directories("memory")
        for name in _MEMORY_FILE_NAMES
        for limit in _read_numbers(directory / name)
    )
    return min([byte_count, *limits])


def limit_cpu_count(cpu_count: int) -> int:
    """Return `cpu_count`, or the whole CPUs of the lowest quota if those are fewer, but at least 1.

    The kernel suspends all threads of a group that has used its quota, so it is rounded down.
    """
    for directory in _list_directories("cpu"):
        names = ("cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us")
        match [number for name in names for number in _read_numbers(directory / name)]:
            case [quota, period]:
                cpu_count = min(cpu_count, max(1, math.floor(quota / period)))
    return cpu_count


def count_usable_cpus() -> int:
    """Return the number of threads of this process that can compute at the same time."""
    return limit_cpu_count(len(os.sched_getaffinity(0)))


def _list_directories(controller: str) -> list[Path]:
    """Return the directories of the process's groups and their ancestors, which may not exist.

    A container may have its own group mounted as the root.
    """
    directories = []
    with suppress(FileNotFoundError):
        for line in MEMBERSHIP_PATH.read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if not controllers or controller in controllers.split(","):
                root = MOUNT_DIRECTORY / controller if controllers else MOUNT_DIRECTORY
                group = Path(path.lstrip("/"))
                directories += [root / ancestor for ancestor in (group, *group.parents)]
    return directories


def _read_numbers(path: Path) -> list[int]:
    """Return the numbers in `path`, without "max" and -1, which mean no limit."""
    with suppress(OSError):
        return [int(word) for word in path.read_text().split() if word.isdecimal()]
    return []
