"""The cases that `kernels.self_test` runs for routing and experts."""

import numpy as np

from soapstone.kernels.experts import mlp, routing
from soapstone.kernels.experts.int8_gradients import accumulate_quantized_experts
from soapstone.kernels.experts.slots import ExpertShard
from soapstone.kernels.experts.spans import Span
from soapstone.kernels.experts.weight_gradients import accumulate_experts
from soapstone.kernels.gradient_rounding import ROW_CODE_COUNT, GradientRounding
from soapstone.kernels.int8.layout import build_sum_tree
from soapstone.kernels.int8.packed_weights import Packing, count_weight_bytes, view_packed_weights
from soapstone.kernels.int8.packing import WeightRows, pack_weights
from soapstone.spec.precision import Precision

OPERAND_SHAPE = (120, 75)

_TOKEN_COUNT = 40
_EXPERTS = range(3)
_WIDTH = 20
_LIMIT = 2.0**50
_HIDDEN_TREE = build_sum_tree(np.array([0, 21, 40, 75]), np.array([0, 0, 2]))


def run_routing(operand: np.ndarray) -> list[np.ndarray]:
    """Return the results of the routing kernels, with `operand` as the logits."""
    routes = np.zeros((len(operand), 6), np.float32)
    gradient, counts, fractions, balance_gradient = np.zeros((4, *operand.shape), np.float32)
    loads, loss_sum = np.zeros((2, operand.shape[1]), np.int64)
    routing.route_tokens(routes, operand, is_normalized=True)
    routing.differentiate_routes(gradient, loads, operand[:, :6], routes, operand, False)
    routing.count_choices(counts, operand, None, 3)
    routing.average_counts(fractions, 0, counts, np.array([0, 9, len(operand)]), 3, True)
    routing.differentiate_balance(balance_gradient, loss_sum, fractions, operand, 25.0, 0.01)
    return [routes, gradient, loads, balance_gradient, loss_sum]


def _prepare_matrices(operand: np.ndarray, width: int, precision: Precision) -> mlp.ExpertMatrices:
    weights = operand[: len(_EXPERTS) * width] / 8
    tree = build_sum_tree(np.array([0, width]), np.array([0]))
    if precision != Precision.INT8:
        return mlp.ExpertMatrices(weights, tree)
    rows = build_sum_tree(width * np.arange(4), np.array([0, 1, 1]))
    packing = Packing(rows, _HIDDEN_TREE, forward_sums_rows=width == _WIDTH)
    packed = view_packed_weights(np.empty(count_weight_bytes(packing), np.uint8), packing)
    pack_weights(packed, WeightRows(weights))
    return mlp.ExpertMatrices(packed, tree)


def run_experts(operand: np.ndarray, precision: Precision) -> list[np.ndarray]:
    """Return the results of all passes of three experts, whose inputs are parts of `operand`."""
    source, gradient, logits = np.split(operand, 3)
    routes, route_gradient = np.zeros((2, _TOKEN_COUNT, 4), np.float32)
    routing.route_tokens(routes, logits[:, :4], is_normalized=False)
    shard = ExpertShard(routes, _EXPERTS)
    is_narrow = precision != Precision.FLOAT32
    experts = mlp.ExpertMlp(
        shard,
        _prepare_matrices(operand, 2 * _WIDTH, precision),
        _prepare_matrices(operand, _WIDTH, precision),
        _HIDDEN_TREE,
        _WIDTH,
        np.array([0, 1, 2]),
        "silu",
        is_narrow,
        (np.arange(_TOKEN_COUNT) < 3).astype(np.uint8),
    )
    output, source_gradient = np.zeros((2, *source.shape), np.float32)
    gate_up, activations, slots, *work_arrays = np.zeros((5, _TOKEN_COUNT, 192), np.float32)
    mlp.compute_experts(experts, source, output, gate_up, activations, *work_arrays)
    experts = experts._replace(are_wide=experts.are_wide[:0])
    results = source_gradient, route_gradient, activations, slots
    mlp.compute_input_gradients(experts, gradient, gate_up, *results, *work_arrays)
    sums = np.zeros(OPERAND_SHAPE, np.int32 if precision == Precision.INT8 else np.int64)
    operands = [Span(shard, slots, source, np.arange(_TOKEN_COUNT))], _EXPERTS, (0, 0), 17
    if precision == Precision.INT8:
        scales = np.full(ROW_CODE_COUNT, 1024, np.float32)
        rounding = GradientRounding(np.zeros(len(sums), np.uint16), scales, 3, 5, 6789, _LIMIT)
        accumulate_quantized_experts(sums, *operands, rounding)
    else:
        accumulate_experts(sums.view(np.int64), *operands, _LIMIT, bfloat16=is_narrow)
    return [output, source_gradient, route_gradient, sums]
