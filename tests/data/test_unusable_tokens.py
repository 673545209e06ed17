"""New jobs refuse files of zeros, and an `eos_token_id` that ends no document."""

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data import dataset
from soapstone.data.dataset import freeze_dataset
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError
from tests.support.commands import write_job_file
from tests.support.token_files import write_megatron


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("is_indexed", [False, True])
@pytest.mark.parametrize("zero_columns", [slice(9000, None), slice(16000), slice(5000, 21000)])
def test_a_file_that_is_mostly_zero_is_refused(
    tmp_path, monkeypatch, is_large, is_indexed, zero_columns
):
    monkeypatch.setattr(dataset, "FULL_SCAN_BYTES", 0 if is_large else 1 << 28)
    path = write_job_file(tmp_path)
    tokens = np.full((3, 25_000), 7, np.uint16)
    tokens[:, zero_columns] = 0
    if is_indexed:
        write_megatron(tmp_path / "tokens.bin", list(tokens))
    else:
        tokens.tofile(tmp_path / "tokens.bin")
    with pytest.raises(InputError, match=r"tokens\.bin: \d+ of its 150000 bytes are .* zeros"):
        resolve_job(path)


def test_short_runs_of_padding_are_accepted(tmp_path):
    path = write_job_file(tmp_path)
    tokens = np.zeros((100, 1000), np.uint16)
    tokens[:, :100] = 7
    tokens.tofile(tmp_path / "tokens.bin")
    assert resolve_job(path).data.files[0].token_count == 100_000


@pytest.mark.parametrize("eos_offset", [0, 500, 999])
def test_document_packing_needs_one_eos_token_in_a_source(tmp_path, eos_offset):
    data = {"paths": ["a.bin", "b.bin"], "packing": "document", "eos_token_id": 9}
    path = write_job_file(tmp_path, data=data)
    tokens = np.full(1000, 7, np.uint16)
    for name in data["paths"]:
        tokens.tofile(tmp_path / name)
    with pytest.raises(InputError, match=r"eos_token_id = 9 does not occur in .*a\.bin"):
        resolve_job(path)
    tokens[eos_offset] = 9
    tokens.tofile(tmp_path / "b.bin")
    assert resolve_job(path).data.sample_count >= 64


def test_a_stored_job_continues_on_such_a_file(tmp_path):
    path = write_job_file(tmp_path)
    job = resolve_job(path)
    np.zeros(10_000, np.uint16).tofile(tmp_path / "tokens.bin")
    urls = [str(tmp_path / "tokens.bin")]
    data = freeze_dataset(urls, "uint16", 32, "document", 9, 101, checks_content=False)
    overrides = ["data.packing=document", "data.eos_token_id=9"]
    assert resolve_job(path, overrides, replace(job, data=data)).data == data
