"""The sequence of kernels in the forward pass and the input gradient of a shard of experts."""

from typing import Any, NamedTuple

from numpy.typing import NDArray

from soapstone.kernels.experts.int8_products import multiply_packed_experts, plan_packed_products
from soapstone.kernels.experts.products import multiply_experts, plan_products
from soapstone.kernels.experts.rows import differentiate_slots, gate_slots, sum_slots
from soapstone.kernels.experts.slots import ExpertShard
from soapstone.kernels.int8.layout import SumTree, build_blocks
from soapstone.kernels.int8.packed_weights import PackedWeights
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array, UInt8Array


class ExpertMatrices(NamedTuple):
    """The stacked `weights` of one projection, and the tree over the rows of one expert."""

    weights: Float32Matrix | PackedWeights
    row_tree: SumTree


class ExpertMlp(NamedTuple):
    """The experts of `shard`, which have `width` intermediate features.

    `path_codes` are those of `sum_slots`, and `are_wide` those of `multiply_packed_experts`. With
    `is_narrow`, slots and unpacked operands are bfloat16.
    """

    shard: ExpertShard
    gate_up: ExpertMatrices
    down: ExpertMatrices
    hidden_tree: SumTree
    width: int
    path_codes: Int64Array
    function: str
    is_narrow: bool
    are_wide: UInt8Array


class _Projector:
    """Runs the two products of one pass, which share their work items."""

    def __init__(self, mlp: ExpertMlp) -> None:
        self._mlp = mlp
        if isinstance(mlp.down.weights, PackedWeights):
            trees = mlp.hidden_tree, mlp.gate_up.row_tree
            self._items = plan_packed_products(mlp.shard, list(map(build_blocks, trees)))
        else:
            self._items = plan_products(mlp.shard)

    def project_rows(
        self,
        output: Float32Matrix,
        left: NDArray[Any],
        matrices: ExpertMatrices,
        quantized: Float32Matrix | None = None,
        *,
        from_hidden: bool = False,
    ) -> None:
        mlp = self._mlp
        weights = matrices.weights
        tree = mlp.hidden_tree if from_hidden else matrices.row_tree
        if isinstance(weights, PackedWeights):
            blocks = build_blocks(tree)
            multiply_packed_experts(
                output, left, weights, blocks, mlp.shard, self._items, mlp.are_wide, quantized
            )
        else:
            options = {"from_hidden": from_hidden, "bfloat16": mlp.is_narrow}
            multiply_experts(output, left, weights, tree, mlp.shard, self._items, **options)


def compute_experts(
    mlp: ExpertMlp,
    source: NDArray[Any],
    output: NDArray[Any],
    gate_up: Float32Matrix,
    activations: Float32Matrix,
    terms: Float32Matrix,
    quantized: Float32Matrix | None = None,
) -> None:
    """Write `output` and the slots `gate_up`. The others are work arrays; int8 needs the last."""
    projector = _Projector(mlp)
    projector.project_rows(gate_up, source, mlp.gate_up, quantized, from_hidden=True)
    gate_slots(activations, gate_up, mlp.shard, mlp.width, mlp.function, mlp.is_narrow)
    projector.project_rows(terms, activations, mlp.down)
    sum_slots(output, terms, mlp.shard, mlp.path_codes, mlp.is_narrow)


def compute_input_gradients(
    mlp: ExpertMlp,
    gradient: NDArray[Any],
    gate_up: Float32Matrix,
    source_gradient: NDArray[Any],
    route_gradient: Float32Matrix,
    activations: Float32Matrix,
    gate_up_gradient: Float32Matrix,
    terms: Float32Matrix,
    quantized: Float32Matrix | None = None,
) -> None:
    """Write both input gradients, and the slots that the weight gradients read.

    Those are `activations` and `gate_up_gradient`. The last two arguments are work arrays.
    """
    projector = _Projector(mlp)
    projector.project_rows(activations, gradient, mlp.down, quantized, from_hidden=True)
    settings = mlp.shard, mlp.width, mlp.function, mlp.is_narrow
    differentiate_slots(gate_up_gradient, route_gradient, activations, gate_up, *settings)
    projector.project_rows(terms, gate_up_gradient, mlp.gate_up)
    sum_slots(source_gradient, terms, mlp.shard, mlp.path_codes, mlp.is_narrow)
