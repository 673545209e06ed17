"""With default settings, a loss spike is reported, and the documented commands roll it back."""

import json
import re

import numpy as np
import pytest
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from tests.end_to_end.test_cluster_commands import start_local
from tests.support.commands import get_refusal, read_steps, run_command
from tests.support.recipes import write_recipe

pytestmark = pytest.mark.process


def test_a_spike_is_rolled_back_and_the_result_evaluated(tmp_path):
    (np.arange(9000) % 7 + 1).astype("uint16").tofile(tmp_path / "clean.bin")
    sources = {
        "clean": {"paths": ["clean.bin"], "weight": 200, "validation_paths": ["web-0.bin"]},
        "corrupt": {"paths": ["books.bin"]},
    }
    job_path = write_recipe(tmp_path, sources, steps=110, training={"global_batch_size": 2})
    output = tmp_path / "output"
    with start_local(tmp_path / "cluster") as session:
        job_id = session.run("submit", job_path, "--wait").strip()
        pattern = r"loss spike at step (\d+): .* (--resume-from \S+ --step \d+)"
        ((step, resume),) = re.findall(pattern, session.run("logs", job_id))
        assert resume in session.run("status")
        assert "books.bin" in session.run("samples", job_id, "--step", step)
        override = f"training.skip_steps=[{step}]"
        arguments = (*resume.split(), "--set", override, "--wait", "--output", output)
        child_id = session.run("submit", job_path, *arguments).strip()
        expected = read_steps(output)[-1]["validation_loss"]
        status = session.run("status", child_id)
        assert "spike" not in status
        assert all(text in status for text in (job_id, override, f"{expected:.4f}"))
        events = EventAccumulator(str(output / "tensorboard")).Reload()
        assert [event.step for event in events.Scalars("learning_rate")] == list(range(1, 111))

        paths = [str(tmp_path / name) for name in ("web-0.bin", "web-1.bin")]
        data = ("--data", *paths, "--json")
        result = json.loads(session.run("eval", child_id, *data))
        assert result["paths"][paths[0]]["loss"] == expected != result["loss"]
        model = ("eval", output / "model", *data, "--dtype", "uint16", "--sequence-length", 32)
        for text in (session.run(*model), run_command(*model).stdout):
            assert json.loads(text)["loss"] == pytest.approx(result["loss"], rel=1e-6)
        assert "not a job id" in get_refusal(*model, "--step", 1)
        assert len(json.loads(session.run("status", "--json"))) == 2
