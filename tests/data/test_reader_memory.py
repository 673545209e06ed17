"""A reader stays within its predicted memory, however short the documents are."""

import tracemalloc

import numpy as np
import pytest

from soapstone.data import dataset
from soapstone.data.reader import SampleReader, estimate_reader_bytes
from tests.support.token_files import freeze_paths

TOKEN_COUNT = 1 << 22


@pytest.mark.parametrize("has_index", [False, True])
def test_short_documents_in_large_segments_are_predicted(tmp_path, monkeypatch, has_index):
    monkeypatch.setattr(dataset, "_MIN_SEGMENT_TOKENS", TOKEN_COUNT // 2)
    np.tile(np.array([5, 1], "uint16"), TOKEN_COUNT // 2).tofile(tmp_path / "a.ds")
    if has_index:
        np.arange(2, TOKEN_COUNT + 1, 2, dtype="<u8").tofile(tmp_path / "a.ds.index")
    data = freeze_paths(tmp_path / "a.ds", dtype="uint16", packing="document", eos_token_id=1)
    peak_bytes = measure_reads(data)
    assert peak_bytes <= estimate_reader_bytes(data) < 1.5 * peak_bytes


@pytest.mark.parametrize("token_count", [TOKEN_COUNT // 16, 4 * TOKEN_COUNT])
def test_unindexed_documents_of_one_token_are_predicted(tmp_path, token_count):
    tokens = np.ones(token_count, "uint16")
    tokens[[0, 1000, -2]] = 5
    tokens.tofile(tmp_path / "a.bin")
    data = freeze_paths(tmp_path / "a.bin", dtype="uint16", packing="document", eos_token_id=1)
    assert data.sample_count == 3
    assert measure_reads(data) <= estimate_reader_bytes(data) < 32 << 20


def measure_reads(data):
    """Return the peak memory of reading the first and the last sample of `data`."""
    reader = SampleReader(data)
    tracemalloc.start()
    try:
        for index in (0, data.sample_count - 1):
            assert reader.read_tokens(index).tolist() == [5, 1]
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
