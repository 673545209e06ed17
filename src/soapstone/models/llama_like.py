"""The base of the families with RMSNorm, RoPE, grouped attention and a gated MLP."""

import math
from collections.abc import Mapping, Sequence
from typing import Any, ClassVar

from soapstone.graph.operators.activation import ActivationFunction, GatedActivation
from soapstone.graph.operators.rotary import RotarySettings
from soapstone.graph.tensor import Tensor
from soapstone.models.architecture import Architecture, CheckpointLayout
from soapstone.models.builder import GraphBuilder
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.rotary_keys import find_rotary_table, get_rotary_export_keys, parse_rotary


class LlamaLike(Architecture):
    """A pre-norm decoder without biases or windows. A family overrides what differs from that."""

    layout = CheckpointLayout(
        base_prefix="model.",
        embedding_modules={"embedding.tokens": "embed_tokens"},
        layer_list="layers",
        layer_modules={
            "attention.norm": "input_layernorm",
            "mlp.norm": "post_attention_layernorm",
            "attention.query": "self_attn.q_proj",
            "attention.key": "self_attn.k_proj",
            "attention.value": "self_attn.v_proj",
            "attention.query_norm": "self_attn.q_norm",
            "attention.key_norm": "self_attn.k_norm",
            "attention.output": "self_attn.o_proj",
            "mlp.gate": "mlp.gate_proj",
            "mlp.up": "mlp.up_proj",
            "mlp.down": "mlp.down_proj",
        },
        final_norm_module="norm",
    )
    block_norm_count: ClassVar[int] = 1
    """The norms between a block's input and its output."""

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.hidden_size = keys.get_count("hidden_size", 4096)
        self.intermediate_size = keys.get_count("intermediate_size", 11008)
        self.layer_count = keys.get_count("num_hidden_layers", 32)
        self.head_count = keys.get_count("num_attention_heads", 32)
        self.kv_head_count = keys.get_optional_count("num_key_value_heads") or self.head_count
        if self.head_count % self.kv_head_count:
            reason = f"must divide num_attention_heads = {self.head_count}"
            keys.refuse("num_key_value_heads", reason)
        self.head_size = keys.get_optional_count("head_dim") or self.hidden_size // self.head_count
        if self.head_size % 2 or not self.head_size:
            reason = f"gives heads of size {self.head_size}; RoPE needs a positive even size"
            keys.refuse("head_dim", reason)
        self.norm_epsilon = keys.get_positive("rms_norm_eps", 1e-6)
        self.attention_dropout = keys.get_probability("attention_dropout", 0.0)
        self.padding_index = _parse_padding_index(keys, self.vocabulary_size)
        self.activation = self.read_activation(keys)
        self.rotary = self.read_rotary(keys)
        self.attention_scale = 1 / math.sqrt(self.head_size)
        self.sliding_windows: Sequence[int | None] = [None] * self.layer_count
        self.has_query_key_value_bias = False
        self.has_attention_output_bias = False
        self.has_mlp_bias = False

    def read_activation(self, keys: ConfigKeys) -> ActivationFunction:
        """Return the function of the MLP's gate."""
        return keys.get_activation("hidden_act", "silu")

    def read_rotary(self, keys: ConfigKeys) -> RotarySettings:
        """Return the RoPE settings."""
        return parse_rotary(keys, find_rotary_table(keys))

    def read_attention_bias(self, keys: ConfigKeys) -> None:
        """Apply `attention_bias` to all four projections."""
        self.has_query_key_value_bias = keys.get_flag("attention_bias", False)
        self.has_attention_output_bias = self.has_query_key_value_bias

    def read_optional_windows(self, keys: ConfigKeys, are_sliding: Sequence[bool]) -> None:
        """Call `read_layer_types` with `sliding_window`, if `use_sliding_window` enables that."""
        window = keys.get_optional_count("sliding_window")
        is_enabled = keys.get_flag("use_sliding_window", False)
        self.read_layer_types(keys, window if is_enabled else None, are_sliding)

    def read_layer_types(
        self, keys: ConfigKeys, window: int | None, are_sliding: Sequence[bool]
    ) -> None:
        """Give `window` to the sliding layers of `layer_types`, by default of `are_sliding`."""
        choices = ("full_attention", "sliding_attention")
        if layer_types := keys.get_layer_list("layer_types", self.layer_count, choices):
            are_sliding = [kind == "sliding_attention" for kind in layer_types]
            if any(are_sliding) and window is None:
                keys.refuse("layer_types", "needs use_sliding_window = true and a sliding_window")
        self.sliding_windows = [window if is_sliding else None for is_sliding in are_sliding]

    @property
    def zero_padding_index(self) -> int | None:
        """The `padding_index` of `RmsNorm`: None if a bias makes zero activations nonzero."""
        has_attention_bias = self.has_query_key_value_bias or self.has_attention_output_bias
        return None if has_attention_bias or self.has_mlp_bias else self.padding_index

    def get_layer_rotary(self, index: int) -> RotarySettings | None:
        """Return the RoPE settings of layer `index`, or None if it has no RoPE."""
        return self.rotary

    def add_layer(self, builder: GraphBuilder, name: str, stream: Tensor, index: int) -> Tensor:
        for block, add_branch in (("attention", self.add_attention), ("mlp", self.add_mlp)):
            block_name = f"{name}.{block}"
            source = self.add_input_norm(builder, f"{block_name}.norm", stream)
            branch = add_branch(builder, block_name, source, index)
            branch = self.add_output_norm(builder, f"{block_name}.output_norm", branch)
            stream = builder.add_residual(block_name, stream, branch)
        return stream

    def add_attention(self, builder: GraphBuilder, name: str, source: Tensor, index: int) -> Tensor:
        """Append the attention of layer `index`, with its four projections."""
        query, key, value = builder.add_query_key_value(name, source, self.has_query_key_value_bias)
        query = self.add_query_key_norm(builder, f"{name}.query_norm", query)
        key = self.add_query_key_norm(builder, f"{name}.key_norm", key)
        heads = builder.add_attention_core(
            name,
            (query, key, value),
            scale=self.attention_scale,
            dropout=self.attention_dropout,
            rotary=self.get_layer_rotary(index),
            sliding_window=self.sliding_windows[index],
        )
        has_bias = self.has_attention_output_bias
        return builder.add_output_projection(f"{name}.output", heads, has_bias)

    def add_mlp(self, builder: GraphBuilder, name: str, source: Tensor, index: int) -> Tensor:
        """Append the MLP of layer `index`."""
        rows = builder.intermediate
        gate = builder.add_projection(f"{name}.gate", source, rows, self.has_mlp_bias)
        up = builder.add_projection(f"{name}.up", source, rows, self.has_mlp_bias)
        activation = GatedActivation(f"{name}.activation", gate, up, self.activation)
        product = builder.add_operator(activation)
        return builder.add_output_projection(f"{name}.down", product, self.has_mlp_bias)

    def add_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        return builder.add_rms_norm(name, source, self.norm_epsilon, self.zero_padding_index)

    def add_input_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        """Append the norm between the residual stream and a block, if there is one."""
        return self.add_norm(builder, name, source)

    def add_output_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        """Append the norm between a block and the residual sum, if there is one."""
        return source

    def add_query_key_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        """Append the norm of the query or the key before RoPE, if there is one."""
        return source

    def get_export_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        # Some families cannot load a null in these keys.
        sizes = {"head_dim": self.head_size, "num_key_value_heads": self.kv_head_count}
        return self.get_rotary_keys(config) | {key: sizes[key] for key in sizes if key in config}

    def get_rotary_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        """Return the RoPE keys of an export."""
        return get_rotary_export_keys(config, self.rotary)


def _parse_padding_index(keys: ConfigKeys, vocabulary_size: int) -> int | None:
    """Return the embedding row that lookups give no gradient. Negative ids count from the end."""
    token_id = keys.get_value("pad_token_id")
    if token_id is None:
        return None
    if type(token_id) is not int or not -vocabulary_size <= token_id < vocabulary_size:
        reason = f"must be an integer below vocab_size = {vocabulary_size}, or null"
        keys.refuse("pad_token_id", reason)
    return token_id % vocabulary_size
