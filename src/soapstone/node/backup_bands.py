"""Writes float32 safetensors files in memory that does not grow with their tensors.

A band is consecutive chunks of one parameter. Each is written at its offsets in the files, so a
transposed or fused tensor is never assembled.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.graph import Chunk, Graph
from soapstone.models.stored_tensors import StoredTensor, split_stored_tensors
from soapstone.models.tensor_file import encode_header
from soapstone.models.tensor_writer import start_writeback
from soapstone.planner.memory.backups import BAND_ELEMENTS, count_band_elements
from soapstone.storage.disk import write_all

_TRANSPOSED_ELEMENTS = 1 << 16
_ELEMENT_BYTES = np.float32().nbytes

Matrix = NDArray[np.float32]
FieldFiller = Callable[[Chunk, Matrix], None]
"""Fills one row of the matrix with the values of the chunk for each file."""


def write_bands(
    graph: Graph, fill_fields: FieldFiller, paths: Sequence[Path], tensors: Sequence[StoredTensor]
) -> None:
    """Write `tensors` in order, to one of `paths` for each field. The caller must fsync."""
    chunks = {parameter.name: items for parameter, items in graph.chunks_by_parameter.items()}
    header = encode_header({t.name: t.shape for t in split_stored_tensors(tensors)}, "F32")
    buffer = np.empty((len(paths), count_band_elements(graph)), np.float32)
    with ExitStack() as stack:
        descriptors = [stack.enter_context(path.open("w+b", 0)).fileno() for path in paths]
        for descriptor in descriptors:
            write_all(descriptor, header, 0)
        offset = len(header)
        flushed_bytes = 0
        for tensor in tensors:
            experts = tensor.split_experts()
            expert_bytes = math.prod(tensor.shape) * _ELEMENT_BYTES
            for name in tensor.parameters:
                for band in _iterate_bands(chunks[name]):
                    merged, fields = _read_band(band, fill_fields, buffer)
                    first = merged.region.row_start // tensor.row_count
                    for index in range(first, -(-merged.region.row_stop // tensor.row_count)):
                        start = offset + index * expert_bytes
                        for descriptor, values in zip(descriptors, fields, strict=True):
                            _write_band(descriptor, start, experts[index], merged, values)
            offset += len(experts) * expert_bytes
            flushed_bytes = start_writeback(descriptors, flushed_bytes, offset)


def _iterate_bands(chunks: Sequence[Chunk]) -> Iterator[list[Chunk]]:
    band: list[Chunk] = []
    for chunk in chunks:
        row_count = chunk.region.row_stop - band[0].region.row_start if band else 0
        if row_count * chunk.region.column_count > BAND_ELEMENTS:
            yield band
            band = []
        band.append(chunk)
    yield band


def _read_band(band: list[Chunk], fill_fields: FieldFiller, buffer: Matrix) -> tuple[Chunk, Matrix]:
    """Return `band` as one chunk, and its rows for each file."""
    stop = 0
    for chunk in band:
        start, stop = stop, stop + chunk.region.element_count
        fill_fields(chunk, buffer[:, start:stop])
    region = band[0].region._replace(row_stop=band[-1].region.row_stop)
    fields = buffer[:, :stop].reshape(len(buffer), region.row_count, -1)
    return band[0]._replace(region=region), fields


def _write_band(
    descriptor: int, offset: int, tensor: StoredTensor, band: Chunk, values: Matrix
) -> None:
    """Write the rows that `values` of `band` have of `tensor`, which starts at `offset`."""
    for stack_rows, rows in tensor.list_runs(band):
        run = values[rows]
        if not tensor.is_transposed:
            write_all(descriptor, run.data.cast("B"), offset + stack_rows.start * run[0].nbytes)
            continue
        row_bytes = tensor.stacked_shape[0] * _ELEMENT_BYTES
        column_count = max(1, _TRANSPOSED_ELEMENTS // len(run))
        for first in range(0, run.shape[1], column_count):
            block = np.ascontiguousarray(run[:, first : first + column_count].T)
            start = offset + first * row_bytes + stack_rows.start * _ELEMENT_BYTES
            for index, part in enumerate([block] if block[0].nbytes == row_bytes else block):
                write_all(descriptor, part.data.cast("B"), start + index * row_bytes)
