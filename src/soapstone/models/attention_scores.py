"""Estimates the attention scores of a model from its weights, before any sample is read.

A score's rounding error grows with the norms of its query and key. The estimates assume normalized
inputs without a preferred direction; `optimizer/score_check.py` checks the real scores.
"""

import math
from collections.abc import Iterator, Mapping
from contextlib import suppress

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from soapstone.data.filesystems import refuse_unreadable_files
from soapstone.graph.graph import Graph
from soapstone.graph.operators.attention import Attention
from soapstone.graph.tensor import Parameter
from soapstone.models.build import build_graph
from soapstone.models.registry import parse_architecture
from soapstone.models.weights import load_initial_weights
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.job import Job
from soapstone.spec.precision import Precision

MAX_ROUNDED_SCORE = 64
"""Above this estimate, a layer's attention runs in float32 (journal/large-attention-scores.md)."""

MAX_INITIAL_DEVIATION = 8
"""Random scores with a larger deviation make the gradient chaotic: any rounding replaces it."""

_GROUP_ELEMENTS = 1 << 26
"""The weights of as many layers as have this many elements are read together."""

_SIDES = ("query", "key")

Weights = Mapping[str, NDArray[np.float32]]


def select_float32_layers(job: Job, origin: Job | None) -> Job:
    """Return the new `job`, which may resume `origin`, with its `float32_attention_layers`.

    Raise InputError if its random weights give scores that need float32 in all operators.
    """
    if job.precision == Precision.FLOAT32:
        return job
    layers: tuple[int, ...] = ()
    if origin is None and job.model.weights:
        layers = _find_large_layers(job)
    elif origin is None:
        _check_random_scores(job)
    elif origin.precision != Precision.FLOAT32 and origin.gradient_version >= 3:
        layers = origin.float32_attention_layers
    elif job.model.weights:
        with suppress(SoapstoneError):  # A resume does not need the initial weights.
            layers = _find_large_layers(job)
    return replace(job, float32_attention_layers=layers)


def _find_large_layers(job: Job) -> tuple[int, ...]:
    """Return the layers whose scores are too large for bfloat16 with `job.model.weights`."""
    graph = build_graph(job)
    head_size = parse_architecture(job.model.config).head_size
    layers = []
    for index, (attention, weights) in enumerate(_iterate_layers(job, graph)):
        queries, keys = (_estimate_squares(weights, side, head_size) for side in _SIDES)
        products = queries.reshape(len(keys), -1) * keys[:, None]
        if attention.scale * math.sqrt(products.max()) > MAX_ROUNDED_SCORE:
            layers.append(index)
    return tuple(layers)


def _check_random_scores(job: Job) -> None:
    graph = build_graph(job)
    attention, *_ = _list_attentions(graph)
    if "query_norm.weight" in _select_parameters(graph, attention):
        return
    model = parse_architecture(job.model.config)
    variance = model.initial_deviation * model.initial_deviation * model.hidden_size
    deviation = variance * math.sqrt(model.head_size) * attention.scale
    if deviation > MAX_INITIAL_DEVIATION:
        raise InputError(
            f"initializer_range = {model.initial_deviation:g} gives attention scores with a "
            f"deviation of {deviation:.3g}. Above {MAX_INITIAL_DEVIATION}, the gradient is mostly "
            f"rounding error in training.precision = {job.precision}; lower initializer_range, or "
            "use fp32"
        )


def _list_attentions(graph: Graph) -> list[Attention]:
    return [operator for operator in graph.operators if isinstance(operator, Attention)]


def _select_parameters(graph: Graph, attention: Attention) -> dict[str, Parameter]:
    """Return the parameters before the scores of `attention`, by their names within its block."""
    prefix = attention.name.removesuffix("core")
    starts = tuple(prefix + name for name in (*_SIDES, "norm"))
    return {p.name.removeprefix(prefix): p for p in graph.parameters if p.name.startswith(starts)}


def _iterate_layers(job: Job, graph: Graph) -> Iterator[tuple[Attention, Weights]]:
    """Yield each layer's attention and weights. A norm's weight is the factor that it applies."""
    layers = [(item, _select_parameters(graph, item)) for item in _list_attentions(graph)]
    layer_elements = sum(parameter.region.element_count for parameter in layers[0][1].values())
    group_size = max(1, _GROUP_ELEMENTS // layer_elements)
    for start in range(0, len(layers), group_size):
        group = layers[start : start + group_size]
        arrays = {
            parameter: np.empty((parameter.rows.size, parameter.region.column_count), np.float32)
            for _, parameters in group
            for parameter in parameters.values()
        }
        targets = {
            number: array[region.row_start : region.row_stop].reshape(-1)
            for parameter, array in arrays.items()
            for number, _, region in graph.chunks_by_parameter[parameter]
        }
        with refuse_unreadable_files():
            load_initial_weights(job, graph, targets)
        for parameter, array in arrays.items():
            if parameter.name.endswith("norm.weight"):
                array += 1 - parameter.initial_mean
        for attention, parameters in group:
            yield attention, {name: arrays[item] for name, item in parameters.items()}


def _estimate_squares(weights: Weights, side: str, head_size: int) -> NDArray[np.float64]:
    """Return the expected squared norm of each head of the query or the key."""
    matrix = weights[f"{side}.weight"]
    if (factors := weights.get(f"{side}_norm.weight")) is not None:
        squares = np.resize(np.square(factors, dtype=np.float64), len(matrix))
    else:
        means = np.zeros(len(matrix))
        if (bias := weights.get(f"{side}.bias")) is not None:
            means += bias[:, 0]
        if (offsets := weights.get("norm.bias")) is not None:
            means += np.einsum("ij,j->i", matrix, offsets[:, 0], dtype=np.float64)
        variances = np.square(weights["norm.weight"][:, 0], dtype=np.float64)
        squares = means * means + np.einsum("ij,ij,j->i", matrix, matrix, variances)
    head_squares: NDArray[np.float64] = squares.reshape(-1, head_size).sum(axis=1)
    return head_squares
