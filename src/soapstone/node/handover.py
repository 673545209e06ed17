"""A node's departure after SIGTERM.

The agent owns the fact that it is leaving, and tells every controller that it joins. So a failover
or a broken connection only interrupts a handover, and does not end it.
"""

import asyncio
import logging
import time
from collections.abc import Callable

from soapstone.node.discovery import MAX_RETRY_SECONDS, has_running_controller
from soapstone.node.options import NodeOptions

logger = logging.getLogger(__name__)

CONTROLLER_TIMEOUT_SECONDS = 30.0
"""If no controller's process has answered for this long, the whole cluster is being stopped. The
time counts from the last session, so nodes that are stopped one after another wait only once.
"""


class Handover:
    """Calls `exit_node` when the node may leave, or when it cannot wait any longer."""

    def __init__(self, options: NodeOptions, exit_node: Callable[[], object]) -> None:
        self.exit_node = exit_node
        self._options = options
        self._task: asyncio.Task[None] | None = None
        self._is_joined = False
        self._answered_at: float | None = None

    @property
    def is_leaving(self) -> bool:
        """Whether the handover has begun."""
        return self._task is not None

    def set_joined(self, is_joined: bool) -> None:
        """Record that a session with the active controller has begun or ended."""
        self._is_joined = is_joined
        self._answered_at = time.monotonic()

    def begin(self) -> None:
        """Begin the handover, unless it has begun. A node that has never joined exits at once."""
        if self._answered_at is None or not self._options.grace_seconds:
            self.exit_node()
        elif self._task is None:
            self._task = asyncio.create_task(self._exit_after_timeout())

    async def _exit_after_timeout(self) -> None:
        grace_seconds = self._options.grace_seconds
        logger.info("handing over work and copies for up to %g s", grace_seconds)
        try:
            await asyncio.wait_for(self._wait_for_outage(), grace_seconds)
            reason = f"no controller has answered for {CONTROLLER_TIMEOUT_SECONDS:g} s"
        except TimeoutError:
            reason = f"--grace-seconds {grace_seconds:g} have passed"
        logger.warning("exiting before the end of the handover: %s", reason)
        self.exit_node()

    async def _wait_for_outage(self) -> None:
        while True:
            if self._is_joined or await has_running_controller(self._options):
                self._answered_at = time.monotonic()
            assert self._answered_at is not None
            if time.monotonic() - self._answered_at >= CONTROLLER_TIMEOUT_SECONDS:
                return
            await asyncio.sleep(MAX_RETRY_SECONDS)
