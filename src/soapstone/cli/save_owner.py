"""Leads from a save to the directory of `train` that has the verdicts on its step."""

import os
from contextlib import suppress
from pathlib import Path

from soapstone.atomic_files import write_atomically
from soapstone.cli.connection import is_train_directory
from soapstone.data.roots import is_url, list_backups
from soapstone.data.urls import get_absolute_url
from soapstone.outputs.directory import OutputDirectory

_OWNER_FILE_NAME = "train_directory"


def record_save_owner(directory: OutputDirectory, backup_url: str, job_id: str) -> None:
    """Name `directory` beside the saves of `job_id`, if `backup_url` is a path that has any."""
    if not is_url(backup_url):
        with suppress(OSError):
            content = os.fsencode(get_absolute_url(str(directory.path)))
            write_atomically(Path(backup_url, job_id, _OWNER_FILE_NAME), content)


def find_save_owner(reference: str | None) -> str | None:
    """Return the directory of `train` that has written the save `reference`, else `reference`."""
    if reference is None or is_url(reference) or is_train_directory(reference):
        return reference
    path = Path(os.path.realpath(get_absolute_url(reference)))
    saves_path = path.parent.parent
    owners = []
    if OutputDirectory(saves_path.parent).saves_path == saves_path:
        owners.append(str(saves_path.parent))
    if list_backups(str(path)):
        with suppress(OSError):
            owners.append(os.fsdecode((path.parent / _OWNER_FILE_NAME).read_bytes()))
    return next(filter(is_train_directory, owners), reference)
