"""Describe to the user what a resumed job will do."""

from collections.abc import Iterator

from soapstone.data.selection import format_urls
from soapstone.data.sources import (
    count_epoch_positions,
    count_kept_samples,
    get_epoch_stop,
    get_layouts,
    list_token_files,
    split_groups,
)
from soapstone.jobs.compare import Change, format_changes, list_layout_changes, list_resume_changes
from soapstone.jobs.continuation import advance_mixture
from soapstone.spec.job import Job, Mixture
from soapstone.spec.terminal_text import escape_controls


def describe_resume(job: Job, origin: Job) -> str:
    """Return lines about the steps of `job`, and about its changes from `origin`."""
    summary = describe_remaining_steps(job, job.start_step)
    if job.start_step:
        summary += f" (was {_format_learning_rate(origin, job.start_step)})"
    lines = [summary]
    lines += [f"kept: {override}" for override in job.invocation.kept_overrides]
    lines += [f"changed: {format_changes([item])}" for item in list_resume_changes(origin, job)]
    return escape_controls("\n".join([*lines, *_describe_changes(job, origin)]))


def describe_remaining_steps(job: Job, step: int) -> str:
    """Return the number of steps after `step`, with the next data position and learning rate."""
    mixture = advance_mixture(job, job.get_positions(step).stop)
    groups = split_groups(mixture)
    positions = [_describe_position(part.name, groups[part.name]) for part in job.data.list_parts()]
    return (
        f"resuming after step {step}: {job.last_step - step} steps remaining, to step "
        f"{job.last_step}; data position {format_urls(positions)}; "
        f"learning rate {_format_learning_rate(job, step + 1)}"
    )


def _describe_position(name: str, group: Mixture) -> str:
    sources = list(filter(count_kept_samples, group.sources))
    consumed_count = sum(source.order.position for source in sources)
    position_count = sum(map(count_epoch_positions, sources))
    suffix = f" of {name}" if name else ""
    return f"{consumed_count} of {position_count} samples in epoch {group.epoch}{suffix}"


def _format_learning_rate(job: Job, step: int) -> str:
    # This module imports Numba, which a command that resumes nothing should not wait for.
    from soapstone.optimizer.schedule import get_learning_rate

    return f"{get_learning_rate(job, step):.4g}"


def _describe_changes(job: Job, origin: Job) -> Iterator[str]:
    old = advance_mixture(origin, origin.get_positions(job.start_step).stop)
    old_groups = split_groups(old)
    new_groups = split_groups(advance_mixture(job, job.start_position))
    old_layouts = get_layouts(origin.data)
    new_layouts = get_layouts(job.data)
    layout_changes = list_layout_changes(origin.data, job.data)
    for name, group in new_groups.items():
        subject = f"source {name}" if name else "data.paths"
        if name in old_layouts and name in new_layouts:
            changes = layout_changes[name]
            lines = _describe_group_changes(job, origin, changes, old_groups[name], group)
            yield from (f"{subject}: {line}" if name else line for line in lines)
        elif name in old_layouts:
            yield f"{subject}: removed"
        elif name in new_layouts:
            is_renamed = any(source.original_name is not None for source in group.sources)
            action = "added again" if name in old_groups else "renamed" if is_renamed else "added"
            yield f"{subject}: {action}, at position {_describe_position('', group)}"


def _describe_group_changes(
    job: Job, origin: Job, changes: list[Change], old: Mixture, new: Mixture
) -> Iterator[str]:
    if changes or new.epoch > old.epoch:
        text = f"{format_changes(changes) or '--new-epoch'}: a new epoch starts, epoch {new.epoch}"
        if new.epoch > old.epoch and get_epoch_stop(old, old.epoch):
            text += f"; epoch {old.epoch} ends {get_epoch_stop(old, old.epoch)} samples early"
        yield text
        return
    if job.seed != origin.seed:
        yield (
            f"the new seed orders the {get_epoch_stop(new, new.epoch)} samples that remain in "
            "this epoch, and later epochs"
        )
    yield from _describe_file_changes(job, old, new)
    sources = list(filter(count_kept_samples, new.sources))
    sample_count = sum(source.sample_count for source in sources)
    if dropped_count := sample_count - sum(map(count_kept_samples, sources)):
        yield (
            f"{dropped_count} of each epoch's {sample_count} samples touch removed files and are "
            f"dropped, so steps can have fewer than global_batch_size = {job.global_batch_size}"
        )


def _describe_file_changes(job: Job, old: Mixture, new: Mixture) -> Iterator[str]:
    # Sources without samples can share `first_index` with the next one.
    old_sources = {source.first_index: source for source in old.sources if source.sample_count}
    removed_urls: list[str] = []
    restored_urls: list[str] = []
    for source in new.sources:
        urls = [file.file.url for file in list_token_files(job.data, source.files)]
        if not source.sample_count:
            if any(isinstance(file, int) for file in source.files):
                yield f"{format_urls(urls)}: too few tokens for a sample"
        elif source.first_index not in old_sources:
            yield (
                f"added {format_urls(urls)}: a further source of {source.sample_count} samples, "
                f"from index {source.first_index} on, which ends with epoch {new.epoch}"
            )
        else:
            old_files = old_sources[source.first_index].files
            for url, old_file, file in zip(urls, old_files, source.files, strict=True):
                if isinstance(old_file, int) != isinstance(file, int):
                    (restored_urls if isinstance(file, int) else removed_urls).append(url)
    if removed_urls:
        yield f"removed or changed: {format_urls(removed_urls)}"
    if restored_urls:
        yield (
            f"restored {format_urls(restored_urls)}: this epoch visits again the positions at "
            "which it dropped samples, and trains only those"
        )
