"""What each model family provides: the settings of a config, its operators and its tensor names."""

from abc import ABC, abstractmethod
from collections.abc import Mapping
from typing import Any, ClassVar, NamedTuple

from soapstone.graph.operator import Operator
from soapstone.graph.tensor import Tensor
from soapstone.models.builder import BuildOptions, ExpertSettings, GraphBuilder
from soapstone.models.config_keys import ConfigKeys


class CheckpointLayout(NamedTuple):
    """The Transformers module of each operator with parameters, in the order of an export.

    `layer_modules` are relative to the operator `layers.N` and the module `<layer_list>.N`. A
    module of several operators is fused: it has the rows of each in turn, or with
    `interleaves_heads` one head of each in turn. A module with `*` in its name exists once
    for each expert. Products store their matrices as (output features, input features), or with
    `stores_inputs_first` transposed. Imports ignore the constants whose names end in
    `buffer_suffixes`, which older versions of Transformers saved.
    """

    base_prefix: str
    embedding_modules: dict[str, str]
    layer_list: str
    layer_modules: dict[str, str]
    final_norm_module: str
    head_module: str = "lm_head"
    interleaves_heads: bool = False
    stores_inputs_first: bool = False
    buffer_suffixes: tuple[str, ...] = (".rotary_emb.inv_freq",)

    def add_layer_modules(self, modules: dict[str, str]) -> "CheckpointLayout":
        """Return this layout with further or replaced `layer_modules`."""
        return self._replace(layer_modules=self.layer_modules | modules)


class Architecture(ABC):
    """A validated config. Each family is a subclass, whose constructor reads all of its keys.

    `defaults` has the values that Transformers assumes for absent keys, where they differ from
    those of the class that reads the key. `position_count` limits a sample's length, and look-ups
    give the embedding row `padding_index` no gradient. `pattern_keys` has, for each list with one
    entry per layer, the keys from which Transformers derives the list if it is absent.
    """

    class_name: ClassVar[str]
    layout: ClassVar[CheckpointLayout]
    defaults: ClassVar[Mapping[str, Any]] = {}
    pattern_keys: ClassVar[Mapping[str, tuple[str, ...]]] = {}

    hidden_size: int
    intermediate_size: int
    layer_count: int
    head_count: int
    kv_head_count: int
    head_size: int
    position_count: int | None = None
    padding_index: int | None = None
    experts: ExpertSettings | None = None

    def __init__(self, keys: ConfigKeys) -> None:
        self.vocabulary_size = keys.get_count("vocab_size")
        self.is_tied = keys.get_flag("tie_word_embeddings", False)
        self.initial_deviation = keys.get_positive("initializer_range", 0.02)

    def list_fixed_features(self) -> tuple[str, ...]:
        """Return the flags of other families whose feature this model has, whatever their value."""
        return ()

    def check_head_count(
        self, keys: ConfigKeys, key: str = "num_attention_heads", size_key: str = "hidden_size"
    ) -> None:
        """Refuse a `head_count` that does not divide `hidden_size`."""
        if self.hidden_size % self.head_count:
            keys.refuse(key, f"must divide {size_key} = {self.hidden_size}")

    def list_operators(self, options: BuildOptions) -> list[Operator]:
        """Return the operators from the token embedding to the loss, in execution order."""
        builder = GraphBuilder(self, options)
        stream = builder.add_token_embedding(self.padding_index)
        stream = self.complete_embedding(builder, stream)
        for index in range(self.layer_count):
            stream = self.add_layer(builder, f"layers.{index}", stream, index)
        builder.add_balancing_loss()
        builder.add_loss(self.add_norm(builder, "final_norm", stream))
        return builder.operators

    def complete_embedding(self, builder: GraphBuilder, tokens: Tensor) -> Tensor:
        """Return the first layer's input, given the token look-ups."""
        return tokens

    @abstractmethod
    def add_layer(self, builder: GraphBuilder, name: str, stream: Tensor, index: int) -> Tensor:
        """Append layer `index`, and return the new residual stream."""

    @abstractmethod
    def add_norm(self, builder: GraphBuilder, name: str, source: Tensor) -> Tensor:
        """Append the family's norm over the hidden dimension."""

    def get_export_keys(self, config: Mapping[str, Any]) -> dict[str, Any]:
        """Return the keys with which Transformers 4 and 5 both read `config` as this model."""
        return {}
