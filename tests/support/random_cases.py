"""Seeded random jobs, each with a random plan."""

import random

from soapstone.models.registry import FAMILIES
from soapstone.planner.planning import plan_job
from tests.support.engines import build_cluster
from tests.support.jobs import SPARSE_FAMILIES, build_tiny_job


def draw_config(generator, family):
    layer_count = generator.randint(1, 3)
    vocabulary_size = generator.randint(20, 130)
    config = {"vocab_size": vocabulary_size, "tie_word_embeddings": generator.random() < 0.5}
    head_size = generator.choice([4, 6, 16])
    group_count = generator.randint(1, 3)
    head_count = group_count * generator.randint(1, 3)
    if family == "gpt2":
        return config | {
            "n_embd": head_count * head_size,
            "n_head": head_count,
            "n_layer": layer_count,
        }
    config |= {
        "hidden_size": head_count * head_size,
        "intermediate_size": generator.randint(10, 90),
        "num_hidden_layers": layer_count,
        "num_attention_heads": head_count,
        "num_key_value_heads": group_count,
        "attention_dropout": generator.choice([0.0, 0.1]),
    }
    return config | (draw_expert_keys(generator, family) if family in SPARSE_FAMILIES else {})


def draw_expert_keys(generator, family):
    expert_count = generator.choice([1, 2, 3, 5, 6])
    keys = {
        FAMILIES[family].expert_count_key: expert_count,
        FAMILIES[family].expert_size_key: generator.randint(3, 24),
        "num_experts_per_tok": generator.randint(1, min(expert_count, 4)),
        "router_aux_loss_coef": generator.choice([0.0, 0.02, 0.02]),
    }
    return keys


def draw_case(
    directory, seed, families=("gpt2", "llama", "mistral", "qwen2"), packing=None, precision=None
):
    generator = random.Random(seed)
    family = generator.choice(families)
    batch_size = generator.randint(1, 9)
    job = build_tiny_job(
        directory / str(seed),
        family,
        config=draw_config(generator, family),
        sequence_length=generator.choice([7, 24, 37, 80]),
        packing=generator.choice([packing] if packing else ["concatenate", "document"]),
        token_count=1000,
        validation_token_count=generator.choice([0, 300]),
        validate_every=2,
        last_step=3,
        global_batch_size=batch_size,
        stop_position=generator.randint(2 * batch_size + 1, 3 * batch_size),
        token_block=generator.choice([5, 8, 16]),
        feature_block=generator.choice([8, 16]),
        precision=generator.choice([precision] if precision else ["fp32", "fp32", "bf16"]),
    )
    return job, plan_job(job, build_cluster(generator.randint(2, 7)), "random", seed)
