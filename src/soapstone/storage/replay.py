"""Reproduces the state of a chunk from the bytes of its chain."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.optimizer.state import ChunkState
from soapstone.storage.chain import Link, LoggedUpdate
from soapstone.storage.segment import PIECE_BYTES
from soapstone.transport.frames import FrameError


def replay_chain(state: ChunkState, links: Sequence[Link], fill: Callable[[Any], None]) -> None:
    """Overwrite `state` with the result of `links`, whose bytes `fill` puts into a buffer."""
    for _ in replay_links(state, links, fill):
        pass


def replay_links(
    state: ChunkState, links: Sequence[Link], fill: Callable[[Any], None]
) -> Iterator[Link]:
    """Like `replay_chain`, but yield each link once `state` is its result."""
    _check_links(state, links)
    for array in state:
        fill(array)
    for link in links:
        if link.update is not None:
            _apply_gradient(state, link.update, link.byte_count, fill)
        yield link


def _check_links(state: ChunkState, links: Sequence[Link]) -> None:
    part_bytes = state.weights.nbytes
    expected = [(len(state) * part_bytes, True)]
    for link in links[1:]:
        is_packed = link.update is not None and link.update.is_packed
        expected.append((link.byte_count if is_packed else part_bytes, False))
    if (actual := [(link.byte_count, link.update is None) for link in links]) != expected:
        raise FrameError(f"a chain has (bytes, is snapshot) {actual}, expected {expected}")


def _apply_gradient(
    state: ChunkState, update: LoggedUpdate, byte_count: int, fill: Callable[[Any], None]
) -> None:
    """AdamW is elementwise, so applying a gradient in pieces gives the same bits."""
    # These import Numba, which a process that reads only snapshots or copies chains never needs.
    from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw
    from soapstone.storage.packed_gradient import decode_link

    size = len(state.weights)
    gradients = (
        decode_link(size, byte_count, fill) if update.is_packed else _read_values(size, fill)
    )
    start = 0
    for gradient in gradients:
        piece = ChunkState(*(array[start : start + len(gradient)] for array in state))
        apply_adamw(*piece, gradient, Coefficients(*update.coefficients))
        start += len(gradient)


def _read_values(count: int, fill: Callable[[Any], None]) -> Iterator[NDArray[np.float32]]:
    buffer = np.empty(PIECE_BYTES // 4, np.float32)
    for start in range(0, count, len(buffer)):
        fill(buffer[: count - start])
        yield buffer[: count - start]
