"""Keep a resumed job from training samples of the current epoch a second time.

A group abandons a file that its current epoch has begun, and that it no longer lists unchanged.
The invariant: a group that gains the tokens of an abandoned file starts a later epoch than the
one that abandoned it. A resume in which that group cannot start one is refused, and no other.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.data.sources import has_started, is_subset, list_sample_ranges, list_token_files
from soapstone.jobs.file_identity import match_files, match_predecessors
from soapstone.jobs.reordered_tokens import match_excerpts
from soapstone.spec.errors import InputError
from soapstone.spec.job import Dataset, DroppedSamples, Mixture, Packing, SampleSource, TokenFile


class _GroupFile(NamedTuple):
    """A file of the group `name`."""

    name: str
    file: TokenFile


def find_first_epochs(
    groups: Mapping[str, Mixture],
    old: Dataset,
    new: Dataset,
    new_layout_names: Collection[str],
    starts_new_epoch: bool,
) -> dict[str, int]:
    """Return the lowest epoch that each group may start, if it gains an abandoned file in `new`.

    `groups` refer to `old`. It raises InputError if such a group cannot start an epoch.
    """
    abandoned, gained = _compare_groups(groups, old, new, new_layout_names)
    if not starts_new_epoch and old.sequence_length == new.sequence_length:
        allowed_origins = _find_allowed_origins(groups, new, new_layout_names)
        gained_by_origins = defaultdict(list)
        for item in gained:
            gained_by_origins[allowed_origins[item.name]].append(item)
        for names, items in gained_by_origins.items():
            _refuse_successors([item for item in abandoned if item.name not in names], items)
        gained = [item for item in gained if allowed_origins[item.name]]
    # Of several equal files, the last one is matched.
    abandoned.sort(key=lambda item: groups[item.name].epoch)
    matches = match_predecessors([file for _, file in abandoned], [file for _, file in gained])
    first_epochs: dict[str, int] = {}
    for index, old_index in matches.items():
        name, epoch = gained[index].name, groups[abandoned[old_index].name].epoch + 1
        first_epochs[name] = max(first_epochs.get(name, 0), epoch)
    return first_epochs


def _compare_groups(
    groups: Mapping[str, Mixture], old: Dataset, new: Dataset, new_layout_names: Collection[str]
) -> tuple[list[_GroupFile], list[_GroupFile]]:
    """Return the files that `groups` abandon in `new`, and those that they gain."""
    part_files = {p.name: new.files[p.start_file : p.stop_file] for p in new.list_parts()}
    abandoned, gained = [], []
    for name in {**groups, **part_files}:
        sources = groups[name].sources if name in groups else ()
        references = [file for source in sources for file in source.files]
        old_files = list_token_files(old, references)
        new_files = list(part_files.get(name, ()))
        compared = [old_files, new_files]
        if name in new_layout_names:  # Without segments, files match in any layout.
            compared = [[replace(file, segments=()) for file in files] for files in compared]
        matches = match_files(*compared)
        is_begun = [value for source in sources for value in _iterate_begun_flags(old, source)]
        kept = {
            new_index
            for n, new_index in matches.items()
            if is_begun[n] or isinstance(references[n], int)
        }
        abandoned += [
            _GroupFile(name, file)
            for n, file in enumerate(old_files)
            if is_begun[n] and n not in matches
        ]
        gained += [_GroupFile(name, file) for n, file in enumerate(new_files) if n not in kept]
    return abandoned, gained


def _iterate_begun_flags(data: Dataset, source: SampleSource) -> Iterator[bool]:
    """Yield for each file of `source` whether the epoch has had a position that did not drop it."""
    order = source.order
    files = list_token_files(data, source.files)
    dropped = [item for item in order.edits + order.dropped if isinstance(item, DroppedSamples)]
    packing: Packing = "document" if any(file.segments for file in files) else "concatenate"
    for samples in list_sample_ranges(files, packing, data.sequence_length):
        counts = (item.stop - item.start for item in dropped if is_subset(samples, item.samples))
        yield samples[0] < samples[1] and sum(counts) < order.position


def _find_allowed_origins(
    groups: Mapping[str, Mixture], new: Dataset, new_layout_names: Collection[str]
) -> dict[str, frozenset[str]]:
    """Return for each part of `new` the groups whose files it may gain without `--new-epoch`.

    A begun group with a new layout starts an epoch anyway. A new or unused group can start one
    for a file that has the same new layout there as in the group that it leaves.
    """
    layouts = {
        part.name: (part.packing, part.eos_token_id if part.packing == "document" else None)
        for part in new.list_parts()
    }
    origins = dict.fromkeys(layouts, frozenset[str]())
    for name, layout in layouts.items():
        if name in new_layout_names and has_started(groups[name]):
            origins[name] = frozenset(groups)
        elif name in new_layout_names or name not in groups:
            origins[name] = frozenset(n for n in new_layout_names if layouts.get(n) == layout)
    return origins


def _refuse_successors(abandoned: Sequence[_GroupFile], gained: Sequence[_GroupFile]) -> None:
    """Raise InputError if `gained` have tokens of `abandoned`. That may read `gained` whole."""
    compared = [file for _, file in abandoned], [file for _, file in gained]
    predecessors = match_predecessors(*compared)
    if not (matches := predecessors or match_excerpts(*compared)):
        return
    index, old_index = min(matches.items())
    change = _describe_change(abandoned[old_index], gained[index], is_reordered=not predecessors)
    others = f", and {len(matches) - 1} more file(s) have such changes" if len(matches) > 1 else ""
    raise InputError(
        f"--resume-from: {change}{others}, so samples that this epoch has trained "
        "would be trained again in it. Keep the earlier files in their sources and put further "
        "data into further files, or pass --new-epoch to start a new epoch on the present files"
    )


def _describe_change(old: _GroupFile, new: _GroupFile, is_reordered: bool) -> str:
    old_url, new_url = old.file.file.url, new.file.file.url
    if is_reordered:
        return f"{new_url} has tokens of the removed file {old_url}"
    if old.name != new.name:
        names = (f"source {n!r}" if n else "data.paths" for n in (old.name, new.name))
        return f"{new_url} has moved from {' to '.join(names)}"
    if old_url == new_url:
        return f"{new_url} has been extended, truncated or rewritten"
    return f"{new_url} starts with the tokens of the removed file {old_url}"
