"""GPT-NeoX and Pythia."""

import math
from collections.abc import Mapping
from dataclasses import replace
from typing import Any, ClassVar

from soapstone.graph.tensor import Tensor
from soapstone.models.architecture import Architecture, CheckpointLayout
from soapstone.models.builder import GraphBuilder
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.rotary_keys import (
    find_rotary_table,
    get_moved_number,
    get_rotary_export_keys,
    parse_rotary,
)


class GptNeoX(Architecture):
    """A pre-norm decoder with LayerNorm, biases, and RoPE on a part of each head.

    With `use_parallel_residual`, a layer's attention and MLP both read the layer's input.
    """

    class_name = "GPTNeoXForCausalLM"
    layout = CheckpointLayout(
        base_prefix="gpt_neox.",
        embedding_modules={"embedding.tokens": "embed_in"},
        layer_list="layers",
        layer_modules={
            "attention.norm": "input_layernorm",
            **dict.fromkeys(
                ("attention.query", "attention.key", "attention.value"), "attention.query_key_value"
            ),
            "attention.output": "attention.dense",
            "mlp.norm": "post_attention_layernorm",
            "mlp.up": "mlp.dense_h_to_4h",
            "mlp.down": "mlp.dense_4h_to_h",
        },
        final_norm_module="final_layer_norm",
        head_module="embed_out",
        interleaves_heads=True,
        buffer_suffixes=(".attention.bias", ".attention.masked_bias", ".rotary_emb.inv_freq"),
    )
    defaults: ClassVar = {"vocab_size": 50432}

    def __init__(self, keys: ConfigKeys) -> None:
        super().__init__(keys)
        self.hidden_size = keys.get_count("hidden_size", 6144)
        self.intermediate_size = keys.get_count("intermediate_size", 24576)
        self.layer_count = keys.get_count("num_hidden_layers", 44)
        self.head_count = keys.get_count("num_attention_heads", 64)
        self.check_head_count(keys)
        self.kv_head_count = self.head_count
        self.head_size = self.hidden_size // self.head_count
        self.activation = keys.get_activation("hidden_act", "gelu")
        self.norm_epsilon = keys.get_positive("layer_norm_eps", 1e-5)
        self.has_attention_bias = keys.get_flag("attention_bias", True)
        self.has_parallel_residual = keys.get_flag("use_parallel_residual", True)
        self.attention_dropout = keys.get_probability("attention_dropout", 0.0)
        self.hidden_dropout = keys.get_probability("hidden_dropout", 0.0)
        table = find_rotary_table(keys)
        fraction = get_moved_number(keys, "rotary_pct", table, "partial_rotary_factor", 0.25)
        feature_count = int(self.head_size * min(fraction, 1))
        if fraction > 1 or feature_count % 2 or not feature_count:
            keys.refuse(
                "rotary_pct",
                f"must select a positive even number of a head's {self.head_size} features, "
                f"but the fraction is {fraction}",
            )
        self.rotary_fraction = fraction
        self.rotary = replace(
            parse_rotary(keys, table, "rotary_emb_base"), feature_count=feature_count
        )
        # Transformers ignores these keys, although some of its versions saved them.
        keys.require_equal("rope_theta", "rotary_emb_base", self.rotary.theta)
        keys.require_equal("partial_rotary_factor", "rotary_pct", fraction)
        keys.require_equal(
            "attention_probs_dropout_prob", "attention_dropout", self.attention_dropout
        )
        keys.require_equal("hidden_dropout_prob", "hidden_dropout", self.hidden_dropout)

    def list_fixed_features(self) -> tuple[str, ...]:
        return ("mlp_bias",)

    def complete_embedding(self, builder: GraphBuilder, tokens: Tensor) -> Tensor:
        return builder.add_dropout("embedding.dropout", tokens, self.hidden_dropout)

    def add_layer(self, builder: GraphBuilder, name: str, stream: Tensor, index: int) -> Tensor:
        block = f"{name}.attention"
        source = self.add_norm(builder, f"{block}.norm", stream)
        heads = builder.add_attention_core(
            block,
            builder.add_query_key_value(block, source, self.has_attention_bias),
            scale=1 / math.sqrt(self.head_size),
            dropout=self.attention_dropout,
            rotary=self.rotary,
        )
        branch = builder.add_output_projection(f"{block}.output", heads, self.has_attention_bias)
        total = builder.add_residual(block, stream, branch, self.hidden_dropout)
        block = f"{name}.mlp"
        source = self.add_norm(
            builder, f"{block}.norm", stream if self.has_parallel_residual else total
        )
        branch = builder.add_ungated_mlp(block, source, self.activation)
        return builder.add_residual(block, total, branch, self.hidden_dropout)

    def add_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        return builder.add_layer_norm(name, source, self.norm_epsilon)

    def get_export_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        older_keys = {"rotary_pct": self.rotary_fraction, "rotary_emb_base": self.rotary.theta}
        return get_rotary_export_keys(config, self.rotary) | older_keys
