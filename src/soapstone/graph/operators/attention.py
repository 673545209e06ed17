"""Causal self-attention within each sample, or each document, of a micro-batch."""

from typing import TYPE_CHECKING

import numpy as np

from soapstone.graph.batch import PassContext
from soapstone.graph.dimension import Subtree, TreePath, build_head_dimension
from soapstone.graph.encoding import BFLOAT16, OPERAND_ENCODINGS
from soapstone.graph.operator import Access, Cost, Matrix, Operator, Pass, Shard, build_access
from soapstone.graph.tensor import Region, Tensor
from soapstone.graph.totals import Total
from soapstone.spec.mode import Mode
from soapstone.spec.plan import Phase
from soapstone.spec.precision import Precision

if TYPE_CHECKING:
    from soapstone.kernels.attention.causal import AttentionProblem

_LOG2_E = 1.4426950408889634

_TILE_PADDING_KEYS = 32
"""The mean number of masked keys per query that a tile on the edge of the mask still computes."""


class Attention(Operator):
    """Compute softmax(`scale` * query * key^T) * value for each query head.

    The one dimension is the query head dimension. With `sliding_window`, a token attends to that
    many keys, its own included. `mean_sample_tokens` affects only the declared costs. The tile
    products have `precision`, except that int8 keeps the scores and the forward pass in bfloat16.

    With `max_score`, the one total counts the pairs of a token and a head whose softmax has a
    logarithmic denominator of a larger magnitude. That is close to the pair's largest score.
    `is_compensated` selects the int8 arithmetic of `kernels/attention/compensation.py`.
    """

    output: Tensor
    allows_row_slices = True

    def __init__(
        self,
        name: str,
        query: Tensor,
        key: Tensor,
        value: Tensor,
        *,
        head_size: int,
        sliding_window: int | None,
        dropout: float,
        scale: float,
        mean_sample_tokens: float,
        precision: Precision,
        max_score: float | None = None,
        is_compensated: bool = False,
    ) -> None:
        self.name = name
        self.inputs = (query, key, value)
        self.dimensions = (query.features,)
        self.output = Tensor(name, query.features, encoding=value.encoding)
        # Keys are scaled before they are rounded.
        operands = (query, value, self.output.gradient)
        self.read_encodings = dict.fromkeys(operands, OPERAND_ENCODINGS[precision])
        self._head_size = head_size
        self._sliding_window = sliding_window
        self._precision = precision
        self._dropout = dropout
        self.scale = scale
        self.max_score = max_score
        self.totals = () if max_score is None else (Total(f"{name}.large_scores"),)
        self._mean_sample_tokens = mean_sample_tokens
        kv_head_count = key.features.size // head_size
        self._group_size = query.features.size // kv_head_count
        head_counts = kv_head_count, self._group_size // head_size
        heads = build_head_dimension(f"{name}.heads", *head_counts, 1)
        self._log_sums = Tensor(f"{name}.log_sum_exp", heads)
        self._deltas = Tensor(f"{name}.delta", heads)
        words = build_head_dimension(f"{name}.residual_words", *head_counts, -(-head_size // 4))
        self._residuals = [Tensor(f"{name}.residuals", words)] if is_compensated else []
        # The backward pass's work arrays, for each head's term in the key and value gradients.
        labels = ["key", "value"] if self._group_size > head_size else []
        if query.encoding is BFLOAT16:  # A query's gradient is rounded only when it is complete.
            labels.append("query")
        self._terms = [Tensor(f"{name}.{label}_terms", query.features) for label in labels]

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the forward pass, the row sums of output * gradient, and the backward pass."""
        return [
            self._build_forward_pass(shard),
            self._build_delta_pass(shard),
            self._build_backward_pass(shard),
        ]

    def _build_forward_pass(self, shard: Shard) -> Pass:
        (query, key, value) = self.inputs
        (heads,) = shard.features
        tokens = shard.tokens

        def run(context: PassContext, *arrays: Matrix) -> None:
            from soapstone.kernels.attention.causal import compute_attention

            compute_attention(self._build_problem(context, shard), *arrays)

        return Pass(
            Phase.FORWARD,
            run,
            Cost(
                "attention",
                2 * self._get_product_flops(shard)[0],
                16.0 * len(tokens) * heads.size,
                self._precision == Precision.INT8,
            ),
            reads=(
                build_access(query, tokens, heads),
                self._build_group_access(key, range(tokens.stop), heads),
                self._build_group_access(value, range(tokens.stop), heads),
            ),
            writes=(
                build_access(self.output, tokens, heads),
                self._build_statistic_access(self._log_sums, tokens, heads),
                *(self._build_statistic_access(item, tokens, heads) for item in self._residuals),
            ),
            supports_bfloat16=True,
        )

    def _build_delta_pass(self, shard: Shard) -> Pass:
        (heads,) = shard.features
        tokens = shard.tokens

        def run(_: PassContext, output: Matrix, gradient: Matrix, *arrays: Matrix) -> None:
            from soapstone.kernels.attention.causal import compute_deltas

            *residuals, deltas = arrays
            compute_deltas(output, gradient, deltas, *residuals, precision=self._precision)

        element_count = len(tokens) * heads.size
        return Pass(
            Phase.INPUT_GRADIENT,
            run,
            Cost("rowwise", 2.0 * element_count, 8.0 * element_count),
            reads=(
                build_access(self.output, tokens, heads),
                build_access(self.output.gradient, tokens, heads),
                *(self._build_statistic_access(item, tokens, heads) for item in self._residuals),
            ),
            writes=(self._build_statistic_access(self._deltas, tokens, heads),),
            is_gradient=True,
            supports_bfloat16=True,
        )

    def _build_backward_pass(self, shard: Shard) -> Pass:
        (query, key, value) = self.inputs
        (heads,) = shard.features
        tokens = shard.tokens
        earlier = range(tokens.stop)
        later = range(tokens.start, shard.batch_tokens)
        path = self._get_path_in_group(heads)

        def run(context: PassContext, *arrays: Matrix) -> None:
            from soapstone.kernels.attention.causal import compute_attention_gradients

            problem = self._build_problem(context, shard)
            head_count = min(heads.size, self._group_size) // self._head_size
            group = next(part for part in heads.walk() if part.size == head_count * self._head_size)
            compute_attention_gradients(problem, group.merge_counts, *arrays)
            self._count_large_scores(context, arrays[4][: len(problem.rows)])

        # A query and a key in different shards cost 3 products on one shard and 4 on the other.
        is_cut = len(tokens) < shard.batch_tokens
        cut_fraction = max(0.0, 1 - len(tokens) / self._mean_sample_tokens) if is_cut else 0.0
        query_flops, key_flops = self._get_product_flops(shard)
        flops = 3 * query_flops + 4 * key_flops - (1 - cut_fraction) * (query_flops + key_flops)
        return Pass(
            Phase.INPUT_GRADIENT,
            run,
            Cost(
                "attention",
                flops,
                28.0 * len(tokens) * heads.size,
                self._precision == Precision.INT8,
            ),
            reads=(
                build_access(query, later, heads),
                self._build_group_access(key, earlier, heads),
                self._build_group_access(value, earlier, heads),
                build_access(self.output.gradient, later, heads),
                self._build_statistic_access(self._log_sums, later, heads),
                self._build_statistic_access(self._deltas, later, heads),
            ),
            writes=(
                build_access(query.gradient, tokens, heads),
                self._build_group_access(key.gradient, tokens, heads)._replace(path=path),
                self._build_group_access(value.gradient, tokens, heads)._replace(path=path),
                *(build_access(terms, tokens, heads) for terms in self._terms),
            ),
            is_gradient=True,
            supports_bfloat16=True,
        )

    def _count_large_scores(self, context: PassContext, log_sums: Matrix) -> None:
        """Add to the total. A backward pass does that, because a forward pass can run twice."""
        from soapstone.kernels.threadpool.pool import submit_launch

        if self.max_score is None:
            return
        limit = np.float32(self.max_score * _LOG2_E)

        def add_count() -> int:
            context.add_total(self.totals[0], [int(np.count_nonzero(np.abs(log_sums) > limit))])
            return 0

        submit_launch(add_count)

    def _build_problem(self, context: PassContext, shard: Shard) -> "AttentionProblem":
        from soapstone.kernels.attention.causal import AttentionProblem
        from soapstone.kernels.attention.dropout import NO_DROPOUT, build_dropout
        from soapstone.kernels.random import derive_stream_key

        batch = context.batch
        rows = context.batch.get_rows(shard.tokens)
        dropout = NO_DROPOUT
        if context.mode is Mode.TRAINING and self._dropout:
            identities = (batch.epochs, batch.sample_indices, batch.positions)
            key = derive_stream_key(context.seed, self.name)
            first_head = shard.features[0].start // self._head_size
            later = (values[rows.start :] for values in identities)
            dropout = build_dropout(self._dropout, key, first_head, *later)
        settings = (self._head_size, self.scale, self._sliding_window, dropout, self._precision)
        own_rows = range(rows.start, rows.stop)
        is_compensated = bool(self._residuals)
        return AttentionProblem(batch.document_boundaries, own_rows, *settings, is_compensated)

    def _build_group_access(self, tensor: Tensor, tokens: range, heads: Subtree) -> Access:
        """Return the access to the key-value groups that the query features `heads` use."""
        first = heads.start // self._group_size
        stop = -(-heads.stop // self._group_size)
        size = self._head_size
        return Access(tensor, Region(tokens.start, tokens.stop, first * size, stop * size))

    def _build_statistic_access(self, tensor: Tensor, tokens: range, heads: Subtree) -> Access:
        """Return the access to a tensor with equally many columns for each query head."""
        size = self._head_size
        width = tensor.features.size * size // self.output.features.size
        columns = heads.start // size * width, heads.stop // size * width
        return Access(tensor, Region(tokens.start, tokens.stop, *columns))

    def _get_path_in_group(self, heads: Subtree) -> TreePath:
        """Return the path from a group's subtree to `heads`, which is () for whole groups."""
        subtree = self.dimensions[0].root
        path = heads.path
        while path and subtree.children and subtree.size > self._group_size:
            subtree = subtree.children[path[0]]
            path = path[1:]
        return path

    def _get_product_flops(self, shard: Shard) -> tuple[float, float]:
        """Return the FLOPs of one tile product over the shard's queries, and over its keys.

        Samples have the mean length. Late queries and early keys of a sample have more pairs.
        """
        length = self._mean_sample_tokens
        window = min(self._sliding_window or length, length)

        def count_pairs(query_count: float) -> float:
            sample_count, offset = divmod(query_count, length)
            ramp = min(offset, window)
            return sample_count * window * (length - window / 2) + ramp * (offset - ramp / 2)

        start = shard.tokens.start
        stop = shard.tokens.stop
        total = shard.batch_tokens
        padding = _TILE_PADDING_KEYS * len(shard.tokens)
        query_pairs = count_pairs(stop) - count_pairs(start) + padding
        key_pairs = count_pairs(total - start) - count_pairs(total - stop) + padding
        return 2 * shard.features[0].size * query_pairs, 2 * shard.features[0].size * key_pairs
