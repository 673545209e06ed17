"""Apply a function to each file of a corpus, in parallel where that is faster."""

import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import TypeVar

from soapstone.data.roots import is_url

_THREAD_COUNT = 32
_MAX_PROCESS_COUNT = 16
_BATCHES_PER_PROCESS = 16
_FILE_COST_BYTES = 100_000
"""Opening a file takes about as long as scanning this many bytes."""

_MIN_PARALLEL_BYTES = 1 << 27

Item = TypeVar("Item")
Result = TypeVar("Result")


def map_files(
    function: Callable[[Item], Result], items: Sequence[Item], urls: Sequence[str], read_bytes: int
) -> list[Result]:
    """Apply the picklable `function`, which reads `read_bytes` in all, to the item of each URL.

    Remote files wait for requests, so they get threads. Local ones compete for the GIL, so they
    get processes, if there is enough work (journal/command-timings.md).
    """
    if any(map(is_url, urls)):
        with ThreadPoolExecutor(_THREAD_COUNT) as threads:
            return list(threads.map(function, items))
    process_count = min(len(items), len(os.sched_getaffinity(0)), _MAX_PROCESS_COUNT)
    if process_count < 2 or read_bytes + len(items) * _FILE_COST_BYTES < _MIN_PARALLEL_BYTES:
        return list(map(function, items))
    # A spawned process would run the main script of the Python client's user again.
    context = multiprocessing.get_context("fork")
    batch_size = -(-len(items) // (process_count * _BATCHES_PER_PROCESS))
    with ProcessPoolExecutor(process_count, context, _prepare_child) as processes:
        return list(processes.map(function, items, chunksize=batch_size))


def _prepare_child() -> None:
    """End without a traceback on Ctrl-C, and end when the parent is killed."""

    def exit_with_parent() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        parent.join()
        os._exit(1)

    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_DFL)
    threading.Thread(target=exit_with_parent, daemon=True).start()
