"""Operations on the text of paths and URLs."""

import os
from pathlib import Path

from soapstone.data.roots import is_url


def get_absolute_url(name: str) -> str:
    """Return a URL as it is, and a path as an absolute path without `..`.

    Symbolic links are kept, except before `..`, which leads to the parent of the link's target.
    """
    name = name.removeprefix("file://")
    if is_url(name):
        return name
    if ".." not in name:
        return os.path.abspath(name)  # noqa: PTH100
    path = Path("/")
    for part in Path(name).absolute().parts[1:]:
        if part != "..":
            path /= part
        else:
            path = Path(os.path.realpath(path) if os.path.islink(path) else path).parent  # noqa: PTH114
    return str(path)


def is_http_url(url: str) -> bool:
    """Return whether `url` starts with `http://` or `https://`."""
    return url.startswith(("http://", "https://"))


def remove_query(url: str) -> str:
    """Return `url` without its query. Only in an HTTP URL does `?` start one."""
    return url.partition("?")[0] if is_http_url(url) else url


def join_url(directory: str, name: str) -> str:
    """Return the path or URL of `name` in `directory`. A query, such as a signature, stays last."""
    location = remove_query(directory)
    return f"{location.rstrip('/')}/{name}{directory[len(location) :]}"
