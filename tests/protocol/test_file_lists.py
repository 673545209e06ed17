"""Decoding with shared file lists gives the values and the errors of plain decoding."""

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.protocol.api import Specification, Submission
from soapstone.protocol.file_lists import decode_specification, decode_submission
from soapstone.spec.job import InputFile, TokenFile
from tests.support.simulation.training import build_job

FILES = tuple(TokenFile(InputFile(f"/{index}.bin", 8, "0"), "uint16", 0, 4) for index in range(200))
DATA = replace(build_job().data, files=FILES)


def test_jobs_of_one_corpus_share_its_list_across_formats():
    first, second = (Specification(build_job(data=DATA, seed=seed)) for seed in (1, 2))
    submission = decode_submission(msgspec.json.encode(Submission(first, "key")))
    stored = decode_specification(msgspec.msgpack.encode(second), "msgpack")
    assert (submission, stored) == (Submission(first, "key"), second)
    assert submission.specification.job.data.files is stored.job.data.files


@pytest.mark.parametrize("validation_files", [FILES, FILES[:-1]])
def test_an_equal_or_similar_list_before_the_training_files_is_kept(validation_files):
    job = build_job(data=DATA, validation=replace(DATA, files=validation_files))
    fields = dict(reversed(msgspec.to_builtins(job).items()))
    assert decode_specification(msgspec.json.encode({"job": fields}), "json").job == job


def test_an_invalid_file_is_named_by_its_whole_path():
    files = (*FILES, replace(FILES[0], token_count="many"))
    specification = Specification(build_job(data=replace(DATA, files=files)))
    with pytest.raises(msgspec.ValidationError, match=r"specification.job.data.files\[200\]"):
        decode_submission(msgspec.json.encode(Submission(specification, "key")))
