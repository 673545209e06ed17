"""Only a directory listing defines the members of an HTTP directory."""

import pytest

from soapstone.data.http_listing import parse_listing

DIRECTORY_URL = "http://127.0.0.1/corpus/web/"


@pytest.mark.parametrize(
    "page",
    [
        "",
        '<html><body><div id="app"></div></body></html>',
        '<h1>Web corpus</h1><p>See the <a href="LICENSE.txt">license</a>.</p>',
        '<p>The terms of /corpus/web/ are in <a href="LICENSE.txt">LICENSE.txt</a>.</p>',
        '<a href="LICENSE.txt">license</a>',
    ],
)
def test_an_index_page_is_refused(page):
    with pytest.raises(OSError, match="not a directory listing"):
        parse_listing(DIRECTORY_URL, page)


@pytest.mark.parametrize("names", [[], ["a.bin", "b.bin"]])
@pytest.mark.parametrize(
    "template",
    [
        '<h1>Index of /corpus/web</h1><a href="../">Parent Directory</a>{} 2 KiB',
        "<title>Directory listing for /</title><ul>{}</ul>",
        "<title>host - /corpus/web/</title>{}",
        "<pre>\n{}</pre>",
    ],
)
def test_a_generated_listing_is_accepted(template, names):
    page = template.format("".join(f'<a href="{name}">{name}</a>\n' for name in names))
    assert [entry.name for entry in parse_listing(DIRECTORY_URL, page)] == names


@pytest.mark.parametrize("target", ["/store/web/a.bin", "/store/web/a", "http://mirror/web/a.bin"])
def test_a_listing_whose_entries_are_elsewhere_is_refused(target):
    page = f'<h1>Index of /store/web</h1><a href="{target}">{target.rpartition("/")[2]}</a>'
    with pytest.raises(OSError, match="to no member of /corpus/web/"):
        parse_listing(DIRECTORY_URL, page)


def test_an_empty_listing_may_link_to_its_ancestors_and_its_server():
    links = (
        '<a href="/corpus/">corpus</a><a href="./">web</a><a href="http://home/server">server</a>'
    )
    assert parse_listing(DIRECTORY_URL, f"<h1>Index of /corpus/web/</h1>{links}") == []
