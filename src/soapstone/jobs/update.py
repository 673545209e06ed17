"""The settings of a submitted job that can change, because no committed result depends on them."""

from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import asdict, replace

from soapstone.data.locations import locate_file
from soapstone.jobs.invocation import add_overrides
from soapstone.jobs.relocation import is_location_key, relocate_files
from soapstone.spec.checkpoint_steps import MAX_KEPT_COUNT
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, Job, PlanConstraints
from soapstone.spec.job_file import (
    JobFile,
    JobName,
    ResourcesTable,
    check_scheduling_keys,
    normalize_skip_steps,
)
from soapstone.spec.settings import PositiveInt, convert_settings, get_override_key


class _TrainingSettings(msgspec.Struct, frozen=True):
    skip_steps: list[PositiveInt] = []


class _Settings(msgspec.Struct, frozen=True):
    name: JobName
    training: _TrainingSettings
    checkpoint: Checkpoint
    resources: ResourcesTable
    plan: PlanConstraints


_FIXED_KEYS = set(JobFile.__struct_fields__) - {"name", "checkpoint", "resources", "plan"}


def update_settings(job: Job, overrides: Sequence[str]) -> Job:
    """Return `job` after the `key=value` `overrides` of the settings that can change."""
    locations = [item for item in overrides if is_location_key(get_override_key(item))]
    overrides = [item for item in overrides if item not in locations]
    for override in overrides:
        key = get_override_key(override)
        if key.partition(".")[0] in _FIXED_KEYS and key != "training.skip_steps":
            raise InputError(
                f"--set {override}: only name, resources.*, plan.* and checkpoint.* can change, "
                "and training.skip_steps and the paths of unchanged token files; "
                "`submit --resume-from` starts a job with other settings"
            )
    job = relocate_files(job, locations) if locations else job
    resources = asdict(job.resources)
    if (seconds := resources.pop("time_limit_seconds")) is not None:
        resources["time_limit"] = f"{seconds:f}s"
    checkpoint = asdict(job.checkpoint)
    if job.checkpoint.keep_latest is not None:  # A stored job may ask for more than it can keep.
        checkpoint["keep_latest"] = min(job.checkpoint.keep_latest, MAX_KEPT_COUNT)
    training = {"skip_steps": list(job.skip_steps)}
    table = {
        "name": job.name,
        "training": training,
        "checkpoint": checkpoint,
        "resources": resources,
        "plan": msgspec.to_builtins(job.plan),
    }
    settings = convert_settings("update", table, _Settings, overrides)
    check_scheduling_keys("update", settings.checkpoint, settings.resources)
    backup_url = settings.checkpoint.backup_url
    backup_url = backup_url and locate_file(backup_url, Path())
    updated = replace(
        job,
        name=settings.name,
        skip_steps=normalize_skip_steps(settings.training.skip_steps),
        checkpoint=replace(settings.checkpoint, backup_url=backup_url),
        resources=settings.resources.build_resources(),
        plan=settings.plan,
    )
    if backup_url != job.checkpoint.backup_url:  # In a resume, paths are relative to the job file.
        overrides = [*overrides, f"checkpoint.backup_url={backup_url or ''}"]
    return job if updated == job else add_overrides(updated, overrides)
