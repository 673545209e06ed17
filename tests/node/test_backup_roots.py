"""No link that a user swaps in makes a node write outside the data roots."""

import contextlib
import os
import subprocess
import sys

import pytest
from msgspec.structs import replace

from soapstone.data import roots
from soapstone.node import backup_cleanup, backup_destination
from soapstone.spec.errors import InputError
from tests.support.backups import run_backup, run_backup_in_process
from tests.support.faults.recorder import compute_backup_digest

JOB_ID = "job-0123456789ab"


@pytest.fixture
def root(tmp_path):
    for name in ("root", "outside"):
        (tmp_path / name).mkdir()
    roots.restrict_process((str(tmp_path / "root"),))
    yield tmp_path / "root"
    roots.restrict_process(())


@pytest.fixture
def request_under_root(backup_request, root):
    return replace(backup_request, url=str(root / "new/backups" / JOB_ID / "step-3"))


def test_a_backup_under_a_root_is_private_and_written_once(store, request_under_root, root):
    for _ in range(2):
        run_backup(store, request_under_root)
    directory = root / "new/backups" / JOB_ID
    assert compute_backup_digest(directory / "step-3") == request_under_root.digest
    assert directory.stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize("swap_index", [0, 1, 3])
def test_a_link_that_is_swapped_in_after_a_check_redirects_no_write(
    store,
    request_under_root,
    root,
    monkeypatch,
    swap_index,
):
    """The user wins every race: each check passes, and the link is in place between the checks."""
    backups = root / "new/backups"
    outside = root.parent / "outside"
    backups.mkdir(parents=True)
    check_indices = iter(range(10**6))
    staged_paths = []
    outside_files = []

    def pass_check(url):
        if next(check_indices) == swap_index:
            staged_paths.extend(path.relative_to(backups) for path in backups.glob("*/.*/model"))
            for path in staged_paths:
                (outside / path / "optimizer").mkdir(parents=True)
            backups.rename(root / "moved")
            backups.symlink_to(outside)
        outside_files.extend(path for path in outside.rglob("*") if path.is_file())

    monkeypatch.setattr(backup_destination, "_check_destination", pass_check)
    with contextlib.suppress(InputError, OSError):
        run_backup_in_process(store, request_under_root)
    assert bool(staged_paths) == bool(swap_index)
    assert not outside_files
    assert list(outside.iterdir()) == [outside / JOB_ID] * bool(swap_index)


def test_the_cleanup_after_a_failure_follows_no_link(root):
    staging = root.parent / "outside" / JOB_ID / ".export-abcd1234"
    (staging / "model").mkdir(parents=True)
    staging.chmod(0o700)
    (root / "backups").symlink_to(root.parent / "outside")
    record = f"{root}/backups/{JOB_ID}/step-3\0{root}".encode()
    subprocess.run([sys.executable, "-m", backup_cleanup.__name__], input=record, check=True)
    assert list(staging.iterdir()) == [staging / "model"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a directory away")
def test_a_directory_of_another_account_is_refused(store, request_under_root, root):
    directory = root / "new/backups" / JOB_ID
    directory.mkdir(parents=True)
    os.chown(directory, 12345, 12345)
    with pytest.raises(InputError, match="belongs to user id 12345"):
        run_backup_in_process(store, request_under_root)
