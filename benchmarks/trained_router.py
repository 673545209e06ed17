"""Train a narrow model with a given router, and save the routes that it has learned.

    python -m benchmarks.trained_router CONFIG TOKENS.bin routes.npy

The model keeps the config's expert count, `num_experts_per_tok` and balancing coefficient. The
result has the experts of each layer and token of 8 samples, for `benchmarks.experts --routes`.
"""

import argparse
import json
import os
from pathlib import Path

import numpy as np

from soapstone.data.dataset import freeze_dataset
from soapstone.kernels.constants import ARITHMETIC_VERSION
from soapstone.kernels.experts import routing
from soapstone.reference import ReferenceTrainer
from soapstone.spec.job import Job, Model, Optimizer
from soapstone.spec.precision import Precision

SAMPLE_TOKENS = 2048
LAYER_COUNT = 4
NARROW_SIZES = {
    "hidden_size": 128,
    "moe_intermediate_size": 64,
    "num_hidden_layers": LAYER_COUNT,
    "num_attention_heads": 2,
    "num_key_value_heads": 1,
    "head_dim": 64,
}


def create_job(options: argparse.Namespace) -> Job:
    """Return the job of the narrow model, on uint16 tokens."""
    size = options.vocabulary_size
    config = json.loads(options.config.read_text()) | NARROW_SIZES | {"vocab_size": size}
    return Job(
        name="router",
        seed=1,
        last_step=options.steps,
        model=Model(config),
        data=freeze_dataset([options.tokens], "uint16", SAMPLE_TOKENS, "concatenate", None, size),
        global_batch_size=2,
        token_block=512,
        feature_block=512,
        arithmetic_version=ARITHMETIC_VERSION,
        optimizer=Optimizer(learning_rate=3e-3, warmup_steps=options.steps // 10),
        precision=Precision.BFLOAT16,
    )


def describe_skew(routes: np.ndarray) -> str:
    """Return the mean, over one layer's samples, of the busiest load and of the entropy."""
    samples = routes.reshape(-1, SAMPLE_TOKENS * routes.shape[1])
    shares = np.array([np.bincount(s, minlength=routes.max() + 1) for s in samples]) / len(
        samples[0]
    )
    entropy = -(shares * np.log(np.maximum(shares, 1e-30))).sum(axis=1).mean()
    busiest = shares.max(axis=1).mean() * shares.shape[1]
    return f"busiest expert {busiest:.1f} times the mean, entropy {entropy:.2f}"


def main() -> None:
    """Train, and record the routes of the last four steps."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path)
    parser.add_argument("tokens")
    parser.add_argument("output", type=Path)
    parser.add_argument("--vocabulary-size", type=int, default=5000)
    parser.add_argument("--steps", type=int, default=660)
    options = parser.parse_args()
    trainer = ReferenceTrainer(create_job(options), len(os.sched_getaffinity(0)))
    recorded = []
    route_tokens = routing.route_tokens

    def record_routes(routes: np.ndarray, logits: np.ndarray, is_normalized: bool) -> None:
        route_tokens(routes, logits, is_normalized)
        recorded.append(routes[:, : routes.shape[1] // 2].astype(np.int16))
        del recorded[: -4 * LAYER_COUNT]

    routing.route_tokens = record_routes
    for step in range(1, options.steps + 1):
        metrics, _ = trainer.run_step(step)
        if step % 60 == 0:
            print(step, f"loss {metrics.loss:.3f}", metrics.max_expert_loads, flush=True)
    layers = np.array([np.concatenate(recorded[i::LAYER_COUNT]) for i in range(LAYER_COUNT)])
    for index, routes in enumerate(layers):
        print(f"layer {index}: {describe_skew(routes)}")
    np.save(options.output, layers)


if __name__ == "__main__":
    main()
