"""The choice of each token's experts, and the loss that balances their loads."""

from typing import NamedTuple

import numpy as np

from soapstone.graph.batch import PassContext
from soapstone.graph.dimension import Dimension
from soapstone.graph.encoding import Encoding
from soapstone.graph.operator import Cost, Matrix, Operator, Pass, Shard, build_access
from soapstone.graph.operators.rowwise import build_rowwise_pass
from soapstone.graph.tensor import Tensor
from soapstone.spec.plan import Phase

_LOAD_TYPE = np.dtype("<u4")
_FLOPS_PER_LOGIT = 200.0


class Routing(Operator):
    """Choose the experts with the largest `logits`. Plans cut only the tokens.

    A row of the output, which has the features `routes`, holds the chosen indices in increasing
    order, and then their probabilities. With `is_normalized`, those are divided by their sum.
    `routing_index` numbers the graph's routings, which have equal numbers of experts.
    """

    output: Tensor
    narrow_encoding = Encoding.FLOAT32
    narrow_gradient_encoding = Encoding.FLOAT32

    def __init__(
        self, name: str, logits: Tensor, routes: Dimension, is_normalized: bool, routing_index: int
    ) -> None:
        self.name = name
        self.inputs = (logits,)
        self.output = Tensor(name, routes)
        self._is_normalized = is_normalized
        self._load_bits = 8 * _LOAD_TYPE.itemsize * logits.features.size
        self._first_load_bit = routing_index * self._load_bits

    def decode_loads(self, load_digits: int) -> list[int]:
        """Return each expert's tokens, given a sum of `PassResults.expert_load_digits`."""
        digits = load_digits >> self._first_load_bit & (1 << self._load_bits) - 1
        loads = np.frombuffer(digits.to_bytes(self._load_bits // 8, "little"), _LOAD_TYPE)
        return [int(load) for load in loads]

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the choice, and the gradient, which also counts the loads: it runs only once."""
        (source,) = self.inputs
        logits, routes, route_gradient, logit_gradient = (
            build_access(tensor, shard.tokens)
            for tensor in (source, self.output, self.output.gradient, source.gradient)
        )
        logit_count = logits.region.element_count
        cost = Cost("rowwise", _FLOPS_PER_LOGIT * logit_count, 8.0 * logit_count)
        return [
            Pass(Phase.FORWARD, self._run_forward, cost, reads=(logits,), writes=(routes,)),
            Pass(
                Phase.INPUT_GRADIENT,
                self._run_backward,
                cost,
                reads=(route_gradient, routes, logits),
                writes=(logit_gradient,),
                is_gradient=True,
            ),
        ]

    def _run_forward(self, _: PassContext, logits: Matrix, routes: Matrix) -> None:
        from soapstone.kernels.experts.routing import route_tokens

        route_tokens(routes, logits, self._is_normalized)

    def _run_backward(
        self, context: PassContext, gradient: Matrix, routes: Matrix, logits: Matrix, result: Matrix
    ) -> None:
        from soapstone.kernels.experts.routing import differentiate_routes
        from soapstone.kernels.threadpool.pool import submit_launch

        loads = np.zeros(logits.shape[1], np.int64)

        def add_loads() -> int:
            digits = int.from_bytes(loads.astype(_LOAD_TYPE).tobytes(), "little")
            context.expert_load_digits += digits << self._first_load_bit
            return 0

        differentiate_routes(result, loads, gradient, routes, logits, self._is_normalized)
        submit_launch(add_loads)


class BalanceSettings(NamedTuple):
    """The balancing loss of `layer_count` routings, whose gradient has the `coefficient`.

    For one sample it is `expert_count * sum(fraction * probability)` over the experts. Both factors
    are means over the sample's tokens in all layers: of being in the `top_k`, and of the softmax.
    With `is_rounded`, counts and fractions are bfloat16 values.
    """

    top_k: int
    layer_count: int
    coefficient: float
    is_rounded: bool


class Balance(Operator):
    """Count one layer's choices, and differentiate its term of the balancing loss.

    The output is how often each token has chosen each expert so far. In place of its gradient, the
    sample's fractions travel back from `BalanceTotal`. Plans cut only the tokens.
    """

    output: Tensor
    narrow_encoding = Encoding.FLOAT32
    narrow_gradient_encoding = Encoding.FLOAT32

    def __init__(
        self, name: str, logits: Tensor, earlier_counts: Tensor | None, settings: BalanceSettings
    ) -> None:
        self.name = name
        self.inputs = (logits,) if earlier_counts is None else (logits, earlier_counts)
        self.output = Tensor(name, logits.features)
        self._settings = settings
        if settings.is_rounded:
            self.rounded_values = (*self.inputs[1:], self.output.gradient)

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the count, the logits' gradient, and the fractions' way to the earlier layer."""
        logits, *earlier = self.inputs
        passes = [
            build_rowwise_pass(
                phase,
                run,
                shard.tokens,
                logits.features.root,
                reads=reads,
                writes=[write],
                flops_per_element=_FLOPS_PER_LOGIT,
            )
            for phase, run, reads, write in (
                (Phase.FORWARD, self._run_forward, self.inputs, self.output),
                (
                    Phase.INPUT_GRADIENT,
                    self._run_backward,
                    (self.output.gradient, logits),
                    logits.gradient,
                ),
            )
        ]
        return passes + [
            _build_identity(Phase.INPUT_GRADIENT, shard, self.output.gradient, counts.gradient)
            for counts in earlier
        ]

    def _run_forward(self, _: PassContext, *arrays: Matrix) -> None:
        from soapstone.kernels.experts.routing import count_choices

        logits, *earlier, counts = arrays
        count_choices(counts, logits, earlier[0] if earlier else None, self._settings.top_k)

    def _run_backward(self, context: PassContext, *arrays: Matrix) -> None:
        from soapstone.kernels.experts.routing import differentiate_balance
        from soapstone.kernels.threadpool.pool import submit_launch

        fractions, logits, gradient = arrays
        loss_sum = np.zeros(1, np.int64)

        def add_loss() -> int:
            context.balancing_loss_sum += int(loss_sum[0])
            return 0

        loss_factor = logits.shape[1] / self._settings.layer_count
        # This loss is a mean over all tokens, but gradients are divided by the unmasked targets.
        scale = self._settings.coefficient * context.gradient_scale * context.target_fraction
        differentiate_balance(gradient, loss_sum, fractions, logits, loss_factor, scale)
        submit_launch(add_loss)


class BalanceTotal(Operator):
    """Turn the last `Balance`'s `counts` into each sample's fractions. The output is `stream`."""

    output: Tensor
    narrow_encoding = Encoding.MIXED

    def __init__(
        self, name: str, stream: Tensor, counts: Tensor, settings: BalanceSettings
    ) -> None:
        self.name = name
        self.inputs = (stream, counts)
        self.output = Tensor(name, stream.features)
        self._settings = settings
        self.rounded_values = (counts,) if settings.is_rounded else ()

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the stream's copies, and the means, for which any shard reads all tokens."""
        stream, counts = self.inputs

        def run(context: PassContext, all_counts: Matrix, fractions: Matrix) -> None:
            from soapstone.kernels.experts.routing import average_counts

            average_counts(
                fractions,
                context.batch.get_row(shard.tokens.start),
                all_counts,
                context.batch.sample_boundaries,
                self._settings.layer_count,
                self._settings.is_rounded,
            )

        element_count = len(shard.tokens) * counts.features.size
        return [
            _build_identity(Phase.FORWARD, shard, stream, self.output),
            _build_identity(Phase.INPUT_GRADIENT, shard, self.output.gradient, stream.gradient),
            Pass(
                Phase.INPUT_GRADIENT,
                run,
                Cost("rowwise", 2.0 * element_count, 8.0 * element_count),
                reads=(build_access(counts, range(shard.batch_tokens)),),
                writes=(build_access(counts.gradient, shard.tokens),),
                is_gradient=True,
            ),
        ]


def _build_identity(phase: Phase, shard: Shard, source: Tensor, target: Tensor) -> Pass:
    return Pass(
        phase,
        _copy,
        Cost("rowwise", 0.0, 0.0),
        reads=(build_access(source, shard.tokens),),
        writes=(build_access(target, shard.tokens),),
        is_gradient=phase != Phase.FORWARD,
        is_identity=True,
    )


def _copy(_: PassContext, source: Matrix, target: Matrix) -> None:
    from soapstone.kernels.rowwise.elementwise import copy_matrix

    copy_matrix(source, target)
