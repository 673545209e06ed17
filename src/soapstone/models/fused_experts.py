"""The layout that Transformers 5 has in memory, with one tensor for all experts of a layer."""

import math
import re
from collections.abc import Iterable, Iterator

from soapstone.models.architecture import Architecture
from soapstone.models.stored_tensors import EXPERT_WILDCARD
from soapstone.models.tensor_file import ELEMENT_BYTES, FileTensor

_FUSED_NAME = re.compile(r"(.*\.)mlp\.(gate\.weight|experts\.gate_up_proj|experts\.down_proj)")
_FUSED_MATRICES = {"experts.gate_up_proj": ("gate", "up"), "experts.down_proj": ("down",)}


def split_fused_experts(
    model: Architecture, tensors: Iterable[FileTensor]
) -> Iterator[tuple[str, FileTensor]]:
    """Yield each of `tensors`, or each matrix of a fused one, with its name in `model.layout`."""
    modules = model.layout.layer_modules
    for tensor in tensors:
        match = _FUSED_NAME.fullmatch(tensor.name)
        if match is None or model.experts is None:
            yield tensor.name, tensor
        elif match[2] == "gate.weight":
            yield f"{match[1]}{modules['mlp.router']}.weight", tensor
        else:
            kinds = _FUSED_MATRICES[match[2]]
            shape = (model.experts.expert_size, model.hidden_size)
            shape = shape[::-1] if kinds == ("down",) else shape
            expert_count = model.experts.expert_count
            tensor.check_layout((expert_count, len(kinds) * shape[0], shape[1]))
            matrix_bytes = math.prod(shape) * ELEMENT_BYTES[tensor.dtype_code]
            for index in range(expert_count * len(kinds)):
                expert, kind_index = divmod(index, len(kinds))
                module = modules[f"mlp.experts.{kinds[kind_index]}"].replace(
                    EXPERT_WILDCARD, str(expert)
                )
                rows = f"{kind_index * shape[0]}:{(kind_index + 1) * shape[0]}"
                matrix = tensor._replace(
                    name=f"{tensor.name}[{expert}, {rows}]",
                    shape=shape,
                    start=tensor.start + index * matrix_bytes,
                )
                yield f"{match[1]}{module}.weight", matrix
