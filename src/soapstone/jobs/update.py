"""The settings of a submitted job that can change, because no result depends on them."""

import re
from collections.abc import Sequence

import msgspec
from msgspec.structs import asdict, replace

from soapstone.data.files import get_absolute_url
from soapstone.spec.checkpoint_steps import MAX_KEPT_COUNT
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, Job
from soapstone.spec.job_file import JobFile, JobName, ResourcesTable, check_scheduling_keys
from soapstone.spec.settings import convert_settings


class _Settings(msgspec.Struct, frozen=True):
    name: JobName
    checkpoint: Checkpoint
    resources: ResourcesTable


_FIXED_KEYS = set(JobFile.__struct_fields__) - set(_Settings.__struct_fields__)


def update_settings(job: Job, overrides: Sequence[str]) -> Job:
    """Return `job` after the `key=value` `overrides` of its name, resources and checkpoints."""
    for override in overrides:
        if re.split(r"[.=]", override)[0].strip() in _FIXED_KEYS:
            raise InputError(
                f"--set {override}: only name, resources.* and checkpoint.* can change; "
                "`submit --resume-from` starts a new job with other settings"
            )
    resources = asdict(job.resources)
    if (seconds := resources.pop("time_limit_seconds")) is not None:
        resources["time_limit"] = f"{seconds:f}s"
    checkpoint = asdict(job.checkpoint)
    if job.checkpoint.keep_latest is not None:  # A stored job may ask for more than it can keep.
        checkpoint["keep_latest"] = min(job.checkpoint.keep_latest, MAX_KEPT_COUNT)
    table = {"name": job.name, "checkpoint": checkpoint, "resources": resources}
    settings = convert_settings("update", table, _Settings, overrides)
    check_scheduling_keys("update", settings.checkpoint, settings.resources)
    backup_url = settings.checkpoint.backup_url
    return replace(
        job,
        name=settings.name,
        checkpoint=replace(
            settings.checkpoint, backup_url=backup_url and get_absolute_url(backup_url)
        ),
        resources=settings.resources.build_resources(),
    )
