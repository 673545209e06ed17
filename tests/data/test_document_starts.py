"""The starts of documents within concatenated samples."""

import numpy as np
import pytest

from soapstone.data import indexes
from soapstone.data.reader import SampleReader
from tests.support.token_files import (
    freeze_paths,
    generate_documents,
    write_datatrove,
    write_headerless,
    write_megatron,
)


@pytest.mark.parametrize("length", [1, 8, 200])
@pytest.mark.parametrize(
    ("write", "suffix"),
    [(write_headerless, "bin"), (write_megatron, "bin"), (write_datatrove, "ds")],
)
def test_starts_are_those_of_the_documents_and_files(tmp_path, monkeypatch, write, suffix, length):
    monkeypatch.setattr(indexes, "_WINDOW_DOCUMENTS", 4)
    documents = generate_documents(150)
    documents[49] = np.array([5, 6])  # The first file ends without the token that ends documents.
    if write is not write_headerless:
        documents[7] = np.array([3, 0, 0, 4])
        documents[8] = np.zeros(0, np.int64)
    paths = [write(tmp_path / f"a.{suffix}", documents[:50])]
    paths.append(write(tmp_path / f"b.{suffix}", documents[50:]))
    dataset = freeze_paths(*paths, dtype="uint16", length=length, eos_token_id=0)
    starts = np.unique(np.cumsum([len(document) for document in documents])[:-1])
    reader = SampleReader(dataset)
    for index in range(dataset.sample_count):
        expected = [p for p in (starts - index * length).tolist() if 0 < p <= length]
        assert reader.find_document_starts(index).tolist() == expected, index


@pytest.mark.parametrize(("is_sorted", "max_mean_count"), [(False, 3), (True, 12)])
def test_a_search_reads_few_parts_of_a_large_index(is_sorted, max_mean_count):
    generator = np.random.default_rng(0)
    lengths = generator.lognormal(6, 1.5, 4_000_000).astype(np.int64) + 1
    boundaries = np.append(0, np.cumsum(np.sort(lengths) if is_sorted else lengths))
    reads = []

    class RecordingIndex:
        document_count = len(lengths)
        token_count = int(boundaries[-1])

        def read_boundaries(self, start, stop):
            reads.append(start)
            return boundaries[start : stop + 1]

    for start in generator.integers(0, boundaries[-1] - 4096, 200).tolist():
        first, last = np.searchsorted(boundaries, [start + 1, start + 4096])
        found = indexes.find_boundaries(RecordingIndex(), start, start + 4096)
        assert found.tolist() == boundaries[first:last].tolist()
    assert len(reads) / 200 <= max_mean_count
