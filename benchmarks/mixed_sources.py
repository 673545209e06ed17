"""Compare jobs with sources to a job with `data.paths`, on the same generated files.

python -m benchmarks.mixed_sources [--files 100000] [--rounds 3]

It prints the time to resolve each job, the time from its encoded form to the first loaded batch at
step 1 and at step 1,000,000, and the token rate of one engine on one core.
"""

import argparse
import gc
import statistics
import tempfile
import time
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleSchedule
from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import plan_job
from soapstone.spec.job import Job
from soapstone.spec.mode import Mode
from tests.support.commands import write_job_file
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu

DIRECTORY_COUNT = 1000
FILE_TOKENS = 2048
SEQUENCE_LENGTH = 512
LAST_STEP = 1_000_000
TIMED_STEP_COUNT = 8
CONFIG = {
    "vocab_size": 4096,
    "hidden_size": 256,
    "intermediate_size": 768,
    "num_hidden_layers": 4,
    "num_attention_heads": 4,
    "num_key_value_heads": 4,
}


def write_corpus(directory: Path, file_count: int) -> None:
    """Write `file_count` files of Zipf-distributed ids into DIRECTORY_COUNT directories."""
    generator = np.random.default_rng(0)
    tokens = (generator.zipf(1.3, file_count + FILE_TOKENS) % CONFIG["vocab_size"]).astype("uint16")
    for index in range(file_count):
        path = directory / f"{index % DIRECTORY_COUNT:03}" / f"{index}.bin"
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(tokens[index : index + FILE_TOKENS].tobytes())


def build_job(directory: Path, source_count: int) -> Job:
    """Resolve a job with 10 or 1,000 log-normal weights and three phases, or with 0 a plain one."""
    generator = np.random.default_rng(0)
    data = {"paths": ["*/*.bin"], "sequence_length": SEQUENCE_LENGTH}
    phases = []
    if source_count:
        names = [str(index).zfill(len(str(source_count - 1))) for index in range(source_count)]
        data |= {"paths": [], "sources": [{"name": n, "paths": [f"{n}*/*.bin"]} for n in names]}
        phases = [
            {"start_step": step, "weights": {name: generator.lognormal() for name in names}}
            for step in (1, LAST_STEP // 2, LAST_STEP * 9 // 10)
        ]
    training = {"token_block": 512, "feature_block": 128}
    settings = {"steps": LAST_STEP, "data": data, "training": training, "phases": phases}
    path = write_job_file(directory, config=CONFIG, **settings)
    start_time = time.perf_counter()
    job = resolve_job(path)
    print(f"{source_count} sources: resolved in {time.perf_counter() - start_time:.1f} s")
    return job


def time_first_batch(encoded_job: bytes, step: int) -> float:
    """Return the CPU seconds in which a new worker decodes the job and loads `step`."""
    gc.collect()
    start_time = time.process_time()
    job = msgspec.msgpack.decode(encoded_job, type=Job)
    JobReader(job, Mode.TRAINING).read_samples(SampleSchedule(job).get_step(step))
    return time.process_time() - start_time


def measure_rate(job: Job, expected: list) -> float:
    """Return the tokens per CPU second of the median step, which includes the reader's thread."""
    times: list[float] = []
    plan = plan_job(job, build_cluster(1), "data")
    with use_one_cpu():
        results = run_engines(job, plan, before_step=lambda *_: times.append(time.process_time()))
    if results != expected:
        raise SystemExit("the engine's results differ from the reference's")
    seconds = statistics.median(stop - start for start, stop in pairwise(times[1:]))
    return SEQUENCE_LENGTH * job.global_batch_size / seconds


def main() -> None:
    """Run all measurements, alternating between the jobs."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        write_corpus(Path(directory), arguments.files)
        jobs = {count: build_job(Path(directory), count) for count in (0, 10, DIRECTORY_COUNT)}
        short_jobs = {n: replace(job, last_step=TIMED_STEP_COUNT) for n, job in jobs.items()}
        expected = {count: run_reference(job) for count, job in short_jobs.items()}
        for _ in range(arguments.rounds):
            for count, job in jobs.items():
                encoded_job = msgspec.msgpack.encode(job)
                first_seconds = time_first_batch(encoded_job, 1)
                last_seconds = time_first_batch(encoded_job, LAST_STEP)
                print(
                    f"{count} sources: step 1 loaded in {first_seconds:.2f} s, step {LAST_STEP:,} "
                    f"in {last_seconds:.2f} s; "
                    f"{measure_rate(short_jobs[count], expected[count]):,.0f} tokens/s",
                    flush=True,
                )


if __name__ == "__main__":
    main()
