"""Repeats requests to a URL that fail for a transient reason (journal/object-store-failures.md)."""

import functools
import math
import random
import sys
import time
from collections.abc import Callable, Iterator
from http import HTTPStatus
from typing import ParamSpec, TypeVar

RETRY_DELAYS_SECONDS = (0.1, 0.2, 0.4, 0.8, *[1.6] * 6)
"""Even if each is halved, they fill the window."""

RETRY_WINDOW_SECONDS = 5.0
"""No retry starts later after the first failure, so that an outage does not look like a stall."""

_TRANSIENT_STATUSES = (408, 429, 500, 502, 503, 504)

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


def retry_transient_errors(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Return `function`, which is repeated after a transient error or expired S3 credentials.

    `function` must look up its file system in every call, so that it gets reloaded credentials.
    """

    @functools.wraps(function)
    def call_with_retries(*args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        deadline = math.inf
        for delay_seconds in RETRY_DELAYS_SECONDS:
            try:
                return function(*args, **kwargs)
            except Exception as error:  # Each fsspec backend raises its own client's exceptions.
                deadline = min(deadline, time.monotonic() + RETRY_WINDOW_SECONDS)
                if (remaining_seconds := deadline - time.monotonic()) <= 0:
                    raise
                causes = list(_iterate_causes(error))
                # Expired credentials have this status, and the answer to HEAD has no further code.
                if HTTPStatus.BAD_REQUEST in map(_get_s3_status, causes):
                    sys.modules["s3fs"].S3FileSystem.clear_instance_cache()
                elif not any(map(_is_transient, causes)):
                    raise
            time.sleep(min(delay_seconds * random.uniform(0.5, 1), remaining_seconds))
        return function(*args, **kwargs)

    return call_with_retries


def _iterate_causes(error: BaseException | None) -> Iterator[BaseException]:
    while error is not None:
        yield error
        error = error.__cause__


def _get_s3_status(error: BaseException) -> int | None:
    response = getattr(error, "response", None)
    metadata = response.get("ResponseMetadata", {}) if isinstance(response, dict) else {}
    return metadata.get("HTTPStatusCode")


def _is_transient(error: BaseException) -> bool:
    """Return whether `error` is an overloaded server or a broken connection."""
    if (_get_s3_status(error) or getattr(error, "status", None)) in _TRANSIENT_STATUSES:
        return True
    botocore = sys.modules.get("botocore.exceptions")
    if botocore and isinstance(
        error, botocore.ConnectionError | botocore.HTTPClientError | botocore.IncompleteReadError
    ):
        return True
    aiohttp = sys.modules.get("aiohttp")  # A process that reads only local files never imports it.
    return aiohttp is not None and isinstance(
        error, aiohttp.ClientConnectionError | aiohttp.ClientPayloadError
    )
