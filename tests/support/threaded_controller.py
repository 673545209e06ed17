"""A controller without nodes or planners, whose event loop runs in a thread of the test."""

import asyncio
import threading
from contextlib import suppress

from aiohttp import web

from soapstone.client import Client
from soapstone.client.arguments import parse_address
from soapstone.client.http import send_request
from soapstone.controller.http.application import build_application
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.options import ControllerOptions
from soapstone.controller.term.election import Controller
from soapstone.transport.address import get_listener_address, open_listener
from tests.support.commands import wait_until
from tests.support.controllers import SECRET, TIMEOUTS, TOKEN


class GatedStore(SqliteStore):
    """Blocks the transactions that write a key with `blocked_prefix`, until `unblock_writes`."""

    def __init__(self, path):
        super().__init__(path)
        self.blocked_prefix = None
        self.has_blocked = threading.Event()
        self._is_unblocked = threading.Event()

    def apply(self, transaction):
        prefix = self.blocked_prefix
        if prefix is not None and any(key.startswith(prefix) for key in transaction.puts):
            self.has_blocked.set()
            self._is_unblocked.wait()
        return super().apply(transaction)

    def unblock_writes(self):
        self._is_unblocked.set()


class ThreadedController:
    """A context manager. `options` override fields of `ControllerOptions`."""

    def __init__(self, directory, store=None, awaits_service=True, name="controller", **options):
        self._awaits_service = awaits_service
        self._loop = None
        defaults = {"secret": SECRET, "token": TOKEN, "timeouts": TIMEOUTS}
        defaults["has_stored_replicas"] = False  # Commands need no node.
        self.options = ControllerOptions(directory=directory, **defaults | options)
        self.store = store or GatedStore(directory / "metadata.sqlite")
        self.controller = Controller(name, self.options, Metadata(self.store), None)

    def __enter__(self):
        listener = open_listener("127.0.0.1", 0)
        self.port = get_listener_address(listener)[1]
        self.address = f"127.0.0.1:{self.port}"
        self.client = Client(self.address, TOKEN, 120)
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve(listener)))
        self._thread.start()
        wait_until(lambda: self.controller.active if self._awaits_service else self._loop)
        return self

    def __exit__(self, *_):
        self._loop.call_soon_threadsafe(self._task.cancel)
        if isinstance(self.store, GatedStore):
            self.store.unblock_writes()
        self._thread.join()
        self.store.close()

    def call_in_loop(self, function):
        """Return `function(active)`, called in the controller's event loop."""

        async def call_function():
            return function(self.controller.active)

        return self.run_in_loop(call_function()).result()

    def run_in_loop(self, coroutine):
        """Start `coroutine` in the controller's event loop, and return its future."""
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    def send_request(self, method, path, body=None, token=TOKEN):
        """Send one attempt without a request id, and return the response's status and body."""
        return send_request(parse_address(self.address), method, path, None, 120, body, token)

    async def _serve(self, listener):
        self._task = asyncio.current_task()
        self._loop = asyncio.get_running_loop()
        application = build_application(self.controller, 0)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        await web.SockSite(runner, listener).start()
        with suppress(asyncio.CancelledError):
            await self.controller.run()
        await runner.cleanup()
