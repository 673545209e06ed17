"""Paths and URLs name the file that the operating system or another HTTP client would open."""

import http.server
import os
import re
import socket
import threading

import numpy as np
import pytest

from soapstone.data.files import read_file
from soapstone.data.listing import expand_pattern
from soapstone.data.urls import get_absolute_url, join_url
from soapstone.spec.errors import InputError
from tests.support.token_files import freeze_paths, read_samples

CONTENT = np.arange(9, dtype=np.uint16).tobytes()


class ExactTargetHandler(http.server.BaseHTTPRequestHandler):
    """Serves `CONTENT` for a GET of `server.expected_target`, to which `/redirect` leads."""

    def do_GET(self):
        content = CONTENT if self.path == self.server.expected_target else b""
        match = content and re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        body = content[int(match[1]) : int(match[2]) + 1] if match else content
        is_redirect = self.path == "/redirect"
        self.send_response_only(302 if is_redirect else 206 if match else 200 if content else 403)
        if match:
            self.send_header("Content-Range", f"bytes {match[1]}-{match[2]}/{len(content)}")
        if is_redirect:
            self.send_header("Location", self.server.url + self.server.expected_target)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def server():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ExactTargetHandler) as server:
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


def check_readable(url):
    assert read_samples(freeze_paths(url, dtype="uint16", uses_masks=False)) == [list(range(9))]
    assert read_file(url) == CONTENT


@pytest.mark.parametrize(
    ("target", "expected_target"),
    [
        ("/t.bin?credential=a%2Fb%40c&expires=12%3A00", None),
        ("/a%3Db%7e/t.bin?signature=%2f+%2B", None),
        ("/t.bin?acl=/*&resource=arn:aws:s3:::corpus", None),
        ("/redirect", "/t.bin?credential=a%2Fb%40c"),
        ("/é 1%.bin", "/%C3%A9%201%25.bin"),
        ("/é 1%.bin?signature=%2F", "/%C3%A9%201%25.bin?signature=%2F"),
    ],
)
def test_a_signed_url_is_sent_unchanged(server, target, expected_target):
    server.expected_target = expected_target or target
    check_readable(server.url + target)


def test_requests_use_the_proxy_unless_no_proxy_names_the_host(server, monkeypatch):
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        closed_url = f"http://127.0.0.1:{closed_socket.getsockname()[1]}"
        for proxy, no_proxy, url, target in (
            (server.url, "", closed_url, f"{closed_url}/t.bin"),
            (closed_url, "127.0.0.1", server.url, "/t.bin"),
        ):
            server.expected_target = target
            monkeypatch.setenv("http_proxy", proxy)
            monkeypatch.setenv("no_proxy", no_proxy)
            check_readable(f"{url}/t.bin")


def test_a_name_is_joined_before_the_query():
    assert join_url("https://host/model/?key=a%2F", "b") == "https://host/model/b?key=a%2F"
    assert join_url("/model?", "b") == "/model?/b"


def test_the_parent_of_a_link_is_the_parent_of_its_target(tmp_path):
    (tmp_path / "corpus/v2").mkdir(parents=True)
    (tmp_path / "latest").symlink_to("corpus/v2")
    for name in ("a.bin", "corpus/a.bin"):
        (tmp_path / name).touch()
    for pattern in ("latest/../a.bin", "latest/../*.bin", "l*/../a.bin", "corpus/v2/../a.bin"):
        assert expand_pattern(f"{tmp_path}/{pattern}") == [f"{tmp_path}/corpus/a.bin"]
    assert get_absolute_url(f"{tmp_path}/corpus/../latest/b") == f"{tmp_path}/latest/b"


def test_refuses_a_huge_config_and_a_pipe_without_reading_them(tmp_path):
    with (tmp_path / "config.json").open("wb") as file:
        file.truncate(200 * 10**9)
    with pytest.raises(InputError, match=r"config\.json is larger than"):
        read_file(f"{tmp_path}/config.json")
    os.mkfifo(tmp_path / "a.bin")
    with pytest.raises(InputError, match="not a regular file"):
        freeze_paths(tmp_path / "a.bin", dtype="uint16")
