"""Compare and renew the versions of a job's input files, when the job resumes."""

from msgspec.structs import replace

from soapstone.data.fingerprints import accept_version, describe_new_version, is_same_version
from soapstone.spec.errors import InputError
from soapstone.spec.job import Dataset, InputFile, Job


def check_same_files(old: Job, new: Job, accepts_timestamps: bool) -> None:
    """Refuse the changes of token files that their fingerprints do not show."""
    for old_file, new_file in zip(_list_token_files(old), _list_token_files(new), strict=False):
        if old_file.fingerprint != new_file.fingerprint:
            return  # `list_changes` reports it, with the job's other changes.
        if old_file.content_hash is not None and new_file.content_hash is not None:
            if old_file.content_hash != new_file.content_hash:
                raise InputError(f"the content of {new_file.url} has changed since submission")
        elif old_file.version is not None and not accepts_timestamps:
            moved_file = replace(old_file, url=new_file.url)
            if not is_same_version(moved_file, new_file.version):
                raise InputError(describe_new_version(moved_file, new_file.version))


def accept_versions(job: Job, committed_step: int) -> Job:
    """Return `job` with the present versions of the files that it has yet to read."""
    if committed_step == 0:
        weights = tuple(map(accept_version, job.model.weights))
        job = replace(job, model=replace(job.model, weights=weights))
    validation = job.validation and _accept_dataset_versions(job.validation)
    return replace(job, data=_accept_dataset_versions(job.data), validation=validation)


def _accept_dataset_versions(dataset: Dataset) -> Dataset:
    files = tuple(
        replace(
            item, file=accept_version(item.file), index=item.index and accept_version(item.index)
        )
        for item in dataset.files
    )
    return replace(dataset, files=files)


def _list_token_files(job: Job) -> list[InputFile]:
    items = (*job.data.files, *(job.validation.files if job.validation else ()))
    return [file for item in items for file in (item.file, item.index) if file is not None]
