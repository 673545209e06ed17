"""A directory of `train` holds one job, through interruptions, moves and concurrent readers."""

import contextlib
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from soapstone.cli import connection
from soapstone.cli.connection import open_job
from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.errors import InputError
from tests.support.commands import (
    BackgroundCommand,
    check_equals_reference,
    read_json,
    read_steps,
    run_command,
    run_reference,
    wait_until_ended,
    write_job_file,
)
from tests.support.commit_gate import block_commit

NODE_OPTIONS = ("--nodes", 1, "--cores-per-node", 1)


@pytest.fixture(scope="module")
def job_path(tmp_path_factory):
    """A job of 2 steps, beside its finished directory `base`."""
    path = write_job_file(tmp_path_factory.mktemp("job"), steps=2)
    run_command("train", path, "--output", path.parent / "base", *NODE_OPTIONS)
    return path


@pytest.fixture
def base(job_path, tmp_path):
    return shutil.copytree(job_path.parent / "base", tmp_path / "base")


def test_a_resumed_job_survives_an_interruption_before_its_first_step_and_a_move(
    job_path, base, tmp_path
):
    output = tmp_path / "output"
    arguments = ("train", job_path, "--output", output, *NODE_OPTIONS, "--resume-from", base)
    arguments += ("--set", "steps=4")
    with block_commit(output, 3), BackgroundCommand(tmp_path / "log", *arguments) as train:
        train.wait_until((output / "plan.json").exists)
        train.process.send_signal(signal.SIGINT)
        train.wait_for_exit(130)
    shutil.rmtree(base)
    assert "`train` is not running" in run_command("logs", output, "--follow", status=1).stderr
    run_command(*arguments)
    assert [line["step"] for line in read_steps(output)] == [3, 4]
    moved = output.rename(tmp_path / "moved")
    assert "steps 3 to 4 were recomputed" in run_command("verify", moved).stdout


def test_lost_metadata_starts_no_second_job(job_path, base):
    expected = {path.name for path in base.glob("state/node*/jobs/*")}
    shutil.rmtree(base / "state/controller0")
    result = run_command("train", job_path, "--output", base, *NODE_OPTIONS)
    assert "step 1/2" not in result.stdout
    assert {path.name for path in base.glob("state/node*/jobs/*")} == expected


def test_a_move_ends_the_members_of_a_stopped_command(tmp_path):
    output = tmp_path / "output"
    arguments = ("train", write_job_file(tmp_path), "--output", output, *NODE_OPTIONS)
    with contextlib.ExitStack() as gate:
        gate.enter_context(block_commit(output, 2))
        with BackgroundCommand(tmp_path / "log", *arguments) as train:
            train.wait_for_step(output, 1)
            processes = train.list_descendants()
            train.process.send_signal(signal.SIGSTOP)
            moved = output.rename(tmp_path / "moved")
            wait_until_ended(processes)
            output.mkdir(exist_ok=True)
            (output / "cluster.json").write_text("of the next run")
            train.process.send_signal(signal.SIGCONT)
            train.wait_for_exit(1)
        assert "was moved or deleted" in train.read_log()
        assert (output / "cluster.json").read_text() == "of the next run"
        assert not (output / "summary.json").exists()
        shutil.rmtree(output)
        moved.rename(output)


def test_a_temporary_cluster_serves_readers_of_its_own_directory_until_they_end(
    base, tmp_path, monkeypatch
):
    snapshot = shutil.copytree(base, tmp_path / "snapshot")
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as first_reader:
        first_reader.enter_context(open_job(str(base), None, None))
        address = read_json(base / "cluster.json")["address"]
        shutil.copy(base / "cluster.json", snapshot)
        with monkeypatch.context() as patch, OutputDirectory(snapshot):
            patch.setattr(connection, "BUSY_TIMEOUT_SECONDS", 0, raising=False)
            patch.setattr("soapstone.outputs.directory.LOCK_TIMEOUT_SECONDS", 0)
            with pytest.raises(InputError, match="another soapstone command"):
                first_reader.enter_context(open_job(str(snapshot), None, None))

        with open_job(str(base), None, None) as (client, job_id):
            closing = executor.submit(first_reader.pop_all().close)
            assert not wait([closing], timeout=1).done
            assert read_json(base / "cluster.json")["address"] == address
            assert client.get_status(job_id).step == 2
        closing.result()
    assert not (base / "cluster.json").exists()


def test_recover_continues_a_job_whose_metadata_and_witnesses_are_lost(tmp_path):
    """One of three replicas remains, and all chunks do."""
    job_path = write_job_file(tmp_path)
    output = tmp_path / "output"
    arguments = ("train", job_path, "--output", output, "--cores-per-node", 1, "--nodes")
    with block_commit(output, 3), BackgroundCommand(tmp_path / "log", *arguments, 3) as train:
        train.wait_for_step(output, 2)
        train.process.send_signal(signal.SIGINT)
        train.wait_for_exit(130)
    for name in ("controller0", "node0/replica", "node1/replica"):
        shutil.rmtree(output / "state" / name)
    os.truncate(output / "steps.jsonl", 1)  # A kill can lose the last lines.
    error = run_command(*arguments, 2, status=1).stderr
    assert "1 of 3 witnesses have answered" in error and f"--directory {output}" in error
    assert "continues as" in run_command("recover", "--directory", output, "--accept-loss").stdout
    run_command(*arguments, 2)
    check_equals_reference(output, run_reference(job_path))


def test_recover_continues_from_stores_that_are_ahead_of_all_metadata(tmp_path):
    job_path = write_job_file(tmp_path, steps=8)
    output = tmp_path / "output"
    arguments = ("train", job_path, "--output", output, *NODE_OPTIONS)
    for step in (2, 6):
        with block_commit(output, step), BackgroundCommand(tmp_path / "log", *arguments) as train:
            train.wait_for_step(output, step - 1)
            train.process.send_signal(signal.SIGINT)
            train.wait_for_exit(130)
        shutil.copytree(output / "state/controller0", tmp_path / f"controller-{step}")
    for path in (output / "state/controller0", *output.glob("state/node*/replica")):
        shutil.rmtree(path)
    shutil.copytree(tmp_path / "controller-2", output / "state/controller0")
    error = run_command(*arguments, "--pause-timeout", 0, status=1).stderr
    assert "stores the committed step" in error and f"--directory {output}" in error
    assert len(read_steps(output)) == 5
    assert "continues as" in run_command("recover", "--directory", output, "--accept-loss").stdout
    run_command(*arguments)
    check_equals_reference(output, run_reference(job_path))
