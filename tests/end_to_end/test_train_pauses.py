"""`train` and `export` on corrupt copies and on a full disk."""

import shutil
from types import SimpleNamespace

import pytest

from soapstone.cli.export import run_export
from soapstone.cli.train_monitor import TrainMonitor
from soapstone.spec.errors import SoapstoneError
from tests.support.commands import BackgroundCommand, read_tree, run_command, write_job_file
from tests.support.faults.disks import flip_byte

NODES = ("--nodes", 2, "--cores-per-node", 1)


def fill_disk(monkeypatch, directory):
    """Make the disk of `directory` seem full to this process."""
    get_usage = shutil.disk_usage

    def get_full_usage(path):
        usage = get_usage(path)
        return usage._replace(free=0) if path.is_relative_to(directory) else usage

    monkeypatch.setattr(shutil, "disk_usage", get_full_usage)


def test_train_gives_up_on_two_corrupt_copies(tmp_path):
    output = tmp_path / "out"
    arguments = ("train", write_job_file(tmp_path, steps=10**6), "--output", output, *NODES)
    with BackgroundCommand(tmp_path / "log", *arguments) as train:
        train.wait_for_step(output, 2)
        train.process.terminate()
        train.process.wait()
    for path in output.rglob("*.segment"):
        flip_byte(path, 10)
    message = run_command(*arguments, "--pause-timeout", 0, status=1).stderr
    assert "copy lost or corrupt" in message
    assert f"soapstone rebuild {output}" in message


def test_a_finished_directory_is_exported_from_a_full_disk_and_backed_up_later(
    tmp_path, monkeypatch
):
    output = tmp_path / "out"
    arguments = ("train", write_job_file(tmp_path), "--output", output, *NODES)
    run_command(*arguments)
    metadata = read_tree(output / "state/controller0") | read_tree(output / "logs")
    fill_disk(monkeypatch, output)
    run_export(str(output), tmp_path / "model")
    assert read_tree(output / "state/controller0") | read_tree(output / "logs") == metadata
    exported, expected = (path / "model/model.safetensors" for path in (tmp_path, output))
    assert exported.read_bytes() == expected.read_bytes()
    run_command(*arguments, "--set", f"checkpoint.backup_url={tmp_path}/backups")
    assert list(tmp_path.glob("backups/*/step-4/state.json"))


def test_a_full_disk_is_a_pause_even_if_the_controller_cannot_record_one(tmp_path, monkeypatch):
    messages = []
    display = SimpleNamespace(show_message=messages.append)
    cluster = SimpleNamespace(check_running=list, list_new_exits=list, exited_members=[])
    monitor = TrainMonitor(cluster, tmp_path, pause_timeout_seconds=0)
    running = SimpleNamespace(state="running", step=7, is_held=False, copy_count=2, quarantines={})
    held = SimpleNamespace(state="paused", step=7, is_held=True)
    for status in (running, held, held, running):
        monitor.check_cluster(status, display)
    assert messages == []
    fill_disk(monkeypatch, tmp_path)
    with pytest.raises(SoapstoneError, match=r"paused after step 7: the disk of .* is full"):
        monitor.check_cluster(running, display)
    assert "is full" in messages[0]
