"""Divide a sequence of positions among weighted sources, with no table and no replay."""

import heapq
import math
from bisect import bisect_right
from collections.abc import Sequence
from fractions import Fraction
from functools import cached_property, lru_cache
from itertools import accumulate
from operator import add

_CACHED_TREE_COUNT = 2


class _WeightTree:
    """A Huffman tree of `weights`, in which each node divides its count by rounding.

    A rounding adds at most 1/2 to a node's error, and a leaf inherits its share of that. Weights
    grow towards the root at least like Fibonacci numbers, so a leaf's error is below 1.68. It is 0
    at each multiple of the sum of `weights` (journal/sample-schedule.md).
    """

    def __init__(self, weights: Sequence[int]) -> None:
        self._weights = weights

    def divide_count(self, position_count: int) -> list[int]:
        """Return each leaf's part of the first `position_count` positions."""
        counts = [0] * (len(self._weights) + len(self._nodes))
        counts[-1] = position_count
        for node, left, right, left_weight, weight in reversed(self._nodes):
            counts[left] = (2 * counts[node] * left_weight + weight) // (2 * weight or 1)
            counts[right] = counts[node] - counts[left]
        return counts[: len(self._weights)]

    @cached_property
    def _nodes(self) -> list[tuple[int, int, int, int, int]]:
        """The inner nodes as (index, left index, right index, left weight, weight), root last."""
        heap = sorted((weight, index) for index, weight in enumerate(self._weights))
        nodes = []
        for node in range(len(heap), 2 * len(heap) - 1):
            left_weight, left = heapq.heappop(heap)
            right_weight, right = heapq.heappop(heap)
            heapq.heappush(heap, (left_weight + right_weight, node))
            nodes.append((node, left, right, left_weight, left_weight + right_weight))
        return nodes


class Interleaving:
    """Consecutive periods, each given as every source's count in it. The last one repeats."""

    def __init__(self, periods: Sequence[Sequence[int]]) -> None:
        self._get_tree = lru_cache(_CACHED_TREE_COUNT)(lambda index: _WeightTree(periods[index]))
        self._start_positions = list(accumulate(map(sum, periods[:-1]), initial=0))
        self._start_counts = [[0] * len(periods[0])]
        for period in periods[:-1]:
            self._start_counts.append(list(map(add, self._start_counts[-1], period)))

    def get_counts(self, position: int) -> list[int]:
        """Return how many of the positions before `position` each source has."""
        index = bisect_right(self._start_positions, position) - 1
        counts = self._get_tree(index).divide_count(position - self._start_positions[index])
        return list(map(add, self._start_counts[index], counts))


class NestedInterleaving:
    """`outer` divides positions among groups, and each of `inner` among the sources of one.

    None stands for a group of one source.
    """

    def __init__(self, outer: Interleaving, inner: Sequence[Interleaving | None]) -> None:
        self._outer = outer
        self._inner = inner

    def get_counts(self, position: int) -> list[int]:
        """Return how many of the positions before `position` each source has."""
        counts = []
        for inner, count in zip(self._inner, self._outer.get_counts(position), strict=True):
            counts += inner.get_counts(count) if inner else [count]
        return counts


def build_weighted_interleaving(
    phase_weights: Sequence[Sequence[float]],
    phase_lengths: Sequence[int],
    start_deficits: Sequence[float] = (),
) -> Interleaving:
    """Interleave phases, of which all but the last have `phase_lengths` positions.

    A phase's counts come from the cumulative shares, so that rounding errors do not add up.
    `start_deficits` are the errors at position 0.
    """
    deficits = list(map(Fraction, start_deficits or [0] * len(phase_weights[0])))
    periods = []
    for weights, length in zip(phase_weights[:-1], phase_lengths, strict=True):
        integers = _scale_to_integers(weights)
        unit = Fraction(length, sum(integers))
        deficits = [deficit + unit * n for deficit, n in zip(deficits, integers, strict=True)]
        periods.append(_round_deficits(deficits, weights, length))
        deficits = [deficit - count for deficit, count in zip(deficits, periods[-1], strict=True)]
    return Interleaving([*periods, _scale_to_integers(phase_weights[-1])])


def _scale_to_integers(weights: Sequence[float]) -> list[int]:
    fractions = [Fraction(weight) for weight in weights]
    denominator = math.lcm(*(fraction.denominator for fraction in fractions))
    return [int(fraction * denominator) for fraction in fractions]


def _round_deficits(deficits: list[Fraction], weights: Sequence[float], total: int) -> list[int]:
    """Return counts near `deficits` that add up to `total`. A source of weight 0 gets none."""
    active = [index for index, weight in enumerate(weights) if weight]
    counts = [0] * len(weights)
    for index in active:
        counts[index] = max(round(deficits[index]), 0)
    missing_count = total - sum(counts)
    sign = 1 if missing_count > 0 else -1
    heap = sorted((sign * float(counts[index] - deficits[index]), index) for index in active)
    while missing_count:
        error, index = heapq.heappop(heap)
        if counts[index] + sign >= 0:
            counts[index] += sign
            missing_count -= sign
            heapq.heappush(heap, (error + 1, index))
    return counts
