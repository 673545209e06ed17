"""`tokenize`, Transformers on the source, and Transformers on an export give the same ids."""

import json

import pytest
from msgspec.structs import replace
from transformers import AutoTokenizer, GenerationConfig

from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError
from tests.support.checkpoints import read_relative_tree, write_constant_model
from tests.support.commands import write_job_file
from tests.support.jobs import TINY_CONFIGS, build_tiny_job
from tests.support.models import read_model
from tests.support.tokenizers import TEXT, tokenize_text, write_tokenizer

pytestmark = pytest.mark.process

ADDED_TOKEN = {"added_tokens_decoder": {"5": {"content": "<turn>", "special": True}}}
LEGACY_FILES = {
    "added_tokens.json": {"<turn>": 5},
    "special_tokens_map.json": {"pad_token": "it's", "additional_special_tokens": ["12345"]},
}


def encode_with_transformers(directory, text=TEXT):
    tokenizer = AutoTokenizer.from_pretrained(directory)
    return [*tokenizer.encode(text), tokenizer.eos_token_id]


@pytest.mark.parametrize(
    ("family", "style", "settings"),
    [
        ("qwen2", "words", ADDED_TOKEN),
        ("qwen2", "byte-level", {"tokenizer_class": "GPT2Tokenizer"}),
        ("qwen2", "prepend", {"tokenizer_class": "LlamaTokenizer"}),
        ("gpt2", "words", {"files": LEGACY_FILES}),
        ("mistral", "prepend", {"tokenizer_class": "LlamaTokenizer"}),
        ("llama", "byte-level", {"files": {"config.json": {"model_type": "gpt2"}}}),
        ("llama", "byte-level", {"split_special_tokens": True}),
    ],
)
def test_ids_are_those_of_transformers(tmp_path, family, style, settings):
    source = write_tokenizer(tmp_path / "tokenizer", style, **settings)
    expected = encode_with_transformers(source)
    assert tokenize_text(tmp_path, source) == expected
    job = resolve_job(write_job_file(tmp_path, family, model={"tokenizer": "tokenizer"}))
    assert encode_with_transformers(write_constant_model(job, tmp_path / "model")) == expected


@pytest.mark.parametrize("family", TINY_CONFIGS)
def test_the_exported_bytes_tokenizer_gives_bytes(tmp_path, family):
    path = write_job_file(
        tmp_path, family, config={"vocab_size": 256}, model={"tokenizer": "bytes"}
    )
    directory = write_constant_model(resolve_job(path), tmp_path / "model")
    text = f"{TEXT}\0end"
    assert encode_with_transformers(directory, text) == [*text.encode(), 0]


def test_a_qwen2_export_also_loads_with_trust_remote_code(tmp_path, monkeypatch):
    monkeypatch.setattr("transformers.dynamic_module_utils.HF_MODULES_CACHE", f"{tmp_path}/modules")
    path = write_job_file(
        tmp_path, "qwen2", config={"vocab_size": 256}, model={"tokenizer": "bytes"}
    )
    directory = write_constant_model(resolve_job(path), tmp_path / "model")
    AutoTokenizer.from_pretrained(directory, trust_remote_code=True).save_pretrained(tmp_path)
    assert encode_with_transformers(tmp_path) == [*TEXT.encode(), 0]


def test_bos_can_be_forced_and_omitted(tmp_path):
    source = write_tokenizer(tmp_path / "tokenizer")
    assert tokenize_text(tmp_path, source, "red kite", adds_bos=False) == [3, 4, 2]
    path = source / "tokenizer.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"post_processor": None}))
    assert tokenize_text(tmp_path, source, "red kite") == [3, 4, 2]
    assert tokenize_text(tmp_path, source, "red kite", adds_bos=True) == [1, 3, 4, 2]
    with pytest.raises(InputError, match="--bos"):
        tokenize_text(tmp_path, "bytes", adds_bos=True)


def test_a_long_document_has_one_bos(tmp_path):
    source = write_tokenizer(tmp_path / "tokenizer")
    assert tokenize_text(tmp_path, source, "red kite " * 20_000) == [1, *[3, 4] * 20_000, 2]


@pytest.mark.parametrize(("name", "id_count"), [("bytes", 256), ("tokenizer", 6)])
def test_a_tokenizer_larger_than_the_vocabulary_is_refused(tmp_path, name, id_count):
    write_tokenizer(tmp_path / "tokenizer", **ADDED_TOKEN)
    path = write_job_file(tmp_path, config={"vocab_size": 5}, model={"tokenizer": name})
    with pytest.raises(InputError, match=f"has {id_count} ids, .* vocab_size = 5"):
        resolve_job(path)


def test_an_export_keeps_the_generation_config_and_all_chat_templates(tmp_path):
    job = build_tiny_job(tmp_path)
    base = write_tokenizer(write_constant_model(job, tmp_path / "base"))
    tokenizer = AutoTokenizer.from_pretrained(base)
    tokenizer.chat_template = {"default": "{{ 1 }}", "tool_use": "{{ 2 }}"}
    tokenizer.save_pretrained(base)
    GenerationConfig(eos_token_id=[0, 2], do_sample=True, temperature=0.6).save_pretrained(base)
    job = replace(job, model=read_model(init_from=str(base)))
    directory = write_constant_model(job, tmp_path / "model")
    actual, expected = map(read_relative_tree, (directory, base))
    settings = [json.loads(tree.pop("tokenizer_config.json")) for tree in (actual, expected)]
    recorded_names = {*json.loads(actual.pop("soapstone_files.json")), "model.safetensors"}
    assert recorded_names == {*actual, "tokenizer_config.json"} - {"config.json"}
    assert actual == expected
    assert settings[0] == settings[1] | {  # Transformers 4.57 needs these two keys.
        "tokenizer_class": "PreTrainedTokenizerFast",
        "model_input_names": ["input_ids", "attention_mask"],
    }
    assert AutoTokenizer.from_pretrained(directory).chat_template == tokenizer.chat_template
    # With those keys, every byte is kept, also in a layout that no export writes.
    (base / "tokenizer_config.json").write_text(json.dumps(settings[0], indent=7))
    record = {"soapstone_files.json": (directory / "soapstone_files.json").read_bytes()}
    for source in (base, directory):
        job = replace(job, model=read_model(init_from=str(source)))
        copy = write_constant_model(job, tmp_path / f"{source.name}-copy")
        assert read_relative_tree(copy) == read_relative_tree(source) | record
