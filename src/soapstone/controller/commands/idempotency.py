"""Tell a repeated submission from another job with the same idempotency key."""

from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from soapstone.protocol.api import Submission
from soapstone.protocol.identity import hash_bytes, replace_timeline
from soapstone.protocol.record import JobRecord
from soapstone.spec.errors import InputError
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.input_files import iterate_input_files
from soapstone.spec.job import Job, PlanConstraints


def hash_submission(
    submission: Submission, stored: Job | None = None, includes_plan: bool = True
) -> str:
    """Return a hash of the job and its origin, without the locations of its files.

    A file counts by its version unless it has a hash, also in `stored`, which has the same files.
    """
    job = submission.specification.job
    pairs = zip(iterate_input_files(job), iterate_input_files(stored or job), strict=False)
    values = (
        compute_job_fingerprint(job),
        [(old.content_hash and file.content_hash) or file.version for (_, file), (_, old) in pairs],
        job.model.tokenizer_hashes or job.model.tokenizer,
        job.model.generation_config,
        job.name,
        job.skip_steps,
        job.checkpoint,
        job.resources,
        submission.origin,
        *([job.plan] if includes_plan else []),
    )
    return hash_bytes(msgspec.json.encode(values, order="sorted"))


def check_repetition(submission: Submission, record: JobRecord, job: Job) -> None:
    """Refuse `submission` unless it created `record`, whose `job` may have been updated since."""
    # The repetition may come from a later release than `job`.
    repeated = submission.specification.job.keep_arithmetic(job)
    specification = replace(submission.specification, job=repeated)
    submission = replace(submission, specification=specification)
    fingerprint = compute_job_fingerprint(repeated)
    origin_id = replace_timeline(record.origin.job_id, 0) if record.origin else None
    is_successor = origin_id == replace_timeline(record.job_id, 0)
    has_same_origin = is_successor or submission.origin == record.origin
    if fingerprint != compute_job_fingerprint(job) or not has_same_origin:
        difference = "another model, data, starting point or training settings"
    elif record.submission_hash and record.submission_hash not in _iterate_hashes(submission, job):
        difference = (
            "other files or skip_steps, or another tokenizer, name, [resources], [checkpoint] or "
            "[plan]"
        )
    else:
        return
    raise InputError(
        f"idempotency_key {submission.idempotency_key!r} already belongs to job {record.job_id}, "
        f"which was submitted with {difference}; use a new key for a new job"
    )


def _iterate_hashes(submission: Submission, job: Job) -> Iterator[str]:
    """Yield the hashes that `submission` has if it created the stored `job`.

    Earlier releases left `plan` out, so it must be the job's, or the default before an update.
    """
    has_same_plan = submission.specification.job.plan in (job.plan, PlanConstraints())
    for includes_plan in (True, False) if has_same_plan else (True,):
        for stored in (None, job):
            yield hash_submission(submission, stored, includes_plan)
