"""Open the fsspec filesystem of a path or URL, within the data roots, and convert its errors."""

import functools
import posixpath
import re
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from urllib.parse import quote, unquote, urlsplit

from soapstone.data.roots import check_access, check_redirect, is_s3_url, is_url
from soapstone.data.urls import is_http_url
from soapstone.spec.errors import DataChangedError, DataUnavailableError, InputError, SoapstoneError

SILENCE_TIMEOUT_SECONDS = 15.0
"""A request fails after this long without a byte. Its retries end before a job stalls."""

PERCENT_ESCAPE = re.compile(r"(?:%[0-9A-Fa-f]{2})+")
_INVALID_URL_CHARACTER = re.compile(r'%(?![0-9A-Fa-f]{2})|[^!-~]|["<>]')
_DEFAULT_PORTS = {"http": ":80", "https": ":443"}


def normalize_url(url: str) -> str:
    """Return the canonical form of `url`, for comparisons."""
    if not is_http_url(url):
        filesystem, path = find_filesystem(url)
        return str(filesystem.unstrip_protocol(path))
    parts = urlsplit(url)
    host = parts.netloc.rpartition("@")[2].lower().removesuffix(_DEFAULT_PORTS[parts.scheme])
    path = posixpath.normpath("/" + unquote(parts.path).lstrip("/"))
    return f"http://{host}{path}?{parts.query}".removesuffix("?")


@functools.cache
def _get_local_filesystem() -> Any:
    from fsspec.implementations.local import LocalFileSystem

    return LocalFileSystem()


def find_filesystem(url: str) -> tuple[Any, str]:
    """Return the fsspec filesystem of `url`, and the path in it."""
    if not is_url(url):
        return _get_local_filesystem(), url
    from fsspec.core import url_to_fs

    try:
        if is_http_url(url):
            return _find_http_filesystem(url)
        if is_s3_url(url):
            return _find_s3_filesystem(url)
        return url_to_fs(url, use_listings_cache=False)
    except (ImportError, ValueError) as error:
        raise InputError(f"{url}: {error}") from error


def _find_s3_filesystem(url: str) -> tuple[Any, str]:
    """Return a filesystem without retries, whose layers would wait minutes for a silent server."""
    import fsspec

    options = {"read_timeout": SILENCE_TIMEOUT_SECONDS, "retries": {"total_max_attempts": 1}}
    options |= fsspec.config.conf.get("s3", {}).get("config_kwargs", {})
    filesystem, path = fsspec.core.url_to_fs(url, use_listings_cache=False, config_kwargs=options)
    filesystem.retries = 1  # `retry_transient_errors` is the only retry layer.
    return filesystem, path


@functools.cache
def _build_redirect_check() -> Any:
    """Return an aiohttp hook that refuses a redirect out of the data roots, before the request."""
    import aiohttp

    async def check_target(session: Any, context: Any, redirect: Any) -> None:
        headers = redirect.response.headers
        if location := headers.get("Location") or headers.get("URI"):
            source = redirect.response.url
            check_redirect(str(source), str(source.join(type(source)(location, encoded=True))))

    hooks = aiohttp.TraceConfig()
    hooks.on_request_redirect.append(check_target)
    return hooks


def _find_http_filesystem(url: str) -> tuple[Any, str]:
    """Return an HTTP filesystem that uses the proxy variables, and the encoded `url`.

    Percent escapes are sent unchanged, because a signature covers them.
    """
    import aiohttp
    import fsspec

    configured = fsspec.config.conf.get("http", {}) | fsspec.config.conf.get("https", {})
    client_options: dict[str, Any] = {"trust_env": True, "requote_redirect_url": False}
    client_options["trace_configs"] = [_build_redirect_check()]
    client_options["timeout"] = aiohttp.ClientTimeout(
        sock_connect=SILENCE_TIMEOUT_SECONDS, sock_read=SILENCE_TIMEOUT_SECONDS
    )
    client_options |= configured.get("client_kwargs", {})
    # A server that compresses its response ignores the range.
    headers = {
        "Accept-Encoding": "identity",
        **configured.get("client_kwargs", {}).get("headers", {}),
    }
    is_encoded = PERCENT_ESCAPE.search(url) is not None
    if is_encoded:
        url = _INVALID_URL_CHARACTER.sub(lambda match: quote(match[0]), url)
    filesystem = fsspec.filesystem(
        "http",
        use_listings_cache=False,
        encoded=is_encoded,
        client_kwargs=client_options | {"headers": headers},
    )
    filesystem.retries = 0  # `retry_transient_errors` is the only retry layer.
    return filesystem, url


@contextmanager
def open_filesystem(url: str) -> Iterator[tuple[Any, str]]:
    """Yield the filesystem of `url` and the path in it. Failures become DataUnavailableError."""
    check_access(url)
    filesystem, path = find_filesystem(url)
    try:
        yield filesystem, path
    except InputError:
        raise
    except Exception as error:  # Each fsspec backend raises the exceptions of its own client.
        cause = error.__cause__ or error
        if isinstance(cause, SoapstoneError):  # The HTTP backend wraps a refused redirect.
            raise type(cause)(str(cause)) from error
        reason = getattr(cause, "strerror", None) or f"{type(cause).__name__}: {cause}"
        raise DataUnavailableError(f"cannot read {url}: {reason}") from error


@contextmanager
def refuse_unreadable_files() -> Iterator[None]:
    """Report a file that cannot be read at submission as bad input."""
    try:
        yield
    except (DataUnavailableError, DataChangedError) as error:
        raise InputError(str(error)) from error
