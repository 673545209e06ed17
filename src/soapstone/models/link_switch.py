"""Replace several files of a directory atomically, without touching its other entries.

Each file first becomes a symbolic link to its own content, through the link `current`. One rename
then points `current` at the new export, and the files replace their links. A reader, or a kill,
finds a complete export at every moment.
"""

import os
import shutil
from pathlib import Path

from soapstone.atomic_files import create_directory, sync_path
from soapstone.failpoints import reach_failpoint
from soapstone.models.export_layout import is_export_name, list_export_entries
from soapstone.spec.errors import InputError

SWITCH_NAME = ".export.switch"
_CURRENT_NAME = "current"
_OLD_NAME = "old"
_NEW_NAME = "new"


def switch_export(content: Path, directory: Path) -> None:
    """Replace the export in the locked `directory` with the staged `content`."""
    names = {path.name for path in (*list_export_entries(directory, content), *content.iterdir())}
    switch = directory / SWITCH_NAME
    try:
        create_directory(switch / _OLD_NAME)
        rename_durably(content, switch / _NEW_NAME)
        _replace_with_link(switch / _CURRENT_NAME, _OLD_NAME, switch)
        for name in sorted(names):
            _link_entry(directory, Path(name))
        _replace_with_link(switch / _CURRENT_NAME, _NEW_NAME, switch)
    finally:
        complete_switch(directory)


def complete_switch(directory: Path) -> None:
    """Replace the links of a switch in the locked `directory` with the files that they select."""
    switch = directory / SWITCH_NAME
    if not _is_directory(switch):
        return
    if (switch / _CURRENT_NAME).exists():
        for path in list(directory.iterdir()):
            if is_export_name(path.name, is_full_state=True):
                _resolve_entry(directory, Path(path.name))
        (switch / _CURRENT_NAME).unlink()
        sync_path(switch)
    shutil.rmtree(switch)


def rename_durably(source: Path, target: Path) -> None:
    """Rename `source` to `target` as one step of publishing an export."""
    reach_failpoint("export.publishing", directory=target.parent)
    source.rename(target)
    sync_path(target.parent)


def _is_directory(path: Path) -> bool:
    return path.is_dir() and not path.is_symlink()


def _get_link_text(relative_path: Path) -> str:
    return "../" * (len(relative_path.parts) - 1) + f"{SWITCH_NAME}/{_CURRENT_NAME}/{relative_path}"


def _replace_with_link(path: Path, text: str, switch: Path) -> None:
    link = switch / "link"
    try:
        link.symlink_to(text)
    except OSError as error:
        raise InputError(
            f"{switch.parent}: replacing its export needs symbolic links, but creating one failed: "
            f"{error.strerror}; choose a new directory, or remove the earlier export"
        ) from None
    rename_durably(link, path)


def _link_entry(directory: Path, relative_path: Path) -> None:
    """Turn each file at or under `relative_path`, in either export, into a link."""
    switch = directory / SWITCH_NAME
    path = directory / relative_path
    old, new = (switch / name / relative_path for name in (_OLD_NAME, _NEW_NAME))
    if new.is_dir() and not _is_directory(path):
        if os.path.lexists(path):
            raise InputError(f"{path} is not a directory, and would be lost; move it")
        create_directory(old)
        create_directory(path)
    if _is_directory(path):  # No rename can exchange a directory and a link.
        if new.is_file():
            raise InputError(f"{path} is a directory, and would be lost; move it")
        create_directory(old)
        for name in sorted({entry.name for entry in (*path.iterdir(), *new.glob("*"))}):
            _link_entry(directory, relative_path / name)
        return
    if path.is_symlink():
        old.symlink_to(os.path.realpath(path))
    elif path.exists():
        try:
            os.link(path, old)
        except OSError:  # Linux permits no hard link to another user's read-only file.
            sync_path(Path(shutil.copy2(path, old)))
    sync_path(old.parent)
    _replace_with_link(path, _get_link_text(relative_path), switch)


def _resolve_entry(directory: Path, relative_path: Path) -> None:
    path = directory / relative_path
    source = directory / SWITCH_NAME / _CURRENT_NAME / relative_path
    if _is_directory(path):
        for entry in list(path.iterdir()):
            _resolve_entry(directory, relative_path / entry.name)
        is_linked = (directory / SWITCH_NAME / _OLD_NAME / relative_path).exists()
        if is_linked and not any(path.iterdir()):
            path.rmdir()
    elif path.is_symlink() and str(path.readlink()) == _get_link_text(relative_path):
        if os.path.lexists(source):
            rename_durably(source, path)
        else:
            path.unlink()
    sync_path(path.parent)
