"""An S3 server on loopback, with explicit credentials, whose requests a test can fail."""

import os
import threading
from contextlib import contextmanager
from types import SimpleNamespace

import fsspec
from moto.moto_api._internal.models import moto_api_backend
from moto.server import DomainDispatcherApplication, create_backend_app
from s3fs import S3FileSystem
from werkzeug import Request, Response
from werkzeug.serving import make_server


@contextmanager
def serve_s3(directory, monkeypatch):
    """Yield a server with the bucket `corpus`. `intercept(request)` may return (status, code).

    Clients read their key from a file in `directory`, which `set_key` replaces.
    """
    application = DomainDispatcherApplication(create_backend_app)

    def handle_request(environment, start_response):
        request = Request(environment)
        if (error := server.intercept(request)) is None:
            return application(environment, start_response)
        request.get_data()
        status, code = error
        body = f"<Error><Code>{code}</Code><Message>{code}</Message></Error>"
        return Response(body, status)(environment, start_response)

    def set_key(key):
        text = f"[default]\naws_access_key_id={key}\naws_secret_access_key=test\n"
        (directory / "credentials").write_text(text)

    http_server = make_server("127.0.0.1", 0, handle_request, threaded=True)
    endpoint = f"http://127.0.0.1:{http_server.port}"
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_DEFAULT_REGION", "us-east-1")
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")  # Only the product's own retries remain.
    monkeypatch.setenv("AWS_CONFIG_FILE", str(directory / "config"))
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(directory / "credentials"))
    monkeypatch.setitem(fsspec.config.conf, "s3", {"endpoint_url": endpoint})
    set_key("first")
    server = SimpleNamespace(url="s3://corpus", intercept=lambda request: None, set_key=set_key)
    server.endpoint = endpoint
    thread = threading.Thread(target=http_server.serve_forever, args=(0.01,))
    thread.start()
    try:
        server.filesystem = S3FileSystem(key="test", secret="test", use_listings_cache=False)
        server.filesystem.call_s3("create_bucket", Bucket="corpus")
        yield server
    finally:
        http_server.shutdown()
        thread.join()
        moto_api_backend.reset()
        S3FileSystem.clear_instance_cache()
