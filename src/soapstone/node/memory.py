"""The memory of all of a node's processes, and the memory that the machine has free."""

import ctypes
import time
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import psutil

from soapstone.cgroups import limit_memory_bytes
from soapstone.spec.cluster import COPIED_PAGE_BYTES

# The kernel walks a process's page tables to compute its private size.
_PRIVATE_INTERVAL_SECONDS = 10.0

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8
_LARGE_BLOCK_BYTES = 1 << 20


def read_available_bytes() -> int:
    """Return the machine's available memory, or the limit of a cgroup if that is lower."""
    return limit_memory_bytes(psutil.virtual_memory().available)


def read_total_bytes() -> int:
    """Return the machine's memory, or the limit of a cgroup if that is lower."""
    return limit_memory_bytes(psutil.virtual_memory().total)


def use_one_heap() -> None:
    """Make the later threads of this process and of its forks allocate from one heap of glibc.

    By default each thread gets its own, up to eight for each core, and each keeps what it has
    freed: 42 MB after 200 connections to a store. Python allocates under the GIL anyway.
    """
    _set_malloc_option(_M_ARENA_MAX, 1)


def release_large_blocks_on_free() -> None:
    """Make glibc's `free` return this process's large blocks to Linux, whichever thread made them.

    `pathlib` interns each new file name, so Python reallocates its 2 MB table of interned strings
    every few thousand steps. By default each thread's heap would keep two of those.
    """
    _set_malloc_option(_M_MMAP_THRESHOLD, _LARGE_BLOCK_BYTES)
    _set_malloc_option(_M_TRIM_THRESHOLD, _LARGE_BLOCK_BYTES)


def _set_malloc_option(option: int, value: int) -> None:
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(option, value)


class MemoryMeter:
    """Measures the anonymous memory of the agent `agent_id`, of its zygote and of their children.

    The pages that all forks share count once and in full, in the worker or else in the zygote, and
    the other processes count with their private pages. So the figures do not depend on the host's
    other processes. Mapped files do not count, since Linux can evict them.

    Attributes:
        memory_bytes: The memory of all processes.
        peak_memory_bytes: Its maximum since `reset_peak`, without other jobs' backup writers.
        unreclaimable_bytes: `memory_bytes` without backup writers, which must not stop a job.
        list_writers: Returns for each backup writer's id whether it is of the worker's job.
    """

    def __init__(self, agent_id: int | None = None, zygote_id: int | None = None) -> None:
        self.memory_bytes = self.peak_memory_bytes = self.unreclaimable_bytes = 0
        self.list_writers: Callable[[], Mapping[int, bool]] = dict
        self._agent_id = agent_id
        self._zygote_id = zygote_id
        self._replayer_ids: Sequence[int] = ()
        self._private_bytes = 0
        self._max_file_bytes = 0
        self._next_private_time = 0.0

    def set_replayers(self, process_ids: Sequence[int]) -> None:
        """Count the store's replayers `process_ids`, and no earlier ones."""
        self._replayer_ids = process_ids
        self._next_private_time = 0.0

    def reset_peak(self) -> None:
        """Start a new peak, for a new worker."""
        self.peak_memory_bytes = 0
        self._next_private_time = 0.0

    def measure_memory(self, worker_id: int | None, refresh_base: bool = False) -> None:
        """Update all figures. Linux tracks the worker's peak between calls."""
        if refresh_base or time.monotonic() >= self._next_private_time:
            self._next_private_time = time.monotonic() + _PRIVATE_INTERVAL_SECONDS
            process_ids = (self._agent_id, *self._replayer_ids) if self._zygote_id else ()
            sizes = [_read_sizes(process_id, "smaps_rollup") for process_id in process_ids]
            self._private_bytes = sum(size["Private_Dirty"] for size in sizes)
        fork = _read_sizes(worker_id or self._zygote_id or self._agent_id, "status")
        base_bytes = self._private_bytes + (COPIED_PAGE_BYTES if worker_id else 0)
        self.unreclaimable_bytes = base_bytes + fork["RssAnon"] + fork["RssShmem"]
        self.memory_bytes = self.unreclaimable_bytes
        own_bytes = 0
        for process_id, is_own in self.list_writers().items():
            writer_bytes = _read_sizes(process_id, "status")["RssAnon"]
            self.memory_bytes += writer_bytes
            own_bytes += is_own * writer_bytes
        self.peak_memory_bytes = max(self.peak_memory_bytes, self.unreclaimable_bytes + own_bytes)
        if not worker_id:
            self._max_file_bytes = 0
        else:
            # The kernel's peak includes files, which may have been evicted since.
            self._max_file_bytes = max(self._max_file_bytes, fork["RssFile"])
            peak_bytes = base_bytes + fork["VmHWM"] - self._max_file_bytes
            self.peak_memory_bytes = max(self.peak_memory_bytes, peak_bytes)


def _read_sizes(process_id: int | None, file_name: str) -> Counter[str]:
    """Return the sizes in a file of /proc in bytes. It has none if it cannot be read."""
    sizes: Counter[str] = Counter()
    with suppress(OSError):
        for line in Path(f"/proc/{process_id}/{file_name}").read_text().splitlines():
            if line.endswith(" kB"):
                name, kibibytes, _ = line.split()
                sizes[name.rstrip(":")] = int(kibibytes) * 1024
    return sizes
