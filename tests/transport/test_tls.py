"""A server loads the certificates of its names without a temporary directory."""

import ssl
import tempfile
from types import SimpleNamespace

from soapstone.transport.certificates import create_authority, issue_certificate
from soapstone.transport.tls import build_server_context


def test_named_certificates_need_no_disk_space(tmp_path, monkeypatch):
    paths = tmp_path / "host.crt", tmp_path / "host.key"
    host = issue_certificate(create_authority(), "127.0.0.1", ["a.example"])
    for path, content in zip(paths, host, strict=True):
        path.write_bytes(content)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "missing"))
    context = build_server_context(*paths)
    connection = SimpleNamespace()
    context.sni_callback(connection, "a.example", context)
    assert isinstance(connection.context, ssl.SSLContext) and connection.context is not context
