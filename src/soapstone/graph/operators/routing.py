"""The router of a mixture of experts, and the loss that balances the experts' loads.

The balancing loss of a sample is that of Transformers, which pools all sparse layers: the number of
experts, times the sum over experts of selections per decision and mean probability. So each layer
adds its selections to counts that travel forward. The gradient of the counts stands for that of
the probabilities, which is equal in all layers, and returns on the same path.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace

from soapstone.graph.batch import Indices, PassContext
from soapstone.graph.operator import Cost, Matrix, Operator, Pass, Shard, build_access
from soapstone.graph.operators.linear import Linear
from soapstone.graph.operators.rowwise import build_rowwise_pass
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.graph.totals import Total
from soapstone.kernels.constants import FIXED_POINT_BITS
from soapstone.spec.plan import Phase
from soapstone.spec.precision import Precision

_SELECTION_FLOPS = 60.0
"""The FLOPs that take as long as the selection does for one logit."""


def _compute_mean_loss(sums: Sequence[int], target_tokens: int) -> float:
    return math.ldexp(sums[0] / target_tokens, -FIXED_POINT_BITS)


def _compute_peak_load(token_counts: Sequence[int], _: int) -> float:
    """Return the tokens of the busiest expert over the mean, to three decimals."""
    return round(max(token_counts) * len(token_counts) / sum(token_counts), 3)


BALANCING_LOSS = Total("balancing_loss", summarize=_compute_mean_loss)
"""The sum of each sample's balancing loss times its number of targets, in fixed point."""


class ExpertRouter(Linear):
    """Project `source` to one logit for each expert, in float32 whatever the job's precision."""

    def __init__(self, name: str, source: Tensor, weight: Parameter) -> None:
        super().__init__(name, source, weight, Precision.FLOAT32)


class ExpertGates(Operator):
    """Select `top_k` experts for each token. The output has their probabilities, and otherwise 0.

    With `renormalize`, those sum to 1. It has no dimensions, and logs the experts' load.
    """

    output: Tensor
    allows_row_slices = True

    def __init__(self, name: str, logits: Tensor, top_k: int, renormalize: bool) -> None:
        self.name = name
        self.inputs = (logits,)
        self.output = Tensor(name, logits.features)
        self.totals = (Total("expert_load", logits.features.size, _compute_peak_load),)
        self._top_k = top_k
        self._renormalize = renormalize

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the selection, and its gradient, which repeats it."""
        (logits,) = self.inputs
        gradient_reads = [self.output.gradient, logits]
        return [
            _build_selection_pass(Phase.FORWARD, self._run_forward, shard, [logits], self.output),
            _build_selection_pass(
                Phase.INPUT_GRADIENT, self._run_backward, shard, gradient_reads, logits.gradient
            ),
        ]

    def _run_forward(self, _: PassContext, logits: Matrix, gates: Matrix) -> None:
        from soapstone.kernels.experts.routing import compute_gates

        compute_gates(gates, logits, self._top_k, self._renormalize)

    def _run_backward(
        self, context: PassContext, gradient: Matrix, logits: Matrix, result: Matrix
    ) -> None:
        from soapstone.kernels.experts.routing import compute_logit_gradient

        loads = compute_logit_gradient(result, gradient, logits, self._top_k, self._renormalize)
        _add_column_sums(context, self.totals[0], loads)


class SelectionCounts(Operator):
    """Add each token's selections from `logits` to the `earlier_counts` of other layers, if any.

    The gradient of `logits` is that of `coefficient` times the balancing loss. It has no
    dimensions, and does not run in validation.
    """

    output: Tensor
    allows_row_slices = True
    totals = (BALANCING_LOSS,)

    def __init__(
        self,
        name: str,
        logits: Tensor,
        earlier_counts: Tensor | None,
        top_k: int,
        coefficient: float,
    ) -> None:
        self.name = name
        self.inputs = (logits, earlier_counts) if earlier_counts else (logits,)
        self.output = Tensor(name, logits.features)
        self._top_k = top_k
        self._coefficient = coefficient

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the count, the gradient of the logits, and the copy of the output's gradient."""
        logits, *earlier_counts = self.inputs
        penalties = self.output.gradient
        backward = Phase.INPUT_GRADIENT
        count = _build_selection_pass(Phase.FORWARD, self._count, shard, self.inputs, self.output)
        passes = [
            replace(count, is_gradient=True),
            _build_selection_pass(
                backward, self._differentiate, shard, [penalties, logits], logits.gradient
            ),
        ]
        for counts in earlier_counts:
            copy = _build_selection_pass(backward, _copy, shard, [penalties], counts.gradient)
            passes.append(replace(copy, cost=Cost("rowwise", 0.0, 0.0), is_identity=True))
        return passes

    def _count(self, _: PassContext, logits: Matrix, *arrays: Matrix) -> None:
        from soapstone.kernels.experts.routing import count_selections

        count_selections(arrays[-1], logits, arrays[0] if len(arrays) > 1 else None, self._top_k)

    def _differentiate(
        self, context: PassContext, penalties: Matrix, logits: Matrix, result: Matrix
    ) -> None:
        from soapstone.kernels.experts.routing import compute_balancing_gradient

        factor = self._coefficient * context.gradient_scale
        losses = compute_balancing_gradient(result, penalties, logits, factor)
        _add_column_sums(context, BALANCING_LOSS, losses.reshape(-1, 1))


class BalancingLoss(Operator):
    """Sum the `counts` of all `layer_count` sparse layers over each sample, into their gradient.

    It has no dimensions and no output.
    """

    def __init__(self, name: str, counts: Tensor, layer_count: int) -> None:
        self.name = name
        self.inputs = (counts,)
        self.output = None
        self._layer_count = layer_count

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return one pass, which reads all tokens, because a shard may have part of a sample."""
        (counts,) = self.inputs

        def run(context: PassContext, all_counts: Matrix, penalties: Matrix) -> None:
            from soapstone.kernels.experts.routing import compute_penalties

            batch = context.batch
            first_row = batch.get_row(shard.tokens.start)
            samples = batch.sample_boundaries, batch.loss_mask
            compute_penalties(penalties, first_row, all_counts, *samples, self._layer_count)

        element_count = len(shard.tokens) * counts.features.size
        return [
            Pass(
                Phase.FORWARD,
                run,
                Cost("rowwise", 2.0 * element_count, 8.0 * element_count),
                reads=(build_access(counts, range(shard.batch_tokens)),),
                writes=(build_access(counts.gradient, shard.tokens),),
                is_gradient=True,
            )
        ]


def _build_selection_pass(
    phase: Phase, run: Callable[..., None], shard: Shard, reads: Sequence[Tensor], write: Tensor
) -> Pass:
    return build_rowwise_pass(
        phase,
        run,
        shard.tokens,
        write.features.root,
        reads=reads,
        writes=[write],
        flops_per_element=_SELECTION_FLOPS,
    )


def _copy(_: PassContext, source: Matrix, target: Matrix) -> None:
    from soapstone.kernels.rowwise.elementwise import copy_matrix

    copy_matrix(source, target)


def _add_column_sums(context: PassContext, total: Total, terms: Indices) -> None:
    """Add the rows of `terms` to `total`, once the kernel that writes them has ended."""
    from soapstone.kernels.threadpool.pool import submit_launch

    def add_terms() -> int:
        context.add_total(total, terms.sum(axis=0).tolist())
        return 0

    submit_launch(add_terms)
