"""Chunk hashes and the state digest."""

import numpy as np

from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk


def test_hash_does_not_depend_on_how_the_bytes_are_split():
    values = np.arange(3000, dtype=np.float32)
    expected = hash_chunk(4, 9, ChunkState(*values.reshape(3, -1)))
    assert hash_chunk(4, 9, [values.tobytes()]) == expected
    assert hash_chunk(4, 9, [memoryview(values[:7]), values[7:]]) == expected


def test_hash_covers_number_step_and_every_array():
    state = ChunkState(*np.zeros((3, 50), np.float32))
    hashes = {hash_chunk(number, step, state) for number in (0, 1) for step in (0, 1)}
    for array in state:
        array[-1] = -0.0
        hashes.add(hash_chunk(0, 0, state))
    assert len(hashes) == 7


def test_digest_is_the_sum_modulo_2_to_the_128():
    assert format_digest(5 * 2**128 + 255) == "0" * 30 + "ff"
