"""The micro-batches that one node takes part in."""

import threading
from collections import OrderedDict
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import NamedTuple

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleId
from soapstone.failpoints import reach_failpoint
from soapstone.graph.batch import MicroBatch
from soapstone.program.packing import get_prefetch_count, get_sample_cost, pack_samples
from soapstone.program.policies.policy import Assignment
from soapstone.runtime.coverage import Coverage, get_step_coverage
from soapstone.spec.errors import CorruptionError
from soapstone.spec.job import Job
from soapstone.spec.mode import Mode


class FilledBatch(NamedTuple):
    """A micro-batch, its work relative to a full one of mean-length samples, and its checksum."""

    tokens: MicroBatch
    fill: float
    checksum: int

    def verify_tokens(self) -> None:
        """Raise CorruptionError if `tokens` has changed since it was read."""
        if self.tokens.compute_checksum() != self.checksum:
            raise CorruptionError("the tokens of a micro-batch changed in memory")


@dataclass(frozen=True)
class Batch:
    """The samples of all nodes, packed into numbered micro-batches.

    `filled` are the numbers of the non-empty ones, and `read_micro_batch` returns any of them.
    `target_tokens` is None if loss masks make it unknown until all micro-batches have been read.
    """

    target_tokens: int | None
    coverage: Coverage
    filled: list[int]
    read_micro_batch: Callable[[int], FilledBatch]


class _Prefetcher:
    """Keeps the next `window_size` micro-batches of `numbers` in memory.

    The constructor reads the first ones, and `thread` the others.
    """

    def __init__(
        self,
        read: Callable[[int], FilledBatch],
        numbers: list[int],
        window_size: int,
        thread: ThreadPoolExecutor,
    ) -> None:
        self._read, self._thread = read, thread
        self._unread = OrderedDict.fromkeys(numbers[window_size:])
        self._futures = {number: Future[FilledBatch]() for number in numbers[:window_size]}
        for number, future in self._futures.items():
            future.set_result(read(number))

    def pop_micro_batch(self, number: int) -> FilledBatch:
        if (future := self._futures.pop(number, None)) is None:
            self._unread.pop(number, None)
            return self._read(number)
        if self._unread:
            next_number, _ = self._unread.popitem(last=False)
            self._futures[next_number] = self._thread.submit(self._read, next_number)
        return future.result()


class BatchLoader:
    """Packs samples as every other node does, and reads those that this node needs."""

    def __init__(
        self,
        job: Job,
        mode: Mode,
        token_budget: int,
        attention_tokens: float,
    ) -> None:
        self._reader = JobReader(job, mode)
        self._token_block = job.token_block
        self._token_budget = token_budget
        self._attention_tokens = attention_tokens
        self._lock = threading.Lock()
        self._thread = ThreadPoolExecutor(1, "micro-batch-reader")
        mean = job.data.mean_sample_tokens
        self._full_cost = token_budget / mean * get_sample_cost(mean, attention_tokens)

    def load_batch(self, sample_ids: Sequence[SampleId], assignment: Assignment) -> Batch:
        """Return the samples as `assignment` packs them, and start to read those it expects."""
        with self._lock:
            lengths = self._reader.get_input_counts(sample_ids)
        count = assignment.micro_batch_count
        packed = pack_samples(lengths, self._token_budget, count, self._attention_tokens)

        def read_micro_batch(number: int) -> FilledBatch:
            positions = packed[number]
            tokens, checksum = self._read_micro_batch([sample_ids[index] for index in positions])
            fill = self._compute_fill([lengths[index] for index in positions])
            reach_failpoint("micro_batch.read", batch=tokens)
            return FilledBatch(tokens, fill, checksum)

        filled = [number for number, positions in enumerate(packed) if positions]
        numbers = [n for n in filled if n % count in assignment.expected_micro_batches]
        window_size = get_prefetch_count(self._token_budget)
        prefetcher = _Prefetcher(read_micro_batch, numbers, window_size, self._thread)
        coverage = get_step_coverage(sample_ids, lengths, self._token_block)
        target_tokens = None if self._reader.has_loss_masks else sum(lengths)
        return Batch(target_tokens, coverage, filled, prefetcher.pop_micro_batch)

    def _compute_fill(self, lengths: list[int]) -> float:
        return sum(get_sample_cost(n, self._attention_tokens) for n in lengths) / self._full_cost

    def _read_micro_batch(self, sample_ids: list[SampleId]) -> tuple[MicroBatch, int]:
        """Return the micro-batch and its checksum. Until that exists, each sample has its own."""
        samples, sample_checksums = [], []
        for sample_id in sample_ids:
            with self._lock:  # This step's samples and the next step's have separate threads.
                samples += self._reader.read_samples([sample_id])
            sample_checksums.append(samples[-1].compute_checksum())
        reach_failpoint("samples.read", arrays=[sample.tokens for sample in samples])
        batch = MicroBatch(samples, self._token_block)
        checksum = batch.compute_checksum()
        if [sample.compute_checksum() for sample in samples] != sample_checksums:
            raise CorruptionError("the tokens of a sample changed in memory")
        return batch, checksum
