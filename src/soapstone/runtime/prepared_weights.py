"""The quantized forms of a node's resident weights, which it computes once a step."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.operator import ParameterShard, Preparation
from soapstone.kernels.checksums import add_checksum
from soapstone.kernels.threadpool.launch_stream import LaunchStream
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
                    self._add_checksum(shard, self._checksums[shard])
                launches = [*preparation, *launches]
        return launches

    def verify_batch(self) -> None:
        """Raise CorruptionError if an array has changed since it was filled."""
        checksums = {shard: np.zeros(1, np.int64) for shard in self._checksums}
        stream = LaunchStream()
        for shard, checksum in checksums.items():
            with stream.capture_launches():
                self._add_checksum(shard, checksum)
        stream.finish_launches()
        for shard, checksum in checksums.items():
            if checksum.item() != self._checksums[shard].item():
                name = shard.parameter.name
                raise CorruptionError(f"a quantized copy of {name} changed in memory")

    def _add_checksum(self, shard: ParameterShard, checksum: NDArray[np.int64]) -> None:
        add_checksum(checksum, self.arrays[shard].view(np.float32))
