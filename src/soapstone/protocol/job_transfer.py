"""How a job gets from the controller to a worker.

A small job is part of `StartWorker`. A large one is sent by reference: the agent reads the stored
specification piece by piece, unless it has it, so that no message waits behind a list of files.
"""

from msgspec.structs import replace

from soapstone.protocol.api import Specification
from soapstone.protocol.encoding import decompress_value
from soapstone.protocol.messages import JobReference, StartWorker
from soapstone.spec.job import Job

PIECE_BYTES = 128 << 10
"""A specification of more compressed bytes is sent by reference, with one piece in flight."""


def build_reference(job: Job, specification_id: str, byte_count: int) -> JobReference:
    """Return the reference to a `job` that differs from its specification as a run's may."""
    return JobReference(specification_id, byte_count, job.initial_state, job.skip_steps)


def decode_job(start: StartWorker) -> Job:
    """Return the job of `start`, to which the agent has added any specification."""
    if (reference := start.reference) is None:
        return decompress_value(start.job, Job)
    job = decompress_value(start.job, Specification).job
    return replace(job, initial_state=reference.initial_state, skip_steps=reference.skip_steps)


def is_same_job(first: StartWorker, second: StartWorker) -> bool:
    """Return whether both starts are for one job with the same settings."""
    return (first.reference, first.job) == (second.reference, second.job)
