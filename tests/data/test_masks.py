"""A job finds the loss masks beside its token files, and reads them with the tokens."""

from pathlib import Path

import numpy as np
import pytest

from soapstone.data.reader import SampleReader
from soapstone.jobs.compare import list_changes
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import DataChangedError, InputError
from soapstone.spec.fingerprint import compute_job_fingerprint
from tests.support.commands import write_job_file

TOKENS = np.arange(200, dtype="uint16") % 50


@pytest.fixture(autouse=True)
def write_job(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_job_file(tmp_path, data={"paths": ["data/*"], "sequence_length": 7, "eos_token_id": 0})
    Path("data").mkdir()


def write_pair(token_name="a.bin", mask_name="a.bin.loss", mask=TOKENS % 3 == 0):
    TOKENS.tofile(f"data/{token_name}")
    mask.tofile(f"data/{mask_name}")


def resolve(*overrides, **options):
    return resolve_job(Path("job.toml"), overrides, **options)


@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
@pytest.mark.parametrize("packing", ["concatenate", "document"])
def test_each_writers_mask_stays_aligned_across_files(packing):
    write_pair("a.ds", "a.ds.loss")
    write_pair("input_ids.npy", "label_mask.npy")
    TOKENS.tofile("data/token_ids_part_0.npy")
    np.save("data/labels_mask_part_0.npy", TOKENS % 3 == 0)
    (TOKENS * 3 % 48).tofile("data/b_without_mask.bin")
    data = resolve(f"data.packing={packing}").data
    assert [item.mask is not None for item in data.files] == [True, False, True, True]
    reader = SampleReader(data)
    for index in range(data.sample_count):
        assert (reader.read_mask(index) == (reader.read_tokens(index) % 3 == 0)).all()


@pytest.mark.parametrize(
    ("mask", "message"),
    [
        (np.ones(199, bool), "has 199 bytes, expected one for each of the 200 tokens"),
        (np.ones(200, "uint16"), "has 400 bytes"),
        (np.full(200, 2, "uint8"), "other bytes than 0 and 1"),
        (np.zeros(200, bool), "are all 0"),
    ],
)
def test_a_wrong_mask_is_refused_unless_masks_are_off(mask, message):
    write_pair(mask=mask)
    with pytest.raises(InputError, match=message):
        resolve()
    assert not resolve("data.loss_masks=false").data.has_masks


def test_an_edited_mask_is_another_job_and_stops_a_reader():
    write_pair()
    job = resolve()
    write_pair(mask=TOKENS % 3 == 1)
    assert compute_job_fingerprint(resolve()) != compute_job_fingerprint(job)
    with pytest.raises(InputError, match=r"a\.bin\.loss has changed"):
        resolve(previous=job)
    with pytest.raises(DataChangedError, match=r"a\.bin\.loss"):
        SampleReader(job.data).read_mask(0)


def test_a_job_that_started_without_masks_gains_none():
    write_pair()
    job = resolve("data.loss_masks=false")
    assert not list_changes(job, resolve(previous=job))
