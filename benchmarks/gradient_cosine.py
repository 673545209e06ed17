"""Compares a pretrained model's gradient in bfloat16 and int8 with float32's, batch by batch.

Run from the repository root: python -m benchmarks.gradient_cosine MODEL_DIRECTORY TEXT_FILE...
The gradients are those of step 1 of the reference, which every plan equals.
"""

import argparse
import os
import statistics
import tempfile
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from tokenizers import Tokenizer

from soapstone.jobs.resolve import resolve_job
from soapstone.optimizer.scale import StepScale
from soapstone.reference import ReferenceTrainer
from soapstone.spec.job import Job
from soapstone.spec.precision import Precision

_JOB_FILE = """
steps = 1
[model]
init_from = "{model}"
[data]
paths = ["tokens.bin"]
dtype = "uint32"
sequence_length = 512
[training]
global_batch_size = 8
"""


def create_job(directory: Path, model: Path, texts: Sequence[Path]) -> Job:
    """Return a job of one step of 8 x 512 tokens of `texts`, whose files are in `directory`."""
    tokenizer = Tokenizer.from_file(str(model / "tokenizer.json"))
    tokens = [tokenizer.encode(path.read_text(errors="replace")).ids for path in texts]
    np.concatenate(tokens).astype(np.uint32).tofile(directory / "tokens.bin")
    (directory / "job.toml").write_text(_JOB_FILE.format(model=model.absolute()))
    return resolve_job(directory / "job.toml", reads_tokenizer=False)


def compute_gradient(job: Job) -> list[np.ndarray]:
    """Return the mean gradient of each parameter in the first step of `job`."""
    trainer = ReferenceTrainer(job, len(os.sched_getaffinity(0)))
    trainer.compute_gradients(1, StepScale())
    return [
        np.concatenate([trainer.gradients[chunk.number] for chunk in chunks])
        for chunks in trainer.graph.chunks_by_parameter.values()
    ]


def compare_gradients(actual: list[np.ndarray], expected: list[np.ndarray]) -> tuple[float, float]:
    """Return the cosine of two gradients, and the relative error of the median parameter."""
    products, actual_squares, expected_squares = (
        np.array([np.sum(x * y, dtype=np.float64) for x, y in zip(*pair, strict=True)])
        for pair in ((actual, expected), (actual, actual), (expected, expected))
    )
    cosine = products.sum() / np.sqrt(actual_squares.sum() * expected_squares.sum())
    squared_errors = (actual_squares - 2 * products + expected_squares) / expected_squares
    return float(cosine), float(np.sqrt(np.median(squared_errors)))


def main() -> None:
    """Print each batch's cosine and median error, and the median cosine of each precision."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("texts", type=Path, nargs="+")
    parser.add_argument("--batches", type=int, default=9)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--precisions", type=Precision, nargs="+", default=[Precision.INT8])
    options = parser.parse_args()
    cosines: dict[Precision, list[float]] = {precision: [] for precision in options.precisions}
    with tempfile.TemporaryDirectory() as directory:
        job = create_job(Path(directory), options.model, options.texts)
        for seed in range(options.first_seed, options.first_seed + options.batches):
            expected = compute_gradient(replace(job, seed=seed))
            for precision, values in cosines.items():
                actual = compute_gradient(replace(job, seed=seed, precision=precision))
                cosine, error = compare_gradients(actual, expected)
                values.append(cosine)
                print(
                    f"seed {seed}, {precision}: cosine {cosine:.4f}, median error {error:.1%}",
                    flush=True,
                )
    for precision, values in cosines.items():
        print(
            f"{precision}: median cosine {statistics.median(values):.4f}, lowest {min(values):.4f}"
        )


if __name__ == "__main__":
    main()
