"""The gradient exponent and the skipped steps survive every way to continue a job."""

from tests.support.commands import (
    check_equals_reference,
    get_refusal,
    read_json,
    read_results,
    read_steps,
    run_command,
    run_reference,
)
from tests.support.large_gradients import NON_FINITE_CONFIG, SPIKE_CONFIG, write_padded_job
from tests.support.local_clusters import start_local

NODE_OPTIONS = ("--nodes", 2, "--cores-per-node", 1)
SMALL_SPIKE_CONFIG = SPIKE_CONFIG | {"rms_norm_eps": 1e-10}


def test_exports_and_backups_keep_the_exponent(tmp_path):
    path = write_padded_job(tmp_path, SMALL_SPIKE_CONFIG, keep_every=2, backup_url="backups")
    reference = run_reference(path)
    # Step 3 does not overflow, so it has other bits if it starts at exponent 0.
    assert [row.get("gradient_exponent", 0) for row in read_steps(reference)] == [0, 8, 8, 0]
    run_command("train", path, "--output", tmp_path / "first", *NODE_OPTIONS)
    check_equals_reference(tmp_path / "first", reference)

    (backup,) = tmp_path.glob("backups/*/step-2")
    assert read_json(backup / "state.json")["gradient_exponent"] == 8
    origin = ("--resume-from", tmp_path / "first", "--step", 2)
    run_command("train", path, "--output", tmp_path / "second", *origin, *NODE_OPTIONS)
    assert read_results(tmp_path / "second") == read_results(reference)[2:]


def test_a_run_from_a_stored_step_keeps_the_exponent(tmp_path):
    path = write_padded_job(tmp_path, SMALL_SPIKE_CONFIG, keep_every=2)
    with start_local(tmp_path / "cluster") as session:
        job_id = session.run("submit", path, "--wait").strip()
        origin = ("--resume-from", job_id, "--step", 2)
        session.run("submit", path, *origin, "--wait", "--output", tmp_path / "second")
        session.run("verify", job_id, "--from-step", 3)
        skip = ("--set", "training.skip_steps=[3]")
        session.run("update", job_id, *skip, status=2)
        session.run(
            "submit", path, *origin, *skip, "--wait", "--output", tmp_path / "second", status=2
        )
    assert read_results(tmp_path / "second") == read_results(run_reference(path))[2:]


def test_a_failed_train_continues_with_its_step_skipped(tmp_path):
    path = write_padded_job(tmp_path, NON_FINITE_CONFIG)
    output = tmp_path / "output"
    train = ("train", path, "--output", output, *NODE_OPTIONS)
    skip = ("--set", "training.skip_steps=[2]")
    assert skip[1] in run_command(*train, status=1).stderr
    assert len(read_steps(output)) == 1

    assert "step 2/4  skipped" in run_command(*train, *skip).stdout
    assert read_steps(output)[1]["loss"] is None
    check_equals_reference(output, run_reference(path, *skip))
    assert "must keep 2" in get_refusal(*train)


def test_a_submission_can_be_repeated_after_an_update_of_skip_steps(tmp_path):
    path = write_padded_job(tmp_path, NON_FINITE_CONFIG)
    output = tmp_path / "output"
    submit = ("submit", path, "--wait", "--output", output, "--idempotency-key", "key")
    skip = ("--set", "training.skip_steps=[2]")
    with start_local(tmp_path / "cluster") as session:
        job_id = session.run(*submit, status=1).strip()
        submitted_job = (output / "job.json").read_bytes()
        session.run("update", job_id, *skip)
        session.run("logs", job_id, "--follow", "--output", output)
        session.run(*submit)
        assert read_json(output / "job.json")["skip_steps"] == [2]
        # A command that was following the job during the update leaves the earlier job.json.
        (output / "job.json").write_bytes(submitted_job)
        session.run("logs", job_id, "--output", output)
    assert read_results(output) == read_results(run_reference(path, *skip))
