"""Recognize a web server's HTML page in place of a text file whose size and hash are unknown."""

import re
from pathlib import PurePosixPath
from typing import NamedTuple
from urllib.parse import parse_qsl, unquote, urlsplit

from soapstone.spec.errors import DataUnavailableError

_HTML_SUFFIXES = (".html", ".htm", ".shtml", ".xhtml")
_TEXT_SUFFIXES = (".txt", ".text", ".md", ".json", ".jsonl", ".ndjson")
_STORAGE_SIGNATURE_KEYS = (
    {"x-amz-signature"},
    {"x-goog-signature"},
    {"signature", "awsaccesskeyid"},
    {"signature", "googleaccessid"},
    {"signature", "key-pair-id"},
    {"sig", "sv"},
)
_CREDENTIAL_KEYS = {"sig", "signature", "token", "__token__", "hmac", "jwt", "expires"}
_ELEMENT_NAMES = (
    "a|abbr|acronym|address|applet|area|article|aside|audio|b|base|basefont|bdi|bdo|bgsound|big"
    "|blink|blockquote|body|br|button|canvas|caption|center|cite|code|col|colgroup|data|datalist"
    "|dd|del|details|dfn|dialog|dir|div|dl|dt|em|embed|fieldset|figcaption|figure|font|footer|form"
    "|frame|frameset|h[1-6]|head|header|hgroup|hr|i|iframe|img|input|ins|isindex|kbd|keygen|label"
    "|legend|li|link|listing|main|map|mark|marquee|math|menu|menuitem|meta|meter|multicol|nav"
    "|nextid|nobr|noembed|noframes|noscript|object|ol|optgroup|option|output|p|param|picture"
    "|plaintext|pre|progress|q|rb|rp|rt|rtc|ruby|samp|script|search|section|select|slot|small"
    "|source|spacer|span|strike|strong|style|sub|summary|sup|svg|table|tbody|td|template|textarea"
    "|tfoot|th|thead|time|title|tr|track|tt|u|ul|var|video|wbr|xmp|[a-z][a-z0-9]*-[a-z0-9-]+"
)
"""Current, obsolete and custom elements, except `html` and `s`, which is a common BOS token."""

_PROLOG = r"(?>\s|<!--.*?-->|<\?xml.*?>)*+"
_HTML_START = re.compile(
    rf"{_PROLOG}<(?:(?P<declaration>!doctype\s+html|html)|{_ELEMENT_NAMES})[\s/>]",
    re.IGNORECASE | re.DOTALL,
)
_TRUNCATED_PROLOG = re.compile(
    rf"(?=\s*<(?:!--|\?xml))(?=.{{1000}}){_PROLOG}(?:<!--.*|<[^>]*)?", re.DOTALL
)
"""Comments that fill a head of 4 KiB, or at least 1,000 characters, may hide a declaration."""

_UNTAGGED_SUFFIXES = (".json", ".jsonl", ".model", ".py")
_VOCABULARY_NAMES = ("vocab.txt", "merges.txt")
_PAGE_TEXT = re.compile(r">[^<\n]+</|\S +\S+ +\S")
"""An element's text, or three words: a line of a vocabulary has one token or one pair."""


class ResponseFlags(NamedTuple):
    """Whether a response has an HTML media type, and follows a redirect to another name."""

    has_html_type: bool
    has_other_name: bool


def classify_response(url: str, final_url: str, media_type: str) -> ResponseFlags:
    """Return the flags of the response to `url`, which came from `final_url` after redirects."""
    has_html_type = media_type.strip().lower() in ("text/html", "application/xhtml+xml")
    is_same_file = _is_alias(url, final_url) or _is_signed_download(url, final_url, has_html_type)
    return ResponseFlags(has_html_type, not is_same_file)


def _get_path(url: str) -> PurePosixPath:
    return PurePosixPath(unquote(urlsplit(url).path).lower())


def _is_alias(url: str, final_url: str) -> bool:
    """Return whether `final_url` keeps the name or the non-HTML suffix, or adds a text suffix."""
    path = _get_path(url)
    final_path = _get_path(final_url)
    return (
        final_path.name in (path.name, path.stem)
        or (path.stem == "index" and final_path.name == path.parent.name)
        or (final_path.suffix == path.suffix and path.suffix not in ("", *_HTML_SUFFIXES))
        or (not path.suffix and final_path.suffix in _TEXT_SUFFIXES)
    )


def _is_signed_download(url: str, final_url: str, has_html_type: bool) -> bool:
    """Return whether `final_url` has no HTML suffix, and a signature that `url` does not have.

    A login page may have a token too, so with `has_html_type` only an object store's keys count.
    """
    old_pairs, pairs = (set(parse_qsl(urlsplit(item).query)) for item in (url, final_url))
    keys = {key.lower() for key, _ in pairs}
    new_keys = {key.lower() for key, _ in pairs - old_pairs}
    is_signed = any(group <= keys and group & new_keys for group in _STORAGE_SIGNATURE_KEYS)
    is_signed |= not has_html_type and not _CREDENTIAL_KEYS.isdisjoint(new_keys)
    return is_signed and _get_path(final_url).suffix not in _HTML_SUFFIXES


def _may_start_with_tag(path: PurePosixPath, head: str) -> bool:
    """Return whether `head`, which starts with an HTML tag, may have the format of `path`."""
    if path.suffix == ".jinja":
        return "{{" in head or "{%" in head
    if path.name in _VOCABULARY_NAMES:
        return _PAGE_TEXT.search(head) is None
    return path.suffix not in _UNTAGGED_SUFFIXES


def refuse_html_page(url: str, flags: ResponseFlags, head: str) -> None:
    """Raise DataUnavailableError if the response is an HTML page instead of the file `url`.

    The response, which starts with `head`, is a page if it declares itself as HTML, or if it has
    two of three signs: an HTML media type, a redirect to another name, and a leading HTML tag. One
    sign is not enough, because servers mislabel files and redirect, and Markdown may start with a
    tag. The tag suffices if the content cannot have the format that `url` names.
    """
    path = _get_path(url)
    if path.suffix in _HTML_SUFFIXES and not flags.has_other_name:
        return
    tag = _HTML_START.match(head)
    is_page = tag and (tag["declaration"] or not _may_start_with_tag(path, head))
    if is_page or _TRUNCATED_PROLOG.fullmatch(head) or sum(flags) + bool(tag) >= 2:
        raise DataUnavailableError(
            f"cannot read {url}: the server answers with an HTML page, as it may during "
            "maintenance; if that page is the file, download it first"
        )
