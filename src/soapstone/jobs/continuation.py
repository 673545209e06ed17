"""The sample order of a job that continues another, possibly with another seed or other files."""

from collections.abc import Sequence, Set
from contextlib import suppress
from itertools import islice

from msgspec.structs import replace

from soapstone.data.sources import (
    build_interleaving,
    build_source,
    compute_deficits,
    count_epoch_positions,
    count_kept_samples,
    find_epoch,
    get_epoch_stop,
    get_layouts,
    get_mixture,
    has_started,
    is_subset,
    join_groups,
    list_token_files,
    split_groups,
)
from soapstone.jobs.compare import compare_layouts, list_layout_changes
from soapstone.jobs.file_identity import match_files
from soapstone.jobs.length import TokenCounter
from soapstone.jobs.phases import apply_phases, list_phase_settings
from soapstone.jobs.renaming import rename_groups
from soapstone.jobs.repeated_files import FileChanges
from soapstone.spec.errors import InputError
from soapstone.spec.job import (
    Dataset,
    DatasetPart,
    DroppedSamples,
    EpochOrder,
    Job,
    Mixture,
    SampleSource,
    Shuffle,
    TokenFile,
)
from soapstone.spec.job_file import PhaseSettings


def continue_order(
    job: Job,
    origin: Job,
    step: int,
    phases: Sequence[PhaseSettings],
    starts_new_epoch: bool = False,
    continues_epoch: bool = False,
) -> Job:
    """Return `job` with `phases`, and with the order that continues after `step` of `origin`.

    Over both jobs, each sample that touches no removed file is trained once in each epoch. Files
    that may break this are refused, unless `starts_new_epoch` ends the epoch of every group.
    `continues_epoch` states that files with unknown content have only new tokens.
    """
    position = origin.get_positions(step).stop
    advanced = advance_mixture(origin, position)
    job = replace(job, start_step=step)
    groups = rename_groups(split_groups(advanced), origin.data, job.data)
    parts = {part.name: part for part in job.data.list_parts()}
    layout_changes = list_layout_changes(origin.data, job.data)
    new_layout_names = {
        name
        for name, group in groups.items()
        if layout_changes.get(name) or _has_new_layout(job, origin, group, parts.get(name))
    }
    changes = FileChanges(groups, origin.data, job.data, new_layout_names)
    unconfirmed_indices = None
    if not starts_new_epoch and job.data.sequence_length == origin.data.sequence_length:
        changes.refuse_moved_files()
        if not continues_epoch:
            unconfirmed_indices = changes.check_unconfirmed_files()
    first_epochs = changes.find_first_epochs()
    for name, group in groups.items():
        is_restarted = name in new_layout_names or (starts_new_epoch and has_started(group))
        if name not in parts:
            groups[name] = (
                _clear_group(job, group) if is_restarted else _remove_group(job, origin, group)
            )
        elif is_restarted or first_epochs.get(name, 0) > group.epoch:
            # The first new layout is read as a new job reads it. Any other new epoch must not
            # replay an earlier order.
            has_first_order = name in new_layout_names and origin.mixture is None
            ended = _end_epoch(group)
            ended = replace(ended, epoch=max(ended.epoch, first_epochs.get(name, 0)))
            groups[name] = _restart_group(
                job, ended, parts[name], 0 if has_first_order else ended.epoch
            )
        else:
            groups[name] = _continue_group(job, origin, group, parts[name])
    for name, group in split_groups(get_mixture(job)).items():
        if name not in groups and (epoch := first_epochs.get(name)):
            groups[name] = _restart_group(job, replace(group, epoch=epoch), parts[name], epoch)
        groups.setdefault(name, group)
    mixture = _mark_sources(join_groups(groups, advanced.token_count), unconfirmed_indices)
    if job.data.parts:
        deficits = {name: value for name, value in advanced.deficits.items() if name in groups}
        mixture = replace(mixture, deficits=deficits)
    has_same_layouts = not any(layout_changes.values()) and (
        parts.keys() == get_layouts(origin.data).keys()
    )
    if mixture == advanced and job.seed == origin.seed and has_same_layouts:
        # The origin's own mixture gives the order of a job that was never interrupted.
        kept = origin.mixture
        if kept is not None and not kept.has_weights:
            kept = replace(kept, phases=())
        continued = apply_phases(replace(job, mixture=kept, start_position=position), phases)
        if not job.data.parts or advance_mixture(continued, position) == advanced:
            return continued
    return apply_phases(replace(job, mixture=mixture), phases)


def starts_within_epoch(job: Job) -> bool:
    """Return whether `job` continues an epoch that the job before it had begun."""
    return has_started(advance_mixture(job, job.start_position))


def is_continuation(job: Job, origin: Job) -> bool:
    """Return whether `continue_order` gives `job` its order, after its `start_step` of `origin`."""
    phases = list_phase_settings(job) or [PhaseSettings(1, job.global_batch_size, {})]
    unordered = replace(job, mixture=None, start_position=0, stop_position=None)
    for starts_new_epoch in (False, True):
        with suppress(InputError):
            expected = continue_order(
                unordered, origin, job.start_step, phases, starts_new_epoch, continues_epoch=True
            )
            if _describe_start(expected) == _describe_start(job):
                return True
    return False


def _describe_start(job: Job) -> tuple[Mixture, list[list[str]]]:
    """Return the order at the start of `job`, and the fingerprints of each source's files."""
    mixture = _mark_sources(advance_mixture(job, job.start_position), None)
    files = (list_token_files(job.data, source.files) for source in mixture.sources)
    fingerprints = [[item.file.fingerprint for item in items] for items in files]
    sources = tuple(replace(source, files=()) for source in mixture.sources)
    return replace(mixture, sources=sources), fingerprints


def _mark_sources(mixture: Mixture, unconfirmed_indices: Set[int] | None) -> Mixture:
    """Return `mixture` with `is_unconfirmed` set for each source with `unconfirmed_indices`.

    If `unconfirmed_indices` is None, the flag is cleared for all sources.
    """
    sources = []
    for source in mixture.sources:
        is_unconfirmed = unconfirmed_indices is not None and (
            source.order.is_unconfirmed or not unconfirmed_indices.isdisjoint(source.files)
        )
        sources.append(replace(source, order=replace(source.order, is_unconfirmed=is_unconfirmed)))
    return replace(mixture, sources=tuple(sources))


def _list_group_files(origin: Job, group: Mixture) -> list[TokenFile]:
    return [f for source in group.sources for f in list_token_files(origin.data, source.files)]


def _has_new_layout(job: Job, origin: Job, group: Mixture, part: DatasetPart | None) -> bool:
    """Return whether `part` divides the files of `group` into other samples than `origin` did.

    This compares files, because a removed or renamed group has no part in `origin`.
    """
    if job.data.sequence_length != origin.data.sequence_length:
        return True
    if part is None:
        return False
    indices = {file for source in group.sources for file in source.files if isinstance(file, int)}
    for old_part in origin.data.list_parts():
        is_renamed = old_part.start_file in indices and old_part.name != part.name
        if is_renamed and compare_layouts(origin.data, old_part, job.data, part):
            return True
    if part.packing == "concatenate":
        return any(file.segments for file in _list_group_files(origin, group))
    # The sources of a merged group may differ in their packing.
    source_files = (list_token_files(origin.data, s.files) for s in group.sources if s.sample_count)
    return any(not any(file.segments for file in files) for files in source_files)


def _restart_group(job: Job, group: Mixture, part: DatasetPart, order_epoch: int) -> Mixture:
    """Return `group` with the files of `part` as one source, at the start of an epoch."""
    order = EpochOrder(job.seed, order_epoch)
    source = build_source(job.data.apply_layout(part), part.file_indices, order)
    return replace(group, sources=(source,))


def _clear_group(job: Job, group: Mixture) -> Mixture:
    """Return `group` without files, at the start of an epoch."""
    return replace(_end_epoch(group), sources=(SampleSource((), 0, EpochOrder(job.seed)),))


def _continue_group(job: Job, origin: Job, group: Mixture, part: DatasetPart) -> Mixture:
    """Return `group` on the files of `part`, in the same epoch."""
    layout = job.data.apply_layout(part)
    if not (old_files := _list_group_files(origin, group)):
        return _restart_group(job, group, part, group.epoch)
    sources = _apply_file_changes(layout, part, job.seed, old_files, group.sources)
    if job.seed != origin.seed:
        sources = tuple(_apply_seed(source, job.seed) for source in sources)
    if not any(map(count_kept_samples, sources)):
        raise InputError(
            f"{part.table_key}.paths: every sample of the job that --resume-from names touches a "
            "removed file, and the added files give no sample"
        )
    return replace(group, sources=sources)


def _remove_group(job: Job, origin: Job, group: Mixture) -> Mixture:
    """Return `group` with all files removed. It keeps its position, in case it is added again."""
    sources = []
    for source in group.sources:
        files = tuple(map(_remove_block_checksums, list_token_files(origin.data, source.files)))
        samples = (0, source.sample_count) if source.sample_count else ()
        removed = replace(source, files=files, removed_samples=samples)
        sources.append(removed if job.seed == origin.seed else _apply_seed(removed, job.seed))
    return replace(group, sources=tuple(sources))


def advance_mixture(job: Job, position: int) -> Mixture:
    """Return the mixture, without phases, whose position 0 is `position` of `job`."""
    mixture = get_mixture(job)
    counts = iter(build_interleaving(mixture).get_counts(position))
    groups = split_groups(mixture)
    group_counts = {}
    for name, group in groups.items():
        source_counts = list(islice(counts, len(group.sources)))
        groups[name] = _advance_group(group, source_counts, job.seed)
        group_counts[name] = sum(source_counts)
    advanced = join_groups(groups, round(TokenCounter(job).count_tokens(position)))
    return replace(advanced, deficits=compute_deficits(mixture, group_counts))


def _advance_group(group: Mixture, counts: list[int], seed: int) -> Mixture:
    """Return `group` after each of its sources has had its number of positions in `counts`."""
    if not any(counts):
        return group
    epoch = find_epoch(group, sum(counts))
    sources = []
    for source, count in zip(group.sources, counts, strict=True):
        order = _advance_order(source, count, seed)
        if epoch > group.epoch and order.epoch < source.order.epoch + epoch - group.epoch:
            # The source has had no position yet in the group's epoch.
            order = EpochOrder(seed, source.order.epoch + epoch - group.epoch)
        sources.append(replace(source, order=order))
    return replace(group, sources=tuple(sources), epoch=epoch)


def _advance_order(source: SampleSource, count: int, seed: int) -> EpochOrder:
    """Return the order after `count` positions. An epoch ends only when the next one starts."""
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


def _end_epoch(mixture: Mixture) -> Mixture:
    """Return `mixture` in the next epoch, unless it is at the start of one."""
    if has_started(mixture):
        if get_epoch_stop(mixture, mixture.epoch):
            is_consecutive = mixture.interrupted_epoch == mixture.epoch - 1
            count = mixture.earlier_interrupted_count + 1 if is_consecutive else 0
            mixture = replace(
                mixture, interrupted_epoch=mixture.epoch, earlier_interrupted_count=count
            )
        mixture = replace(mixture, epoch=mixture.epoch + 1)
    return mixture


def _apply_file_changes(
    data: Dataset,
    part: DatasetPart,
    seed: int,
    old_files: list[TokenFile],
    sources: tuple[SampleSource, ...],
) -> tuple[SampleSource, ...]:
    """Return `sources` with the file indices of `part`, plus a new source for added files."""
    offsets = match_files(old_files, data.files[part.start_file : part.stop_file])
    matches = {old_index: part.start_file + offset for old_index, offset in offsets.items()}
    files = (
        matches[n] if n in matches else _remove_block_checksums(f) for n, f in enumerate(old_files)
    )
    kept_sources = []
    for source in sources:
        built = build_source(data, list(islice(files, len(source.files))), source.order)
        kept = replace(source, files=built.files, removed_samples=built.removed_samples)
        kept_sources.append(_append_restored_samples(kept, seed))
    added_files = sorted(set(part.file_indices) - set(matches.values()))
    if not added_files:
        return tuple(kept_sources)
    added = replace(
        build_source(data, added_files, EpochOrder(seed)),
        first_index=sum(source.sample_count for source in sources),
    )
    if any(map(count_kept_samples, kept_sources)):
        return (*kept_sources, added)
    return (added, *kept_sources)  # As source 0, other data has the dropout of a new job.


def _remove_block_checksums(file: TokenFile) -> TokenFile:
    """Return `file` without its block checksums, because no node reads a removed file."""
    return file.map_files(lambda part: replace(part, blocks=None))


def _append_restored_samples(source: SampleSource, seed: int) -> SampleSource:
    """Return `source` with the dropped positions of restored files appended to its epoch."""
    order = source.order
    restored = [
        item for item in order.dropped if not is_subset(item.samples, source.removed_samples)
    ]
    if not restored:
        return source
    dropped = tuple(item for item in order.dropped if item not in restored)
    order = replace(order, edits=(*order.edits, *restored), dropped=dropped)
    return _apply_seed(replace(source, order=order), seed)


def _apply_seed(source: SampleSource, seed: int) -> SampleSource:
    """Order the positions that remain in the epoch by `seed`."""
    order = source.order
    stop = count_epoch_positions(source)
    if order.position == 0:
        order = replace(order, seed=seed)
    elif order.position < stop:
        order = replace(order, edits=(*order.edits, Shuffle(order.position, stop, seed)))
    return replace(source, order=order)
