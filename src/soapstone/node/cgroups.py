"""The limits that this process's control groups and their ancestors set, in version 1 or 2."""

import math
from collections.abc import Iterator
from pathlib import Path

SYSTEM_ROOT = Path("/")


def read_memory_limit() -> float:
    """Return the lowest memory limit in bytes, or infinity. `memory.high` stalls, so it counts."""
    limits = [
        words[0]
        for directory in _iterate_directories("memory")
        for name in ("memory.max", "memory.high", "memory.limit_in_bytes")
        if (words := _read_words(directory / name))
    ]
    return min((int(limit) for limit in limits if limit.isdigit()), default=math.inf)


def read_cpu_quota() -> float:
    """Return the lowest CPU quota, as a number of CPUs, or infinity."""
    quotas = [
        _read_words(directory / "cpu.max")
        or _read_words(directory / "cpu.cfs_quota_us")
        + _read_words(directory / "cpu.cfs_period_us")
        for directory in _iterate_directories("cpu")
    ]
    ratios = (int(words[0]) / int(words[1]) for words in quotas if words and words[0].isdigit())
    return min(ratios, default=math.inf)


def _iterate_directories(controller: str) -> Iterator[Path]:
    """A container may see its own group at the mount point, under a path that does not exist."""
    path = SYSTEM_ROOT / "proc/self/cgroup"
    for line in path.read_text().splitlines() if path.exists() else ():
        _, controllers, group = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            mount_point = SYSTEM_ROOT / "sys/fs/cgroup" / (controllers and controller)
            relative_path = Path(group.lstrip("/"))
            yield from (mount_point / part for part in (relative_path, *relative_path.parents))


def _read_words(path: Path) -> list[str]:
    return path.read_text().split() if path.exists() else []
