"""Reproduces the state of a chunk from the bytes of its chain."""

import io
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from soapstone.optimizer.state import ChunkState
from soapstone.storage.chain import Link, LoggedUpdate
from soapstone.storage.packed_gradients import iterate_records, read_gradient
from soapstone.transport.frames import FrameError


def load_replay_kernel() -> None:
    """Do the imports and the compilation that would otherwise delay the first replay."""
    from soapstone.kernels.rowwise.adamw import Coefficients

    update = LoggedUpdate((1.0,) * len(Coefficients._fields), "")
    state = ChunkState(*np.zeros((3, 64), np.float32))
    (record,) = iterate_records(state.weights, 1.0)
    _apply_gradient(state, len(record), update, io.BytesIO(record).readinto)


def replay_chain(state: ChunkState, links: Sequence[Link], fill: Callable[[Any], None]) -> None:
    """Overwrite `state` with the result of `links`, whose bytes `fill` puts into a buffer."""
    for _ in replay_links(state, links, fill):
        pass


def replay_links(
    state: ChunkState, links: Sequence[Link], fill: Callable[[Any], None]
) -> Iterator[Link]:
    """Like `replay_chain`, but yield each link once `state` is its result."""
    part_bytes = state.weights.nbytes
    expected = [(len(state) * part_bytes, True)] + [(part_bytes, False)] * (len(links) - 1)
    # A packed gradient is shorter than its values.
    if (actual := [(max(i.byte_count, part_bytes), i.update is None) for i in links]) != expected:
        raise FrameError(f"a chain has (bytes, is snapshot) {actual}, expected {expected}")
    for array in state:
        fill(array)
    for link in links:
        if link.update is not None:
            _apply_gradient(state, link.byte_count, link.update, fill)
        yield link


def _apply_gradient(
    state: ChunkState, byte_count: int, update: LoggedUpdate, fill: Callable[[Any], Any]
) -> None:
    """AdamW is elementwise, so applying a gradient in pieces gives the same bits."""
    # This imports Numba, which a process that reads only snapshots or copies chains never needs.
    from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw

    start = 0
    for gradient in read_gradient(len(state.weights), byte_count, fill):
        piece = ChunkState(*(array[start : start + len(gradient)] for array in state))
        apply_adamw(*piece, gradient, Coefficients(*update.coefficients))
        start += len(gradient)
