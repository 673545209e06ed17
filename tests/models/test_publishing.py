"""An export appears whole or not at all, and replaces only an earlier export."""

import errno
import itertools
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from soapstone.failpoints import clear_failpoints, set_failpoint
from soapstone.jobs.backup import read_backup
from soapstone.models.publishing import complete_interrupted_export
from soapstone.spec.errors import InputError
from tests.support.checkpoints import (
    read_relative_tree,
    write_constant_backup,
    write_constant_model,
)
from tests.support.jobs import build_tiny_job

KILLED_STATUS = 9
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
        visible_tree = read_visible_tree(directory, expected)
        step = read_backup(directory).step
        assert visible_tree == expected[step - 1]
        assert read_relative_tree(directory) == expected[step - 1]
        if not is_killed:
            break
    assert index >= 2 and step == 2


def read_visible_tree(directory, expected):
    """Omit only link targets that are exact files of the old and the new tree of `expected`."""
    targets = {
        f".export.switch/{side}/{name}": content
        for side, tree in zip(("old", "new"), expected, strict=True)
        for name, content in tree.items()
    }
    tree = read_relative_tree(directory)
    if (directory / ".export.switch/link").is_symlink():  # The kill preceded its rename.
        tree.pop(".export.switch/link", None)
    return {name: content for name, content in tree.items() if targets.get(name) != content}


@pytest.mark.process
@pytest.mark.parametrize("is_working_directory", [False, True])
@pytest.mark.parametrize("order", [(0, 1), (1, 0), (2, 2), (0, 2)])
def test_a_kill_leaves_a_whole_export_of_any_layout(
    job, tmp_path, monkeypatch, order, is_working_directory
):
    """No command runs between the kill and the read."""
    files = dict.fromkeys(("tokenizer.json", "additional_chat_templates/tools.jinja"), b"{}")
    writers = [
        lambda path, value: write_constant_model(job, path, value, tokenizer_files=files),
        lambda path, value: write_constant_model(job, path, value, max_shard_bytes=200_000),
        lambda path, value: write_constant_backup(job, path, value),
    ]
    write_old, write_new = (writers[index] for index in order)
    other_name = "notes.txt" if is_working_directory else "results/notes.txt"
    expected = [
        read_relative_tree(write(add_file(tmp_path / f"expected{value}", other_name), value))
        for write, value in ((write_old, 1), (write_new, 2))
    ]
    outcomes = []
    for index in itertools.count():
        directory = write_old(add_file(tmp_path / f"exports/{index}", other_name), 1)
        if is_working_directory:
            monkeypatch.chdir(directory)
        is_killed = run_until_killed(partial(write_new, directory, 2), index)
        outcomes.append(expected.index(read_visible_tree(directory, expected)))
        complete_interrupted_export(directory)
        assert read_relative_tree(directory) == expected[outcomes[-1]]
        assert not any(path.is_symlink() for path in directory.rglob("*"))
        if not is_killed:
            break
    assert outcomes == sorted(outcomes) and (outcomes[0], outcomes[-1]) == (0, 1)


@pytest.mark.parametrize("function_name", ["link", "symlink"])
def test_a_file_system_without_links_loses_no_export(job, tmp_path, monkeypatch, function_name):
    def refuse_link(*_, **__):
        raise OSError(errno.EPERM, "Operation not permitted")

    monkeypatch.setattr(os, function_name, refuse_link)
    old, new = (
        read_relative_tree(write_constant_model(job, add_file(tmp_path / name, "a/b"), value))
        for name, value in (("old", 1), ("new", 2))
    )
    is_refused = function_name == "symlink"
    with pytest.raises(InputError, match="needs symbolic links") if is_refused else nullcontext():
        write_constant_model(job, tmp_path / "old", 2)
    assert read_relative_tree(tmp_path / "old") == (old if is_refused else new)


def test_other_files_are_not_touched_and_may_appear_at_any_moment(job, tmp_path):
    directory = add_file(write_constant_model(job, tmp_path / "model"), "tokens.bin")
    before = (directory / "tokens.bin").stat()
    names = []

    def add_result(**_):
        names.append(f"result-{len(names)}.json")
        add_file(directory, names[-1])
        assert (directory / "tokens.bin").stat().st_nlink == 1

    set_failpoint("export.publishing", add_result)
    write_constant_model(job, directory, 2)
    assert names and all((directory / name).exists() for name in names)
    assert (directory / "tokens.bin").stat().st_ctime_ns == before.st_ctime_ns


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
