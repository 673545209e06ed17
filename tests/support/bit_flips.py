"""Flips single bits of buffers and arrays."""

import numpy as np


def list_bit_flips(data):
    """Return a copy of the bytes `data` for each of its bits, with that bit flipped."""
    value = int.from_bytes(data, "little")
    return [(value ^ 1 << bit).to_bytes(len(data), "little") for bit in range(8 * len(data))]


def flip_random_bit(arrays, generator, bit=None):
    """Flip `bit`, or a random one, of a random element of the `arrays` of a failpoint."""
    views = [np.asarray(array) for array in arrays]
    (view,) = generator.choices(views, [view.size for view in views])
    words = view.view(f"u{view.itemsize}")
    index = np.unravel_index(generator.randrange(words.size), words.shape)
    words[index] ^= 1 << (generator.randrange(8 * view.itemsize) if bit is None else bit)
