"""Recognize a web server's HTML page in place of a text file whose size and hash are unknown."""

import re
from pathlib import PurePosixPath
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

from soapstone.spec.errors import DataUnavailableError

_HTML_SUFFIXES = (".html", ".htm", ".shtml", ".xhtml")
_SIGNED_QUERY = re.compile(r"(?:sig|signature|token|hmac|jwt|expires)_*=", re.IGNORECASE)
_HTML_START = re.compile(
    r"(?>\s|<!--.*?-->|<\?xml.*?>)*+<(?:(?P<declaration>!doctype\s+html|html)|head|body|title|meta"
    r"|link|style|script|h[1-6]|div|span|p|pre|a|b|br|img|font|table|center|section|main)[\s/>]",
    re.IGNORECASE | re.DOTALL,
)
_UNTAGGED_SUFFIXES = (".json", ".jsonl", ".model", ".py")
_VOCABULARY_NAMES = ("vocab.txt", "merges.txt")
_PAGE_TEXT = re.compile(r">[^<\n]+</|\S +\S+ +\S")
"""An element's text, or three words: a line of a vocabulary has one token or one pair."""


class ResponseFlags(NamedTuple):
    """Whether a response has the media type `text/html`, and follows a redirect to another name."""

    has_html_type: bool
    has_other_name: bool


def classify_response(url: str, final_url: str, media_type: str) -> ResponseFlags:
    """Return the flags of the response to `url`, which came from `final_url` after redirects."""
    return ResponseFlags(media_type.strip().lower() == "text/html", not _is_alias(url, final_url))


def _get_path(url: str) -> PurePosixPath:
    return PurePosixPath(unquote(urlsplit(url).path).lower())


def _is_alias(url: str, final_url: str) -> bool:
    """Return whether `final_url` is signed, or keeps the name or the non-HTML suffix of `url`."""
    path, final_path = _get_path(url), _get_path(final_url)
    return (
        final_path.name in (path.name, path.stem)
        or (path.stem == "index" and final_path.name == path.parent.name)
        or (final_path.suffix == path.suffix and path.suffix not in ("", *_HTML_SUFFIXES))
        or _SIGNED_QUERY.search(urlsplit(final_url).query) is not None
    )


def _may_start_with_tag(path: PurePosixPath, head: str) -> bool:
    """Return whether `head`, which starts with an HTML tag, may have the format of `path`."""
    if path.suffix == ".jinja":
        return "{{" in head or "{%" in head
    if path.name in _VOCABULARY_NAMES:
        return _PAGE_TEXT.search(head) is None
    return path.suffix not in _UNTAGGED_SUFFIXES


def refuse_html_page(url: str, flags: ResponseFlags, head: str) -> None:
    """Raise DataUnavailableError if a response that starts with `head` is a page other than `url`.

    A page declares itself as HTML, or has two of: either of `flags`, and a leading HTML tag.
    Each alone is ordinary: servers mislabel files and redirect, and Markdown may start with a tag.
    The tag suffices if the content cannot have the format that `url` names.
    """
    path = _get_path(url)
    if path.suffix in _HTML_SUFFIXES and not flags.has_other_name:
        return
    tag = _HTML_START.match(head)
    is_page = tag and (tag["declaration"] or not _may_start_with_tag(path, head))
    if is_page or sum(flags) + bool(tag) >= 2:
        raise DataUnavailableError(
            f"cannot read {url}: the server answers with an HTML page, as it may during "
            "maintenance; if that page is the file, download it first"
        )
