"""Model and tokenizer directories, named by path, URL or Hugging Face Hub id."""

import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from soapstone.data.locations import locate_file
from soapstone.data.roots import is_url
from soapstone.spec.errors import InputError

_HUB_ID = re.compile(r"(\w[\w.-]*/)?\w[\w.-]*(@\w[\w./-]*)?")
_OUTPUT_NAMES = {"job.json", "state"}
_SOURCE_NAMES = {"config.json", "tokenizer.json"}


def is_hub_id(source: str) -> bool:
    """Return whether `source` has the form `model` or `owner/model`, and maybe `@revision`."""
    return _HUB_ID.fullmatch(source) is not None


def find_cached_hub_id(directory: str) -> str | None:
    """Return the hub id whose snapshot `directory` is, if it is in a hub cache."""
    match = re.search(r"/models--([^/]+)/snapshots/[^/]+$", directory)
    return match[1].replace("--", "/") if match else None


def get_repository(source: str) -> str | None:
    """Return the hub id `source` without its revision, or None for a path or a URL."""
    return source.partition("@")[0] if is_hub_id(source) else None


def pin_revision(source: str, directory: str) -> str:
    """Return `source`, and for a hub id the commit of its snapshot `directory` as its revision."""
    repository = get_repository(source)
    is_snapshot = repository is not None and find_cached_hub_id(directory) is not None
    return f"{repository}@{Path(directory).name}" if is_snapshot else source


def locate_source(name: str, base_directory: Path = Path()) -> str:
    """Return `name` as a hub id, a URL or an absolute path. A local path shadows a hub id."""
    path = base_directory / name
    if is_hub_id(name) and (not path.exists() or _is_output_directory(path)):
        return name
    return locate_file(name.removeprefix("file://"), base_directory).rstrip("/")


def _is_output_directory(path: Path) -> bool:
    """Return whether `path` is empty or holds only outputs, and so does not shadow a hub id.

    For example, `--output gpt2` must not change the meaning of `init_from = "gpt2"`.
    """
    if not path.is_dir():
        return False
    names = {entry.name for entry in path.iterdir()}
    return not names or bool(names & _OUTPUT_NAMES and not names & _SOURCE_NAMES)


def resolve_directory(
    source: str, key: str, patterns: Sequence[str], substitutes: Mapping[str, str] | None = None
) -> str:
    """Return the directory of `source`, which `locate_source` returned for the value of `key`.

    For a hub id, that is a directory of the hub cache, with the files that match `patterns`.
    Without the hub, the cache may lack a file if it has the one that `substitutes` names for it.
    """
    if is_hub_id(source):
        return _download_snapshot(source, key, patterns, substitutes or {})
    if not is_url(source) and not Path(source).is_dir():
        raise InputError(f"{key} = {source!r} is not a directory, a URL or a hub id")
    return source


def _download_snapshot(
    name: str, key: str, patterns: Sequence[str], substitutes: Mapping[str, str]
) -> str:
    from huggingface_hub import snapshot_download, try_to_load_from_cache

    repository, _, revision = name.partition("@")

    def is_cached(file_name: str) -> bool:
        with suppress(ValueError):  # The id is not valid.
            path = try_to_load_from_cache(repository, file_name, revision=revision or None)
            return isinstance(path, str)
        return False

    try:
        return snapshot_download(
            repository, revision=revision or None, allow_patterns=list(patterns)
        )
    except Exception as error:  # The hub client passes on the exceptions of its HTTP libraries.
        unused = {pattern for pattern, substitute in substitutes.items() if is_cached(substitute)}
        if unused:
            return _download_snapshot(name, key, [p for p in patterns if p not in unused], {})
        cause = str(error).strip().partition("\n")[0] or type(error).__name__
        raise InputError(
            f"{key} = {name!r} is not a local model directory, and the hub download failed: {cause}"
        ) from error
