"""Opens the directory of one job's backups, so that no link can redirect a write out of the roots.

A user may swap any directory above it for a link at any time, so it is used through its descriptor.
Only the nodes' account can change what is in it.
"""

import os
import stat
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from soapstone.atomic_files import create_directory
from soapstone.data.roots import check_access, get_process_roots, open_directory
from soapstone.spec.errors import InputError, refuse_unwritable

PRIVATE_DIRECTORY_MODE = 0o700


@contextmanager
def open_job_directory(path: Path, may_create: bool) -> Iterator[Path]:
    """Yield a path of the directory `path`, after closing that to other accounts."""
    if not get_process_roots():  # Only operators can submit jobs.
        if may_create:
            with refuse_unwritable("directory", path):
                create_directory(path, PRIVATE_DIRECTORY_MODE)
            if not path.is_symlink():
                _make_private(path)
        yield path
        return
    with ExitStack() as stack:
        with refuse_unwritable("directory", path):
            if may_create:
                _create_under_roots(path, PRIVATE_DIRECTORY_MODE)
            directory = stack.enter_context(open_directory(path))
            _check_owner(directory, path)
        _make_private(directory)
        yield directory


def _create_under_roots(path: Path, mode: int = 0o777) -> None:
    if not path.parent.exists():
        _create_under_roots(path.parent)
    descriptor = os.open(path.parent, os.O_PATH | os.O_DIRECTORY)
    try:
        target = Path(f"/proc/self/fd/{descriptor}", path.name)
        if not os.path.lexists(target):
            check_access(os.path.realpath(target))
            create_directory(target, mode)
    finally:
        os.close(descriptor)


def _check_owner(directory: Path, path: Path) -> None:
    """A network file system may map the nodes' account to another user id, as a new file shows."""
    if (user_id := directory.stat().st_uid) == os.geteuid():
        return
    with tempfile.TemporaryFile(dir=directory) as file:
        if os.fstat(file.fileno()).st_uid != user_id:
            raise InputError(
                f"{path} belongs to user id {user_id}, not to the nodes' account; move it, or set "
                "another checkpoint.backup_url"
            )


def _make_private(directory: Path) -> None:
    if directory.stat().st_mode & (stat.S_IRWXO | stat.S_IWGRP):
        with suppress(OSError):  # Some network file systems have no modes.
            directory.chmod(PRIVATE_DIRECTORY_MODE)
