"""Compares the validation loss of bfloat16 with float32's, over 1,000 steps on real text.

Run from the repository root: python -m benchmarks.precision_loss TOKENS [--seeds 1 2] [--threads T]
TOKENS is a file of uint16 ids without a header, such as the output of `soapstone tokenize`.
Its last 3% are the validation set. The runs use `soapstone reference`, which every plan equals.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

from tests.support.commands import COMMAND, read_steps, write_job_file

VALIDATION_FRACTION = 0.03
MAX_RELATIVE_DIFFERENCE = 0.01
SEQUENCE_LENGTH = 256

CONFIGS = {
    "llama": {
        "hidden_size": 192,
        "intermediate_size": 512,
        "num_hidden_layers": 4,
        "num_attention_heads": 6,
        "num_key_value_heads": 2,
    },
    "gpt2": {"n_embd": 192, "n_layer": 4, "n_head": 3, "n_positions": SEQUENCE_LENGTH},
}


def write_job(directory: Path, arguments: argparse.Namespace) -> Path:
    """Write the job, and split the token file into its training and validation parts."""
    tokens = np.fromfile(arguments.tokens, np.uint16)
    job_path = write_job_file(
        directory,
        arguments.family,
        config=CONFIGS[arguments.family] | {"vocab_size": int(tokens.max()) + 1},
        steps=arguments.steps,
        data={"sequence_length": SEQUENCE_LENGTH, "validation_paths": ["validation.bin"]},
        training={"token_block": SEQUENCE_LENGTH, "feature_block": 128, "validate_every": 100},
        optimizer={"learning_rate": 1e-3, "warmup_steps": 100},
    )
    split = int(len(tokens) * (1 - VALIDATION_FRACTION))
    tokens[:split].tofile(directory / "tokens.bin")
    tokens[split:].tofile(directory / "validation.bin")
    return job_path


def train_job(job_path: Path, seed: int, precision: str, thread_count: int) -> dict[int, float]:
    """Return the validation loss by step."""
    output = job_path.parent / f"{seed}-{precision}"
    options = ("--set", f"seed={seed}", "--set", f"training.precision={precision}")
    command = (*COMMAND, "reference", job_path, "--output", output, "--threads", thread_count)
    subprocess.run([*map(str, command), *options], check=True, stdout=subprocess.DEVNULL)
    rows = read_steps(output)
    return {row["step"]: row["validation_loss"] for row in rows if "validation_loss" in row}


def main() -> None:
    """Print both curves for each seed, and exit with status 1 if they differ by more than 1%."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tokens", type=Path)
    parser.add_argument("--family", choices=CONFIGS, default="llama")
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--threads", type=int, default=1)
    arguments = parser.parse_args()
    differences = []
    with tempfile.TemporaryDirectory() as directory:
        job_path = write_job(Path(directory), arguments)
        for seed in arguments.seeds:
            expected, actual = (
                train_job(job_path, seed, precision, arguments.threads)
                for precision in ("fp32", "bf16")
            )
            for step, loss in expected.items():
                differences.append(actual[step] / loss - 1)
                losses = f"fp32 {loss:.4f}  bf16 {actual[step]:.4f}"
                print(f"seed {seed}  step {step:4}  {losses}  {differences[-1]:+.3%}", flush=True)
    largest = max(map(abs, differences))
    print(f"largest difference: {largest:.3%}")
    sys.exit(0 if largest <= MAX_RELATIVE_DIFFERENCE else 1)


if __name__ == "__main__":
    main()
