"""The sources of a job's samples: their files, the lengths of their epochs and their weights."""

from bisect import bisect_right
from collections.abc import Mapping, Sequence
from fractions import Fraction
from itertools import accumulate, groupby, pairwise

from msgspec.structs import replace

from soapstone.data.interleaving import (
    Interleaving,
    NestedInterleaving,
    build_weighted_interleaving,
)
from soapstone.spec.job import (
    Dataset,
    DroppedSamples,
    EpochOrder,
    Job,
    Mixture,
    Packing,
    SampleRanges,
    SampleSource,
    TokenFile,
)


def get_mixture(job: Job) -> Mixture:
    """Return the mixture of `job`, which by default is the initial one of its data."""
    return job.mixture or build_initial_mixture(job.data, job.seed)


def build_initial_mixture(data: Dataset, seed: int) -> Mixture:
    """Return the mixture with one source for each part of `data`, at the start of epoch 0."""
    return Mixture(
        tuple(
            SampleSource(tuple(p.file_indices), p.sample_count, EpochOrder(seed), name=p.name)
            for p in data.list_parts()
        )
    )


def split_groups(mixture: Mixture) -> dict[str, Mixture]:
    """Return the sources of each name as a mixture without phases, in that group's epoch."""
    return {
        name: Mixture(
            tuple(sources),
            epoch=mixture.named_epochs.get(name, 0) if name else mixture.epoch,
            interrupted_epoch=None if name else mixture.interrupted_epoch,
            earlier_interrupted_count=0 if name else mixture.earlier_interrupted_count,
        )
        for name, sources in groupby(mixture.sources, key=lambda source: source.name)
    }


def join_groups(groups: Mapping[str, Mixture], token_count: int) -> Mixture:
    """Return the mixture, without phases, that `split_groups` divides into `groups`."""
    unnamed = groups.get("")
    return Mixture(
        tuple(replace(item, name=name) for name, group in groups.items() for item in group.sources),
        epoch=unnamed.epoch if unnamed else 0,
        token_count=token_count,
        interrupted_epoch=unnamed.interrupted_epoch if unnamed else None,
        earlier_interrupted_count=unnamed.earlier_interrupted_count if unnamed else 0,
        named_epochs={name: group.epoch for name, group in groups.items() if name and group.epoch},
    )


def get_layouts(data: Dataset) -> dict[str, Dataset]:
    """Return `data` in the layout of each of its parts, by name."""
    return {part.name: data.apply_layout(part) for part in data.list_parts()}


def list_sample_ranges(
    files: Sequence[TokenFile], packing: Packing, length: int
) -> list[tuple[int, int]]:
    """Return the (start, stop) of the samples of `length` inputs that touch each of `files`."""
    if packing == "document":
        counts = (sum(segment.sample_count for segment in file.segments) for file in files)
        return list(pairwise(accumulate(counts, initial=0)))
    offsets = list(accumulate((file.token_count for file in files), initial=0))
    sample_count = max(offsets[-1] - 1, 0) // length
    # Sample i has the tokens from i * length to (i + 1) * length, inclusive.
    return [
        (max(start - 1, 0) // length, min((stop - 1) // length + 1, sample_count))
        for start, stop in pairwise(offsets)
    ]


def build_source(
    data: Dataset, files: Sequence[int | TokenFile], order: EpochOrder
) -> SampleSource:
    """Return the source of `files`, which are indices into `data.files` or removed files."""
    ranges = list_sample_ranges(list_token_files(data, files), data.packing, data.sequence_length)
    sample_count = ranges[-1][1] if ranges else 0
    removed: list[int] = []
    for file, (start, stop) in zip(files, ranges, strict=True):
        if isinstance(file, TokenFile) and file.token_count and start < stop:
            if removed and start <= removed[-1]:
                removed[-1] = stop
            else:
                removed += [start, stop]
    return SampleSource(tuple(files), sample_count, order, tuple(removed))


def list_token_files(data: Dataset, files: Sequence[int | TokenFile]) -> list[TokenFile]:
    """Return the descriptions of a source's `files`, including the removed ones."""
    return [data.files[file] if isinstance(file, int) else file for file in files]


def get_source_dataset(data: Dataset, source: SampleSource) -> Dataset:
    """Return the dataset in which the sample indices of `source` count."""
    files = tuple(list_token_files(data, source.files))
    return replace(data, files=files, sample_count=source.sample_count)


def count_range_samples(ranges: SampleRanges) -> int:
    """Return the number of indices in `ranges`."""
    return sum(ranges[1::2]) - sum(ranges[::2])


def is_subset(inner: SampleRanges, outer: SampleRanges) -> bool:
    """Return whether `outer` has every index of `inner`."""
    return all(
        (index := bisect_right(outer, start)) % 2 and stop <= outer[index]
        for start, stop in zip(inner[::2], inner[1::2], strict=True)
    )


def has_started(group: Mixture) -> bool:
    """Return whether the current epoch of `group` has consumed a position."""
    return any(source.order.position for source in group.sources)


def count_kept_samples(source: SampleSource) -> int:
    """Return the number of samples that touch no removed file."""
    return source.sample_count - count_range_samples(source.removed_samples)


def count_epoch_positions(source: SampleSource) -> int:
    """Return the length of the epoch of `source.order`. Later ones have `sample_count`."""
    appended = (edit for edit in source.order.edits if isinstance(edit, DroppedSamples))
    return source.sample_count + sum(edit.stop - edit.start for edit in appended)


def list_epoch_periods(mixture: Mixture) -> tuple[list[int], list[int]]:
    """Return each source's positions in the rest of the current epoch, and in each later one.

    A source without kept samples takes no position.
    """
    remaining_counts = [0] * len(mixture.sources)
    sample_counts = [0] * len(mixture.sources)
    for index, source in enumerate(mixture.sources):
        if count_kept_samples(source):
            remaining_counts[index] = count_epoch_positions(source) - source.order.position
            sample_counts[index] = source.sample_count
    return remaining_counts, sample_counts


def get_epoch_stop(mixture: Mixture, epoch: int) -> int:
    """Return the position at which the job's `epoch` ends."""
    remaining_count, sample_count = map(sum, list_epoch_periods(mixture))
    return remaining_count + (epoch - mixture.epoch) * sample_count


def find_epoch(mixture: Mixture, position: int) -> int:
    """Return the job's first epoch that ends at or after `position`."""
    remaining_count, sample_count = map(sum, list_epoch_periods(mixture))
    return mixture.epoch - min(remaining_count - position, 0) // sample_count


def build_interleaving(mixture: Mixture) -> Interleaving | NestedInterleaving:
    """Return the assignment of positions to the sources of `mixture`."""
    if not mixture.has_weights:
        return Interleaving(list_epoch_periods(mixture))
    periods = _list_weight_periods(mixture)
    if mixture.deficits:  # Only a period of finite length corrects them: here, the first step.
        periods.insert(1, (mixture.phases[0].global_batch_size, mixture.phases[0].weights))
    outer = build_weighted_interleaving(
        [weights for _, weights in periods],
        [stop - start for (start, _), (stop, _) in pairwise(periods)],
        [mixture.deficits.get(name, 0.0) for name in mixture.list_names()],
    )
    inner = [
        Interleaving(list_epoch_periods(group)) if len(group.sources) > 1 else None
        for group in split_groups(mixture).values()
    ]
    return NestedInterleaving(outer, inner)


def compute_deficits(mixture: Mixture, group_counts: Mapping[str, int]) -> dict[str, float]:
    """Return by how many samples each group is behind its share, once it has its count."""
    if not mixture.has_weights:
        return {}
    deficits = {
        name: Fraction(mixture.deficits.get(name, 0)) - n for name, n in group_counts.items()
    }
    position = sum(group_counts.values())
    for start, weights in reversed(_list_weight_periods(mixture)):
        if start < position:
            unit = (position - start) / sum(map(Fraction, weights), Fraction(0))
            for name, weight in zip(mixture.list_names(), weights, strict=True):
                deficits[name] += unit * Fraction(weight)
            position = start
    return {name: float(deficit) for name, deficit in deficits.items() if deficit}


def _list_weight_periods(mixture: Mixture) -> list[tuple[int, tuple[float, ...]]]:
    """Return the first position of each set of weights. A new batch size keeps the order."""
    lengths = (
        (successor.start_step - phase.start_step) * phase.global_batch_size
        for phase, successor in pairwise(mixture.phases)
    )
    weights = (phase.weights for phase in mixture.phases)
    periods = zip(accumulate(lengths, initial=0), weights, strict=True)
    return [next(group) for _, group in groupby(periods, key=lambda period: period[1])]
