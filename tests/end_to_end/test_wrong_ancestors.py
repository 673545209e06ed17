"""A verdict reaches the jobs that resume from real backups and full-state exports."""

import os
import shutil
from contextlib import ExitStack, contextmanager

from soapstone.client import Client
from tests.support.commands import (
    BackgroundCommand,
    get_refusal,
    run_command,
    wait_until,
    write_job_file,
)
from tests.support.local_clusters import start_local

# Every node is wrong in step 3, until this file is deleted.
DEFECTIVE_NODES = """
from pathlib import Path

from soapstone.failpoints import set_failpoint

is_wrong = False


def begin_step(step, **_):
    global is_wrong
    is_wrong = step == 3 and Path(__file__).exists()


def corrupt_results(arrays, **_):
    for array in arrays if is_wrong else ():
        array *= 1.001


set_failpoint("engine.before_passes", begin_step)
set_failpoint("pass.computed", corrupt_results)
"""
# `train` and `reference` log no step until this file is deleted.
DELAYED_STEP_LOG = """
import time
from pathlib import Path

from soapstone.outputs.step_log import StepLog

append_rows = StepLog.append_rows


def append_delayed_rows(self, rows):
    print("delaying the log", flush=True)
    while Path(__file__).exists():
        time.sleep(0.05)
    return append_rows(self, rows)


StepLog.append_rows = append_delayed_rows
"""


def test_children_of_a_moved_backup_and_of_an_export_fail(tmp_path, monkeypatch):
    job_path = write_job_file(tmp_path, resources={"max_nodes": 1})
    (tmp_path / "sitecustomize.py").write_text(DEFECTIVE_NODES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with start_local(tmp_path / "cluster") as session:
        environment = session.environment
        client = Client(environment["SOAPSTONE_ADDRESS"], environment["SOAPSTONE_TOKEN"], 600)
        backup_setting = f"checkpoint.backup_url={tmp_path}/backups"
        parent_id = session.run("submit", job_path, "--set", backup_setting, "--wait").strip()
        (tmp_path / "sitecustomize.py").unlink()
        wait_until(lambda: client.get_status(parent_id).pending_backup_step is None)
        # The copy's path names no job.
        shutil.copytree(tmp_path / "backups" / parent_id / "step-4", tmp_path / "backup")
        session.run("export", parent_id, "--full-state", "--output", tmp_path / "export")
        submissions = [
            ("submit", job_path, "--set", "steps=6", "--resume-from", tmp_path / name)
            for name in ("backup", "export")
        ]
        child_ids = [session.run(*arguments, "--wait").strip() for arguments in submissions]
        train = ("train", job_path, "--set", "steps=6", "--nodes", 1, "--output", tmp_path / "run")
        train += ("--resume-from", parent_id, "--step", 4)
        session.run(*train)

        session.run("verify", parent_id, status=1)
        assert "first wrong step is step 3" in get_refusal(*train, environment=environment)
        assert client.get_status(parent_id).wrong_step == 3
        for child_id, arguments in zip(child_ids, submissions, strict=True):
            export = ("export", child_id, "--output", tmp_path / "model")
            assert "needs an explicit --step" in get_refusal(*export, environment=environment)
            assert client.get_status(child_id).state == "failed"
            assert "first wrong step is step 3" in get_refusal(*arguments, environment=environment)


@contextmanager
def start_delayed_commands(tmp_path, commands, environment):
    """Run `commands` up to their first step. After the block, each must refuse to export."""
    hook_path = tmp_path / "delay" / "sitecustomize.py"
    hook_path.parent.mkdir()
    hook_path.write_text(DELAYED_STEP_LOG)
    environment = environment | {"PYTHONPATH": f"{hook_path.parent}:{os.environ['PYTHONPATH']}"}
    with ExitStack() as stack:
        processes = {}
        for index, arguments in enumerate(commands):
            output = tmp_path / f"delayed{index}"
            process = BackgroundCommand(
                output.with_suffix(".log"), *arguments, "--output", output, environment=environment
            )
            processes[output] = stack.enter_context(process)
            process.wait_until(lambda process=process: "delaying the log" in process.read_log())
        yield
        hook_path.unlink()
        for output, process in processes.items():
            process.wait_for_exit(2)
            assert "first wrong step is step 3" in process.read_log()
            assert not (output / "model").exists()


def test_train_and_reference_get_the_verdict_on_a_deleted_job(tmp_path, monkeypatch):
    job_path = write_job_file(tmp_path, resources={"max_nodes": 1})
    (tmp_path / "sitecustomize.py").write_text(DEFECTIVE_NODES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    model_job_path = tmp_path / "from_model.toml"
    model_job_path.write_text(
        job_path.read_text().replace('config = "config.json"', 'init_from = "model"')
    )
    reference = ("reference", "--set", "steps=6", "--threads", 1)
    train = ("train", "--set", "steps=6", "--nodes", 1)
    from_backup = (job_path, "--resume-from", tmp_path / "backup")
    with start_local(tmp_path / "cluster") as session:
        environment = session.environment
        parent_id = session.run("submit", job_path, "--wait").strip()
        (tmp_path / "sitecustomize.py").unlink()
        session.run("export", parent_id, "--full-state", "--output", tmp_path / "backup")
        session.run("export", parent_id, "--output", tmp_path / "model")
        commands = [
            (*train, job_path, "--resume-from", parent_id),
            (*train, model_job_path),
            (*reference, *from_backup),
        ]
        with start_delayed_commands(tmp_path, commands, environment):
            session.run("verify", parent_id, status=1)
            session.run("export", parent_id, "--step", 2, "--output", tmp_path / "verified")
            session.run("delete", parent_id)

        new_output = ("--output", tmp_path / "new")
        for arguments in (
            (*commands[0], "--output", tmp_path / "delayed0"),
            (*commands[1], "--output", tmp_path / "delayed1"),
            (*train, *from_backup, *new_output),
            (
                *train,
                job_path,
                "--resume-from",
                tmp_path / "delayed0",
                "--set",
                "steps=8",
                *new_output,
            ),
            (*reference, model_job_path, *new_output),
        ):
            assert "first wrong step is step 3" in get_refusal(*arguments, environment=environment)
        assert not (tmp_path / "new").exists()
        session.run(
            *train, model_job_path, "--set", f"model.init_from={tmp_path}/verified", *new_output
        )


def test_train_gets_a_later_verdict_of_its_source_directory(tmp_path, monkeypatch):
    train = ("train", write_job_file(tmp_path), "--nodes", 1)
    (tmp_path / "sitecustomize.py").write_text(DEFECTIVE_NODES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    run_command(*train, "--output", tmp_path / "source")
    (tmp_path / "sitecustomize.py").unlink()
    train += ("--set", "steps=6")
    with start_delayed_commands(tmp_path, [(*train, "--resume-from", tmp_path / "source")], {}):
        run_command("verify", tmp_path / "source", status=1)
    assert "first wrong step is step 3" in get_refusal(*train, "--output", tmp_path / "delayed0")
    export = ("export", tmp_path / "delayed0", "--output", tmp_path / "model")
    assert "needs an explicit --step" in get_refusal(*export)
    assert "first wrong step is step 3" in run_command(*export, "--step", 6).stderr
