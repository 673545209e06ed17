"""Open bugs in the resolution of a model's config and tokenizer."""

import pytest
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.data.tokenizer_files import read_tokenizer_files
from soapstone.jobs.resolve import resolve_job
from soapstone.models.config import attach_tokenizer
from soapstone.spec.errors import InputError, InputWarning
from tests.support.commands import BackgroundCommand, read_json, run_command, write_job_file
from tests.support.unigram import UNPARSABLE_SCORE, write_t5_tokenizer


@pytest.mark.xfail(strict=True, raises=InputError, reason="the layer types count as a flat table")
@pytest.mark.parametrize(
    ("scaling", "sliding_table"),
    [(False, {"rope_type": "default"}), ({"rope_type": "linear", "factor": 2.0}, False)],
)
def test_the_named_override_works_without_a_full_attention_table(tmp_path, scaling, sliding_table):
    config = {"rope_scaling": scaling, "rope_parameters": {"sliding_attention": sliding_table}}
    path = write_job_file(tmp_path, "gemma3_text", config=config)
    with pytest.raises(InputError, match="must be tables") as error:
        resolve_job(path)
    job = resolve_job(path, [str(error.value).rpartition(", set ")[2].replace(" ", "")])
    assert job.model.config["rope_parameters"]["sliding_attention"]["rope_type"] == "default"


@pytest.mark.process
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the job is resolved as a new one")
def test_a_submission_with_an_accepted_tokenizer_can_be_repeated(tmp_path, monkeypatch):
    source = str(tmp_path / "source")
    write_t5_tokenizer(source, {"a": -8.125, "!": UNPARSABLE_SCORE})
    path = write_job_file(tmp_path, "qwen2")
    job = resolve_job(path)
    files = read_tokenizer_files(source)
    with pytest.warns(InputWarning, match="Unigram scores"):
        job = replace(job, model=attach_tokenizer(job.model, source, files, may_round_scores=True))
    arguments = ("local", "--nodes", 2, "--cores-per-node", 1, "--directory", tmp_path / "cluster")
    with BackgroundCommand(tmp_path / "log", *arguments) as local:
        local.wait_until((tmp_path / "cluster/cluster.json").exists)
        description = read_json(tmp_path / "cluster/cluster.json")
        monkeypatch.setenv("SOAPSTONE_ADDRESS", description["address"])
        monkeypatch.setenv("SOAPSTONE_TOKEN", description["token"])
        client = Client(description["address"], description["token"], 600)
        job_id = client.submit_job(job, idempotency_key="key")
        options = ("--idempotency-key=key", f"--set=model.tokenizer={source}")
        assert run_command("submit", path, *options).stdout.strip() == job_id
