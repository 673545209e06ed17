"""A backup's files equal an export's, and its writer's memory does not grow with a tensor."""

import tracemalloc

import numpy as np
import pytest

from soapstone.models.build import build_graph
from soapstone.models.registry import parse_architecture
from soapstone.models.stored_tensors import list_stored_tensors
from soapstone.models.tensor_writer import TensorWriter
from soapstone.node import backup_bands
from soapstone.planner.memory.backups import count_band_elements
from tests.support.jobs import FAMILY_CONFIGS, build_tiny_job
from tests.support.planning import describe_job


def generate_values(chunk, field):
    return np.random.default_rng([chunk.number, field]).random(chunk.region.element_count, "f")


def write_fields(job, paths, fill_fields):
    tensors = list_stored_tensors(parse_architecture(job.model.config))
    backup_bands.write_bands(build_graph(job), fill_fields, paths, tensors)
    return tensors


@pytest.mark.parametrize("band_elements", [1, 3000, 1 << 21])
@pytest.mark.parametrize("family", FAMILY_CONFIGS)
def test_bands_give_the_bytes_of_an_export(tmp_path, monkeypatch, family, band_elements):
    monkeypatch.setattr(backup_bands, "BAND_ELEMENTS", band_elements)
    monkeypatch.setattr(backup_bands, "_TRANSPOSED_ELEMENTS", 500)
    job = build_tiny_job(tmp_path, family)

    def fill_fields(chunk, fields):
        fields[:] = generate_values(chunk, 0), generate_values(chunk, 1)

    tensors = write_fields(job, [tmp_path / "0", tmp_path / "1"], fill_fields)
    for field in (0, 1):
        writer = TensorWriter(build_graph(job), lambda c, f=field: generate_values(c, f), "F32", 1)
        writer.write_file(tmp_path / "expected", tensors)
        assert (tmp_path / str(field)).read_bytes() == (tmp_path / "expected").read_bytes()


def test_a_large_transposed_tensor_takes_the_memory_of_one_band(tmp_path):
    job = describe_job(2048, 1, vocabulary_size=256)
    band_bytes = 4 * count_band_elements(build_graph(job))
    tracemalloc.start()
    try:
        tensors = write_fields(job, [tmp_path / "file"], lambda chunk, fields: fields.fill(1))
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    (tmp_path / "file").unlink()
    assert max(4 * np.prod(t.shape) for t in tensors if t.is_transposed) > 4 * band_bytes
    assert peak_bytes < band_bytes + (2 << 20)
