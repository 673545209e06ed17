"""The gated MLPs of a mixture of experts, each applied to the tokens that selected it."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any, NamedTuple

import numpy as np

from soapstone.graph.batch import Indices, PassContext
from soapstone.graph.dimension import Subtree, build_uncut_dimension, count_merges
from soapstone.graph.encoding import FLOAT32, OPERAND_ENCODINGS
from soapstone.graph.operator import (
    MAX_JOINT_COUNT,
    Access,
    Cost,
    Matrix,
    Operator,
    ParameterShard,
    Pass,
    Shard,
    build_access,
)
from soapstone.graph.operators.activation import FLOPS_PER_ELEMENT, ActivationFunction
from soapstone.graph.tensor import Parameter, Region, Tensor
from soapstone.kernels.constants import EXPERT_BLOCK_ROWS, EXPERT_ENTRY_BYTES
from soapstone.spec.plan import Phase
from soapstone.spec.precision import Precision

GradientCall = tuple[PassContext, Matrix, Matrix, Matrix]
"""The context and the reads of one micro-batch's weight-gradient pass."""


class ExpertWeights(NamedTuple):
    """The matrices of all experts. Each has one expert's rows after another, by hidden features."""

    gate: Parameter
    up: Parameter
    down: Parameter


class _SlotTensors(NamedTuple):
    """The private tensors of the shards of one subtree, as slot matrices (`kernels/experts`)."""

    gate: Tensor
    up: Tensor
    product: Tensor
    terms: Tensor
    product_gradient: Tensor
    repeated_product: Tensor
    gate_gradient: Tensor
    up_gradient: Tensor
    source_terms: Tensor


class SlotProduct(NamedTuple):
    """One product of the `slot_count` slots of `tokens`, whose sum has `tree`."""

    phase: Phase
    tokens: range
    weights: tuple[ParameterShard, ...]
    slot_count: int
    tree: tuple[Indices, Indices]
    sums_hidden: bool


class SlotGradient(NamedTuple):
    """The gradient of `weight`, which starts `first_row` rows after the shard's first expert."""

    tokens: range
    weight: ParameterShard
    slot_count: int
    first_row: int


@dataclass(frozen=True)
class _Group:
    """What one subtree covers: `parts` has an equal one of each expert that it intersects."""

    features: Subtree
    parts: tuple[Subtree, ...]
    experts: range
    slot_count: int
    tensors: _SlotTensors

    @property
    def part_tree(self) -> tuple[Indices, Indices]:
        """The boundaries and merge counts of a sum over one part."""
        return self.parts[0].boundaries, self.parts[0].merge_counts

    @cached_property
    def merge_counts(self) -> Indices:
        """The merge counts of the sum over the parts."""
        depth = len(self.features.path)
        return np.array([count_merges(part.path[depth:]) for part in self.parts], np.int64)


class Experts(Operator):
    """Sum the experts' MLPs of `source`, each weighted by its column of `gates`.

    At most `top_k` of a token's gates are not zero, and only those experts run. The one dimension
    is `weights.gate.rows`, whose tree is halved by expert and then within an expert. A shard has
    space for `top_k` of its experts in each row, so no routing needs more memory than another.
    All products have `precision`.
    """

    output: Tensor
    allows_row_slices = True
    result_encoding = FLOAT32
    """The encoding of the output, and of the products' results."""

    def __init__(
        self,
        name: str,
        source: Tensor,
        gates: Tensor,
        weights: ExpertWeights,
        *,
        top_k: int,
        function: ActivationFunction,
        token_block: int,
        precision: Precision,
    ) -> None:
        self.name = name
        self.inputs = (source, gates)
        self.output = Tensor(name, source.features, encoding=self.result_encoding)
        self.parameters = weights
        self.dimensions = (weights.gate.rows,)
        operands = (source, self.output.gradient, *weights)
        self.read_encodings = dict.fromkeys(operands, OPERAND_ENCODINGS[precision])
        self.expert_count = gates.features.size
        self.sparsity = self.expert_count / top_k
        self._expert_size = weights.gate.rows.size // self.expert_count
        self.weights = weights
        self._top_k = top_k
        self._function = function
        self.chains_per_block = -(-token_block // EXPERT_BLOCK_ROWS)
        self._precision = precision
        self._groups: dict[Subtree, _Group] = {}

    @property
    def weight_bytes(self) -> int:
        """The bytes that a product reads of each weight."""
        weight = self.weights.gate
        return 1 if weight.is_quantized else weight.encoding.get_row_bytes(1)

    def extend_shard(self, shard: Shard) -> Shard:
        """Append the rows and the columns of the weight gradients."""
        (features,) = shard.features
        return shard._replace(features=(features, features, self.output.features.root))

    def get_workspace_bytes(self, shard: Shard, row_count: int) -> int:
        slot_count = self._get_group(shard.features[0]).slot_count
        return EXPERT_ENTRY_BYTES * MAX_JOINT_COUNT * row_count * slot_count

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the products, activations and sums of both directions, and weight gradients."""
        source, _ = self.inputs
        group = self._get_group(shard.features[0])
        slots = group.tensors
        weights = self.weights
        forward = Phase.FORWARD
        backward = Phase.INPUT_GRADIENT
        gradient = self.output.gradient
        gradient_pairs = {slots.gate_gradient: weights.gate, slots.up_gradient: weights.up}
        return [
            self._build_product(forward, shard, slots.gate, {source: weights.gate}),
            self._build_product(forward, shard, slots.up, {source: weights.up}),
            self._build_activation(shard),
            self._build_product(forward, shard, slots.terms, {slots.product: weights.down}),
            self._build_sum(forward, shard, self.output, slots.terms),
            self._build_product(backward, shard, slots.product_gradient, {gradient: weights.down}),
            self._build_activation_gradient(shard),
            self._build_product(backward, shard, slots.source_terms, gradient_pairs),
            self._build_sum(backward, shard, source.gradient, slots.source_terms),
            self._build_accumulation(shard, weights.down, slots.repeated_product, gradient),
            self._build_accumulation(shard, weights.up, slots.up_gradient, source),
            self._build_accumulation(shard, weights.gate, slots.gate_gradient, source),
        ]

    def multiply_weights(
        self,
        product: SlotProduct,
        context: PassContext,
        output: Matrix,
        gates: Matrix,
        pairs: Sequence[tuple[Matrix, Matrix]],
    ) -> None:
        """Write the used slots of `output`, from `pairs` of a left operand and weights."""
        from soapstone.kernels.experts.products import multiply_slots

        operands = output, gates, product.slot_count, pairs, product.tree
        multiply_slots(*operands, transpose_weights=product.sums_hidden, precision=self._precision)

    def accumulate_gradient(
        self, gradient: SlotGradient, calls: Sequence[GradientCall], sums: Any
    ) -> None:
        """Add the weight gradient of each micro-batch of `calls` to `sums`."""
        from soapstone.kernels.experts.gradients import accumulate_slot_products

        context = calls[0][0]
        context.headroom_mask |= accumulate_slot_products(
            sums,
            list_gradient_operands(gradient, calls),
            gradient.slot_count,
            context.block_limit / self.chains_per_block,
            first_row=gradient.first_row,
            precision=self._precision,
        )

    def _get_group(self, features: Subtree) -> _Group:
        if features not in self._groups:
            self._groups.setdefault(features, self._build_group(features))
        return self._groups[features]

    def _build_group(self, features: Subtree) -> _Group:
        part_size = min(features.size, self._expert_size)
        parts = tuple(subtree for subtree in features.walk() if subtree.size == part_size)
        first_expert = features.start // self._expert_size
        slot_count = min(self._top_k, len(parts))
        slots = build_uncut_dimension("slots", slot_count * part_size)
        terms = build_uncut_dimension("terms", slot_count * self.output.features.size)
        dimensions = {"terms": terms, "source_terms": terms}
        operands = "product", "repeated_product", "gate_gradient", "up_gradient"
        encodings = dict.fromkeys(operands, OPERAND_ENCODINGS[self._precision])
        tensors = (
            Tensor(
                f"{self.name}.{field}",
                dimensions.get(field, slots),
                encoding=encodings.get(field, self.result_encoding),
            )
            for field in _SlotTensors._fields
        )
        experts = range(first_expert, first_expert + len(parts))
        return _Group(features, parts, experts, slot_count, _SlotTensors(*tensors))

    def _build_gate_access(self, shard: Shard) -> Access:
        experts = self._get_group(shard.features[0]).experts
        region = Region(shard.tokens.start, shard.tokens.stop, experts.start, experts.stop)
        return Access(self.inputs[1], region)

    def _count_active_rows(self, shard: Shard, rows: Subtree) -> float:
        """Return the products of a token and one of the weight `rows`, if routing is even."""
        return len(shard.tokens) * rows.size * self._top_k / self.expert_count

    def _build_product(
        self, phase: Phase, shard: Shard, result: Tensor, pairs: dict[Tensor, Parameter]
    ) -> Pass:
        """Return the pass that writes the sum of the products of `pairs` to the slots `result`."""
        group = self._get_group(shard.features[0])
        features = group.features
        hidden = self.output.features.root
        sums_hidden = next(iter(pairs)).features is self.output.features
        tree = (hidden.boundaries, hidden.merge_counts) if sums_hidden else group.part_tree

        region = Region(features.start, features.stop, 0, hidden.size)
        weights = tuple(ParameterShard(weight, region) for weight in pairs.values())
        product = SlotProduct(phase, shard.tokens, weights, group.slot_count, tree, sums_hidden)

        def run(context: PassContext, gates: Matrix, *arrays: Matrix) -> None:
            from soapstone.kernels.experts.slots import clear_unused_slots

            clear_unused_slots(arrays[-1], gates, group.slot_count)
            operands = list(zip(arrays[: len(pairs)], arrays[len(pairs) : -1], strict=True))
            self.multiply_weights(product, context, arrays[-1], gates, operands)

        active_rows = self._count_active_rows(shard, features)
        reads = [build_access(tensor, shard.tokens) for tensor in pairs]
        write = build_access(result, shard.tokens)
        weight_elements = len(pairs) * min(active_rows, features.size) * hidden.size
        memory_bytes = self.weight_bytes * weight_elements + _count_bytes(*reads, write, write)
        flops = 2.0 * len(pairs) * active_rows * hidden.size
        is_int8 = self._precision == Precision.INT8
        return Pass(
            phase,
            run,
            Cost("matmul", flops, memory_bytes, is_int8, expert_weight_count=weight_elements),
            reads=(self._build_gate_access(shard), *reads),
            weights=weights,
            writes=(write,),
            is_gradient=phase != Phase.FORWARD,
            supports_bfloat16=True,
        )

    def _build_activation(self, shard: Shard) -> Pass:
        group = self._get_group(shard.features[0])
        gate, up, product = (build_access(tensor, shard.tokens) for tensor in group.tensors[:3])

        def run(_: PassContext, gates: Matrix, source: Matrix, up: Matrix, output: Matrix) -> None:
            from soapstone.kernels.experts.activation import activate_slots

            activate_slots(self._function, output, gates, group.slot_count, source, up)

        flops = FLOPS_PER_ELEMENT[self._function] * self._count_active_rows(shard, group.features)
        return Pass(
            Phase.FORWARD,
            run,
            Cost("rowwise", flops, _count_bytes(gate, up, product)),
            reads=(self._build_gate_access(shard), gate, up),
            writes=(product,),
            supports_bfloat16=True,
        )

    def _build_activation_gradient(self, shard: Shard) -> Pass:
        """Return the pass that also repeats the product, so that the forward one is not saved."""
        group = self._get_group(shard.features[0])
        slots = group.tensors
        reads, writes = (
            [build_access(tensor, shard.tokens) for tensor in tensors]
            for tensors in (
                (slots.product_gradient, slots.gate, slots.up),
                (slots.repeated_product, slots.gate_gradient, slots.up_gradient),
            )
        )

        def run(_: PassContext, gates: Matrix, *arrays: Matrix) -> None:
            from soapstone.kernels.experts.activation import compute_slot_gradients

            compute_slot_gradients(
                self._function, arrays[3:6], arrays[6], gates, arrays[:3], group.part_tree
            )

        gates = self._build_gate_access(shard)
        expert = self.dimensions[0].root
        while expert.size > self._expert_size and expert.children:
            expert = expert.children[group.parts[0].path[len(expert.path)]]
        path_in_expert = group.parts[0].path[len(expert.path) :]
        flops = FLOPS_PER_ELEMENT[self._function] * self._count_active_rows(shard, group.features)
        return Pass(
            Phase.INPUT_GRADIENT,
            run,
            Cost("rowwise", 1.5 * flops, _count_bytes(*reads, *writes)),
            reads=(gates, *reads),
            writes=(*writes, Access(gates.tensor.gradient, gates.region, path_in_expert)),
            is_gradient=True,
            supports_bfloat16=True,
        )

    def _build_sum(self, phase: Phase, shard: Shard, result: Tensor, terms: Tensor) -> Pass:
        group = self._get_group(shard.features[0])

        def run(_: PassContext, gates: Matrix, slots: Matrix, output: Matrix) -> None:
            from soapstone.kernels.experts.slots import sum_slots

            sum_slots(output, slots, gates, group.merge_counts)

        slots = build_access(terms, shard.tokens)
        output = build_access(result, shard.tokens)._replace(path=group.features.path)
        return Pass(
            phase,
            run,
            Cost("rowwise", slots.region.element_count, _count_bytes(slots, output)),
            reads=(self._build_gate_access(shard), slots),
            writes=(output,),
            is_gradient=phase != Phase.FORWARD,
            supports_bfloat16=True,
        )

    def _build_accumulation(
        self, shard: Shard, weight: Parameter, slots: Tensor, right: Tensor
    ) -> Pass:
        is_extended = len(shard.features) > 1
        features, rows, columns = (shard if is_extended else self.extend_shard(shard)).features
        group = self._get_group(features)

        region = Region(rows.start, rows.stop, columns.start, columns.stop)
        target = ParameterShard(weight, region)
        gradient = SlotGradient(shard.tokens, target, group.slot_count, rows.start - features.start)
        run_many = partial(self.accumulate_gradient, gradient)
        reads = build_access(slots, shard.tokens), build_access(right, shard.tokens, columns)
        active_rows = self._count_active_rows(shard, rows)
        sum_bytes = weight.accumulator_encoding.get_row_bytes(columns.size)
        operand_bytes = slots.encoding.get_row_bytes(1) * active_rows
        operand_bytes *= 1 + columns.size / min(rows.size, self._expert_size)
        visited_rows = min(active_rows, rows.size)
        cost = Cost(
            "accumulate",
            2.0 * active_rows * columns.size,
            operand_bytes + 2 * visited_rows * sum_bytes,
            weight.is_quantized,
            expert_weight_count=visited_rows * columns.size,
        )
        return Pass(
            Phase.WEIGHT_GRADIENT,
            lambda *arguments: run_many([arguments[:-1]], arguments[-1]),
            cost,
            reads=(self._build_gate_access(shard), *reads),
            accumulators=(target,),
            is_gradient=True,
            supports_bfloat16=True,
            run_many=run_many,
        )


def list_gradient_operands(gradient: SlotGradient, calls: Sequence[GradientCall]) -> list[Any]:
    """Return the `GradientOperands` of each of `calls`."""
    from soapstone.kernels.experts.gradients import GradientOperands

    return [
        GradientOperands(gates, slots, right, context.batch.get_block_boundaries(gradient.tokens))
        for context, gates, slots, right in calls
    ]


def _count_bytes(*accesses: Access) -> int:
    return sum(access.region.get_size_bytes(access.tensor.encoding) for access in accesses)
