"""Compare and renew the versions of a job's input files, when the job resumes."""

import time

from msgspec.structs import replace

from soapstone.data.block_checksums import hash_file
from soapstone.data.files import FileStatus, refuse_unreadable_files
from soapstone.data.fingerprints import (
    accept_version,
    describe_unconfirmed_change,
    get_check_time,
    has_full_fingerprint,
)
from soapstone.spec.errors import InputError
from soapstone.spec.job import Dataset, InputFile, Job

_DATA_REMEDY = "Restore it, or continue on the changed data as a new job, with --resume-from"
_WEIGHTS_REMEDY = "Other initial weights start a new job, so choose another --output"


def check_same_files(old: Job, new: Job, accepts_timestamps: bool) -> None:
    """Refuse the changes of input files that their fingerprints do not show."""
    for old_file, new_file in zip(old.model.weights, new.model.weights, strict=False):
        if old_file.fingerprint == new_file.fingerprint:  # Otherwise `list_changes` reports it.
            _check_same_content("model.init_from", old_file, new_file, _WEIGHTS_REMEDY)
            if old_file != new_file and old_file.content_hash is None and not accepts_timestamps:
                _check_same_status(old_file, new_file)
    for key, old_data, new_data in (
        ("data.paths", old.data, new.data),
        ("data.validation_paths", old.validation, new.validation),
    ):
        if old_data is None or new_data is None:
            continue
        pairs = zip(old_data.list_input_files(), new_data.list_input_files(), strict=False)
        for old_file, new_file in pairs:
            is_same_entry = _get_entry(old_file) == _get_entry(new_file)
            if old_file.fingerprint != new_file.fingerprint and not is_same_entry:
                return  # `list_changes` reports it, with the job's other changes.
            _check_same_content(key, old_file, new_file, _DATA_REMEDY)
            if old_file.content_hash is None and not accepts_timestamps:
                _check_same_status(old_file, new_file)


def _get_entry(file: InputFile) -> tuple[str, int, bool]:
    return file.url, file.size_bytes, has_full_fingerprint(file)


def _check_same_content(key: str, old: InputFile, new: InputFile, remedy: str) -> None:
    with refuse_unreadable_files():
        is_same = old.fingerprint == new.fingerprint and (
            old.content_hash is None
            or old.content_hash == (new.content_hash or hash_file(new.url, new.size_bytes)[0])
        )
    if not is_same:
        raise InputError(f"{key}: the content of {new.url} has changed since submission. {remedy}")


def _check_same_status(old: InputFile, new: InputFile) -> None:
    status = FileStatus(new.size_bytes, new.version, new.stamp)
    moved = replace(old, url=new.url)
    if reason := describe_unconfirmed_change(moved, status, None, old.stamp):
        raise InputError(reason)


def accept_versions(job: Job, committed_step: int) -> Job:
    """Return `job` with the present versions of the files that it has yet to read."""
    if committed_step == 0:
        weights = tuple(map(accept_version, job.model.weights))
        job = replace(job, model=replace(job.model, weights=weights))
    validation = job.validation and _accept_dataset_versions(job.validation)
    return replace(job, data=_accept_dataset_versions(job.data), validation=validation)


def _accept_dataset_versions(dataset: Dataset) -> Dataset:
    start_time_ns = time.time_ns()
    files = tuple(item.map_files(accept_version) for item in dataset.files)
    checked_at_ns = get_check_time((item.file for item in files), start_time_ns)
    return replace(dataset, files=files, checked_at_ns=checked_at_ns)
