"""Stream chunks into a safetensors file, while threads read and convert the next ones."""

import os
from collections.abc import Callable, Iterator, Sequence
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
        self._dtype_code, self._thread_count = dtype_code, thread_count

    def write_file(self, path: Path, tensors: Sequence[StoredTensor]) -> None:
        """Write `tensors` in order. The caller must fsync the file."""
        tasks = (task for tensor in tensors for task in self._iterate_tasks(tensor))
        with path.open("wb") as file, ThreadPoolExecutor(self._thread_count) as executor:
            shapes = {tensor.name: tensor.shape for tensor in split_stored_tensors(tensors)}
            file.write(encode_header(shapes, self._dtype_code))
            flushed_bytes = 0
            for block in run_in_order(executor, tasks, 2 * self._thread_count):
                if block is not None:
                    file.write(block.view(np.uint8).data)
                if (new_bytes := file.tell() - flushed_bytes) >= _WRITEBACK_BYTES:
                    # Linux starts writing the range back, so that the fsync has little left to do.
                    os.posix_fadvise(
                        file.fileno(), flushed_bytes, new_bytes, os.POSIX_FADV_DONTNEED
                    )
                    flushed_bytes += new_bytes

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
        stacks = [
            matrix.T if tensors[0].is_transposed else matrix.reshape(len(matrix), -1)
            for matrix in values
        ]
        for chunk in chunks:
            runs = [
                (stack[stack_rows], rows)
                for tensor, stack in zip(tensors, stacks, strict=True)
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
            for start in range(0, len(source), _TRANSPOSE_ROWS):  # A few rows stay in the cache.
                target[start : start + _TRANSPOSE_ROWS] = source[start : start + _TRANSPOSE_ROWS]


def _group_chunks(chunks: Sequence[Chunk], tensor: StoredTensor) -> Iterator[list[Chunk]]:
    """Yield the shortest runs of `chunks` that fill whole tensors of `tensor.split_experts`."""
    group: list[Chunk] = []
    for chunk in chunks:
        group.append(chunk)
        is_last_parameter = chunk.parameter.name == tensor.parameters[-1]
        if is_last_parameter and chunk.region.row_stop % tensor.row_count == 0:
            yield group
            group = []
