"""Compares the predicted peak memory of random plans with that of `soapstone train`.

Run from the repository root: python -m benchmarks.memory_prediction [--cases N] [--first-seed S]
Each case is a random model, precision, packing, node count and strategy. Besides the peak that the
nodes report, it samples each node's processes from outside, and takes the larger figure.
"""

import argparse
import contextlib
import json
import sys
import tempfile
import time
from pathlib import Path
from random import Random

import psutil

from benchmarks.node_memory import measure_processes
from tests.support.commands import BackgroundCommand, read_json, write_job_file
from tests.support.jobs import FAMILY_CONFIGS

STRATEGIES = ("search", "data", "fsdp", "pipeline", "tensor", "3d", "random", "random")
LARGE_NODE_BYTES = 2**30
MAX_EXCESS = 0.10


def draw_config(random: Random, family: str, length: int) -> dict:
    """Return the sizes of a model of 15 to 60 million parameters."""
    head_count = random.choice([6, 8, 10])
    vocabulary_size = random.choice([2000, 8192, 20000])
    layer_count = random.randint(5, 8)
    if family == "gpt2":
        sizes = {"n_embd": 64 * head_count, "n_layer": layer_count, "n_head": head_count}
        return {"vocab_size": vocabulary_size, "n_positions": length, **sizes}
    kv_head_count = random.choice([2, head_count])
    optional = {"num_key_value_heads": kv_head_count, "sliding_window": 300, "head_dim": 64}
    return {
        "vocab_size": vocabulary_size,
        "hidden_size": 64 * head_count,
        "intermediate_size": random.choice([128, 176, 256]) * head_count,
        "num_hidden_layers": layer_count,
        "num_attention_heads": head_count,
        **{key: value for key, value in optional.items() if key in FAMILY_CONFIGS[family]},
    }


def draw_case(seed: int) -> dict:
    """Return the settings of case number `seed`."""
    random = Random(seed)
    return {
        "family": random.choice(["gpt2", "llama", "mistral", "qwen2"]),
        "length": random.choice([256, 1024, 2048, 4096]),
        "precision": random.choice(["fp32", "bf16"]),
        "packing": random.choice(["concatenate", "concatenate", "document"]),
        "validates": random.random() < 0.3,
        "nodes": random.choice([2, 2, 3, 4]),
        "cores": random.choice([1, 2, 4]),
        "strategy": STRATEGIES[seed % len(STRATEGIES)],
    }


def write_case(directory: Path, seed: int, case: dict) -> Path:
    """Write a job of 4 steps. The validation samples are the training samples."""
    length = case["length"]
    batch_size = max(2, 4096 // length)
    data = {"sequence_length": length, "packing": case["packing"], "eos_token_id": 0}
    return write_job_file(
        directory,
        case["family"],
        config=draw_config(Random(seed), case["family"], length),
        token_count=batch_size * length + 1,
        data=data | ({"validation_paths": ["tokens.bin"]} if case["validates"] else {}),
        training={
            "global_batch_size": batch_size * (20 if case["packing"] == "document" else 1),
            "precision": case["precision"],
            "token_block": 256,
            "feature_block": 128,
        },
        optimizer={"learning_rate": 3e-4},
    )


def run_case(seed: int, directory: Path, family: str | None) -> dict:
    """Train case number `seed`, and return its settings with the memory figures."""
    case = draw_case(seed) | ({"family": family} if family else {})
    output = directory / "output"
    arguments = (
        *("train", write_case(directory, seed, case), "--output", output),
        *("--nodes", case["nodes"], "--cores-per-node", case["cores"]),
        *("--memory-per-node", "3GiB", "--strategy", case["strategy"], "--search-seed", seed),
    )
    sampled_bytes = predicted_bytes = 0
    with BackgroundCommand(directory / "train.log", *arguments) as command:
        while command.process.poll() is None:
            with contextlib.suppress(psutil.Error, FileNotFoundError):
                planned_bytes = read_json(output / "plan.json")["predicted"]["peak_memory_bytes"]
                predicted_bytes = max(predicted_bytes, planned_bytes)
                nodes = read_json(output / "cluster.json")["nodes"]
                sizes = (measure_processes(psutil.Process(node["pid"])) for node in nodes)
                sampled_bytes = max(sampled_bytes, *(size.total() for size in sizes))
            time.sleep(0.1)
        command.wait_for_exit()
    reported_bytes = read_json(output / "summary.json")["peak_memory_bytes"]
    figures = {"predicted": predicted_bytes, "reported": reported_bytes, "sampled": sampled_bytes}
    excess = predicted_bytes / max(reported_bytes, sampled_bytes) - 1
    return {"seed": seed, **case, **figures, "excess": round(excess, 4)}


def main() -> None:
    """Run the cases, and exit with status 1 if a prediction is too low or too high."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", type=int, default=24)
    parser.add_argument("--first-seed", type=int, default=100, help="tuning used seeds below 100")
    parser.add_argument("--family", choices=FAMILY_CONFIGS, help="instead of a random one")
    arguments = parser.parse_args()
    records = []
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.cases):
        with tempfile.TemporaryDirectory() as directory:
            records.append(run_case(seed, Path(directory), arguments.family))
        print(json.dumps(records[-1]), flush=True)
    excesses = [record["excess"] for record in records]
    large = [record["excess"] for record in records if record["reported"] >= LARGE_NODE_BYTES]
    for label, values in (("all", excesses), ("from 1 GiB", large)):
        if values:
            print(f"{label}: {len(values)} predictions, {min(values):+.1%} to {max(values):+.1%}")
    sys.exit(0 if min(excesses) >= 0 and max(large, default=0) <= MAX_EXCESS else 1)


if __name__ == "__main__":
    main()
