"""Normalization of each attention head by itself."""

from dataclasses import replace

import numpy as np

from soapstone.graph.batch import PassContext
from soapstone.graph.operator import Accumulator, Matrix, Operator, ParameterShard, Pass, Shard
from soapstone.graph.operators.rowwise import build_rowwise_pass, split_gradient_pass
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.spec.plan import Phase


class HeadRmsNorm(Operator):
    """Apply RMSNorm to each head of `source`. All heads share `weight`, which has a head's size.

    The one dimension is the source's head dimension. With `has_unit_offset`, the factor is
    1 + `weight`.
    """

    output: Tensor
    allows_row_slices = True

    def __init__(
        self,
        name: str,
        source: Tensor,
        weight: Parameter,
        epsilon: float,
        *,
        has_unit_offset: bool = False,
    ) -> None:
        heads = source.features
        if any(leaf.size != weight.region.element_count for leaf in heads.root.leaves):
            raise ValueError(f"{weight.name} is not a vector over one head of {source.name}")
        self.name = name
        self.inputs = (source,)
        self.parameters = (weight,)
        self.dimensions = (heads,)
        self.output = Tensor(name, heads, encoding=source.encoding)
        self.term_count = heads.max_degree
        self._epsilon = epsilon
        self._has_unit_offset = has_unit_offset

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the norm, and one pass for both gradients that recomputes each head's scale."""
        (source,) = self.inputs
        (heads,) = shard.features
        weights = tuple(ParameterShard(weight, weight.region) for weight in self.parameters)

        def run_backward(
            context: PassContext,
            gradient: Matrix,
            values: Matrix,
            weight: Matrix,
            source_gradient: Matrix,
            sums: Accumulator | None = None,
        ) -> None:
            from soapstone.kernels.rowwise.head_norm import compute_head_norm_gradients

            blocks = context.batch.get_block_boundaries(shard.tokens)
            context.headroom_mask |= compute_head_norm_gradients(
                source_gradient,
                sums,
                gradient,
                values,
                weight,
                self._epsilon,
                np.array([0, len(gradient)]) if sums is None else blocks,
                context.block_limit / self.term_count,
                has_unit_offset=self._has_unit_offset,
            )

        forward = build_rowwise_pass(
            Phase.FORWARD,
            self._run_forward,
            shard.tokens,
            heads,
            reads=[source],
            writes=[self.output],
            flops_per_element=6.0,
            allows_in_place=True,
            supports_bfloat16=True,
        )
        backward = build_rowwise_pass(
            Phase.INPUT_GRADIENT,
            run_backward,
            shard.tokens,
            heads,
            reads=[self.output.gradient, source],
            writes=[source.gradient],
            flops_per_element=16.0,
            allows_in_place=True,
            supports_bfloat16=True,
        )
        term_count = len(heads.leaves)
        backward = replace(backward, weights=weights, accumulators=weights, term_count=term_count)
        return [replace(forward, weights=weights), *split_gradient_pass(backward, shard)]

    def _run_forward(self, _: PassContext, values: Matrix, weight: Matrix, output: Matrix) -> None:
        from soapstone.kernels.rowwise.head_norm import normalize_heads

        normalize_heads(
            output, values, weight, self._epsilon, has_unit_offset=self._has_unit_offset
        )
