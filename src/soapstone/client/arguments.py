"""Validates the address, token and CA file with which a client connects."""

import ssl
from pathlib import Path
from urllib.parse import SplitResult, urlsplit

from soapstone.spec.errors import InputError
from soapstone.transport.address import is_loopback


def check_token(token: str, name: str = "token") -> None:
    """Raise InputError unless `token` is a valid header value. The message has only its `name`."""
    if not (token.isascii() and token.isprintable()):
        raise InputError(f"{name}: expected one line of printable ASCII characters")


def create_tls_context(ca_file: Path | None, name: str = "ca_file") -> ssl.SSLContext | None:
    """Return a context that trusts only `ca_file`, or None without one. Errors call it `name`."""
    try:
        return ssl.create_default_context(cafile=ca_file) if ca_file else None
    except ssl.SSLError:
        raise InputError(f"{name} {ca_file}: expected a certificate in PEM format") from None
    except OSError as error:
        raise InputError(f"{name} {ca_file}: {error.strerror}") from None


def parse_address(address: str) -> SplitResult:
    """Parse the URL of one controller. Without a scheme, it uses HTTPS, or on loopback HTTP."""
    try:
        url = urlsplit(address if "://" in address else f"https://{address}")
        if "://" not in address and is_loopback(url.hostname or ""):
            url = url._replace(scheme="http")
        (url.hostname or "").encode("idna")  # It refuses an empty or too long label.
        if url.scheme in ("http", "https") and url.hostname and url.port and "@" not in url.netloc:
            return url
    except ValueError:
        pass
    raise InputError(f"address {address!r} is not of the form [http[s]://]host:port")
