"""Jobs and checks for tests of the fixed-point gradient scale."""

from collections import Counter

import numpy as np
import pytest
import torch
import transformers

from soapstone.jobs.resolve import resolve_job
from soapstone.reference import ReferenceTrainer
from tests.support import transformers_peer as peer
from tests.support.commands import write_job_file
from tests.support.large_gradients import PAD_TOKEN_ID, write_padded_tokens

PLANS = [(name, 0) for name in ("data", "fsdp", "pipeline", "tensor")]


class CountingTrainer(ReferenceTrainer):
    """Counts the computations of each step."""

    def __init__(self, job):
        super().__init__(job, 1)
        self.counts = Counter()

    def compute_gradients(self, step, scale):
        self.counts[step] += 1
        return super().compute_gradients(step, scale)


def list_exponents(results):
    return [metrics.gradient_exponent for metrics, _ in results]


def check_first_gradient(job, directory, dtype=torch.float32):
    """Compare the first step's loss and gradient with PyTorch's, and return its metrics."""
    trainer = ReferenceTrainer(job, 1)
    weights = [state.weights for state in trainer.states]
    peer.export_tensors(job, trainer.graph, weights, directory / "initial")
    model = transformers.AutoModelForCausalLM.from_pretrained(directory / "initial", dtype=dtype)
    loss = peer.compute_peer_loss(model, peer.read_step_samples(job, 1))
    loss.backward()
    metrics, _ = trainer.run_step(1)
    actual = peer.export_tensors(job, trainer.graph, trainer.gradients, directory / "gradients")
    expected = {name: parameter.grad for name, parameter in model.named_parameters()}
    assert peer.compute_relative_error(actual, expected) < 1e-4
    assert metrics.loss == pytest.approx(loss.item(), rel=1e-5)
    norm = torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0, error_if_nonfinite=True)
    assert metrics.gradient_norm == pytest.approx(norm.item(), rel=1e-4)
    return metrics


def resolve_job_with_tiny_row(directory, deviation, config, *overrides, token_ids=None):
    """Return a job whose samples start with a token whose embedding has `deviation`.

    With `token_ids`, the corpus repeats those.
    """
    path = write_job_file(directory, config=config)
    write_padded_tokens(directory / "tokens.bin", range(240))
    if token_ids:
        np.resize(token_ids, 8000).astype("uint16").tofile(directory / "tokens.bin")
    model = peer.create_peer_model(directory / "base", resolve_job(path).model.config)
    model.get_input_embeddings().weight.data[PAD_TOKEN_ID].normal_(0, deviation)
    model.save_pretrained(directory / "base")
    return resolve_job(path, ["model.config=", "model.init_from=base", *overrides]), model
