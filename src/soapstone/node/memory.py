"""The memory of all of a node's processes, and the memory that the machine has free."""

import ctypes
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import psutil

from soapstone.cgroups import limit_memory_bytes

# The kernel walks a process's page tables to compute its proportional size.
_BASE_INTERVAL_SECONDS = 10.0

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_LARGE_BLOCK_BYTES = 1 << 20


def read_available_bytes() -> int:
    """Return the machine's available memory, or the limit of a cgroup if that is lower."""
    return limit_memory_bytes(psutil.virtual_memory().available)


def read_total_bytes() -> int:
    """Return the machine's memory, or the limit of a cgroup if that is lower."""
    return limit_memory_bytes(psutil.virtual_memory().total)


def release_large_blocks_on_free() -> None:
    """Make glibc's `free` return this process's large blocks to Linux, whichever thread made them.

    `pathlib` interns each new file name, so Python reallocates its 2 MB table of interned strings
    every few thousand steps. By default each thread's heap would keep two of those.
    """
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, _LARGE_BLOCK_BYTES)
        mallopt(_M_TRIM_THRESHOLD, _LARGE_BLOCK_BYTES)


class MemoryMeter:
    """Measures the long-lived processes `base_process_ids`, and the current worker.

    The former count with their proportional set size, since they share pages with each other and
    with other nodes. The worker counts with its whole resident set, so the sum is an upper bound.
    """

    def __init__(self, base_process_ids: Sequence[int]) -> None:
        self.memory_bytes = self.peak_memory_bytes = 0
        self.unreclaimable_bytes = 0
        """`memory_bytes` without the worker's mapped files, which Linux can evict."""
        self._base_process_ids = base_process_ids
        self._replayer_ids: Sequence[int] = ()
        self._base_bytes = 0
        self._next_base_time = 0.0

    def set_replayers(self, process_ids: Sequence[int]) -> None:
        """Count the store's replayers `process_ids` like the long-lived processes."""
        self._replayer_ids = process_ids

    def reset_peak(self) -> None:
        """Start a new peak, for a new worker."""
        self.peak_memory_bytes = 0

    def measure_memory(self, worker_id: int | None, refresh_base: bool = False) -> None:
        """Update all figures. Linux tracks the worker's peak between calls."""
        if refresh_base or time.monotonic() >= self._next_base_time:
            self._next_base_time = time.monotonic() + _BASE_INTERVAL_SECONDS
            process_ids = (*self._base_process_ids, *self._replayer_ids)
            sizes = [_read_sizes(process_id, "smaps_rollup") for process_id in process_ids]
            self._base_bytes = sum(size["Pss"] for size in sizes)
        worker = Counter() if worker_id is None else _read_sizes(worker_id, "status")
        self.memory_bytes = self._base_bytes + worker["VmRSS"]
        self.unreclaimable_bytes = self.memory_bytes - worker["RssFile"]
        self.peak_memory_bytes = max(self.peak_memory_bytes, self._base_bytes + worker["VmHWM"])


def _read_sizes(process_id: int, file_name: str) -> Counter[str]:
    """Return the sizes in a file of /proc in bytes. They are 0 if it cannot be read."""
    sizes: Counter[str] = Counter()
    with suppress(OSError):
        for line in Path(f"/proc/{process_id}/{file_name}").read_text().splitlines():
            if line.endswith(" kB"):
                name, kibibytes, _ = line.split()
                sizes[name.rstrip(":")] = int(kibibytes) * 1024
    return sizes
