"""The quantized forms of a node's resident weights, which it computes once a step."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.operator import ParameterShard, Preparation
from soapstone.kernels.checksums import add_checksum, compute_checksums
from soapstone.kernels.threadpool.pool import Launch, record_launches
from soapstone.runtime.integrity.check import IntegrityCheck, PassCall
from soapstone.spec.errors import CorruptionError


class PreparedWeights(IntegrityCheck):
    """Fills each of `arrays` before the first pass that uses its shard, and verifies it afterwards.

    Recomputed slices quantize the weights again, so they also find a miscomputed array.
    """

    def __init__(
        self,
        preparations: Mapping[ParameterShard, Preparation],
        arrays: Mapping[ParameterShard, NDArray[np.uint8]],
    ) -> None:
        self._preparations = preparations
        self.arrays = arrays
        self._checksums: dict[ParameterShard, NDArray[np.int64]] = {}

    def reset(self) -> None:
        """Take all arrays to be outdated. No pass may be running."""
        self._checksums.clear()

    def extend_launches(self, call: PassCall, launches: list[Launch]) -> list[Launch]:
        """Precede a pass by the preparation of its outdated weights."""
        for index, (shard, buffer) in enumerate(call.compute.weights if launches else ()):
            if not buffer and shard in self.arrays and shard not in self._checksums:
                self._checksums[shard] = np.zeros(1, np.int64)
                with record_launches() as preparation:
                    weights = call.get_arrays().weights[index]
                    self._preparations[shard].run(self.arrays[shard], weights)
                    add_checksum(self._checksums[shard], self.arrays[shard].view(np.float32))
                launches = [*preparation, *launches]
        return launches

    def verify_batch(self) -> None:
        """Raise CorruptionError if an array has changed since it was filled."""
        arrays = (self.arrays[shard].view(np.float32) for shard in self._checksums)
        for shard, checksum in zip(self._checksums, compute_checksums(arrays), strict=True):
            if checksum != self._checksums[shard].item():
                name = shard.parameter.name
                raise CorruptionError(f"a quantized copy of {name} changed in memory")
