"""Time the sample schedule and the checks of token files, and measure the interleaving's error.

python benchmarks/samples.py schedule
python benchmarks/samples.py shares
python benchmarks/samples.py checks --files 10 [--full-hash] [--sparse]
"""

import argparse
import tempfile
import time
import timeit
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from soapstone.data.dataset import freeze_dataset
from soapstone.data.interleaving import build_weighted_interleaving
from soapstone.data.reader import SampleReader
from soapstone.data.schedule import SampleSchedule
from soapstone.spec import job as spec
from soapstone.spec.errors import DataChangedError

BATCH_SIZE = 2048
FILE_BYTES = 200_000_000


def time_schedule(_: argparse.Namespace) -> None:
    """Print the best of 5 times for the samples of step 1 and of step 1,000,000."""
    for source_count in (1, 10, 1000):
        weights = tuple(np.random.default_rng(0).lognormal(0, 1, source_count).tolist())
        sources = tuple(
            spec.SampleSource((0,), 244_000_000 // source_count, spec.EpochOrder(1), name=str(n))
            for n in range(source_count)
        )
        job = spec.Job(
            name="schedule",
            seed=1,
            last_step=10**6,
            model=spec.Model({}),
            data=spec.Dataset((), 2048, "concatenate", None, 1, 1, 2048, 2048),
            global_batch_size=BATCH_SIZE,
            token_block=1,
            feature_block=2,
            arithmetic_version=1,
            mixture=spec.Mixture(sources, (spec.MixturePhase(1, BATCH_SIZE, weights),)),
        )
        schedule = SampleSchedule(job)
        for step in (1, job.last_step):
            seconds = min(timeit.repeat(partial(schedule.get_step, step), number=1))
            print(f"{source_count} sources, step {step}: {seconds * 1e3:.1f} ms")


def measure_shares(_: argparse.Namespace) -> None:
    """Print the largest distance of a source's count from its share, over 20 seeds."""
    for source_count in (3, 30, 1000):
        for phase_count in (1, 3, 30):
            error = max(measure_share_error(source_count, phase_count, seed) for seed in range(20))
            print(f"{source_count} sources, {phase_count} phases: {error:.2f} samples")


def measure_share_error(source_count: int, phase_count: int, seed: int) -> float:
    """Return the largest error in 600 steps of 61 samples, with log-normal weights."""
    weights = np.random.default_rng(seed).lognormal(0, 2, (phase_count, source_count))
    step_count = 600 // phase_count
    lengths = [61 * step_count] * (phase_count - 1)
    interleaving = build_weighted_interleaving(weights.tolist(), lengths)
    shares = np.repeat(61 * weights / weights.sum(axis=1, keepdims=True), step_count, axis=0)
    counts = [interleaving.get_counts(61 * step) for step in range(1, 601)]
    return float(np.abs(counts - shares.cumsum(axis=0)).max())


def time_checks(arguments: argparse.Namespace) -> None:
    """Freeze files of 200 MB, and read samples from them before and after a `chmod`."""
    generator = np.random.default_rng(0)
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, f"{index}.bin") for index in range(arguments.files)]
        for path in paths:
            with path.open("wb") as file:
                file.truncate(FILE_BYTES)
                if not arguments.sparse:
                    generator.integers(0, 32000, FILE_BYTES // 2, np.uint16).tofile(file)
        start_time = time.perf_counter()
        dataset = freeze_dataset(
            list(map(str, paths)),
            "uint16",
            2048,
            "concatenate",
            None,
            32000,
            arguments.full_hash,
            checks_content=False,
        )
        seconds = time.perf_counter() - start_time
        print(f"submission: {seconds:.2f} s, {len(msgspec.json.encode(dataset))} bytes of JSON")
        time_steps("unchanged", dataset)
        for path in paths:
            path.chmod(0o400)
        try:
            time_steps("after chmod", dataset)
        except DataChangedError:
            print("after chmod: needs --accept-timestamps")


def time_steps(label: str, dataset: spec.Dataset) -> None:
    """Print the time for each sample in the first two steps of a new reader."""
    reader = SampleReader(dataset)
    for step in (1, 2):
        indices = np.random.default_rng(step).integers(0, dataset.sample_count, BATCH_SIZE).tolist()
        start_time = time.perf_counter()
        for index in indices:
            reader.read_tokens(index)
        seconds = (time.perf_counter() - start_time) / BATCH_SIZE
        print(f"{label}, step {step}: {seconds * 1e6:.0f} us a sample")


def main() -> None:
    """Run the measurement that the command line names."""
    commands = {"schedule": time_schedule, "shares": measure_shares, "checks": time_checks}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=commands)
    parser.add_argument("--files", type=int, default=10)
    parser.add_argument("--full-hash", action="store_true")
    parser.add_argument("--sparse", action="store_true")
    arguments = parser.parse_args()
    commands[arguments.command](arguments)


if __name__ == "__main__":
    main()
