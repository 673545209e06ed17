"""The reference trainer computes what Transformers and torch.optim.AdamW compute."""

import msgspec
import pytest
import torch

from soapstone.data.reader import SampleReader
from soapstone.reference import ReferenceTrainer
from soapstone.spec.job import Optimizer
from tests.support import transformers_peer as peer
from tests.support.jobs import build_tiny_job
from tests.support.models import read_model

NO_DROPOUT = {"attn_pdrop": 0.0, "embd_pdrop": 0.0, "resid_pdrop": 0.0}
LLAMA3_SCALING = {
    "rope_type": "llama3",
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 64,
}
YARN = {"rope_type": "yarn", "factor": 4.0, "original_max_position_embeddings": 64}
ALTERNATING_LAYERS = ["sliding_attention", "full_attention", "sliding_attention"]
LONG = {"sequence_length": 200, "token_block": 64, "global_batch_size": 3}

# Name: (family, config keys, job options).
VARIANTS = {
    "gpt2": ("gpt2", NO_DROPOUT, {}),
    "gpt2-untied-gelu-documents": (
        "gpt2",
        NO_DROPOUT | {"tie_word_embeddings": False, "activation_function": "gelu", "n_inner": 70},
        {"packing": "document"},
    ),
    "gpt2-layer-scale-relu-odd-head": (
        "gpt2",
        NO_DROPOUT
        | {"scale_attn_by_inverse_layer_idx": True, "activation_function": "relu", "n_embd": 35},
        {},
    ),
    "gpt2-unscaled-long": (
        "gpt2",
        NO_DROPOUT | {"scale_attn_weights": False, "layer_norm_epsilon": 1e-3, "pad_token_id": 0},
        LONG,
    ),
    "llama": ("llama", {}, {}),
    "llama-tied-biases-padding": (
        "llama",
        {"tie_word_embeddings": True, "attention_bias": True, "mlp_bias": True, "pad_token_id": 0},
        {},
    ),
    "llama-head-dim-llama3-rope": (
        "llama",
        {"head_dim": 20, "rope_scaling": LLAMA3_SCALING, "rope_theta": 500.0},
        LONG,
    ),
    "llama-linear-rope-one-group-documents": (
        "llama",
        {"rope_scaling": {"type": "linear", "factor": 3}, "num_key_value_heads": 1},
        {"packing": "document"},
    ),
    "llama-ungrouped-gelu-odd-sizes": (
        "llama",
        {
            "num_key_value_heads": None,
            "hidden_act": "gelu_pytorch_tanh",
            "intermediate_size": 77,
            "rms_norm_eps": 1e-3,
            "rope_parameters": {"rope_type": "default", "rope_theta": 100.0},
        },
        {"sequence_length": 29},
    ),
    "llama-wide": (
        "llama",
        {"hidden_size": 192, "num_attention_heads": 3, "num_hidden_layers": 1, "vocab_size": 1201},
        LONG | {"feature_block": 128},
    ),
    "mistral": ("mistral", {}, {}),
    "mistral-long-window-documents": (
        "mistral",
        {"sliding_window": 70, "hidden_size": 50, "head_dim": 16, "pad_token_id": 0},
        LONG | {"packing": "document", "global_batch_size": 24},
    ),
    "mistral-no-window": ("mistral", {"sliding_window": None}, {}),
    "qwen2": ("qwen2", {"sliding_window": 4, "max_window_layers": 0}, {}),
    "qwen2-untied-late-window": (
        "qwen2",
        {
            "tie_word_embeddings": False,
            "use_sliding_window": True,
            "sliding_window": 5,
            "max_window_layers": 1,
        },
        {},
    ),
    "qwen2-layer-types": (
        "qwen2",
        {"use_sliding_window": True, "sliding_window": 70, "layer_types": ALTERNATING_LAYERS},
        LONG,
    ),
    "llama-z-loss-documents": ("llama", {}, {"z_loss": 0.05, "packing": "document"}),
    "llama-yarn-mscale": (
        "llama",
        {
            "head_dim": 32,
            "rope_scaling": YARN | {"mscale": 2.0, "mscale_all_dim": 0.5, "truncate": False},
        },
        {},
    ),
    "qwen2-yarn-implicit-factor": (
        "qwen2",
        {"rope_parameters": YARN | {"factor": None, "beta_fast": 4.0, "beta_slow": 0.1}},
        {},
    ),
    "qwen3": ("qwen3", {}, {}),
    "qwen3-yarn-biases-window": (
        "qwen3",
        {
            "rope_scaling": YARN,
            "attention_bias": True,
            "use_sliding_window": True,
            "sliding_window": 70,
            "max_window_layers": 2,
        },
        LONG,
    ),
    "smollm3": ("smollm3", {}, {}),
    "smollm3-layer-list-window": (
        "smollm3",
        {
            "no_rope_layers": [0, 1, 0, 1],
            "use_sliding_window": True,
            "sliding_window": 5,
            "mlp_bias": True,
        },
        {},
    ),
    "olmo2": ("olmo2", {}, {}),
    "olmo2-tied-biases-z-loss": (
        "olmo2",
        {"attention_bias": True, "tie_word_embeddings": True},
        {"z_loss": 1e-2},
    ),
    "gpt_neox": ("gpt_neox", {}, {}),
    "gpt_neox-sequential-tied-yarn": (
        "gpt_neox",
        {
            "use_parallel_residual": False,
            "attention_bias": False,
            "tie_word_embeddings": True,
            "rotary_pct": 0.75,
            "rotary_emb_base": 100,
            "rope_scaling": YARN | {"attention_factor": 1.5},
        },
        {"packing": "document"},
    ),
    "gemma3_text": ("gemma3_text", {}, {}),
    "gemma3_text-scaled-untied-biases": (
        "gemma3_text",
        {
            "rope_scaling": {"rope_type": "linear", "factor": 8.0},
            "rope_theta": 500.0,
            "rope_local_base_freq": 50.0,
            "tie_word_embeddings": False,
            "attention_bias": True,
        },
        {},
    ),
    "olmo3": ("olmo3", {}, {}),
    "olmo3-yarn-layer-types": (
        "olmo3",
        {
            "num_hidden_layers": 3,
            "layer_types": ALTERNATING_LAYERS,
            "rope_theta": 50.0,
            "rope_scaling": YARN,
            "rope_parameters": {
                "full_attention": YARN,
                "sliding_attention": {"rope_type": "default", "rope_theta": 50.0},
            },
        },
        {},
    ),
    "qwen3_moe": ("qwen3_moe", {}, {}),
    "qwen3_moe-periodic-window-documents": (
        "qwen3_moe",
        {
            "num_hidden_layers": 4,
            "mlp_only_layers": [],
            "decoder_sparse_step": 2,
            "norm_topk_prob": False,
            "use_sliding_window": True,
            "sliding_window": 5,
        },
        {"packing": "document"},
    ),
    "qwen3_moe-unbalanced-long": ("qwen3_moe", {"router_aux_loss_coef": 0.0}, LONG),
    # The zero embedding of a padding token would tie all logits of the first router.
    "olmoe": ("olmoe", {"pad_token_id": None}, {}),
    "olmoe-renormalized-biases-gelu": (
        "olmoe",
        {"norm_topk_prob": True, "attention_bias": True, "hidden_act": "gelu"},
        {},
    ),
    "mixtral": ("mixtral", {}, {}),
    "mixtral-one-of-three-z-loss": (
        "mixtral",
        {"num_local_experts": 3, "num_experts_per_tok": 1, "router_aux_loss_coef": 0.1},
        {"z_loss": 1e-2},
    ),
}
# At 1e-3, PyTorch's own float32 and float64 runs of the variants with 3e-4 already differ by 5e-6.
LEARNING_RATES = {"gpt2": 3e-3, "llama": 3e-3, "mistral": 3e-3, "qwen2": 3e-3, "llama-wide": 3e-4}
LEARNING_RATES |= {"olmo2-tied-biases-z-loss": 3e-4, "gemma3_text-scaled-untied-biases": 3e-4}


def create_pair(directory, family, config, **options):
    """Return a job and a Transformers model with the same weights and the same raw config."""
    job = build_tiny_job(directory, family, config=config, **options)
    model = peer.create_peer_model(directory / "raw", job.model.config)
    model.save_pretrained(directory / "initial")
    weights = read_model(str(directory / "raw/config.json"), str(directory / "initial"))
    return msgspec.structs.replace(job, model=weights), model


@pytest.mark.parametrize("variant", VARIANTS)
def test_ten_steps_stay_within_1e_5(tmp_path, record_property, variant):
    family, config, options = VARIANTS[variant]
    optimizer = Optimizer(learning_rate=LEARNING_RATES.get(variant, 1e-3), schedule="constant")
    job, model = create_pair(tmp_path, family, config, last_step=10, optimizer=optimizer, **options)
    trainer = ReferenceTrainer(job, thread_count=1)
    for step, (loss, gradient_norm) in enumerate(peer.train_peer(model, job), start=1):
        metrics, _ = trainer.run_step(step)
        assert metrics.loss == pytest.approx(loss, rel=1e-5)
        assert metrics.gradient_norm == pytest.approx(gradient_norm, rel=1e-4)

    weights = [state.weights for state in trainer.states]
    actual = peer.export_tensors(job, trainer.graph, weights, tmp_path / "trained")
    expected = {name: parameter.detach() for name, parameter in model.named_parameters()}
    error = peer.compute_relative_error(actual, expected)
    record_property("relative_error", error)
    assert error < 1e-5


@pytest.mark.parametrize("variant", VARIANTS)
def test_each_parameter_has_the_same_gradient(tmp_path, variant):
    """Large weights make attention sharp, so that every setting changes the gradients."""
    family, config, options = VARIANTS[variant]
    job, model = create_pair(tmp_path, family, config | {"initializer_range": 0.15}, **options)
    trainer = ReferenceTrainer(job, thread_count=1)
    trainer.run_step(1)
    peer.compute_peer_loss(model, peer.read_step_samples(job, 1), job.z_loss).backward()

    actual = peer.export_tensors(job, trainer.graph, trainer.gradients, tmp_path / "gradients")
    for name, parameter in model.named_parameters():
        assert (actual[name] - parameter.grad).norm() < 5e-5 * parameter.grad.norm() + 1e-7, name


def test_validation_loss_covers_all_samples_without_dropout(tmp_path):
    frozen = Optimizer(learning_rate=0.0)
    job, model = create_pair(
        tmp_path,
        "gpt2",
        {"initializer_range": 0.15},
        packing="document",
        validation_token_count=700,
        last_step=1,
        optimizer=frozen,
    )
    metrics, _ = ReferenceTrainer(job, thread_count=1).run_step(1)

    reader = SampleReader(job.validation)
    samples = [reader.read_tokens(index) for index in range(job.validation.sample_count)]
    with torch.no_grad():
        expected = peer.compute_peer_loss(model.eval(), samples).item()
        without_dropout = peer.compute_peer_loss(model, peer.read_step_samples(job, 1)).item()
    assert len(samples) > job.global_batch_size
    assert metrics.validation_loss == pytest.approx(expected, rel=1e-6)
    assert metrics.loss != pytest.approx(without_dropout, rel=1e-4)
