"""The samples of a step: one node reads each, and all nodes hold and pack them alike."""

import itertools
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleId
from soapstone.failpoints import reach_failpoint
from soapstone.graph.batch import MicroBatch, Sample
from soapstone.optimizer.grid import StepSize, build_step_size
from soapstone.program.packing import get_sample_cost, get_token_dtype, pack_samples
from soapstone.runtime.all_gather import AllGather
from soapstone.runtime.coverage import Coverage, get_step_coverage
from soapstone.runtime.peers import GatherKey
from soapstone.spec.errors import CorruptionError
from soapstone.spec.job import Job
from soapstone.spec.mode import Mode

_CORRUPT_SAMPLE = "the tokens of a sample changed in memory"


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


class _EncodedSample(msgspec.Struct, array_like=True, gc=False):
    """The arrays of the sample at `position` of a batch, and the checksum of its `Sample`."""

    position: int
    checksum: int
    tokens: bytes
    token_mask: bytes | None
    document_starts: bytes | None


_DECODER = msgspec.msgpack.Decoder(list[_EncodedSample])


@dataclass
class PendingBatch:
    """A batch of which this node has read its share. `samples` is set once all have arrived.

    The share has `read_sample_count` samples, whose reads took `read_seconds`.
    """

    key: GatherKey
    sample_ids: Sequence[SampleId]
    read_sample_count: int
    read_seconds: float
    samples: list[_EncodedSample] | None = None


class BatchLoader:
    """Loads the batches of `mode`. All nodes start the same ones in the same order."""

    def __init__(
        self,
        job: Job,
        mode: Mode,
        token_budget: int,
        attention_tokens: float,
        all_gather: AllGather,
    ) -> None:
        self._job = job
        self._reader = JobReader(job, mode)
        self._keys = ((mode.name, number) for number in itertools.count())
        self._all_gather = all_gather
        self._dtype = get_token_dtype(job)
        self._token_block = job.token_block
        self._token_budget = token_budget
        self._attention_tokens = attention_tokens
        mean = job.data.mean_sample_tokens
        self._full_cost = token_budget / mean * get_sample_cost(mean, attention_tokens)

    def start_batch(self, sample_ids: Sequence[SampleId]) -> PendingBatch:
        """Read this node's share of the samples, and send it to all others."""
        positions = self._all_gather.select_share(len(sample_ids))
        start_time = time.monotonic()
        samples = [self._read_sample(position, sample_ids[position]) for position in positions]
        read_seconds = time.monotonic() - start_time
        batch = PendingBatch(next(self._keys), sample_ids, len(samples), read_seconds)
        self._all_gather.add_part(batch.key, msgspec.msgpack.encode(samples))
        return batch

    def wait_for_batch(self, batch: PendingBatch, micro_batch_count: int) -> Batch:
        """Return the samples of all nodes, in a multiple of `micro_batch_count` micro-batches."""
        samples, lengths = self._wait_for_samples(batch)
        packed = pack_samples(
            lengths, self._token_budget, micro_batch_count, self._attention_tokens
        )

        def read_micro_batch(number: int) -> FilledBatch:
            positions = packed[number]
            tokens, checksum = self._build_micro_batch(
                [batch.sample_ids[position] for position in positions],
                [samples[position] for position in positions],
            )
            fill = self._compute_fill([lengths[position] for position in positions])
            reach_failpoint("micro_batch.read", batch=tokens)
            return FilledBatch(tokens, fill, checksum)

        filled = [number for number, positions in enumerate(packed) if positions]
        coverage = get_step_coverage(batch.sample_ids, lengths, self._token_block)
        target_tokens = None if self._reader.has_loss_masks else sum(lengths)
        return Batch(target_tokens, coverage, filled, read_micro_batch)

    def measure_batch(self, batch: PendingBatch) -> StepSize:
        """Return the size of the samples of all nodes."""
        samples, lengths = self._wait_for_samples(batch)
        decoded = map(self._decode_sample, batch.sample_ids, samples)
        counts = map(Sample.count_targets, decoded) if self._reader.has_loss_masks else lengths
        return build_step_size(self._job, lengths, sum(counts))

    def _wait_for_samples(self, batch: PendingBatch) -> tuple[list[_EncodedSample], list[int]]:
        """Return the samples of all nodes, and the number of inputs of each."""
        samples = batch.samples = batch.samples or self._receive_samples(batch)
        return samples, [len(sample.tokens) // self._dtype.itemsize - 1 for sample in samples]

    def _compute_fill(self, lengths: list[int]) -> float:
        return sum(get_sample_cost(n, self._attention_tokens) for n in lengths) / self._full_cost

    def _read_sample(self, position: int, sample_id: SampleId) -> _EncodedSample:
        (sample,) = self._reader.read_samples([sample_id])
        checksum = sample.compute_checksum()
        reach_failpoint("samples.read", arrays=[sample.tokens])
        arrays = sample.token_mask, sample.document_starts
        mask, starts = (None if array is None else array.tobytes() for array in arrays)
        tokens = sample.tokens.astype(self._dtype).tobytes()
        return _EncodedSample(position, checksum, tokens, mask, starts)

    def _receive_samples(self, batch: PendingBatch) -> list[_EncodedSample]:
        parts = self._all_gather.pop_parts(batch.key)
        reach_failpoint("samples.gathered", parts=parts)
        try:
            samples = [sample for part in parts for sample in _DECODER.decode(part)]
        except msgspec.DecodeError as error:
            raise CorruptionError(_CORRUPT_SAMPLE) from error
        samples.sort(key=lambda sample: sample.position)
        if [sample.position for sample in samples] != list(range(len(batch.sample_ids))):
            raise CorruptionError(_CORRUPT_SAMPLE)
        return samples

    def _build_micro_batch(
        self, sample_ids: list[SampleId], encoded: list[_EncodedSample]
    ) -> tuple[MicroBatch, int]:
        """Return the micro-batch and its checksum. Until that exists, each sample has its own."""
        samples = list(map(self._decode_sample, sample_ids, encoded))
        batch = MicroBatch(samples, self._token_block)
        checksum = batch.compute_checksum()
        if [s.compute_checksum() for s in samples] != [item.checksum for item in encoded]:
            raise CorruptionError(_CORRUPT_SAMPLE)
        return batch, checksum

    def _decode_sample(self, sample_id: SampleId, encoded: _EncodedSample) -> Sample:
        mask = encoded.token_mask
        starts = encoded.document_starts
        return Sample(
            sample_id.epoch_key,
            sample_id.index,
            np.frombuffer(encoded.tokens, self._dtype).astype(np.int64),
            None if mask is None else np.frombuffer(mask, bool),
            None if starts is None else np.frombuffer(starts, np.int64),
        )
