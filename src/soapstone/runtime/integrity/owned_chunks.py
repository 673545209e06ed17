"""Checksums of an owner's weights, moments and mean gradients, and the check of their update."""

from collections.abc import Iterable, Mapping
from itertools import chain
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.failpoints import reach_failpoint
from soapstone.graph.batch import GradientGrid
from soapstone.graph.graph import Graph
from soapstone.kernels.rowwise.adamw import (
    UPDATE_CHECKSUM_COUNT,
    Coefficients,
    apply_adamw,
    compute_row_codes,
)
from soapstone.kernels.threadpool.launch_stream import LaunchStream
from soapstone.kernels.threadpool.pool import (
    rotate_threads,
    use_calling_thread,
)
from soapstone.kernels.vector_checksums import build_extents, compute_vector_checksums
from soapstone.optimizer import adamw
from soapstone.optimizer.mean_gradient import ChunkSums, SumResults, convert_gradients
from soapstone.optimizer.state import ChunkState
from soapstone.runtime.integrity.accumulators import AccumulatorCheck
from soapstone.runtime.integrity.cores import diagnose_mismatch
from soapstone.runtime.integrity.row_codes import RowCodeTable
from soapstone.spec.errors import CorruptionError

_ARRAY_NAMES = ("weights", "first moment", "second moment", "mean gradient")
_STATE_ARRAY_COUNT = len(ChunkState._fields)


class OwnedChunkCheck:
    """Keeps the checksum that each array had in the registers of the kernel that wrote it.

    Every reader is followed by a comparison with it: AdamW's own reads, which come after those of
    all passes and peers, or else `verify_chunks`. So no flip precedes a read and goes unnoticed.

    Each update is computed twice, on different threads. A stored chain therefore replays to the
    state that was hashed, and no store needs to replay it (journal/integrity.md).
    """

    def __init__(
        self,
        graph: Graph,
        states: Mapping[int, ChunkState],
        gradients: Mapping[int, NDArray[np.float32]],
        accumulator_check: AccumulatorCheck,
        row_codes: RowCodeTable,
    ) -> None:
        self._row_codes = {number: row_codes.get_chunk_codes(number) for number in states}
        self._chunks = graph.chunks
        self._accumulator_check = accumulator_check
        self._arrays = {number: (*state, gradients[number]) for number, state in states.items()}
        self._numbers = list(states)
        self._rows = {number: row for row, number in enumerate(states)}
        self._checksums = np.zeros((len(states), len(_ARRAY_NAMES)), np.int64)
        self._update_checksums = np.zeros((2, len(states), UPDATE_CHECKSUM_COUNT), np.int64)
        extents = build_extents(chain(*self._arrays.values()))
        self._extents = extents.reshape(*self._checksums.shape, 2)

    def record_states(self) -> None:
        """Take the present weights and moments to be right, and derive their row codes."""
        self._checksums[:, :_STATE_ARRAY_COUNT] = self._compute_checksums(_STATE_ARRAY_COUNT)
        for number, codes in self._row_codes.items():
            _, _, second_moment, _ = self._arrays[number]
            repeated_codes = np.empty_like(codes)
            compute_row_codes(codes, second_moment)
            with rotate_threads():
                compute_row_codes(repeated_codes, second_moment)
            if not np.array_equal(codes, repeated_codes):
                raise CorruptionError(
                    f"two computations of the row codes of {self._describe_chunk(number)} differed"
                )

    def verify_weights(self) -> None:
        """Raise CorruptionError if any weights have changed. This uses the thread pool."""
        self._compare_checksums(self._compute_checksums(1))

    def verify_chunks(self, numbers: Iterable[int], *, includes_gradients: bool) -> None:
        """Raise CorruptionError if the chunks `numbers` have changed. Any thread may call this."""
        rows = [self._rows[number] for number in numbers]
        array_count = _STATE_ARRAY_COUNT + includes_gradients
        with use_calling_thread():
            checksums = compute_vector_checksums(self._extents[rows, :array_count])
        for index, column in np.argwhere(checksums != self._checksums[rows, :array_count]):
            raise self._build_error(self._numbers[rows[index]], column)

    def convert_gradients(
        self,
        sums: Iterable[tuple[int, NDArray[Any]]],
        target_tokens: int,
        exponent: int,
        grid: GradientGrid,
    ) -> SumResults:
        """Run `convert_gradients` on the (number, accumulator) `sums` of all owned chunks."""
        checksums = np.zeros((len(self._numbers), 2), np.int64)
        chunks = (
            ChunkSums(
                self._chunks[n], matrix.reshape(-1), self._arrays[n][-1], checksums[self._rows[n]]
            )
            for n, matrix in sums
        )
        added_sum = self._accumulator_check.pop_added_int32_sum()
        results = convert_gradients(chunks, target_tokens, exponent, grid, added_sum)
        for number, integer_sum in zip(self._numbers, checksums[:, 0].tolist(), strict=True):
            self._accumulator_check.subtract_checksum(self._chunks[number].parameter, integer_sum)
        self._checksums[:, -1] = checksums[:, 1]
        return results

    def compute_expected_update(self, update: adamw.Update) -> None:
        """Compute the checksums of the update's results, without changing any chunk.

        Alternating this with `update_chunk` is slower: cache lines then move between the cores.
        """
        stream = LaunchStream()
        for number, checksums in zip(self._numbers, self._update_checksums[0], strict=True):
            coefficients = update.get_coefficients(self._chunks[number])
            with stream.capture_launches():
                self._simulate_update(number, coefficients, checksums)
        stream.finish_launches()

    def update_chunk(self, number: int, update: adamw.Update) -> None:
        """Launch AdamW for a chunk. Call `finish_update` when all chunks' launches have ended."""
        *state, gradient = self._arrays[number]
        checksums = self._update_checksums[1, self._rows[number]]
        chunk = self._chunks[number]
        codes = self._row_codes[number]
        adamw.update_chunk(ChunkState(*state), gradient, update, chunk, checksums, codes)

    def finish_update(self, update: adamw.Update) -> None:
        """Verify what the update read and wrote, and record the new state's checksums."""
        expected_checksums, checksums = self._update_checksums
        read_checksums, written_checksums = np.hsplit(checksums, [len(_ARRAY_NAMES)])
        if self._numbers:
            reach_failpoint("update.computed", arrays=[written_checksums])
        self._compare_checksums(read_checksums)
        for row, _ in np.argwhere(checksums != expected_checksums):
            number = self._numbers[row]
            raise self._diagnose_update(number, update.get_coefficients(self._chunks[number]))
        self._checksums[:, :_STATE_ARRAY_COUNT] = written_checksums[:, :_STATE_ARRAY_COUNT]
        self._update_checksums.fill(0)

    def get_gradient_checksum(self, number: int) -> int:
        """Return the checksum with which the mean gradient of chunk `number` was written."""
        return int(self._checksums[self._rows[number], -1])

    def update_mirrored_chunk(
        self, number: int, update: adamw.Update, gradient_checksum: int
    ) -> None:
        """Run AdamW once, and verify what it read. The owner's digest verifies the result."""
        row = self._rows[number]
        self._checksums[row, -1] = gradient_checksum
        checksums = self._update_checksums[1, row]
        checksums.fill(0)
        self.update_chunk(number, update)
        for column in np.flatnonzero(checksums[: len(_ARRAY_NAMES)] != self._checksums[row]):
            raise self._build_error(number, int(column))
        self._checksums[row, :_STATE_ARRAY_COUNT] = checksums[len(_ARRAY_NAMES) : -1]

    def _simulate_update(
        self, number: int, coefficients: Coefficients, checksums: NDArray[np.int64]
    ) -> None:
        codes = self._row_codes[number]
        apply_adamw(*self._arrays[number], coefficients, checksums, codes, is_dry_run=True)

    def _diagnose_update(self, number: int, coefficients: Coefficients) -> Exception:
        def compute_results() -> list[NDArray[np.int64]]:
            checksums = np.zeros(UPDATE_CHECKSUM_COUNT, np.int64)
            self._simulate_update(number, coefficients, checksums)
            reach_failpoint("update.computed", arrays=[checksums])
            return [checksums]

        description = f"the AdamW update of {self._describe_chunk(number)}"
        return diagnose_mismatch(description, self._arrays[number], compute_results)

    def _compute_checksums(self, array_count: int) -> NDArray[np.int64]:
        return compute_vector_checksums(self._extents[:, :array_count])

    def _compare_checksums(self, checksums: NDArray[np.int64]) -> None:
        for row, column in np.argwhere(checksums != self._checksums[:, : checksums.shape[1]]):
            raise self._build_error(self._numbers[row], column)

    def _build_error(self, number: int, column: int) -> CorruptionError:
        return CorruptionError(
            f"the {_ARRAY_NAMES[column]} of {self._describe_chunk(number)} changed in memory"
        )

    def _describe_chunk(self, number: int) -> str:
        return f"chunk {number} ({self._chunks[number].parameter.name})"
