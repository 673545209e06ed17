"""The client sends its request unchanged to the given addresses only, and detects cut replies."""

import contextlib
import http.server
import ssl
import subprocess
import sys
import threading

import pytest
import requests

from soapstone.client import Client, ClusterUnavailableError, UntrustedClusterError
from soapstone.protocol.api import API_PREFIX
from soapstone.spec.errors import InputError
from soapstone.transport.certificates import create_authority, extend_authority, issue_certificate

EMPTY_LIST = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n[]"


class _Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.requests.append((self.path, self.headers["Authorization"]))
        replies = self.server.replies
        self.wfile.write(replies.pop(0) if len(replies) > 1 else replies[0])

    def do_DELETE(self):
        self.do_GET()


@contextlib.contextmanager
def serve_replies(*replies, context=None):
    """Yield a server that sends the raw `replies` in order, and then repeats the last one."""
    with http.server.HTTPServer(("127.0.0.1", 0), _Handler) as server:
        if context:
            server.socket = context.wrap_socket(server.socket, server_side=True)
        server.replies = list(replies)
        server.requests = []
        server.address = f"{'https' if context else 'http'}://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield server
        finally:
            server.shutdown()


def write_authority(path):
    authority = extend_authority(create_authority(), ["127.0.0.1"], [])
    path.write_bytes(authority.certificate)
    return authority


@pytest.fixture
def tls_server(tmp_path):
    """A server whose authority is `tmp_path / "ca.crt"`."""
    certificate, key = issue_certificate(write_authority(tmp_path / "ca.crt"), "127.0.0.1", [])
    (tmp_path / "host.pem").write_bytes(certificate + key)
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(tmp_path / "host.pem")
    with serve_replies(EMPTY_LIST, context=context) as server:
        yield server


def test_proxies_and_netrc_of_the_environment_are_ignored(tmp_path, monkeypatch):
    (tmp_path / "netrc").write_text("machine 127.0.0.1 login user password other")
    with serve_replies(EMPTY_LIST) as server, serve_replies(EMPTY_LIST) as proxy:
        monkeypatch.setenv("NETRC", str(tmp_path / "netrc"))
        monkeypatch.setenv("http_proxy", proxy.address)
        monkeypatch.setenv("no_proxy", "")
        assert Client(server.address, "secret").list_nodes() == []
    assert server.requests == [(f"{API_PREFIX}/nodes", "Bearer secret")]
    assert proxy.requests == []


def test_a_redirect_is_not_followed():
    with serve_replies(EMPTY_LIST) as target:
        redirect = f"HTTP/1.1 307 Moved\r\nLocation: {target.address}\r\nContent-Length: 0\r\n\r\n"
        with serve_replies(redirect.encode()) as server, pytest.raises(InputError, match="307"):
            Client(server.address, "secret").list_nodes()
    assert target.requests == []


def test_a_name_of_dots_does_not_select_the_parent_route():
    refusal = b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n"
    with serve_replies(refusal) as server, pytest.raises(InputError, match="404"):
        Client(server.address, "secret").unpin_step("job-a", "..")
    assert server.requests == [(f"{API_PREFIX}/jobs/job-a/pins/..", "Bearer secret")]


def test_a_reply_that_is_cut_at_any_byte_is_retried(monkeypatch):
    monkeypatch.setattr("soapstone.client.failover.RETRY_SECONDS", 0)
    with serve_replies(*(EMPTY_LIST[:end] for end in range(len(EMPTY_LIST) + 1))) as server:
        assert Client(server.address, "secret").list_nodes() == []
    assert len(server.requests) == len(EMPTY_LIST) + 1


@pytest.mark.parametrize("status", [502, 504])
def test_a_gateway_error_leads_to_the_next_address(status):
    error = b"HTTP/1.1 %d Gateway\r\nContent-Length: 0\r\n\r\n" % status
    with serve_replies(error) as proxy, serve_replies(EMPTY_LIST) as server:
        assert Client(f"{proxy.address},{server.address}", "secret").list_nodes() == []


def test_an_error_names_the_cause_for_each_address():
    with serve_replies(b"") as server, pytest.raises(ClusterUnavailableError) as caught:
        Client(server.address, "secret", timeout_seconds=0.5).list_nodes()
    cause = f"127.0.0.1:{server.server_port}: Remote end closed connection without response"
    assert str(caught.value) == f"no controller answered ({cause})"


def test_only_the_authority_of_ca_file_is_trusted(tls_server, tmp_path, monkeypatch):
    for variable in ("SSL_CERT_FILE", "REQUESTS_CA_BUNDLE"):
        monkeypatch.setenv(variable, str(tmp_path / "ca.crt"))
    monkeypatch.setattr(requests.adapters, "DEFAULT_CA_BUNDLE_PATH", str(tmp_path / "ca.crt"))
    write_authority(tmp_path / "other.crt")
    with pytest.raises(UntrustedClusterError, match=r"check --ca-file .*CERTIFICATE_VERIFY_FAILED"):
        Client(tls_server.address, "secret", ca_file=tmp_path / "other.crt").list_nodes()
    assert tls_server.requests == []
    assert Client(tls_server.address, "secret", ca_file=tmp_path / "ca.crt").list_nodes() == []


def test_the_authorities_of_the_system_are_the_default(tls_server, tmp_path, monkeypatch):
    with pytest.raises(UntrustedClusterError):
        Client(tls_server.address, "secret").list_nodes()
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "ca.crt"))
    assert Client(tls_server.address, "secret").list_nodes() == []


def test_importing_the_client_does_not_import_requests():
    code = "import sys, soapstone.client; sys.exit('requests' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
