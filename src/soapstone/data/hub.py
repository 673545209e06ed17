"""Model and tokenizer directories, named by path, URL or Hugging Face Hub id."""

import re
from collections.abc import Sequence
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


def locate_source(name: str, base_directory: Path = Path()) -> str:
    """Return `name` as a hub id, a URL or an absolute path. A local path hides a hub id."""
    path = base_directory / name
    if is_hub_id(name) and (not path.exists() or _is_output_directory(path)):
        return name
    return locate_file(name.removeprefix("file://"), base_directory).rstrip("/")


def _is_output_directory(path: Path) -> bool:
    """`--output gpt2` must not change the meaning of `init_from = "gpt2"`."""
    if not path.is_dir():
        return False
    names = {entry.name for entry in path.iterdir()}
    return not names or bool(names & _OUTPUT_NAMES and not names & _SOURCE_NAMES)


def resolve_directory(source: str, key: str, patterns: Sequence[str]) -> str:
    """Return the directory of `source`, which `locate_source` returned for the value of `key`.

    For a hub id, that is a directory of the hub cache, with the files that match `patterns`.
    """
    if is_hub_id(source):
        return _download_snapshot(source, key, patterns)
    if not is_url(source) and not Path(source).is_dir():
        raise InputError(f"{key} = {source!r} is not a directory, a URL or a hub id")
    return source


def _download_snapshot(name: str, key: str, patterns: Sequence[str]) -> str:
    from huggingface_hub import snapshot_download

    repository, _, revision = name.partition("@")
    try:
        return snapshot_download(
            repository, revision=revision or None, allow_patterns=list(patterns)
        )
    except Exception as error:  # The hub client passes on the exceptions of its HTTP libraries.
        cause = str(error).strip().partition("\n")[0] or type(error).__name__
        raise InputError(
            f"{key} = {name!r} is not a local model directory, and the hub download failed: {cause}"
        ) from error
