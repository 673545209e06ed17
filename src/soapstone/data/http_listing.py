"""Read the members of a directory from the HTML page that a file server generates for it."""

from html.parser import HTMLParser
from urllib.parse import unquote, urljoin, urlsplit

from soapstone.data.globbing import DirectoryEntry


class _LinkParser(HTMLParser):
    """Collects the text of a page, and the [target, text] of each of its links."""

    def __init__(self) -> None:
        super().__init__()
        self.links: list[list[str]] = []
        self.texts: list[str] = []
        self._is_in_link = False

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        if tag == "a" and (target := dict(attrs).get("href")):
            self.links.append([target, ""])
            self._is_in_link = True

    def handle_endtag(self, tag: str) -> None:
        self._is_in_link &= tag != "a"

    def handle_data(self, data: str) -> None:
        self.texts.append(data)
        if self._is_in_link:
            self.links[-1][1] += data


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
    page_text = unquote("".join(parser.texts)).strip()
    if not entries and page_text and f"/{directory_names[-1]}" not in page_text:
        raise OSError("the server's answer is not a directory listing in HTML")
    return list(entries.values())
