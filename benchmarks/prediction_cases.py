"""Draws the jobs and plans whose predicted and measured step times are compared."""

import json
import shlex
import subprocess
from pathlib import Path
from random import Random

import msgspec
import numpy as np

from benchmarks.planner_cases import build_hand_strategy
from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import adapt_plan, build_plan, plan_job
from soapstone.spec.cluster import Cluster
from soapstone.spec.cluster_file import format_cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.plan import Plan

STRATEGIES = ("search", "data", "pipeline", "3d", "fsdp", "random", "tensor", "random")
STEP_COUNT = 6
TOKEN_COUNT, VOCABULARY_SIZE = 1_000_000, 8192
MAX_BATCH_SIZE, MAX_DRAW_COUNT = 256, 6

MODELS = [
    # Hidden size, layers, key-value heads, vocabulary, tied embeddings, sequence length.
    (384, 8, 2, 8192, True, 512),
    (512, 6, 8, 8192, False, 256),
    (768, 4, 4, 16384, True, 512),
    (256, 12, 4, 8192, False, 1024),
    (1024, 3, 4, 8192, True, 256),
]
SMALL_MODELS = (0, 1, 3)
LONG_CONTEXT_MODEL = (512, 6, 8, 8192, False, 8192)


def write_tokens(path: Path) -> None:
    """Write Zipf-distributed tokens that all `MODELS` accept."""
    tokens = np.random.default_rng(0).zipf(1.1, TOKEN_COUNT) % VOCABULARY_SIZE
    tokens.astype("<u2").tofile(path)


def build_job(directory: Path, tokens: Path, model: tuple, batch_size: int, *settings: str) -> Job:
    """Return the job of `model`, whose files go to `directory`."""
    hidden_size, layer_count, group_count, vocabulary_size, is_tied, length = model
    config = {
        "model_type": "llama",
        "vocab_size": vocabulary_size,
        "hidden_size": hidden_size,
        "intermediate_size": hidden_size * 11 // 4,
        "num_hidden_layers": layer_count,
        "num_attention_heads": hidden_size // 64,
        "num_key_value_heads": group_count,
        "max_position_embeddings": length,
        "tie_word_embeddings": is_tied,
    }
    (directory / "config.json").write_text(json.dumps(config))
    (directory / "job.toml").write_text(
        f'seed = 1\nsteps = {STEP_COUNT}\n[model]\nconfig = "config.json"\n'
        f'[data]\npaths = ["{tokens}"]\ndtype = "uint16"\nsequence_length = {length}\n'
        f"[training]\nglobal_batch_size = {batch_size}\n"
    )
    return resolve_job(directory / "job.toml", settings)


def draw_case(
    seed: int, directory: Path, tokens: Path, cluster: Cluster, max_seconds: float, *settings: str
) -> tuple[str, Job, Plan]:
    """Return a strategy name, a job and its plan, with a predicted step near `max_seconds`.

    The batch shrinks until the step is that short. The last draw is returned whatever its step.
    """
    random, strategy = Random(seed), STRATEGIES[seed % len(STRATEGIES)]
    model, batch_size = random.randrange(len(MODELS)), MAX_BATCH_SIZE
    if strategy in ("data", "fsdp"):
        model = random.choice(SMALL_MODELS)
    gflops = sum(node.cores * node.gflops_per_core for node in cluster.nodes)
    hidden_size, layer_count, _, vocabulary_size, _, length = MODELS[model]
    sample_gflop = 6e-9 * length * hidden_size * (vocabulary_size + 12 * hidden_size * layer_count)
    while batch_size > 2 and batch_size * sample_gflop > 0.8 * gflops * max_seconds:
        batch_size //= 2
    if strategy in ("random", "tensor"):
        batch_size = max(2, batch_size // 4)
    case = None
    for draw in range(MAX_DRAW_COUNT):
        job = build_job(directory, tokens, MODELS[model], batch_size, *settings)
        try:
            case = strategy, job, plan_job(job, cluster, strategy, seed + 1000 * (draw // 2))
        except InputError:
            batch_size = max(2, batch_size // 2)
            continue
        if (ratio := case[2].predicted.step_seconds / max_seconds) <= 1.25:
            break
        if strategy in ("data", "fsdp"):  # Their traffic does not shrink with the batch.
            break
        batch_size = max(2, batch_size // (2 if ratio < 2 else 4))
    if case is None:
        raise SystemExit(f"no {strategy} plan of seed {seed} fits the cluster")
    return case


def list_long_context_cases(
    directory: Path, tokens: Path, cluster: Cluster, other_planner: str | None
) -> list[tuple[str, Job, Plan]]:
    """Return the searched plan, baselines, cuts by heads by hand, and `other_planner`'s plan."""
    job = build_job(directory, tokens, LONG_CONTEXT_MODEL, max(2, len(cluster.nodes) // 3))
    plans = {name: plan_job(job, cluster, name) for name in ("search", "3d", "pipeline")}
    for width, group_count in ((2, 2), (2, 3), (4, 3)):
        strategy = build_hand_strategy(job, cluster, width, group_count, stage_count=6)
        plans[f"heads{width}x{group_count}"] = build_plan(job, cluster, strategy)
    if other_planner:
        lines = [line for line in format_cluster(cluster).splitlines() if "int8" not in line]
        (directory / "cluster.toml").write_text("\n".join(lines))
        command = f"{other_planner} plan job.toml --cluster cluster.toml --output plan.json"
        subprocess.run(shlex.split(command), cwd=directory, check=True)
        plan = msgspec.json.decode((directory / "plan.json").read_bytes(), type=Plan)
        plans["other"] = adapt_plan(job, cluster, plan)
    return [(name, job, plan) for name, plan in plans.items()]
