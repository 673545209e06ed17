"""Distinguish an export's optional files from a user's files that have such names."""

import json
import os
from contextlib import suppress
from pathlib import Path

from soapstone.data.tokenizer_files import (
    CONFIG_NAME,
    LEGACY_TOKEN_FILES,
    OPAQUE_VOCABULARY_FILES,
    PIPELINE_NAME,
    SETTINGS_NAME,
    TEMPLATE_DIRECTORY,
    TOKENIZER_FILES,
)
from soapstone.models.export_layout import FILE_RECORD_NAME, GENERATION_CONFIG_NAME, has_weights
from soapstone.spec.errors import InputError

_ATTRIBUTE_NAME = "user.soapstone.files"
_OPTIONAL_PATTERNS = (GENERATION_CONFIG_NAME, *TOKENIZER_FILES, f"{TEMPLATE_DIRECTORY}/*")
_VOCABULARY_MODEL_TYPES = {"vocab.txt": "WordPiece", "vocab.json": "BPE", "merges.txt": "BPE"}


def record_optional_files(directory: Path) -> None:
    """List the optional files of a staged export in an extended attribute of its config.

    Most copies drop the attribute, so a list that is not empty also gets a file. The weight files
    must not depend on the list, because jobs identify `init_from` by their hashes.
    """
    names = sorted(_list_optional_files(directory))
    if names:
        (directory / FILE_RECORD_NAME).write_text(json.dumps(names) + "\n")
    with suppress(OSError):  # The file system may have no extended attributes.
        os.setxattr(directory / CONFIG_NAME, _ATTRIBUTE_NAME, json.dumps(names).encode())


def check_optional_files(directory: Path, replacement: Path | None = None) -> None:
    """Refuse a `directory` with an optional file that its export did not write.

    If the export has no record, also refuse a file that the staged `replacement` would delete.
    """
    names = _list_optional_files(directory)
    if (recorded_names := _read_file_record(directory)) is None:
        added_names = _select_unused_files(directory, names - {GENERATION_CONFIG_NAME})
    else:
        added_names = names - recorded_names
    if added_names:
        raise InputError(
            f"{directory / min(added_names)} is not part of the earlier export, and would be "
            "lost; move it, or choose another directory"
        )
    if recorded_names is None and replacement is not None:
        new_names = _list_optional_files(replacement)
        if SETTINGS_NAME in new_names:  # A rewritten tokenizer has their tokens in its settings.
            new_names.update(LEGACY_TOKEN_FILES)
        if deleted_names := names - new_names:
            raise InputError(
                f"{directory / min(deleted_names)} would be deleted, and nothing shows that an "
                "export wrote it; remove it, or choose another directory"
            )


def check_exported_config(directory: Path) -> None:
    """Refuse a `directory` with a model that another program has saved.

    Every release states the type under both of its names, and Transformers under only one. The
    record cannot decide this, because it survives a model that is saved over an export.
    """
    path = directory / CONFIG_NAME
    if not (has_weights(directory) and path.is_file()):
        return
    with suppress(ValueError, RecursionError, AttributeError):
        if json.loads(path.read_bytes()).keys() >= {"dtype", "torch_dtype"}:
            return
    raise InputError(
        f"{directory} holds a model that is not an earlier export, and would be overwritten; "
        "remove it, or choose another directory"
    )


def _read_file_record(directory: Path) -> set[str] | None:
    with suppress(OSError, ValueError):
        return set(json.loads(os.getxattr(directory / CONFIG_NAME, _ATTRIBUTE_NAME)))
    with suppress(OSError, TypeError, ValueError, RecursionError):
        return set(json.loads((directory / FILE_RECORD_NAME).read_bytes()))
    return None


def _list_optional_files(directory: Path) -> set[str]:
    paths = (path for pattern in _OPTIONAL_PATTERNS for path in directory.glob(pattern))
    return {str(path.relative_to(directory)) for path in paths}


def _select_unused_files(directory: Path, names: set[str]) -> set[str]:
    """Return those of `names` that cannot belong to a tokenizer in `directory`."""
    has_bpe_files = names >= {"vocab.json", "merges.txt"}
    if not has_bpe_files and names.isdisjoint(
        (PIPELINE_NAME, SETTINGS_NAME, *OPAQUE_VOCABULARY_FILES)
    ):
        return names
    if vocabulary_names := names & _VOCABULARY_MODEL_TYPES.keys():
        with suppress(OSError, ValueError, KeyError, TypeError):
            model_type = json.loads((directory / PIPELINE_NAME).read_bytes())["model"]["type"]
            return {n for n in vocabulary_names if _VOCABULARY_MODEL_TYPES[n] != model_type}
    return set()
