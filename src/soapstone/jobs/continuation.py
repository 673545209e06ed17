"""The sample order of a job that continues another, possibly with another seed or other files."""

from bisect import bisect_right
from itertools import islice

from msgspec.structs import replace

from soapstone.data.sources import (
    build_interleaving,
    build_source,
    count_epoch_positions,
    count_kept_samples,
    find_epoch,
    get_epoch_stop,
    get_mixture,
    list_token_files,
)
from soapstone.jobs.compare import list_layout_changes
from soapstone.jobs.file_identity import match_files
from soapstone.jobs.length import TokenCounter
from soapstone.spec.errors import InputError
from soapstone.spec.job import (
    DroppedSamples,
    EpochOrder,
    Job,
    Mixture,
    SampleRanges,
    SampleSource,
    Shuffle,
    TokenFile,
)


def continue_order(job: Job, origin: Job, step: int) -> Job:
    """Return `job` with the order that continues after `step` of `origin`.

    Over both jobs, each sample that touches no removed file is trained once in each epoch.
    """
    position = origin.get_positions(step).stop
    mixture = advance_mixture(origin, position)
    job = replace(job, start_step=step)
    if list_layout_changes(origin, job):
        return replace(job, mixture=_start_new_epoch(job, origin, mixture))
    sources = _apply_file_changes(job, origin, mixture.sources)
    if job.seed != origin.seed:
        sources = tuple(_apply_seed(source, job.seed) for source in sources)
    elif sources == mixture.sources and not get_mixture(origin).phases:
        return replace(job, mixture=origin.mixture, start_position=position)
    if not any(map(count_kept_samples, sources)):
        raise InputError(
            "data.paths: every sample of the job that --resume-from names touches a removed "
            "file, and the added files give no sample"
        )
    return replace(job, mixture=replace(mixture, sources=sources))


def advance_mixture(job: Job, position: int) -> Mixture:
    """Return the mixture, without phases, whose position 0 is `position` of `job`."""
    mixture = get_mixture(job)
    interleaving = build_interleaving(mixture)
    epoch = mixture.epoch if mixture.phases else find_epoch(mixture, position)
    sources = []
    for source, count in zip(mixture.sources, interleaving.get_counts(position), strict=True):
        order = _advance_order(source, count, job.seed)
        if epoch > mixture.epoch and order.epoch < source.order.epoch + epoch - mixture.epoch:
            # The source has had no position yet in the job's epoch.
            order = EpochOrder(job.seed, source.order.epoch + epoch - mixture.epoch)
        sources.append(replace(source, order=order))
    token_count = round(TokenCounter(job).count_tokens(position))
    return replace(mixture, sources=tuple(sources), phases=(), epoch=epoch, token_count=token_count)


def _advance_order(source: SampleSource, count: int, seed: int) -> EpochOrder:
    """Return the order after `count` positions. An epoch lasts until the next has a position."""
    order = source.order
    stop = order.position + count
    if (excess_count := stop - count_epoch_positions(source)) > 0:
        epoch_count, last_position = divmod(excess_count - 1, source.sample_count)
        order = EpochOrder(seed, order.epoch + 1 + epoch_count)
        stop = last_position + 1
    if source.removed_samples and order.position < stop:
        dropped = DroppedSamples(order.position, stop, source.removed_samples)
        order = replace(order, dropped=(*order.dropped, dropped))
    return replace(order, position=stop)


def _start_new_epoch(job: Job, origin: Job, mixture: Mixture) -> Mixture:
    if any(source.order.position for source in mixture.sources):
        if get_epoch_stop(mixture, mixture.epoch):
            mixture = replace(mixture, interrupted_epoch=mixture.epoch)
        mixture = replace(mixture, epoch=mixture.epoch + 1)
    # The first new layout is read as a new job reads it. A return to an earlier layout must not
    # replay that layout's order.
    order = EpochOrder(job.seed, 0 if origin.mixture is None else mixture.epoch)
    return replace(mixture, sources=(build_source(job.data, range(len(job.data.files)), order),))


def _apply_file_changes(
    job: Job, origin: Job, sources: tuple[SampleSource, ...]
) -> tuple[SampleSource, ...]:
    """Refer `sources` to the files of `job`, and make a further source of its other files."""
    old_files = [file for source in sources for file in list_token_files(origin.data, source.files)]
    matches = match_files(old_files, job.data.files)
    files = (matches[n] if n in matches else _describe_removed(f) for n, f in enumerate(old_files))
    kept_sources = []
    for source in sources:
        built = build_source(job.data, list(islice(files, len(source.files))), source.order)
        kept = replace(source, files=built.files, removed_samples=built.removed_samples)
        kept_sources.append(_append_restored_samples(kept, job.seed))
    added_files = sorted(set(range(len(job.data.files))) - set(matches.values()))
    if not added_files:
        return tuple(kept_sources)
    added = replace(
        build_source(job.data, added_files, EpochOrder(job.seed)),
        first_index=sum(source.sample_count for source in sources),
    )
    if any(map(count_kept_samples, kept_sources)):
        return (*kept_sources, added)
    return (added, *kept_sources)  # As source 0, other data has the dropout of a new job.


def _describe_removed(file: TokenFile) -> TokenFile:
    """No node reads a removed file, so the job need not store its block checksums."""
    index = file.index and replace(file.index, blocks=None)
    return replace(file, file=replace(file.file, blocks=None), index=index)


def _append_restored_samples(source: SampleSource, seed: int) -> SampleSource:
    """Let the epoch visit again the positions at which it dropped samples that are back."""
    order = source.order
    restored = [
        item for item in order.dropped if not _is_subset(item.samples, source.removed_samples)
    ]
    if not restored:
        return source
    dropped = tuple(item for item in order.dropped if item not in restored)
    order = replace(order, edits=(*order.edits, *restored), dropped=dropped)
    return _apply_seed(replace(source, order=order), seed)


def _is_subset(inner: SampleRanges, outer: SampleRanges) -> bool:
    return all(
        (index := bisect_right(outer, start)) % 2 and stop <= outer[index]
        for start, stop in zip(inner[::2], inner[1::2], strict=True)
    )


def _apply_seed(source: SampleSource, seed: int) -> SampleSource:
    """Order the positions that remain in the epoch by `seed`."""
    order = source.order
    stop = count_epoch_positions(source)
    if order.position == 0:
        order = replace(order, seed=seed)
    elif order.position < stop:
        order = replace(order, edits=(*order.edits, Shuffle(order.position, stop, seed)))
    return replace(source, order=order)
