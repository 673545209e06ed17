"""The query and key gradients of a deep int8 model, while its tokens have nearly equal values."""

import numpy as np
from msgspec.structs import replace

from soapstone.reference import ReferenceTrainer
from soapstone.spec.precision import Precision
from tests.support.gradient_errors import resolve_deep_job


def test_a_deep_model_has_accurate_int8_gradients_while_it_learns_token_frequencies(tmp_path):
    job = resolve_deep_job(tmp_path, "int8")
    trainer = ReferenceTrainer(job, 1)
    for step in range(1, 12):
        trainer.run_step(step)
    exact = ReferenceTrainer(replace(job, precision=Precision.FLOAT32), 1, trainer.states)
    exact.run_step(12)
    trainer.run_step(12)
    for chunk, actual, expected in zip(
        trainer.graph.chunks, trainer.gradients, exact.gradients, strict=True
    ):
        error = np.linalg.norm(actual - expected) / np.linalg.norm(expected)
        assert error < 0.5, chunk.parameter.name
