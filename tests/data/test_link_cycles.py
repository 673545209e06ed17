"""`**` does not follow a cycle of symbolic links."""

import os
from pathlib import Path

import pytest

from soapstone.data.listing import expand_pattern
from tests.support.file_selection import write_files


@pytest.mark.parametrize("pattern", ["**/*.bin", "b*/**/*.bin", "*/root/*/*.bin"])
def test_a_glob_ends_despite_two_links_to_an_ancestor(tmp_path, monkeypatch, pattern):
    def scan_directory(path):
        listed_paths.append(path)
        assert len(listed_paths) < 20
        return original_scandir(path)

    write_files(tmp_path, "books/a.bin", "web/a.bin")
    for name in ("books", "web"):
        (tmp_path / name / "root").symlink_to("..")
    listed_paths = []
    original_scandir = os.scandir
    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", scan_directory)
        matches = expand_pattern(f"{tmp_path}/{pattern}")
    expected = {tmp_path / "books/a.bin", tmp_path / "web/a.bin"}
    assert {Path(match).resolve() for match in matches} == expected
