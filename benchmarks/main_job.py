"""Time the main job: `soapstone train` on generated skewed tokens, with every step committed.

    python benchmarks/main_job.py --config benchmarks/models/llama_135m.json --cores 16

The run counts only if its digests equal those of `soapstone reference`. A commit follows its step
after a varying delay, which distorts a short interval. So the rate is the lower of two: from the
first commit to the last, and the same without the warm-up steps and the last step. The last line of
standard output is one JSON object. Only the command line is used, so any commit can be timed.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from itertools import pairwise
from pathlib import Path
from statistics import mean

import numpy as np

MODELS = Path(__file__).parent / "models"


def add_job_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options that `write_job` reads."""
    add = parser.add_argument
    add("--config", type=Path, default=MODELS / "llama_135m.json")
    add("--global-batch", type=int, default=32)
    add("--sequence-length", type=int, default=512)
    add("--steps", type=int, default=6)
    add("--precision", default="fp32", help="as in a job file")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_job_arguments(parser)
    add = parser.add_argument
    add("--warm-up-steps", type=int, default=2, help="a redo log starts with a full snapshot")
    add("--cores", type=int, default=16, help="the first cores of this process's affinity set")
    add("--nodes", type=int, help="default: that of train, as for the next option")
    add("--memory-per-node")
    add("--strategy", default="search")
    add("--reference-directory", type=Path, help="reuse the reference's output for this job")
    options = parser.parse_args()
    if not 1 <= options.warm_up_steps <= options.steps - 2:
        parser.error(f"--warm-up-steps {options.warm_up_steps} is not in 1..{options.steps - 2}")
    return options


def write_job(options: argparse.Namespace, directory: Path) -> Path:
    """Write Zipf-distributed tokens and a job file on them."""
    vocabulary_size = json.loads(options.config.read_text())["vocab_size"]
    token_count = options.steps * options.global_batch * options.sequence_length + 1
    tokens = np.random.default_rng(0).zipf(1.1, token_count) % vocabulary_size
    tokens.astype("<u4").tofile(directory / "tokens.bin")
    path = directory / "job.toml"
    path.write_text(
        f'name = "benchmark"\nseed = 1\nsteps = {options.steps}\n'
        f"[model]\nconfig = {json.dumps(str(options.config.resolve()))}\n"
        '[data]\npaths = ["tokens.bin"]\ndtype = "uint32"\n'
        f"sequence_length = {options.sequence_length}\n"
        f"[training]\nglobal_batch_size = {options.global_batch}\n"
        f'precision = "{options.precision}"\n'
    )
    return path


def run_soapstone(*arguments: object) -> None:
    command = [sys.executable, "-m", "soapstone", *map(str, arguments)]
    subprocess.run(command, check=True, stdout=sys.stderr)


def read_steps(directory: Path) -> list[dict]:
    return [json.loads(line) for line in (directory / "steps.jsonl").read_text().splitlines()]


def measure_job(options: argparse.Namespace, directory: Path) -> dict:
    """Train, compare the digests with the reference's and return the figures."""
    job = write_job(options, directory)
    output = directory / "train"
    reference = options.reference_directory or directory / "reference"
    if not (reference / "steps.jsonl").exists():
        run_soapstone("reference", job, "--output", reference)
        shutil.rmtree(reference / "model")  # Leave its disk space to the timed runs.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    run_soapstone(
        *("train", job, "--output", output, "--strategy", options.strategy),
        *(("--nodes", options.nodes) if options.nodes else ()),
        *(("--memory-per-node", options.memory_per_node) if options.memory_per_node else ()),
    )
    steps = read_steps(output)
    if [s["digest"] for s in steps] != [s["digest"] for s in read_steps(reference)]:
        raise SystemExit("the digests differ from the reference's")
    durations = [b["committed_at"] - a["committed_at"] for a, b in pairwise(steps)]
    timed = durations[options.warm_up_steps - 1 : -1]
    token_rate = options.global_batch * options.sequence_length / max(mean(timed), mean(durations))
    plan = json.loads((output / "plan.json").read_text())
    summary = json.loads((output / "summary.json").read_text())
    return {
        "step_seconds": [round(duration, 2) for duration in durations],
        "node_count": plan["node_count"],
        "stage_count": len(plan["strategy"]["stages"]),
        "micro_batch_tokens": plan["strategy"]["micro_batch_tokens"],
        "predicted": plan["predicted"],
        "peak_memory_bytes": summary["peak_memory_bytes"],
        "digest": steps[-1]["digest"],
        "tokens_per_second": round(token_rate, 1),
    }


def main() -> None:
    options = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="soapstone-benchmark-") as directory:
        print(json.dumps(measure_job(options, Path(directory))))


if __name__ == "__main__":
    main()
