"""Checksums of an owner's weights, moments and mean gradients, and the check of their update."""

from collections.abc import Iterable, Iterator, Mapping
from itertools import product
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.failpoints import reach_failpoint
from soapstone.graph.encoding import BFLOAT16
from soapstone.graph.graph import Graph
from soapstone.kernels.array_tables import group_entries
from soapstone.kernels.checksums import (
    compute_checksum,
    compute_checksums,
    compute_checksums_serially,
)
from soapstone.kernels.rowwise.adamw import (
    UPDATE_CHECKSUM_COUNT,
    ChunkUpdate,
    Coefficients,
    apply_updates,
)
from soapstone.kernels.threadpool.launch_stream import LaunchStream
from soapstone.optimizer import adamw
from soapstone.optimizer.noise_check import measure_change
from soapstone.optimizer.scale import StepScale
from soapstone.optimizer.state import ChunkState
from soapstone.runtime.integrity.accumulators import AccumulatorCheck
from soapstone.runtime.integrity.check import IntegrityCheck
from soapstone.runtime.integrity.cores import diagnose_mismatch
from soapstone.spec.errors import CorruptionError

_ARRAY_NAMES = ("weights", "first moment", "second moment", "mean gradient")
_STATE_ARRAY_COUNT = len(ChunkState._fields)


class OwnedChunkCheck(IntegrityCheck):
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
        multipliers: Mapping[int, NDArray[np.float32]],
    ) -> None:
        self._multipliers = multipliers
        self._graph = graph
        self._chunks = graph.chunks
        self._arrays = {number: (*state, gradients[number]) for number, state in states.items()}
        self._numbers = list(states)
        self._rows = {number: row for row, number in enumerate(states)}
        self._square_sums: dict[int, int] = {}
        self.probe_changes: dict[int, tuple[int, ...]] = {}
        self._checksums = np.zeros((len(states), len(_ARRAY_NAMES)), np.int64)
        self._update_checksums = np.zeros((2, len(states), UPDATE_CHECKSUM_COUNT), np.int64)

    def reset(self) -> None:
        """Forget the gradients and the update of an unfinished step."""
        self._square_sums.clear()
        self.probe_changes.clear()
        self._update_checksums.fill(0)

    def record_states(self) -> None:
        """Take the present weights and moments to be right."""
        self._checksums[:, :_STATE_ARRAY_COUNT] = self._compute_checksums(_STATE_ARRAY_COUNT)

    def verify_weights(self) -> None:
        """Raise CorruptionError if any weights have changed. This uses the thread pool."""
        self._compare_checksums(self._compute_checksums(1))

    def verify_chunks(self, numbers: Iterable[int], *, includes_gradients: bool) -> None:
        """Raise CorruptionError if the chunks `numbers` have changed. Any thread may call this."""
        columns = range(_STATE_ARRAY_COUNT + includes_gradients)
        for group in group_entries(numbers, lambda number: len(self._arrays[number][0])):
            keys = list(product(group, columns))
            checksums = compute_checksums_serially(self._arrays[n][column] for n, column in keys)
            for (number, column), checksum in zip(keys, checksums, strict=True):
                if checksum != self._checksums[self._rows[number], column]:
                    raise self._build_error(number, column)

    def verify_multipliers(self, expected: Mapping[int, NDArray[np.float32]]) -> None:
        """Raise CorruptionError unless the row multipliers equal those of a second computation."""
        for number, values in self._multipliers.items():
            if values.tobytes() != expected[number].tobytes():
                raise CorruptionError(
                    f"the row multipliers of {self._describe_chunk(number)} differ from those of"
                    " a second computation"
                )

    def convert_gradients(
        self,
        sums: Iterable[tuple[int, NDArray[Any]]],
        target_tokens: int,
        scale: StepScale,
        accumulator_check: AccumulatorCheck,
    ) -> list[int]:
        """Run `adamw.convert_gradients` on the (number, accumulator) `sums` of all owned chunks.

        A chunk whose gradient `scale` keeps has its earlier result, and its elements are refined.
        A probe only fills `probe_changes`.
        """
        checksums = np.zeros((len(self._numbers), 2), np.int64)
        kept = {}
        numbers = []

        def iterate_chunks() -> Iterator[tuple[Any, ...]]:
            for number, accumulator in sums:
                numbers.append(number)
                integers: Any = accumulator.reshape(-1)
                if number in self._multipliers:
                    shift = scale.get_shift(self._chunks[number].parameter)
                    integers = adamw.GridSums(integers, self._multipliers[number], shift)
                arrays = integers, checksums[self._rows[number]]
                if scale.keeps_gradient(self._chunks[number].parameter):
                    kept[number] = arrays
                else:
                    yield self._arrays[number][-1], *arrays

        square_sums = iter(adamw.convert_gradients(iterate_chunks(), target_tokens, scale.exponent))
        for number in numbers:
            if number in kept:
                self._refine_gradient(number, *kept[number], target_tokens, scale)
            else:
                self._square_sums[number] = next(square_sums)
                self._checksums[self._rows[number], -1] = checksums[self._rows[number], 1]
        for number, integer_sum in zip(self._numbers, checksums[:, 0].tolist(), strict=True):
            accumulator_check.subtract_checksum(self._chunks[number].parameter, integer_sum)
        return [self._square_sums[number] for number in numbers]

    def _refine_gradient(
        self,
        number: int,
        accumulator: NDArray[np.int64] | adamw.GridSums,
        checksums: NDArray[np.int64],
        target_tokens: int,
        scale: StepScale,
    ) -> None:
        gradient = self._arrays[number][-1]
        refined = np.empty_like(gradient)
        adamw.convert_gradients([(refined, accumulator, checksums)], target_tokens, scale.exponent)
        if scale.is_probe:
            self.probe_changes[number] = measure_change(gradient, refined)
            merged = gradient
        else:
            merged = adamw.merge_refined_gradient(gradient, refined, scale.tolerance)
        merged_checksum = compute_checksum(merged)
        self.verify_chunks([number], includes_gradients=True)
        if compute_checksum(refined) != checksums[1]:
            raise self._build_error(number, -1)
        gradient[:] = merged
        self._checksums[self._rows[number], -1] = merged_checksum

    def group_chunks(self) -> Iterator[list[int]]:
        """Yield the numbers of all chunks in order, in groups for `update_chunks`."""
        return group_entries(self._numbers, lambda number: len(self._arrays[number][0]))

    def compute_expected_update(self, update: adamw.Update) -> None:
        """Compute the checksums of the update's results, without changing any chunk.

        Alternating this with `update_chunks` is slower: cache lines then move between the cores.
        """
        stream = LaunchStream()
        for numbers in self.group_chunks():
            updates = [self._build_update(n, update, self._update_checksums[0]) for n in numbers]
            with stream.capture_launches():
                apply_updates(updates, is_dry_run=True)
        stream.finish_launches()

    def update_chunks(
        self,
        numbers: Iterable[int],
        update: adamw.Update,
        previous: Mapping[int, NDArray[np.uint16]],
    ) -> None:
        """Launch the update of the chunks `numbers`. Call `finish_update` when all have ended."""
        updates = []
        for number in numbers:
            updates.append(self._build_update(number, update, self._update_checksums[1]))
            if number in previous:
                encoding = self._graph.get_sent_encoding(self._chunks[number].parameter)
                updates[-1] = updates[-1]._replace(
                    previous=previous[number].reshape(-1), is_rounded=encoding is BFLOAT16
                )
        apply_updates(updates)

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
        self._checksums[:, :_STATE_ARRAY_COUNT] = written_checksums
        self.reset()

    def _build_update(
        self, number: int, update: adamw.Update, checksums: NDArray[np.int64]
    ) -> ChunkUpdate:
        coefficients = update.get_coefficients(self._chunks[number])
        return ChunkUpdate(self._arrays[number], coefficients, checksums[self._rows[number]])

    def _diagnose_update(self, number: int, coefficients: Coefficients) -> Exception:
        def compute_results() -> list[NDArray[np.int64]]:
            checksums = np.zeros(UPDATE_CHECKSUM_COUNT, np.int64)
            update = ChunkUpdate(self._arrays[number], coefficients, checksums)
            apply_updates([update], is_dry_run=True)
            reach_failpoint("update.computed", arrays=[checksums])
            return [checksums]

        description = f"the AdamW update of {self._describe_chunk(number)}"
        return diagnose_mismatch(description, self._arrays[number], compute_results)

    def _compute_checksums(self, array_count: int) -> NDArray[np.int64]:
        arrays = (array for arrays in self._arrays.values() for array in arrays[:array_count])
        return np.array(compute_checksums(arrays), np.int64).reshape(-1, array_count)

    def _compare_checksums(self, checksums: NDArray[np.int64]) -> None:
        for row, column in np.argwhere(checksums != self._checksums[:, : checksums.shape[1]]):
            raise self._build_error(self._numbers[row], column)

    def _build_error(self, number: int, column: int) -> CorruptionError:
        return CorruptionError(
            f"the {_ARRAY_NAMES[column]} of {self._describe_chunk(number)} changed in memory"
        )

    def _describe_chunk(self, number: int) -> str:
        return f"chunk {number} ({self._chunks[number].parameter.name})"
