"""Measures the rounding of an int8 job's gradients: its error, its bits and its headroom.

    python -m benchmarks.narrow_gradients gradients JOB_FILE --steps 1 2 10 20
    python -m benchmarks.narrow_gradients training JOB_FILE --seeds 0 1 2

Both compare the job with the same job at units that are 256 times finer, so the products are equal.
"""

import argparse
import os
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from soapstone import reference
from soapstone.jobs.resolve import resolve_job
from soapstone.kernels.constants import get_max_packed_bytes
from soapstone.kernels.integers import pack_integers
from soapstone.optimizer import grid
from soapstone.optimizer.adamw import get_bias_correction
from soapstone.optimizer.mean_gradient import convert_gradients
from soapstone.optimizer.scale import StepScale
from soapstone.storage.packed_gradient import count_link_bytes

FINE_FACTOR = 1 / 256


def scale_units(factor):
    """Return a context in which all units are `factor` times as large."""
    constants = {name: getattr(grid, name) * factor for name in ("RESOLUTION", "INITIAL_UNIT")}
    return patch.multiple(grid, **constants)


@contextmanager
def measure_sums():
    """Yield the packed bytes and the largest magnitude of each chunk's complete integer sums."""
    measurements = {}

    def convert_measured(chunks, *arguments):
        chunks = list(chunks)
        for chunk, accumulator, *_ in chunks:
            buffer = np.empty(get_max_packed_bytes(1, len(accumulator)), np.uint8)
            byte_count = pack_integers(buffer, accumulator[None].copy())
            measurements[chunk.number] = byte_count, int(abs(accumulator).max())
        return convert_gradients(chunks, *arguments)

    with patch.object(reference, "convert_gradients", convert_measured):
        yield measurements


def report_step(job, trainer, step):
    """Train `step`, and print its figures for each gradient format."""
    with scale_units(FINE_FACTOR if step > 1 else 1 / 16):  # Finer initial units would overflow.
        assert not trainer.compute_gradients(step, StepScale()).has_overflow
    expected = [gradient.copy() for gradient in trainer.gradients]
    with measure_sums() as sums:
        metrics, _ = trainer.run_step(step)
    groups = defaultdict(list)
    for chunk in trainer.graph.chunks:
        groups[chunk.parameter.gradient_format].append(chunk)
    print(f"step {step}: norm {metrics.gradient_norm:.2f}, exponent {metrics.gradient_exponent}")
    for gradient_format, chunks in groups.items():
        if gradient_format.is_dithered:
            print(
                f"  {gradient_format.name}: {describe_chunks(trainer, chunks, expected, sums)}; "
                f"{compute_update_error(job, step, trainer, chunks, expected):.1%} in the update"
            )


def compute_update_error(job, step, trainer, chunks, expected):
    """Return the RMS of each element's error over its denominator in AdamW."""
    correction = get_bias_correction(job.optimizer.betas[1], step)
    square_sum = 0.0
    for number, *_ in chunks:
        denominator = (
            np.sqrt(trainer.states[number].second_moment / correction) + job.optimizer.epsilon
        )
        square_sum += float(
            np.square((trainer.gradients[number] - expected[number]) / denominator).sum()
        )
    return np.sqrt(square_sum / sum(chunk.region.element_count for chunk in chunks))


def describe_chunks(trainer, chunks, expected, sums):
    """Return the bits for each element, the largest sum and the errors of `chunks`."""

    def sum_row_squares(get_values):
        rows = (get_values(c.number).reshape(c.region.row_count, -1) for c in chunks)
        return np.concatenate([np.square(row, dtype=np.float64).sum(axis=1) for row in rows])

    bits = 8 / sum(chunk.region.element_count for chunk in chunks)
    wire_bits = bits * sum(sums[chunk.number][0] for chunk in chunks)
    log_bits = bits * sum(count_link_bytes(trainer.gradients[chunk.number]) for chunk in chunks)
    errors = sum_row_squares(lambda number: trainer.gradients[number] - expected[number])
    squares = sum_row_squares(expected.__getitem__)
    median, worst = np.sqrt(np.quantile(errors[squares > 0] / squares[squares > 0], [0.5, 0.99]))
    return (
        f"{wire_bits:.1f} bits as sums, {log_bits:.1f} in the log; largest sum "
        f"2^{np.log2(max(sums[chunk.number][1] for chunk in chunks)):.1f}; error "
        f"{np.sqrt(errors.sum() / squares.sum()):.1%}, median row {median:.1%}, "
        f"99th percentile {worst:.1%}"
    )


def compare_training(job, seeds, factors, thread_count):
    """Print the last validation loss of `job` for each seed and each factor of the units."""
    for seed in seeds:
        for factor in factors:
            trainer = reference.ReferenceTrainer(replace(job, seed=seed), thread_count)
            history = []
            for step in range(1, job.last_step + 1):
                with scale_units(factor if step > 1 else max(factor, 1 / 16)):
                    history.append(trainer.run_step(step)[0])
            scaled_count = sum(metrics.gradient_exponent > 0 for metrics in history)
            print(
                f"seed {seed}, units x {factor:g}: validation loss "
                f"{history[-1].validation_loss:.4f}, {scaled_count} steps overflowed"
            )


def main():
    """Run one of the two measurements."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["gradients", "training"])
    parser.add_argument("job_file", type=Path)
    parser.add_argument("--steps", type=int, nargs="+", default=[1, 2, 10, 20])
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--factors", type=float, nargs="+", default=[1, FINE_FACTOR])
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    job = resolve_job(options.job_file, reads_tokenizer=False)
    if options.mode == "training":
        compare_training(job, options.seeds, options.factors, options.threads)
        return
    trainer = reference.ReferenceTrainer(job, options.threads)
    for step in range(1, max(options.steps) + 1):
        if step in options.steps:
            report_step(job, trainer, step)
        else:
            trainer.run_step(step)


if __name__ == "__main__":
    main()
