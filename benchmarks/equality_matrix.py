"""Trains 600 steps for every node count, strategy and target, and compares with the reference.

Run from the repository root: python -m benchmarks.equality_matrix [--parallel N] [--families ...]
Model families and thread counts rotate through the cases, so that each strategy meets all of them.
"""

import argparse
import itertools
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from soapstone.spec.precision import Precision
from tests.support.equality import Case, check_case, prepare_family
from tests.support.jobs import FAMILY_CONFIGS

NODE_COUNTS = (2, 3, 5, 8)
STRATEGIES = ("data", "fsdp", "pipeline", "tensor", "search")


def list_cases(families: list[str], precision: str) -> list[Case]:
    """Return the matrix of 40 cases."""
    axes = itertools.product(enumerate(NODE_COUNTS), enumerate(STRATEGIES), (False, True))
    return [
        Case(
            families[(row + column + 2 * is_avx2) % len(families)],
            node_count,
            strategy,
            1 + (row + column + is_avx2) % 3,
            is_avx2,
            precision,
        )
        for (row, node_count), (column, strategy), is_avx2 in axes
    ]


def run_case(case: Case, job_path: Path) -> bool:
    """Run one case, print its result, and return whether it equals the reference."""
    output = job_path.parent / str(case)
    start_time = time.monotonic()
    try:
        check_case(case, job_path, output)
    except AssertionError as error:
        print(f"{case}: FAILED {error}", flush=True)
        return False
    print(f"{case}: equal, {time.monotonic() - start_time:.0f} s", flush=True)
    shutil.rmtree(output)
    return True


def main() -> None:
    """Run the matrix, and exit with status 1 if any case fails."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parallel", type=int, default=1, help="cases that run at the same time")
    parser.add_argument("--families", nargs="+", choices=FAMILY_CONFIGS, default=[*FAMILY_CONFIGS])
    parser.add_argument("--precision", choices=list(map(str, Precision)), default="fp32")
    options = parser.parse_args()
    families = options.families
    cases = list_cases(families, options.precision)
    with (
        tempfile.TemporaryDirectory() as directory,
        ThreadPoolExecutor(options.parallel) as executor,
    ):
        paths = executor.map(
            lambda name: prepare_family(Path(directory, name), name, options.precision), families
        )
        job_paths = dict(zip(families, paths, strict=True))
        results = list(executor.map(lambda c: run_case(c, job_paths[c.family]), cases))
    print(f"{sum(results)} of {len(results)} cases equal the reference")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
