"""The micro-batches that one node takes part in."""

import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleId
from soapstone.graph.batch import MicroBatch
from soapstone.program.packing import get_sample_cost, pack_samples
from soapstone.runtime.coverage import Coverage, get_step_coverage
from soapstone.spec.job import Job


class FilledBatch(NamedTuple):
    """A micro-batch, and its work relative to a full one of samples of mean length."""

    tokens: MicroBatch
    fill: float


@dataclass(frozen=True)
class Batch:
    """Totals over all nodes, and this node's non-empty micro-batches in each schedule run.

    `filled` are the non-empty micro-batches of all nodes, and `read_micro_batch` reads any of them.
    """

    target_tokens: int
    coverage: Coverage
    runs: list[dict[int, FilledBatch]]
    filled: list[int]
    read_micro_batch: Callable[[int], FilledBatch]


class BatchLoader:
    """Packs samples as every other node does, and reads those that this node needs."""

    def __init__(
        self,
        job: Job,
        training: bool,
        token_budget: int,
        attention_tokens: float,
    ) -> None:
        self._reader = JobReader(job, training)
        self._token_block = job.token_block
        self._token_budget = token_budget
        self._attention_tokens = attention_tokens
        self._lock = threading.Lock()
        mean = job.data.mean_sample_tokens
        self._full_cost = token_budget / mean * get_sample_cost(mean, attention_tokens)

    def load_batch(self, sample_ids: Sequence[SampleId], count: int, local: set[int]) -> Batch:
        """Return the samples in runs of `count` micro-batches, and read `local`."""
        with self._lock:
            lengths = self._reader.get_input_counts(sample_ids)
        packed = pack_samples(lengths, self._token_budget, count, self._attention_tokens)

        def read_micro_batch(number: int) -> FilledBatch:
            return FilledBatch(
                self._read_micro_batch([sample_ids[position] for position in packed[number]]),
                self._compute_fill([lengths[position] for position in packed[number]]),
            )

        runs = [
            {n: read_micro_batch(start + n) for n in sorted(local) if packed[start + n]}
            for start in range(0, len(packed), count)
        ]
        filled = [number for number, positions in enumerate(packed) if positions]
        coverage = get_step_coverage(sample_ids, lengths, self._token_block)
        return Batch(sum(lengths), coverage, runs, filled, read_micro_batch)

    def _compute_fill(self, lengths: list[int]) -> float:
        return sum(get_sample_cost(n, self._attention_tokens) for n in lengths) / self._full_cost

    def _read_micro_batch(self, sample_ids: list[SampleId]) -> MicroBatch:
        with self._lock:  # The executor reads reassigned samples while the next step's are read.
            samples = self._reader.read_samples(sample_ids)
        return MicroBatch(samples, self._token_block)
