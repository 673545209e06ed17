"""The gradient and weight norms of each layer, from exact sums over chunks.

Each layer has two digits of one integer, so that the step's all-reduce adds those of all nodes.
"""

import math
import re
from collections.abc import Mapping

from soapstone.graph.graph import Graph
from soapstone.graph.tensor import Parameter
from soapstone.kernels.square_sums import compute_square_sums
from soapstone.kernels.vector_checksums import build_extents
from soapstone.optimizer.state import ChunkState
from soapstone.spec.metrics import LayerNorms

_FRACTION_BITS = 128
# A float32's square is below 2 ** 256, and a layer has fewer than 2 ** 48 parameters.
_DIGIT_BITS = _FRACTION_BITS + 256 + 48
_NAME_AFTER_LAYER = re.compile(r"\.(?!\d).*")


def has_layer_norms(step: int) -> bool:
    """Return whether `step` records the norms. At every step, they would dominate the history."""
    return step % (1 if step <= 10 else 10 if step <= 1000 else 100) == 0


def encode_square_sums(
    graph: Graph, step: int, states: Mapping[int, ChunkState], gradient_sums: Mapping[int, float]
) -> int:
    """Return one node's digits, given its gradients' sums of squares by chunk number."""
    if not (has_layer_norms(step) and gradient_sums):
        return 0
    layer_indices = {name: index for index, name in enumerate(_list_layers(graph))}
    weight_sums = compute_square_sums(build_extents(states[n].weights for n in gradient_sums))
    digits = [0] * (2 * len(layer_indices))
    for number, weight_sum in zip(gradient_sums, weight_sums.tolist(), strict=True):
        index = 2 * layer_indices[_get_layer(graph.chunks[number].parameter)]
        digits[index] += int(math.ldexp(gradient_sums[number], _FRACTION_BITS))
        if math.isfinite(weight_sum):  # Otherwise the update fails, and names the parameter.
            digits[index + 1] += int(math.ldexp(weight_sum, _FRACTION_BITS))
    return sum(digit << _DIGIT_BITS * index for index, digit in enumerate(digits))


def decode_layer_norms(graph: Graph, digits: int) -> tuple[LayerNorms, ...]:
    """Return the norms for the sum of all nodes' `digits`, to five significant digits."""

    def decode_norm(index: int) -> float:
        digit = digits >> _DIGIT_BITS * index & (1 << _DIGIT_BITS) - 1
        return float(f"{math.sqrt(digit / (1 << _FRACTION_BITS)):.5g}")

    return tuple(
        LayerNorms(name, decode_norm(2 * index), decode_norm(2 * index + 1))
        for index, name in enumerate(_list_layers(graph) if digits else ())
    )


def _list_layers(graph: Graph) -> list[str]:
    return list(dict.fromkeys(map(_get_layer, graph.parameters)))


def _get_layer(parameter: Parameter) -> str:
    """Return a name such as `embedding`, `layers.3` or `head`."""
    return _NAME_AFTER_LAYER.sub("", parameter.name)
