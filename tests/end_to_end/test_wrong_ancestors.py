"""A verdict reaches the jobs that resume from real backups and full-state exports."""

import os
import shutil

from soapstone.client import Client
from tests.end_to_end.test_cluster_commands import start_local
from tests.support.commands import get_refusal, wait_until, write_job_file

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
