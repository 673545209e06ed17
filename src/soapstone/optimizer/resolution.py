"""Whether the fixed-point sums of a step resolve its smallest gradients.

Only the matrices that every token passes through count. Rows of an embedding, a head, a router or
an idle expert can have no gradient in an ordinary step, and that of a key's bias is always zero but
for rounding.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from soapstone.graph.batch import get_block_limit
from soapstone.graph.graph import Chunk, Graph
from soapstone.graph.operators.linear import Linear
from soapstone.kernels.constants import FIXED_POINT_BITS
from soapstone.optimizer.adamw import SQUARE_SUM_BITS
from soapstone.spec.job import EXPONENT_INCREMENT, Job

MIN_GRADIENT_RATIO = 1024
"""A gradient whose root mean square is this many rounding errors has an error of 0.1%."""

MIN_EPSILON_RATIO = 100
"""With an `epsilon` of this many rounding errors, rounding changes an update by about 1%."""

_MAX_MAGNITUDE_BITS = 64


class TokenCounts(NamedTuple):
    """A step's `inputs`, whose blocks are rounded, and its `targets`, which divide the sums."""

    inputs: float
    targets: float


def find_smallest_magnitude(
    graph: Graph, square_sums: Iterable[tuple[Chunk, int]], target_tokens: int, exponent: int
) -> int:
    """Return the least bit length of the root mean square of a chunk's fixed-point sums.

    `square_sums` has chunks of `graph`, each with its result of `adamw.convert_gradients`.
    """
    matrices = {op.parameters[0] for op in graph.operators if type(op) is Linear}
    scale_bits = 2 * (FIXED_POINT_BITS - exponent) - SQUARE_SUM_BITS
    square_bits = (
        (square_sum * int(target_tokens) ** 2 // chunk.region.element_count).bit_length()
        + scale_bits
        for chunk, square_sum in square_sums
        if chunk.parameter in matrices
    )
    return max(0, (min(square_bits, default=2 * _MAX_MAGNITUDE_BITS) + 1) // 2)


def estimate_rounding_error(job: Job, tokens: TokenCounts, exponent: int = 0) -> float:
    """Return the standard deviation of the rounding error of a mean gradient."""
    block_count = _estimate_block_count(job, tokens.inputs)
    return math.ldexp(math.sqrt(block_count / 12) / tokens.targets, exponent - FIXED_POINT_BITS)


def compute_refinement_tolerance(
    job: Job, graph: Graph, tokens: TokenCounts, exponent: int, lower_exponent: int
) -> float:
    """Return by how much a mean gradient at `exponent` may change at `lower_exponent`.

    An embedding rounds each token's term, so the sum can err by a unit for each use and input. In
    a large batch, the tolerance stays below one term that overflows at `lower_exponent`.
    """
    block_count = math.ceil(_estimate_block_count(job, tokens.inputs))
    term_limit = get_block_limit(block_count, graph.max_use_count) / job.token_block
    return min(
        math.ldexp(
            graph.max_use_count * tokens.inputs / tokens.targets, exponent - FIXED_POINT_BITS
        ),
        math.ldexp(term_limit / tokens.targets / 4, lower_exponent - FIXED_POINT_BITS),
    )


def _estimate_block_count(job: Job, token_count: float) -> float:
    sample_tokens = job.data.mean_sample_tokens
    return token_count / sample_tokens * math.ceil(sample_tokens / job.token_block)


def compute_resolution(job: Job, magnitude_bits: int, tokens: TokenCounts, exponent: int) -> float:
    """Return the tolerated rounding error of a step over its actual one. Below 1, it is too large.

    `magnitude_bits` is the least result of `find_smallest_magnitude` on any node.
    """
    gradient = _estimate_gradient(magnitude_bits, tokens.targets, exponent)
    tolerance = min(gradient / MIN_GRADIENT_RATIO, job.optimizer.epsilon / MIN_EPSILON_RATIO)
    return tolerance / estimate_rounding_error(job, tokens, exponent)


def changes_updates(
    job: Job, magnitude_bits: int, tokens: TokenCounts, exponent: int, clipping_factor: float
) -> bool:
    """Return whether the rounding error is too large for both a gradient and `epsilon`.

    A spike can dominate every chunk's root mean square, so above the exponents of ordinary steps
    only `epsilon` counts.
    """
    error = estimate_rounding_error(job, tokens, exponent)
    gradient = _estimate_gradient(magnitude_bits, tokens.targets, exponent)
    exceeds_epsilon = error * clipping_factor > job.optimizer.epsilon / MIN_EPSILON_RATIO
    is_spike = exponent > EXPONENT_INCREMENT
    return exceeds_epsilon and (is_spike or error > gradient / MIN_GRADIENT_RATIO)


def _estimate_gradient(magnitude_bits: int, target_tokens: float, exponent: int) -> float:
    return math.ldexp(1 / target_tokens, magnitude_bits - 1 + exponent - FIXED_POINT_BITS)
