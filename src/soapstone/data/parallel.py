"""Apply a function to the files or blocks of a corpus, in parallel where that is faster."""

import multiprocessing
import os
import signal
import threading
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import (
    BrokenExecutor,
    Executor,
    Future,
    ProcessPoolExecutor,
    ThreadPoolExecutor,
)
from contextlib import contextmanager
from functools import partial
from typing import Any, TypeVar

from soapstone.data.roots import is_url
from soapstone.spec.errors import SoapstoneError

_THREAD_COUNT = 32
_MAX_PROCESS_COUNT = 16
_BATCHES_PER_PROCESS = 16
_FILE_COST_BYTES = 100_000
"""Opening a file takes about as long as scanning this many bytes."""

_MIN_PARALLEL_BYTES = 1 << 27

Item = TypeVar("Item")
Result = TypeVar("Result")

_child_function: Callable[[Any], Any]


def map_files(
    function: Callable[[Item], Result], items: Sequence[Item], urls: Sequence[str], read_bytes: int
) -> list[Result]:
    """Apply `function`, which reads `read_bytes` in all, to the item of each URL.

    Remote files wait for requests, so they get threads. Local ones compete for the GIL, so they
    get processes, if there is enough work (journal/command-timings.md).
    """
    if any(map(is_url, urls)):
        with ThreadPoolExecutor(_THREAD_COUNT) as threads:
            return list(threads.map(function, items))
    process_count = min(len(items), len(os.sched_getaffinity(0)), _MAX_PROCESS_COUNT)
    if process_count < 2 or read_bytes + len(items) * _FILE_COST_BYTES < _MIN_PARALLEL_BYTES:
        return list(map(function, items))
    batch_size = -(-len(items) // (process_count * _BATCHES_PER_PROCESS))
    with _fork_pool(function, process_count) as processes:
        return list(processes.map(_call_child_function, items, chunksize=batch_size))


def map_in_processes(
    function: Callable[[Item], Result], items: Iterable[Item], process_count: int
) -> Generator[Result, None, None]:
    """Like `map`, with a bounded number of `items` in memory. `function` is never pickled."""
    with _fork_pool(function, process_count) as processes:
        tasks = (partial(_call_child_function, item) for item in items)
        yield from run_in_order(processes, tasks, 2 * process_count)


def run_in_order(
    executor: Executor, tasks: Iterable[Callable[[], Result]], pending_count: int
) -> Iterator[Result]:
    """Yield the results of `tasks`, of which at most `pending_count` have started early."""
    pending: deque[Future[Result]] = deque()
    try:
        for task in tasks:
            pending.append(executor.submit(task))
            if len(pending) > pending_count:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        for future in pending:
            future.cancel()


@contextmanager
def _fork_pool(function: Callable[[Any], Any], process_count: int) -> Iterator[Executor]:
    """Yield processes in which `_call_child_function` calls `function`."""
    # A spawned process would run the main script of the Python client's user again.
    context = multiprocessing.get_context("fork")
    try:
        processes = ProcessPoolExecutor(process_count, context, _prepare_child, (function,))
    except (OSError, NotImplementedError) as error:
        raise SoapstoneError(
            f"cannot start {process_count} processes to read the input: {error}. Their locks need "
            "a writable /dev/shm; on one CPU (`taskset -c N`), no process is started"
        ) from None
    try:
        with processes:
            yield processes
    except BrokenExecutor as error:
        raise SoapstoneError(
            f"one of {process_count} processes that read the input was killed, possibly for "
            "lack of memory"
        ) from error


def _call_child_function(item: Any) -> Any:
    return _child_function(item)


def _prepare_child(function: Callable[[Any], Any]) -> None:
    """Use one thread, end without a traceback on Ctrl-C, and end when the parent is killed."""
    global _child_function
    _child_function = function
    os.environ["TOKENIZERS_PARALLELISM"] = "false"

    def exit_with_parent() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        parent.join()
        os._exit(1)

    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_DFL)
    threading.Thread(target=exit_with_parent, daemon=True).start()
