"""Reproduces the state of a chunk from the bytes of its chain."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from soapstone.optimizer.state import ChunkState
from soapstone.storage.chain import Link, LoggedUpdate
from soapstone.storage.segment import PIECE_BYTES
from soapstone.transport.frames import FrameError


def load_replay_kernel() -> None:
    """Do the imports and the compilation that would otherwise delay the first replay."""
    from soapstone.kernels.rowwise.adamw import Coefficients

    update = LoggedUpdate((1.0,) * len(Coefficients._fields), "")
    _apply_gradient(
        ChunkState(*np.zeros((3, 1), np.float32)), update, lambda values: values.fill(0)
    )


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
    if (actual := [(link.byte_count, link.update is None) for link in links]) != expected:
        raise FrameError(f"a chain has (bytes, is snapshot) {actual}, expected {expected}")
    for array in state:
        fill(array)
    for link in links:
        if link.update is not None:
            _apply_gradient(state, link.update, fill)
        yield link


def _apply_gradient(state: ChunkState, update: LoggedUpdate, fill: Callable[[Any], None]) -> None:
    """AdamW is elementwise, so applying a gradient in pieces gives the same bits."""
    # This imports Numba, which a process that reads only snapshots or copies chains never needs.
    from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw

    buffer = np.empty(PIECE_BYTES // state.weights.itemsize, np.float32)
    for start in range(0, len(state.weights), len(buffer)):
        piece = ChunkState(*(array[start : start + len(buffer)] for array in state))
        gradient = buffer[: len(piece.weights)]
        fill(gradient)
        apply_adamw(*piece, gradient, Coefficients(*update.coefficients))
