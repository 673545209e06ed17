"""Selects the operators of a job whose softmax has inputs too large for bfloat16, from its weights.

A softmax turns an absolute rounding error into a relative one. The estimates assume normalized
activations without a preferred direction; `optimizer/score_check.py` checks the real scores.
"""

import math
from collections.abc import Iterator, Mapping, Sequence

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
from soapstone.spec.errors import InputError, SoapstoneError, warn_user
from soapstone.spec.job import Job
from soapstone.spec.precision import Precision

MAX_ROUNDED_SCORE = 64
"""Above this estimate, a layer's attention runs in float32 (journal/large-attention-scores.md)."""

MAX_ROUNDED_LOGIT = 20
"""If the terms of a logit have a larger estimated norm, the head runs in float32."""

MAX_INITIAL_DEVIATION = 8
"""Random scores with a larger deviation make the gradient chaotic: any rounding replaces it."""

_GROUP_ELEMENTS = 1 << 26
"""The weights of as many layers as have this many elements are read together."""

_SIDES = ("query", "key")

Weights = Mapping[str, NDArray[np.float32]]


def select_float32_operators(job: Job, origin: Job | None) -> Job:
    """Return the new `job`, which may resume `origin`, with the operators that need float32.

    A float32 job records them too, because a resume can change the precision, and must not need the
    initial weights. Raise InputError if random weights give scores that need float32 throughout.
    """
    is_rounded = job.precision != Precision.FLOAT32
    if origin is not None and origin.gradient_version >= 3:
        return replace(job.keep_arithmetic(origin), gradient_version=job.gradient_version)
    if not job.model.weights:
        if origin is None and is_rounded:
            _check_random_scores(job)
        return job
    try:
        return _inspect_weights(job)
    except SoapstoneError as error:
        if origin is None:
            raise
        if is_rounded:
            warn_user(
                f"the resumed job's release did not record which operators need float32, and "
                f"model.init_from cannot show that ({error}); if this model has large attention "
                "scores or logits, restore it, or use training.precision = fp32"
            )
        return job


def _inspect_weights(job: Job) -> Job:
    graph = build_graph(job)
    return replace(
        job,
        float32_attention_layers=_find_large_layers(job, graph),
        has_float32_head=_estimate_logit_terms(job, graph) > MAX_ROUNDED_LOGIT,
    )


def _estimate_logit_terms(job: Job, graph: Graph) -> float:
    """Return the expected norm of the terms of a logit, from the first rows of the head."""
    norm, loss = graph.operators[-2:]
    head, *_ = loss.parameters
    arrays = _load_parameters(job, graph, norm.parameters)
    squares = np.sum(
        [np.square(array[:, 0], dtype=np.float64) for array in arrays.values()], axis=0
    )
    number, _, region = graph.chunks_by_parameter[head][0]
    rows = np.empty((region.row_count, region.column_count), np.float32)
    with refuse_unreadable_files():
        load_initial_weights(job, graph, {number: rows.reshape(-1)})
    return math.sqrt(np.einsum("ij,ij,j->", rows, rows, squares) / len(rows))


def _find_large_layers(job: Job, graph: Graph) -> tuple[int, ...]:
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
    """Yield each layer's attention and weights."""
    layers = [(item, _select_parameters(graph, item)) for item in _list_attentions(graph)]
    layer_elements = sum(parameter.region.element_count for parameter in layers[0][1].values())
    group_size = max(1, _GROUP_ELEMENTS // layer_elements)
    for start in range(0, len(layers), group_size):
        group = layers[start : start + group_size]
        arrays = _load_parameters(job, graph, [p for _, named in group for p in named.values()])
        for attention, parameters in group:
            yield attention, {name: arrays[item] for name, item in parameters.items()}


def _load_parameters(
    job: Job, graph: Graph, parameters: Sequence[Parameter]
) -> dict[Parameter, NDArray[np.float32]]:
    """Return the initial values of `parameters`. A norm's weight is the factor that it applies."""
    arrays = {p: np.empty((p.rows.size, p.region.column_count), np.float32) for p in parameters}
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
    return arrays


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
