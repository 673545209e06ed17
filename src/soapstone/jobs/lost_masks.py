"""Refuse a copy of a job's token file that has lost its loss mask."""

from collections.abc import Collection, Sequence

from soapstone.data.sources import get_mixture
from soapstone.jobs.file_identity import find_copies
from soapstone.spec.errors import InputError
from soapstone.spec.job import Dataset, Job, TokenFile


def refuse_resume_without_masks(origin: Job, job: Job) -> None:
    """Apply `refuse_lost_masks` to all files of both jobs, and to those that `origin` remembers."""
    references = [file for source in get_mixture(origin).sources for file in source.files]
    old_files = [*origin.data.files, *(item for item in references if isinstance(item, TokenFile))]
    old_files += origin.validation.files if origin.validation else ()
    for data in filter(None, (job.data, job.validation)):
        refuse_lost_masks(old_files, data, job.data.unmasked_parts or (), "set loss_masks = false")


def refuse_lost_masks(
    old_files: Sequence[TokenFile], new: Dataset, unmasked_names: Collection[str], remedy: str
) -> None:
    """Raise InputError if a file of `new` has no mask, but each copy in `old_files` has one.

    The parts of `unmasked_names` use no masks on purpose.
    """
    if not (masked_files := [item for item in old_files if item.mask]):
        return
    parts = [part for part in new.list_parts() if part.name not in unmasked_names]
    files = [new.files[n] for part in parts for n in part.file_indices if not new.files[n].mask]
    unchanged = find_copies([item for item in old_files if not item.mask], files)
    for index, old_index in find_copies(masked_files, files).items():
        if index not in unchanged and (mask := masked_files[old_index].mask):
            raise InputError(
                f"{files[index].file.url} has no loss mask, but the job read it with {mask.url}; "
                f"put that mask beside it, or {remedy} to count every token"
            )
