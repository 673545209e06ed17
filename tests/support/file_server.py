"""An HTTP file server with directory listings and range requests, whose answers a test replaces."""

import contextlib
import functools
import http.server
import re
import threading
from pathlib import Path


class _Handler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def end_headers(self):
        for name, value in self.server.get_headers().items():
            self.send_header(name, value)
        super().end_headers()

    def send_content(self, status, content, headers):
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(content)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content if self.command == "GET" else b"")

    def do_GET(self):
        path = Path(self.translate_path(self.path))
        if answer := self.server.override_answer(self):
            self.send_content(*answer)
        elif not path.is_file():
            super().do_GET() if self.command == "GET" else super().do_HEAD()
        elif match := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            start = int(match[1])
            size = path.stat().st_size
            content = path.read_bytes()[start : int(match[2]) + 1]
            content_range = f"bytes {start}-{start + len(content) - 1}/{size}"
            self.send_content(206, content, {"Content-Range": content_range})
        else:
            self.send_content(200, path.read_bytes(), {})

    def do_HEAD(self):
        self.do_GET()


class _Server(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, *_):
        """Ignore clients that disconnect."""


@contextlib.contextmanager
def serve_directory(directory):
    """Yield a server that reports no file versions.

    Its `override_answer` may return (status, content, headers) for a request, and its
    `get_headers` returns further headers.
    """
    with _Server(("127.0.0.1", 0), functools.partial(_Handler, directory=directory)) as server:
        server.url = f"http://127.0.0.1:{server.server_port}"
        server.override_answer = lambda request: None
        server.get_headers = dict
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield server
        finally:
            server.shutdown()
