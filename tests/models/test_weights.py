"""Import, random initialization and export of weights."""

import json
import random

import msgspec
import numpy as np
import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

from soapstone.models import weights as weights_module
from soapstone.models.build import build_graph
from soapstone.models.export import write_model
from soapstone.models.overrides import override_model
from soapstone.models.registry import parse_architecture
from soapstone.models.weights import load_initial_weights
from soapstone.spec.errors import DataChangedError, InputError
from tests.support import transformers_peer as peer
from tests.support.jobs import FAMILY_CONFIGS, build_tiny_job
from tests.support.models import read_model
from tests.support.transformers_peer import load_model


def load_chunks(job, step=1):
    graph = build_graph(job)
    chunks = graph.chunks[::step]
    targets = {c.number: np.full(c.region.element_count, np.nan, np.float32) for c in chunks}
    load_initial_weights(job, graph, targets)
    return targets


def export_job(job, directory, **options):
    chunks = load_chunks(job)
    write_model(job, build_graph(job), lambda chunk: chunks.pop(chunk.number), directory, **options)
    assert not chunks


def import_job(directory, family):
    job = build_tiny_job(directory.parent / "data", family)
    return msgspec.structs.replace(job, model=read_model(init_from=str(directory)))


def assert_same_weights(actual, expected, dtype=torch.float32):
    for name, tensor in expected.state_dict().items():
        assert torch.equal(actual.state_dict()[name], tensor.to(dtype)), name


@pytest.mark.parametrize("family", FAMILY_CONFIGS)
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
def test_sharded_checkpoint_survives_import_and_export(tmp_path, monkeypatch, family, dtype):
    monkeypatch.setattr(weights_module, "BLOCK_BYTES", 2000)
    model = peer.create_peer_model(tmp_path / "in", FAMILY_CONFIGS[family]).to(dtype)
    model.save_pretrained(tmp_path / "in", max_shard_size="40KB")
    job = import_job(tmp_path / "in", family)
    export_job(job, tmp_path / "out", max_shard_bytes=100_000)

    assert len(job.model.weights) > 2
    assert len(list((tmp_path / "out").glob("model-*.safetensors"))) > 2
    assert_same_weights(load_model(tmp_path / "out"), model)


@pytest.mark.parametrize("dtype", ["bfloat16", "float16"])
def test_export_rounds_to_nearest_even(tmp_path, dtype):
    job = build_tiny_job(tmp_path)
    export_job(job, tmp_path / "exact")
    export_job(job, tmp_path / "rounded", dtype=dtype)
    rounded = load_model(tmp_path / "rounded")
    exact = load_model(tmp_path / "exact")
    assert rounded.dtype == getattr(torch, dtype)
    assert_same_weights(rounded, exact, rounded.dtype)


@pytest.mark.parametrize("family", ["gpt2", "qwen2", "gemma3_text"])
def test_imports_a_base_model_without_prefix(tmp_path, family):
    model = peer.create_peer_model(tmp_path / "in", FAMILY_CONFIGS[family])
    model.base_model.save_pretrained(tmp_path / "in")
    export_job(import_job(tmp_path / "in", family), tmp_path / "out")
    assert_same_weights(load_model(tmp_path / "out"), model)


@pytest.mark.parametrize("family", ["gpt2", "llama", "gpt_neox"])
def test_a_subset_of_chunks_gets_the_same_values(tmp_path, family):
    drawn = build_tiny_job(tmp_path, family)
    export_job(drawn, tmp_path / "model")
    expected = load_chunks(drawn)
    for job in (drawn, import_job(tmp_path / "model", family)):
        for number, values in load_chunks(job, step=3).items():
            np.testing.assert_array_equal(values, expected[number])


@pytest.mark.parametrize("family", FAMILY_CONFIGS)
def test_random_weights_are_distributed_as_in_transformers(tmp_path, family):
    job = build_tiny_job(tmp_path, family, config={"initializer_range": 0.1, "pad_token_id": 70})
    export_job(job, tmp_path / "model")
    actual = load_model(tmp_path / "model")
    torch.manual_seed(0)
    expected = transformers.AutoModelForCausalLM.from_config(actual.config).state_dict()
    for name, tensor in actual.state_dict().items():
        assert tensor.mean().item() == pytest.approx(expected[name].mean().item(), abs=0.02), name
        assert tensor.std().item() == pytest.approx(expected[name].std().item(), rel=0.15), name
    assert actual.get_input_embeddings().weight[70].any() == (family in ("gpt2", "gpt_neox"))


NORM = "model.norm.weight"
EMBEDDING = "model.embed_tokens.weight"


@pytest.fixture
def checkpoint(tmp_path):
    """A directory with a tied qwen2 model."""
    export_job(build_tiny_job(tmp_path, "qwen2"), tmp_path / "model")
    return tmp_path / "model"


def edit_tensors(directory, changes):
    tensors = load_file(directory / "model.safetensors") | changes
    kept = {name: tensor.clone() for name, tensor in tensors.items() if tensor is not None}
    save_file(kept, directory / "model.safetensors")


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({NORM: None}, "no tensor model.norm.weight"),
        ({NORM: torch.ones(47)}, r"model.norm.weight has shape \[47\], .* needs \[48\]"),
        ({NORM: torch.ones(48, dtype=torch.int8)}, "model.norm.weight has dtype I8"),
        ({"model.norm.bias": torch.ones(48)}, "no use for model.norm.bias"),
        ({"norm.weight": torch.ones(48)}, "norm.weight twice"),
        ({"lm_head.weight": torch.ones(101, 48)}, "tie_word_embeddings"),
    ],
)
def test_refuses_a_checkpoint_that_does_not_match_its_config(checkpoint, changes, message):
    edit_tensors(checkpoint, changes)
    with pytest.raises(InputError, match=message):
        read_model(init_from=str(checkpoint))


@pytest.mark.parametrize("keeps_embedding", [True, False])
def test_accepts_a_stored_tied_head_and_old_buffers(checkpoint, keeps_embedding):
    expected = load_chunks(import_job(checkpoint, "qwen2"))
    table = load_file(checkpoint / "model.safetensors")[EMBEDDING].clone()
    changes = {"lm_head.weight": table, EMBEDDING: table if keeps_embedding else None}
    edit_tensors(checkpoint, changes | {"model.rotary_emb.inv_freq": torch.ones(4)})
    np.testing.assert_equal(load_chunks(import_job(checkpoint, "qwen2")), expected)


def test_refuses_missing_and_truncated_weights(checkpoint):
    path = checkpoint / "model.safetensors"
    content = path.read_bytes()
    for size in (0, 5, 100, len(content) - 1):
        path.write_bytes(content[:size])
        with pytest.raises(InputError, match=r"model\.safetensors is truncated"):
            read_model(init_from=str(checkpoint))
    path.unlink()
    with pytest.raises(InputError, match=r"has no file model\.safetensors"):
        read_model(init_from=str(checkpoint))
    with pytest.raises(InputError, match=r"model\.init_from = .* is not a directory"):
        read_model(init_from=str(checkpoint / "absent"))


def test_a_mutated_header_is_refused_or_loads(checkpoint):
    path = checkpoint / "model.safetensors"
    generator = random.Random(0)
    content = path.read_bytes()
    refusal_count = 0
    for _ in range(300):
        mutated = bytearray(content)
        offset = generator.randrange(8 + int.from_bytes(content[:8], "little"))
        mutated[offset] = generator.choice(b'0123456789-[]{}",\x00\xff')
        path.write_bytes(mutated)
        try:
            read_model(init_from=str(checkpoint))
        except InputError:
            refusal_count += 1
    assert refusal_count > 250


def test_detects_weights_that_changed_after_submission(checkpoint):
    job = import_job(checkpoint, "qwen2")
    export_job(build_tiny_job(checkpoint.parent, "qwen2", seed=2), checkpoint)
    with pytest.raises(DataChangedError):
        load_chunks(job)


def test_export_replaces_only_the_previous_model(tmp_path):
    job = build_tiny_job(tmp_path)
    directory = tmp_path / "model"
    export_job(job, directory, max_shard_bytes=100_000)
    (directory / "notes.txt").write_text("kept")
    export_job(job, directory)
    names = sorted(path.name for path in directory.iterdir())
    assert names == ["config.json", "model.safetensors", "notes.txt"]
    config = json.loads((directory / "config.json").read_text())
    assert config["architectures"] == ["LlamaForCausalLM"]


@pytest.mark.parametrize("table", [{"rope_type": "default"}, {"rope_type": "linear", "factor": 2}])
def test_export_states_rope_settings_for_transformers_4_too(tmp_path, table):
    """Transformers 4 ignores `rope_parameters`, and would assume `rope_theta` = 10000."""
    parameters = table | {"rope_theta": 500.0}
    config = {k: v for k, v in FAMILY_CONFIGS["llama"].items() if not k.startswith("rope")}
    job = build_tiny_job(tmp_path)
    model = msgspec.structs.replace(job.model, config=config | {"rope_parameters": parameters})
    export_job(msgspec.structs.replace(job, model=model), tmp_path / "model")
    exported = read_model(init_from=str(tmp_path / "model")).config
    assert (exported["rope_theta"], exported["rope_scaling"]) == (500.0, parameters)
    assert load_model(tmp_path / "model").config.rope_parameters == parameters


LINEAR_TABLE = {"rope_type": "linear", "factor": 8.0, "rope_theta": 500.0}


@pytest.mark.parametrize(
    ("family", "table", "expected"),
    [
        (
            "gemma3_text",
            {"full_attention": LINEAR_TABLE, "sliding_attention": {"rope_theta": 50.0}},
            {"rope_scaling": LINEAR_TABLE, "rope_theta": 500.0, "rope_local_base_freq": 50.0},
        ),
        ("olmo2", {"rope_theta": 500.0}, {"rope_scaling": None, "rope_theta": 500.0}),
        ("olmo2", LINEAR_TABLE, {"rope_scaling": {"type": "linear", "factor": 8.0}}),
        (
            "gpt_neox",
            {"rope_theta": 500.0, "partial_rotary_factor": 0.5},
            {"rotary_pct": 0.5, "rotary_emb_base": 500.0},
        ),
        (
            "qwen3",
            {"rope_theta": 500.0},
            {"rope_theta": 500.0, "rope_scaling": {"rope_type": "default", "rope_theta": 500.0}},
        ),
        (
            "qwen3",
            {"rope_type": "yarn", "factor": None},
            {"rope_scaling": {"rope_type": "yarn", "factor": 1.0}},
        ),
    ],
)
def test_export_has_the_rope_keys_of_each_family_in_transformers_4(
    tmp_path, family, table, expected
):
    job = build_tiny_job(tmp_path, family, config={"rope_parameters": table})
    export_job(job, tmp_path / "model")
    exported = read_model(init_from=str(tmp_path / "model")).config
    assert {key: exported[key] for key in expected} == expected
    assert vars(parse_architecture(exported)) == vars(parse_architecture(job.model.config))
    load_model(tmp_path / "model")


@pytest.mark.parametrize("scaling", [None, {"rope_type": "linear", "factor": 2.0}])
def test_overrides_change_the_rope_base_of_all_layers_of_olmo3(tmp_path, scaling):
    job = build_tiny_job(tmp_path, "olmo3", config={"rope_theta": 5e5, "rope_scaling": scaling})
    overrides = {"rope_theta": 1e6, "rope_parameters": {"sliding_attention": {"rope_theta": 1e6}}}
    job = msgspec.structs.replace(job, model=override_model(job.model, overrides))
    export_job(job, tmp_path / "model")
    tables = load_model(tmp_path / "model").config.rope_parameters
    unscaled = {"rope_type": "default", "rope_theta": 1e6}
    assert tables == {"sliding_attention": unscaled, "full_attention": unscaled | (scaling or {})}
    exported = json.loads((tmp_path / "model/config.json").read_text())
    assert (exported["rope_theta"], exported["rope_scaling"]) == (1e6, scaling)


def test_imports_both_head_names_and_the_old_buffers_of_gpt_neox(tmp_path):
    directory = tmp_path / "model"
    job = build_tiny_job(tmp_path, "gpt_neox")
    export_job(job, directory)
    head = load_file(directory / "model.safetensors")["embed_out.weight"].clone()
    names = ("bias", "masked_bias", "rotary_emb.inv_freq")
    buffers = {f"gpt_neox.layers.0.attention.{name}": torch.ones(4) for name in names}
    edit_tensors(directory, buffers | {"embed_out.weight": None, "lm_head.weight": head})
    np.testing.assert_equal(load_chunks(import_job(directory, "gpt_neox")), load_chunks(job))


def test_failed_export_changes_nothing(tmp_path):
    job = build_tiny_job(tmp_path)
    export_job(job, tmp_path / "old")
    before = {path: path.is_file() and path.read_bytes() for path in tmp_path.rglob("*")}
    some_chunks = load_chunks(job, step=2)
    for name in ("old", "new"):
        with pytest.raises(KeyError):
            write_model(job, build_graph(job), lambda c: some_chunks[c.number], tmp_path / name)
    assert {path: path.is_file() and path.read_bytes() for path in tmp_path.rglob("*")} == before


@pytest.mark.parametrize("family", FAMILY_CONFIGS)
def test_export_has_a_tokenizer_that_init_from_inherits(tmp_path, family):
    job = build_tiny_job(tmp_path, family, config={"vocab_size": 256})
    job = msgspec.structs.replace(job, model=msgspec.structs.replace(job.model, tokenizer="bytes"))
    export_job(job, tmp_path / "first")
    export_job(import_job(tmp_path / "first", family), tmp_path / "second")

    tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path / "second")
    text = "Né à 東京\n"
    assert tokenizer.encode(text) == list(text.encode())
    assert tokenizer.decode(list(text.encode())) == text
    assert tokenizer.eos_token_id == 0


def test_a_hub_id_downloads_only_the_files_that_it_needs(checkpoint, tmp_path, monkeypatch):
    cache = tmp_path / "cache"
    cache.mkdir()
    (checkpoint / "consolidated.safetensors").write_text("unused")

    def download_snapshot(name, revision, allow_patterns):
        if (name, revision) != ("lab/tiny", None):
            raise OSError("404 Not Found\nDetails")
        for path in checkpoint.iterdir():
            if path.name in allow_patterns:
                (cache / path.name).write_bytes(path.read_bytes())
        return str(cache)

    monkeypatch.setattr("huggingface_hub.snapshot_download", download_snapshot)
    model = read_model(init_from="lab/tiny")
    assert [file.url for file in model.weights] == [str(cache / "model.safetensors")]
    assert sorted(path.name for path in cache.iterdir()) == ["config.json", "model.safetensors"]
    with pytest.raises(InputError, match=r"init_from = 'lab/absent' .*: 404 Not Found$"):
        read_model(init_from="lab/absent")
