"""A job finds the loss masks beside its token files, and reads them with the tokens."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data.reader import SampleReader
from soapstone.jobs.compare import list_changes
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import DataChangedError, InputError, InputWarning
from soapstone.spec.fingerprint import compute_job_fingerprint
from tests.support.commands import write_job_file
from tests.support.file_server import serve_directory
from tests.support.token_files import write_megatron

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
    assert not list_changes(job, resolve("data.loss_masks=false", previous=job))
    assert ("data.loss_masks", False, True) in list_changes(job, resolve(previous=job))
    unrecorded = replace(job, data=replace(job.data, unmasked_parts=None))
    with pytest.warns(InputWarning, match=r"does not use .*a\.bin\.loss"):
        assert resolve(previous=unrecorded) == unrecorded


def test_a_resume_refuses_a_file_that_has_lost_its_mask():
    write_pair()
    origin = resolve("steps=9"), 2
    Path("data/a.bin").rename("moved.bin")
    with pytest.raises(InputError, match=r"moved\.bin has no loss mask.*a\.bin\.loss"):
        resolve("data.paths=moved.bin", origin=origin)
    assert not resolve(
        "data.paths=moved.bin", "data.loss_masks=false", origin=origin
    ).data.has_masks


@pytest.fixture
def server():
    write_megatron(Path("data/a.bin"), [TOKENS])
    write_pair()
    with serve_directory("data") as server:
        yield server


def test_a_signature_of_a_directory_opens_the_mask_and_the_index(server):
    server.override_answer = lambda r: None if r.path.endswith("?sig=a") else (403, b"", {})
    setting = f"data.paths={server.url}/a.bin?sig=a"
    job = resolve(setting)
    assert compute_job_fingerprint(job) == compute_job_fingerprint(resolve("data.paths=data/a.bin"))
    assert list(SampleReader(job.data).read_mask(0)) == list(
        SampleReader(resolve().data).read_mask(0)
    )
    bare_file = replace(job.data.files[0], index=None, mask=None)
    stored = replace(job, data=replace(job.data, files=(bare_file,), unmasked_parts=None))
    with pytest.warns(InputWarning, match="started without loss masks"):
        assert resolve(setting, previous=stored) == stored
    Path("data/a.bin.loss").unlink()
    assert not resolve(setting).data.has_masks


@pytest.mark.parametrize("status", [400, 401, 403])
def test_a_signature_of_one_file_does_not_show_that_it_has_no_mask(server, status):
    server.override_answer = lambda r: None if r.path == "/a.bin?sig=a" else (status, b"", {})
    setting = f"data.paths={server.url}/a.bin?sig=a"
    with pytest.raises(
        InputError, match=r"denies the request for the loss mask.*loss_masks = false"
    ):
        resolve(setting)
    assert not resolve(setting, "data.loss_masks=false").data.has_masks


def test_a_server_that_denies_absent_files_may_hide_a_mask(server):
    server.override_answer = lambda r: None if r.path == "/a.bin" else (403, b"", {})
    with pytest.warns(InputWarning, match="denies the request for a loss mask"):
        resolve(f"data.paths={server.url}/a.bin")


def test_a_query_that_selects_a_version_does_not_hide_the_mask(server):
    server.override_answer = lambda r: "?" in r.path and r.path != "/a.bin?v=1" and (404, b"", {})
    (file,) = resolve(f"data.paths={server.url}/a.bin?v=1").data.files
    assert (file.index.url, file.mask.url) == (f"{server.url}/a.idx", f"{server.url}/a.bin.loss")


def test_a_link_that_ignores_the_name_is_not_its_own_sidecar(server):
    def select_token_file(request):
        request.path = "/a.bin"

    server.override_answer = select_token_file
    setting = f"data.paths={server.url}/a.bin?key=a"
    with pytest.raises(InputError, match="loss_masks = false"):
        resolve(setting)
    assert resolve(setting, "data.loss_masks=false").data.files[0].index is None


@pytest.mark.parametrize("is_validation", [False, True])
def test_a_validation_file_or_a_returning_one_keeps_its_mask(is_validation):
    write_pair()
    training = "data.paths=tokens.bin"
    if is_validation:
        origin = resolve("steps=9", training, "data.validation_paths=data/a.bin"), 2
    else:
        first = resolve("steps=9", both := "data.paths=['tokens.bin', 'data/a.bin']")
        origin = resolve(training, origin=(first, 2)), 4
    Path("data/a.bin.loss").unlink()
    with pytest.raises(InputError, match=r"a\.bin has no loss mask"):
        resolve(training if is_validation else both, origin=origin)
