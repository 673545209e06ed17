"""A backup that several nodes write survives the loss of its leader, and a job resumes from it."""

from contextlib import suppress

import psutil

from soapstone.node import backup_process
from tests.support.commands import kill_member, read_json, wait_until, write_job_file
from tests.support.local_clusters import start_local

# The embedding and the head each fill a file.
CONFIG = {"vocab_size": 40_000, "hidden_size": 216, "num_hidden_layers": 1}


def has_writer(node):
    with suppress(psutil.NoSuchProcess):
        children = psutil.Process(node["pid"]).children()
        return any(backup_process.__name__ in child.cmdline() for child in children)


def test_a_backup_is_completed_after_its_leader_is_lost(tmp_path):
    settings = {"steps": 1, "training": {"global_batch_size": 2, "feature_block": 128}}
    job_path = write_job_file(tmp_path, config=CONFIG, **settings)
    with start_local(tmp_path / "cluster") as session:
        nodes = read_json(tmp_path / "cluster/cluster.json")["nodes"]
        job_id = session.run("submit", job_path, "--strategy", "data", "--wait").strip()
        session.run("update", job_id, "--set", f"checkpoint.backup_url={tmp_path}/backups")
        wait_until(lambda: has_writer(nodes[0]) and any(map(has_writer, nodes[1:])))
        kill_member(nodes[0])
        wait_until(lambda: session.get_report("status", job_id)["pending_backup_step"] is None)
        (backup,) = (tmp_path / "backups" / job_id).iterdir()
        assert len(list(backup.glob("*.safetensors"))) > 1
        digest = session.get_report("status", job_id)["latest"]["digest"]
        assert read_json(backup / "state.json")["digest"] == digest
        session.run("submit", job_path, "--resume-from", backup, "--set", "steps=2", "--wait")
