"""The exact sums from which every node derives the same decisions about a step."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import chain, islice
from typing import NamedTuple

from soapstone.graph.batch import PassResults
from soapstone.graph.graph import Chunk, Graph
from soapstone.graph.tensor import Parameter
from soapstone.graph.totals import LOSS, TOKENS, Total
from soapstone.kernels.constants import MAX_HEADROOM_BITS
from soapstone.optimizer.resolution import TokenCounts, find_smallest_magnitude

_HISTOGRAM_DIGIT_BITS = 16


class StepTotals(NamedTuple):
    """Exact integer sums over the samples and chunks of one node, or of all nodes.

    `sums` begins with `Graph.totals`. `square_sum` is scaled by 2 ** `adamw.SQUARE_SUM_BITS`. Digit
    h of `headroom_histogram` counts the nodes whose largest value has headroom h, and digit
    m of `magnitude_histogram` those for which `find_smallest_magnitude` gives m. After an overflow,
    `sums` and the gradient are meaningless. Digit p of `large_parameter_counts` counts the nodes
    whose `PassResults.large_parameters` have the graph's parameter p. `failed_refinement_count`
    counts those with `PassResults.has_failed_refinement`.
    """

    sums: Mapping[Total, Sequence[int]]
    square_sum: int = 0
    headroom_histogram: int = 0
    non_finite_loss_count: int = 0
    magnitude_histogram: int = 0
    large_parameter_counts: int = 0
    failed_refinement_count: int = 0

    @property
    def loss_sum(self) -> int:
        """The fixed-point loss of all targets."""
        return self.sums[LOSS][0]

    @property
    def tokens(self) -> TokenCounts:
        """The numbers of inputs and of unmasked targets."""
        return TokenCounts(*self.sums[TOKENS])

    @property
    def target_tokens(self) -> int:
        """The number of unmasked targets."""
        return self.sums[TOKENS][1]

    @property
    def masked_tokens(self) -> int:
        """The number of masked targets."""
        return self.sums[TOKENS][0] - self.target_tokens

    @property
    def headroom(self) -> int:
        """The headroom of the largest value of any token block."""
        return _find_lowest_bit(self.headroom_histogram) // _HISTOGRAM_DIGIT_BITS

    @property
    def has_overflow(self) -> bool:
        """Whether a loss or a gradient was not finite, or reached the fixed-point limit."""
        return self.headroom == 0

    @property
    def magnitude_bits(self) -> int:
        """The least result of `find_smallest_magnitude` on any node."""
        return _find_lowest_bit(self.magnitude_histogram) // _HISTOGRAM_DIGIT_BITS

    def list_large_parameters(self, graph: Graph) -> list[Parameter]:
        """Return the parameters whose digits of `large_parameter_counts` are not zero."""
        counts = self.large_parameter_counts
        base = 1 << _HISTOGRAM_DIGIT_BITS
        numbered = enumerate(graph.parameters)
        return [
            item for index, item in numbered if (counts >> _HISTOGRAM_DIGIT_BITS * index) % base
        ]

    def add_gradients(
        self,
        graph: Graph,
        square_sums: Sequence[tuple[Chunk, int]],
        target_tokens: int,
        exponent: int,
    ) -> "StepTotals":
        """Return the totals of one node, given its chunks' results of `adamw.convert_gradients`."""
        magnitude = find_smallest_magnitude(graph, square_sums, target_tokens, exponent)
        return self._replace(
            square_sum=sum(square_sum for _, square_sum in square_sums),
            magnitude_histogram=1 << _HISTOGRAM_DIGIT_BITS * magnitude,
        )

    def add_sums(self, sums: Mapping[Total, Sequence[int]]) -> "StepTotals":
        """Return the totals with further `sums`, which all nodes must add in the same order."""
        return self._replace(sums={**self.sums, **sums})

    def list_integers(self) -> list[int]:
        """Return all fields as one list. Adding several nodes' lists adds their totals."""
        return [*chain(*self.sums.values()), *self[1:]]

    def replace_integers(self, integers: Sequence[int]) -> "StepTotals":
        """Return the totals of the same graph whose `list_integers` is `integers`."""
        values = iter(integers)
        sums = {total: list(islice(values, total.size)) for total in self.sums}
        return StepTotals(sums, *values)

    def compute_statistics(self) -> tuple[tuple[str, tuple[float, ...]], ...]:
        """Return the `StepMetrics.statistics` of a step that has targets."""
        statistics = defaultdict(list)
        for total, sums in self.sums.items():
            if total.summarize:
                statistics[total.name].append(float(total.summarize(sums, self.target_tokens)))
        return tuple((name, tuple(values)) for name, values in statistics.items())


def build_totals(graph: Graph, results: PassResults) -> StepTotals:
    """Return the totals of one node, without `square_sum`, from the `results` of its passes."""
    if undeclared := results.totals.keys() - set(graph.totals):
        raise ValueError(f"no operator declares the totals {[total.name for total in undeclared]}")
    headroom = _find_lowest_bit(results.headroom_mask | 1 << MAX_HEADROOM_BITS)
    return StepTotals(
        sums={total: results.get_total(total) for total in graph.totals},
        headroom_histogram=1 << _HISTOGRAM_DIGIT_BITS * headroom,
        non_finite_loss_count=int(results.has_non_finite_loss),
        large_parameter_counts=sum(
            1 << _HISTOGRAM_DIGIT_BITS * index
            for index, parameter in enumerate(graph.parameters if results.large_parameters else ())
            if parameter in results.large_parameters
        ),
        failed_refinement_count=int(results.has_failed_refinement),
    )


def _find_lowest_bit(value: int) -> int:
    return (value & -value).bit_length() - 1
