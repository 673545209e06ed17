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


def count_write_buffers(stream_count: int) -> int:
    """Return the large buffers for the `stream_count` streams of two owners, and for one copy."""
    return 2 * stream_count + 1


def estimate_buffer_bytes(stream_count: int, transfer_count: int) -> int:
    """Return the most memory of a store's buffers, with `transfer_count` reads and writes."""
    write_count = count_write_buffers(stream_count)
    read_count = 2 * READ_BUFFER_COUNT
    slow_count = max(0, transfer_count - min(write_count, READ_BUFFER_COUNT))
    small_count = min(slow_count, _POOL_COUNT * SMALL_BUFFER_COUNT)
    return (
        write_count * (LARGE_BUFFER_BYTES + CIPHERTEXT_BYTES)
        + read_count * (LARGE_BUFFER_BYTES + SMALL_BUFFER_BYTES)
        + 2 * (small_count * SMALL_BUFFER_BYTES + (slow_count - small_count) * MIN_BUFFER_BYTES)
    )
