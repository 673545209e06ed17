"""Build the operator graph of a job's model."""

from dataclasses import replace

from soapstone.graph.dimension import Dimension, build_dimension, build_head_dimension
from soapstone.graph.graph import Graph
from soapstone.graph.operator import Operator
from soapstone.graph.operators.activation import Activation, GatedActivation
from soapstone.graph.operators.add import Add
from soapstone.graph.operators.attention import Attention
from soapstone.graph.operators.bias import Bias
from soapstone.graph.operators.cross_entropy import LinearCrossEntropy
from soapstone.graph.operators.dropout import Dropout
from soapstone.graph.operators.embedding import Embedding
from soapstone.graph.operators.linear import Linear
from soapstone.graph.operators.norm import LayerNorm, RmsNorm
from soapstone.graph.operators.rotary import Rotary
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.models.architecture import parse_architecture
from soapstone.models.config import check_sequence_length
from soapstone.spec.job import Job


def build_graph(job: Job) -> Graph:
    """Return the graph of `job.model`, from the token embedding to the loss."""
    return _GraphBuilder(job).build()


class _GraphBuilder:
    """Appends operators in execution order. A parameter is named `<operator>.weight` or `.bias`."""

    def __init__(self, job: Job) -> None:
        self._job = job
        self._model = model = parse_architecture(job.model.config)
        check_sequence_length(model, job.data.sequence_length)
        self._bfloat16 = job.precision == "bf16"
        self._operators: list[Operator] = []
        self._hidden = build_dimension("hidden", model.hidden_size, job.feature_block)
        self._intermediate = build_dimension(
            "intermediate", model.intermediate_size, job.feature_block
        )
        group_heads = model.head_count // model.group_count
        self._heads = build_head_dimension("heads", model.group_count, group_heads, model.head_size)
        self._groups = build_head_dimension("groups", model.group_count, 1, model.head_size)

    def build(self) -> Graph:
        vocabulary = build_dimension(
            "vocabulary", self._model.vocabulary_size, self._job.feature_block
        )
        table = self._create_matrix("embedding.tokens", vocabulary)
        stream = self._add_embedding(table)
        for layer in range(self._model.layer_count):
            stream = self._add_attention(f"layers.{layer}.attention", stream, layer)
            stream = self._add_mlp(f"layers.{layer}.mlp", stream)
        loss = LinearCrossEntropy(
            "head",
            self._add_norm("final_norm", stream),
            table if self._model.is_tied else self._create_matrix("head", vocabulary),
            token_block=self._job.token_block,
            bfloat16=self._bfloat16,
        )
        return Graph([*self._operators, loss])

    def _add(self, operator: Operator) -> Tensor:
        self._operators.append(operator)
        assert operator.output is not None
        return operator.output

    def _create_matrix(self, name: str, rows: Dimension) -> Parameter:
        return Parameter(f"{name}.weight", rows, self._hidden, 0.0, self._model.initial_deviation)

    def _add_embedding(self, table: Parameter) -> Tensor:
        model, token_block = self._model, self._job.token_block
        tokens = Embedding(
            "embedding.tokens",
            table,
            lookup="inputs",
            token_block=token_block,
            padding_index=model.padding_index,
        )
        stream = self._add(tokens)
        if model.position_count is not None:
            name = "embedding.positions"
            rows = build_dimension("positions", model.position_count, self._job.feature_block)
            weight = self._create_matrix(name, rows)
            learned = Embedding(name, weight, lookup="positions", token_block=token_block)
            stream = self._add(Add("embedding.sum", stream, self._add(learned)))
        return self._add_dropout("embedding.dropout", stream, model.embedding_dropout)

    def _add_attention(self, name: str, stream: Tensor, layer: int) -> Tensor:
        model = self._model
        source = self._add_norm(f"{name}.norm", stream)
        has_bias = model.has_query_key_value_bias
        query = self._add_projection(f"{name}.query", source, self._heads, has_bias)
        key = self._add_projection(f"{name}.key", source, self._groups, has_bias)
        value = self._add_projection(f"{name}.value", source, self._groups, has_bias)
        attention = Attention(
            f"{name}.core",
            self._add_rotary(f"{name}.query_rotary", query),
            self._add_rotary(f"{name}.key_rotary", key),
            value,
            head_size=model.head_size,
            sliding_window=model.sliding_windows[layer],
            dropout=model.attention_dropout,
            scale=model.attention_scales[layer],
            mean_sample_tokens=self._job.data.mean_sample_tokens,
            bfloat16=self._bfloat16,
        )
        branch = self._add(attention)
        return self._add_residual(name, "output", stream, branch, model.has_attention_output_bias)

    def _add_mlp(self, name: str, stream: Tensor) -> Tensor:
        model = self._model
        source = self._add_norm(f"{name}.norm", stream)
        projections = [
            self._add_projection(f"{name}.{part}", source, self._intermediate, model.has_mlp_bias)
            for part in (("gate", "up") if model.is_gated else ("up",))
        ]
        activation = (
            GatedActivation(f"{name}.activation", projections[0], projections[1], model.activation)
            if model.is_gated
            else Activation(f"{name}.activation", projections[0], model.activation)
        )
        return self._add_residual(name, "down", stream, self._add(activation), model.has_mlp_bias)

    def _add_residual(
        self, block_name: str, projection_name: str, stream: Tensor, branch: Tensor, has_bias: bool
    ) -> Tensor:
        """Project `branch` to the hidden dimension and add it to the residual `stream`."""
        name = f"{block_name}.{projection_name}"
        deviation = self._model.residual_deviation
        weight = Parameter(f"{name}.weight", branch.features, self._hidden, 0.0, deviation)
        branch = self._add_linear(name, branch, weight, has_bias)
        branch = self._add_dropout(f"{block_name}.dropout", branch, self._model.residual_dropout)
        return self._add(Add(f"{block_name}.residual", stream, branch))

    def _add_projection(self, name: str, source: Tensor, rows: Dimension, has_bias: bool) -> Tensor:
        return self._add_linear(name, source, self._create_matrix(name, rows), has_bias)

    def _add_linear(self, name: str, source: Tensor, weight: Parameter, has_bias: bool) -> Tensor:
        product = self._add(Linear(name, source, weight, self._bfloat16))
        if not has_bias:
            return product
        bias = Parameter(f"{name}.bias", product.features, None, 0.0, 0.0)
        return self._add(Bias(f"{name}_bias", product, bias))

    def _add_norm(self, name: str, source: Tensor) -> Tensor:
        weight = Parameter(f"{name}.weight", self._hidden, None, 1.0, 0.0)
        model = self._model
        if model.norm == "rms":
            has_offsets = (
                model.has_query_key_value_bias
                or model.has_attention_output_bias
                or model.has_mlp_bias
                or model.position_count is not None
            )
            padding_index = None if has_offsets else model.padding_index
            return self._add(RmsNorm(name, source, weight, model.norm_epsilon, padding_index))
        bias = Parameter(f"{name}.bias", self._hidden, None, 0.0, 0.0)
        return self._add(LayerNorm(name, source, weight, bias, model.norm_epsilon))

    def _add_rotary(self, name: str, source: Tensor) -> Tensor:
        if self._model.rotary is None:
            return source
        settings = replace(self._model.rotary, max_position_count=self._job.data.sequence_length)
        return self._add(Rotary(name, source, head_size=self._model.head_size, settings=settings))

    def _add_dropout(self, name: str, source: Tensor, probability: float) -> Tensor:
        return self._add(Dropout(name, source, probability)) if probability else source
