"""Appends mixtures of experts, and their balancing loss, to a graph."""

from collections.abc import Sequence
from typing import Protocol

from soapstone.graph.dimension import build_head_dimension, build_uncut_dimension, stack_dimension
from soapstone.graph.operators.activation import ActivationFunction
from soapstone.graph.operators.experts import Experts, ExpertSettings
from soapstone.graph.operators.linear import Linear
from soapstone.graph.operators.routing import Balance, BalanceSettings, BalanceTotal, Routing
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.models.builder import BuildOptions, GraphBuilder, ModelSizes
from soapstone.spec.precision import Precision

_MAX_EXACT_BFLOAT16 = 256


class SparseSizes(ModelSizes, Protocol):
    """What a graph takes from an architecture with experts."""

    expert_count: int
    expert_size: int
    top_k: int
    normalizes_routes: bool
    balance_coefficient: float
    sparse_layers: Sequence[int]
    activation: ActivationFunction


class SparseBuilder(GraphBuilder):
    """A builder with the dimensions that the experts of all layers share."""

    def __init__(self, sizes: SparseSizes, options: BuildOptions) -> None:
        super().__init__(sizes, options)
        self._sizes = sizes
        self._logits = self.create_dimension("router_logits", sizes.expert_count)
        self._routes = build_uncut_dimension("routes", 2 * sizes.top_k)
        features = self.create_dimension("expert_features", sizes.expert_size)
        gate_up = stack_dimension("gate_up_features", features, 2)
        self._gate_up_rows = stack_dimension("gate_up_rows", gate_up, sizes.expert_count)
        self._down_rows = stack_dimension("down_rows", features, sizes.expert_count)
        self._expert_settings = ExpertSettings(
            build_head_dimension("experts", sizes.expert_count, 1, 1),
            sizes.activation,
            options.precision,
            options.token_block,
            options.sequence_length if options.has_equal_samples else None,
        )
        layer_count = len(sizes.sparse_layers)
        self._balance_settings = BalanceSettings(
            sizes.top_k,
            layer_count,
            sizes.balance_coefficient,
            options.precision != Precision.FLOAT32 and layer_count <= _MAX_EXACT_BFLOAT16,
        )
        self._counts: Tensor | None = None

    def add_experts(self, block_name: str, source: Tensor, routing_index: int) -> Tensor:
        """Append a float32 router, its term of any balancing loss, and the experts."""
        name = f"{block_name}.router"
        deviation = self._sizes.initial_deviation
        weight = Parameter(f"{name}.weight", self._logits, self.hidden, 0.0, deviation)
        logits = self.add_operator(Linear(name, source, weight, Precision.FLOAT32))
        if self._balance_settings.coefficient:
            balance = Balance(f"{block_name}.balance", logits, self._counts, self._balance_settings)
            self._counts = self.add_operator(balance)
        is_normalized = self._sizes.normalizes_routes
        routes = self.add_operator(
            Routing(f"{block_name}.routing", logits, self._routes, is_normalized, routing_index)
        )
        name = f"{block_name}.experts"
        weights = (
            self.create_matrix(f"{name}.gate_up", self._gate_up_rows),
            self.create_matrix(f"{name}.down", self._down_rows),
        )
        return self.add_operator(Experts(name, source, routes, weights, self._expert_settings))

    def add_balance_total(self, stream: Tensor) -> Tensor:
        """Append the end of the balancing loss, if there is one, after the last layer."""
        if self._counts is None:
            return stream
        total = BalanceTotal("balance", stream, self._counts, self._balance_settings)
        return self.add_operator(total)
