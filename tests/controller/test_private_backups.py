"""The controller reads for the owner what the client may not read of a backup."""

import zlib
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from soapstone.cli.origin import OriginOptions
from soapstone.client import Client
from soapstone.controller.services.backup_reader import BackupReader
from soapstone.protocol.api import BackupDescription
from soapstone.spec.attachments import split_files
from soapstone.spec.errors import InputError
from soapstone.spec.job import InitialState, InputFile
from tests.support.controllers import TOKEN
from tests.support.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController


def test_a_submission_stores_the_tokenizer_of_its_backup(tmp_path, monkeypatch):
    (backup := tmp_path / "job-0123456789ab/step-1").mkdir(parents=True)
    (backup / "tokenizer.json").write_bytes(content := b'{"model": {}}')
    attachments, (block_id,) = split_files({"tokenizer.json": content})
    files = (InputFile(f"{backup}/model.safetensors", 1, "0"),)
    job = build_job(
        start_step=1,
        initial_state=InitialState(files, files, files, "0"),
        model=replace(build_job().model, attachments=attachments),
    )
    monkeypatch.setattr(Client, "_store_attachments", lambda *_: True)  # It uploads no block.
    monkeypatch.setattr(BackupReader, "is_continuation", AsyncMock(return_value=True))
    with ThreadedController(tmp_path, data_roots=(str(tmp_path),)) as controller:
        store = controller.controller.active.attachments
        with pytest.raises(InputError, match="step-1"):
            Client(controller.address, controller.client.add_user("bob")).submit_job(job)
        assert not store.list_blocks()
        controller.client.submit_job(job)
        assert store.list_blocks() == {block_id}
        assert zlib.decompress(store.read_block(block_id)) == content


def test_a_submission_asks_the_cluster_for_a_url_that_it_cannot_read(tmp_path, monkeypatch):
    async def describe_backup(url, user):
        if not url.endswith("step-1"):
            raise InputError("no such backup")
        return BackupDescription(build_job(), 1, InitialState((), (), (), "0"), None)

    def read_step(name, is_submission=True):
        url = f"memory://backups/job-0123456789ab/{name}"
        with OriginOptions(url, None, controller.address, None).open_origin(
            is_submission
        ) as origin:
            return origin.step

    monkeypatch.setenv("SOAPSTONE_TOKEN", TOKEN)
    with ThreadedController(tmp_path) as controller:
        controller.controller.active.backup_reader.describe_backup = describe_backup
        assert read_step("step-1") == read_step("step-1/") == 1
        with pytest.raises(InputError, match=r"step-2 is neither .* no such backup"):
            read_step("step-2")
        with pytest.raises(InputError, match="step-1 is neither"):
            read_step("step-1", is_submission=False)
