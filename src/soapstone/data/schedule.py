"""Which samples each step trains on: a function of the job and the step alone."""

from collections.abc import Iterator
from typing import NamedTuple

from soapstone.data.order import list_sample_ids
from soapstone.spec.job import Job

_SOURCE_SHIFT = 40


class SampleId(NamedTuple):
    """Sample `index` of the source `source_index`, in that source's epoch `epoch`."""

    source_index: int
    epoch: int
    index: int  # type: ignore[assignment]  # It hides `tuple.index`.

    @property
    def epoch_key(self) -> int:
        """The word that dropout and coverage hash before `index`. It is `epoch` in source 0."""
        return self.source_index << _SOURCE_SHIFT ^ self.epoch


class SampleSchedule:
    """Maps the steps of `job` to samples."""

    def __init__(self, job: Job) -> None:
        self._job = job

    def get_step(self, step: int) -> list[SampleId]:
        """Return the samples of `step`."""
        job = self._job
        pairs = list_sample_ids(job.seed, job.data.sample_count, job.get_positions(step))
        return [SampleId(0, epoch, index) for epoch, index in pairs]

    def iterate_validation_batches(self) -> Iterator[list[SampleId]]:
        """Yield all validation samples, in batches of at most `global_batch_size`."""
        validation, batch_size = self._job.validation, self._job.global_batch_size
        indices = range(validation.sample_count if validation else 0)
        for start in indices[::batch_size]:
            yield [SampleId(0, 0, index) for index in indices[start : start + batch_size]]
