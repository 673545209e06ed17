"""The micro-batches of a batch, which a node reads when it may need them."""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import NamedTuple

from soapstone.data.documents import SampleSpan
from soapstone.data.job_reader import JobReader, count_targets
from soapstone.data.schedule import SampleId
from soapstone.graph.batch import MicroBatch
from soapstone.program.packing import get_sample_cost, pack_samples
from soapstone.runtime.coverage import BatchCoverage, Coverage, get_step_coverage
from soapstone.runtime.span_exchange import SpanExchange
from soapstone.spec.job import Job
from soapstone.spec.metrics import TargetCounts

_MAX_PREFETCHED_TOKENS = 1 << 16


class FilledBatch(NamedTuple):
    """A micro-batch, and its work relative to a full one of samples of mean length."""

    tokens: MicroBatch
    fill: float
    coverage: BatchCoverage


@dataclass(frozen=True)
class Batch:
    """Totals over all nodes, and the `row_counts` of the non-empty micro-batches.

    `request_micro_batch` starts reading one of them, and keeps it until `release_micro_batch`.
    """

    targets: TargetCounts
    coverage: Coverage
    row_counts: list[int]
    request_micro_batch: Callable[[int], Future[FilledBatch]]
    release_micro_batch: Callable[[int], object]


class BatchLoader:
    """Packs samples as every other node does, and reads those that this node needs."""

    def __init__(
        self,
        job: Job,
        training: bool,
        token_budget: int,
        attention_tokens: float,
        span_exchange: SpanExchange,
    ) -> None:
        self._training = training
        self._span_exchange = span_exchange
        self._reader = JobReader(job, training)
        self._token_block = job.token_block
        self._token_budget = token_budget
        self._attention_tokens = attention_tokens
        self._lock = threading.Lock()
        self._thread = ThreadPoolExecutor(1, "micro-batch-reader")
        mean = job.data.mean_sample_tokens
        self._full_cost = token_budget / mean * get_sample_cost(mean, attention_tokens)

    def load_batch(self, sample_ids: Sequence[SampleId], count: int, prefetch: bool) -> Batch:
        """Pack the samples into at most a multiple of `count` micro-batches.

        With `prefetch`, start reading the first ones before any is routed to this node.
        """
        if self._reader.reads_spans:
            spans = self._span_exchange.gather_spans(sample_ids, self._training, self._find_spans)
        else:
            spans = self._find_spans(sample_ids)
        lengths = [span.input_count for span in spans]
        packed = pack_samples(lengths, self._token_budget, count, self._attention_tokens)
        packed = list(filter(None, packed))

        def read_micro_batch(number: int) -> FilledBatch:
            tokens = self._read_micro_batch(
                [sample_ids[position] for position in packed[number]],
                [spans[position] for position in packed[number]],
            )
            fill = self._compute_fill([lengths[position] for position in packed[number]])
            return FilledBatch(tokens, fill, BatchCoverage(tokens))

        reads: dict[int, Future[FilledBatch]] = {}

        def request(number: int) -> Future[FilledBatch]:
            if number not in reads:
                reads[number] = self._thread.submit(read_micro_batch, number)
            return reads[number]

        prefetched_count = _MAX_PREFETCHED_TOKENS // self._token_budget if prefetch else 0
        for number in range(min(prefetched_count, len(packed))):
            request(number)
        if reads:
            reads[0].result()  # Unreadable data is reported even if nothing is routed to this node.
        row_counts = [sum(lengths[position] for position in positions) for positions in packed]
        coverage = get_step_coverage(sample_ids, lengths, self._token_block)
        return Batch(count_targets(spans), coverage, row_counts, request, reads.pop)

    def close(self) -> None:
        """End the reading thread."""
        self._thread.shutdown(wait=False, cancel_futures=True)

    def _compute_fill(self, lengths: list[int]) -> float:
        return sum(get_sample_cost(n, self._attention_tokens) for n in lengths) / self._full_cost

    def _find_spans(self, sample_ids: Sequence[SampleId]) -> list[SampleSpan]:
        """Take the lock for one sample at a time, so that the running step's reads pass."""
        spans = []
        for sample_id in sample_ids:
            with self._lock:
                spans += self._reader.find_spans([sample_id])
        return spans

    def _read_micro_batch(self, sample_ids: list[SampleId], spans: list[SampleSpan]) -> MicroBatch:
        with self._lock:  # The next step's lengths are read meanwhile.
            samples = self._reader.read_samples(sample_ids, spans)
            document_starts = self._reader.find_document_starts(sample_ids, samples)
            loss_masks = self._reader.read_loss_masks(sample_ids, spans)
        return MicroBatch(samples, self._token_block, document_starts, loss_masks)
