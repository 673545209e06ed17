"""A model hub on loopback, for the real hub client."""

import hashlib
import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Hub(ThreadingHTTPServer):
    """Serves `root`/COMMIT for every hub id. Each revision request first pops one of `actions`."""

    def __init__(self, root, main_commit):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.root = root
        self.main_commit = main_commit
        self.actions = []
        self.is_available = True


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        hub = self.server
        parts = self.path.partition("?")[0].strip("/").split("/")
        if not hub.is_available:
            self.send_content(403)
        elif parts[0] != "api":
            content = (hub.root / parts[3] / parts[4]).read_bytes()
            self.send_content(
                200, content, {"X-Repo-Commit": parts[3], "ETag": hash_bytes(content)}
            )
        elif parts[4:5] == ["tree"]:
            files = {path.name: path.read_bytes() for path in (hub.root / parts[5]).iterdir()}
            entries = [
                {"type": "file", "path": name, "size": len(content), "oid": hash_bytes(content)}
                for name, content in files.items()
            ]
            self.send_content(200, json.dumps(entries).encode())
        else:
            commit = parts[5] if parts[5:] and parts[5] != "main" else hub.main_commit
            status = hub.actions.pop(0)() if hub.actions else None
            self.send_content(status or 200, json.dumps({"id": "a/b", "sha": commit}).encode())

    do_HEAD = do_GET  # noqa: N815

    def send_content(self, status, content=b"{}", headers=None):
        self.send_response(status)
        for key, value in ({"Content-Length": len(content)} | (headers or {})).items():
            self.send_header(key, str(value))
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(content)

    def log_message(self, *_):
        pass


def hash_bytes(content):
    return hashlib.sha1(content).hexdigest()


@contextmanager
def serve_hub(directory, main_commit, monkeypatch):
    """Direct this process's hub client to a new `Hub`, with a cache in `directory`."""
    with Hub(directory / "repository", main_commit) as hub:
        endpoint = f"http://127.0.0.1:{hub.server_port}"
        settings = {
            "ENDPOINT": endpoint,
            "HUGGINGFACE_CO_URL_TEMPLATE": endpoint + "/{repo_id}/resolve/{revision}/{filename}",
            "HF_HUB_CACHE": str(directory / "cache"),
            "HF_HUB_OFFLINE": False,
            "HF_HUB_DISABLE_IMPLICIT_TOKEN": True,
            "HF_HUB_DISABLE_TELEMETRY": True,
            "HF_HUB_ETAG_TIMEOUT": 60,
            "HF_HUB_DOWNLOAD_TIMEOUT": 60,
        }
        for name, value in settings.items():
            monkeypatch.setattr(f"huggingface_hub.constants.{name}", value)
        threading.Thread(target=hub.serve_forever, args=(0.01,)).start()
        try:
            yield hub
        finally:
            hub.shutdown()
