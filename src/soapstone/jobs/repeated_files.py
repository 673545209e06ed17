"""Keep a resumed job from training samples of the current epoch a second time.

A file is *lost* if the current epoch of its group has begun it, and the group no longer lists it.
No group may gain a copy of a begun file in that epoch, whether it is lost or not. While any file is
lost, an *unconfirmed* file may hold its tokens: one whose content the epoch did not start with.
See journal/resume-rules.md.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple, NoReturn

from soapstone.data.sources import has_started, is_subset, list_sample_ranges, list_token_files
from soapstone.jobs.file_identity import find_copies, match_files, remove_segments
from soapstone.spec.errors import InputError
from soapstone.spec.job import Dataset, DroppedSamples, Mixture, Packing, SampleSource, TokenFile


class _GroupFile(NamedTuple):
    """A file of the group `name`."""

    name: str
    file: TokenFile


class FileChanges:
    """The files that `groups`, which refer to the dataset `old`, lose and gain in `new`.

    The groups of `new_layout_names` divide their files into other samples than before.
    """

    def __init__(
        self,
        groups: Mapping[str, Mixture],
        old: Dataset,
        new: Dataset,
        new_layout_names: Collection[str],
    ) -> None:
        self._groups = groups
        self._old = old
        self._new = new
        self._lost, self._kept, self._gained = _compare_groups(groups, old, new, new_layout_names)
        self._lost.sort(key=lambda item: groups[item.name].epoch)
        self._allowed_origins = _find_allowed_origins(groups, new, new_layout_names)

    def find_first_epochs(self) -> dict[str, int]:
        """Return the lowest epoch that each group may start, if it gains a lost file."""
        first_epochs: dict[str, int] = {}
        for lost, gained in _pair_copies(self._lost, self._gained):
            epoch = self._groups[lost.name].epoch + 1
            first_epochs[gained.name] = max(first_epochs.get(gained.name, 0), epoch)
        return first_epochs

    def refuse_moved_files(self) -> None:
        """Raise InputError if a group gains a begun file, and starts no new epoch by itself."""
        gained_by_origins = defaultdict(list)
        for item in self._gained:
            gained_by_origins[self._allowed_origins[item.name]].append(item)
        for names, items in gained_by_origins.items():
            lost = [item for item in self._lost if item.name not in names]
            if pairs := _pair_copies(lost, items):
                _refuse_repetition(_describe_move(*pairs[0]))
            kept = [item for item in self._kept if item.name not in names]
            # To name the same file again is the way to give it more weight, as in a new job.
            kept_urls = {item.file.file.url for item in self._kept}
            others = [item for item in items if item.file.file.url not in kept_urls]
            if pairs := _pair_copies(kept, others):
                begun_url, url = (item.file.file.url for item in pairs[0])
                _refuse_repetition(f"{url} has the content of the begun file {begun_url}")

    def check_unconfirmed_files(self) -> set[int]:
        """Return the indices of the unconfirmed files, or raise InputError if a file is lost."""
        sources = (source for group in self._groups.values() for source in group.sources)
        references = [f for item in sources if not item.order.is_unconfirmed for f in item.files]
        copies = find_copies(list_token_files(self._old, references), self._new.files)
        unconfirmed = set()
        for part in self._new.list_parts():
            allowed_names = self._allowed_origins[part.name]
            if allowed_names.issuperset(self._groups):
                continue
            indices = [index for index in part.file_indices if index not in copies]
            lost = (item.file for item in self._lost if item.name not in allowed_names)
            if indices and (lost_file := next(lost, None)):
                change = _describe_replacement(lost_file, self._new.files[indices[0]])
                raise InputError(
                    f"--resume-from: {change}. Pass --new-epoch to start a new epoch on the "
                    "present files, or --continue-epoch if the new content repeats no earlier token"
                )
            unconfirmed.update(indices)
        return unconfirmed


def _pair_copies(
    lost: Sequence[_GroupFile], gained: Sequence[_GroupFile]
) -> list[tuple[_GroupFile, _GroupFile]]:
    copies = find_copies([file for _, file in lost], [file for _, file in gained])
    return [(lost[old_index], gained[index]) for index, old_index in copies.items()]


def _compare_groups(
    groups: Mapping[str, Mixture], old: Dataset, new: Dataset, new_layout_names: Collection[str]
) -> tuple[list[_GroupFile], list[_GroupFile], list[_GroupFile]]:
    """Return the begun files that `groups` lose in `new`, those that they keep, and gained files.

    A group with a new layout keeps none, because its epoch ends.
    """
    part_files = {p.name: new.files[p.start_file : p.stop_file] for p in new.list_parts()}
    lost = []
    continued = []
    gained = []
    for name in {**groups, **part_files}:
        sources = groups[name].sources if name in groups else ()
        references = [file for source in sources for file in source.files]
        old_files = list_token_files(old, references)
        new_files = list(part_files.get(name, ()))
        if name in new_layout_names:
            matches = match_files(remove_segments(old_files), remove_segments(new_files))
        else:
            matches = match_files(old_files, new_files)
        is_started = [value for source in sources for value in _iterate_started_flags(old, source)]
        kept = {
            new_index
            for n, new_index in matches.items()
            if is_started[n] or isinstance(references[n], int)
        }
        lost += [
            _GroupFile(name, file)
            for n, file in enumerate(old_files)
            if is_started[n] and n not in matches
        ]
        if name not in new_layout_names:
            continued += [_GroupFile(name, new_files[matches[n]]) for n in matches if is_started[n]]
        gained += [_GroupFile(name, file) for n, file in enumerate(new_files) if n not in kept]
    return lost, continued, gained


def _iterate_started_flags(data: Dataset, source: SampleSource) -> Iterator[bool]:
    """Yield for each file of `source` whether the epoch may have trained one of its samples."""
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


def _describe_move(lost: _GroupFile, gained: _GroupFile) -> str:
    url = gained.file.file.url
    if lost.name == gained.name:
        return f"{url} has the content of a begun file, with another dtype or index"
    names = (f"source {name!r}" if name else "data.paths" for name in (lost.name, gained.name))
    return f"{url} has moved from {' to '.join(names)}"


def _refuse_repetition(change: str) -> NoReturn:
    raise InputError(
        f"--resume-from: {change}, so samples that this epoch has trained would be trained again "
        "in it. Undo that, or pass --new-epoch to start a new epoch on the present files"
    )


def _describe_replacement(lost: TokenFile, gained: TokenFile) -> str:
    if lost.file.url == gained.file.url:
        return f"the content of {lost.file.url} has changed since this epoch began it"
    return f"this epoch has lost the begun file {lost.file.url}, and gained {gained.file.url}"
