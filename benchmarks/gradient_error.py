"""Compares a job's gradients in bfloat16 and int8 with those in float32, on its initial weights.

Run from the repository root: python -m benchmarks.gradient_error job.toml [--batches 3]
Use a job with `init_from`: trained weights have the outliers that make quantization hard. Without
`--warmup-steps`, there is no second moment, so int8 rounds the gradients as it does in step 1.
"""

import argparse
import os
from pathlib import Path
from statistics import median

import numpy as np
from msgspec.structs import replace

from soapstone.jobs.resolve import resolve_job
from soapstone.optimizer.adamw import get_mean_loss
from soapstone.optimizer.scale import StepScale
from soapstone.reference import ReferenceTrainer
from soapstone.spec.precision import Precision


def compute_gradients(trainer: ReferenceTrainer, step: int) -> tuple[float, list[np.ndarray]]:
    """Return the loss of `step`, and the gradient of each parameter."""
    totals = trainer.compute_gradients(step, StepScale())
    gradients = [
        np.concatenate([trainer.gradients[chunk.number] for chunk in chunks])
        for chunks in trainer.graph.chunks_by_parameter.values()
    ]
    return get_mean_loss(totals.loss_sum, totals.target_tokens), gradients


def describe_error(actual: list[np.ndarray], expected: list[np.ndarray]) -> str:
    """Return the cosine of the whole gradients, and the relative errors of their parameters."""

    def sum_products(left: list[np.ndarray], right: list[np.ndarray]) -> float:
        return sum(float(np.sum(a * b, dtype=np.float64)) for a, b in zip(left, right, strict=True))

    squares = sum_products(actual, actual) * sum_products(expected, expected)
    cosine = sum_products(actual, expected) / squares**0.5
    errors = [
        np.linalg.norm(a - b) / np.linalg.norm(b) for a, b in zip(actual, expected, strict=True)
    ]
    return f"cosine {cosine:.4f}  median error {median(errors):.1%}  largest {max(errors):.1%}"


def main() -> None:
    """Print one line for each batch and precision."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", type=Path)
    parser.add_argument("--batches", type=int, default=3)
    parser.add_argument("--warmup-steps", type=int, default=0, help="float32 steps before")
    parser.add_argument("--precisions", type=Precision, nargs="+", default=list(Precision)[1:])
    options = parser.parse_args()
    job = replace(resolve_job(options.job), precision=Precision.FLOAT32)
    thread_count = len(os.sched_getaffinity(0))
    exact = ReferenceTrainer(job, thread_count)
    for step in range(1, options.warmup_steps + 1):
        exact.run_step(step)
    steps = range(options.warmup_steps + 1, options.warmup_steps + 1 + options.batches)
    expected = [compute_gradients(exact, step) for step in steps]
    states = exact.states
    del exact
    for precision in options.precisions:
        trainer = ReferenceTrainer(replace(job, precision=precision), thread_count, states)
        for step, (expected_loss, expected_gradients) in zip(steps, expected, strict=True):
            loss, gradients = compute_gradients(trainer, step)
            change = loss / expected_loss - 1
            error = describe_error(gradients, expected_gradients)
            print(f"{precision}  step {step}  loss {change:+.3%}  {error}", flush=True)
        del trainer


if __name__ == "__main__":
    main()
