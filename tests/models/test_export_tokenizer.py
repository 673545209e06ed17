"""An export has the whole tokenizer, in a form that Transformers 4.57 reads, and its token ids."""

import hashlib
import json
from pathlib import Path

import pytest
import transformers
from tokenizers import Tokenizer
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer, GenerationConfig

from soapstone.data.tokenizer import build_bytes_files
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError, InputWarning
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file
from tests.support.tokenizers import TEXT, write_tokenizer

pytestmark = pytest.mark.process


@pytest.fixture(autouse=True)
def use_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_checkpoint(files=None, **config):
    job = resolve_job(write_job_file(Path(), config=config))
    return write_constant_model(job, Path("base"), tokenizer_files=files)


def resolve_fine_tuning(*overrides, **options):
    overrides = ["model.config=", "model.init_from=base", *overrides]
    return resolve_job(Path("job.toml"), overrides, **options)


def export_model(job):
    return write_constant_model(job, Path("model"))


@pytest.mark.parametrize("name", ["spiece.model", "sentencepiece.bpe.model", "tekken.json"])
def test_a_vocabulary_under_another_name_is_exported(name):
    base = write_checkpoint({"tokenizer_config.json": b"{}"})
    with pytest.warns(InputWarning, match="has settings, but none of"):
        stored = resolve_fine_tuning()
    (base / name).write_text("[1]")
    for job in (resolve_fine_tuning(), resolve_fine_tuning(previous=stored)):
        assert (export_model(job) / name).read_text() == "[1]"


def test_a_checkpoint_may_lack_the_rows_of_added_tokens_only():
    added = {"added_tokens_decoder": {"5": {"content": "<image>", "special": True}}}
    write_tokenizer(write_checkpoint(vocab_size=5), **added)
    with pytest.warns(InputWarning, match="has 6 ids, .* added tokens"):
        assert len(AutoTokenizer.from_pretrained(export_model(resolve_fine_tuning()))) == 6
    write_tokenizer("larger", "byte-level")
    with pytest.raises(InputError, match="vocab_size = 5; name another tokenizer"):
        resolve_fine_tuning("model.tokenizer=larger")


def test_a_tokenizer_with_two_readings_is_refused_until_one_is_chosen():
    """Without a config, the class drops the prefix space. Beside `olmo2`, it is not used."""
    source = write_tokenizer("source", "byte-level", tokenizer_class="GPT2Tokenizer")
    path = write_job_file(Path(), "olmo2")
    with pytest.raises(InputError, match="the ids of the token files are unknown"):
        resolve_job(path, ["model.tokenizer=source"])
    AutoTokenizer.from_pretrained(source).save_pretrained("saved")
    write_tokenizer("generic", "byte-level", tokenizer_class="PreTrainedTokenizerFast")
    ids = []
    for name in ("saved", "generic"):
        directory = export_model(resolve_job(path, [f"model.tokenizer={name}"]))
        ids.append(AutoTokenizer.from_pretrained(directory).encode(TEXT))
        assert ids[-1] == AutoTokenizer.from_pretrained(name).encode(TEXT)
    assert ids[0] != ids[1]


@pytest.mark.parametrize("family", ["llama", "qwen2"])
def test_settings_that_only_transformers_5_reads_are_converted(family):
    settings = {"tokenizer_class": "TokenizersBackend", "extra_special_tokens": ["<turn>"]}
    source = AutoTokenizer.from_pretrained(write_tokenizer("source", **settings))
    directory = export_model(
        resolve_job(write_job_file(Path(), family), ["model.tokenizer=source"])
    )
    settings = json.loads((directory / "tokenizer_config.json").read_text())
    assert settings["tokenizer_class"] == "PreTrainedTokenizerFast"
    assert "extra_special_tokens" not in settings
    assert "token_type_ids" not in settings["model_input_names"]
    exported = AutoTokenizer.from_pretrained(directory)
    assert exported.encode(TEXT) == source.encode(TEXT)
    assert exported.all_special_tokens == source.all_special_tokens


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"tokenizer_class": "OLMoTokenizer"},
        {"tokenizer_class": "Lab", "auto_map": {"AutoTokenizer": [None, "lab.Lab"]}},
        {"tokenizer_class": "PreTrainedTokenizerFast"},
    ],
)
def test_an_export_states_what_transformers_4_would_guess(settings):
    """4.57 has another default class, and replaces the prefix space with its default."""
    write_tokenizer("source", "byte-level", **settings)
    directory = export_model(resolve_job(write_job_file(Path()), ["model.tokenizer=source"]))
    exported = json.loads((directory / "tokenizer_config.json").read_text())
    assert exported["tokenizer_class"] == "PreTrainedTokenizerFast"
    assert exported["add_prefix_space"] and "auto_map" not in exported
    expected = Tokenizer.from_file("source/tokenizer.json").encode(TEXT).ids
    tokenizer = AutoTokenizer.from_pretrained(directory, trust_remote_code=False)
    assert tokenizer.encode(TEXT) == expected


@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
@pytest.mark.parametrize("name", ["GPT2Tokenizer", "LlamaTokenizer"])
def test_an_export_stores_a_pipeline_that_transformers_5_has_rebuilt(name):
    """4.57 runs `tokenizer.json`, whatever the class."""
    base = write_tokenizer(write_checkpoint(), "sentencepiece", tokenizer_class=name)
    exported = Tokenizer.from_file(str(export_model(resolve_fine_tuning()) / "tokenizer.json"))
    assert exported.encode(TEXT).ids == AutoTokenizer.from_pretrained(base).encode(TEXT)


@pytest.mark.parametrize(
    ("name", "options", "settings", "is_rewritten"),
    [
        ("LlamaTokenizer", {"add_bos_token": True}, {}, False),
        ("LlamaTokenizer", {"add_bos_token": False}, {}, True),
        ("LlamaTokenizer", {"add_bos_token": True, "add_eos_token": True}, {}, True),
        ("LlamaTokenizer", {"add_bos_token": True, "add_prefix_space": True}, {}, True),
        ("GemmaTokenizer", {"add_bos_token": False}, {}, True),
        ("GPTNeoXTokenizer", {"add_bos_token": False}, {}, False),
        ("GPTNeoXTokenizer", {"add_bos_token": False}, {"add_bos_token": True}, True),
    ],
)
def test_no_class_of_transformers_4_changes_the_enclosing_ids(
    name, options, settings, is_rewritten
):
    """In 4.57 these classes replace the post-processor, which the generic class keeps."""
    tokens = ["<unk>", "<s>", "</s>", "\u2581", "a", "b", "ab"]
    vocabulary = {token: index for index, token in enumerate(tokens)}
    options = options | {"bos_token": "<s>", "eos_token": "</s>"}
    getattr(transformers, name)(vocabulary, [("a", "b")], **options).save_pretrained("source")
    path = Path("source/tokenizer_config.json")
    path.write_text(json.dumps(json.loads(path.read_text()) | settings))
    directory = export_model(resolve_job(write_job_file(Path()), ["model.tokenizer=source"]))
    exported_class = json.loads((directory / path.name).read_text())["tokenizer_class"]
    assert exported_class == ("PreTrainedTokenizerFast" if is_rewritten else name)
    expected = AutoTokenizer.from_pretrained("source").encode("ab")
    assert Tokenizer.from_file(str(directory / "tokenizer.json")).encode("ab").ids == expected
    assert AutoTokenizer.from_pretrained(directory).encode("ab") == expected
    sides = {AutoTokenizer.from_pretrained(item).padding_side for item in ("source", directory)}
    assert len(sides) == 1


@pytest.mark.parametrize(("family", "expected"), [("llama", "740c0faa"), ("qwen2", "1beceb5a")])
def test_the_bytes_tokenizer_has_the_files_of_the_second_release(family, expected):
    """A stored job whose `init_from` is exported again compares these hashes."""
    files = build_bytes_files(family)
    assert hashlib.sha256(files["tokenizer_config.json"]).hexdigest().startswith(expected)


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ([], (7, [7, 4])),
        (["model.overrides.eos_token_id=9"], (7, 9)),
        (["model.overrides.eos_token_id=7"], (7, 7)),
        (["model.tokenizer=other", "model.overrides.bos_token_id=7"], (7, 2)),
        (["model.tokenizer=other"], (1, 2)),
        (["model.tokenizer=other", "model.overrides.eos_token_id=9"], (1, 9)),
        (["model.tokenizer=listed"], (7, [7, 4])),
        (["model.tokenizer=bytes"], (None, 0)),
    ],
)
def test_the_generation_config_has_the_token_ids_of_the_job(overrides, expected):
    base = write_checkpoint(vocab_size=256, bos_token_id=7, eos_token_id=7)
    GenerationConfig(bos_token_id=7, eos_token_id=[7, 4], max_length=9).save_pretrained(base)
    write_tokenizer("other")
    write_tokenizer("listed", eos_token="kite")
    exported = GenerationConfig.from_pretrained(export_model(resolve_fine_tuning(*overrides)))
    assert (exported.bos_token_id, exported.eos_token_id, exported.max_length) == (*expected, 9)


@pytest.mark.parametrize("config", [{}, {"eos_token_id": 2}, {"eos_token_id": None}])
def test_a_new_model_stops_at_the_eos_of_its_tokenizer(config):
    path = write_job_file(Path(), config={"vocab_size": 256} | config)
    directory = export_model(resolve_job(path, ["model.tokenizer=bytes"]))
    assert AutoModelForCausalLM.from_pretrained(directory).generation_config.eos_token_id == 0


def test_a_fine_tuned_model_also_stops_at_the_id_that_ends_its_documents():
    GenerationConfig(eos_token_id=7).save_pretrained(write_checkpoint())
    job = resolve_fine_tuning("data.packing=document", "data.eos_token_id=3")
    assert GenerationConfig.from_pretrained(export_model(job)).eos_token_id == [7, 3]


@pytest.mark.parametrize("scaling", [None, {"rope_type": "yarn", "factor": 2.0}])
def test_an_export_states_the_trained_context_length_with_the_trained_rope(scaling):
    write_tokenizer("source", model_max_length=8)
    path = write_job_file(Path(), config={"max_position_embeddings": 8, "rope_scaling": scaling})
    job = resolve_job(path, ["model.tokenizer=source", "data.sequence_length=24"])
    directory = export_model(job)
    assert AutoTokenizer.from_pretrained(directory).model_max_length == 24
    config = AutoConfig.from_pretrained(directory)
    assert config.max_position_embeddings == 24
    assert config.rope_parameters.get("original_max_position_embeddings") == (scaling and 8)


@pytest.mark.parametrize("overrides", [[], ["model.overrides.attention_dropout=0.1"]])
def test_an_export_may_gain_the_attention_key_after_submission(overrides):
    path = write_checkpoint() / "config.json"
    stored = resolve_fine_tuning(*overrides)
    path.write_text(json.dumps(json.loads(path.read_text()) | {"_attn_implementation": "eager"}))
    assert resolve_fine_tuning(*overrides, previous=stored) == stored


@pytest.mark.parametrize("overrides", [[], ["model.overrides.attention_dropout=0.1"]])
def test_an_export_may_gain_rope_keys_after_submission(overrides):
    path = write_checkpoint() / "config.json"
    config = json.loads(path.read_text()) | {"rope_scaling": {"type": "linear", "factor": 2.0}}
    config.pop("rope_parameters", None)
    path.write_text(json.dumps(config))
    stored = resolve_fine_tuning(*overrides)
    config["rope_scaling"]["rope_type"] = "linear"
    path.write_text(json.dumps(config))
    assert resolve_fine_tuning(*overrides, previous=stored) == stored
    for edit in ({"rope_scaling": {"type": "linear", "factor": 4.0}}, {"eos_token_id": 7}):
        path.write_text(json.dumps(config | edit))
        assert resolve_fine_tuning(*overrides, previous=stored).model.config.items() >= edit.items()


def test_an_added_rope_key_counts_if_an_override_changes_its_default():
    path = write_checkpoint() / "config.json"
    scaling = {"rope_type": "llama3", "factor": 4, "low_freq_factor": 1, "high_freq_factor": 4}
    config = json.loads(path.read_text()) | {"rope_scaling": scaling}
    config.pop("rope_parameters", None)
    path.write_text(json.dumps(config))
    override = "model.overrides.max_position_embeddings=9999"
    stored = resolve_fine_tuning(override)
    scaling["original_max_position_embeddings"] = config["max_position_embeddings"]
    path.write_text(json.dumps(config))
    assert resolve_fine_tuning(override, previous=stored).model.config["rope_scaling"] == scaling
