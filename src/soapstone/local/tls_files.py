"""The certificates of an embedded cluster, which last until its next start."""

from pathlib import Path
from typing import NamedTuple

from soapstone.atomic_files import write_atomically

CA_FILE_NAME = "ca.crt"


class TlsFiles(NamedTuple):
    """An authority, and the certificate and key of one host."""

    ca_file: Path
    certificate_file: Path
    key_file: Path


def create_tls_files(directory: Path, address: str) -> TlsFiles:
    """Write new files for the host `address` to `directory`. The authority's key is discarded."""
    from soapstone.transport import certificates

    authority = certificates.extend_authority(certificates.create_authority(), [address], ())
    host = certificates.issue_certificate(authority, address, ())
    files = TlsFiles(directory / CA_FILE_NAME, directory / "host.crt", directory / "host.key")
    for path, content in zip(files, (authority.certificate, *host), strict=True):
        write_atomically(path, content, mode=0o600)
    return files
