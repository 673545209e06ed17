"""Verifies a node's copies of weights against their owners' checksums, after their last use."""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import chain

from soapstone.kernels.checksums import compute_checksum, compute_checksums
from soapstone.kernels.threadpool.pool import Launch
from soapstone.program.instructions import Compute, ParameterUse, Template
from soapstone.runtime.integrity.check import IntegrityCheck, PassCall
from soapstone.runtime.weight_fetcher import WeightCopy
from soapstone.spec.errors import CorruptionError


class WeightCopyCheck(IntegrityCheck):
    """Checks resident weights after each batch, and gathered ones before their memory is reused.

    `list_copies` returns the pieces of a use of `templates` whose fetch is complete.
    """

    def __init__(
        self, templates: Sequence[Template], list_copies: Callable[[ParameterUse], list[WeightCopy]]
    ) -> None:
        self._list_copies = list_copies
        self._last_users = {
            use: instruction
            for template in templates
            for instruction in chain(*template.phases.values())
            if isinstance(instruction, Compute)
            for use in instruction.weights
        }

    def extend_launches(self, call: PassCall, launches: list[Launch]) -> list[Launch]:
        """Verify the gathered weights that no later pass uses."""
        compute = call.compute
        uses = [use for use in compute.weights if use.buffer and self._last_users[use] is compute]
        return [*launches, partial(self._verify_uses, uses)] if uses else launches

    def verify_batch(self) -> None:
        """Verify the resident weights."""
        self._verify_uses(use for use in self._last_users if not use.buffer)

    def _verify_uses(self, uses: Iterable[ParameterUse]) -> int:
        verify_copies([(use, copy) for use in uses for copy in self._list_copies(use)])
        return 0


def verify_copies(copies: list[tuple[ParameterUse, WeightCopy]]) -> None:
    """Raise CorruptionError unless each copy has its owner's checksum. This uses the pool."""
    whole_checksums = iter(compute_checksums(c.matrix for _, c in copies if c.rows is None))
    for use, (matrix, expected, rows) in copies:
        checksum = next(whole_checksums) if rows is None else compute_checksum(matrix[rows])
        if checksum != expected:
            raise CorruptionError(
                f"a {'gathered' if use.buffer else 'resident'} copy of"
                f" {use.shard.parameter.name} does not match its owner's checksum"
            )
