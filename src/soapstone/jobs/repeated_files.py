"""Find the files of a resumed job that would train samples of the current epoch a second time."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from soapstone.data.sources import list_token_files
from soapstone.jobs.file_identity import match_files, match_predecessors
from soapstone.jobs.reordered_tokens import match_excerpts
from soapstone.spec.job import Dataset, Mixture, SampleSource, TokenFile


class RepeatedFile(NamedTuple):
    """`new_url` is new to the group `new_name`, and succeeds `old_url` of the group `old_name`."""

    old_name: str
    old_url: str
    new_name: str
    new_url: str
    is_reordered: bool = False

    def describe(self) -> str:
        """Return what has happened to the file."""
        if self.is_reordered:
            return f"{self.new_url} has tokens of the removed file {self.old_url}"
        if self.old_name != self.new_name:
            names = (f"source {n!r}" if n else "data.paths" for n in (self.old_name, self.new_name))
            return f"{self.new_url} has moved from {' to '.join(names)}"
        if self.old_url == self.new_url:
            return f"{self.new_url} has been extended, truncated or rewritten"
        return f"{self.new_url} starts with the tokens of the removed file {self.old_url}"


def find_repeated_files(
    groups: Mapping[str, Mixture],
    old: Dataset,
    new: Dataset,
    restarted_names: Collection[str],
    may_scan: bool,
) -> list[RepeatedFile]:
    """Return the files that `new` adds to a group, and that succeed a partly trained one.

    `groups` refer to `old`. Those of `restarted_names` start a new epoch, so nothing repeats.
    With `may_scan`, the added files are read whole if nothing else shows a repetition.
    """
    part_files = {p.name: new.files[p.start_file : p.stop_file] for p in new.list_parts()}
    abandoned: list[tuple[str, TokenFile]] = []
    added: list[tuple[str, TokenFile]] = []
    for name in {**groups, **part_files}:
        if name in restarted_names:
            continue
        sources = groups[name].sources if name in groups else ()
        references = [file for source in sources for file in source.files]
        old_files = list_token_files(old, references)
        new_files = part_files.get(name, ())
        matches = match_files(old_files, new_files)
        abandoned += [(name, old_files[n]) for n in _list_trained(sources) if n not in matches]
        kept = {index for n, index in matches.items() if isinstance(references[n], int)}
        added += [(name, file) for index, file in enumerate(new_files) if index not in kept]
    compared_files = [file for _, file in abandoned], [file for _, file in added]
    predecessors = match_predecessors(*compared_files)
    if is_scanned := may_scan and not predecessors:
        predecessors = match_excerpts(*compared_files)
    return [
        RepeatedFile(abandoned[n][0], abandoned[n][1].file.url, name, file.file.url, is_scanned)
        for index, (name, file) in enumerate(added)
        if (n := predecessors.get(index)) is not None
    ]


def _list_trained(sources: Sequence[SampleSource]) -> Iterator[int]:
    """Yield the indices, among all files of `sources`, of those that this epoch may have read."""
    start = 0
    for source in sources:
        order = source.order
        dropped = (item for item in order.dropped if item.samples == source.removed_samples)
        is_removed_throughout = sum(item.stop - item.start for item in dropped) == order.position
        for index, file in enumerate(source.files, start):
            if order.position and (isinstance(file, int) or not is_removed_throughout):
                yield index
        start += len(source.files)
