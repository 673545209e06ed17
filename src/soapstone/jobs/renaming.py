"""Find the sources that a resumed job has under new names, so that their orders continue."""

from collections import defaultdict

from msgspec.structs import replace

from soapstone.data.selection import format_urls
from soapstone.data.sources import list_token_files
from soapstone.jobs.file_identity import match_files
from soapstone.spec.errors import warn_user
from soapstone.spec.job import Dataset, Mixture, SampleSource, TokenFile


def rename_groups(groups: dict[str, Mixture], old: Dataset, new: Dataset) -> dict[str, Mixture]:
    """Return `groups`, which refer to `old`, under the names of the parts of `new`.

    A group whose name is gone gets that of the new part that has all its files. `data.paths` is
    a group with an empty name. Other files that change groups get a warning.
    """
    new_names = {part.name for part in new.list_parts()}
    if len(new_names | groups.keys()) == 1:
        return groups
    old_items = [(name, f) for name, group in groups.items() for f in _list_files(old, group)]
    part_names = [part.name for part in new.list_parts() for _ in part.file_indices]
    unmoved = set(zip(part_names, (file.file.url for file in new.files), strict=True))
    unmoved &= {(name, file.file.url) for name, file in old_items}
    old_items = [item for item in old_items if (item[0], item[1].file.url) not in unmoved]
    new_items = [
        (name, file)
        for name, file in zip(part_names, new.files, strict=True)
        if (name, file.file.url) not in unmoved
    ]
    matches = match_files([file for _, file in old_items], [file for _, file in new_items])
    moved_urls: dict[str, dict[str | None, list[str]]] = defaultdict(lambda: defaultdict(list))
    for index, (name, file) in enumerate(old_items):
        new_name = new_items[matches[index]][0] if index in matches else None
        moved_urls[name][new_name].append(file.file.url)
    renamed = defaultdict(list)
    for name, group in groups.items():
        targets = moved_urls[name]
        target = next(iter(targets)) if len(targets) == 1 else None
        if target is not None and target not in groups and name not in new_names:
            renamed[target].append(group)
            continue
        renamed[name].append(group)
        for target, urls in targets.items():
            if target is not None and target != name:
                warn_user(
                    f"{format_urls(urls)} moved from {_describe_group(name)} to "
                    f"{_describe_group(target)} and count as new files there, so their samples "
                    "that this epoch has trained are trained again"
                )
    return {name: groups.get(name) or _merge_groups(items) for name, items in renamed.items()}


def _list_files(data: Dataset, group: Mixture) -> list[TokenFile]:
    """Return the present files of `group`, or all if it has been removed."""
    files = [file for source in group.sources for file in source.files]
    return list_token_files(data, [file for file in files if isinstance(file, int)] or files)


def _describe_group(name: str) -> str:
    return f"source {name!r}" if name else "data.paths"


def _merge_groups(groups: list[Mixture]) -> Mixture:
    """Return one group whose epoch has what remains of the epochs of `groups`."""
    sources: list[SampleSource] = []
    for group in groups:
        offset = sum(source.sample_count for source in sources)
        sources += [
            replace(item, first_index=offset + item.first_index, original_name=item.order_name)
            for item in group.sources
        ]
    return Mixture(tuple(sources), epoch=max(group.epoch for group in groups))
