"""Apply a function to the files or blocks of a corpus, in parallel where that is faster."""

import multiprocessing
import os
import signal
import threading
import traceback
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import Executor, Future
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from itertools import chain, islice
from multiprocessing.connection import Connection, wait
from typing import Any, TypeVar, cast

from soapstone.cgroups import count_usable_cpus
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


def map_files(
    function: Callable[[Item], Result], items: Sequence[Item], urls: Sequence[str], read_bytes: int
) -> list[Result]:
    """Apply `function`, which reads a total of `read_bytes`, to the item of each URL.

    Remote files wait for requests, so they get threads. Local ones compete for the GIL, so they
    get processes, if there is enough work (journal/command-timings.md).
    """
    if any(map(is_url, urls)):
        return map_in_threads(function, items)
    process_count = min(len(items), count_usable_cpus(), _MAX_PROCESS_COUNT)
    if process_count < 2 or read_bytes + len(items) * _FILE_COST_BYTES < _MIN_PARALLEL_BYTES:
        return list(map(function, items))
    batch_size = -(-len(items) // (process_count * _BATCHES_PER_PROCESS))
    batches = (items[start : start + batch_size] for start in range(0, len(items), batch_size))
    results = map_in_processes(lambda batch: list(map(function, batch)), batches, process_count)
    return list(chain.from_iterable(results))


def map_in_threads(function: Callable[[Item], Result], items: Sequence[Item]) -> list[Result]:
    """Return `function` of each item. An error or Ctrl-C does not wait for running calls."""
    futures: list[Future[Result]] = [Future() for _ in items]
    tasks = deque(zip(futures, items, strict=True))

    def run_tasks() -> None:
        with suppress(IndexError):  # No task is left.
            while True:
                future, item = tasks.popleft()
                try:
                    future.set_result(function(item))
                except BaseException as error:
                    future.set_exception(error)

    try:
        for _ in range(min(len(items), _THREAD_COUNT)):
            threading.Thread(target=run_tasks, daemon=True).start()
        return [future.result() for future in futures]
    finally:
        tasks.clear()


def map_in_processes(
    function: Callable[[Item], Result], items: Iterable[Item], process_count: int
) -> Generator[Result, None, None]:
    """Yield `function` of each item in order, with a bounded number of items in memory.

    `function` is never pickled. Each process has its own connection, so a killed one cannot leave a
    reader waiting for the rest of a message, as it does in a ProcessPoolExecutor.
    """
    remaining = iter(items)
    pending: deque[Future[Result]] = deque()
    busy: dict[Connection, Future[Result]] = {}
    subject = f"one of {process_count} processes that read the input"
    with ExitStack() as stack:
        idle = [_start_child(stack, function) for _ in range(process_count)]
        while True:
            for item in islice(remaining, min(len(idle), 2 * process_count - len(pending))):
                pending.append(Future())
                connection = idle.pop()
                busy[connection] = pending[-1]
                with _report_killed_child(subject):
                    connection.send(item)
            if not pending:
                return
            if pending[0].done():
                yield pending.popleft().result()
                continue
            for connection in cast(list[Connection], wait(list(busy))):
                with _report_killed_child(subject):
                    result, error = connection.recv()
                if error is None:
                    busy.pop(connection).set_result(result)
                else:
                    busy.pop(connection).set_exception(error)
                idle.append(connection)


def start_call(
    stack: ExitStack, function: Callable[[Item], Result], item: Item
) -> Callable[[], Result]:
    """Start `function(item)` in a process that `stack` ends, and return the wait for its result.

    On one CPU, no process starts, and the returned function computes the result.
    """
    if count_usable_cpus() < 2:
        return partial(function, item)
    connection = _start_child(stack, function)
    connection.send(item)

    def wait_for_result() -> Result:
        with _report_killed_child("a child process"):
            result, error = connection.recv()
        if error is not None:
            raise error
        return result

    return wait_for_result


def run_in_order(
    executor: Executor, tasks: Iterable[Callable[[], Result]], pending_count: int
) -> Iterator[Result]:
    """Yield the results of `tasks` in order, with at most `pending_count` started in advance."""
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


def _start_child(stack: ExitStack, function: Callable[[Any], Any]) -> Connection:
    """Return the connection to a process that applies `function`. `stack` kills the process."""
    # A spawned process would run the main script of the Python client's user again.
    context = multiprocessing.get_context("fork")
    # The child inherits the mask and keeps it, so that only its parent acts on Ctrl-C.
    signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGINT, signal.SIGTERM))
    try:
        connection, child_connection = context.Pipe()
        stack.enter_context(connection)
        with child_connection:
            arguments = function, child_connection
            process = context.Process(target=_serve_parent, args=arguments)
            process.start()
        stack.callback(process.join)
        stack.callback(process.kill)
    except OSError as error:
        raise SoapstoneError(
            f"cannot start a process: {error}; on one CPU (`taskset -c N`), no process is started"
        ) from None
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)
    return connection


@contextmanager
def _report_killed_child(subject: str) -> Iterator[None]:
    try:
        yield
    except (EOFError, OSError) as error:
        raise SoapstoneError(f"{subject} was killed, possibly for lack of memory") from error


def _serve_parent(function: Callable[[Any], Any], connection: Connection) -> None:
    """Answer each item with (result, error), on one thread, until the parent ends."""
    os.environ["TOKENIZERS_PARALLELISM"] = "false"

    def exit_with_parent() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        parent.join()
        os._exit(1)

    threading.Thread(target=exit_with_parent, daemon=True).start()
    while True:
        item = connection.recv()
        try:
            connection.send((function(item), None))
        except Exception as error:
            if not isinstance(error, SoapstoneError):
                error.add_note(traceback.format_exc())
            connection.send((None, error))
