"""The part of a submission or an update whose time grows with the job's files.

It reads no state of the controller, so a route runs it in a thread, before the command.
"""

from typing import NamedTuple

import msgspec

from soapstone.controller.commands.idempotency import hash_submission
from soapstone.protocol.api import Specification, Submission
from soapstone.protocol.specification_blobs import (
    compress_specification,
    decode_segments,
    split_segments,
)
from soapstone.protocol.versions import VERSIONS
from soapstone.spec.attachments import check_attachments
from soapstone.spec.errors import InputError
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.input_files import find_edited_file
from soapstone.spec.job import Job
from soapstone.spec.job_checks import check_job_values


class EncodedJob(NamedTuple):
    """The `blob` of a valid specification, and the hash of its submission. Either may be absent."""

    blob: bytes = b""
    submission_hash: str | None = None


NOT_ENCODED = EncodedJob()


class UpdatedJob(NamedTuple):
    """A job before an update. `job_hash` is None if no commit has recorded it."""

    job_id: str
    job: Job
    job_hash: str | None


def encode_submission(submission: Submission) -> EncodedJob:
    """Raise InputError if the job of `submission` is invalid on any cluster."""
    check_specification(submission.specification)
    return EncodedJob(_compress_job(submission.specification), hash_submission(submission))


def encode_update(previous: UpdatedJob, specification: Specification) -> EncodedJob:
    """Raise InputError if `specification` is invalid, or computes another result."""
    check_specification(specification)
    job_hash = previous.job_hash or compute_job_fingerprint(previous.job)
    if compute_job_fingerprint(specification.job) != job_hash:
        raise InputError(
            f"job {previous.job_id}: only the name, resources, checkpoint settings, planning "
            "options, locations of files and uncommitted skip_steps can change"
        )
    if edited := find_edited_file(previous.job, specification.job):
        key, _, file = edited
        raise InputError(f"{key}: the content of {file.url} has changed since submission")
    return EncodedJob(_compress_job(specification))


def check_specification(specification: Specification) -> None:
    """Raise InputError if `specification` is invalid on any cluster."""
    job = specification.job
    check_job_values(job)
    try:
        msgspec.msgpack.encode(specification)
    except OverflowError:
        raise InputError("the job has an integer that does not fit in 64 bits") from None
    check_attachments(job)
    if job.arithmetic_version != VERSIONS.arithmetic:
        raise InputError(
            f"the job has arithmetic_version {job.arithmetic_version}, but the cluster computes "
            f"version {VERSIONS.arithmetic}"
        )


def _compress_job(specification: Specification) -> bytes:
    blob = compress_specification(specification)
    if (segments := split_segments(blob)) is not None:
        decode_segments(segments)  # The job's machine finds the list in the cache.
    return blob
