"""The memory outside the arena that grows with a job's samples and tokens."""

from soapstone.data.roots import is_url
from soapstone.program.packing import get_token_dtype
from soapstone.spec.job import Job
from soapstone.spec.step_sizes import StepSize

_SAMPLE_BYTES = 1200
"""The ids, views and packing of a sample, for two steps. Each worker has those of all nodes."""

_BLOCK_BYTES = 80
_TOKEN_BYTES = 64
"""A token of a `MicroBatch`."""

_PHASE_WEIGHT_BYTES = 128
"""A source's weight in a phase, and its counts in that phase and before it."""

_CLIENT_BYTES = 48 << 20
"""The libraries of S3, which no zygote has loaded, and their copies of one block."""

_COVERAGE_BYTES = 100
_TIMING_BYTES = 300


def estimate_step_bytes(job: Job, size: StepSize) -> int:
    """Return the memory in which each worker holds the samples of steps of `size`."""
    block_count = size.sample_count + size.token_count / job.token_block
    # Two steps are held, and a node's own share has two more copies while it is being read.
    token_bytes = 4 * size.token_count * (get_token_dtype(job).itemsize + job.data.has_masks)
    return int(size.sample_count * _SAMPLE_BYTES + block_count * _BLOCK_BYTES + token_bytes)


def estimate_client_bytes(job: Job) -> int:
    """Return the memory in which a worker reads from URLs. A `rebuild` may read the backups."""
    datasets = filter(None, (job.data, job.validation))
    files = [file for dataset in datasets for file in dataset.list_input_files()]
    files += job.initial_state.weights if job.initial_state else job.model.weights
    urls = (job.checkpoint.backup_url or "", *(file.url for file in files))
    return _CLIENT_BYTES if any(map(is_url, urls)) else 0


def estimate_phase_bytes(job: Job) -> int:
    """Return the memory in which each worker divides the phases of `job` among its sources."""
    phases = job.mixture.phases if job.mixture else ()
    return _PHASE_WEIGHT_BYTES * sum(len(phase.weights) for phase in phases)


def estimate_token_bytes(job: Job, budget_tokens: int, slot_count: int, piece_count: int) -> int:
    """Return the memory for the tokens in `slot_count` slots, and for `piece_count` timings."""
    token_bytes = _TOKEN_BYTES + _COVERAGE_BYTES // job.token_block
    return slot_count * budget_tokens * token_bytes + piece_count * _TIMING_BYTES
