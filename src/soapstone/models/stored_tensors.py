"""How Transformers names and orients each of the graph's parameters."""

from collections.abc import Iterator
from typing import NamedTuple

from soapstone.models.architecture import Architecture

HEAD_NAME = "lm_head.weight"


class StoredTensor(NamedTuple):
    """A checkpoint tensor: the graph's `parameters` stacked by rows, then perhaps transposed."""

    name: str
    parameters: tuple[str, ...]
    stacked_shape: tuple[int, ...]
    is_transposed: bool = False

    @property
    def shape(self) -> tuple[int, ...]:
        """The shape in the checkpoint."""
        return self.stacked_shape[::-1] if self.is_transposed else self.stacked_shape


class _Module(NamedTuple):
    """A PyTorch module with a weight, and with a bias if `bias_size` is set."""

    name: str
    operators: tuple[str, ...]
    stacked_shape: tuple[int, ...]
    is_transposed: bool = False
    bias_size: int | None = None


def get_base_prefix(model: Architecture) -> str:
    """Return the prefix that a causal language model gives the tensors of its base model."""
    return "transformer." if model.family == "gpt2" else "model."


def list_stored_tensors(model: Architecture) -> list[StoredTensor]:
    """Return the tensors that Transformers saves for `model`, the token embedding first."""
    tensors = []
    modules = _list_gpt2_modules(model) if model.family == "gpt2" else _list_llama_modules(model)
    for module in modules:
        name = get_base_prefix(model) + module.name
        weights = tuple(f"{operator}.weight" for operator in module.operators)
        tensors.append(
            StoredTensor(f"{name}.weight", weights, module.stacked_shape, module.is_transposed)
        )
        if module.bias_size is not None:
            biases = tuple(f"{operator}.bias" for operator in module.operators)
            tensors.append(StoredTensor(f"{name}.bias", biases, (module.bias_size,)))
    if not model.is_tied:
        tensors.append(StoredTensor(HEAD_NAME, ("head.weight",), tensors[0].shape))
    return tensors


def _list_gpt2_modules(model: Architecture) -> Iterator[_Module]:
    """GPT-2's Conv1D modules are stored as (input features, output features)."""
    hidden, inner = model.hidden_size, model.intermediate_size
    assert model.position_count is not None
    yield _Module("wte", ("embedding.tokens",), (model.vocabulary_size, hidden))
    yield _Module("wpe", ("embedding.positions",), (model.position_count, hidden))
    for layer in range(model.layer_count):
        block, attention, mlp = f"h.{layer}", f"layers.{layer}.attention", f"layers.{layer}.mlp"
        fused = (f"{attention}.query", f"{attention}.key", f"{attention}.value")
        output = (f"{attention}.output",)
        yield _Module(f"{block}.ln_1", (f"{attention}.norm",), (hidden,), bias_size=hidden)
        yield _Module(f"{block}.attn.c_attn", fused, (3 * hidden, hidden), True, 3 * hidden)
        yield _Module(f"{block}.attn.c_proj", output, (hidden, hidden), False, hidden)
        yield _Module(f"{block}.ln_2", (f"{mlp}.norm",), (hidden,), bias_size=hidden)
        yield _Module(f"{block}.mlp.c_fc", (f"{mlp}.up",), (inner, hidden), True, inner)
        yield _Module(f"{block}.mlp.c_proj", (f"{mlp}.down",), (inner, hidden), False, hidden)
    yield _Module("ln_f", ("final_norm",), (hidden,), bias_size=hidden)


def _list_llama_modules(model: Architecture) -> Iterator[_Module]:
    """Linear modules are stored as (output features, input features)."""
    hidden, inner = model.hidden_size, model.intermediate_size
    heads, groups = model.head_count * model.head_size, model.group_count * model.head_size
    projections = (  # Module, operator, rows, whether the rows are inputs, whether it has a bias.
        ("self_attn.q_proj", "attention.query", heads, False, model.has_query_key_value_bias),
        ("self_attn.k_proj", "attention.key", groups, False, model.has_query_key_value_bias),
        ("self_attn.v_proj", "attention.value", groups, False, model.has_query_key_value_bias),
        ("self_attn.o_proj", "attention.output", heads, True, model.has_attention_output_bias),
        ("mlp.gate_proj", "mlp.gate", inner, False, model.has_mlp_bias),
        ("mlp.up_proj", "mlp.up", inner, False, model.has_mlp_bias),
        ("mlp.down_proj", "mlp.down", inner, True, model.has_mlp_bias),
    )
    yield _Module("embed_tokens", ("embedding.tokens",), (model.vocabulary_size, hidden))
    for layer in range(model.layer_count):
        block = f"layers.{layer}"
        yield _Module(f"{block}.input_layernorm", (f"{block}.attention.norm",), (hidden,))
        yield _Module(f"{block}.post_attention_layernorm", (f"{block}.mlp.norm",), (hidden,))
        for name, operator, rows, rows_are_inputs, has_bias in projections:
            bias_size = (hidden if rows_are_inputs else rows) if has_bias else None
            operators = (f"{block}.{operator}",)
            yield _Module(f"{block}.{name}", operators, (rows, hidden), rows_are_inputs, bias_size)
    yield _Module("norm", ("final_norm",), (hidden,))
