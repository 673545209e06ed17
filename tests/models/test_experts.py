"""What only the families with experts have: their metrics, keys, layouts and extreme routings."""

import msgspec
import pytest
import torch
from safetensors.torch import save_file

from soapstone.models.build import build_graph
from soapstone.models.config import read_model
from soapstone.models.overrides import override_model
from soapstone.models.registry import parse_architecture
from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from soapstone.spec.errors import InputError
from soapstone.spec.job import Model
from tests.support import transformers_peer as peer
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import FAMILY_CONFIGS, SPARSE_FAMILIES, build_tiny_job


def import_peer(directory, model, **options):
    """Return a job that starts from the state dict of `model`, in which experts are fused."""
    save_file(model.state_dict(), directory / "model.safetensors")
    job = build_tiny_job(directory / "data", model.config.model_type, **options)
    return msgspec.structs.replace(job, model=read_model(init_from=str(directory)))


@pytest.mark.parametrize("family", SPARSE_FAMILIES)
def test_fused_checkpoint_gives_the_loads_and_balancing_loss_of_transformers(tmp_path, family):
    config = FAMILY_CONFIGS[family] | {"initializer_range": 0.15, "pad_token_id": None}
    model = peer.create_peer_model(tmp_path, config)
    job = import_peer(tmp_path, model, packing="document")
    metrics, _ = ReferenceTrainer(job, 1).run_step(1)

    samples = peer.read_step_samples(job, 1)
    with torch.no_grad():
        loss = peer.compute_peer_loss(model, samples).item()
        balancing_loss = peer.compute_balancing_loss(model, samples).item()
        outputs = [model(torch.tensor(s[None, :-1]), output_router_logits=True) for s in samples]
    assert metrics.loss == pytest.approx(loss, rel=1e-5)
    assert metrics.balancing_loss == pytest.approx(balancing_loss, rel=1e-5)
    logits = torch.cat([torch.stack(output.router_logits) for output in outputs], dim=1)
    choices = logits.topk(model.config.num_experts_per_tok).indices.flatten(1)
    counts = torch.nn.functional.one_hot(choices, logits.shape[2]).sum(dim=1).double()
    loads = counts / counts.mean()
    assert metrics.max_expert_loads == pytest.approx(loads.amax(dim=1).tolist(), abs=1e-4)
    assert metrics.min_expert_loads == pytest.approx(loads.amin(dim=1).tolist(), abs=1e-4)


@pytest.mark.parametrize("precision", ["fp32", "int8"])
def test_all_tokens_may_choose_the_same_experts(tmp_path, precision):
    model = peer.create_peer_model(tmp_path, FAMILY_CONFIGS["olmoe"] | {"num_hidden_layers": 1})
    for layer in model.model.layers:
        layer.mlp.gate.weight.data.zero_()
    job = import_peer(tmp_path, model, precision=precision, last_step=2, sequence_length=45)
    expected = run_reference(job)
    assert expected[0][0].max_expert_loads == (20 / 4,)
    for strategy, seed in (("tensor", 0), ("pipeline", 0), ("random", 1), ("random", 2)):
        with use_one_cpu():
            assert run_engines(job, plan_job(job, build_cluster(3), strategy, seed)) == expected


def test_a_coefficient_of_zero_removes_the_balancing_loss(tmp_path):
    job = build_tiny_job(tmp_path, "mixtral", config={"router_aux_loss_coef": 0}, last_step=1)
    ((metrics, _),) = run_reference(job)
    assert not any("balance" in operator.name for operator in build_graph(job).operators)
    assert metrics.balancing_loss is None
    assert len(metrics.max_expert_loads) == 3


@pytest.mark.parametrize(
    ("family", "keys", "message"),
    [
        ("mixtral", {"num_experts_per_tok": 7}, "= 7 exceeds num_local_experts = 6"),
        ("mixtral", {"router_jitter_noise": 0.1}, "router_jitter_noise = 0.1 is not supported"),
        ("mixtral", {"norm_topk_prob": False}, "norm_topk_prob = false is not supported"),
        ("olmoe", {"clip_qkv": 8}, "clip_qkv = 8 is not supported"),
        ("olmoe", {"router_aux_loss_coef": -1}, "must be a number of at least 0"),
        ("olmoe", {"num_experts": 5000}, "exceeds the limit of 4096"),
        ("qwen3_moe", {"num_local_experts": 8}, "contradicts num_experts = 7"),
        ("qwen3_moe", {"mlp_only_layers": "1"}, "must be a list of layer indices"),
    ],
)
def test_invalid_keys_are_refused_by_name(family, keys, message):
    with pytest.raises(InputError, match=message):
        parse_architecture(FAMILY_CONFIGS[family] | keys)


def test_either_spelling_overrides_the_expert_count_for_transformers_4():
    saved = dict(FAMILY_CONFIGS["qwen3_moe"])
    saved["num_local_experts"] = saved.pop("num_experts")
    for key in ("num_experts", "num_local_experts"):
        config = override_model(Model(saved), {key: 9}).config
        assert parse_architecture(config).get_export_keys(config)["num_experts"] == 9
