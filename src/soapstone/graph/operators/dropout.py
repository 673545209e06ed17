"""Dropout with a mask that depends only on the identity of each element."""

from soapstone.graph.batch import PassContext
from soapstone.graph.operator import Matrix, Operator, Pass, Shard
from soapstone.graph.operators.rowwise import list_diagonal_passes
from soapstone.graph.tensor import Tensor
from soapstone.spec.mode import Mode


class Dropout(Operator):
    """Zero each element with `probability` and scale the others, in training only.

    The mask is keyed by seed, `name`, epoch, sample, position and feature. The dimensions are
    (features,).
    """

    output: Tensor
    allows_row_slices = True

    def __init__(self, name: str, source: Tensor, probability: float) -> None:
        if not 0.0 <= probability < 1.0:
            raise ValueError(f"probability={probability} of {name} is not in [0, 1)")
        self.name = name
        self.inputs = (source,)
        self.dimensions = (source.features,)
        self.output = Tensor(name, source.features, encoding=source.encoding)
        self._probability = probability

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the same masking of the input and of the output's gradient."""
        (source,) = self.inputs
        (features,) = shard.features
        tokens = shard.tokens

        def run(context: PassContext, values: Matrix, output: Matrix) -> None:
            from soapstone.kernels.random import derive_stream_key
            from soapstone.kernels.rowwise.dropout import apply_dropout
            from soapstone.kernels.rowwise.elementwise import copy_matrix

            if context.mode is Mode.VALIDATION:
                copy_matrix(values, output)
                return
            batch = context.batch
            rows = context.batch.get_rows(tokens)
            identities = (batch.epochs[rows], batch.sample_indices[rows], batch.positions[rows])
            key = derive_stream_key(context.seed, self.name)
            apply_dropout(output, values, self._probability, key, identities, features.start)

        return list_diagonal_passes(run, shard, source, self.output, flops_per_element=20.0)
