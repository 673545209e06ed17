"""Weights as packed differences from the previous step's."""

import numpy as np
import pytest

from soapstone.kernels.deltas import apply_deltas, pack_deltas
from soapstone.kernels.rowwise.adamw import ChunkUpdate, Coefficients, apply_updates
from soapstone.kernels.rowwise.narrowing import convert_matrix

SENTINEL = 77
FORMS = ["float32", "widened", "bfloat16"]


def update_weights(shape, step_size, is_rounded):
    """Return old and new weights, and `previous`. Updates have a deviation of `step_size`."""
    generator = np.random.default_rng(0)
    old = generator.normal(0, 0.02, shape).astype(np.float32)
    old.flat[::37] = np.resize(np.float32([0, -0.0, 1e-42, 3e38]), old.flat[::37].shape)
    new = old.copy()
    previous = np.empty(shape, np.uint16)
    moments = np.zeros(old.size, np.float32), np.ones(old.size, np.float32)
    gradient = generator.standard_normal(old.size, np.float32)
    coefficients = Coefficients(1, 0, 1, 1, 0, 1, step_size, 1, 0)
    arrays = new.ravel(), *moments, gradient
    apply_updates([ChunkUpdate(arrays, coefficients, None, previous.ravel(), is_rounded)])
    return old, new, previous


def copy_weights(weights, form):
    """Return `weights` as a node that uses them stores them."""
    copy = weights.copy()
    if form != "float32":
        convert_matrix(halves := np.empty(weights.shape, np.uint16), copy)
        convert_matrix(copy, halves)
    return halves if form == "bfloat16" else copy


def pack_update(new, previous, form, capacity=None):
    capacity = 7 * new.size + 64 * len(new) if capacity is None else capacity
    packed = np.full(capacity + 64, SENTINEL, np.uint8)
    byte_count = pack_deltas(packed[:capacity], previous, new, form != "float32")
    assert (packed[byte_count or capacity :] == SENTINEL).all()
    return packed[:byte_count]


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("shape", [(1, 2), (3, 63), (4, 64), (5, 200), (2, 4100)])
def test_every_bit_of_a_piece_is_restored(shape, form):
    for step_size in (0, 1e-6, 1e-4, 1e-3, 1e-2, 1e3):
        old, new, previous = update_weights((shape[0], shape[1] + 3), step_size, form != "float32")
        storage = np.pad(copy_weights(old[:, 3:], form), ((0, 1), (0, 0)), constant_values=SENTINEL)
        packed = pack_update(new[:, 3:], previous[:, 3:], form)
        apply_deltas(storage[:-1], packed, form != "float32")
        assert storage[:-1].tobytes() == copy_weights(new[:, 3:], form).tobytes()
        assert (storage[-1] == SENTINEL).all()


@pytest.mark.parametrize(("step_size", "max_bits"), [(1e-5, 2.2), (1e-4, 3.8), (1e3, 17.6)])
@pytest.mark.parametrize("form", ["float32", "bfloat16"])
def test_size_follows_the_update(form, step_size, max_bits):
    _, new, previous = update_weights((16, 2048), step_size, form != "float32")
    bits = 8 * len(pack_update(new, previous, form)) / new.size
    assert bits - 16 * (form == "float32") < max_bits


def test_a_buffer_that_is_too_small_is_not_exceeded():
    _, new, previous = update_weights((2, 70), 1e-4, False)
    size = len(pack_update(new, previous, "float32"))
    sizes = [len(pack_update(new, previous, "float32", capacity)) for capacity in range(size + 1)]
    assert sizes == [0] * size + [size]


def test_malformed_input_is_refused_and_writes_nothing_outside():
    old, new, previous = update_weights((2, 70), 1e-4, False)
    packed = pack_update(new, previous, "float32")
    noise = np.random.default_rng(0).integers(0, 256, (200, 2 * len(packed)), np.uint8)
    noise = [*noise, *noise[:, :320]]  # Noise of about the right size can be a valid code.
    storage = np.zeros((4, 70), np.float32)
    for data in [*(packed[:size] for size in range(len(packed))), np.r_[packed, packed], *noise]:
        storage[1:-1] = old  # The widths of the codes depend on the old weights.
        with pytest.raises(ValueError, match=f"{len(data)} packed bytes"):
            apply_deltas(storage[1:-1], data, False)
    assert not storage[[0, -1]].view(np.uint32).any()
