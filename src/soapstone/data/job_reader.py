"""Read a job's samples by their ids, from any of its sources."""

from collections.abc import Iterable

from soapstone.data.reader import SampleReader, SegmentCache
from soapstone.data.schedule import SampleId
from soapstone.data.sources import (
    build_initial_mixture,
    get_layouts,
    get_mixture,
    get_source_dataset,
)
from soapstone.graph.batch import Sample
from soapstone.spec.job import Job
from soapstone.spec.mode import Mode


class JobReader:
    """Reads the training or the validation samples of `job`. It raises as `SampleReader` does.

    `has_loss_masks` is whether any of them can have a target that does not count.
    """

    def __init__(self, job: Job, mode: Mode) -> None:
        is_training = mode is Mode.TRAINING
        self._readers: list[SampleReader] = []
        data = job.data if is_training else job.validation
        self._has_mask_files = data is not None and data.has_masks
        self._separates_documents = job.document_attention
        self.has_loss_masks = self._has_mask_files or self._separates_documents
        if data is None:
            return
        mixture = get_mixture(job) if is_training else build_initial_mixture(data, job.seed)
        layouts = get_layouts(data)
        cache = SegmentCache()
        for source in mixture.sources:
            dataset = get_source_dataset(layouts.get(source.name, data), source)
            self._readers.append(SampleReader(dataset, cache))

    def get_input_counts(self, sample_ids: Iterable[SampleId]) -> list[int]:
        """Return the number of inputs of each sample."""
        return [
            self._readers[source_index].get_input_counts([index])[0]
            for source_index, _, index in sample_ids
        ]

    def locate_sample(self, sample_id: SampleId) -> tuple[str, int]:
        """Return the URL of the file in which a sample starts, and its token offset there."""
        return self._readers[sample_id.source_index].locate_sample(sample_id.index)

    def read_samples(self, sample_ids: Iterable[SampleId]) -> list[Sample]:
        """Return the samples, as `MicroBatch` takes them."""
        return list(map(self._read_sample, sample_ids))

    def _read_sample(self, sample_id: SampleId) -> Sample:
        reader = self._readers[sample_id.source_index]
        index = sample_id.index
        return Sample(
            sample_id.epoch_key,
            index,
            reader.read_tokens(index),
            reader.read_mask(index) if self._has_mask_files else None,
            reader.find_document_starts(index) if self._separates_documents else None,
        )
