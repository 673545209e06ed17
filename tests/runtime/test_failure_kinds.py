"""The kind that a worker reports for an exception."""

import errno

import pytest

from soapstone.runtime.failure_kinds import classify_failure
from soapstone.spec.errors import DataUnavailableError, InputError


def wrap_error(cause, error_type=DataUnavailableError):
    error = error_type("cannot read")
    error.__cause__ = cause
    return error


@pytest.mark.parametrize(
    ("error", "expected"),
    [
        (OSError(errno.EMFILE, "Too many open files"), "system"),
        (wrap_error(OSError(errno.EMFILE, "Too many open files")), "system"),
        (wrap_error(OSError(errno.ENOENT, "No such file")), "data_unavailable"),
        (wrap_error(ImportError("s3fs"), InputError), "data_unavailable"),
        (wrap_error(ValueError("protocol"), InputError), "input"),
        (RuntimeError("can't start new thread"), "system"),
        (OSError(errno.ENOMEM, "Cannot allocate memory"), "allocation"),
        (MemoryError(), "allocation"),
        (ConnectionResetError(), "peer"),
        (KeyError("name"), "internal"),
    ],
)
def test_an_exhausted_resource_is_not_blamed_on_the_job(error, expected):
    assert classify_failure(error) == expected


@pytest.mark.timeout(20)
def test_the_causes_may_form_a_cycle():
    error = wrap_error(cause := OSError())
    cause.__context__ = error
    assert classify_failure(error) == "data_unavailable"
