"""The gated MLPs of a layer's experts, each on the tokens that are routed to it."""

import functools
from collections.abc import Sequence
from itertools import pairwise
from random import Random
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from soapstone.graph.batch import Indices, PassContext
from soapstone.graph.dimension import Dimension, Subtree, build_uncut_dimension
from soapstone.graph.operator import (
    Accumulator,
    Cost,
    Matrix,
    MergedCall,
    Operator,
    ParameterShard,
    Pass,
    Shard,
    build_access,
)
from soapstone.graph.operators.activation import ActivationFunction
from soapstone.graph.tensor import Parameter, Region, Tensor
from soapstone.kernels.constants import MAX_GRADIENT_BLOCK_ROWS, SLOT_ALIGNMENT
from soapstone.kernels.int8.layout import LEFT_HEADER_BYTES, build_blocks, count_packed_bytes
from soapstone.kernels.int8.packed_weights import Packing
from soapstone.spec.plan import Phase
from soapstone.spec.precision import Precision

if TYPE_CHECKING:
    from soapstone.kernels.experts.spans import Span

SPAN_TOKEN_BLOCKS = 4
"""A gradient block has rows of one expert from this many consecutive token blocks of a sample."""

_CHECKED_PART_SHAPE = (96, 512)


class ExpertSettings(NamedTuple):
    """What all layers' experts share. `sample_tokens` is None if samples differ in length."""

    experts: Dimension
    function: ActivationFunction
    precision: Precision
    token_block: int
    sample_tokens: int | None


class _Slots(NamedTuple):
    """The private tensors of one subtree of experts, in the layout of `kernels.experts.slots`."""

    gate_up: Tensor
    activations: Tensor
    gate_up_gradient: Tensor
    forward_work_arrays: list[Tensor]
    backward_work_arrays: list[Tensor]


class Experts(Operator):
    """Sum `down(function(gate(source)) * up(source) * weight)` over each token's `routes`.

    The one dimension is the experts, whose tree that sum follows. Each parameter stacks their
    matrices by rows; in `gate_up`, an expert's gate precedes its up projection. No token is
    dropped: a shard reserves `min(top_k, its experts)` slots for each.
    """

    output: Tensor
    accepts_bfloat16 = True

    def __init__(
        self,
        name: str,
        source: Tensor,
        routes: Tensor,
        weights: tuple[Parameter, Parameter],
        settings: ExpertSettings,
    ) -> None:
        self.name = name
        self.inputs = (source, routes)
        self.output = Tensor(name, source.features)
        self.parameters = weights
        self.dimensions = (settings.experts,)
        self._settings = settings
        self._is_narrow = settings.precision != Precision.FLOAT32
        self._is_int8 = settings.precision == Precision.INT8
        self._top_k = routes.features.size // 2
        self._width = weights[1].rows.size // settings.experts.size
        self._span_tokens = SPAN_TOKEN_BLOCKS * settings.token_block
        self._get_slots = functools.cache(self._create_slots)
        if self._is_int8:
            self.rounded_values = weights
        elif self._is_narrow:
            self.rounded_values = (source, *weights, self.output.gradient)

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the forward pass, the input gradient, and each parameter's gradient."""
        source, routes = self.inputs
        (experts,) = shard.features
        slots = self._get_slots(experts)
        weights = tuple(self._select_weights(parameter, experts) for parameter in self.parameters)
        element_count = sum(weight.region.element_count for weight in weights)

        def build_pass(
            phase: Phase, reads: list[Tensor], results: list[Tensor], private: Sequence[Tensor]
        ) -> Pass:
            row_values = (
                3 * source.features.size + (6 if phase == Phase.FORWARD else 9) * self._width
            )
            partial_writes = (build_access(tensor, shard.tokens) for tensor in results)
            return Pass(
                phase,
                functools.partial(self._run_products, shard, phase),
                self._estimate_cost(shard, element_count, 1 if self._is_int8 else 4, row_values),
                reads=tuple(build_access(tensor, shard.tokens) for tensor in reads),
                weights=weights,
                writes=(
                    *(write._replace(path=experts.path) for write in partial_writes),
                    *(build_access(tensor, shard.tokens) for tensor in private),
                ),
                is_gradient=phase != Phase.FORWARD,
                packings=self._list_packings(experts),
            )

        gradient = self.output.gradient
        input_gradients = [source.gradient, routes.gradient]
        forward_writes = [slots.gate_up, *slots.forward_work_arrays]
        backward_writes = [slots.activations, slots.gate_up_gradient, *slots.backward_work_arrays]
        return [
            build_pass(Phase.FORWARD, [source, routes], [self.output], forward_writes),
            build_pass(
                Phase.INPUT_GRADIENT,
                [gradient, routes, slots.gate_up],
                input_gradients,
                backward_writes,
            ),
            self._build_weight_gradient(shard, weights[1], slots.activations, gradient),
            self._build_weight_gradient(shard, weights[0], slots.gate_up_gradient, source),
        ]

    def _create_slots(self, experts: Subtree) -> _Slots:
        hidden = self.output.features
        name = f"{self.name}[{experts.start}:{experts.stop}]"

        def create_tensor(role: str, word_count: int) -> Tensor:
            return Tensor(f"{name}.{role}", build_uncut_dimension("words", word_count))

        def create_slots(role: str, width: int) -> Tensor:
            slot_words = -(-width // SLOT_ALIGNMENT) * SLOT_ALIGNMENT >> self._is_narrow
            return create_tensor(role, min(self._top_k, experts.size) * slot_words)

        def list_work_arrays(role: str) -> list[Tensor]:
            tensors = [create_slots(f"{role}_terms", hidden.size)]
            if self._is_int8:
                size = count_packed_bytes(build_blocks(hidden.root.sum_tree), LEFT_HEADER_BYTES)
                tensors.append(create_tensor(f"{role}_quantized_rows", size // 4))
            return tensors

        return _Slots(
            create_slots("gate_up", 2 * self._width),
            create_slots("activations", self._width),
            create_slots("gate_up_gradient", 2 * self._width),
            [create_slots("down_input", self._width), *list_work_arrays("forward")],
            list_work_arrays("backward"),
        )

    def _list_packings(self, experts: Subtree) -> tuple[Packing, ...]:
        packings = []
        for parameter in self.parameters if self._is_int8 else ():
            rows = parameter.rows.root
            for branch in experts.path:
                assert rows.children is not None
                rows = rows.children[branch]
            is_down = parameter is self.parameters[1]
            packings.append(Packing(rows.sum_tree, self.output.features.root.sum_tree, is_down))
        return tuple(packings)

    def _select_weights(self, parameter: Parameter, experts: Subtree) -> ParameterShard:
        row_count = self._get_expert_tree(parameter).size
        rows = {"row_start": experts.start * row_count, "row_stop": experts.stop * row_count}
        return ParameterShard(parameter, parameter.region._replace(**rows))

    def _get_expert_tree(self, parameter: Parameter) -> Subtree:
        """Return the rows of the first expert. All experts have trees of that shape."""
        rows = parameter.rows.root
        while rows.children and rows.size * self._settings.experts.size > parameter.rows.size:
            rows = rows.children[0]
        return rows

    def _estimate_cost(
        self, shard: Shard, element_count: int, element_bytes: int, row_values: int
    ) -> Cost:
        """Return the cost, under even routing, of products with `element_count` weights or sums.

        Each routed row reads and writes `row_values` values in all.
        """
        expert_rows = len(shard.tokens) * self._top_k / self._settings.experts.size
        row_bytes = row_values * (2 if self._is_narrow else 4)
        memory_bytes = min(1.0, expert_rows) * element_count * element_bytes
        memory_bytes += expert_rows * shard.features[0].size * row_bytes
        return Cost("matmul", 2.0 * expert_rows * element_count, memory_bytes)

    def _run_products(
        self, shard: Shard, phase: Phase, context: PassContext, hidden: Matrix, *arrays: Any
    ) -> None:
        from soapstone.kernels.experts import mlp
        from soapstone.kernels.experts.slots import ExpertShard

        is_forward = phase == Phase.FORWARD
        routes, *saved = arrays[: 1 if is_forward else 2]
        gate_up_weights, down_weights, *writes = arrays[1 + len(saved) :]
        gate_up_rows, down_rows = map(self._get_expert_tree, self.parameters)
        (experts,) = shard.features
        are_wide = np.zeros(len(routes), np.uint8)
        if is_forward and self._is_int8:
            are_wide[context.batch.list_wide_rows(shard.tokens)] = True
        settings = mlp.ExpertMlp(
            ExpertShard(routes, range(experts.start, experts.stop)),
            mlp.ExpertMatrices(gate_up_weights, gate_up_rows.sum_tree),
            mlp.ExpertMatrices(down_weights, down_rows.sum_tree),
            self.output.features.root.sum_tree,
            self._width,
            _encode_paths(experts),
            self._settings.function,
            self._is_narrow,
            are_wide,
        )
        compute = mlp.compute_experts if is_forward else mlp.compute_input_gradients
        compute(settings, hidden, *saved, *writes)

    def _build_weight_gradient(
        self, shard: Shard, weight: ParameterShard, slots: Tensor, hidden: Tensor
    ) -> Pass:
        """Return the pass that adds the spans which start in `shard`, wherever they end.

        `weight` has whole experts, or a rectangle of one.
        """
        region = weight.region
        expert_rows = self._get_expert_tree(weight.parameter).size
        first_expert, first_row = divmod(region.row_start, expert_rows)
        experts = range(first_expert, -(-region.row_stop // expert_rows))
        token_block = self._settings.token_block
        block_rows = min(token_block, MAX_GRADIENT_BLOCK_ROWS)

        def run_merged(calls: Sequence[MergedCall], sums: Accumulator) -> None:
            from soapstone.kernels.experts.int8_gradients import accumulate_quantized_experts
            from soapstone.kernels.experts.weight_gradients import accumulate_experts

            context = calls[0][0]
            spans = [span for call in calls for span in self._list_spans(shard, *call)]
            operands = sums, spans, experts, (first_row, region.column_start), block_rows
            if spans and self._is_int8:
                rounding = context.get_rounding(self.name, weight)
                context.headroom_mask |= accumulate_quantized_experts(*operands, rounding)
            elif spans:
                limit = context.block_limit / -(-token_block // block_rows)
                mask = accumulate_experts(*operands, limit, bfloat16=self._is_narrow)
                context.headroom_mask |= mask

        def run(
            context: PassContext, routes: Matrix, left: Matrix, right: Matrix, sums: Accumulator
        ) -> None:
            run_merged([(context, (routes, left, right))], sums)

        def choose_part(generator: Random) -> Pass:
            row_count, column_count = _CHECKED_PART_SHAPE
            top = generator.choice(experts) * expert_rows
            row = generator.randrange(top, top + expert_rows, row_count)
            column = generator.randrange(region.column_start, region.column_stop, column_count)
            row_stop = min(row + row_count, top + expert_rows)
            part = Region(row, row_stop, column, min(column + column_count, region.column_stop))
            return self._build_weight_gradient(shard, weight._replace(region=part), slots, hidden)

        sum_bytes = 2 * weight.parameter.gradient_format.element_bytes
        row_values = (region.row_count + len(experts) * region.column_count) // shard.features[
            0
        ].size
        cost = self._estimate_cost(shard, region.element_count, sum_bytes, row_values)
        tokens = range(shard.tokens.start, self._find_span_stop(shard))
        return Pass(
            Phase.WEIGHT_GRADIENT,
            run,
            cost._replace(kind="accumulate"),
            reads=tuple(build_access(tensor, tokens) for tensor in (self.inputs[1], slots, hidden)),
            accumulators=(weight,),
            is_gradient=True,
            run_merged=run_merged,
            choose_part=choose_part,
        )

    def _find_span_stop(self, shard: Shard) -> int:
        """Return a budget row by which all spans that start in `shard` have ended."""
        stop = shard.tokens.stop
        if (sample_tokens := self._settings.sample_tokens) is None:
            return min(stop + self._span_tokens, shard.batch_tokens)
        position = stop % sample_tokens
        return stop + min(-position % self._span_tokens, sample_tokens - position)

    def _list_spans(
        self, shard: Shard, context: PassContext, reads: Sequence[Matrix]
    ) -> "list[Span]":
        from soapstone.kernels.experts.slots import ExpertShard
        from soapstone.kernels.experts.spans import Span

        routes, slots, hidden = reads
        experts = range(shard.features[0].start, shard.features[0].stop)
        rows = context.batch.get_rows(shard.tokens)
        positions = context.batch.positions[rows.start : rows.start + len(routes)]
        starts = np.flatnonzero(positions % self._span_tokens == 0).tolist()
        spans = (slice(*bounds) for bounds in pairwise([*starts, len(routes)]))
        keys = context.batch.row_keys[rows.start :]
        return [
            Span(ExpertShard(routes[span], experts), slots[span], hidden[span], keys[span])
            for span in spans
            if rows.start + span.start < rows.stop
        ]


@functools.lru_cache(maxsize=1024)
def _encode_paths(experts: Subtree) -> Indices:
    """Return the branches that lead to each leaf, as bits from the highest down."""
    paths = (leaf.path for leaf in experts.leaves)
    return np.array([sum(b << 61 - i for i, b in enumerate(path)) for path in paths], np.int64)
