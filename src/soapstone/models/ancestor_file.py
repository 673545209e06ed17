"""Record the steps that an export descends from, so their verdicts apply to `model.init_from`."""

from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec

from soapstone.data.file_status import list_existing_files, read_status
from soapstone.data.files import read_range
from soapstone.data.filesystems import refuse_unreadable_files
from soapstone.data.urls import join_url
from soapstone.models.export_layout import ANCESTORS_NAME, MANIFEST_NAME
from soapstone.spec.errors import InputError
from soapstone.spec.job import MAX_ANCESTOR_COUNT, Ancestor
from soapstone.spec.size_limits import MAX_SPECIFICATION_BYTES, check_size


class _AncestorFile(msgspec.Struct):
    """The content of `ANCESTORS_NAME`. A backup's manifest has the same fields."""

    ancestors: Annotated[tuple[Ancestor, ...], msgspec.Meta(max_length=MAX_ANCESTOR_COUNT)]


def write_ancestors(ancestors: tuple[Ancestor, ...], directory: Path) -> None:
    """Record `ancestors`, if there are any, in the staged model `directory`."""
    if ancestors:
        content = msgspec.json.encode(_AncestorFile(ancestors))
        (directory / ANCESTORS_NAME).write_bytes(content + b"\n")


@refuse_unreadable_files()
def read_ancestors(directory: str, weights_url: str) -> tuple[Ancestor, ...]:
    """Return the ancestors of the model or backup in `directory`, which has `weights_url`.

    Other checkpoints have none.
    """
    if list_existing_files([url := join_url(directory, ANCESTORS_NAME)], weights_url):
        try:
            return _decode_file(url)
        except (ValueError, RecursionError, msgspec.DecodeError) as error:
            raise InputError(f"{url} is invalid: {error}; export again, or remove it") from None
    if list_existing_files([url := join_url(directory, MANIFEST_NAME)], weights_url):
        # Another program, or an earlier release, may have written a file of this name.
        with suppress(InputError, ValueError, RecursionError, msgspec.DecodeError):
            return _decode_file(url)
    return ()


def _decode_file(url: str) -> tuple[Ancestor, ...]:
    size_bytes = read_status(url).size_bytes
    check_size(url, size_bytes, 4 * MAX_SPECIFICATION_BYTES, "bytes")
    return msgspec.json.decode(read_range(url, 0, size_bytes), type=_AncestorFile).ancestors
