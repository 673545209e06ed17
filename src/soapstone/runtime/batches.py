"""The micro-batches that one node takes part in."""

from collections.abc import Sequence
from dataclasses import dataclass

from soapstone.data.reader import SampleReader
from soapstone.graph.batch import MicroBatch
from soapstone.program.packing import pack_samples
from soapstone.runtime.coverage import Coverage, get_step_coverage
from soapstone.spec.job import Dataset, Job
from soapstone.spec.plan import Plan


@dataclass(frozen=True)
class Batch:
    """Totals over all nodes, and this node's non-empty micro-batches in each schedule run."""

    target_tokens: int
    coverage: Coverage
    runs: list[dict[int, MicroBatch]]


class BatchLoader:
    """Packs samples as every other node does, and reads those of `local_micro_batches`."""

    def __init__(
        self,
        job: Job,
        dataset: Dataset,
        plan: Plan,
        local_micro_batches: set[int],
        attention_tokens: float,
    ) -> None:
        self._reader, self._token_block = SampleReader(dataset), job.token_block
        self._token_budget = plan.strategy.micro_batch_tokens
        self._count, self._local = plan.schedule.micro_batch_count, local_micro_batches
        self._attention_tokens = attention_tokens

    def load_batch(self, sample_ids: Sequence[tuple[int, int]]) -> Batch:
        """Return the batch of the (epoch, index) samples."""
        lengths = self._reader.get_input_counts([index for _, index in sample_ids])
        packed = pack_samples(lengths, self._token_budget, self._count, self._attention_tokens)
        runs = [
            {
                number: self._read_micro_batch([sample_ids[position] for position in positions])
                for number, positions in enumerate(packed[start : start + self._count])
                if positions and number in self._local
            }
            for start in range(0, len(packed), self._count)
        ]
        return Batch(sum(lengths), get_step_coverage(sample_ids, lengths, self._token_block), runs)

    def _read_micro_batch(self, sample_ids: list[tuple[int, int]]) -> MicroBatch:
        samples = [(epoch, index, self._reader.read_tokens(index)) for epoch, index in sample_ids]
        return MicroBatch(samples, self._token_block)
