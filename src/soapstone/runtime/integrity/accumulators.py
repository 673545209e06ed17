"""A linear checksum of the gradient sums, from the kernels through the relays to the owners."""

import threading
from collections import Counter
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.tensor import Parameter
from soapstone.runtime.integrity.check import IntegrityCheck
from soapstone.spec.errors import CorruptionError


class AccumulatorCheck(IntegrityCheck):
    """For each parameter, the integers that enter a node must sum to those that leave it.

    They enter from kernels and messages, and leave in messages and as mean gradients. A message
    counts on both nodes with the sum that its sender read, so no buffer on its way is unguarded.
    """

    def __init__(self, parameters: Sequence[Parameter]) -> None:
        self._parameters = parameters
        self._kernel_sums: Mapping[Parameter, NDArray[np.int64]] = {
            parameter: np.empty(1, np.int64) for parameter in parameters
        }
        self._other_sums: Counter[Parameter] = Counter()
        self._lock = threading.Lock()
        self.reset()

    def reset(self) -> None:
        """Take all accumulators to be zero."""
        with self._lock:
            self._other_sums.clear()
        for kernel_sum in self._kernel_sums.values():
            kernel_sum.fill(0)

    def use_kernel_checksums(self, checksums: Mapping[Parameter, NDArray[np.int64]]) -> None:
        """Let kernels add to `checksums` from now on. Their present values count as entered."""
        for parameter, kernel_sum in self._kernel_sums.items():
            self.add_checksum(parameter, kernel_sum.item())
        self._kernel_sums = {parameter: checksums[parameter] for parameter in self._parameters}

    def get_kernel_checksum(self, parameter: Parameter) -> NDArray[np.int64]:
        """Return the checksum that kernels update when they add to `parameter`'s accumulators."""
        return self._kernel_sums[parameter]

    def add_checksum(self, parameter: Parameter, checksum: int) -> None:
        """Record that integers whose sum is `checksum` entered. Any thread may call this."""
        with self._lock:
            self._other_sums[parameter] += checksum

    def subtract_checksum(self, parameter: Parameter, checksum: int) -> None:
        """Record that integers whose sum is `checksum` left. Any thread may call this."""
        self.add_checksum(parameter, -checksum)

    def verify_batch(self) -> None:
        """Raise CorruptionError unless all that entered has left."""
        for parameter, kernel_sum in self._kernel_sums.items():
            if (kernel_sum.item() + self._other_sums[parameter]) % (1 << 64):
                raise CorruptionError(
                    f"the accumulated gradient of {parameter.name} does not match its checksum"
                )
