"""Turn the paths and URLs that users write into absolute ones."""

import re
from pathlib import Path

from soapstone.data.roots import is_url
from soapstone.data.urls import get_absolute_url, remove_query
from soapstone.spec.errors import InputError

_MALFORMED_URL = re.compile(r"(\w+::)*[A-Za-z][\w+.-]*://")


def locate_file(name: str, base_directory: Path) -> str:
    """Return `name` as a URL or an absolute path."""
    url = get_absolute_url(name if is_url(name) else join_path(base_directory, name))
    url.encode()  # A job is stored as UTF-8, so other bytes fail here, before any work.
    return url


def join_path(directory: Path, name: str) -> str:
    """Return the local path `name`, which is relative to `directory` or starts with `~`."""
    if _MALFORMED_URL.match(name):
        raise InputError(f"{name!r}: a URL must start with one lowercase protocol, such as s3://")
    try:
        return str(directory / Path(name).expanduser())
    except RuntimeError:
        raise InputError(f"{name!r}: {name.partition('/')[0]} has no home directory") from None


def get_parent_url(url: str) -> str:
    """Return the directory of the file `url`, with the same query."""
    location = remove_query(url)
    return location.rpartition("/")[0] + url[len(location) :]
