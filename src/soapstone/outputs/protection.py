"""Refuse output paths at which a command would damage an input, a backup or a training state."""

import errno
import glob
import os
from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec

from soapstone.data.roots import is_url, list_backups
from soapstone.data.tokenizer_files import CONFIG_NAME, PIPELINE_NAME, TOKENIZER_PATTERNS
from soapstone.jobs.model_sources import get_sources
from soapstone.models.export_layout import (
    GENERATION_CONFIG_NAME,
    WEIGHTS_INDEX_NAME,
    check_model_target,
    check_outside_backups,
    has_weights,
    is_export_name,
)
from soapstone.models.export_record import check_exported_config, check_optional_files
from soapstone.models.publishing import complete_interrupted_export
from soapstone.outputs.directory import OutputDirectory, check_replaceable
from soapstone.outputs.summary import Summary
from soapstone.spec.errors import InputError, prefix_errors
from soapstone.spec.input_files import iterate_input_files
from soapstone.spec.job import Job
from soapstone.spec.plan import Plan

_HEAD_BYTES = 4096
_SMALL_FILE_PATTERNS = (
    CONFIG_NAME,
    GENERATION_CONFIG_NAME,
    WEIGHTS_INDEX_NAME,
    *TOKENIZER_PATTERNS,
)

NamedPaths = Mapping[str, Path | None]
"""Paths by the option or argument that gives them. None: not given."""


class _Trace(msgspec.Struct, rename="camel"):
    """The keys that identify a timeline."""

    trace_events: msgspec.Raw
    display_time_unit: str


def check_output_path(option: str, path: Path) -> None:
    """Refuse a `path` in a backup, or in the state of `train`."""
    for location in _list_locations(path):
        with prefix_errors(option):
            check_outside_backups(location)
        for directory in map(OutputDirectory, location.parents):
            is_state = location.is_relative_to(directory.state_path)
            is_state |= location in (directory.job_path, directory.steps_path)
            if is_state and directory.job_path.is_file() and directory.state_path.is_dir():
                raise InputError(
                    f"{option} {path} is part of the training state in {directory.path}; choose "
                    "another path"
                )


def check_text_outputs(outputs: NamedPaths, job: Job | None, arguments: NamedPaths) -> None:
    """Refuse `outputs` that would replace an input, a model, a binary file or each other."""
    options: dict[str, str] = {}
    for option, path in outputs.items():
        if path is None:
            continue
        check_output_path(option, path)
        if (other := options.setdefault(os.path.realpath(path), option)) != option:
            raise InputError(f"{other} and {option} both name {path}; choose two files")
        if path.is_dir():
            raise InputError(f"{option} {path}: cannot write: {os.strerror(errno.EISDIR)}")
        if not path.is_file():
            continue
        for key, input_path in _iterate_inputs(job, arguments):
            if input_path.samefile(path):
                raise _build_refusal(option, path, key, input_path)
        with path.open("rb") as file:
            head = file.read(_HEAD_BYTES)
        if min(head, default=ord("\t")) < ord("\t"):
            raise InputError(f"{option} {path} would replace a binary file; choose another path")
        for location in _list_locations(path):
            for directory in location.parents[:2]:
                if _is_exported(location, directory, False) and has_weights(directory):
                    raise InputError(
                        f"{option} {path} is part of the model {directory}; choose another path"
                    )


def check_export_directory(path: Path, job: Job, is_full_state: bool) -> None:
    """Refuse a directory in which an export of `job` would replace one of its inputs."""
    check_output_path("--output", path)
    directory = Path(os.path.realpath(path))
    if list_backups(str(directory)):
        raise InputError(
            f"--output {path}: a cluster treats every JOB_ID/step-N as a private backup; choose "
            "another name, such as JOB_ID-step-N"
        )
    if not is_full_state:
        complete_interrupted_export(directory)
        check_model_target(directory)
    for key, input_path in _iterate_inputs(job, {}) if directory.is_dir() else ():
        if any(_is_exported(p, directory, is_full_state) for p in _list_locations(input_path)):
            raise _build_refusal("--output", path, key, input_path)
    check_exported_config(directory)


def check_initial_weights(path: Path, job_id: str, job: Job) -> None:
    """Refuse a directory in which an export would replace the weights that `job` starts from."""
    directory = Path(os.path.realpath(path))
    state = job.initial_state
    key = "model.init_from" if state is None else "--resume-from"
    for file in job.model.weights if state is None else state.weights:
        locations = () if is_url(file.url) else _list_locations(Path(file.url))
        if any(_is_exported(location, directory, False) for location in locations):
            raise InputError(
                f"--output {path} would overwrite the input {file.url} ({key}) of the job "
                f"{job_id}; choose another path, or delete that job"
            )


def may_replace_files(path: Path, source_directory: str) -> bool:
    """Return whether an export to `path` may replace a file of `source_directory`."""
    directory = Path(os.path.realpath(path))
    try:
        entries = list(Path(source_directory).iterdir())
    except OSError as error:
        return not isinstance(error, FileNotFoundError)
    locations = (location for entry in entries for location in _list_locations(entry))
    return any(_is_exported(location, directory, False) for location in locations)


def check_output_directory(directory: OutputDirectory, job: Job, arguments: NamedPaths) -> None:
    """Refuse a directory in which the files of `job` would replace anything but earlier outputs.

    If `--plan` names the directory's own `plan.json`, the running plan gets another name.
    """
    check_output_path("--output", directory.path)
    if not directory.path.is_dir():
        return
    plan_path = arguments.get("--plan")
    if plan_path is not None and _list_locations(plan_path) & _list_locations(directory.plan_path):
        directory.plan_path = directory.path / "running_plan.json"
    files = directory.list_result_files()
    subdirectories = (directory.state_path, directory.events_path)
    written = {item for path in (*files, *subdirectories) for item in _list_locations(path)}
    model_path = Path(os.path.realpath(directory.model_path))
    for key, input_path in _iterate_inputs(job, arguments):
        for location in _list_locations(input_path):
            is_written = not written.isdisjoint((location, *location.parents))
            # `train` keeps its copy of another job's state with its own.
            if (is_written and key != "--resume-from") or _is_exported(location, model_path, False):
                raise _build_refusal("--output", directory.path, key, input_path)
    with prefix_errors(f"--output {directory.path}"):
        complete_interrupted_export(model_path)
        check_model_target(model_path)
        has_results = directory.read_job() is not None or directory.has_results()
        if not has_results and (model_path / CONFIG_NAME).exists():
            raise InputError(
                f"{directory.model_path} holds a model that is not an earlier output, and would be "
                "overwritten; choose another directory"
            )
        check_exported_config(model_path)
        check_optional_files(model_path)
        check_replaceable(directory.plan_path, Plan)
        if has_results:
            check_replaceable(directory.summary_path, Summary)
            check_replaceable(directory.timeline_path, _Trace)
            check_replaceable(directory.predicted_timeline_path, _Trace)
        else:
            _check_unused_directory(directory)


def _check_unused_directory(directory: OutputDirectory) -> None:
    """Raise InputError if a directory without `job.json` has a user's file with a result's name."""
    for path in (
        directory.job_path,
        directory.summary_path,
        directory.timeline_path,
        directory.predicted_timeline_path,
        *directory.list_event_files(),
    ):
        check_replaceable(path)


def _build_refusal(option: str, path: Path, key: str, input_path: Path) -> InputError:
    return InputError(
        f"{option} {path} would overwrite the input {input_path} ({key}); choose another path"
    )


def _is_exported(location: Path, directory: Path, is_full_state: bool) -> bool:
    is_inside = directory in location.parents
    return is_inside and is_export_name(location.relative_to(directory).parts[0], is_full_state)


def _list_locations(path: Path) -> set[Path]:
    """Return the directory entry of `path` and, if that is a symbolic link, its target."""
    entry = os.path.normpath(Path(os.path.realpath(path.parent), path.name))
    return {Path(entry), Path(os.path.realpath(path))}


def _iterate_inputs(job: Job | None, arguments: NamedPaths) -> Iterator[tuple[str, Path]]:
    """Yield the local input files that exist, each with the key or option that names it."""
    named = [(key, str(path)) for key, path in arguments.items() if path is not None]
    if job is not None:
        named += [(key, file.url) for key, file in iterate_input_files(job)]
        named += _iterate_model_files(job)
    for key, url in named:
        if not is_url(url) and os.path.exists(url):  # noqa: PTH110 (no error without permission)
            yield key, Path(url)


def _iterate_model_files(job: Job) -> Iterator[tuple[str, str]]:
    sources = get_sources(job.model)
    if "config" in sources:
        yield "model.config", sources["config"]
    for key in ("init_from", "tokenizer"):
        directory = sources.get(key, "").removesuffix(f"/{PIPELINE_NAME}")
        for pattern in _SMALL_FILE_PATTERNS if directory.startswith("/") else ():
            names = glob.glob(pattern, root_dir=directory)  # noqa: PTH207
            yield from ((f"model.{key}", f"{directory}/{name}") for name in names)
