"""A batch of noise is reported as a spike, and the documented command rolls it back."""

import numpy as np

from soapstone.data.schedule import SampleSchedule
from soapstone.jobs.resolve import resolve_job
from tests.support.commands import read_steps, run_command, write_job_file


def test_a_spike_is_reported_and_rolled_back(tmp_path):
    settings = {"training": {"global_batch_size": 2}, "optimizer": {"learning_rate": 0.01}}
    job_path = write_job_file(tmp_path, config={"num_hidden_layers": 1}, steps=70, **settings)
    tokens = np.resize(np.arange(1, 6, dtype=np.uint16), 8000)
    tokens.tofile(tmp_path / "tokens.bin")
    for sample in SampleSchedule(resolve_job(job_path)).get_step(60):
        tokens[32 * sample.index + 1 :][:31] = np.arange(20, 51)
    tokens.tofile(tmp_path / "tokens.bin")
    train = ("train", job_path, "--nodes", 2, "--cores-per-node", 1, "--output")
    result = run_command(*train, tmp_path / "first")
    for output in (result.stdout + result.stderr, run_command("status", tmp_path / "first").stdout):
        assert output.count("loss spike 1 at step 60") == 1
        assert "step 59 is kept, but its weights gave that loss. Unless the batch" in output

    rollback = ("--resume-from", tmp_path / "first", "--step", 59)
    result = run_command(
        *train, tmp_path / "second", *rollback, "--set", "training.skip_steps=[60]"
    )
    assert "loss spike" not in result.stdout + result.stderr
    losses = [row["loss"] for row in read_steps(tmp_path / "second")]
    assert losses[0] is None and max(losses[1:]) < read_steps(tmp_path / "first")[59]["loss"] / 10
