"""Leads from a save to the directory of `train` that has the verdicts on its step."""

import os
import posixpath
from contextlib import suppress
from pathlib import Path

from soapstone.atomic_files import write_atomically
from soapstone.cli.connection import is_train_directory
from soapstone.data.files import read_file
from soapstone.data.filesystems import open_filesystem
from soapstone.data.retries import retry_transient_errors
from soapstone.data.roots import is_url, list_backups
from soapstone.data.urls import get_absolute_url
from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.errors import InputError, SoapstoneError, warn_user

_OWNER_FILE_NAME = "train_directory"


def record_save_owner(directory: OutputDirectory, backup_url: str | None, job_id: str) -> None:
    """Name `directory` beside the backups of `job_id`, or warn if that fails."""
    if backup_url is None:
        return
    url = f"{backup_url.rstrip('/')}/{job_id}/{_OWNER_FILE_NAME}"
    try:
        _write_file(url, os.fsencode(get_absolute_url(str(directory.path))))
    except FileNotFoundError:
        pass  # The job has no backup at that path.
    except (OSError, SoapstoneError) as error:
        warn_user(f"--resume-from will not find the verdicts on the backups beside {url}: {error}")


@retry_transient_errors
def _write_file(url: str, content: bytes) -> None:
    if not is_url(url):
        write_atomically(Path(url), content)
        return
    with open_filesystem(url) as (filesystem, path):
        filesystem.pipe_file(path, content)


def find_save_owner(reference: str | None) -> str | None:
    """Return the directory of `train` that has written the save `reference`, else `reference`."""
    if reference is None or (not is_url(reference) and is_train_directory(reference)):
        return reference
    url = get_absolute_url(reference).rstrip("/")
    owners = []
    if not is_url(url):
        url = os.path.realpath(url)
        saves_path = Path(url).parent.parent
        if OutputDirectory(saves_path.parent).saves_path == saves_path:
            owners.append(str(saves_path.parent))
    if list_backups(url):
        with suppress(InputError):
            owners.append(os.fsdecode(read_file(f"{posixpath.dirname(url)}/{_OWNER_FILE_NAME}")))
    return next(filter(is_train_directory, owners), reference)
