"""A hub id gives the files of one revision, as Transformers reads them, whatever the cache has."""

import shutil
from pathlib import Path

import pytest
from tokenizers import Tokenizer

from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError, InputWarning
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file
from tests.support.hub import serve_hub
from tests.support.jobs import build_tiny_job
from tests.support.tokenizers import TEXT, tokenize_text, write_tokenizer

pytestmark = pytest.mark.process

COMMITS = ("1" * 40, "2" * 40)
SHARD_BYTES = 200_000


@pytest.fixture(autouse=True)
def hub(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_job_file(tmp_path)
    with serve_hub(tmp_path, COMMITS[0], monkeypatch) as server:
        yield server


def write_revision(index, **options):
    """Write revision `index` of the repository, whose `rope_theta` is `index` + 2."""
    job = build_tiny_job("data", config={"rope_theta": index + 2})
    directory = write_constant_model(job, Path("repository", COMMITS[index]), **options)
    (directory / "vocab.json").write_text("{}")
    return write_tokenizer(directory)


def resolve_hub_job(*overrides, **options):
    overrides = ["model.config=", "model.init_from=lab/model", *overrides]
    return resolve_job(Path("job.toml"), overrides, **options)


def get_cached_path(name):
    return Path("cache/models--lab--model/snapshots", COMMITS[0], name)


def test_a_single_weight_file_is_preferred_to_stale_shards():
    directory = write_revision(0, max_shard_bytes=SHARD_BYTES)
    shutil.copy(write_revision(1) / "model.safetensors", directory)
    assert [Path(file.url).name for file in resolve_hub_job().model.weights] == [
        "model.safetensors"
    ]


@pytest.mark.parametrize("overrides", [[], ["model.tokenizer=lab/model"]])
@pytest.mark.parametrize("status", [200, 403])
def test_all_files_are_of_one_revision(hub, status, overrides):
    """The branch moves during the first request. If that fails, the client uses its cache."""

    def push_revision():
        hub.main_commit = COMMITS[1]
        return status

    for index in range(2):
        write_revision(index, max_shard_bytes=SHARD_BYTES)
    resolve_hub_job()
    hub.actions.append(push_revision)
    model = resolve_hub_job(*overrides).model
    directories = {Path(model.tokenizer), *(Path(file.url).parent for file in model.weights)}
    assert {path.name for path in directories} == {COMMITS[model.config["rope_theta"] - 2]}


def test_one_failed_request_does_not_lose_a_tokenizer_that_the_cache_lacks(hub):
    write_revision(0)
    expected = resolve_hub_job().model
    for path in (*get_cached_path("").glob("tokenizer*"), get_cached_path("vocab.json")):
        path.unlink()
    shutil.rmtree("cache/models--lab--model/trees")
    hub.actions.append(lambda: 403)
    assert resolve_hub_job().model.attachments == expected.attachments


def test_without_the_hub_the_cache_needs_only_the_files_that_transformers_reads(hub):
    write_revision(0, max_shard_bytes=SHARD_BYTES)
    resolve_hub_job()
    get_cached_path("vocab.json").unlink()
    hub.is_available = False
    job = resolve_hub_job()
    assert [item.name for item in job.model.attachments] == [
        "tokenizer.json",
        "tokenizer_config.json",
    ]
    get_cached_path("tokenizer_config.json").unlink()
    with pytest.raises(InputError, match="hub download failed"):
        resolve_hub_job()


def test_a_file_that_the_cache_gains_does_not_block_a_resume(hub):
    directory = write_revision(0)
    (directory / "vocab.json").unlink()
    job = resolve_hub_job()
    get_cached_path("vocab.json").write_text("{}")
    assert resolve_hub_job(previous=job).model == job.model


def test_a_hub_id_without_a_tokenizer_gets_a_warning():
    write_constant_model(build_tiny_job("data"), Path("repository", COMMITS[0]))
    with pytest.warns(InputWarning, match="has no tokenizer"):
        resolve_hub_job()


def test_transformers_corrects_the_class_of_a_hub_id(tmp_path):
    """The declared class would drop this tokenizer's prefix space."""
    from transformers import AutoTokenizer

    hub_id = "deepseek-ai/deepseek-coder-test"
    config = {"config.json": {"model_type": "llama"}}
    directory = Path("repository", COMMITS[0])
    write_tokenizer(directory, "byte-level", config, tokenizer_class="GPT2Tokenizer")
    expected = Tokenizer.from_file(str(directory / "tokenizer.json")).encode(TEXT).ids
    assert AutoTokenizer.from_pretrained(directory).encode(TEXT) != expected
    assert tokenize_text(tmp_path, hub_id) == [*expected, 2]
    job = resolve_job(Path("job.toml"), [f"model.tokenizer={hub_id}"])
    export = write_constant_model(job, tmp_path / "model")
    assert AutoTokenizer.from_pretrained(export).encode(TEXT) == expected
