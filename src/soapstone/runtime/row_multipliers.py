"""A node's copies of the row multipliers of quantized parameters, which arrive with the weights."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.failpoints import reach_failpoint
from soapstone.graph.tensor import Parameter
from soapstone.kernels.checksums import compute_checksum
from soapstone.runtime.integrity.check import IntegrityCheck
from soapstone.runtime.peers import Multipliers
from soapstone.spec.errors import CorruptionError


def encode_multipliers(parts: list[tuple[NDArray[np.float32], Any]]) -> Multipliers:
    """Return the values of an owner's (multipliers, index) `parts`, read twice for the checksum."""
    data, values = (np.concatenate([array[index] for array, index in parts]) for _ in range(2))
    return Multipliers(data.tobytes(), compute_checksum(values))


class RowMultipliers(IntegrityCheck):
    """Keeps two copies in each of `arrays`, and compares them after each batch.

    Passes read `values`. A row is written once a step, so a flipped bit stays until the comparison.
    """

    def __init__(self, arrays: Mapping[Parameter, NDArray[np.float32]]) -> None:
        self._arrays = arrays
        self.values = {parameter: copies[0] for parameter, copies in arrays.items()}

    def start_step(self) -> None:
        """Forget all multipliers. No pass may be running."""
        for copies in self._arrays.values():
            copies.fill(0)

    def store_rows(self, parameter: Parameter, rows: Any, multipliers: Multipliers) -> None:
        """Store the owner's `multipliers` at the index `rows`. Hold the monitor's lock."""
        received = np.frombuffer(bytearray(multipliers.data), np.float32)
        reach_failpoint("multipliers.received", arrays=[received])
        copies = self._arrays[parameter]
        is_new = copies[1, rows] == 0
        new_rows = np.r_[rows][is_new]
        for copy in copies:
            copy[new_rows] = received[is_new]
        if compute_checksum(copies[1, rows]) != multipliers.checksum:
            raise _build_error(parameter)

    def verify_batch(self) -> None:
        """Raise CorruptionError if a multiplier has changed since it arrived."""
        for parameter, copies in self._arrays.items():
            if not np.array_equal(*copies.view(np.uint32)):
                raise _build_error(parameter)


def _build_error(parameter: Parameter) -> CorruptionError:
    return CorruptionError(f"a copy of the row multipliers of {parameter.name} changed in memory")
