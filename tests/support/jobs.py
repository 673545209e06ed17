"""Tiny jobs on generated, learnable token files."""

import json
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from soapstone.data.dataset import freeze_dataset
from soapstone.kernels.constants import ARITHMETIC_VERSION
from soapstone.models.config import attach_tokenizer
from soapstone.spec.job import Job, Model, Optimizer

EOS_TOKEN_ID = 0

_LLAMA_LIKE = {
    "vocab_size": 101,
    "hidden_size": 48,
    "intermediate_size": 88,
    "num_hidden_layers": 3,
    "num_attention_heads": 6,
    "num_key_value_heads": 3,
    "max_position_embeddings": 256,
}

TINY_CONFIGS = {
    "gpt2": {
        "model_type": "gpt2",
        "vocab_size": 101,
        "n_embd": 40,
        "n_layer": 3,
        "n_head": 5,
        "n_positions": 256,
        "bos_token_id": EOS_TOKEN_ID,
        "eos_token_id": EOS_TOKEN_ID,
    },
    "llama": {"model_type": "llama", **_LLAMA_LIKE},
    "mistral": {"model_type": "mistral", **_LLAMA_LIKE, "sliding_window": 11},
    "qwen2": {"model_type": "qwen2", **_LLAMA_LIKE, "tie_word_embeddings": True},
}
"""Odd layer, group and vocabulary counts. gpt2 has dropout; gpt2 and qwen2 are tied.

The seeds of the fault campaigns select from this table, so other families go into the next one.
"""

FAMILY_CONFIGS = TINY_CONFIGS | {
    "qwen3": {"model_type": "qwen3", **_LLAMA_LIKE, "head_dim": 20},
    "smollm3": {
        "model_type": "smollm3",
        **_LLAMA_LIKE,
        "num_hidden_layers": 4,
        "pad_token_id": None,
    },
    "olmo2": {"model_type": "olmo2", **_LLAMA_LIKE},
    "gpt_neox": {
        "model_type": "gpt_neox",
        "vocab_size": 101,
        "hidden_size": 72,
        "intermediate_size": 88,
        "num_hidden_layers": 3,
        "num_attention_heads": 3,
    },
    "gemma3_text": {
        "model_type": "gemma3_text",
        **_LLAMA_LIKE,
        "head_dim": 20,
        "query_pre_attn_scalar": 12,
        "sliding_window": 11,
        "sliding_window_pattern": 2,
    },
    "qwen3_moe": {
        "model_type": "qwen3_moe",
        **_LLAMA_LIKE,
        "head_dim": 20,
        "num_experts": 7,
        "num_experts_per_tok": 3,
        "moe_intermediate_size": 24,
        "norm_topk_prob": True,
        "mlp_only_layers": [1],
        "router_aux_loss_coef": 0.05,
    },
    "olmoe": {
        "model_type": "olmoe",
        **_LLAMA_LIKE,
        "intermediate_size": 12,
        "num_experts": 18,
        "num_experts_per_tok": 4,
    },
    "mixtral": {
        "model_type": "mixtral",
        **_LLAMA_LIKE,
        "intermediate_size": 40,
        "num_local_experts": 4,
        "sliding_window": 11,
    },
    "olmo3": {"model_type": "olmo3", **_LLAMA_LIKE, "num_hidden_layers": 4, "sliding_window": 11},
}
"""A tiny config of every family, with each kind of layer that the family has."""

SPARSE_FAMILIES = ("qwen3_moe", "olmoe", "mixtral")

PUBLISHED_CONFIG_DIRECTORY = Path(__file__).parents[1] / "models/published_configs"


def read_published_config(name: str) -> dict:
    """Return the config of the published model `name`."""
    return json.loads((PUBLISHED_CONFIG_DIRECTORY / f"{name}.json").read_text())


def generate_tokens(token_count: int, vocabulary_size: int, seed: int = 0) -> np.ndarray:
    """Return a Markov chain with skewed ids, in documents of skewed lengths that end with EOS."""
    successors = np.random.default_rng(0).zipf(1.3, (vocabulary_size, 4)) % (vocabulary_size - 1)
    generator = np.random.default_rng(seed)
    choices = generator.choice(4, token_count, p=[0.7, 0.15, 0.1, 0.05])
    tokens = np.empty(token_count, np.int64)
    token = 1
    for offset, choice in enumerate(choices):
        tokens[offset] = token = (token + successors[token, choice]) % (vocabulary_size - 1) + 1
    ends = np.cumsum(generator.lognormal(3.0, 1.0, token_count).astype(np.int64) + 2)
    tokens[ends[ends < token_count]] = EOS_TOKEN_ID
    return tokens


def build_tiny_job(
    directory: Path | str,
    family: str = "llama",
    *,
    config: dict | None = None,
    sequence_length: int = 32,
    packing: str = "concatenate",
    token_count: int = 8000,
    validation_token_count: int = 0,
    **overrides,
) -> Job:
    """Write token files into `directory` and return a job on them.

    `config` updates the keys of `FAMILY_CONFIGS[family]`, and `overrides` are fields of Job.
    """
    model_config = FAMILY_CONFIGS[family] | (config or {})
    vocabulary_size = model_config["vocab_size"]
    dtype = "uint16" if vocabulary_size <= 1 << 16 else "uint32"

    def write_dataset(name, count, seed):
        path = Path(directory) / name
        path.parent.mkdir(parents=True, exist_ok=True)
        generate_tokens(count, vocabulary_size, seed).astype(dtype).tofile(path)
        return freeze_dataset(
            [str(path)], dtype, sequence_length, packing, EOS_TOKEN_ID, vocabulary_size
        )

    fields = {
        "name": f"tiny-{family}",
        "seed": 1,
        "last_step": 4,
        "model": Model(model_config),
        "data": write_dataset("train.bin", token_count, seed=1),
        "global_batch_size": 8,
        "token_block": 8,
        "feature_block": 16,
        "arithmetic_version": ARITHMETIC_VERSION,
        "optimizer": Optimizer(learning_rate=3e-3),
    }
    if validation_token_count:
        fields["validation"] = write_dataset("validation.bin", validation_token_count, seed=2)
    return Job(**fields | overrides)


def compute_reference_digests(job: Job) -> list[str]:
    """Return the reference's state digest after each step of `job`."""
    from soapstone.reference import ReferenceTrainer

    trainer = ReferenceTrainer(job, thread_count=1)
    return [trainer.run_step(step)[1] for step in range(job.start_step + 1, job.last_step + 1)]


def build_job_with_tokenizer(directory, content):
    job = build_tiny_job(directory)
    (directory / "tokenizer").mkdir(exist_ok=True)
    (directory / "tokenizer/tokenizer.model").write_bytes(content)
    files = {"tokenizer.model": content}
    return replace(job, model=attach_tokenizer(job.model, str(directory / "tokenizer"), files))
