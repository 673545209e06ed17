"""A controller's life: stand by, take over when the active one falls silent, and stand by again."""

import asyncio
import logging
import time
from collections.abc import Callable
from typing import TypeVar

from soapstone.controller.active import ActiveController
from soapstone.controller.metadata.checksummed_store import ChecksummedStore
from soapstone.controller.metadata.layout import Leadership, Metadata, Term
from soapstone.controller.metadata.migration import upgrade_store
from soapstone.controller.metadata.store import DeposedError, MetadataUnavailableError
from soapstone.controller.options import ControllerOptions
from soapstone.controller.planning.planners import Planners
from soapstone.controller.prefetch import SpecificationPrefetcher
from soapstone.transport.channel import Channel

logger = logging.getLogger(__name__)

T = TypeVar("T")

STANDBY_REASON = "this controller is standing by"


class Controller:
    """Holds the `active` controller during a term, and None while it stands by.

    `standby_reason` tells clients why it does not serve them.

    The election only avoids duplicate work. Two controllers that both believe they are active
    cannot both write, because the term is a condition of every write.
    """

    def __init__(
        self, name: str, options: ControllerOptions, metadata: Metadata, planners: Planners
    ) -> None:
        self.name = name
        self.options = options
        self.active: ActiveController | None = None
        self.standby_reason = STANDBY_REASON
        self._metadata = metadata
        assert isinstance(metadata.store, ChecksummedStore)
        self.store = metadata.store
        self.store.mark.max_gap_seconds = 2 * options.timeouts.silence_seconds
        self._planners = planners
        self._has_seen_active = False
        self._read_at = time.monotonic()

    @property
    def reaches_metadata(self) -> bool:
        """Whether this controller is active, or has recently started or read who is."""
        age_seconds = time.monotonic() - self._read_at
        return self.active is not None or age_seconds < 2 * self.options.timeouts.silence_seconds

    async def run(self) -> None:
        """Alternate between standby and active until cancelled."""
        while True:
            try:
                await asyncio.to_thread(upgrade_store, self.store)
                await self._serve_term(await self._stand_by())
            except (DeposedError, MetadataUnavailableError) as error:
                logger.warning("standing by: %s", error)
                self.standby_reason = f"{STANDBY_REASON}: {error}"
            await asyncio.sleep(self.options.timeouts.heartbeat_seconds)

    async def serve_node(self, channel: Channel) -> None:
        """Run a node's session. A standby closes the channel, and the node tries again."""
        if self.active is not None:
            await self.active.serve_node(channel)

    async def _stand_by(self) -> Term:
        prefetch = asyncio.create_task(SpecificationPrefetcher(self._metadata).prefetch_forever())
        try:
            return await self._win_election()
        finally:
            prefetch.cancel()

    async def _win_election(self) -> Term:
        """Take over once the pulse has stopped, or at once from this controller's own last term."""
        timeouts = self.options.timeouts
        observed: Leadership | None = None
        changed_at = requested_at = 0.0
        while True:
            previous_at, requested_at = requested_at, time.time()
            leadership = await asyncio.to_thread(self._metadata.read_leadership)
            self.standby_reason, self._read_at = STANDBY_REASON, time.monotonic()
            if leadership != observed:
                self._has_seen_active |= observed is not None
                if observed and abs(time.time() - previous_at) < timeouts.silence_seconds:
                    await asyncio.to_thread(self.store.mark.clear_suspicion)  # Another is active.
                observed, changed_at = leadership, time.monotonic()
            is_silent = time.monotonic() - changed_at > timeouts.silence_seconds
            is_due = self.options.etcd is None
            if self._is_vacant(leadership.term) or is_silent or is_due:
                await asyncio.to_thread(upgrade_store, self.store)
                term = await asyncio.to_thread(self._metadata.begin_term, leadership, self.name)
                if term is not None:
                    await asyncio.to_thread(self.store.mark.clear_suspicion)
                    return term
            await asyncio.sleep(timeouts.heartbeat_seconds / 2)

    def _is_vacant(self, term: Term | None) -> bool:
        """Return whether `term` is this process's, or that of its predecessor in the directory.

        A term with this controller's name that began while this process ran is that of a clone.
        """
        if term is None or term.process_token == self._metadata.process_token:
            return True
        return term.controller == self.name and not self._has_seen_active

    async def _serve_term(self, term: Term) -> None:
        # A clone may end the term while it is being loaded, and must not lose its own in turn.
        is_failover, self._has_seen_active = self._has_seen_active, True
        nodes = await asyncio.to_thread(self._metadata.read_nodes)
        registry = await asyncio.to_thread(self._metadata.load_registry)
        jobs = await self._call_with_pulse(term, self._metadata.load_jobs)
        active = ActiveController(
            self.options,
            self._metadata,
            self._planners,
            term,
            nodes,
            registry,
            is_failover,
        )
        await self._call_with_pulse(term, lambda: active.add_jobs(jobs))
        logger.info("controller %s is active in term %d", self.name, term.number)
        self.active = active
        try:
            await active.run()
        finally:
            self.active = None

    async def _call_with_pulse(self, term: Term, function: Callable[[], T]) -> T:
        """Call `function` in a thread, and keep the standby controllers from ending `term`."""
        call = asyncio.ensure_future(asyncio.to_thread(function))
        interval_seconds = self.options.timeouts.heartbeat_seconds
        try:
            while not (await asyncio.wait([call], timeout=interval_seconds))[0]:
                await asyncio.to_thread(self._metadata.write_pulse, term)
            return call.result()
        finally:
            call.cancel()
