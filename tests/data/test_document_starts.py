"""The documents that `data.document_attention` finds in concatenated samples."""

import numpy as np
import pytest

from soapstone.data.fingerprints import FrozenFile
from soapstone.data.job_reader import JobReader
from soapstone.data.reader import SampleReader
from soapstone.data.schedule import SampleId
from soapstone.jobs.compare import list_changes
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError
from tests.support import token_files
from tests.support.recipes import VALIDATED_SOURCES, write_recipe


def list_starts(reader, index):
    return reader.find_document_starts(index, reader.read_tokens(index)).tolist()


def list_expected_starts(documents, index, length):
    starts = np.unique(np.cumsum([len(document) for document in documents])) - index * length
    return starts[(starts > 0) & (starts < length)].tolist()


@pytest.mark.parametrize("length", [1, 8, 300])
def test_documents_end_by_index_or_eos_and_with_their_file(tmp_path, length):
    parts = [token_files.generate_documents(seed=seed) for seed in range(3)]
    parts[0].append(np.array([5, 6, 7]))
    parts[1] += [np.array([1, 0, 2]), np.zeros(0, int), np.array([3, 4])]
    parts[2].insert(0, np.array([0, 0, 1]))
    paths = [
        token_files.write_numpy(tmp_path / "a.npy", parts[0]),
        token_files.write_megatron(tmp_path / "b.bin", parts[1]),
        token_files.write_datatrove(tmp_path / "c.ds", parts[2]),
    ]
    dataset = token_files.freeze_paths(*paths, length=length, eos_token_id=0)
    reader = SampleReader(dataset)
    documents = [document for part in parts for document in part]
    for index in range(dataset.sample_count):
        assert list_starts(reader, index) == list_expected_starts(documents, index, length)


@pytest.mark.parametrize("long_document_index", [0, 30_000, 60_000])
def test_index_search_takes_few_reads_with_skewed_lengths(
    tmp_path, monkeypatch, long_document_index
):
    documents = [np.ones(1 + index % 3, int) for index in range(60_000)]
    documents.insert(long_document_index, np.ones(400_000, int))
    path = token_files.write_datatrove(tmp_path / "a.ds", documents)
    dataset = token_files.freeze_paths(path, length=2048)
    reader = SampleReader(dataset)
    read_urls = []
    read = FrozenFile.read
    monkeypatch.setattr(
        FrozenFile, "read", lambda file, *span: read_urls.append(file.url) or read(file, *span)
    )
    for index in range(0, dataset.sample_count, 7):
        read_urls.clear()
        assert list_starts(reader, index) == list_expected_starts(documents, index, 2048)
        assert 1 <= read_urls.count(f"{path}.index") <= 24


@pytest.mark.parametrize("training", [True, False])
def test_each_source_has_its_own_eos_token_id(tmp_path, training):
    sources = {
        "books": {"paths": ["books.bin"], "validation_paths": ["books-validation.bin"]},
        "code": VALIDATED_SOURCES["code"] | {"eos_token_id": 34},
        "math": VALIDATED_SOURCES["math"],
    }
    path = write_recipe(tmp_path, sources, data={"document_attention": True, "eos_token_id": 0})
    job = resolve_job(path)
    reader = JobReader(job, training)
    for source_index, part in enumerate((job.data if training else job.validation).parts):
        eos_token_id = 34 if part.name == "code" else 0
        sample_ids = [SampleId(source_index, 0, index) for index in range(part.sample_count)]
        samples = reader.read_samples(sample_ids)
        expected = [list(np.flatnonzero(s[2][:-2] == eos_token_id) + 1) for s in samples]
        assert list(map(list, reader.find_document_starts(sample_ids, samples))) == expected
        assert any(expected) == (part.packing == "concatenate")


def test_files_without_an_index_need_an_eos_token_id(tmp_path):
    path = write_recipe(tmp_path, data={"document_attention": True})
    with pytest.raises(InputError, match=r"web-0.bin has no .* data.sources.web.eos_token_id"):
        resolve_job(path)


def test_changed_documents_change_the_job(tmp_path):
    path = write_recipe(tmp_path, data={"document_attention": True, "eos_token_id": 0})
    job = resolve_job(path)
    for override, expected in [
        ("data.document_attention=false", "data.document_attention"),
        ("data.eos_token_id=7", "data.sources.web.eos_token_id"),
    ]:
        assert list_changes(job, resolve_job(path, [override]))[0].key == expected
