"""Every relative link and anchor of the Markdown files resolves, as GitHub renders them."""

import re
from collections import Counter
from functools import cache
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt

ROOT = Path(__file__).parents[2]
CODE_DIRECTORIES = ("src", "tests", "benchmarks", "examples", "tools")
CODE_SUFFIXES = (".py", ".toml", ".sh", ".sbatch", ".js")


@cache
def parse_page(path):
    return MarkdownIt("commonmark").enable("table").parse(path.read_text())


def list_anchors(path):
    counts = Counter()
    anchors = []
    for opening, inline in pairwise(parse_page(path)):
        if opening.type == "heading_open":
            title = "".join(child.content for child in inline.children)
            anchor = re.sub(r"[^\w\- ]", "", title.lower()).replace(" ", "-")
            anchors.append(f"{anchor}-{counts[anchor]}" if counts[anchor] else anchor)
            counts[anchor] += 1
    return anchors


def list_broken_links(path):
    children = (child for token in parse_page(path) for child in token.children or ())
    links = filter(None, (child.attrGet("href") or child.attrGet("src") for child in children))
    return [link for link in links if not is_resolvable(path, link)]


def is_resolvable(page_path, link):
    url = urlsplit(link)
    if url.scheme:
        return True
    target = (page_path.parent / unquote(url.path)).resolve() if url.path else page_path
    return target.exists() and (not url.fragment or unquote(url.fragment) in list_anchors(target))


def test_a_missing_file_and_a_missing_anchor_are_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# The `[plan]` table\n\n[a](#the-plan-table) [b](#other) `[c](code.md)`\n\n"
        "| Cell |\n|---|\n| [d](absent.md) [e](page.md#the-plan-table) |\n"
    )
    assert list_broken_links(page) == ["#other", "absent.md"]


def test_every_link_of_the_manual_and_the_journal_resolves():
    pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]
    broken = [f"{p.relative_to(ROOT)}: {link}" for p in pages for link in list_broken_links(p)]
    assert not broken, "\n".join(broken)


def test_every_page_that_the_code_names_exists():
    paths = (path for name in CODE_DIRECTORIES for path in (ROOT / name).rglob("*"))
    broken = [
        f"{path.relative_to(ROOT)}: {link}"
        for path in paths
        if path.suffix in CODE_SUFFIXES
        for link in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?", path.read_text())
        if not is_resolvable(ROOT / "README.md", link)
    ]
    assert not broken, "\n".join(broken)
