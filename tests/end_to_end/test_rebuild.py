"""`soapstone rebuild`, after both copies of chunks of the committed step are permanently lost."""

import json
import shutil

import pytest

from tests.support.commands import (
    read_json,
    read_results,
    run_command,
    run_reference,
    wait_until,
    write_job_file,
)
from tests.support.local_clusters import start_local


@pytest.mark.parametrize("keep_every", [7, 100_000], ids=["from a kept step", "from the start"])
def test_rebuild_recomputes_the_lost_step_and_the_job_continues(tmp_path, keep_every):
    job_path = write_job_file(
        tmp_path,
        steps=1_000_000,
        optimizer={"schedule": "constant"},
        checkpoint={"keep_every": keep_every, "keep_latest": 2},
    )
    directory = tmp_path / "cluster"
    with start_local(directory) as session:
        job_id = session.run("submit", job_path, "--strategy", "data").strip()
        session.wait_for_step(job_id, 20)
        session.run("pause", job_id)
        wait_until(lambda: session.get_report("status", job_id)["copy_count"] == 2)
        session.run("rebuild", job_id, status=2)
        lost_step = session.get_report("status", job_id)["step"]
    for name in ("node0", "node1"):
        segments = list(directory.glob(f"state/**/{name}/jobs/{job_id}/{lost_step}-*.segment"))
        assert segments
        for segment in segments:
            segment.unlink()

    with start_local(directory) as session:
        session.run("resume", job_id)
        expected = f"of step {lost_step} have no reachable valid copy"
        wait_until(lambda: expected in str(session.get_report("status", job_id)["reason"]))
        session.run("rebuild", job_id)
        while (step := session.get_report("status", job_id)["step"]) <= lost_step:
            assert step == lost_step
        session.run("cancel", job_id)
        wait_until(lambda: session.get_report("status", job_id)["copy_count"] == 2)
        session.run("logs", job_id, "--output", tmp_path / "output")
    results = read_results(tmp_path / "output")
    assert len(results) > lost_step
    assert results == read_results(run_reference(job_path, "--set", f"steps={len(results)}"))


def test_rebuild_starts_from_the_newest_backup_that_has_the_committed_digest(tmp_path):
    backups = tmp_path / "backups"
    checkpoint = {"keep_latest": 0, "backup_url": str(backups), "backup_every": 3}
    job_path = write_job_file(tmp_path, steps=14, checkpoint=checkpoint)
    run = tmp_path / "run"
    run_command("train", job_path, "--output", run, "--nodes", 2, "--cores-per-node", 1)
    (directory,) = backups.iterdir()
    for segment in run.glob("state/**/*.segment"):
        segment.unlink()
    assert "from the backup of step 14" in run_command("rebuild", run).stderr
    segments = list(run.glob("state/**/*.segment"))
    assert {segment.name.partition("-")[0] for segment in segments} == {"14"}
    for segment in segments:
        segment.unlink()
    shutil.rmtree(directory / "step-14")
    manifest = read_json(directory / "step-12/state.json")
    (directory / "step-12/state.json").write_text(json.dumps(manifest | {"digest": "0" * 32}))
    weights = bytearray((directory / "step-9/model.safetensors").read_bytes())
    weights[-1] ^= 1
    (directory / "step-9/model.safetensors").write_bytes(weights)

    messages = run_command("rebuild", run).stderr
    assert "step-12 is not usable" in messages and "backed-up step 9 has digest" in messages
    recomputation = json.loads(run_command("status", run, "--json").stdout)["recomputation"]
    assert (recomputation["first_step"], recomputation["matched_step"]) == (7, 14)
    run_command("export", run, "--output", tmp_path / "model")
    expected = (run / "model/model.safetensors").read_bytes()
    assert (tmp_path / "model/model.safetensors").read_bytes() == expected
