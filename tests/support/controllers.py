"""Real controller processes without nodes."""

import multiprocessing
import os
import signal

from soapstone.client import Client
from soapstone.client.http import find_channel_address
from soapstone.controller.options import ControllerOptions
from soapstone.controller.server import run_controller
from soapstone.controller.timeouts import Timeouts
from tests.support.commands import wait_until

SECRET = "secret"
TOKEN = "token"
TIMEOUTS = Timeouts(heartbeat_seconds=0.1, silence_seconds=2.0, settle_seconds=0.1)


class ControllerProcess:
    """A context manager. `options` override fields of `ControllerOptions`."""

    def __init__(self, directory, **options):
        defaults = {"secret": SECRET, "token": TOKEN, "timeouts": TIMEOUTS}
        defaults["has_stored_replicas"] = False  # Commands need no node.
        self.options = ControllerOptions(directory=directory, **defaults | options)

    def __enter__(self):
        path = self.options.directory / "address"
        path.unlink(missing_ok=True)
        context = multiprocessing.get_context("spawn")
        self.process = context.Process(target=run_controller, args=[self.options])
        self.process.start()
        wait_until(lambda: path.exists() or not self.process.is_alive())
        self.address = path.read_text()
        self.client = Client(self.address, TOKEN, 120, self.options.certificate_file)
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.join()

    def send_signal(self, signal_number: signal.Signals):
        os.kill(self.process.pid, signal_number)

    def find_channel_address(self):
        """Return the address for nodes, or None unless this controller is the active one."""
        return find_channel_address([self.address], self.options.certificate_file)
