"""Find the index or the loss mask that lies beside a token file.

A sidecar that a server refuses to look for is not absent, and the caller is told so.
"""

from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from soapstone.data.file_status import (
    Presence,
    exists,
    get_absent_sibling,
    list_existing_files,
    read_presences,
)
from soapstone.data.urls import remove_query
from soapstone.spec.errors import InputError


class Sidecar(NamedTuple):
    """The `url` of a sidecar, or None. With `is_denied`, the server hides whether there is one."""

    url: str | None = None
    is_denied: bool = False


def find_sidecar(token_url: str, locations: Sequence[str]) -> Sidecar:
    """Return the first of `locations` that exists, with the query of `token_url` or without it."""
    query = token_url.removeprefix(remove_query(token_url))
    presences = read_presences([location + query for location in locations], token_url)
    found_urls = [url for url, presence in presences.items() if presence is Presence.PRESENT]
    is_denied = Presence.DENIED in presences.values()
    if query and not found_urls:
        with suppress(InputError):  # The query may select a version of one public file.
            found_urls = list_existing_files(locations)
    if query and found_urls and _ignores_names(found_urls[0]):
        return Sidecar(is_denied=True)
    return Sidecar(found_urls[0]) if found_urls else Sidecar(is_denied=is_denied)


def _ignores_names(url: str) -> bool:
    """Return whether the server answers for any name, as for a link whose query selects a file."""
    with suppress(InputError):
        return exists(get_absent_sibling(url))
    return False
