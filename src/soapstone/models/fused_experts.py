"""Reads the three-dimensional expert tensors of Transformers 5 as one matrix for each expert."""

import re

from soapstone.models.architecture import ExpertLayout
from soapstone.models.tensor_file import ELEMENT_BYTES, FileTensor

_FUSED_NAME = re.compile(r"(.+)\.mlp\.experts\.(gate_up|down)_proj")


def split_experts(tensor: FileTensor, layout: ExpertLayout | None) -> list[FileTensor]:
    """Return the parts of `tensor`, under the names that published checkpoints give them."""
    if layout is None:
        return [tensor]
    match = _FUSED_NAME.fullmatch(tensor.name)
    if not match or len(tensor.shape) != 3 or 0 in tensor.shape:
        router_name = tensor.name.replace(".mlp.gate.weight", f".{layout.block}.gate.weight")
        return [tensor._replace(name=router_name)]
    expert_count, row_count, column_count = tensor.shape
    modules = [layout.down] if match[2] == "down" else [layout.gate, layout.up]
    if row_count % len(modules) or tensor.dtype_code not in ELEMENT_BYTES:
        return [tensor]
    shape = row_count // len(modules), column_count
    matrix_bytes = shape[0] * column_count * ELEMENT_BYTES[tensor.dtype_code]
    names = layout.list_names(match[1], expert_count, modules)
    return [
        tensor._replace(name=name, shape=shape, start=tensor.start + index * matrix_bytes)
        for index, name in enumerate(names)
    ]
