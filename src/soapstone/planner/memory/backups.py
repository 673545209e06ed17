"""The memory of the process that writes a backup, or parts of one.

A job with a `backup_url` is planned with one such process on every node.
"""

from soapstone.data.roots import is_url
from soapstone.graph.graph import Graph
from soapstone.planner.cost.rates import STATE_BYTES_PER_ELEMENT
from soapstone.spec.attachments import BLOCK_BYTES, list_block_ids
from soapstone.spec.job import Job

BAND_ELEMENTS = 1 << 21
"""The consecutive chunks that a writer holds have at most this many elements, or are one chunk."""

UPLOAD_PART_BYTES = 16 << 20

PROCESS_BYTES = 80 << 20
"""The interpreter, the kernel that replays redo logs, and the buffers of a read."""

_UPLOAD_BYTES = (64 << 20) + 4 * UPLOAD_PART_BYTES
"""The client of an object store, and its copies of one part."""

_TOKENIZER_COPY_COUNT = 6
"""The leader has the tokenizer's files as blocks and whole, and decodes its vocabulary."""

_CHUNK_BYTES = 1024
_FILE_BYTES = 4096
"""A token file in the job, in the manifest, and in the manifest's JSON and its checksum."""


def count_band_elements(graph: Graph) -> int:
    """Return the most elements whose state a writer holds."""
    return max(BAND_ELEMENTS, graph.max_chunk_elements)


def estimate_writer_bytes(job: Job, graph: Graph) -> int:
    """Return the memory of a writer of any part of a backup of `job` to a path."""
    datasets = filter(None, (job.data, job.validation))
    return (
        PROCESS_BYTES
        + STATE_BYTES_PER_ELEMENT * count_band_elements(graph)
        + _TOKENIZER_COPY_COUNT * BLOCK_BYTES * len(list_block_ids(job))
        + _CHUNK_BYTES * len(graph.chunks)
        + _FILE_BYTES * sum(len(dataset.files) for dataset in datasets)
    )


def estimate_upload_bytes(backup_url: str) -> int:
    """Return what a writer to `backup_url` needs beyond `estimate_writer_bytes`."""
    return _UPLOAD_BYTES if is_url(backup_url) else 0
