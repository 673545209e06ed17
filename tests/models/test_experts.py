"""The configs, checkpoints and logs of the sparse families."""

import json

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from safetensors.torch import load_file, save_file

from soapstone.jobs.compare import list_model_changes
from soapstone.models.build import build_graph
from soapstone.models.config import get_default_blocks
from soapstone.models.export import write_model
from soapstone.models.overrides import override_model
from soapstone.models.registry import parse_architecture
from soapstone.optimizer.scale import StepScale
from soapstone.planner.cost.durability import measure_model_work
from soapstone.reference import ReferenceTrainer
from soapstone.spec.errors import InputError
from soapstone.spec.job import Model, Optimizer
from tests.support import transformers_peer as peer
from tests.support.experts import write_collapsed_model
from tests.support.jobs import (
    FAMILY_CONFIGS,
    SPARSE_FAMILIES,
    build_tiny_job,
    read_published_config,
)
from tests.support.models import read_model


def load_trainer(job, directory):
    return ReferenceTrainer(replace(job, model=read_model(init_from=str(directory))), 1)


def export_trainer(job, trainer, directory, **options):
    states = trainer.states
    write_model(job, trainer.graph, lambda c: states[c.number].weights, directory, **options)


@pytest.mark.parametrize(
    ("family", "keys", "message"),
    [
        ("mixtral", {"num_experts_per_tok": 5}, "num_experts_per_tok = 5 exceeds the 4 experts"),
        ("mixtral", {"num_experts": 8}, "num_local_experts = 4 contradicts num_experts = 8"),
        ("mixtral", {"router_jitter_noise": 0.01}, "router_jitter_noise = 0.01 is not supported"),
        ("mixtral", {"norm_topk_prob": False}, "norm_topk_prob = false is not supported"),
        ("olmoe", {"num_experts": 4097}, "exceeds the limit of 4096 experts"),
        ("olmoe", {"clip_qkv": 8.0}, "clip_qkv = 8.0 is not supported"),
        ("olmoe", {"head_dim": 20}, "head_dim = 20 contradicts"),
        ("olmoe", {"router_aux_loss_coef": -1}, "router_aux_loss_coef = -1 must be 0 or a"),
        ("qwen3_moe", {"mlp_only_layers": ["0"]}, "must be a list of layer indices"),
        ("qwen3_moe", {"shared_expert_intermediate_size": 64}, "only 0 is"),
        ("qwen3_moe", {"use_qk_norm": False}, "only true is"),
    ],
)
def test_an_unsupported_setting_is_refused_by_name(family, keys, message):
    with pytest.raises(InputError, match=message):
        parse_architecture(FAMILY_CONFIGS[family] | keys)


@pytest.mark.parametrize("key", ["num_experts", "num_local_experts"])
@pytest.mark.parametrize("family", SPARSE_FAMILIES)
def test_either_spelling_overrides_the_expert_count(family, key):
    model = override_model(Model(FAMILY_CONFIGS[family]), {key: 9})
    assert parse_architecture(model.config).experts.expert_count == 9


def test_an_export_has_the_expert_count_of_transformers_4_and_generates(tmp_path):
    keys = {"num_local_experts": 7, "output_router_logits": True, "router_aux_loss_coef": 0}
    config = {k: v for k, v in FAMILY_CONFIGS["qwen3_moe"].items() if k != "num_experts"} | keys
    job = replace(build_tiny_job(tmp_path), model=Model(config))
    export_trainer(job, ReferenceTrainer(job, 1), tmp_path / "model")
    assert json.loads((tmp_path / "model/config.json").read_text())["num_experts"] == 7
    prompt = torch.tensor([[5, 6, 7]])
    assert peer.load_model(tmp_path / "model").generate(prompt, max_new_tokens=3).shape == (1, 6)


@pytest.mark.parametrize("family", SPARSE_FAMILIES)
def test_both_layouts_of_transformers_import_alike_and_export_by_expert(tmp_path, family):
    # With 40 experts, a chunk has several.
    count_key = parse_architecture(FAMILY_CONFIGS[family]).expert_count_key
    job = build_tiny_job(tmp_path, family, config={count_key: 40, "num_hidden_layers": 1})
    model = peer.create_peer_model(tmp_path / "raw", job.model.config)
    model.save_pretrained(tmp_path / "published")
    model.save_pretrained(tmp_path / "fused", save_original_format=False)
    expected = load_file(tmp_path / "published/model.safetensors")
    assert len(load_file(tmp_path / "fused/model.safetensors")) < 40 < len(expected)
    for name in ("published", "fused"):
        export_trainer(job, load_trainer(job, tmp_path / name), tmp_path / f"{name}-export")
        actual = load_file(tmp_path / f"{name}-export/model.safetensors")
        torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def test_a_fused_tensor_in_another_orientation_is_refused(tmp_path):
    model = peer.create_peer_model(tmp_path, FAMILY_CONFIGS["olmoe"])
    tensors = model.state_dict()
    name = "model.layers.1.mlp.experts.down_proj"
    tensors[name] = tensors[name].mT.contiguous()
    save_file(tensors, tmp_path / "model.safetensors")
    with pytest.raises(InputError, match=rf"{name} has shape \[18, 12, 48\], .* \[18, 48, 12\]"):
        read_model(init_from=str(tmp_path))


@pytest.mark.parametrize("packing", ["concatenate", "document"])
def test_a_step_logs_the_balancing_loss_and_the_loads_of_transformers(tmp_path, packing):
    job = build_tiny_job(tmp_path, "qwen3_moe", config={"initializer_range": 0.15}, packing=packing)
    model = peer.create_peer_model(tmp_path / "model", job.model.config)
    model.save_pretrained(tmp_path / "model")
    statistics = dict(load_trainer(job, tmp_path / "model").run_step(1)[0].statistics)

    samples = peer.read_step_samples(job, 1)
    loss = peer.compute_peer_balancing_loss(model, samples).item()
    outputs = [model(torch.from_numpy(s[None, :-1]), output_router_logits=True) for s in samples]
    layers = zip(*(output.router_logits for output in outputs), strict=True)
    counts = [torch.cat(logits).topk(3).indices.ravel().bincount(minlength=7) for logits in layers]
    loads = [(count.max() / count.double().mean()).item() for count in counts]
    assert statistics["balancing_loss"] == pytest.approx([loss], rel=1e-6)
    assert statistics["expert_load"] == pytest.approx(loads, abs=0.001)


def test_the_balancing_loss_changes_only_the_gradient_and_0_removes_it(tmp_path):
    jobs = [build_tiny_job(tmp_path, "mixtral", config={"router_aux_loss_coef": c}) for c in (0, 1)]
    without, balanced = (ReferenceTrainer(job, 1).run_step(1)[0] for job in jobs)
    assert without.loss == balanced.loss
    assert without.gradient_norm != balanced.gradient_norm
    assert [name for name, _ in without.statistics if "_norm/" not in name] == ["expert_load"]


def test_a_resume_may_change_the_coefficient_but_not_the_selection(tmp_path):
    job = build_tiny_job(tmp_path, "mixtral")
    model = override_model(job.model, {"router_aux_loss_coef": 0, "num_experts_per_tok": 1})
    resumed = replace(job, model=model)
    changes = list_model_changes(job, resumed)
    assert [change.key for change in changes] == ["model.config.num_experts_per_tok"]
    graphs = map(build_graph, (job, resumed))
    old, new = ([(c.parameter.name, c.region) for c in graph.chunks] for graph in graphs)
    assert old == new


@pytest.mark.parametrize("top_k", [1, 2])
def test_idle_experts_repeat_no_step_and_still_decay(tmp_path, monkeypatch, top_k):
    """With one renormalized expert, the router has no gradient either."""
    config = {"num_experts_per_tok": top_k, "router_aux_loss_coef": 0}
    optimizer = Optimizer(learning_rate=1e-2, weight_decay=0.5, schedule="constant")
    job = build_tiny_job(tmp_path, "mixtral", config=config, optimizer=optimizer)
    write_collapsed_model(job, tmp_path / "model")
    trainer = load_trainer(job, tmp_path / "model")
    idle_chunk = next(c for c in reversed(trainer.graph.chunks) if "experts" in c.parameter.name)
    weights = trainer.states[idle_chunk.number].weights
    expected = weights * (1 - 1e-2 * 0.5)
    scales = []
    compute_gradients = trainer.compute_gradients

    def record_scale(step, scale):
        scales.append(scale)
        return compute_gradients(step, scale)

    monkeypatch.setattr(trainer, "compute_gradients", record_scale)
    metrics, _ = trainer.run_step(1)
    assert dict(metrics.statistics)["expert_load"] == (4 / top_k,) * 3
    assert scales == [StepScale()]
    assert metrics.next_gradient_exponent == 0
    assert not trainer.gradients[idle_chunk.number].any()
    np.testing.assert_allclose(weights, expected, rtol=1e-6)


def test_the_experts_of_a_30b_model_are_few_parameters_and_cost_their_active_flops(tmp_path):
    config = read_published_config("Qwen3-30B-A3B")
    token_block, feature_block = get_default_blocks(config, 4096)
    assert (token_block, feature_block) == (2048, 512)
    job = build_tiny_job(tmp_path, "qwen3_moe", config=config, feature_block=feature_block)
    graph = build_graph(job)
    assert graph.parameter_count == 30_532_122_624
    assert len(graph.parameters) < 600
    assert len(graph.chunks) < 2 * 4096
    token_flops = measure_model_work(job, graph).step_flops / (8 * 32)
    assert token_flops == pytest.approx(6 * 3.04e9, rel=0.01)
