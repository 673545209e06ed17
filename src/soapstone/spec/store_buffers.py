"""The sizes of a store's buffers, and the bound on their memory that every plan counts.

No borrower waits, since a peer that has stopped may hold any buffer. A pool lends ever smaller
buffers instead (`storage/buffers.py`), so the bound holds for any timing.
"""

LARGE_BUFFER_BYTES = 4 << 20
SMALL_BUFFER_BYTES = 256 << 10
MIN_BUFFER_BYTES = 32 << 10
CIPHERTEXT_BYTES = 1 << 20
"""The ciphertext buffer of a write with a large buffer. Any other is no larger than a small one."""

READ_BUFFER_COUNT = 4
"""The large buffers for the reads of nodes. As many more serve users."""

SMALL_BUFFER_COUNT = 8

_POOL_COUNT = 3
_CONNECTION_BYTES = 32 << 10
"""The stack of a connection's thread, and its ciphers."""


def count_write_buffers(stream_count: int) -> int:
    """Return the large buffers for the `stream_count` streams of two owners, and for one copy."""
    return 2 * stream_count + 1


def estimate_large_bytes(stream_count: int) -> int:
    """Return the memory of all large buffers of a store, with their ciphertext."""
    write_bytes = count_write_buffers(stream_count) * (LARGE_BUFFER_BYTES + CIPHERTEXT_BYTES)
    return write_bytes + 2 * READ_BUFFER_COUNT * (LARGE_BUFFER_BYTES + SMALL_BUFFER_BYTES)


def estimate_transfer_bytes(transfer_count: int) -> int:
    """Return what `transfer_count` concurrent reads and writes can add to the large buffers."""
    slow_count = max(0, transfer_count - count_write_buffers(1))
    small_count = min(slow_count, _POOL_COUNT * SMALL_BUFFER_COUNT)
    buffer_bytes = small_count * SMALL_BUFFER_BYTES + (slow_count - small_count) * MIN_BUFFER_BYTES
    return 2 * buffer_bytes + transfer_count * _CONNECTION_BYTES
