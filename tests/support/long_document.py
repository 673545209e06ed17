"""A corpus of short documents with two long ones, trained under a tight memory limit."""

from bisect import bisect_left
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import numpy as np

from soapstone.jobs.resolve import resolve_job
from soapstone.local.machine import divide_machine
from soapstone.planner.planning import check_fit
from soapstone.spec.errors import InputError
from tests.support.commands import (
    BackgroundCommand,
    check_equals_reference,
    kill_member,
    read_json,
    read_steps,
    run_reference,
    write_job_file,
)
from tests.support.commit_gate import block_commit
from tests.support.sample_order import list_sample_ids

LONG_TOKENS = 16_384
BATCH_SIZE = 8
SEED = 1
SLACK_MIB = 16
"""Covers the difference between the assumed and the measured memory of an idle node."""


class MemoryFigures(NamedTuple):
    """The enforced limit of each node, and the last plan's predicted and measured peaks."""

    limit_bytes: int
    predicted_bytes: int
    measured_bytes: int


def list_long_steps(step_count: int) -> tuple[int, int]:
    """Return the steps with a long document: one before the loss of a node, and the last."""
    return step_count - 6, step_count


def write_long_document_job(directory: Path, config: dict, step_count: int) -> Path:
    """Write a job of one epoch, in which each document is one sample."""
    job_path = write_job_file(
        directory,
        config=config,
        seed=SEED,
        epochs=1,
        data={"packing": "document", "eos_token_id": 0, "sequence_length": LONG_TOKENS},
        training={"global_batch_size": BATCH_SIZE, "token_block": 256},
        optimizer={"learning_rate": 3e-4},
    )
    generator = np.random.default_rng(0)
    sample_count = step_count * BATCH_SIZE
    lengths = generator.lognormal(4.0, 0.8, sample_count).astype(int) + 2
    order = list_sample_ids(SEED, sample_count, range(sample_count))
    for step in list_long_steps(step_count):
        lengths[order[step * BATCH_SIZE - 1][1]] = LONG_TOKENS + 1
    tokens = generator.zipf(1.2, lengths.sum()) % (config["vocab_size"] - 1) + 1
    tokens[np.cumsum(lengths) - 1] = 0
    tokens.astype("uint16").tofile(directory / "tokens.bin")
    return job_path


def find_min_memory_mib(job_path: Path, node_count: int, core_count: int) -> int:
    """Return the least memory a node with which the planner accepts the job."""
    job = resolve_job(job_path)

    def is_accepted(memory_mib: int) -> bool:
        shares = divide_machine(job_path.parent / "state", node_count, core_count, memory_mib << 20)
        try:
            check_fit(job, shares.estimate_cluster())
        except InputError:
            return False
        return True

    return 1 + bisect_left(range(1, 1 << 14), True, key=is_accepted)


def train_with_lost_node(job_path: Path, node_count: int, core_count: int) -> MemoryFigures:
    """Train with the least memory for one node fewer, and kill a node between the long steps."""
    limit_mib = find_min_memory_mib(job_path, node_count - 1, core_count) + SLACK_MIB
    first_step, last_step = list_long_steps(resolve_job(job_path).last_step)
    output = job_path.parent / "output"
    arguments = (
        *("train", job_path, "--output", output, "--memory-per-node", f"{limit_mib}MiB"),
        *("--nodes", node_count, "--cores-per-node", core_count),
    )
    with ExitStack() as gate:
        gate.enter_context(block_commit(output, first_step + 1))
        with BackgroundCommand(job_path.parent / "train.log", *arguments) as command:
            command.wait_for_step(output, first_step)
            name = read_json(output / "plan.json")["nodes"][0]
            nodes = read_json(output / "cluster.json")["nodes"]
            kill_member(next(node for node in nodes if node["name"] == name))
            gate.close()
            command.wait_for_exit()
    long_steps = [row["step"] for row in read_steps(output) if row["target_tokens"] > LONG_TOKENS]
    assert long_steps == [first_step, last_step]
    plan = read_json(output / "plan.json")
    summary = read_json(output / "summary.json")
    assert name not in plan["nodes"]
    assert not any("over its limit" in path.read_text() for path in (output / "logs").iterdir())
    check_equals_reference(output, run_reference(job_path, "--threads", core_count))
    predicted_bytes = plan["predicted"]["peak_memory_bytes"]
    return MemoryFigures(limit_mib << 20, predicted_bytes, summary["peak_memory_bytes"])
