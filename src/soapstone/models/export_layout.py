"""The entries that make up an export, and the directories in which one may replace them."""

from fnmatch import fnmatchcase
from pathlib import Path

from soapstone.data.tokenizer_files import CONFIG_NAME, TEMPLATE_DIRECTORY, TOKENIZER_FILES
from soapstone.spec.errors import InputError

GENERATION_CONFIG_NAME = "generation_config.json"
FILE_RECORD_NAME = "soapstone_files.json"
ANCESTORS_NAME = "soapstone_ancestors.json"
WEIGHTS_NAME = "model.safetensors"
WEIGHTS_INDEX_NAME = "model.safetensors.index.json"
MANIFEST_NAME = "state.json"
OPTIMIZER_NAME = "optimizer"
PART_DIRECTORIES = {
    "weights": ".",
    "first_moment": f"{OPTIMIZER_NAME}/first_moment",
    "second_moment": f"{OPTIMIZER_NAME}/second_moment",
}
MARKER_NAMES = (CONFIG_NAME, MANIFEST_NAME)
"""A directory loads as a model only with its config, and as a backup only with its manifest."""

_WEIGHT_PATTERNS = (WEIGHTS_NAME, "model-*-of-*.safetensors")
_MODEL_PATTERNS = (
    ANCESTORS_NAME,
    CONFIG_NAME,
    FILE_RECORD_NAME,
    GENERATION_CONFIG_NAME,
    WEIGHTS_INDEX_NAME,
    TEMPLATE_DIRECTORY,
    *_WEIGHT_PATTERNS,
    *TOKENIZER_FILES,
)


def is_export_name(name: str, is_full_state: bool) -> bool:
    """Return whether an export writes or removes the entry `name` of its directory."""
    if name in (MANIFEST_NAME, OPTIMIZER_NAME):
        return is_full_state
    return any(fnmatchcase(name, pattern) for pattern in _MODEL_PATTERNS)


def is_backup(directory: Path) -> bool:
    """Return whether `directory` holds a full-state export."""
    return (directory / MANIFEST_NAME).is_file() and (directory / OPTIMIZER_NAME).is_dir()


def has_weights(directory: Path) -> bool:
    """Return whether `directory` holds the weight files of a model."""
    return bool(list_weight_paths(directory))


def list_weight_paths(directory: Path) -> list[Path]:
    """Return the weight files in `directory`."""
    return [path for pattern in _WEIGHT_PATTERNS for path in sorted(directory.glob(pattern))]


def list_foreign_optimizer_paths(directory: Path) -> list[Path]:
    """Return the entries in or below `optimizer/` that no backup writes."""
    parts = [directory / name for name in PART_DIRECTORIES.values() if name != "."]
    patterns = (CONFIG_NAME, WEIGHTS_INDEX_NAME, *_WEIGHT_PATTERNS)
    paths = [path for path in directory.glob(f"{OPTIMIZER_NAME}/*") if path not in parts]
    for path in (path for part in parts for path in part.glob("*")):
        if not any(fnmatchcase(path.name, pattern) for pattern in patterns):
            paths.append(path)
    return sorted(paths)


def list_export_entries(directory: Path, replacement: Path) -> list[Path]:
    """Return the entries of `directory` that the export in `replacement` replaces."""
    is_full_state = is_backup(replacement)
    return [path for path in directory.iterdir() if is_export_name(path.name, is_full_state)]


def check_outside_backups(path: Path) -> None:
    """Refuse a resolved `path` that is, or is in, one of the entries of a backup."""
    for entry in (path, *path.parents):
        if is_export_name(entry.name, is_full_state=True) and is_backup(entry.parent):
            raise InputError(f"{path} is part of the backup {entry.parent}; choose another path")


def check_model_target(directory: Path) -> None:
    """Refuse a `directory` in which a model would replace anything but an earlier model."""
    check_outside_backups(directory)
    if directory.exists() and not directory.is_dir():
        raise InputError(f"{directory} exists and is not a directory")
    if is_backup(directory):
        raise InputError(
            f"{directory} holds a full-state backup, which a model alone would destroy; choose "
            "another directory, or remove the backup first"
        )
    names = sorted(path.name for path in directory.iterdir()) if directory.is_dir() else []
    replaced = [name for name in names if is_export_name(name, is_full_state=False)]
    if replaced and not has_weights(directory):
        raise InputError(
            f"{directory} holds a {replaced[0]} that is not part of an exported model, and would "
            "be overwritten; choose another directory"
        )
