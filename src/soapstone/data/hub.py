"""Model and tokenizer directories, named by path, URL or Hugging Face Hub id."""

import re
from collections.abc import Sequence
from pathlib import Path

from soapstone.data.files import get_absolute_url
from soapstone.data.roots import is_url
from soapstone.spec.errors import InputError


def is_hub_id(name: str) -> bool:
    """Return whether `name` has the form `model` or `owner/model` and is not a local path."""
    return bool(re.fullmatch(r"(\w[\w.-]*/)?\w[\w.-]*", name)) and not Path(name).exists()


def resolve_directory(name: str, key: str, patterns: Sequence[str]) -> str:
    """Return the directory that `name`, the value of `key`, refers to.

    For a hub id, that is a directory of the hub cache, with the files that match `patterns`.
    """
    if is_hub_id(name):
        return _download_snapshot(name, key, patterns)
    if not is_url(name) and not Path(name).is_dir():
        raise InputError(f"{key} = {name!r} is not a directory, a URL or a hub id")
    return get_absolute_url(name).rstrip("/")


def _download_snapshot(name: str, key: str, patterns: Sequence[str]) -> str:
    from huggingface_hub import snapshot_download

    try:
        return snapshot_download(name, allow_patterns=list(patterns))
    except (OSError, ValueError) as error:
        cause = str(error).strip().splitlines()[0]
        raise InputError(
            f"{key} = {name!r} is not a local directory, and the hub download failed: {cause}"
        ) from error
