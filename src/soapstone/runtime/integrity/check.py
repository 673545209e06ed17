"""The points of a step at which a worker's integrity checks run."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from numpy.typing import NDArray

from soapstone.graph.batch import PassContext
from soapstone.kernels.threadpool.pool import Launch
from soapstone.program.instructions import Compute

RESULT_FAILPOINT = "pass.computed"
"""The failpoint at which tests make the results of a pass wrong."""


class PassArrays(NamedTuple):
    """The arguments of `Pass.run` after the context."""

    reads: list[NDArray[Any]]
    weights: list[NDArray[Any]]
    writes: list[NDArray[Any]]
    accumulators: list[NDArray[Any]]


class PassCall(NamedTuple):
    """An instruction on one micro-batch. Its launches also compute the `joint_calls`."""

    compute: Compute
    context: PassContext
    get_arrays: Callable[[], PassArrays]
    joint_calls: Sequence["PassCall"] = ()


class IntegrityCheck:
    """A check that raises CorruptionError or MiscomputationError on the executor's thread."""

    def extend_launches(self, call: PassCall, launches: list[Launch]) -> list[Launch]:
        """Return the `launches` of a pass, which are empty if it is skipped, with the check's own.

        The weights have arrived, and no other thread adds to the accumulators until all have ended.
        """
        return launches

    def reset(self) -> None:
        """Forget an unfinished batch. No launch, transfer or message of it may remain."""

    def verify_batch(self) -> None:
        """Check the node's part of a batch, after its transfers and before the step's barrier."""
