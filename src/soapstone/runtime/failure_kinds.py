"""Classifies the exception that ends a worker."""

import errno

from soapstone.protocol.messages import FailureKind
from soapstone.spec import errors
from soapstone.storage.errors import ChunksUnavailableError, StoreWriteError

_FAILURE_KINDS: dict[type[Exception], FailureKind] = {
    errors.GradientOverflowError: "overflow",
    errors.CorruptionError: "corruption",
    errors.MiscomputationError: "miscomputation",
    errors.DataUnavailableError: "data_unavailable",
    errors.DataChangedError: "data_changed",
    errors.InputError: "input",
    MemoryError: "allocation",
    ChunksUnavailableError: "load",
    StoreWriteError: "store",
    ConnectionError: "peer",
}

_RESOURCE_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.EADDRINUSE)


def classify_failure(error: Exception) -> FailureKind:
    """Return the kind of `error`. An exhausted resource counts whichever exception wraps it."""
    cause: BaseException | None = error
    visited_ids = set()
    while cause is not None and id(cause) not in visited_ids:
        visited_ids.add(id(cause))
        if isinstance(cause, OSError) and cause.errno in _RESOURCE_ERRNOS:
            return "system"
        if isinstance(cause, RuntimeError) and str(cause) == "can't start new thread":
            return "system"
        if isinstance(cause, OSError) and cause.errno == errno.ENOMEM:
            return "allocation"
        if isinstance(cause, ImportError) and isinstance(error, errors.InputError):
            return "data_unavailable"  # This node lacks the package that reads a URL.
        cause = cause.__cause__ or cause.__context__
    kinds = (kind for base, kind in _FAILURE_KINDS.items() if isinstance(error, base))
    return next(kinds, "internal")
