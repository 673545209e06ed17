"""Compares each matrix's gradient with PyTorch's, over families and cases that are hard to round.

Run from the repository root: python -m benchmarks.gradient_cases [--families llama] [--cases ...]
Each line has the worst step's median and largest relative error, and the computations of a step.
`--job` measures a job file instead, such as one that fine-tunes a published model. PyTorch then
runs in float64.
"""

import argparse
import tempfile
from itertools import product
from pathlib import Path
from statistics import median
from unittest import mock

import torch

from soapstone.jobs.resolve import resolve_job
from soapstone.reference import ReferenceTrainer
from soapstone.spec.errors import SoapstoneError
from soapstone.spec.job import Job
from tests.support.gradient_errors import (
    CASES,
    convert_to_stored,
    has_case,
    measure_errors,
    resolve_case,
)
from tests.support.jobs import FAMILY_CONFIGS


def describe_errors(job: Job, directory: Path, options: argparse.Namespace) -> str:
    """Train `job`, and return its line."""
    if options.stored:
        job = convert_to_stored(job)
    dtype = torch.float64 if options.job else torch.float32
    compute = ReferenceTrainer.compute_gradients
    with mock.patch.object(ReferenceTrainer, compute.__name__, autospec=True) as counter:
        counter.side_effect = compute
        steps = list(measure_errors(job, directory, options.threads, dtype))
    error, name = max((error, name) for errors in steps for name, error in errors.items())
    worst_median = max(median(errors.values()) for errors in steps)
    counts = [sum(call.args[1] == n + 1 for call in counter.mock_calls) for n in range(len(steps))]
    return f"median {worst_median:.1%}  largest {error:.1%} ({name})  computations {counts}"


def main() -> None:
    """Print one line for each family, case and precision."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--families", nargs="+", default=list(FAMILY_CONFIGS))
    parser.add_argument("--cases", nargs="+", default=CASES, choices=CASES)
    parser.add_argument("--precisions", nargs="+", default=["bf16", "int8"])
    parser.add_argument("--layers", type=int, default=16)
    parser.add_argument("--steps", type=int, default=4)
    parser.add_argument("--stored", action="store_true", help="use gradient version 2")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--job", type=Path)
    options = parser.parse_args()
    cases = [pair for pair in product(options.families, options.cases) if has_case(*pair)]
    for case, precision in product([(options.job,)] if options.job else cases, options.precisions):
        with tempfile.TemporaryDirectory() as name:
            directory = Path(name)
            try:
                if options.job:
                    settings = [f"training.precision={precision}", f"steps={options.steps}"]
                    job = resolve_job(options.job, settings, reads_tokenizer=False)
                else:
                    job = resolve_case(directory, *case, precision, options.layers, options.steps)
                line = describe_errors(job, directory, options)
            except SoapstoneError as error:
                line = f"stopped: {error}"
        print(*case, precision, line, flush=True)


if __name__ == "__main__":
    main()
