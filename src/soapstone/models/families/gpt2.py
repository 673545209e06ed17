"""GPT-2."""

import math
from collections.abc import Mapping
from typing import Any, ClassVar

from soapstone.graph.operators.add import Add
from soapstone.graph.tensor import Tensor
from soapstone.models.architecture import Architecture, CheckpointLayout
from soapstone.models.builder import GraphBuilder
from soapstone.models.config_keys import ConfigKeys


class Gpt2(Architecture):
    """A pre-norm decoder with learned positions, LayerNorm, biases and dropout."""

    class_name = "GPT2LMHeadModel"
    layout = CheckpointLayout(
        base_prefix="transformer.",
        embedding_modules={"embedding.tokens": "wte", "embedding.positions": "wpe"},
        layer_list="h",
        layer_modules={
            "attention.norm": "ln_1",
            **dict.fromkeys(("attention.query", "attention.key", "attention.value"), "attn.c_attn"),
            "attention.output": "attn.c_proj",
            "mlp.norm": "ln_2",
            "mlp.up": "mlp.c_fc",
            "mlp.down": "mlp.c_proj",
        },
        final_norm_module="ln_f",
        stores_inputs_first=True,
        buffer_suffixes=(".attn.bias", ".attn.masked_bias"),
    )
    defaults: ClassVar = {"vocab_size": 50257, "tie_word_embeddings": True}

    position_count: int

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.hidden_size = _get_aliased_count(keys, "n_embd", "hidden_size", 768)
        self.layer_count = _get_aliased_count(keys, "n_layer", "num_hidden_layers", 12)
        self.head_count = _get_aliased_count(keys, "n_head", "num_attention_heads", 12)
        self.position_count = _get_aliased_count(
            keys, "n_positions", "max_position_embeddings", 1024
        )
        self.check_head_count(keys, "n_head", "n_embd")
        self.kv_head_count = self.head_count
        self.head_size = self.hidden_size // self.head_count
        self.intermediate_size = keys.get_optional_count("n_inner") or 4 * self.hidden_size
        is_scaled = keys.get_flag("scale_attn_weights", True)
        self.attention_scale = 1 / math.sqrt(self.head_size) if is_scaled else 1.0
        self.scales_by_layer = keys.get_flag("scale_attn_by_inverse_layer_idx", False)
        self.activation = keys.get_activation("activation_function", "gelu_new")
        self.norm_epsilon = keys.get_positive("layer_norm_epsilon", 1e-5)
        self.attention_dropout = keys.get_probability("attn_pdrop", 0.1)
        self.embedding_dropout = keys.get_probability("embd_pdrop", 0.1)
        self.residual_dropout = keys.get_probability("resid_pdrop", 0.1)

    def get_export_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        # In Transformers 4, only the eager attention applies the two scaling keys.
        is_default = self.attention_scale == 1 / math.sqrt(self.head_size)
        return {} if is_default and not self.scales_by_layer else {"_attn_implementation": "eager"}

    def list_fixed_features(self) -> tuple[str, ...]:
        return ("attention_bias", "mlp_bias")

    def complete_embedding(self, builder: GraphBuilder, tokens: Tensor) -> Tensor:
        positions = builder.add_position_embedding("embedding.positions", self.position_count)
        stream = builder.add_operator(Add("embedding.sum", tokens, positions))
        return builder.add_dropout("embedding.dropout", stream, self.embedding_dropout)

    def add_layer(self, builder: GraphBuilder, name: str, stream: Tensor, index: int) -> Tensor:
        deviation = self.initial_deviation / math.sqrt(2 * self.layer_count)
        block = f"{name}.attention"
        source = self.add_norm(builder, f"{block}.norm", stream)
        heads = builder.add_attention_core(
            block,
            builder.add_query_key_value(block, source, has_bias=True),
            scale=self.attention_scale / (index + 1 if self.scales_by_layer else 1),
            dropout=self.attention_dropout,
        )
        branch = builder.add_output_projection(
            f"{block}.output", heads, has_bias=True, deviation=deviation
        )
        stream = builder.add_residual(block, stream, branch, self.residual_dropout)
        block = f"{name}.mlp"
        source = self.add_norm(builder, f"{block}.norm", stream)
        branch = builder.add_ungated_mlp(block, source, self.activation, deviation)
        return builder.add_residual(block, stream, branch, self.residual_dropout)

    def add_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        return builder.add_layer_norm(name, source, self.norm_epsilon)


def _get_aliased_count(keys: ConfigKeys, key: str, alias: str, default: int) -> int:
    count = keys.get_count(alias, keys.get_count(key, default))
    keys.require_equal(alias, key, keys.get_value(key, count))
    return count
