"""Tokenizer files are stored once for all jobs, and a reused idempotency key is refused."""

import random
import shutil
import zlib

import pytest
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.controller.metadata.attachments import AttachmentStore
from soapstone.controller.metadata.layout import DeposedError, Metadata
from soapstone.models.attachments import collect_tokenizer
from soapstone.spec.attachments import BLOCK_BYTES, hash_block
from soapstone.spec.errors import InputError
from soapstone.spec.job import Attachment, Resources
from tests.support.controllers import ControllerProcess
from tests.support.jobs import build_job_with_tokenizer

pytestmark = pytest.mark.process


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    """The client of a user who is not an operator."""
    roots = (str(tmp_path_factory.getbasetemp()),)
    with ControllerProcess(tmp_path_factory.mktemp("controller"), data_roots=roots) as controller:
        yield Client(controller.address, controller.client.add_user("user"), 120)


def test_a_block_is_kept_until_its_last_job_is_deleted(store):
    metadata = Metadata(store)
    attachments = AttachmentStore(metadata, metadata.begin_term(metadata.read_leadership(), "a"))
    content = random.Random(0).randbytes(BLOCK_BYTES)
    block_id = hash_block(content)
    attachments.write_block(block_id, zlib.compress(content))
    attachments.delete_unused_blocks()
    assert attachments.list_missing_blocks([block_id, "0" * 32]) == ["0" * 32]
    attachments.delete_unused_blocks()
    for job_id in ("first", "second"):
        attachments.retain_blocks(job_id, ["0" * 32, block_id])
    for job_id in ("first", "second"):
        assert zlib.decompress(attachments.read_block(block_id)) == content
        attachments.release_blocks(job_id)
        attachments.delete_unused_blocks()
    assert store.read_range("attachments/", "", 10) == []
    metadata.begin_term(metadata.read_leadership(), "b")
    with pytest.raises(DeposedError):
        attachments.write_block(block_id, zlib.compress(content))


def test_a_stored_tokenizer_outlives_its_directory(client, tmp_path):
    content = random.Random(1).randbytes(2 * BLOCK_BYTES + 1)
    job = build_job_with_tokenizer(tmp_path, content)
    client.submit_job(job)
    shutil.rmtree(tmp_path / "tokenizer")
    other_name = Attachment("../config.json", job.model.attachments[0].block_ids)
    model = replace(job.model, attachments=(*job.model.attachments, other_name))
    stored = client.get_job(client.submit_job(replace(job, model=model)))
    assert collect_tokenizer(stored, client.read_attachment_block) == {"tokenizer.model": content}


def test_other_content_than_the_job_names_is_refused(client, tmp_path):
    job = build_job_with_tokenizer(tmp_path, b"resolved")
    (tmp_path / "tokenizer/tokenizer.model").write_bytes(b"edited")
    with pytest.raises(InputError, match="has changed"):
        client.submit_job(job)
    path = f"/attachments/{hash_block(b'resolved')}"
    with pytest.raises(InputError, match="with hash"):
        client._call_api("PUT", path, type(None), zlib.compress(b"edited"))


def test_an_idempotency_key_returns_only_the_same_submission(client, tmp_path):
    job = build_job_with_tokenizer(tmp_path, b"first")
    job_id = client.submit_job(job, idempotency_key="key")
    client.modify_job(job_id, lambda old: replace(old, job=replace(old.job, name="renamed")))
    moved = build_job_with_tokenizer(tmp_path / "moved", b"first")
    assert client.submit_job(moved, idempotency_key="key") == job_id
    for other_job in (
        replace(job, seed=job.seed + 1),
        replace(job, resources=Resources(max_nodes=2)),
        build_job_with_tokenizer(tmp_path, b"second"),
    ):
        with pytest.raises(InputError, match=f"'key' already belongs to job {job_id}"):
            client.submit_job(other_job, idempotency_key="key")
