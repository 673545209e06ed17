"""HTTP and S3 servers on loopback that serve `tmp_path`."""

import asyncio
import threading
from types import SimpleNamespace

import pytest
from aiohttp import web

from tests.support.s3 import serve_s3


@pytest.fixture
def http_server(tmp_path):
    """A server of `tmp_path`, which sends whole files if `ignores_ranges` is set.

    With `failure_status`, it fails the paths that end with `failure_suffix`.
    """
    server = SimpleNamespace(
        failure_status=None, failure_suffix="", ignores_ranges=False, upload=lambda: None
    )

    @web.middleware
    async def inject_faults(request, handler):
        if server.failure_status and request.path.endswith(server.failure_suffix):
            return web.Response(status=server.failure_status)
        if server.ignores_ranges and "Range" in request.headers:
            return web.Response(body=(tmp_path / request.path[1:]).read_bytes())
        return await handler(request)

    application = web.Application(middlewares=[inject_faults])
    application.router.add_static("/", tmp_path, show_index=True)
    loop = asyncio.new_event_loop()
    runner = web.AppRunner(application)
    loop.run_until_complete(runner.setup())
    loop.run_until_complete(web.TCPSite(runner, "127.0.0.1", 0).start())
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    server.url = f"http://127.0.0.1:{runner.addresses[0][1]}"
    yield server
    asyncio.run_coroutine_threadsafe(runner.cleanup(), loop).result()
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()


@pytest.fixture
def s3_server(tmp_path, tmp_path_factory, monkeypatch):
    """A bucket, to which `upload` copies `tmp_path`."""
    with serve_s3(tmp_path_factory.mktemp("aws"), monkeypatch) as server:

        def upload():
            for path in filter(lambda path: path.is_file(), tmp_path.rglob("*")):
                server.filesystem.pipe(f"corpus/{path.relative_to(tmp_path)}", path.read_bytes())

        server.upload = upload
        yield server
