"""A full-state export and a node's backup load with the settings of a plain export."""

import json
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data.tokenizer import find_special_token_ids
from soapstone.jobs.backup import Manifest, read_backup, stage_backup
from soapstone.jobs.resolve import resolve_job
from soapstone.models.attachments import collect_tokenizer
from tests.support.chats import write_chat_tokenizer
from tests.support.checkpoints import (
    read_relative_tree,
    write_constant_backup,
    write_constant_model,
)
from tests.support.commands import write_job_file

STOP_IDS = [1, 3]


def resolve_chat_job(directory, *overrides):
    """Return a job whose samples exceed the tokenizer's length, and end with another token."""
    write_chat_tokenizer(directory / "tokenizer")
    path = directory / "tokenizer/tokenizer_config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"model_max_length": 8}))
    path = write_job_file(directory, config={"vocab_size": 280}, model={"tokenizer": "./tokenizer"})
    np.ones(8000, np.uint8).tofile(directory / "tokens.bin.loss")
    return resolve_job(path, overrides)


def read_stop_ids(directory):
    return json.loads((directory / "generation_config.json").read_text())["eos_token_id"]


@pytest.mark.parametrize("is_stored_job", [False, True])
@pytest.mark.parametrize("has_masks", ["true", "false"])
def test_a_full_state_export_only_adds_files(tmp_path, is_stored_job, has_masks):
    job = resolve_chat_job(tmp_path, f"data.loss_masks={has_masks}")
    if is_stored_job:
        job = replace(job, model=replace(job.model, end_of_turn_id=None))
    plain = read_relative_tree(write_constant_model(job, tmp_path / "plain", 1))
    assert (
        read_relative_tree(write_constant_backup(job, tmp_path / "full")).items() >= plain.items()
    )
    assert read_stop_ids(tmp_path / "full") == STOP_IDS


def test_the_backup_of_a_node_stops_at_the_end_of_a_turn(tmp_path):
    job = resolve_chat_job(tmp_path)
    with stage_backup(Manifest(1, "0" * 32, job), tmp_path / "backup", None) as staging:
        assert read_stop_ids(staging) == STOP_IDS
        (staging / "config.json").write_text("{}")


@pytest.mark.parametrize(
    ("reply", "expected"),
    [([50, 51, 3, 52], STOP_IDS), ([50, 51, 2, 3], STOP_IDS), ([50, 51, 52, 53], 1)],
)
def test_the_backup_of_an_earlier_releases_job_stops_at_the_token_that_ends_its_replies(
    tmp_path, reply, expected
):
    resolve_chat_job(tmp_path)
    np.tile(np.array([2, 40, 3, 2, *reply], "uint16"), 1000).tofile(tmp_path / "tokens.bin")
    np.tile(np.array([0] * 4 + [1] * 4, "uint8"), 1000).tofile(tmp_path / "tokens.bin.loss")
    job = resolve_job(tmp_path / "job.toml", ())
    job = replace(job, model=replace(job.model, end_of_turn_id=None))
    with stage_backup(Manifest(1, "0" * 32, job), tmp_path / "backup", None) as staging:
        assert read_stop_ids(staging) == expected
        (staging / "config.json").write_text("{}")


def test_the_special_ids_are_found_without_loading_the_tokenizer(tmp_path, monkeypatch):
    files = collect_tokenizer(resolve_chat_job(tmp_path))
    monkeypatch.delattr("tokenizers.Tokenizer")
    assert find_special_token_ids(files)["eos_token_id"] == STOP_IDS[0]


def test_a_resume_finds_the_stored_tokenizer_in_a_backup(tmp_path):
    job = resolve_chat_job(tmp_path)
    expected = collect_tokenizer(job)
    state = read_backup(write_constant_backup(job, tmp_path / "backup")).state
    shutil.rmtree(tmp_path / "tokenizer")
    assert collect_tokenizer(replace(job, initial_state=state)) == expected
