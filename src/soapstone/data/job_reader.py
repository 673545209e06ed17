"""Read a job's samples by their ids, from any of its sources."""

from collections.abc import Iterable, Sequence
from itertools import zip_longest

import numpy as np

from soapstone.data.documents import SampleSpan
from soapstone.data.indexes import Offsets
from soapstone.data.reader import SampleReader, SegmentCache
from soapstone.data.schedule import SampleId
from soapstone.data.sources import (
    build_initial_mixture,
    get_layouts,
    get_mixture,
    get_source_dataset,
)
from soapstone.data.token_source import LossMask, Tokens
from soapstone.spec.errors import CorruptionError
from soapstone.spec.job import Job
from soapstone.spec.metrics import TargetCounts


def count_targets(spans: Sequence[SampleSpan]) -> TargetCounts:
    """Return the totals of the samples at `spans`."""
    masked_count = sum(span.masked_count for span in spans)
    return TargetCounts(sum(span.input_count for span in spans) - masked_count, masked_count)


class JobReader:
    """Reads the training or the validation samples of `job`. It raises as `SampleReader` does.

    With `reads_spans`, finding a sample's span reads from its file, index or mask every time.
    """

    def __init__(self, job: Job, training: bool) -> None:
        self._document_attention = job.document_attention
        self.reads_spans = False
        self._has_loss_masks = False
        self._readers: list[SampleReader] = []
        if (data := job.data if training else job.validation) is None:
            return
        mixture = get_mixture(job) if training else build_initial_mixture(data, job.seed)
        layouts = get_layouts(data)
        cache = SegmentCache(data)
        self._has_loss_masks = data.has_loss_masks
        self.reads_spans = cache.is_too_small or self._has_loss_masks
        for source in mixture.sources:
            dataset = get_source_dataset(layouts.get(source.name, data), source)
            self._readers.append(SampleReader(dataset, cache))

    def find_spans(self, sample_ids: Iterable[SampleId]) -> list[SampleSpan]:
        """Return where each sample is."""
        return [
            self._readers[source_index].find_span(index) for source_index, _, index in sample_ids
        ]

    def locate_sample(self, sample_id: SampleId) -> tuple[str, int]:
        """Return the URL of the file in which a sample starts, and its token offset there."""
        return self._readers[sample_id.source_index].locate_sample(sample_id.index)

    def read_samples(
        self, sample_ids: Iterable[SampleId], spans: Iterable[SampleSpan] = ()
    ) -> list[tuple[int, int, Tokens]]:
        """Return the (epoch key, index, tokens) of each sample, as `MicroBatch` takes them.

        Their `spans`, if known, save finding them again.
        """
        return [
            (s.epoch_key, s.index, self._readers[s.source_index].read_tokens(s.index, span))
            for s, span in zip_longest(sample_ids, spans)
        ]

    def read_loss_masks(
        self, sample_ids: Iterable[SampleId], spans: Iterable[SampleSpan]
    ) -> list[LossMask]:
        """Return the `loss_masks` of `MicroBatch`, after verifying the counts of `spans`."""
        if not self._has_loss_masks:
            return []
        masks = []
        for sample_id, span in zip(sample_ids, spans, strict=True):
            mask = self._readers[sample_id.source_index].read_loss_mask(sample_id.index, span)
            if (masked_count := np.count_nonzero(~mask)) != span.masked_count:
                raise CorruptionError(
                    f"{sample_id} has {masked_count} masked targets, but {span.masked_count} were "
                    "counted for its step"
                )
            masks.append(mask)
        return masks

    def find_document_starts(
        self, sample_ids: Iterable[SampleId], samples: Iterable[tuple[int, int, Tokens]]
    ) -> list[Offsets]:
        """Return the `document_starts` of `MicroBatch`, for the result of `read_samples`."""
        return [
            self._readers[sample_id.source_index].find_document_starts(index, tokens)
            for sample_id, (_, index, tokens) in zip(sample_ids, samples, strict=True)
            if self._document_attention
        ]
