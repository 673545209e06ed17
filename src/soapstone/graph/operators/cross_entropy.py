"""The language-model head and its loss, computed for one tile of tokens at a time."""

from dataclasses import replace

from soapstone.graph.batch import Indices, PassContext
from soapstone.graph.dimension import build_uncut_dimension
from soapstone.graph.encoding import OPERAND_ENCODINGS
from soapstone.graph.operator import Cost, Matrix, Operator, Pass, Preparation, Shard, build_access
from soapstone.graph.operators.int8_linear import Int8Logits
from soapstone.graph.operators.linear import Linear
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.graph.totals import LOSS, TOKENS
from soapstone.kernels.constants import OVERFLOW_MASK
from soapstone.spec.mode import Mode
from soapstone.spec.plan import Phase
from soapstone.spec.precision import Precision

_MIN_TILE_TOKENS = 1024
"""Each tile packs the weights again. journal/tiled-loss.md compares sizes."""


class LinearCrossEntropy(Operator):
    """Project `source` to logits through `weight`, and add their cross-entropy to the loss.

    The one dimension is the vocabulary, which is `weight.rows`. The gradients of the summed loss
    are computed in the forward phase, so only one tile of logits exists at a time. If a micro-batch
    is one tile, the weight's gradient keeps its own phase, so that a pipeline can defer it.

    The gradients include those of `z_loss` * log(sum of exp(logit)) ** 2 for each token, which the
    reported loss omits. A masked target adds nothing to the loss or to any gradient.
    """

    totals = (LOSS, TOKENS)

    def __init__(
        self,
        name: str,
        source: Tensor,
        weight: Parameter,
        *,
        token_block: int,
        precision: Precision,
        z_loss: float = 0.0,
    ) -> None:
        self.name = name
        self.inputs = (source,)
        self.output = None
        self.parameters = (weight,)
        self.dimensions = (weight.rows,)
        self.tile_tokens = -(-_MIN_TILE_TOKENS // token_block) * token_block
        self._projection = (
            Int8Logits(f"{name}.logits", source, weight)
            if weight.is_quantized
            else Linear(f"{name}.logits", source, weight, precision)
        )
        self.read_encodings = dict.fromkeys((source, weight), OPERAND_ENCODINGS[precision])
        self._z_loss = z_loss
        self._logits = self._projection.output
        self._maxima = Tensor(f"{name}.maximum", build_uncut_dimension("maximum", 1), "max")
        # Column 0 is the sum of exp(logit - maximum), and column 1 is the target's logit.
        self._sums = Tensor(f"{name}.sums", build_uncut_dimension("softmax_sums", 2))

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the logits, the softmax passes, and the two gradient products."""
        products = self._projection.list_passes(self._get_projection_shard(shard))
        logits, source_gradient, weight_gradient = products
        is_tiled = shard.batch_tokens > (self.tile_tokens or 0)
        weight_phase = Phase.FORWARD if is_tiled else Phase.WEIGHT_GRADIENT
        return [
            logits,
            *self._list_softmax_passes(shard),
            self._move_product(source_gradient, Phase.FORWARD),
            self._move_product(weight_gradient, weight_phase),
        ]

    def list_preparations(self, shard: Shard) -> list[Preparation]:
        return self._projection.list_preparations(self._get_projection_shard(shard))

    def get_workspace_bytes(self, shard: Shard, row_count: int) -> int:
        return self._projection.get_workspace_bytes(self._get_projection_shard(shard), row_count)

    def _get_projection_shard(self, shard: Shard) -> Shard:
        return shard._replace(features=(*shard.features, self.inputs[0].features.root))

    def _move_product(self, product: Pass, phase: Phase) -> Pass:
        """Return a gradient product that reads the logit gradient from the logits' own buffer."""
        reads = tuple(
            read._replace(tensor=self._logits) if read.tensor is self._logits.gradient else read
            for read in product.reads
        )
        return replace(product, phase=phase, reads=reads)

    def _list_softmax_passes(self, shard: Shard) -> list[Pass]:
        (vocabulary,) = shard.features
        tokens = shard.tokens
        tree = vocabulary.boundaries, vocabulary.merge_counts

        def get_targets(context: PassContext) -> Indices:
            return context.batch.targets[context.batch.get_rows(tokens)] - vocabulary.start

        def get_mask(context: PassContext) -> Indices:
            return context.batch.loss_mask[context.batch.get_rows(tokens)]

        def run_maxima(_: PassContext, logits: Matrix, maxima: Matrix) -> None:
            from soapstone.kernels.rowwise.cross_entropy import compute_row_maxima

            compute_row_maxima(maxima, logits)

        def run_sums(context: PassContext, logits: Matrix, maxima: Matrix, sums: Matrix) -> None:
            from soapstone.kernels.rowwise.cross_entropy import sum_exponentials

            sum_exponentials(sums, logits, maxima, get_targets(context), *tree)

        def run_loss(context: PassContext, maxima: Matrix, sums: Matrix) -> None:
            from soapstone.kernels.rowwise.cross_entropy import sum_losses
            from soapstone.kernels.threadpool.pool import submit_launch

            def add_loss() -> int:
                mask = get_mask(context)
                context.add_total(TOKENS, (len(mask), mask.sum()))
                blocks = context.batch.get_block_boundaries(tokens)
                loss_sum = sum_losses(maxima, sums, mask, blocks)
                if loss_sum is None:
                    context.has_non_finite_loss = True
                    return OVERFLOW_MASK
                context.add_total(LOSS, (loss_sum,))
                return 0

            if vocabulary.start == 0:
                context.headroom_mask |= submit_launch(add_loss)

        def run_gradient(
            context: PassContext, logits: Matrix, maxima: Matrix, sums: Matrix
        ) -> None:
            from soapstone.kernels.rowwise.cross_entropy import convert_logits_to_gradient

            targets = get_targets(context)
            convert_logits_to_gradient(
                logits,
                maxima,
                sums,
                targets,
                get_mask(context),
                context.gradient_scale,
                self._z_loss,
            )

        def run_fused(context: PassContext, logits: Matrix, maxima: Matrix, sums: Matrix) -> None:
            from soapstone.kernels.rowwise.cross_entropy import compute_softmax

            targets = get_targets(context)
            compute_softmax(
                maxima,
                sums,
                logits,
                targets,
                get_mask(context),
                *tree,
                convert=context.mode is Mode.TRAINING,
                scale=context.gradient_scale,
                z_loss=self._z_loss,
            )

        def build_cost(flops_per_logit: float, bytes_per_logit: float) -> Cost:
            logit_count = len(tokens) * vocabulary.size
            return Cost("rowwise", flops_per_logit * logit_count, bytes_per_logit * logit_count)

        logits = build_access(self._logits, tokens, vocabulary)
        maxima = build_access(self._maxima, tokens)
        sums = build_access(self._sums, tokens)
        partial_maxima, partial_sums = (a._replace(path=vocabulary.path) for a in (maxima, sums))
        loss_cost = Cost("rowwise", 40.0 * len(tokens), 12.0 * len(tokens))
        forward = Phase.FORWARD
        loss = Pass(forward, run_loss, loss_cost, (maxima, sums))
        if not vocabulary.path:  # Nothing is exchanged, so the logits need only be read once.
            fused = Pass(forward, run_fused, build_cost(40, 8), (logits,), writes=(maxima, sums))
            return [replace(fused, modifies_first_read=True), loss]
        return [
            Pass(forward, run_maxima, build_cost(1, 4), (logits,), writes=(partial_maxima,)),
            Pass(forward, run_sums, build_cost(20, 4), (logits, maxima), writes=(partial_sums,)),
            loss,
            Pass(
                forward,
                run_gradient,
                build_cost(20, 8),
                (logits, maxima, sums),
                is_gradient=True,
                modifies_first_read=True,
            ),
        ]
