"""Which samples each step trains on: a function of the job and the step alone.

A step is a range of the job's positions. The interleaving divides those among the sources, and
each source's order maps its own positions to sample indices.
"""

from collections.abc import Iterable, Iterator
from itertools import repeat, zip_longest
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.data.order import Permutation, Positions, apply_permutations
from soapstone.data.sources import (
    build_interleaving,
    count_epoch_positions,
    get_mixture,
    split_groups,
)
from soapstone.spec.job import DroppedSamples, EpochOrder, Job, SampleRanges, SampleSource, Shuffle
from soapstone.spec.step_sizes import apply_planned_size

_SOURCE_SHIFT = 40

SampleLabel = tuple[int, int] | tuple[int, int, str]
"""The epoch and index that logs give a sample, and the name of its source if that has one."""


class SampleId(NamedTuple):
    """Sample `index` of the source `source_index`, in that source's epoch `epoch`."""

    source_index: int
    epoch: int
    index: int  # type: ignore[assignment]  # It hides `tuple.index`.

    @property
    def epoch_key(self) -> int:
        """The word that dropout and coverage hash before `index`. It is `epoch` in source 0."""
        return self.source_index << _SOURCE_SHIFT ^ self.epoch


def get_validation_sample(epoch_key: int, index: int) -> SampleId:
    """Return the validation sample that has `epoch_key` and `index`."""
    return SampleId(epoch_key >> _SOURCE_SHIFT, 0, index)


class _EpochSlice:
    """Consecutive positions of one epoch of a source. `stages` turn `values` into indices."""

    def __init__(
        self, source_index: int, source: SampleSource, order: EpochOrder, start: int, stop: int
    ) -> None:
        self._source_index = source_index
        self._epoch = order.epoch
        self._removed_samples = source.removed_samples
        self._repeats: list[tuple[NDArray[np.bool_], SampleRanges]] = []
        self.values: Positions = np.arange(start, stop)
        suffix = f"/{order.epoch}/{source.order_name}" if source.order_name else f"/{order.epoch}"
        self.stages = [
            Permutation(f"{edit.seed}@{edit.start}{suffix}", edit.start, edit.stop)
            if isinstance(edit, Shuffle)
            else edit
            for edit in reversed(order.edits)
        ]
        self.stages.append(Permutation(f"{order.seed}{suffix}", 0, source.sample_count))
        self._epoch_length = count_epoch_positions(source)

    def map_appended_positions(self, appended: DroppedSamples) -> None:
        """Map the epoch's last positions to those that they repeat, and shorten it by them."""
        self._epoch_length -= appended.stop - appended.start
        is_repeated = self.values >= self._epoch_length
        self.values[is_repeated] += appended.start - self._epoch_length
        self._repeats.append((is_repeated, appended.samples))

    def iterate_samples(self) -> Iterator[SampleId]:
        """Yield the samples that are not dropped, after all `stages` have been applied."""
        indices = self.values
        if self._removed_samples or self._repeats:
            is_kept = ~_is_in_ranges(indices, self._removed_samples)
            for is_repeated, samples in self._repeats:
                is_kept &= ~is_repeated | _is_in_ranges(indices, samples)
            indices = indices[is_kept]
        return map(SampleId, repeat(self._source_index), repeat(self._epoch), indices.tolist())


def _is_in_ranges(indices: Positions, ranges: SampleRanges) -> NDArray[np.bool_]:
    return (np.searchsorted(np.array(ranges, np.int64), indices, "right") % 2).astype(np.bool_)


class SampleSchedule:
    """Maps the steps of `job` to samples. Any step takes the same time."""

    def __init__(self, job: Job) -> None:
        self._job = job
        self._mixture = get_mixture(job)
        self._interleaving = build_interleaving(self._mixture)
        self._planned_batch_size = apply_planned_size(job).global_batch_size
        self._label_offsets = [
            (group.epoch - source.order.epoch, source.first_index, name)
            for name, group in split_groups(self._mixture).items()
            for source in group.sources
        ]

    def get_step(self, step: int) -> list[SampleId]:
        """Return the samples of `step`. Removed files can leave it fewer, or none."""
        return self.get_steps([step])[0]

    def get_steps(self, steps: Iterable[int]) -> list[list[SampleId]]:
        """Return the samples of each of `steps`, at the fixed cost of one call."""
        step_slices = [list(self._iterate_slices(step)) for step in steps]
        slices = [item for items in step_slices for item in items]
        for stages in zip_longest(*(item.stages for item in slices)):
            requests = []
            for item, stage in zip(slices, stages, strict=True):
                if isinstance(stage, DroppedSamples):
                    item.map_appended_positions(stage)
                elif stage is not None:
                    requests.append((stage, item.values))
            apply_permutations(requests)
        return [
            [sample for item in items for sample in item.iterate_samples()] for items in step_slices
        ]

    def list_labels(self, samples: Iterable[SampleId]) -> list[SampleLabel]:
        """Return the label of each sample, which no later resume changes."""
        labels: list[SampleLabel] = []
        for source_index, epoch, index in samples:
            epoch_offset, first_index, name = self._label_offsets[source_index]
            label = (epoch_offset + epoch, first_index + index)
            labels.append((*label, name) if name else label)
        return labels

    def iterate_validation_batches(self, part_index: int) -> Iterator[list[SampleId]]:
        """Yield the samples of one part of `Job.validation`, in batches of the planned size.

        If it has more than `validation_samples`, those are evenly spaced, to cover all its files.
        """
        assert self._job.validation is not None
        part = self._job.validation.list_parts()[part_index]
        batch_size = self._planned_batch_size
        ranks = range(self._job.count_validation_samples(part))
        for start in ranks[::batch_size]:
            yield [
                SampleId(part_index, 0, rank * part.sample_count // len(ranks))
                for rank in ranks[start : start + batch_size]
            ]

    def _iterate_slices(self, step: int) -> Iterator[_EpochSlice]:
        positions = self._job.get_positions(step)
        starts = self._interleaving.get_counts(positions.start)
        stops = self._interleaving.get_counts(positions.stop)
        for source_index, (start, stop) in enumerate(zip(starts, stops, strict=True)):
            if start < stop:
                yield from self._split_at_epochs(source_index, start, stop)

    def _split_at_epochs(self, source_index: int, start: int, stop: int) -> Iterator[_EpochSlice]:
        """Yield the positions from `start` to `stop`, counted from those that `order` consumed."""
        source = self._mixture.sources[source_index]
        order = source.order
        remaining_count = count_epoch_positions(source) - order.position
        if start < remaining_count:
            bounds = order.position + start, order.position + min(stop, remaining_count)
            yield _EpochSlice(source_index, source, order, *bounds)
            start = remaining_count
        while start < stop:
            epoch_count, position = divmod(start - remaining_count, source.sample_count)
            length = min(stop - start, source.sample_count - position)
            later_order = EpochOrder(self._job.seed, order.epoch + 1 + epoch_count)
            yield _EpochSlice(source_index, source, later_order, position, position + length)
            start += length
