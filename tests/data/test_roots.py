"""`data_roots`, as a check of names and where files are opened."""

import pytest

from soapstone.data import files, filesystems, roots
from soapstone.spec.errors import InputError

URL_ROOTS = ["s3://bucket/data", "https://files.invalid/"]


@pytest.fixture
def root(tmp_path):
    for name in ("data", "data-private"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "file").write_text(name)
    (tmp_path / "data/outward").symlink_to(tmp_path / "data-private")
    (tmp_path / "alias").symlink_to(tmp_path / "data")
    yield tmp_path / "data"
    roots.restrict_process(())


def test_paths_are_resolved_before_they_are_compared(root):
    inside = ["file", "new/backup", "../alias/file", "outward/../data/file"]
    outside = ["../data-private/file", "outward/file", "outward/new", "outward/..", "a\0b"]
    for configured in (root, root.parent / "alias"):
        results = [roots.is_under_roots(f"{root}/{n}", [str(configured)]) for n in inside + outside]
        assert results == [True] * len(inside) + [False] * len(outside)
    assert not roots.is_under_roots("data/file", ["/"])


@pytest.mark.parametrize(
    ("url", "expected"),
    [
        ("s3://bucket/data/a.bin", True),
        ("https://files.invalid/a.bin?signature=a%2Fb", True),
        ("s3://bucket/data-private/a.bin", False),
        ("s3://bucket/data/../a.bin", False),
        ("s3://bucket/data/%2e%2e/a.bin", False),
        ("s3://bucket/data/%252e%252e/a.bin", False),
        ("s3://bucket/data/a::file:///a.bin", False),
        ("https://files.invalid.other.invalid/a.bin", False),
        ("https://files.invalid@other.invalid/a.bin", False),
        ("http://files.invalid/a.bin", False),
        ("file:///a.bin", False),
    ],
)
def test_urls_match_whole_segments_of_a_prefix(url, expected):
    assert roots.is_under_roots(url, URL_ROOTS) == expected


def test_a_link_that_changes_between_the_check_and_the_open_is_refused(root, monkeypatch):
    roots.restrict_process((str(root),))
    assert files.read_range(f"{root}/file", 1, 3) == b"at"

    def check_and_replace(url):
        roots.check_access(url)
        (root / "file").unlink()
        (root / "file").symlink_to(root / "outward/file")

    monkeypatch.setattr(filesystems, "check_access", check_and_replace)
    with pytest.raises(InputError, match="outside the cluster's data_roots"):
        files.read_range(f"{root}/file", 0, 4)
