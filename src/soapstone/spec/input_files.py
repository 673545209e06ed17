"""The frozen files of a job."""

from collections.abc import Iterator
from itertools import repeat

from soapstone.spec.job import Dataset, InputFile, Job


def find_edited_file(old: Job, new: Job) -> tuple[str, InputFile, InputFile] | None:
    """Return the key and both versions of a file with equal fingerprints but different hashes."""
    pairs = zip(iterate_input_files(old), iterate_input_files(new), strict=False)
    for (key, old_file), (_, new_file) in pairs:
        hashes = {old_file.content_hash, new_file.content_hash} - {None}
        if len(hashes) > 1 and old_file.fingerprint == new_file.fingerprint:
            return key, old_file, new_file
    return None


def iterate_input_files(job: Job) -> Iterator[tuple[str, InputFile]]:
    """Yield each file that nodes read for `job`, after the key or option that names it."""
    for key, dataset in (("data.paths", job.data), ("data.validation_paths", job.validation)):
        if dataset is not None:
            key = "data.sources" if dataset.parts else key
            yield from zip(repeat(key), dataset.list_input_files())
    yield from (("model.init_from", file) for file in job.model.weights)
    if (state := job.initial_state) is not None:
        files = (*state.weights, *state.first_moment, *state.second_moment)
        yield from (("--resume-from", file) for file in files)


def list_datasets(job: Job) -> list[Dataset]:
    """Return the training dataset of `job`, and its validation dataset if it has one."""
    return [data for data in (job.data, job.validation) if data is not None]


def list_corpus_files(job: Job) -> list[InputFile]:
    """Return the token files and indexes that `job` trains and validates on."""
    return [file for data in list_datasets(job) for file in data.list_input_files()]
