"""Find the sources that a resumed job has under new names, so that their orders continue."""

from collections import defaultdict

from msgspec.structs import replace

from soapstone.data.sources import has_started, list_token_files
from soapstone.jobs.file_identity import match_files, remove_segments
from soapstone.spec.job import Dataset, Mixture, SampleSource, TokenFile


def rename_groups(groups: dict[str, Mixture], old: Dataset, new: Dataset) -> dict[str, Mixture]:
    """Return `groups`, which refer to `old`, under the names of the parts of `new`.

    A group whose name is gone gets that of the new part that has all its remaining files.
    `data.paths` is a group with an empty name.
    """
    new_names = {part.name for part in new.list_parts()}
    if len(new_names | groups.keys()) == 1:
        return groups
    # A group that an earlier job removed does not compete with a present one for a file.
    names = sorted(groups, key=lambda name: not _list_present_files(groups[name]))
    old_items = [(name, file) for name in names for file in _list_files(old, groups[name])]
    part_names = [part.name for part in new.list_parts() for _ in part.file_indices]
    unmoved = set(zip(part_names, (file.file.url for file in new.files), strict=True))
    unmoved &= {(name, file.file.url) for name, file in old_items}
    old_items = [item for item in old_items if (item[0], item[1].file.url) not in unmoved]
    new_items = [
        (name, file)
        for name, file in zip(part_names, new.files, strict=True)
        if (name, file.file.url) not in unmoved
    ]
    old_files = remove_segments([file for _, file in old_items])
    new_files = remove_segments([file for _, file in new_items])
    matches = match_files(old_files, new_files)
    new_names_by_group = defaultdict(set)
    for old_index, new_index in matches.items():
        new_names_by_group[old_items[old_index][0]].add(new_items[new_index][0])
    renamed = defaultdict(list)
    for name, group in groups.items():
        targets = new_names_by_group[name]
        is_renamed = name not in new_names and len(targets) == 1 and targets.isdisjoint(groups)
        renamed[targets.pop() if is_renamed else name].append(group)
    return {name: groups.get(name) or _merge_groups(old, items) for name, items in renamed.items()}


def _list_files(data: Dataset, group: Mixture) -> list[TokenFile]:
    """Return the present files of `group`, or all if it has been removed."""
    files = [file for source in group.sources for file in source.files]
    return list_token_files(data, _list_present_files(group) or files)


def _list_present_files(group: Mixture) -> list[int]:
    return [file for source in group.sources for file in source.files if isinstance(file, int)]


def _list_urls(data: Dataset, group: Mixture) -> set[str]:
    return {f.file.url for source in group.sources for f in list_token_files(data, source.files)}


def _merge_groups(data: Dataset, groups: list[Mixture]) -> Mixture:
    """Return one group whose epoch has what remains of the epochs of `groups`."""
    urls = [url for group in groups for url in _list_urls(data, group)]
    if len(set(urls)) < len(urls):  # A shared file continues in the first source that has it.
        groups = sorted(groups, key=has_started, reverse=True)
    sources: list[SampleSource] = []
    for group in groups:
        offset = sum(source.sample_count for source in sources)
        sources += [
            replace(item, first_index=offset + item.first_index, original_name=item.order_name)
            for item in group.sources
        ]
    # `join_groups` names them. Different names would make several groups of this one.
    unnamed = tuple(replace(source, name="") for source in sources)
    return Mixture(unnamed, epoch=max(group.epoch for group in groups))
