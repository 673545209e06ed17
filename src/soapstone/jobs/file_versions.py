"""Compare and renew what a stored job has recorded about its input files."""

import time

from msgspec.structs import replace

from soapstone.data.block_checksums import choose_block_bytes, hash_file
from soapstone.data.file_status import FileStatus
from soapstone.data.filesystems import refuse_unreadable_files
from soapstone.data.fingerprints import (
    FrozenFile,
    accept_version,
    describe_unconfirmed_change,
    get_check_time,
    get_content_hash,
    has_full_fingerprint,
)
from soapstone.data.parallel import map_files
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
            or old.content_hash
            == (new.content_hash or hash_file(new.url, new.size_bytes).content_hash)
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


def add_hashes(dataset: Dataset) -> Dataset:
    """Return `dataset` with the hashes that it lacks. Raise InputError if a file has changed."""
    total_bytes = sum(item.file.size_bytes for item in dataset.files)

    def hash_part(file: InputFile) -> InputFile:
        if get_content_hash(file):
            return file
        reader = FrozenFile(file, checked_at_ns=dataset.checked_at_ns)
        reader.read(0, 0)
        hashes = hash_file(file.url, file.size_bytes)
        reader.read(0, 0)
        blocks = hashes.build_blocks(choose_block_bytes(total_bytes))
        return replace(file, content_hash=hashes.content_hash, blocks=blocks)

    urls = [item.file.url for item in dataset.files]
    with refuse_unreadable_files():
        files = map_files(lambda item: item.map_files(hash_part), dataset.files, urls, total_bytes)
    return replace(dataset, files=tuple(files))
