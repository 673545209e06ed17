"""The quantized forms of a node's resident weights, which it computes once a step."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.operator import Matrix, ParameterShard, Preparation
from soapstone.kernels.checksums import add_checksum, compute_checksums
from soapstone.kernels.threadpool.pool import Launch, record_launches
from soapstone.runtime.integrity.check import IntegrityCheck, PassCall
from soapstone.spec.errors import CorruptionError


class PreparedWeights(IntegrityCheck):
    """Fills each of `arrays` before any pass uses its shard, and verifies it afterwards.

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

    def is_outdated(self, shard: ParameterShard) -> bool:
        """Return whether `shard` has an array that lacks the present weights."""
        return shard in self.arrays and shard not in self._checksums

    def prepare_shard(self, shard: ParameterShard, weights: Matrix) -> None:
        """Fill the array of `shard` from its complete `weights`, and record its checksum."""
        checksum = np.zeros(1, np.int64)
        self._preparations[shard].run(self.arrays[shard], weights)
        add_checksum(checksum, self.arrays[shard].view(np.float32))
        self._checksums[shard] = checksum

    def extend_launches(self, call: PassCall, launches: list[Launch]) -> list[Launch]:
        """Precede a pass by the preparation of its outdated weights."""
        for index, (shard, buffer) in enumerate(call.compute.weights if launches else ()):
            if not buffer and self.is_outdated(shard):
                with record_launches() as preparation:
                    self.prepare_shard(shard, call.get_arrays().weights[index])
                launches = [*preparation, *launches]
        return launches

    def verify_batch(self) -> None:
        """Raise CorruptionError if an array has changed since it was filled."""
        arrays = (self.arrays[shard].view(np.float32) for shard in self._checksums)
        for shard, checksum in zip(self._checksums, compute_checksums(arrays), strict=True):
            if checksum != self._checksums[shard].item():
                name = shard.parameter.name
                raise CorruptionError(f"a quantized copy of {name} changed in memory")
