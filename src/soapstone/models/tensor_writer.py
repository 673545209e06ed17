"""Stream chunks into safetensors files, while threads read and convert the next ones."""

import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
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

FieldReader = Callable[[Chunk], Sequence[NDArray[np.float32]]]
"""Returns a chunk's values for each of the files that are written together."""

_Task = Callable[[], Iterable[NDArray[Any]] | None]
"""Returns the next elements of each file, or None if it only fills part of a later task's array."""

_TRANSPOSE_ROWS = 16
_WRITEBACK_BYTES = 1 << 26


class TensorWriter:
    """Writes tensors as `dtype_code`. `thread_count` threads call `read_fields`, once a chunk."""

    def __init__(
        self, graph: Graph, read_fields: FieldReader, dtype_code: str, thread_count: int
    ) -> None:
        self.dtype = get_dtype(dtype_code)
        self._chunks = {p.name: chunks for p, chunks in graph.chunks_by_parameter.items()}
        self._read_fields = read_fields
        self._dtype_code = dtype_code
        self._thread_count = thread_count

    def write_files(self, paths: Sequence[Path], tensors: Sequence[StoredTensor]) -> None:
        """Write `tensors` in order, to one of `paths` for each field. The caller must fsync."""
        tasks = (task for tensor in tensors for task in self._iterate_tasks(tensor, len(paths)))
        shapes = {tensor.name: tensor.shape for tensor in split_stored_tensors(tensors)}
        with ExitStack() as stack:
            files = [stack.enter_context(path.open("wb")) for path in paths]
            executor = stack.enter_context(ThreadPoolExecutor(self._thread_count))
            for file in files:
                file.write(encode_header(shapes, self._dtype_code))
            flushed_bytes = 0
            for blocks in run_in_order(executor, tasks, 2 * self._thread_count):
                for file, block in zip(files, () if blocks is None else blocks, strict=False):
                    file.write(block.view(np.uint8).data)
                if (new_bytes := files[0].tell() - flushed_bytes) >= _WRITEBACK_BYTES:
                    # Linux starts writing the range back, so that the fsync has little left to do.
                    for descriptor in (file.fileno() for file in files):
                        os.posix_fadvise(
                            descriptor, flushed_bytes, new_bytes, os.POSIX_FADV_DONTNEED
                        )
                    flushed_bytes += new_bytes

    def _iterate_tasks(self, tensor: StoredTensor, field_count: int) -> Iterator[_Task]:
        chunks = [chunk for parameter in tensor.parameters for chunk in self._chunks[parameter]]
        if not tensor.is_transposed and len(tensor.parameters) == 1:
            yield from (partial(self._convert_chunk, chunk) for chunk in chunks)
            return
        parts = tensor.split_experts()
        for group in _group_chunks(chunks, tensor):
            first_expert = group[0].region.row_start // tensor.row_count
            stop_expert = group[-1].region.row_stop // tensor.row_count
            experts = parts[first_expert:stop_expert]
            yield from self._iterate_stack_tasks(group, experts, field_count)

    def _iterate_stack_tasks(
        self, chunks: Sequence[Chunk], tensors: Sequence[StoredTensor], field_count: int
    ) -> Iterator[_Task]:
        """Yield the tasks that assemble `tensors`, which have one shape, from all of `chunks`."""
        values = np.empty((field_count, len(tensors), *tensors[0].shape), self.dtype)
        matrices = values.reshape(*values.shape[:3], -1)
        stacks = matrices.swapaxes(2, 3) if tensors[0].is_transposed else matrices
        for chunk in chunks:
            runs = [
                (stacks[:, index, stack_rows], rows)
                for index, tensor in enumerate(tensors)
                for stack_rows, rows in tensor.list_runs(chunk)
            ]
            yield partial(self._copy_runs, chunk, runs)
        yield lambda: values

    def _convert_chunk(self, chunk: Chunk) -> list[NDArray[Any]]:
        fields = self._read_fields(chunk)
        try:
            with np.errstate(over="raise"):
                return [encode_values(values, self._dtype_code) for values in fields]
        except FloatingPointError:
            raise InputError(
                f"{chunk.parameter.name} has a magnitude of {np.abs(fields).max():g}, which "
                f"{self.dtype} cannot hold; export as bfloat16 or float32"
            ) from None

    def _copy_runs(self, chunk: Chunk, runs: list[tuple[NDArray[Any], slice]]) -> None:
        for field, values in enumerate(self._convert_chunk(chunk)):
            band = values.reshape(chunk.region.row_count, -1)
            for targets, rows in runs:
                source = band[rows]
                for start in range(0, len(source), _TRANSPOSE_ROWS):  # These stay in the cache.
                    stop = start + _TRANSPOSE_ROWS
                    targets[field, start:stop] = source[start:stop]


def _group_chunks(chunks: Sequence[Chunk], tensor: StoredTensor) -> Iterator[list[Chunk]]:
    """Yield the shortest runs of `chunks` that fill whole tensors of `tensor.split_experts`."""
    group: list[Chunk] = []
    for chunk in chunks:
        group.append(chunk)
        is_last_parameter = chunk.parameter.name == tensor.parameters[-1]
        if is_last_parameter and chunk.region.row_stop % tensor.row_count == 0:
            yield group
            group = []
