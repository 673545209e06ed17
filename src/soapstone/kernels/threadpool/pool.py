"""The process-wide thread pool, and the `kernel` decorator that runs a function on it.

    @kernel
    def _scale_row(row: int, scratch: int, matrix: Float32Matrix, factor: np.float32) -> None:
        address, column_count = simd.get_row_address(matrix, row), matrix.shape[1]
        for column in range(0, column_count, simd.LANE_COUNT):
            values = simd.load_masked(np.float32, address + 4 * column, column_count - column)
            simd.store_masked(address + 4 * column, values * factor, column_count - column)

    def scale_matrix(matrix: Float32Matrix, factor: float) -> None:
        _scale_row.run(len(matrix), matrix, factor)

A kernel's first two parameters are the index of its work item and the address of the running
thread's `SCRATCH_BYTES_PER_THREAD` bytes of page-aligned scratch memory, with arbitrary content.
The others are annotated `int`, `float` (float64), `bool`, a NumPy scalar type or an array type of
`compiler`. It returns None, a bool or a mask of up to 62 bits, runs with flush-to-zero and
denormals-are-zero, and cannot allocate. Claiming an item costs about 0.1 us with contention, so an
item should take 5 us or more.
"""

import atexit
import contextlib
import ctypes
import functools
import mmap
import os
import sys
import threading
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numba import types
from numba.np.numpy_support import as_dtype

from soapstone import kernels
from soapstone.kernels.constants import SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.jit.compiler import (
    compile_function,
    get_function_address,
    get_parameter_types,
)
from soapstone.kernels.simd.system import EXCEPTION_STATUS
from soapstone.kernels.threadpool import dispatch

_HUGE_PAGE_BYTES = 2 * 2**20
_MAP_NORESERVE = 0x4000  # Pages that are never touched may exceed the machine's memory.
_get_current_core = ctypes.PyDLL(None).sched_getcpu


def allocate_huge_pages(byte_count: int) -> np.ndarray:
    """Return zeroed uint8 memory that is aligned to huge pages and uses them if Linux can."""
    page_count = -(-byte_count // _HUGE_PAGE_BYTES) + 1
    mapping = mmap.mmap(-1, page_count * _HUGE_PAGE_BYTES, flags=mmap.MAP_PRIVATE | _MAP_NORESERVE)
    with contextlib.suppress(OSError):  # Linux may be built without transparent huge pages.
        mapping.madvise(mmap.MADV_HUGEPAGE)
    memory = np.frombuffer(mapping, np.uint8)
    start = -memory.ctypes.data % _HUGE_PAGE_BYTES
    return memory[start : start + byte_count]


@functools.cache
def _compile_native(function: Callable[..., Any]) -> Any:
    return compile_function(function, get_parameter_types(function), is_python_callable=True)


@functools.cache
def _compile_launcher(argument_types: tuple[Any, ...]) -> Any:
    """Return `submit_job`, compiled for `argument_types`.

    It does not release the GIL: it never blocks, and reacquiring the GIL could take long.
    """
    parameter_types = (*[types.int64] * 7, types.Tuple(argument_types))
    return compile_function(
        dispatch.submit_job, parameter_types, is_python_callable=True, releases_gil=False
    )


def load_pool() -> None:
    """Compile the pool's native code, or load it from the disk cache."""
    for function in (dispatch.serve_jobs, dispatch.request_stop, dispatch.publish_job):
        _compile_native(function)


class ThreadPool:
    """A control block, scratch memory and `thread_count - 1` threads that assist the caller."""

    def __init__(self, thread_count: int, cores: Sequence[int] | None = None) -> None:
        self.thread_count = thread_count
        self._caller_core = cores[0] if cores else None
        self._started_jobs: deque[PoolJob] = deque()
        self._job_count = 0
        self._serve_jobs = _compile_native(dispatch.serve_jobs).entry_point
        self._lock = threading.Lock()
        self._scratch_memory = allocate_huge_pages(thread_count * SCRATCH_BYTES_PER_THREAD)
        self._control_memory = np.frombuffer(
            mmap.mmap(-1, dispatch.get_control_bytes(thread_count), flags=mmap.MAP_PRIVATE),
            np.int64,
        )
        self.scratch = self._scratch_memory.ctypes.data
        self.control = self._control_memory.ctypes.data
        self._control_words = self._control_memory.data
        self._control_words[dispatch.FIRST_SCRATCH // 8] = self.scratch
        self._threads = [self._start_thread(index) for index in range(1, thread_count)]
        try:
            self.move_caller()
            for index, thread in enumerate(self._threads if cores else [], start=1):
                assert cores and thread.native_id
                os.sched_setaffinity(thread.native_id, {cores[index % len(cores)]})
        except OSError:
            self.stop_threads()
            raise

    def _start_thread(self, index: int) -> threading.Thread:
        thread = threading.Thread(
            target=self._serve_jobs,
            args=(self.control, self.scratch + index * SCRATCH_BYTES_PER_THREAD, sys.maxsize),
            name=f"kernel-{index}",
            daemon=True,
        )
        thread.start()
        return thread

    def move_caller(self) -> None:
        """Move the calling thread to its core, without pinning it or the threads that it starts.

        Linux can leave it for seconds on the core of a pinned thread while its own core is idle.
        """
        if self._caller_core is not None and _get_current_core() != self._caller_core:
            allowed_cores = os.sched_getaffinity(0)
            os.sched_setaffinity(0, {self._caller_core})
            os.sched_setaffinity(0, allowed_cores)

    def count_progress(self) -> int:
        """Return a number that rises while a kernel makes progress. Any thread may call this."""
        offsets = map(dispatch.get_progress_offset, range(self.thread_count))
        return sum(self._control_words[offset // 8] for offset in offsets)

    def set_range_rotation(self, rotation: int) -> None:
        """Make thread i start on the items of thread i + `rotation`."""
        self._control_words[dispatch.RANGE_ROTATION // 8] = rotation

    def start_job(self, job: "PoolJob") -> None:
        """Queue `job` behind the started ones. If the ring is full, first complete half of it."""
        with self._lock:
            if len(self._started_jobs) == dispatch.SLOT_COUNT:
                self._complete_jobs(self._job_count - dispatch.SLOT_COUNT // 2)
            job.number = self._job_count
            job.status = None
            completed_count = job.submit(job.number, job.arguments)
            self._job_count += 1
            self._started_jobs.append(job)
            self._read_statuses(completed_count)

    def finish_job(self, job: "PoolJob") -> None:
        """Take part in the started jobs until `job` has ended."""
        with self._lock:
            self._complete_jobs(job.number + 1)

    def _complete_jobs(self, job_count: int) -> None:
        self.move_caller()
        self._read_statuses(self._serve_jobs(self.control, self.scratch, job_count))

    def _read_statuses(self, completed_count: int) -> None:
        jobs = self._started_jobs
        while jobs and jobs[0].number < completed_count:
            job = jobs.popleft()
            job.status = self._control_words[dispatch.get_status_offset(job.number) // 8]

    def stop_threads(self) -> None:
        """Make the threads return and wait for them."""
        if self._threads:
            _compile_native(dispatch.request_stop).entry_point(self.control)
        for thread in self._threads:
            thread.join()


class _State:
    """The process's pool and each thread's serial pool."""

    def __init__(self) -> None:
        self.pool: ThreadPool | None = None
        self.local = threading.local()

    def get_shared_pool(self) -> ThreadPool | None:
        return None if hasattr(self.local, "is_serial") else self.pool

    def get_serial_pool(self) -> ThreadPool:
        if not hasattr(self.local, "pool"):
            self.local.pool = ThreadPool(1)
        return self.local.pool


_state = _State()
os.register_at_fork(after_in_child=functools.partial(_State.__init__, _state))


def start_threads(thread_count: int, cores: Sequence[int] | None = None) -> None:
    """Run kernels on `thread_count` threads, the caller included. Call again to resize.

    With `cores`, pool thread i is pinned to `cores[i % len(cores)]`, for i from 1; the calling
    thread runs kernels on `cores[0]`. A forked child starts without a pool.
    """
    if thread_count < 1:
        raise ValueError(f"thread_count must be at least 1, got {thread_count}")
    pool = ThreadPool(thread_count, cores) if thread_count > 1 else None
    previous = _state.pool
    _state.pool = pool
    if previous:
        previous.stop_threads()


atexit.register(start_threads, 1)


def get_thread_count() -> int:
    """Return the number of threads that run a kernel, the caller included."""
    pool = _state.get_shared_pool()
    return pool.thread_count if pool else 1


def get_pool() -> ThreadPool:
    """Return the pool, for a kernel whose items share scratch memory."""
    return _state.get_shared_pool() or _state.get_serial_pool()


def list_pools() -> list[ThreadPool]:
    """Return the pools that run the calling thread's kernels."""
    return list({get_pool(), _state.get_serial_pool()})


@contextlib.contextmanager
def rotate_threads() -> Iterator[None]:
    """Give each range of items to another thread than usual, in the jobs that run in the body."""
    pool = get_pool()
    pool.set_range_rotation(1)
    try:
        yield
    finally:
        pool.set_range_rotation(0)


@contextlib.contextmanager
def use_calling_thread() -> Iterator[None]:
    """Run all kernels that this thread calls in the body on this thread alone."""
    _state.local.is_serial = True
    try:
        yield
    finally:
        del _state.local.is_serial


Launch = Callable[[], int]
"""A kernel's job with checked arguments. It returns the bitwise OR of its items' results."""


@contextlib.contextmanager
def record_launches() -> Iterator[list[Launch]]:
    """Collect this thread's jobs instead of running them, except those of `run_serial`.

    The recorded calls return 0. The same thread must then call each launch once, in order.
    """
    launches: list[Launch] = []
    _state.local.launches = launches
    try:
        yield launches
    finally:
        del _state.local.launches


def submit_launch(launch: Launch) -> int:
    """Call `launch` now, or record it. Python code that reads a job's output goes through this."""
    if (launches := getattr(_state.local, "launches", None)) is None:
        return launch()
    launches.append(launch)
    return 0


@dataclass(slots=True)
class PoolJob:
    """The launch of the kernel `name` on `pool`, which sets `status` when the job has ended."""

    name: str
    pool: ThreadPool
    submit: Callable[[int, tuple[Any, ...]], int]
    arguments: tuple[Any, ...]
    number: int = 0
    status: int | None = None

    def __call__(self) -> int:
        self.pool.start_job(self)
        self.pool.finish_job(self)
        return self.get_result()

    def get_result(self) -> int:
        """Return the bitwise OR of the results of the ended job's items."""
        assert self.status is not None
        if self.status & EXCEPTION_STATUS:
            raise RuntimeError(f"a work item of {self.name} raised an exception")
        return self.status


class Kernel:
    """A function of one work item. It is compiled, or loaded from the disk cache, on first use."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self.function = function
        self.name = f"{function.__module__}.{function.__qualname__}"
        self.parameter_types = get_parameter_types(function)
        self._array_parameters = [
            (index, as_dtype(parameter.dtype), parameter.ndim)
            for index, parameter in enumerate(self.parameter_types[2:])
            if isinstance(parameter, types.Array)
        ]
        self._float_matrix_indices = [
            index for index, *layout in self._array_parameters if layout == [np.uint8, 2]
        ]
        self._launch: Callable[..., int] | None = None

    def load(self) -> Callable[..., int]:
        """Compile the kernel or load it from the disk cache, and return its launch function."""
        if self._launch is None:
            body = compile_function(self.function, self.parameter_types, is_python_callable=False)
            if body.signature.return_type not in (types.none, types.boolean, types.int64):
                raise TypeError(f"{self.name} returns {body.signature.return_type}, not an int")
            self._body = body  # Owns the machine code, which the launcher calls by address.
            self._launch = functools.partial(
                _compile_launcher(self.parameter_types[2:]).entry_point,
                get_function_address(_compile_native(dispatch.publish_job)),
                get_function_address(body),
            )
        return self._launch

    def run(self, item_count: int, *arguments: Any) -> int:
        """Run items 0 to `item_count` - 1 on the pool; return the bitwise OR of their results."""
        # A stream would finish all earlier launches before it runs one on another pool.
        is_shared = item_count > 1 or hasattr(_state.local, "launches")
        pool = get_pool() if is_shared else _state.get_serial_pool()
        return self.run_on(pool, item_count, arguments)

    def run_in_order(self, item_count: int, *arguments: Any) -> int:
        """Run the items, starting them in index order, so that one may wait for earlier ones."""
        return self.run_on(get_pool(), item_count, arguments, is_ordered=True)

    def run_serial(self, item_count: int, *arguments: Any) -> int:
        """Run the items in order on the calling thread. Any thread may call this at any time."""
        return self._build_launch(_state.get_serial_pool(), item_count, arguments, True)()

    def run_on(
        self,
        pool: ThreadPool,
        item_count: int,
        arguments: tuple[Any, ...],
        *,
        is_ordered: bool = False,
    ) -> int:
        """Run the items on `pool`, a result of `get_pool`, and in order if `is_ordered`."""
        return submit_launch(self._build_launch(pool, item_count, arguments, is_ordered))

    def _build_launch(
        self, pool: ThreadPool, item_count: int, arguments: tuple[Any, ...], is_ordered: bool
    ) -> Launch:
        self._check_arrays(arguments)
        if item_count <= 0:
            return lambda: 0
        if self._float_matrix_indices:
            arguments = self._erase_float_types(arguments)
        ticket_count = min(item_count, pool.thread_count)
        counts = item_count, ticket_count, 1 if is_ordered else ticket_count
        launch = functools.partial(self.load(), pool.control, *counts)
        return PoolJob(self.name, pool, launch, arguments)

    def _erase_float_types(self, arguments: tuple[Any, ...]) -> tuple[Any, ...]:
        """Return `arguments` with each `FloatMatrix` as bytes, whose column stride is its type."""
        erased = list(arguments)
        for index in self._float_matrix_indices:
            erased[index] = arguments[index].view(np.uint8)[:, :: arguments[index].itemsize]
        return tuple(erased)

    def _check_arrays(self, arguments: tuple[Any, ...]) -> None:
        for index, declared_dtype, dimension_count in self._array_parameters:
            array = arguments[index]
            is_float = index in self._float_matrix_indices and array.dtype.char in "fH"
            dtype = array.dtype if is_float else declared_dtype
            if (
                array.dtype != dtype
                or array.ndim != dimension_count
                or (array.strides[-1] != dtype.itemsize and array.shape[-1] > 1 and array.size)
            ):
                raise TypeError(
                    f"{self.name}: {self.function.__code__.co_varnames[index + 2]} must be a "
                    f"{dimension_count}-D {dtype} array with unit last stride, got {array.dtype} "
                    f"with shape {array.shape} and strides {array.strides}"
                )


registered_kernels: dict[str, Kernel] = {}
"""The kernels of the imported modules of this package, by name."""


def kernel(function: Callable[..., Any]) -> Kernel:
    """Decorate the function of one work item. Within a module, `__qualname__` must be unique."""
    result = Kernel(function)
    is_cached = result.name.startswith(f"{kernels.__name__}.")
    if is_cached and registered_kernels.setdefault(result.name, result) is not result:
        raise ValueError(f"two kernels have the name {result.name}, which keys the disk cache")
    return result
