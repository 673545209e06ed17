"""Time the detection of a core that flips one bit in one result of 20, in seeded trials.

    taskset -c 0-1 python -m benchmarks.faulty_core benchmarks/models/llama_1b.json --layers 3

One node trains on all allowed CPUs, of which the last is faulty. A result is all that one pass
writes, or one repeated slice of a pass. With `--result-elements`, it is that many of the float32
values that the faulty core writes, so that short slices are corrupted less often than whole passes.
A trial lasts until a MiscomputationError names the core, and includes the diagnosis.
"""

import argparse
import itertools
import os
import random
import tempfile
import time
from pathlib import Path
from statistics import median

import numpy as np

from benchmarks.step import add_model_arguments, create_engine, create_job, start_pool
from soapstone.failpoints import set_failpoint
from soapstone.runtime.integrity.recomputation import RecomputationCheck
from soapstone.spec.errors import CorruptionError, MiscomputationError
from tests.support.bit_flips import flip_random_bit

TARGET_SECONDS = 30.0
FAULT_PROBABILITY = 1 / 20


class Trials:
    """Corrupts results, and starts the next trial instead of failing the step at a detection."""

    def __init__(self, check: RecomputationCheck, options: argparse.Namespace) -> None:
        self.seconds: list[float] = []
        self.unconfirmed_count = 0
        self.false_positive_count = 0
        self._check = check
        self._options = options
        self._cpu_ids = sorted(os.sched_getaffinity(0))
        self._start_trial()
        extend_launches = check.extend_launches
        check.extend_launches = lambda *arguments: [
            self._catch_detection(launch) for launch in extend_launches(*arguments)
        ]
        set_failpoint("pass.computed", self._corrupt_results)

    def _start_trial(self) -> None:
        seed = len(self.seconds)
        self._check.generator.seed(f"check {seed}")
        self._generator = random.Random(seed)
        self._count_generator = np.random.default_rng(seed)
        self._start_time = time.perf_counter()

    def _finish_trial(self) -> None:
        self.seconds.append(time.perf_counter() - self._start_time)
        self._start_trial()

    def _corrupt_results(self, arrays, kind, cpu_ids, is_repetition, **_) -> None:
        if not is_repetition and time.perf_counter() - self._start_time > TARGET_SECONDS:
            self._finish_trial()
        if not arrays or self._cpu_ids[-1] not in cpu_ids or self._options.kind not in (None, kind):
            return
        if size := self._options.result_elements:
            result_count = sum(array.size for array in arrays) / len(cpu_ids) / size
            flip_count = self._count_generator.poisson(FAULT_PROBABILITY * result_count)
        else:
            flip_count = self._generator.random() < FAULT_PROBABILITY
        for _ in range(flip_count):
            flip_random_bit(arrays, self._generator, bit=0)

    def _catch_detection(self, launch):
        if getattr(launch, "__name__", None) != "verify_slices":
            return launch

        def verify_slices() -> int:
            try:
                launch()
            except CorruptionError:
                self.unconfirmed_count += 1
            except MiscomputationError as error:
                named_ids = [cpu_id for cpu_id in self._cpu_ids if f"core {cpu_id} " in str(error)]
                self.false_positive_count += named_ids != self._cpu_ids[-1:]
                self._finish_trial()
            return 0

        return verify_slices


def main() -> None:
    """Run the trials and print their summary."""
    parser = argparse.ArgumentParser(description=__doc__)
    add_model_arguments(parser)
    parser.add_argument("--trials", type=int, default=100)
    parser.add_argument("--kind", choices=("matmul", "attention", "rowwise"), help="default: all")
    parser.add_argument("--result-elements", type=int)
    parser.set_defaults(steps=10**6, tokens=512, micro_batches=8)
    options = parser.parse_args()
    start_pool()
    with tempfile.TemporaryDirectory() as directory:
        engine = create_engine(create_job(options, Path(directory) / "tokens.bin"), options)
        trials = Trials(engine.recomputation_check, options)
        start_time = time.perf_counter()
        clean_count = 0
        for step in itertools.count(1):
            engine.run_step(step)
            clean_count += engine.work.recomputation_count
            if len(trials.seconds) >= options.trials:
                break
        engine.close()
    seconds = trials.seconds[: options.trials]
    print(
        f"found within {TARGET_SECONDS:g} s in {sum(s <= TARGET_SECONDS for s in seconds)} of",
        f"{len(seconds)} trials; median {median(seconds):.1f} s, longest {max(seconds):.1f} s;",
        f"{trials.unconfirmed_count} unconfirmed mismatches;",
        f"{trials.false_positive_count} named another core;",
        f"{clean_count / (time.perf_counter() - start_time):.1f} clean slices a second",
    )


if __name__ == "__main__":
    main()
