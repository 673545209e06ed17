"""Distinguish an export's optional files from a user's files that have such names."""

import json
import os
from contextlib import suppress
from pathlib import Path

from safetensors import SafetensorError, safe_open

from soapstone.data.tokenizer_files import (
    CONFIG_NAME,
    LEGACY_TOKEN_FILES,
    OPAQUE_VOCABULARY_FILES,
    PIPELINE_NAME,
    SETTINGS_NAME,
    TEMPLATE_DIRECTORY,
    TOKENIZER_FILES,
)
from soapstone.models.export_layout import GENERATION_CONFIG_NAME, list_weight_paths
from soapstone.spec.errors import InputError

_METADATA_KEY = "soapstone.files"
_ATTRIBUTE_NAME = "user.soapstone.files"
"""The extended attribute of the config in which the previous release stored the record."""

_OPTIONAL_PATTERNS = (GENERATION_CONFIG_NAME, *TOKENIZER_FILES, f"{TEMPLATE_DIRECTORY}/*")
_VOCABULARY_MODEL_TYPES = {"vocab.txt": "WordPiece", "vocab.json": "BPE", "merges.txt": "BPE"}


def build_file_record(directory: Path) -> dict[str, str]:
    """Return the metadata that lists the optional files of a staged export in its weight files.

    Any copy of the weights keeps it, and any other program that saves them drops it.
    """
    return {_METADATA_KEY: json.dumps(sorted(_list_optional_files(directory)))}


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


def _read_file_record(directory: Path) -> set[str] | None:
    for path in list_weight_paths(directory)[:1]:
        with suppress(OSError, SafetensorError, KeyError, TypeError, ValueError):
            return set(json.loads(safe_open(path, "np").metadata()[_METADATA_KEY]))
    with suppress(OSError, ValueError):
        return set(json.loads(os.getxattr(directory / CONFIG_NAME, _ATTRIBUTE_NAME)))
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
