"""Stream chunks into safetensors files, while threads read and convert the next ones."""

import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.data.parallel import run_in_order
from soapstone.graph.graph import Chunk, Graph
from soapstone.models.stored_tensors import StoredTensor, split_stored_tensors
from soapstone.models.tensor_file import encode_header, encode_values, get_dtype
from soapstone.spec.errors import InputError

WeightReader = Callable[[Chunk], NDArray[np.float32]]

_Task = Callable[[], NDArray[Any] | None]
"""Returns the next elements of the file, or None if it only fills part of a later task's array."""

_TRANSPOSE_ROWS = 16
_WRITEBACK_BYTES = 1 << 26


class TensorWriter:
    """Writes tensors as `dtype_code`. `thread_count` threads call `read_weights`, once a chunk."""

    def __init__(
        self, graph: Graph, read_weights: WeightReader, dtype_code: str, thread_count: int
    ) -> None:
        self.dtype = get_dtype(dtype_code)
        self._chunks = {p.name: chunks for p, chunks in graph.chunks_by_parameter.items()}
        self._read_weights = read_weights
        self._dtype_code = dtype_code
        self._thread_count = thread_count

    def write_file(self, path: Path, tensors: Sequence[StoredTensor]) -> None:
        """Write `tensors` in order. The caller must fsync."""
        tasks = (task for tensor in tensors for task in self._iterate_tasks(tensor))
        shapes = {tensor.name: tensor.shape for tensor in split_stored_tensors(tensors)}
        with path.open("wb") as file, ThreadPoolExecutor(self._thread_count) as executor:
            file.write(encode_header(shapes, self._dtype_code))
            flushed_bytes = 0
            for block in run_in_order(executor, tasks, 2 * self._thread_count):
                if block is not None:
                    file.write(block.view(np.uint8).data)
                flushed_bytes = start_writeback([file.fileno()], flushed_bytes, file.tell())

    def _iterate_tasks(self, tensor: StoredTensor) -> Iterator[_Task]:
        chunks = [chunk for parameter in tensor.parameters for chunk in self._chunks[parameter]]
        if not tensor.is_transposed and len(tensor.parameters) == 1:
            yield from (partial(self._convert_chunk, chunk) for chunk in chunks)
            return
        parts = tensor.split_experts()
        for group in _group_chunks(chunks, tensor):
            first_expert = group[0].region.row_start // tensor.row_count
            stop_expert = group[-1].region.row_stop // tensor.row_count
            yield from self._iterate_stack_tasks(group, parts[first_expert:stop_expert])

    def _iterate_stack_tasks(
        self, chunks: Sequence[Chunk], tensors: Sequence[StoredTensor]
    ) -> Iterator[_Task]:
        """Yield the tasks that assemble `tensors`, which have one shape, from all of `chunks`."""
        values = np.empty((len(tensors), *tensors[0].shape), self.dtype)
        matrices = values.reshape(*values.shape[:2], -1)
        stacks = matrices.swapaxes(1, 2) if tensors[0].is_transposed else matrices
        for chunk in chunks:
            runs = [
                (stacks[index, stack_rows], rows)
                for index, tensor in enumerate(tensors)
                for stack_rows, rows in tensor.list_runs(chunk)
            ]
            yield partial(self._copy_runs, chunk, runs)
        yield lambda: values

    def _convert_chunk(self, chunk: Chunk) -> NDArray[Any]:
        values = self._read_weights(chunk)
        try:
            with np.errstate(over="raise"):
                return encode_values(values, self._dtype_code)
        except FloatingPointError:
            raise InputError(
                f"{chunk.parameter.name} has a magnitude of {np.abs(values).max():g}, which "
                f"{self.dtype} cannot hold; export as bfloat16 or float32"
            ) from None

    def _copy_runs(self, chunk: Chunk, runs: list[tuple[NDArray[Any], slice]]) -> None:
        band = self._convert_chunk(chunk).reshape(chunk.region.row_count, -1)
        for target, rows in runs:
            source = band[rows]
            for start in range(0, len(source), _TRANSPOSE_ROWS):  # These stay in the cache.
                stop = start + _TRANSPOSE_ROWS
                target[start:stop] = source[start:stop]


def start_writeback(descriptors: Iterable[int], flushed_bytes: int, written_bytes: int) -> int:
    """Return the bytes of the files that Linux is writing back, which shortens their fsync."""
    if written_bytes - flushed_bytes < _WRITEBACK_BYTES:
        return flushed_bytes
    for descriptor in descriptors:
        byte_count = written_bytes - flushed_bytes
        os.posix_fadvise(descriptor, flushed_bytes, byte_count, os.POSIX_FADV_DONTNEED)
    return written_bytes


def _group_chunks(chunks: Sequence[Chunk], tensor: StoredTensor) -> Iterator[list[Chunk]]:
    """Yield the shortest runs of `chunks` that fill whole tensors of `tensor.split_experts`."""
    group: list[Chunk] = []
    for chunk in chunks:
        group.append(chunk)
        is_last_parameter = chunk.parameter.name == tensor.parameters[-1]
        if is_last_parameter and chunk.region.row_stop % tensor.row_count == 0:
            yield group
            group = []
