"""The model families, by the `model_type` of their configs."""

from collections.abc import Mapping
from typing import Any

from soapstone.models.alternating_llama_like import AlternatingLlamaLike
from soapstone.models.architecture import Architecture
from soapstone.models.config_keys import ConfigKeys
from soapstone.models.families.gemma3_text import Gemma3Text
from soapstone.models.families.gpt2 import Gpt2
from soapstone.models.families.gpt_neox import GptNeoX
from soapstone.models.families.llama import Llama
from soapstone.models.families.mistral import Mistral
from soapstone.models.families.mixtral import Mixtral
from soapstone.models.families.olmo2 import Olmo2
from soapstone.models.families.olmo3 import Olmo3
from soapstone.models.families.olmoe import Olmoe
from soapstone.models.families.qwen2 import Qwen2
from soapstone.models.families.qwen3 import Qwen3
from soapstone.models.families.qwen3_moe import Qwen3Moe
from soapstone.models.families.smollm3 import SmolLm3
from soapstone.spec.errors import InputError
from soapstone.spec.nesting import check_nested_values

MAX_LAYER_COUNT = 2048

FAMILIES: Mapping[str, type[Architecture]] = {
    "gemma3_text": Gemma3Text,
    "gpt2": Gpt2,
    "gpt_neox": GptNeoX,
    "llama": Llama,
    "mistral": Mistral,
    "mixtral": Mixtral,
    "olmo2": Olmo2,
    "olmo3": Olmo3,
    "olmoe": Olmoe,
    "qwen2": Qwen2,
    "qwen3": Qwen3,
    "qwen3_moe": Qwen3Moe,
    "smollm3": SmolLm3,
}


def parse_architecture(config: Mapping[str, Any], source: str = "model config") -> Architecture:
    """Validate `config`, which came from the file `source`, and return its architecture."""
    check_nested_values(source, config)
    keys = ConfigKeys(config, source)
    for key in ("num_hidden_layers", "n_layer"):
        if type(config.get(key)) is int and config[key] > MAX_LAYER_COUNT:
            keys.refuse(key, f"exceeds the limit of {MAX_LAYER_COUNT} layers")
    family: type[Architecture] = keys.get_choice("model_type", FAMILIES)
    keys.defaults = family.defaults
    architecture = family(keys)
    keys.refuse_unused_keys()
    return architecture


def has_layer_rope_tables(config: Mapping[str, Any]) -> bool:
    """Return whether `rope_parameters` has a table for each layer type in `config`'s family."""
    return issubclass(FAMILIES.get(str(config["model_type"]), object), AlternatingLlamaLike)


def is_same_architecture(first: Mapping[str, Any], second: Mapping[str, Any]) -> bool:
    """Return whether the configs `first` and `second` are valid, and describe one model."""
    try:
        models = (parse_architecture(first), parse_architecture(second))
    except InputError:
        return False
    return type(models[0]) is type(models[1]) and vars(models[0]) == vars(models[1])
