"""Apply a function to the items of several streams, which threads read ahead of the processes.

The first unfinished stream has priority. Later ones only supply the processes that it leaves idle,
as one xz file does on many cores (journal/tokenize-inputs.md).
"""

import pickle
import queue
import tempfile
import threading
from collections import defaultdict
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from typing import IO, Any, TypeVar

from soapstone.data.parallel import map_in_processes
from soapstone.spec.errors import SoapstoneError

_OPEN_STREAM_COUNT = 4
_QUEUED_ITEM_COUNT = 8
_JOIN_TIMEOUT_SECONDS = 1.0  # A thread may be blocked on a pipe or a server.

Item = TypeVar("Item")
Result = TypeVar("Result")


def map_streams(
    function: Callable[[Item], Result],
    streams: Sequence[Iterator[Item]],
    process_count: int,
    temporary_directory: Path,
) -> Generator[Result, None, None]:
    """Yield `function` of each item of `streams` in order. No item or result may be None.

    Results that are ahead of their turn wait in unnamed files in `temporary_directory`. An error of
    a stream, or a SoapstoneError of `function`, is raised after all earlier results.
    """
    read_errors: dict[int, BaseException] = {}
    with ExitStack() as stack:
        items = stack.enter_context(closing(_interleave_streams(streams, read_errors)))
        results = map_in_processes(partial(_apply_function, function), items, process_count)
        stack.enter_context(closing(results))
        spill_files: dict[int, IO[bytes]] = defaultdict(
            lambda: stack.enter_context(tempfile.TemporaryFile(dir=temporary_directory))
        )
        for index in range(len(streams)):
            for result in _select_results(index, results, spill_files):
                if result is None:
                    break
                if isinstance(result, SoapstoneError):
                    raise result
                yield result
            if index in read_errors:
                raise read_errors[index]


def _apply_function(function: Callable[[Any], Any], entry: tuple[int, Any]) -> tuple[int, Any]:
    index, item = entry
    try:
        return index, None if item is None else function(item)
    except SoapstoneError as error:
        return index, error


def _select_results(
    index: int, results: Iterator[tuple[int, Any]], spill_files: dict[int, IO[bytes]]
) -> Iterator[Any]:
    """Yield the results of stream `index`, and append those of others to their `spill_files`."""
    if index in spill_files:
        with spill_files.pop(index) as file:
            size_bytes = file.tell()
            file.seek(0)
            while file.tell() < size_bytes:
                yield pickle.load(file)
    for result_index, result in results:
        if result_index == index:
            yield result
        else:
            pickle.dump(result, spill_files[result_index], pickle.HIGHEST_PROTOCOL)


def _interleave_streams(
    streams: Sequence[Iterator[Item]], read_errors: dict[int, BaseException]
) -> Generator[tuple[int, Item | None], None, None]:
    """Yield (index of a stream, its next item), with None after its last item or its error.

    Threads start at the first item, so the caller may fork before that.
    """
    queues: dict[int, queue.Queue[Item | None]] = {}
    threads: list[threading.Thread] = []
    queued_count = threading.Semaphore(0)
    is_closed = threading.Event()

    def read_stream(index: int, items: queue.Queue[Item | None]) -> None:
        try:
            for item in streams[index]:
                if is_closed.is_set():
                    return
                items.put(item)
                queued_count.release()
        except BaseException as error:
            read_errors[index] = error
        items.put(None)
        queued_count.release()

    try:
        while queues or len(threads) < len(streams):
            stop = min(min(queues, default=len(threads)) + _OPEN_STREAM_COUNT, len(streams))
            for index in range(len(threads), stop):
                queues[index] = queue.Queue(_QUEUED_ITEM_COUNT)
                arguments = index, queues[index]
                threads.append(threading.Thread(target=read_stream, args=arguments, daemon=True))
                threads[index].start()
            queued_count.acquire()
            index = next(index for index, items in queues.items() if not items.empty())
            if (item := queues[index].get()) is None:
                del queues[index]
            yield index, item
    finally:
        is_closed.set()
        for index, items in queues.items():
            while not items.empty():
                items.get()
            # A daemon thread that is inside PyArrow when Python exits can abort the process.
            threads[index].join(_JOIN_TIMEOUT_SECONDS)
