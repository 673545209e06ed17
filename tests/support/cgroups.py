"""Replaces the process's control groups by files in a directory."""

from soapstone import cgroups


def mock_cgroups(monkeypatch, directory, membership, files):
    """Use `membership` as /proc/self/cgroup, and `files`, by relative path, as /sys/fs/cgroup."""
    for name, content in {"membership": membership, **files}.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(f"{content}\n")
    monkeypatch.setattr(cgroups, "MEMBERSHIP_PATH", directory / "membership")
    monkeypatch.setattr(cgroups, "MOUNT_DIRECTORY", directory)
