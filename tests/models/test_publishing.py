"""An export appears whole or not at all, and replaces only an earlier export."""

import errno
import itertools
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from soapstone.failpoints import clear_failpoints, set_failpoint
from soapstone.jobs.backup import read_backup
from soapstone.spec.errors import InputError
from tests.support.checkpoints import (
    read_relative_tree,
    write_constant_backup,
    write_constant_model,
)
from tests.support.jobs import build_tiny_job

KILLED_STATUS = 9
# A subdirectory rules out the exchange of directories, as NFS does.
OTHER_FILES = pytest.mark.parametrize("other_name", [None, "notes.txt", "results/notes.txt"])


@pytest.fixture
def job(tmp_path):
    return build_tiny_job(tmp_path / "data")


def add_file(directory, name):
    if name is not None:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text("kept")
    return directory


def build_expected_trees(job, directory, other_name, steps):
    paths = [write_constant_backup(job, directory / f"expected{step}", step) for step in steps]
    return [read_relative_tree(add_file(path, other_name)) for path in paths]


def run_until_killed(function, failpoint_index) -> bool:
    """Run `function` in a child that exits at its failpoint of that index. Return if it did."""
    if (process_id := os.fork()) == 0:
        counter = itertools.count()
        for name in ("export.staged", "export.publishing"):
            set_failpoint(
                name, lambda **_: next(counter) == failpoint_index and os._exit(KILLED_STATUS)
            )
        try:
            function()
            os._exit(0)
        finally:
            os._exit(1)
    status = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    assert status in (0, KILLED_STATUS)
    return status == KILLED_STATUS


@pytest.mark.process
@OTHER_FILES
def test_a_kill_at_any_point_leaves_one_whole_backup(job, tmp_path, other_name):
    expected = build_expected_trees(job, tmp_path, other_name, (1, 2))
    directory = add_file(tmp_path / "exports/backup", other_name)
    for index in itertools.count():
        write_constant_backup(job, directory, 1)
        assert list(directory.parent.iterdir()) == [directory]
        is_killed = run_until_killed(lambda: write_constant_backup(job, directory, 2), index)
        if other_name != "results/notes.txt":
            assert read_relative_tree(directory) in expected
        step = read_backup(directory).step
        assert read_relative_tree(directory) == expected[step - 1]
        if not is_killed:
            break
    assert index >= 2 and step == 2


@OTHER_FILES
def test_simultaneous_backups_do_not_mix(job, tmp_path, other_name):
    steps = (1, 2, 3)
    expected = build_expected_trees(job, tmp_path, other_name, steps)
    directory = add_file(tmp_path / "backup", other_name)
    barrier = threading.Barrier(len(steps))
    set_failpoint("export.staged", lambda **_: barrier.wait(60))
    with ThreadPoolExecutor(len(steps)) as executor:
        for _ in range(3):
            list(executor.map(lambda step: write_constant_backup(job, directory, step), steps))
            assert read_relative_tree(directory) in expected


def test_only_a_backup_of_the_same_job_replaces_a_backup(job, tmp_path):
    directory = write_constant_backup(job, tmp_path / "backup")
    expected = read_relative_tree(directory)
    (tmp_path / "link").symlink_to(directory)
    for target in (directory, tmp_path / "link", directory / "optimizer/first_moment"):
        with pytest.raises(InputError, match="backup"):
            write_constant_model(job, target)
    for other_job in (replace(job, seed=job.seed + 1), replace(job, skip_steps=(1,))):
        with pytest.raises(InputError, match="step 1 of another job"):
            write_constant_backup(other_job, directory)
    assert read_relative_tree(directory) == expected


def test_a_backup_that_appears_during_an_export_survives(job, tmp_path):
    def write_backup_first(directory):
        clear_failpoints()
        write_constant_backup(job, directory)

    set_failpoint("export.staged", write_backup_first)
    with pytest.raises(InputError, match="full-state backup"):
        write_constant_model(job, tmp_path / "shared")
    assert [read_relative_tree(tmp_path / "shared")] == build_expected_trees(
        job, tmp_path, None, [1]
    )


@pytest.mark.parametrize("name", ["config.json", "tokenizer.json", "state.json", "optimizer/a.py"])
def test_files_that_no_export_wrote_are_not_replaced(job, tmp_path, name):
    directory = add_file(tmp_path / "project", name)
    with pytest.raises(InputError, match="not part of"):
        write_constant_backup(job, directory)
    assert read_relative_tree(directory) == {name: b"kept"}


def test_an_export_keeps_no_file_of_an_earlier_one(job, tmp_path):
    directory = write_constant_model(job, tmp_path / "model")
    expected = read_relative_tree(directory)
    names = ("generation_config.json", "vocab.json", "additional_chat_templates/tools.jinja")
    files = dict.fromkeys((*names, "merges.txt"), b"stale")
    write_constant_model(job, directory, tokenizer_files=files)
    directory.chmod(0o750)
    assert read_relative_tree(write_constant_model(job, directory)) == expected
    assert directory.stat().st_mode & 0o777 == 0o750


def test_the_working_directory_stays_usable(job, tmp_path, monkeypatch):
    (tmp_path / "model").mkdir()
    monkeypatch.chdir(tmp_path / "model")
    for _ in range(2):
        write_constant_model(job, Path())
        assert sorted(read_relative_tree(Path())) == ["config.json", "model.safetensors"]


def test_without_flock_only_a_new_directory_is_written(job, tmp_path, monkeypatch):
    def refuse_lock(*_):
        raise OSError(errno.ENOSYS, "Function not implemented")

    monkeypatch.setattr("fcntl.flock", refuse_lock)
    expected = read_relative_tree(write_constant_model(job, tmp_path / "model"))
    with pytest.raises(InputError, match="cannot lock"):
        write_constant_model(job, tmp_path / "model", 2.0)
    assert read_relative_tree(tmp_path / "model") == expected


def test_float16_does_not_turn_a_weight_into_infinity(job, tmp_path):
    with pytest.raises(InputError, match="70000, which float16 cannot hold"):
        write_constant_model(job, tmp_path / "model", 70_000, dtype="float16")
    assert not (tmp_path / "model").exists()


def test_no_export_gets_a_name_that_later_ones_delete(job, tmp_path):
    with pytest.raises(InputError, match="choose another name"):
        write_constant_model(job, tmp_path / ".export-final")
