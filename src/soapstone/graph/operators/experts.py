"""The gated MLPs of a mixture of experts, each applied to the tokens that selected it."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from soapstone.graph.batch import Indices, PassContext
from soapstone.graph.dimension import Subtree, build_uncut_dimension, count_merges
from soapstone.graph.encoding import OPERAND_ENCODINGS
from soapstone.graph.operator import (
    Access,
    Accumulator,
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
from soapstone.kernels.constants import EXPERT_BLOCK_ROWS
from soapstone.spec.plan import Phase
from soapstone.spec.precision import Precision

_GradientCall = tuple[PassContext, Matrix, Matrix, Matrix]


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
    repeated_product: Tensor
    terms: Tensor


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
        self.output = Tensor(name, source.features)
        self.parameters = weights
        self.dimensions = (weights.gate.rows,)
        operands = (source, self.output.gradient, *weights)
        self.read_encodings = dict.fromkeys(operands, OPERAND_ENCODINGS[precision])
        self.expert_count = gates.features.size
        self._expert_size = weights.gate.rows.size // self.expert_count
        self.weights = weights
        self._top_k = top_k
        self._function = function
        self._chains_per_block = -(-token_block // EXPERT_BLOCK_ROWS)
        self._precision = precision
        self._groups: dict[Subtree, _Group] = {}

    def extend_shard(self, shard: Shard) -> Shard:
        """Append the rows and the columns of the weight gradients."""
        (features,) = shard.features
        return shard._replace(features=(features, features, self.output.features.root))

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the products, activations and sums of both directions, and weight gradients."""
        source, _ = self.inputs
        group = self._get_group(shard.features[0])
        gate, up, product, repeated_product, terms = group.tensors
        weights = self.weights
        forward = Phase.FORWARD
        backward = Phase.INPUT_GRADIENT
        gradient = self.output.gradient
        gradient_pairs = {gate.gradient: weights.gate, up.gradient: weights.up}
        return [
            self._build_product(forward, shard, gate, {source: weights.gate}),
            self._build_product(forward, shard, up, {source: weights.up}),
            self._build_activation(shard),
            self._build_product(forward, shard, terms, {product: weights.down}),
            self._build_sum(forward, shard, self.output, terms),
            self._build_product(backward, shard, product.gradient, {gradient: weights.down}),
            self._build_activation_gradient(shard),
            self._build_product(backward, shard, terms.gradient, gradient_pairs),
            self._build_sum(backward, shard, source.gradient, terms.gradient),
            self._build_accumulation(shard, weights.down, repeated_product, gradient),
            self._build_accumulation(shard, weights.up, up.gradient, source),
            self._build_accumulation(shard, weights.gate, gate.gradient, source),
        ]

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
        tensors = (
            Tensor(f"{self.name}.{field}", terms if field == "terms" else slots)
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

        def run(_: PassContext, gates: Matrix, *arrays: Matrix) -> None:
            from soapstone.kernels.experts.products import multiply_slots

            multiply_slots(
                arrays[-1],
                gates,
                group.slot_count,
                list(zip(arrays[: len(pairs)], arrays[len(pairs) : -1], strict=True)),
                tree,
                transpose_weights=sums_hidden,
                precision=self._precision,
            )

        active_rows = self._count_active_rows(shard, features)
        weight_elements = len(pairs) * min(active_rows, features.size) * hidden.size
        slot_elements = active_rows * (len(pairs) + hidden.size / group.parts[0].size)
        flops = 2.0 * len(pairs) * active_rows * hidden.size
        region = Region(features.start, features.stop, 0, hidden.size)
        return Pass(
            phase,
            run,
            Cost("matmul", flops, 4.0 * (weight_elements + slot_elements)),
            reads=(self._build_gate_access(shard), *(build_access(t, shard.tokens) for t in pairs)),
            weights=tuple(ParameterShard(weight, region) for weight in pairs.values()),
            writes=(build_access(result, shard.tokens),),
            is_gradient=phase != Phase.FORWARD,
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
            Cost("rowwise", flops, 12.0 * product.region.element_count),
            reads=(self._build_gate_access(shard), gate, up),
            writes=(product,),
        )

    def _build_activation_gradient(self, shard: Shard) -> Pass:
        """Return the pass that also repeats the product, so that the forward one is not saved."""
        group = self._get_group(shard.features[0])
        gate, up, product, repeated_product, _ = group.tensors
        reads = [build_access(tensor, shard.tokens) for tensor in (product.gradient, gate, up)]
        results = (repeated_product, gate.gradient, up.gradient)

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
            Cost("rowwise", 1.5 * flops, 24.0 * reads[0].region.element_count),
            reads=(gates, *reads),
            writes=(
                *(build_access(tensor, shard.tokens) for tensor in results),
                Access(gates.tensor.gradient, gates.region, path_in_expert),
            ),
            is_gradient=True,
        )

    def _build_sum(self, phase: Phase, shard: Shard, result: Tensor, terms: Tensor) -> Pass:
        group = self._get_group(shard.features[0])

        def run(_: PassContext, gates: Matrix, slots: Matrix, output: Matrix) -> None:
            from soapstone.kernels.experts.slots import sum_slots

            sum_slots(output, slots, gates, group.merge_counts)

        slots = build_access(terms, shard.tokens)
        element_count = slots.region.element_count
        return Pass(
            phase,
            run,
            Cost("rowwise", element_count, 4.0 * element_count * (1 + 1 / group.slot_count)),
            reads=(self._build_gate_access(shard), slots),
            writes=(build_access(result, shard.tokens)._replace(path=group.features.path),),
            is_gradient=phase != Phase.FORWARD,
        )

    def _build_accumulation(
        self, shard: Shard, weight: Parameter, slots: Tensor, right: Tensor
    ) -> Pass:
        is_extended = len(shard.features) > 1
        features, rows, columns = (shard if is_extended else self.extend_shard(shard)).features
        group = self._get_group(features)

        def run_many(calls: Sequence[_GradientCall], sums: Accumulator) -> None:
            from soapstone.kernels.experts.gradients import (
                GradientOperands,
                accumulate_slot_products,
            )

            context = calls[0][0]
            batches = [
                GradientOperands(*call[1:], call[0].batch.get_block_boundaries(shard.tokens))
                for call in calls
            ]
            context.headroom_mask |= accumulate_slot_products(
                sums,
                batches,
                group.slot_count,
                context.block_limit / self._chains_per_block,
                first_row=rows.start - features.start,
                precision=self._precision,
            )

        region = Region(rows.start, rows.stop, columns.start, columns.stop)
        active_rows = self._count_active_rows(shard, rows)
        slot_elements = active_rows * (1 + columns.size / min(rows.size, self._expert_size))
        accumulator_elements = min(active_rows, rows.size) * columns.size
        memory_bytes = 4.0 * slot_elements + 16.0 * accumulator_elements
        return Pass(
            Phase.WEIGHT_GRADIENT,
            lambda *arguments: run_many([arguments[:-1]], arguments[-1]),
            Cost("accumulate", 2.0 * active_rows * columns.size, memory_bytes),
            reads=(
                self._build_gate_access(shard),
                build_access(slots, shard.tokens),
                build_access(right, shard.tokens, columns),
            ),
            accumulators=(ParameterShard(weight, region),),
            is_gradient=True,
            run_many=run_many,
        )
