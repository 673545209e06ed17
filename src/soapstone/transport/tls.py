"""A server's TLS context, which has a certificate for each DNS name of the server."""

import os
import ssl
from pathlib import Path


def build_server_context(certificate_file: Path, key_file: Path | None) -> ssl.SSLContext:
    """Return a context that presents the certificate of the name that a client asks for.

    The default is the first one in `certificate_file`. Raise OSError for a bad file.
    """
    from soapstone.transport.certificates import split_named_certificates

    default_context = _load_context(certificate_file, key_file)
    contexts = {}
    for name, certificate in split_named_certificates(certificate_file.read_bytes()).items():
        read_descriptor, write_descriptor = os.pipe()  # `ssl` needs a path, and disks may be full.
        with os.fdopen(read_descriptor, "rb"):
            with os.fdopen(write_descriptor, "wb") as file:
                file.write(certificate)
            contexts[name] = _load_context(Path(f"/proc/self/fd/{read_descriptor}"), key_file)

    def select_context(connection: ssl.SSLObject, name: str | None, _: ssl.SSLContext) -> None:
        if context := contexts.get((name or "").lower()):
            connection.context = context

    if contexts:
        default_context.sni_callback = select_context
    return default_context


def _load_context(certificate_file: Path, key_file: Path | None) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(certificate_file, key_file)
    return context
