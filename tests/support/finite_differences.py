"""A check of the backward passes that needs no second implementation."""

import numpy as np
import pytest

from soapstone.optimizer.adamw import get_mean_loss
from soapstone.optimizer.scale import StepScale
from soapstone.reference import ReferenceTrainer


def check_gradients(job):
    """Compare each parameter's gradient in step 1 with a central difference of the loss."""
    trainer = ReferenceTrainer(job, 1)
    trainer.compute_gradients(1, StepScale())
    gradients = [gradient.copy() for gradient in trainer.gradients]
    weights = [state.weights.copy() for state in trainer.states]
    generator = np.random.default_rng(0)

    def compute_loss(offsets, sign):
        for number, state in enumerate(trainer.states):
            state.weights[:] = weights[number] + sign * offsets.get(number, 0.0)
        totals = trainer.compute_gradients(1, StepScale())
        return get_mean_loss(totals.loss_sum, totals.target_tokens)

    for parameter, chunks in trainer.graph.chunks_by_parameter.items():
        # Random factors expose an error that is orthogonal to the gradient.
        parts = {chunk.number: gradients[chunk.number] for chunk in chunks}
        factor = 0.01 / np.linalg.norm(np.concatenate(list(parts.values())))
        offsets = {n: factor * g * generator.uniform(0, 2, len(g)) for n, g in parts.items()}
        expected = (compute_loss(offsets, 1) - compute_loss(offsets, -1)) / 2
        actual = sum(offsets[number] @ gradient for number, gradient in parts.items())
        assert actual == pytest.approx(expected, rel=0.005, abs=3e-7), parameter.name
