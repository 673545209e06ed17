"""The look-up of one weight row for each token."""

from typing import Any, Literal

import numpy as np

from soapstone.failpoints import reach_failpoint
from soapstone.graph.batch import Indices, PassContext
from soapstone.graph.encoding import BFLOAT16
from soapstone.graph.operator import (
    Accumulator,
    Cost,
    Matrix,
    Operator,
    ParameterShard,
    Pass,
    Shard,
    build_access,
)
from soapstone.graph.tensor import Parameter, Region, Tensor
from soapstone.spec.plan import Phase


class Embedding(Operator):
    """Look up the row of `weight` that each token's id or position selects.

    The dimensions are (rows of the weight, its columns). A shard's partial value is +0 for tokens
    whose row it does not hold. The row `padding_index` gets no gradient from this operator.
    """

    output: Tensor
    allows_row_slices = True

    def __init__(
        self,
        name: str,
        weight: Parameter,
        *,
        lookup: Literal["inputs", "positions"],
        token_block: int,
        padding_index: int | None = None,
    ) -> None:
        if weight.columns is None:
            raise ValueError(f"{weight.name} is a vector, expected a matrix")
        self.name = name
        self.inputs = ()
        self.parameters = (weight,)
        self.dimensions = (weight.rows, weight.columns)
        self.output = Tensor(name, weight.columns, encoding=weight.encoding)
        self._lookup = lookup
        self._token_block = token_block
        self._padding_index = padding_index

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the look-up, and the accumulation of each token's gradient into its row."""
        (rows, columns) = shard.features
        tokens = shard.tokens
        region = Region(rows.start, rows.stop, columns.start, columns.stop)
        weight = (ParameterShard(self.parameters[0], region),)
        element_count = len(tokens) * columns.size
        row_fraction = rows.size / self.dimensions[0].size

        def get_indices(context: PassContext) -> Indices:
            batch = context.batch
            indices = batch.inputs if self._lookup == "inputs" else batch.document_positions
            return indices[batch.get_rows(tokens)]

        def run_forward(context: PassContext, table: Matrix, output: Matrix) -> None:
            from soapstone.kernels.rowwise.elementwise import scale_matrix
            from soapstone.kernels.rowwise.embedding import gather_rows
            from soapstone.kernels.rowwise.narrowing import round_matrix

            gather_rows(output, table, get_indices(context), rows.start)
            # A norm would cancel a factor of all columns.
            stop = self.dimensions[1].size // 2 - columns.start
            if context.embedding_factor != 1 and stop > 0:
                values = output[:, :stop]
                if values.dtype == np.float32 and self.output.encoding is BFLOAT16:
                    round_matrix(values)  # Other plans have rounded the table or the output.
                scale_matrix(values, values, context.embedding_factor)
            reach_failpoint("embedding.output", context=context, values=output)

        def run_backward(context: PassContext, gradient: Matrix, sums: Accumulator) -> None:
            reach_failpoint("embedding.gradient", context=context, values=gradient)
            is_quantized = self.parameters[0].is_quantized
            accumulate = accumulate_on_grid if is_quantized else accumulate_in_fixed_point
            context.headroom_mask |= accumulate(context, gradient, sums)

        def accumulate_in_fixed_point(context: PassContext, gradient: Matrix, sums: Any) -> int:
            from soapstone.kernels.rowwise.embedding import accumulate_rows

            token_limit = context.block_limit / self._token_block
            return accumulate_rows(
                sums, gradient, get_indices(context), rows.start, token_limit, self._padding_index
            )

        def accumulate_on_grid(context: PassContext, gradient: Matrix, sums: Any) -> int:
            from soapstone.kernels.int8.token_rows import accumulate_token_rows

            indices = get_indices(context)
            table_rows = np.where(indices == self._padding_index, -1, indices - rows.start)
            blocks = context.batch.get_block_boundaries(tokens)
            rounding = context.build_rounding(self.name, weight[0], tokens)
            return accumulate_token_rows(sums, gradient, table_rows, blocks, rounding)

        return [
            Pass(
                Phase.FORWARD,
                run_forward,
                Cost("rowwise", element_count, 4.0 * element_count * (1.0 + row_fraction)),
                weights=weight,
                get_parameter_rows=get_indices,
                writes=(build_access(self.output, tokens, columns)._replace(path=rows.path),),
                supports_bfloat16=True,
            ),
            Pass(
                Phase.INPUT_GRADIENT,
                run_backward,
                Cost("rowwise", element_count, 20.0 * element_count * row_fraction),
                reads=(build_access(self.output.gradient, tokens, columns),),
                accumulators=weight,
                get_parameter_rows=get_indices,
                is_gradient=True,
                supports_bfloat16=True,
            ),
        ]
