"""The norms of the gradient and of the weights of each layer, which some steps log."""

from collections.abc import Mapping, Sequence

import numpy as np

from soapstone.graph.graph import Chunk, Graph
from soapstone.graph.tensor import Parameter
from soapstone.graph.totals import Total
from soapstone.kernels.array_tables import run_groups
from soapstone.kernels.rowwise.adamw import sum_squares
from soapstone.optimizer.adamw import get_norm, scale_square_sum
from soapstone.optimizer.state import ChunkState

INTERVAL_STEPS = 10
"""Every step's norms would multiply the size of a job's history (journal/totals-and-masks.md)."""


def sum_layer_squares(
    graph: Graph,
    step: int,
    gradient_sums: Sequence[tuple[Chunk, int]],
    states: Mapping[int, ChunkState] | Sequence[ChunkState],
) -> dict[Total, list[int]]:
    """Return one node's terms of the norms that `step` logs, in the same order on all nodes.

    `gradient_sums` has the node's chunks, each with its result of `adamw.convert_gradients`.
    """
    if step != 1 and step % INTERVAL_STEPS:
        return {}
    weights = (states[chunk.number].weights for chunk, _ in gradient_sums)
    weight_terms = run_groups(sum_squares, weights, len)
    groups = dict.fromkeys(map(_get_group, graph.parameters), 0)
    sums = {"gradient_norm": dict(groups), "weight_norm": dict(groups)}
    for (chunk, gradient_sum), terms in zip(gradient_sums, weight_terms, strict=True):
        group = _get_group(chunk.parameter)
        sums["gradient_norm"][group] += gradient_sum
        # Weights that are not finite fail the step later, with a message that names the cause.
        sums["weight_norm"][group] += scale_square_sum(terms[np.isfinite(terms)])
    return {
        Total(f"{name}/{part}", summarize=_summarize_norm): [square_sum]
        for name, group_sums in sums.items()
        for (part, _), square_sum in group_sums.items()
    }


def _get_group(parameter: Parameter) -> tuple[str, str]:
    """Return the first part of the name of `parameter`, and the layer number after it, if any."""
    part, number, *_ = *parameter.name.split("."), ""
    return part, number if number.isdigit() else ""


def _summarize_norm(sums: Sequence[int], target_tokens: int) -> float:
    return get_norm(sums[0])
