"""Packed links of the redo log: their size, and that they restore every bit."""

import io

import numpy as np
import pytest

from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw
from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.errors import CorruptionError
from soapstone.storage import writer
from soapstone.storage.packed_gradients import iterate_records, measure_link_bytes, read_gradient
from soapstone.storage.writer import AppliedGradient
from tests.support.stores import assert_readable, generate_states, write_states

UNIT = 1 / 32_111
COEFFICIENTS = Coefficients(0.7, 0.9, 0.1, 0.95, 0.05, 0.999, 0.01, 1.1, 1e-8)


def generate_gradient(row_count, column_count, deviation=100):
    """Return the mean of integer sums that have a power of two for each row."""
    generator = np.random.default_rng(0)
    sums = np.rint(generator.normal(0, deviation, (row_count, column_count))).astype(np.int64)
    scales = 2.0 ** generator.integers(-14, -10, (row_count, 1)) * UNIT
    return (sums * scales).astype(np.float32).ravel()


def read_link(element_count, data):
    stream = io.BytesIO(data)
    parts = [part.tobytes() for part in read_gradient(element_count, len(data), stream.readinto)]
    assert stream.tell() == len(data)
    return b"".join(parts)


@pytest.mark.parametrize("shape", [(1, 1), (7, 9), (30, 100), (150, 1024)])
@pytest.mark.parametrize("deviation", [0, 1, 100, 2**19, 2**28])
def test_sums_of_any_size_are_restored(shape, deviation):
    values = generate_gradient(*shape, deviation)
    assert read_link(values.size, b"".join(iterate_records(values, UNIT))) == values.tobytes()


@pytest.mark.parametrize("unit", [1.0, UNIT, 1e-13])
def test_arbitrary_bits_among_zeros_are_restored(unit):
    generator = np.random.default_rng(0)
    values = np.zeros((4000, 64), np.uint32)
    values[::2, 3] = generator.integers(0, 1 << 32, 2000)
    values[::4, 40] = generator.integers(0, 1 << 9, 1000) << 23
    values[1, :4] = [1, 1 << 31, 0x7F800000, 0xFFFFFFFF]
    values = values.view(np.float32).ravel()
    assert read_link(values.size, b"".join(iterate_records(values, unit))) == values.tobytes()


def test_link_sizes():
    narrow, wide = (generate_gradient(150, 1024, deviation) for deviation in (100, 2**28))
    assert 9.5 < 8 * measure_link_bytes(narrow, UNIT) / narrow.size < 10
    assert 27 < 8 * measure_link_bytes(wide, UNIT) / wide.size < 27.6
    wide.reshape(15, 10, -1)[:, 1:] = 0
    assert measure_link_bytes(wide, UNIT) < 0.11 * wide.nbytes
    random = np.random.default_rng(0).integers(1 << 32, size=5000, dtype=np.uint32)
    assert measure_link_bytes(random.view(np.float32), UNIT) == random.nbytes


@pytest.mark.parametrize("bit_count", [10, 19, 21, 23])
def test_fixed_point_sums_take_their_own_width_although_they_were_rounded(bit_count):
    sums = np.rint(np.random.default_rng(0).normal(0, 2**bit_count, 1 << 16))
    values = (sums * (2.0**-30 * UNIT)).astype(np.float32)
    assert 8 * measure_link_bytes(values, UNIT) / values.size < bit_count + 3.5
    assert read_link(values.size, b"".join(iterate_records(values, UNIT))) == values.tobytes()


@pytest.mark.parametrize("deviation", [100, 2**28])
def test_a_malformed_link_is_consumed_and_gives_other_values(deviation):
    values = generate_gradient(150, 1024, deviation)
    data = b"".join(iterate_records(values, UNIT))
    for changed in (data[:-1], data[:20], bytes(len(data)), b"\xff" * len(data)):
        assert read_link(values.size, changed) != values.tobytes()


def write_packed_step(stores):
    states = generate_states({0: 150 * 1024})
    values = generate_gradient(150, 1024)
    write_states(stores, StateKey(1, 1), states)
    apply_adamw(*states[0], values, COEFFICIENTS)
    gradients = {0: AppliedGradient(values, COEFFICIENTS, UNIT)}
    write_states(stores, StateKey(2, 1), states, gradients=gradients, replaying_holder="b")
    return states


def test_each_holder_replays_a_packed_link(open_store):
    stores = [open_store("a", 1), open_store("b", 1)]
    states = write_packed_step(stores)
    for store in stores:
        assert_readable([store], StateKey(2, 1), states)
        snapshot_bytes, log_bytes = (path.stat().st_size for path in store.list_files())
        assert log_bytes < 0.11 * snapshot_bytes


@pytest.mark.parametrize("difference", [-8, 8])
def test_a_gradient_that_changes_its_size_is_not_stored(open_store, monkeypatch, difference):
    monkeypatch.setattr(
        writer, "measure_link_bytes", lambda *args: measure_link_bytes(*args) + difference
    )
    stores = [open_store("a", 1), open_store("b", 1)]
    with pytest.raises(CorruptionError, match="mean gradient of chunk 0 changed"):
        write_packed_step(stores)
    assert all(list(store.get_holdings()) == [StateKey(1, 1)] for store in stores)
