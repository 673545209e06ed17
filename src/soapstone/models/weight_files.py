"""How a model's tensors are divided among safetensors files."""

import math
from typing import NamedTuple

from soapstone.graph.graph import Chunk, Graph
from soapstone.models.architecture import Architecture
from soapstone.models.export_layout import WEIGHTS_NAME
from soapstone.models.stored_tensors import StoredTensor, list_stored_tensors

MAX_SHARD_BYTES = 5 * 10**9
# Smaller backup files would not amortize a writer's start, and more files would slow a resume.
MIN_BACKUP_FILE_ELEMENTS = 8 << 20
BACKUP_FILE_COUNT = 50


class WeightFile(NamedTuple):
    """The file `name`, which has `tensors` in order."""

    name: str
    tensors: list[StoredTensor]

    def list_chunks(self, graph: Graph) -> list[Chunk]:
        """Return the chunks of the file's tensors. No other file has a part of them."""
        names = {name for tensor in self.tensors for name in tensor.parameters}
        parameters = (parameter for parameter in graph.parameters if parameter.name in names)
        return [chunk for parameter in parameters for chunk in graph.chunks_by_parameter[parameter]]


def list_weight_files(model: Architecture, max_elements: int) -> list[WeightFile]:
    """Return files of at most `max_elements`, or of one tensor, with the names of Transformers."""
    shards: list[list[StoredTensor]] = []
    element_count = 0
    for tensor in list_stored_tensors(model):
        if not shards or element_count + _count_elements(tensor) > max_elements:
            shards.append([])
            element_count = 0
        shards[-1].append(tensor)
        element_count += _count_elements(tensor)
    if len(shards) == 1:
        return [WeightFile(WEIGHTS_NAME, shards[0])]
    return [
        WeightFile(f"model-{number:05}-of-{len(shards):05}.safetensors", shard)
        for number, shard in enumerate(shards, start=1)
    ]


def choose_backup_file_elements(model: Architecture) -> int:
    """Return the `max_elements` of a backup that nodes write, which is the same in each attempt."""
    share = sum(map(_count_elements, list_stored_tensors(model))) // BACKUP_FILE_COUNT
    return min(max(share, MIN_BACKUP_FILE_ELEMENTS), MAX_SHARD_BYTES // 4)


def _count_elements(tensor: StoredTensor) -> int:
    return tensor.expert_count * math.prod(tensor.shape)
