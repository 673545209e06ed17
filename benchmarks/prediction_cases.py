"""Draws the jobs and plans whose predicted and measured step times are compared."""

import json
from pathlib import Path
from random import Random

import numpy as np

from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import plan_job
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.plan import Plan

STRATEGIES = ("search", "data", "pipeline", "3d", "fsdp", "random", "tensor", "random")
STEP_COUNT = 6
TOKEN_COUNT = 1_000_000
VOCABULARY_SIZE = 8192
MAX_BATCH_SIZE = 256
MAX_DRAW_COUNT = 6

MODELS = [
    # Hidden size, layers, key-value heads, vocabulary, tied embeddings, sequence length.
    (384, 8, 2, 8192, True, 512),
    (512, 6, 8, 8192, False, 256),
    (768, 4, 4, 16384, True, 512),
    (256, 12, 4, 8192, False, 1024),
    (1024, 3, 4, 8192, True, 256),
]
SMALL_MODELS = (0, 1, 3)


def write_tokens(path: Path) -> None:
    """Write Zipf-distributed tokens that all `MODELS` accept."""
    tokens = np.random.default_rng(0).zipf(1.1, TOKEN_COUNT) % VOCABULARY_SIZE
    tokens.astype("<u2").tofile(path)


def build_job(directory: Path, tokens: Path, model: int, batch_size: int, *settings: str) -> Job:
    """Return the job of `MODELS[model]`, whose files go to `directory`."""
    hidden_size, layer_count, group_count, vocabulary_size, is_tied, length = MODELS[model]
    config = {
        "model_type": "llama",
        "vocab_size": vocabulary_size,
        "hidden_size": hidden_size,
        "intermediate_size": hidden_size * 11 // 4,
        "num_hidden_layers": layer_count,
        "num_attention_heads": hidden_size // 64,
        "num_key_value_heads": group_count,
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
    random = Random(seed)
    strategy = STRATEGIES[seed % len(STRATEGIES)]
    model = random.randrange(len(MODELS))
    batch_size = MAX_BATCH_SIZE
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
        job = build_job(directory, tokens, model, batch_size, *settings)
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
