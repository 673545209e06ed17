"""Read the members of a directory from the HTML page that a file server generates for it."""

import re
from html.parser import HTMLParser
from urllib.parse import SplitResult, unquote, urljoin, urlsplit

from soapstone.data.globbing import DirectoryEntry

_HEADING_TAGS = ("title", "h1", "h2")
_LISTING_HEADING = re.compile(r"(index of|directory listing (for|of)) /|files within ", re.I)


class _LinkParser(HTMLParser):
    """Collects the headings of a page, and the [target, text] of each of its links."""

    def __init__(self) -> None:
        super().__init__()
        self.links: list[list[str]] = []
        self.headings: list[str] = []
        self.has_unlinked_text = False
        self.has_list_element = False
        self._is_in_heading = False
        self._is_in_link = False

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        self.has_list_element |= tag in ("pre", "ul")
        if tag in _HEADING_TAGS:
            self.headings.append("")
            self._is_in_heading = True
        if tag == "a" and (target := dict(attrs).get("href")):
            self.links.append([target, ""])
            self._is_in_link = True

    def handle_endtag(self, tag: str) -> None:
        self._is_in_link &= tag != "a"
        self._is_in_heading &= tag not in _HEADING_TAGS

    def handle_data(self, data: str) -> None:
        if self._is_in_heading:
            self.headings[-1] += data
        if self._is_in_link:
            self.links[-1][1] += data
        elif data.strip():
            self.has_unlinked_text = True


def parse_listing(directory_url: str, page: str) -> list[DirectoryEntry]:
    """Return the members that `page` links to. `directory_url` ends with a slash.

    It raises OSError for another kind of page, such as an `index.html` or a maintenance page.
    """
    parser = _LinkParser()
    parser.feed(page)
    parser.close()
    directory = urlsplit(directory_url)
    directory_names = unquote(directory.path).split("/")[:-1]
    depth = len(directory_names)
    entries = {}
    outside_urls = []
    for target, text in parser.links:
        link = urlsplit(urljoin(directory_url, target))
        segments = link.path.split("/")
        is_member = (
            len(segments) > depth and segments[depth] and link.hostname == directory.hostname
        )
        if is_member and list(map(unquote, segments[:depth])) == directory_names:
            name = unquote(segments[depth])
            # Some servers put a directory's final slash only in the text of its link.
            is_directory = len(segments) > depth + 1 or text.strip().endswith("/")
            if is_directory or name not in entries:
                url = directory_url + segments[depth] + "/" * is_directory
                entries[name] = DirectoryEntry(name, url, "directory" if is_directory else "file")
        elif _is_outside_entry(directory, link, text):
            outside_urls.append(link.geturl())
    if not _is_listing(parser, directory_names[-1], set(entries)):
        raise OSError(
            "the server's answer is not a directory listing in HTML, with a title such as "
            f"'Index of {directory.path}'; remove the directory's index.html, or name its files"
        )
    if outside_urls and not entries:
        raise OSError(
            f"its listing links to {outside_urls[0]} and to no member of {directory.path}, as for "
            "a symbolic link or a redirect; name the directory of those links, or the files"
        )
    return list(entries.values())


def _is_outside_entry(directory: SplitResult, link: SplitResult, text: str) -> bool:
    """Return whether `link` is an entry under another path, and not a parent or the home page."""
    path = unquote(link.path).rstrip("/")
    name = path.rpartition("/")[2]
    if not name or text.strip().rstrip("/") != name:
        return False
    if link.hostname != directory.hostname:
        return "." in name
    return not unquote(directory.path).startswith(f"{path}/")


def _is_listing(page: _LinkParser, directory_name: str, member_names: set[str]) -> bool:
    """Return whether `page` has the directory's path as a heading, or only `member_names`."""
    path_pattern = re.compile(rf"(^|\s)(/.*)?/{re.escape(directory_name)}/?$")
    headings = (unquote(heading).strip() for heading in page.headings)
    if any(_LISTING_HEADING.match(text) or path_pattern.search(text) for text in headings):
        return True
    labels = {text.strip().rstrip("/") for _, text in page.links} - {".", ".."}
    has_list = bool(member_names) or page.has_list_element
    return has_list and labels == member_names and not page.has_unlinked_text
