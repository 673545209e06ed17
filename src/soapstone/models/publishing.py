"""Replace the export in a directory as a whole, despite concurrent writers and crashes.

The new files are staged, and one rename publishes them as a new or empty directory. Any other
directory stays in place, because other programs may use it. There `link_switch.py` replaces an
earlier export. Without one, the files are committed to a subdirectory and moved in from there,
which the next command completes after a crash.
journal/export-publishing.md compares the options.
"""

import errno
import os
import re
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from soapstone.atomic_files import (
    create_directory,
    hold_lock_file,
    open_lock_file,
    sync_path,
    try_lock,
)
from soapstone.data.roots import is_open_directory
from soapstone.failpoints import reach_failpoint
from soapstone.models.export_layout import MARKER_NAMES, list_export_entries
from soapstone.models.export_record import check_optional_files, record_optional_files
from soapstone.models.link_switch import SWITCH_NAME, complete_switch, rename_durably, switch_export
from soapstone.spec.errors import InputError, refuse_unwritable

_STAGING_PREFIX = ".export-"
_CONTENT_NAME = "model"
_SCRATCH_NAME = "scratch"
_STARTED_NAME = "model.started"
_ABANDONED_NAME = "model.abandoned"
_LOCK_NAME = ".export.lock"
_COMMITTED_NAME = ".export.committed"
_MOVING_NAME = ".export.moving"


@contextmanager
def stage_directory(directory: Path, check_target: Callable[[Path], None]) -> Iterator[Path]:
    """Yield an empty directory that replaces the export in `directory` if the block succeeds.

    Other entries of `directory` stay. `check_target` raises if the export may not be replaced; it
    is called before the block, and again under the lock that orders concurrent writers.
    """
    has_open_parent = is_open_directory(directory.parent)
    directory = directory if has_open_parent else Path(os.path.realpath(directory))
    if directory.name.startswith(_STAGING_PREFIX):
        raise InputError(
            f"{directory}: later exports delete directories named {_STAGING_PREFIX}* as temporary; "
            "choose another name"
        )
    with refuse_unwritable("directory", directory):
        if not has_open_parent:
            create_directory(directory.parent)
        if _has_entries(directory):
            with _lock_directory(directory):
                check_target(directory)
                check_optional_files(directory)
        else:
            check_target(directory)
        remove_abandoned_stagings(directory)
        staging = _create_staging(directory)
    try:
        with open_lock_file(staging / _LOCK_NAME) as lock:
            with suppress(InputError):  # Without flock, no staging counts as abandoned.
                try_lock(lock.fileno(), staging)
            (staging / _STARTED_NAME).touch()  # It stays when the content is moved.
            content = staging / _CONTENT_NAME
            content.mkdir()
            yield content
            record_optional_files(content)
            for path in (*content.rglob("*"), content):
                sync_path(path)
            reach_failpoint("export.staged", directory=directory)
            _publish_content(content, directory, check_target)
    finally:
        shutil.rmtree(staging, ignore_errors=True)


def get_scratch_directory(content: Path) -> Path:
    """Return a path beside the `content` of `stage_directory`, which is deleted with it."""
    return content.with_name(_SCRATCH_NAME)


def complete_interrupted_export(directory: Path) -> None:
    """Complete or undo the publishing of an export to `directory` that was killed."""
    if any((directory / name).exists() for name in (_COMMITTED_NAME, _MOVING_NAME, SWITCH_NAME)):
        with refuse_unwritable("directory", directory), _lock_directory(directory):
            pass


def remove_stagings(parent: Path) -> None:
    """Remove every staging directory in `parent`, also those of writers that are frozen."""
    for staging in list(parent.glob(f"{_STAGING_PREFIX}*")):
        with suppress(OSError):
            if _is_staging(staging):
                _remove_staging(staging)


def _has_entries(directory: Path) -> bool:
    return directory.is_dir() and any(directory.iterdir())


def _is_working_directory(directory: Path) -> bool:
    return directory.exists() and directory.samefile(".")


@contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    """Exclude other writers, and complete the export of one that was killed."""
    with hold_lock_file(directory / _LOCK_NAME):
        _move_committed_entries(directory)
        complete_switch(directory)
        yield


def _is_staging(path: Path) -> bool:
    """Return whether `path` has the name and entries of a staging directory.

    One without the marker, such as the first release's, must also have the mode of `mkdtemp`.
    """
    if path.is_symlink() or not re.fullmatch("[a-z0-9_]{8}", path.name[len(_STAGING_PREFIX) :]):
        return False
    names = {entry.name for entry in path.iterdir()}
    return (
        names <= {_CONTENT_NAME, _SCRATCH_NAME, _STARTED_NAME, _ABANDONED_NAME, _LOCK_NAME}
        and not (path / _CONTENT_NAME).is_file()
        and (_STARTED_NAME in names or path.stat().st_mode & 0o777 == 0o700)
    )


def _create_staging(directory: Path) -> Path:
    """Stage beside `directory`, or in it if it is a mount point or its parent is read-only."""
    if directory.is_dir():
        with suppress(FileNotFoundError):  # A concurrent export may replace the directory.
            staging = Path(tempfile.mkdtemp(prefix=_STAGING_PREFIX, dir=directory))
            try:
                return staging.rename(directory.parent / staging.name)
            except OSError:
                if staging.exists():
                    return staging
    return Path(tempfile.mkdtemp(prefix=_STAGING_PREFIX, dir=directory.parent))


def remove_abandoned_stagings(directory: Path) -> None:
    """Remove the staging directories in and beside `directory` whose writers have ended.

    A writer locks its staging directory before it creates the content.
    """
    for parent in (directory, directory.parent):
        with suppress(OSError):
            for staging in list(parent.glob(f"{_STAGING_PREFIX}*")):
                with suppress(OSError, InputError):
                    _remove_if_unlocked(staging)


def _remove_if_unlocked(staging: Path) -> None:
    if _is_staging(staging) and any(staging.glob(f"{_CONTENT_NAME}*")):
        with open_lock_file(staging / _LOCK_NAME) as lock:
            if try_lock(lock.fileno(), staging):
                _remove_staging(staging)


def _remove_staging(staging: Path) -> None:
    """Delete `staging`. Renaming it first keeps a live writer from publishing a partial export."""
    with suppress(FileNotFoundError):
        (staging / _CONTENT_NAME).rename(staging / _ABANDONED_NAME)
    shutil.rmtree(staging)


def _publish_content(content: Path, directory: Path, check_target: Callable[[Path], None]) -> None:
    is_replaceable = content.parents[1] != directory and not _is_working_directory(directory)
    if is_replaceable and directory.exists():
        is_replaceable = _copy_permissions(directory, content)
    if is_replaceable and _rename_if_empty(content, directory):
        sync_path(directory.parent)
        return
    with _lock_directory(directory):
        check_target(directory)
        check_optional_files(directory, content)
        if list_export_entries(directory, content):
            switch_export(content, directory)
        else:
            rename_durably(content, directory / _COMMITTED_NAME)
            _move_committed_entries(directory)


def _copy_permissions(source: Path, target: Path) -> bool:
    """Give `target` the owner, mode and ACLs of `source`. Return whether that is permitted."""
    status = source.stat()
    try:
        os.chown(target, status.st_uid, status.st_gid)
        shutil.copystat(source, target)
    except OSError:
        return False
    return True


def _rename_if_empty(content: Path, directory: Path) -> bool:
    try:
        content.rename(directory)
    except OSError as error:
        if error.errno in (errno.ENOTEMPTY, errno.EEXIST):
            return False
        raise
    return True


def _move_committed_entries(directory: Path) -> None:
    """Remove the markers first and add them last, so that a part of an export never loads.

    Only earlier releases committed an export beside one that it replaces.
    """
    committed = directory / _COMMITTED_NAME
    moving = directory / _MOVING_NAME
    if committed.exists():
        for path in sorted(list_export_entries(directory, committed), key=_get_rank, reverse=True):
            reach_failpoint("export.publishing", directory=directory)
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path)
            else:
                path.unlink()
            sync_path(directory)
        rename_durably(committed, moving)
    if moving.exists():
        for path in sorted(moving.iterdir(), key=_get_rank):
            rename_durably(path, directory / path.name)
        moving.rmdir()


def _get_rank(path: Path) -> int:
    return MARKER_NAMES.index(path.name) + 1 if path.name in MARKER_NAMES else 0
