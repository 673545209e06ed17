"""Samples of a corpus whose document boundaries do not fit a reader's cache."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data import dataset as dataset_module
from soapstone.data import documents as documents_module
from soapstone.data import fingerprints
from soapstone.data import reader as reader_module
from soapstone.data.reader import SampleReader
from soapstone.spec.errors import DataChangedError
from soapstone.spec.job import Segment
from tests.support import token_files

write_whole_documents = partial(token_files.write_megatron, max_length=1 << 20)


@pytest.fixture(autouse=True)
def shrink_cache(monkeypatch):
    monkeypatch.setattr(reader_module, "MAX_CACHE_BYTES", 0)


@pytest.mark.parametrize(
    ("write_file", "name"),
    [
        (write_whole_documents, "a.bin"),
        (token_files.write_megatron, "a.bin"),
        (token_files.write_datatrove, "a.ds"),
    ],
)
def test_every_sample_is_found_over_several_reads(tmp_path, monkeypatch, write_file, name):
    monkeypatch.setattr(documents_module, "_EXTRA_DOCUMENT_COUNT", 1)
    monkeypatch.setattr(dataset_module, "_MIN_SEGMENT_TOKENS", 1000)
    documents = token_files.generate_documents(300)
    dataset = token_files.freeze_paths(write_file(tmp_path / name, documents), packing="document")
    assert len(dataset.files[0].segments) > 1
    assert dataset.files[0].has_document_lengths == (write_file is write_whole_documents)
    expected = token_files.list_expected_samples(documents, packing="document")
    assert token_files.read_samples(dataset) == expected


def test_equal_sequence_and_document_counts_do_not_imply_document_lengths(tmp_path):
    documents = [np.arange(1, 13), np.arange(0), np.arange(20, 25)]
    path = token_files.write_megatron(tmp_path / "a.bin", documents)
    dataset = token_files.freeze_paths(path, packing="document")
    assert not dataset.files[0].has_document_lengths
    expected = token_files.list_expected_samples(documents, packing="document")
    assert token_files.read_samples(dataset) == expected


def test_a_search_reads_under_a_tenth_of_its_segment(tmp_path, monkeypatch):
    path = write_whole_documents(tmp_path / "a.bin", token_files.generate_documents(10_000))
    dataset = token_files.freeze_paths(path, packing="document", length=64)
    (token_file,) = dataset.files
    assert len(token_file.segments) == 1
    read_sizes = []
    read_bytes = fingerprints.FrozenFile.read

    def record_read(file, start, stop):
        read_sizes.append(stop - start)
        return read_bytes(file, start, stop)

    monkeypatch.setattr(fingerprints.FrozenFile, "read", record_read)
    indices = range(0, dataset.sample_count, 100)
    list(map(SampleReader(dataset).find_span, indices))
    assert sum(read_sizes) / len(indices) < token_file.index.size_bytes / 10


def test_a_segment_with_missing_samples_is_reported(tmp_path):
    path = write_whole_documents(tmp_path / "a.bin", token_files.generate_documents())
    dataset = token_files.freeze_paths(path, packing="document")
    token_file = replace(dataset.files[0], segments=(Segment(60, 10_000),))
    reader = SampleReader(replace(dataset, files=(token_file,), sample_count=10_000))
    with pytest.raises(DataChangedError, match="have changed since submission"):
        reader.find_span(5000)
