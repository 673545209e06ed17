"""`tokenize` and exports have exactly the pattern and the scores that Transformers runs."""

import json
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from tokenizers import Tokenizer, models, normalizers, pre_tokenizers
from transformers import AutoTokenizer
from typer.testing import CliRunner

from soapstone.cli.main import app
from soapstone.data.tokenizer import load_encoder
from soapstone.data.tokenizer_files import read_tokenizer_files
from soapstone.jobs.resolve import resolve_job
from soapstone.reference import ReferenceTrainer
from soapstone.spec.attachments import hash_block, split_files
from soapstone.spec.errors import InputError, InputWarning
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file
from tests.support.tokenizers import write_tokenizer
from tests.support.unigram import UNPARSABLE_SCORE, write_t5_tokenizer

pytestmark = pytest.mark.process


@pytest.fixture(autouse=True)
def use_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("source").mkdir()


def check_token_ids(job, text):
    expected = AutoTokenizer.from_pretrained("source").encode(text, add_special_tokens=False)
    assert load_encoder("source").encode_text(text) == expected
    exported = AutoTokenizer.from_pretrained(write_constant_model(job, Path("model")))
    assert exported.encode(text, add_special_tokens=False) == expected


@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
@pytest.mark.parametrize(
    ("source_version", "job_version"), [("5.1.0", "5.1.0"), ("5.1.0", None), ("4.50.0", "5.1.0")]
)
def test_the_regex_fix_depends_on_the_version_of_the_source(source_version, job_version):
    tokens = ["<unk>", "'", "The", "'The", *(f"w{n}" for n in range(100_000))]
    tokenizer = Tokenizer(models.WordLevel({token: n for n, token in enumerate(tokens)}, "<unk>"))
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence([pre_tokenizers.Whitespace()])
    tokenizer.save("source/tokenizer.json")
    settings = {"tokenizer_class": "PreTrainedTokenizerFast", "fix_mistral_regex": True}
    Path("source/tokenizer_config.json").write_text(json.dumps(settings))
    config = {"model_type": "mistral", "transformers_version": source_version}
    Path("source/config.json").write_text(json.dumps(config))
    config = {"vocab_size": len(tokens), "transformers_version": job_version}
    path = write_job_file(Path(), "mistral", config=config)
    job = resolve_job(path, ["model.tokenizer=source"], reads_data=False)
    check_token_ids(job, "'The")
    assert "fix_mistral_regex" not in Path("model/tokenizer_config.json").read_text()
    # A resume compares this hash with the one that an earlier release has stored.
    assert job.model.tokenizer_hashes["config.json"] == hash_block(b'{"model_type": "mistral"}')


@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
@pytest.mark.parametrize(
    ("family", "has_unparsable_score"), [("llama", False), ("llama", True), ("qwen2", False)]
)
def test_a_unigram_tokenizer_breaks_ties_like_transformers(family, has_unparsable_score):
    """A run of one letter has tied segmentations."""
    letters = "abcdefghijklmnopqrstuvwxyz"
    tokens = ["<pad>", "</s>", "<unk>", "▁", *(c * n for c in letters for n in (1, 2, 3))]
    scores = np.random.default_rng(0).uniform(-13, -8, len(tokens)).astype(np.float32).tolist()
    vocabulary = list(zip(tokens, scores, strict=True))
    Tokenizer(models.Unigram(vocabulary, 2)).save("source/tokenizer.json")
    settings = {"tokenizer_class": "T5Tokenizer", "extra_ids": 0}
    Path("source/tokenizer_config.json").write_text(json.dumps(settings))
    if has_unparsable_score:  # A rewrite is refused, so the file needs the pipeline of its class.
        write_t5_tokenizer("source", dict(vocabulary) | {"!": UNPARSABLE_SCORE})
    job = resolve_job(write_job_file(Path(), family), ["model.tokenizer=source"])
    check_token_ids(job, " ".join(letter * n for letter in letters for n in range(1, 30)))


def test_reference_exports_a_tokenizer_that_moves_during_training(monkeypatch):
    def move_source_and_run_step(trainer, step):
        source.rename("moved")
        return run_step(trainer, step)

    source = write_tokenizer("source")
    run_step = ReferenceTrainer.run_step
    monkeypatch.setattr(ReferenceTrainer, "run_step", move_source_and_run_step)
    path = write_job_file(Path(), steps=1)
    options = ["--output=output", "--threads=1", "--set=model.tokenizer=source"]
    CliRunner().invoke(app, ["reference", str(path), *options], catch_exceptions=False)
    assert Tokenizer.from_file("output/model/tokenizer.json").encode("red kite").ids == [1, 3, 4]


def test_reference_refuses_a_tokenizer_that_moves_before_training(monkeypatch):
    source = write_tokenizer("source")
    target = "soapstone.outputs.protection.check_output_directory"
    monkeypatch.setattr(target, lambda *_: source.rename("moved"))
    path = write_job_file(Path(), steps=1)
    options = ["--output=output", "--threads=1", "--set=model.tokenizer=source"]
    result = CliRunner().invoke(app, ["reference", str(path), *options])
    assert "has changed or moved" in f"{result.exception}{result.output}"
    assert not Path("output/model").exists()


def test_a_rewritten_export_without_exact_scores_is_refused():
    scores = {"▁a": UNPARSABLE_SCORE + 8, "b": -8.0, "▁ab": UNPARSABLE_SCORE}
    write_t5_tokenizer("source", scores)
    with pytest.raises(InputError, match=r"other ids.*qwen2.*Unigram scores"):
        resolve_job(write_job_file(Path(), "qwen2"), ["model.tokenizer=source"])
    check_token_ids(resolve_job(write_job_file(Path()), ["model.tokenizer=source"]), "ab")


def test_the_exported_pipeline_file_has_exact_scores():
    write_t5_tokenizer("source", {"a": -8.090286254882812, "aa": -10.143021583557129})
    check_token_ids(resolve_job(write_job_file(Path()), ["model.tokenizer=source"]), "aaaaa")
    encoding = Tokenizer.from_file("model/tokenizer.json").encode("aaaaa", add_special_tokens=False)
    assert encoding.ids == load_encoder("source").encode_text("aaaaa")


@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
def test_a_resumed_job_of_version_1_converts_a_tokenizer_without_exact_scores():
    write_t5_tokenizer("source", {"a": -8.125, "aa": -10.125, "!": UNPARSABLE_SCORE})
    path = write_job_file(Path(), "qwen2")
    job = resolve_job(path)
    job = replace(job, model=replace(job.model, tokenizer=str(Path.cwd() / "source"), sources={}))
    with pytest.warns(InputWarning, match="Unigram scores"):
        job = resolve_job(path, ["model.tokenizer=source"], origin=(job, 1))
        assert job.model.attachments
        check_token_ids(job, "aa a")


@pytest.mark.parametrize("has_extra_ids", [False, True])
def test_a_rewrite_for_exact_scores_keeps_additional_special_tokens(has_extra_ids):
    write_t5_tokenizer("source", {"a": -8.090286254882812, "aa": -10.143021583557129})
    token = "<extra_id_0>" if has_extra_ids else "<user>"
    if has_extra_ids:
        settings = {"tokenizer_class": "T5Tokenizer", "extra_ids": 1}
        Path("source/tokenizer_config.json").write_text(json.dumps(settings))
    else:
        settings = {"additional_special_tokens": [token]}
        Path("source/special_tokens_map.json").write_text(json.dumps(settings))
    check_token_ids(resolve_job(write_job_file(Path()), ["model.tokenizer=source"]), f"a{token}a")
    assert token in AutoTokenizer.from_pretrained("model").all_special_tokens


def test_a_rewrite_for_the_family_keeps_additional_special_tokens():
    write_t5_tokenizer("source", {"a": -8.125})
    settings = {"additional_special_tokens": ["<user>"]}
    Path("source/special_tokens_map.json").write_text(json.dumps(settings))
    job = resolve_job(write_job_file(Path(), "qwen2"), ["model.tokenizer=source"])
    exported = AutoTokenizer.from_pretrained(write_constant_model(job, Path("model")))
    assert "<user>" in exported.all_special_tokens


@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
@pytest.mark.parametrize("is_stored_unchanged", [False, True])
@pytest.mark.parametrize(
    ("normalizer", "is_reported"),
    [(normalizers.NFKC(), True), (normalizers.Replace("red kite!", "bird"), False)],
)
def test_an_export_lacks_a_normalizer_that_the_class_has_dropped(
    normalizer, is_reported, is_stored_unchanged, recwarn
):
    """Earlier releases stored the source's files. No probe text has the replaced string."""
    alphabet = sorted(pre_tokenizers.ByteLevel.alphabet())
    tokenizer = Tokenizer(models.BPE({s: n for n, s in enumerate(["</s>", *alphabet])}, []))
    tokenizer.normalizer = normalizer
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.save("source/tokenizer.json")
    settings = {"tokenizer_class": "GPT2Tokenizer", "eos_token": "</s>"}
    Path("source/tokenizer_config.json").write_text(json.dumps(settings))
    path = write_job_file(Path(), config={"vocab_size": 300})
    job = resolve_job(path, ["model.tokenizer=source"])
    assert any("other ids" in str(item.message) for item in recwarn) >= is_reported
    if is_stored_unchanged:
        attachments = split_files(read_tokenizer_files("source"))[0]
        model = replace(job.model, attachments=attachments, has_exact_pipeline=False)
        job = replace(job, model=model)
    text = "The \ufb01rst red kite! has 2\u00a0m\u00b2"
    check_token_ids(job, text)
    exported = Tokenizer.from_file("model/tokenizer.json")
    assert exported.encode(text).ids == load_encoder("source").encode_text(text)
