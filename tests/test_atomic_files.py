"""Every new name is fsynced in its directory."""

import os
import stat
from pathlib import Path

import pytest

from soapstone.atomic_files import create_directory, write_atomically


@pytest.fixture
def synced(monkeypatch):
    """The path of each fsync, with the names that it has at that time if it is a directory."""
    calls = []

    def record_fsync(descriptor):
        path = Path(f"/proc/self/fd/{descriptor}").readlink()
        calls.append((path, sorted(item.name for item in path.glob("*"))))

    monkeypatch.setattr(os, "fsync", record_fsync)
    return calls


def test_content_is_synced_before_the_rename_and_the_name_after_it(tmp_path, synced):
    write_atomically(tmp_path / "file", b"content", mode=0o600)
    assert synced == [(tmp_path / ".file.partial", []), (tmp_path, ["file"])]
    assert (tmp_path / "file").read_bytes() == b"content"
    assert stat.S_IMODE((tmp_path / "file").stat().st_mode) == 0o600


def test_each_new_directory_is_synced_in_its_parent(tmp_path, synced):
    create_directory(tmp_path / "a/b", mode=0o700)
    assert synced == [(tmp_path, ["a"]), (tmp_path / "a", ["b"])]
    assert stat.S_IMODE((tmp_path / "a/b").stat().st_mode) == 0o700
