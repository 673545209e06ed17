"""`verify`, `rebuild` and `unquarantine` on the directory of `train`."""

import json
import os

from soapstone.cli.connection import open_job
from tests.support.commands import (
    get_refusal,
    read_results,
    run_command,
    run_reference,
    write_job_file,
)

# Step 7 is wrong on every node, because routing can move all micro-batches to either,
# until a check blames the first node in step 10. `node` is an index in the plan, which the
# verifying node has too, so the marker identifies the blamed node by its zygote's process id.
DEFECTIVE_CORE = """
import os
from pathlib import Path

from soapstone.failpoints import set_failpoint
from soapstone.spec.errors import MiscomputationError

marker_path = Path(__file__).with_name("detected")
is_wrong = False


def begin_step(step, node, **_):
    global is_wrong
    if marker_path.exists() and marker_path.read_text() == str(os.getppid()):
        marker_path.with_name("reused").touch()
    is_wrong = step == 7 and not marker_path.exists()
    if (step, node) == (10, 0) and not marker_path.exists():
        marker_path.write_text(str(os.getppid()))
        raise MiscomputationError("core 0 gave two results")


def corrupt_results(arrays, **_):
    for array in arrays if is_wrong else ():
        array *= 1.001


set_failpoint("engine.before_passes", begin_step)
set_failpoint("pass.computed", corrupt_results)
"""


def read_status(directory):
    return json.loads(run_command("status", directory, "--json").stdout)


def test_verify_names_the_step_that_a_quarantined_node_miscomputed(tmp_path):
    job_path = write_job_file(tmp_path, steps=12, checkpoint={"keep_every": 4})
    output = tmp_path / "output"
    (tmp_path / "sitecustomize.py").write_text(DEFECTIVE_CORE)
    python_path = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    train = ("train", job_path, "--nodes", 2, "--strategy", "data", "--output")
    result = run_command(*train, output, environment={"PYTHONPATH": python_path}, status=1)
    assert "quarantined: core 0 gave two results" in result.stdout
    assert "the first wrong step is step 7" in result.stderr
    assert not (output / "model").exists()
    assert not (tmp_path / "reused").exists(), "the quarantined node computed a step"

    result = run_command("verify", output, "--from-step", 6, "--to-step", 6)
    assert "steps 5 to 6 were recomputed" in result.stdout
    message = run_command("verify", output, status=1).stderr
    assert "the first wrong step is step 7" in message
    assert f"--resume-from {output} --step 6" in message
    status = read_status(output)
    assert (status["state"], status["wrong_step"]) == ("failed", 7)
    assert status["step"] in (8, 9)

    run_command("unquarantine", *status["quarantines"], "--directory", output)
    assert read_status(output)["quarantines"] == {}
    resumed = tmp_path / "resumed"
    assert "needs an explicit --step" in get_refusal(*train, resumed, "--resume-from", output)
    wrong_origin = ("--resume-from", output, "--step", status["step"])
    for command in (train, ("reference", job_path, "--output")):
        assert (
            "are wrong, because" in run_command(*command, resumed, *wrong_origin, status=2).stderr
        )
    run_command(*train, resumed, "--resume-from", output, "--step", 6)
    assert read_results(resumed) == read_results(run_reference(job_path))[6:]


def test_rebuild_restores_the_last_step_of_a_finished_directory(tmp_path):
    output = tmp_path / "output"
    run_command("train", write_job_file(tmp_path, steps=6), "--nodes", 1, "--output", output)
    assert "has lost no chunk" in get_refusal("rebuild", output)
    for segment in output.glob("state/node*/jobs/*/6-*.segment"):
        segment.unlink()
    assert "step 6 is stored again" in run_command("rebuild", output).stdout
    run_command("export", output, "--output", tmp_path / "model")
    weights = [path / "model/model.safetensors" for path in (output, tmp_path)]
    assert weights[0].read_bytes() == weights[1].read_bytes()


def test_the_verification_of_a_killed_command_is_not_continued(tmp_path):
    output = tmp_path / "output"
    run_command("train", write_job_file(tmp_path, steps=6), "--output", output, "--nodes", 2)
    with open_job(str(output), None, None, is_writing=True) as (client, job_id):
        assert client.verify_job(job_id, to_step=2).recomputation.is_active
    assert "steps 1 to 6 were recomputed" in run_command("verify", output).stdout
