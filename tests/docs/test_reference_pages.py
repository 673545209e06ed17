"""The generated parts of the manual equal what the source describes."""

from tools.reference import GENERATED_BLOCK, GENERATORS, generate_pages


def test_no_reference_page_is_stale():
    pages = generate_pages()
    stale_names = [path.name for path, text in pages.items() if path.read_text() != text]
    assert not stale_names, "run `make docs`, and commit the result"
    block_names = [match[2] for text in pages.values() for match in GENERATED_BLOCK.finditer(text)]
    assert sorted(block_names) == sorted(GENERATORS)
