"""Appends operators and their parameters to a graph, independently of the model family."""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple, Protocol

from soapstone.graph.dimension import (
    Dimension,
    build_dimension,
    build_expert_dimension,
    build_head_dimension,
    build_uncut_dimension,
)
from soapstone.graph.encoding import BFLOAT16, FLOAT32, Encoding
from soapstone.graph.operator import Operator
from soapstone.graph.operators.activation import Activation, ActivationFunction
from soapstone.graph.operators.add import Add
from soapstone.graph.operators.attention import Attention
from soapstone.graph.operators.bias import Bias
from soapstone.graph.operators.cross_entropy import LinearCrossEntropy
from soapstone.graph.operators.dropout import Dropout
from soapstone.graph.operators.embedding import Embedding
from soapstone.graph.operators.experts import Experts, ExpertWeights
from soapstone.graph.operators.head_norm import HeadRmsNorm
from soapstone.graph.operators.int8_experts import Int8Experts
from soapstone.graph.operators.int8_linear import Int8Linear, Padding
from soapstone.graph.operators.linear import Linear
from soapstone.graph.operators.norm import LayerNorm, RmsNorm
from soapstone.graph.operators.rotary import Rotary, RotarySettings
from soapstone.graph.operators.routing import (
    BalancingLoss,
    ExpertGates,
    ExpertRouter,
    SelectionCounts,
)
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.spec.plan import Phase
from soapstone.spec.precision import Precision

_MAX_SCORES = {Precision.BFLOAT16: 768.0, Precision.INT8: 384.0}
"""Beyond these attention scores, a matrix's gradient can be off by a third or more."""


class BuildOptions(NamedTuple):
    """The job's settings that a graph depends on. They affect no parameter's name or shape."""

    feature_block: int = 1 << 30
    token_block: int = 1
    sequence_length: int = 1
    mean_sample_tokens: float = 1.0
    precision: Precision = Precision.FLOAT32
    z_loss: float = 0.0
    gradient_version: int = 1
    float32_attention_layers: tuple[int, ...] = ()
    has_float32_head: bool = False


class ExpertSettings(NamedTuple):
    """A mixture of `expert_count` gated MLPs of `expert_size` features, `top_k` for each token."""

    expert_count: int
    expert_size: int
    top_k: int
    renormalize: bool
    balancing_coefficient: float


class ModelSizes(Protocol):
    """The sizes that every architecture has."""

    vocabulary_size: int
    hidden_size: int
    intermediate_size: int
    head_count: int
    kv_head_count: int
    head_size: int
    initial_deviation: float
    is_tied: bool


class GraphBuilder:
    """Collects `operators` in execution order. Each `add_` method returns its last output.

    A parameter is named `<operator>.weight` or `<operator>.bias`.
    """

    def __init__(self, sizes: ModelSizes, options: BuildOptions) -> None:
        self._options = options
        self._is_tied = sizes.is_tied
        self._initial_deviation = sizes.initial_deviation
        self.operators: list[Operator] = []
        self.hidden = self.create_dimension("hidden", sizes.hidden_size)
        self.intermediate = self.create_dimension("intermediate", sizes.intermediate_size)
        self._vocabulary = self.create_dimension("vocabulary", sizes.vocabulary_size)
        self._head_features = build_uncut_dimension("head_features", sizes.head_size)
        self._kv_heads = build_head_dimension("groups", sizes.kv_head_count, 1, sizes.head_size)
        self._heads = build_head_dimension(
            "heads", sizes.kv_head_count, sizes.head_count // sizes.kv_head_count, sizes.head_size
        )
        self._expert_dimensions: dict[ExpertSettings, tuple[Dimension, Dimension]] = {}
        self._selection_counts: list[Tensor] = []
        self._attention_count = 0
        self._padding: Padding | None = None

    def create_dimension(self, name: str, size: int) -> Dimension:
        """Return a new dimension with the job's `feature_block`."""
        return build_dimension(name, size, self._options.feature_block)

    def create_matrix(
        self, name: str, rows: Dimension, deviation: float | None = None
    ) -> Parameter:
        """Return the weight of the operator `name`, whose columns are the hidden dimension."""
        deviation = self._initial_deviation if deviation is None else deviation
        is_quantized = self._options.precision == Precision.INT8
        return Parameter(f"{name}.weight", rows, self.hidden, 0.0, deviation, is_quantized)

    def add_operator(self, operator: Operator) -> Tensor:
        """Append any operator that has an output."""
        assert operator.output is not None
        self.operators.append(operator)
        return operator.output

    def add_token_embedding(self, padding_index: int | None) -> Tensor:
        """Append the look-up of token ids, which is the first operator."""
        name = "embedding.tokens"
        if padding_index is not None and self._options.gradient_version >= 3:
            self._padding = Padding(padding_index, 1)
        embedding = Embedding(
            name,
            self._create_head(name)
            if self._is_tied
            else self.create_matrix(name, self._vocabulary),
            lookup="inputs",
            token_block=self._options.token_block,
            padding_index=padding_index,
        )
        return self.add_operator(embedding)

    def add_position_embedding(self, name: str, position_count: int) -> Tensor:
        """Append the look-up of learned positions."""
        weight = self.create_matrix(name, self.create_dimension("positions", position_count))
        return self.add_operator(
            Embedding(name, weight, lookup="positions", token_block=self._options.token_block)
        )

    def add_loss(self, source: Tensor) -> None:
        """Append the head and the loss, which are the last operator."""
        (table,) = self.operators[0].parameters
        loss = LinearCrossEntropy(
            "head",
            source,
            table if self._is_tied else self._create_head("head"),
            token_block=self._options.token_block,
            precision=Precision.FLOAT32
            if self._options.has_float32_head
            else self._options.precision,
            z_loss=self._options.z_loss,
        )
        self.operators.append(loss)

    def _create_head(self, name: str) -> Parameter:
        weight = self.create_matrix(name, self._vocabulary)
        return replace(weight, is_quantized=False) if self._options.has_float32_head else weight

    def add_projection(self, name: str, source: Tensor, rows: Dimension, has_bias: bool) -> Tensor:
        """Project `source` from the hidden dimension to `rows`."""
        return self._add_linear(name, source, self.create_matrix(name, rows), has_bias)

    def add_output_projection(
        self, name: str, source: Tensor, has_bias: bool, deviation: float | None = None
    ) -> Tensor:
        """Project `source` to the hidden dimension."""
        weight = self.create_matrix(name, source.features, deviation)
        return self._add_linear(name, source, weight, has_bias)

    def _add_linear(
        self,
        name: str,
        source: Tensor,
        weight: Parameter,
        has_bias: bool,
        precision: Precision | None = None,
        int8_encoding: Encoding = BFLOAT16,
    ) -> Tensor:
        precision = precision or self._options.precision
        if precision == Precision.INT8:
            linear: Linear = self._create_int8_linear(name, source, weight, int8_encoding)
        else:
            linear = Linear(name, source, replace(weight, is_quantized=False), precision)
        product = self.add_operator(linear)
        if not has_bias:
            return product
        return self.add_operator(Bias(f"{name}_bias", product, _create_bias(name, product)))

    def _create_int8_linear(
        self, name: str, source: Tensor, weight: Parameter, encoding: Encoding
    ) -> Int8Linear:
        """Return a projection whose output has `encoding`.

        The product that sums over the hidden dimension gets prepared weights, because it must also
        transpose them. Leaving out attention's output keeps a layer below 7 bytes a parameter.
        """
        phases = {self.hidden: [Phase.FORWARD], self.intermediate: [Phase.INPUT_GRADIENT]}
        prepared_phases = phases.get(source.features, ())
        return Int8Linear(name, source, weight, encoding, prepared_phases, self._padding)

    def add_ungated_mlp(
        self,
        name: str,
        source: Tensor,
        function: ActivationFunction,
        deviation: float | None = None,
    ) -> Tensor:
        """Append two projections with biases around `function`. `deviation` is the second's."""
        up = self.add_projection(f"{name}.up", source, self.intermediate, has_bias=True)
        result = self.add_operator(Activation(f"{name}.activation", up, function))
        return self.add_output_projection(
            f"{name}.down", result, has_bias=True, deviation=deviation
        )

    def add_experts(
        self, name: str, source: Tensor, settings: ExpertSettings, function: ActivationFunction
    ) -> Tensor:
        """Append a router, its part of the balancing loss, and the experts that it selects."""
        logit_rows, expert_rows = self._get_expert_dimensions(settings)
        router_name = f"{name}.router"
        router_weight = replace(self.create_matrix(router_name, logit_rows), is_quantized=False)
        router = ExpertRouter(router_name, source, router_weight)
        logits = self.add_operator(router)
        if coefficient := settings.balancing_coefficient:
            earlier = self._selection_counts[-1] if self._selection_counts else None
            counts = SelectionCounts(f"{name}.counts", logits, earlier, settings.top_k, coefficient)
            self._selection_counts.append(self.add_operator(counts))
        gates = ExpertGates(f"{name}.gates", logits, settings.top_k, settings.renormalize)
        experts_name = f"{name}.experts"
        # An expert has few rows for each weight, so the bytes of its weights limit its products.
        is_rounded = self._options.precision == Precision.BFLOAT16
        weights = (
            replace(
                self.create_matrix(f"{experts_name}.{part}", expert_rows), is_rounded=is_rounded
            )
            for part in ExpertWeights._fields
        )
        experts = (Int8Experts if self._options.precision == Precision.INT8 else Experts)(
            experts_name,
            source,
            self.add_operator(gates),
            ExpertWeights(*weights),
            top_k=settings.top_k,
            function=function,
            token_block=self._options.token_block,
            precision=self._options.precision,
        )
        if isinstance(experts, Int8Experts):
            experts.padding = self._padding
        return self.add_operator(experts)

    def _get_expert_dimensions(self, settings: ExpertSettings) -> tuple[Dimension, Dimension]:
        """Return the rows of a router and of the experts' matrices, which all layers share."""
        if settings not in self._expert_dimensions:
            sizes = settings.expert_count, settings.expert_size, self._options.feature_block
            rows = build_expert_dimension("experts", *sizes)
            if self._options.precision == Precision.INT8:
                rows = replace(rows, max_whole_size=settings.expert_size)
            logits = self.create_dimension("logits", settings.expert_count)
            self._expert_dimensions[settings] = logits, rows
        return self._expert_dimensions[settings]

    def add_balancing_loss(self) -> None:
        """Append the end of the balancing loss of all `add_experts` so far, if they have one."""
        if counts := self._selection_counts:
            self.operators.append(BalancingLoss("balancing_loss", counts[-1], len(counts)))

    def add_query_key_value(self, block_name: str, source: Tensor, has_bias: bool) -> list[Tensor]:
        """Append the three projections of an attention block, and return each.

        Those of the query and the key have the attention's precision.
        """
        precision = self._get_attention_precision()
        encoding = FLOAT32 if precision == Precision.FLOAT32 else BFLOAT16
        parts = [
            (f"{block_name}.query", self._heads, precision),
            (f"{block_name}.key", self._kv_heads, precision),
            (f"{block_name}.value", self._kv_heads, None),
        ]
        return [
            self._add_linear(name, source, self.create_matrix(name, rows), has_bias, own, encoding)
            for name, rows, own in parts
        ]

    def _get_attention_precision(self) -> Precision:
        """Return the precision of the next attention."""
        is_float32 = self._attention_count in self._options.float32_attention_layers
        return Precision.FLOAT32 if is_float32 else self._options.precision

    def add_attention_core(
        self,
        block_name: str,
        query_key_value: Sequence[Tensor],
        *,
        scale: float,
        dropout: float,
        rotary: RotarySettings | None = None,
        sliding_window: int | None = None,
    ) -> Tensor:
        """Append the rotations of the query and the key, if any, and the attention."""
        query, key, value = query_key_value
        precision = self._get_attention_precision()
        if self._padding and not self._attention_count:
            # From here on, padding stays zero only if it sees nothing else.
            self._padding = self._padding._replace(min_run_length=sliding_window)
        self._attention_count += 1
        attention = Attention(
            f"{block_name}.core",
            self._add_rotary(f"{block_name}.query_rotary", query, rotary),
            self._add_rotary(f"{block_name}.key_rotary", key, rotary),
            value,
            head_size=self._head_features.size,
            sliding_window=sliding_window,
            dropout=dropout,
            scale=scale,
            mean_sample_tokens=self._options.mean_sample_tokens,
            precision=precision,
            max_score=_MAX_SCORES.get(precision) if self._options.gradient_version >= 3 else None,
            is_compensated=precision == Precision.INT8 and self._options.gradient_version >= 3,
        )
        return self.add_operator(attention)

    def _add_rotary(self, name: str, source: Tensor, settings: RotarySettings | None) -> Tensor:
        if settings is None:
            return source
        settings = replace(settings, max_position_count=self._options.sequence_length)
        head_size = self._head_features.size
        return self.add_operator(Rotary(name, source, head_size=head_size, settings=settings))

    def add_rms_norm(
        self,
        name: str,
        source: Tensor,
        epsilon: float,
        padding_index: int | None = None,
        *,
        has_unit_offset: bool = False,
        is_branch: bool = False,
    ) -> Tensor:
        """Append an `RmsNorm`. Plans may cut any dimension of `source` but the hidden one.

        With `is_branch`, `source` is a block's output, which can be zero for a nonzero embedding.
        """
        norm = RmsNorm(
            name,
            source,
            _create_norm_weight(name, source.features, has_unit_offset),
            epsilon,
            padding_index,
            has_unit_offset=has_unit_offset,
            allows_feature_cuts=source.features is not self.hidden,
            keeps_moderate_gradients=is_branch and self._options.gradient_version > 1,
        )
        return self.add_operator(norm)

    def add_head_norm(
        self, name: str, source: Tensor, epsilon: float, *, has_unit_offset: bool = False
    ) -> Tensor:
        """Append a `HeadRmsNorm`."""
        weight = _create_norm_weight(name, self._head_features, has_unit_offset)
        norm = HeadRmsNorm(name, source, weight, epsilon, has_unit_offset=has_unit_offset)
        return self.add_operator(norm)

    def add_layer_norm(self, name: str, source: Tensor, epsilon: float) -> Tensor:
        """Append a `LayerNorm`."""
        weight = _create_norm_weight(name, source.features, has_unit_offset=False)
        bias = _create_bias(name, source)
        return self.add_operator(LayerNorm(name, source, weight, bias, epsilon))

    def add_dropout(self, name: str, source: Tensor, probability: float) -> Tensor:
        """Append a `Dropout`, unless `probability` is 0."""
        return self.add_operator(Dropout(name, source, probability)) if probability else source

    def add_residual(
        self, block_name: str, stream: Tensor, branch: Tensor, dropout: float = 0.0
    ) -> Tensor:
        """Add a block's result `branch`, after `dropout`, to the residual `stream`."""
        branch = self.add_dropout(f"{block_name}.dropout", branch, dropout)
        return self.add_operator(Add(f"{block_name}.residual", stream, branch))


def _create_bias(name: str, source: Tensor) -> Parameter:
    return Parameter(f"{name}.bias", source.features, None, 0.0, 0.0)


def _create_norm_weight(name: str, features: Dimension, has_unit_offset: bool) -> Parameter:
    return Parameter(f"{name}.weight", features, None, 0.0 if has_unit_offset else 1.0, 0.0)
