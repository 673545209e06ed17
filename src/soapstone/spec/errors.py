"""Errors that users see as one message, without a traceback."""

import sys
import warnings
from collections.abc import Iterator
from contextlib import contextmanager


class SoapstoneError(Exception):
    """A failure with a message for the user. Commands exit with status 1."""


class InputError(SoapstoneError):
    """Invalid user input. The message names the file, key and value. Commands exit with 2."""


class DataUnavailableError(SoapstoneError):
    """A frozen input file cannot be read now. The job pauses until it can."""


class DataChangedError(SoapstoneError):
    """A frozen input file no longer matches its fingerprint. The job stops."""


class GradientOverflowError(SoapstoneError):
    """A loss or gradient is non-finite or exceeds the fixed-point limit."""


class CorruptionError(SoapstoneError):
    """A checksum shows that data changed in memory or in transit. The step is repeated."""


class MiscomputationError(SoapstoneError):
    """A repeated computation on this node gave other bits. The node is quarantined."""


class InputWarning(UserWarning):
    """Valid input that does not do what it appears to. The message says what happens instead."""


def warn_user(message: str) -> None:
    """Issue an InputWarning, which commands print as one line on standard error."""
    warnings.warn(message, InputWarning, stacklevel=2)


@contextmanager
def prefix_errors(prefix: object) -> Iterator[None]:
    """Start the message of any InputError in the body with `prefix`, such as a file's path."""
    try:
        yield
    except InputError as error:
        raise InputError(f"{prefix}: {error}") from None


@contextmanager
def refuse_unwritable(option: str, path: object) -> Iterator[None]:
    """Turn an OSError in the body into an InputError about the `path` that `option` names."""
    try:
        yield
    except OSError as error:
        raise InputError(f"{option} {path}: cannot write: {error.strerror or error}") from None


@contextmanager
def refuse_invalid_unicode() -> Iterator[None]:
    """Turn the failure to encode a path or an argument in the body into an InputError."""
    try:
        yield
    except UnicodeEncodeError as error:
        text = error.object[max(0, error.start - 200) : error.end + 100]
        raise InputError(
            f"{text!a} cannot be encoded as {error.encoding}: paths and names must be UTF-8 text, "
            f"and the locale's encoding is {sys.getfilesystemencoding()}. Rename it, or use a "
            "UTF-8 locale such as LC_ALL=C.UTF-8"
        ) from None
