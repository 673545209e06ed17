"""Each layer's norms equal NumPy's, and reach TensorBoard. The tests of plans compare them too."""

import numpy as np
import pytest
from msgspec.structs import replace
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.step_log import StepLog
from soapstone.reference import ReferenceTrainer
from tests.support.history import generate_row
from tests.support.jobs import build_tiny_job

LAYERS = ["embedding", "layers.0", "layers.1", "layers.2", "final_norm", "head"]


@pytest.mark.parametrize("family", ["llama", "qwen3_moe"])
def test_layer_norms_equal_numpy(tmp_path, family):
    job = build_tiny_job(tmp_path, family)
    trainer = ReferenceTrainer(job, thread_count=1)
    weights = [state.weights.copy() for state in trainer.states]
    metrics, _ = trainer.run_step(1)
    assert [norms.layer for norms in metrics.layer_norms] == LAYERS
    with OutputDirectory(tmp_path / "output") as directory, StepLog(directory, job) as log:
        log.append_rows([replace(generate_row(1), metrics=metrics, step_seconds=2.0)])
    events = EventAccumulator(str(directory.events_path)).Reload()
    assert events.Scalars("tokens_per_second")[0].value == 8 * 32 / 2
    for layer in LAYERS:
        numbers = [c.number for c in trainer.graph.chunks if c.parameter.name.startswith(layer)]
        for tag, arrays in {"gradient_norms": trainer.gradients, "weight_norms": weights}.items():
            expected = np.linalg.norm(np.concatenate([arrays[n] for n in numbers]).astype(float))
            assert events.Scalars(f"{tag}/{layer}")[0].value == pytest.approx(expected, rel=1e-4)
