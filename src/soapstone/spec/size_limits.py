"""Limits that keep a job within every message and transaction, and its checks short."""

import msgspec
from msgspec.structs import replace

from soapstone.spec.errors import InputError
from soapstone.spec.input_files import iterate_input_files
from soapstone.spec.job import Job

MAX_URL_LENGTH = 16384
MAX_CONFIG_BYTES = 1 << 20
MAX_SKIPPED_STEPS = 1 << 16
MAX_VALUE_COUNT = 1 << 21
"""The JSON values outside the lists of token files. 1,000 phases of 1,000 sources have 10^6."""
MAX_SPECIFICATION_BYTES = 48 << 20
"""In MessagePack. The rest of a message is left to the plan or the record."""


def check_size(key: str, size: int, limit: int, unit: str) -> None:
    """Raise InputError if the `size` of the setting `key`, in `unit`, exceeds `limit`."""
    if size > limit:
        raise InputError(f"{key} has {size} {unit}; the limit is {limit}")


def check_job_sizes(job: Job) -> None:
    """Raise InputError if a part of `job` is too large. Call it before anything traverses `job`."""
    model = job.model
    for key, config in (("model.config", model.config), ("model.base_config", model.base_config)):
        check_size(key, len(msgspec.json.encode(config)), MAX_CONFIG_BYTES, "bytes of JSON")
    check_size("training.skip_steps", len(job.skip_steps), MAX_SKIPPED_STEPS, "steps")
    without_files = replace(
        job,
        data=replace(job.data, files=()),
        validation=job.validation and replace(job.validation, files=()),
    )
    value_count = msgspec.json.encode(without_files).count(b",")
    check_size("the job", value_count, MAX_VALUE_COUNT, "values beside its token files")
    for key, url in (
        *((key, file.url) for key, file in iterate_input_files(job)),
        ("checkpoint.backup_url", job.checkpoint.backup_url),
        ("model.tokenizer", model.tokenizer),
    ):
        if len(url or "") > MAX_URL_LENGTH:
            check_size(f"a path or URL of {key}", len(url or ""), MAX_URL_LENGTH, "characters")
