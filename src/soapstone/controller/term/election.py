"""A controller's life: stand by, take over when the active one falls silent, and stand by again."""

import asyncio
import logging
import time
from collections.abc import Coroutine, Iterable
from contextlib import suppress
from typing import Any

from soapstone.controller.log.service import LogService
from soapstone.controller.log.sessions import WitnessSessions
from soapstone.controller.log.state_file import StateFile
from soapstone.controller.log.stored_log import read_head
from soapstone.controller.log.takeover import Evidence, has_enough_witnesses
from soapstone.controller.metadata.checksummed_store import ChecksummedStore
from soapstone.controller.metadata.layout import Leadership, Metadata, Term
from soapstone.controller.metadata.store import (
    DeposedError,
    MetadataUnavailableError,
    WriteRefusedError,
)
from soapstone.controller.metadata.threads import CallKind, MetadataThreads
from soapstone.controller.options import ControllerOptions
from soapstone.controller.planning.planners import Planners
from soapstone.controller.term.active import ActiveController
from soapstone.controller.term.prefetch import SpecificationPrefetcher
from soapstone.controller.upgrade.migration import upgrade_store
from soapstone.controller.upgrade.upgrade_check import explain_upgrade_wait
from soapstone.protocol.messages import Join
from soapstone.protocol.witness import WitnessHello
from soapstone.transport.channel import Channel

logger = logging.getLogger(__name__)

STANDBY_REASON = "this controller is standing by"


class Controller:
    """Has a `log` during a term, and the `active` controller once that log serves.

    `standby_reason` tells clients why it does not serve them. So does `upgrade_problem` while the
    metadata of an earlier release cannot be migrated.

    The election only avoids duplicate work. Two controllers that both believe they are active
    cannot both write, because the term is a condition of every write.
    """

    def __init__(
        self, name: str, options: ControllerOptions, metadata: Metadata, planners: Planners
    ) -> None:
        self.name = name
        self.options = options
        self.active: ActiveController | None = None
        self.log: LogService | None = None
        self._has_woken_nodes = asyncio.Event()
        self.sessions = WitnessSessions(options.timeouts.silence_seconds)
        self.standby_reason = STANDBY_REASON
        self.upgrade_problem: str | None = None
        self._metadata = metadata
        assert isinstance(metadata.store, ChecksummedStore)
        self.store = metadata.store
        self._state_file = StateFile(options.directory / "position")
        self._planners = planners
        self._drained_names: set[str] = set()  # During the wait for an upgrade.
        self._restored_keys: set[str] = set()
        self._has_seen_active = False
        self._read_at = time.monotonic()

    @property
    def reaches_metadata(self) -> bool:
        """Whether this controller has the term, or has recently started or read who has."""
        age_seconds = time.monotonic() - self._read_at
        return self.log is not None or age_seconds < 2 * self._get_silence_seconds()

    @property
    def problem(self) -> str | None:
        """What keeps the cluster from changing its metadata, if this controller knows."""
        return self.log.status.problem if self.log else self.upgrade_problem

    async def run(self) -> None:
        """Alternate between standby and active until cancelled."""
        await _run_until_failure(self.sessions.probe_forever(), self._serve_terms())

    async def serve_node(self, channel: Channel) -> None:
        """Run a node's session. A standby closes all but witness sessions."""
        async with asyncio.timeout(self.options.timeouts.silence_seconds):
            message = await channel.receive()
        if isinstance(message, WitnessHello):
            await self.sessions.serve_witness(channel, message)
        elif isinstance(message, Join) and self.active is not None:
            await self.active.serve_node(channel, message)

    async def wait_for_takeover(self, timeout_seconds: float) -> None:
        """Return once this controller is active, or after `wake_nodes` or the timeout."""
        if self.active is None:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._has_woken_nodes.wait(), timeout_seconds)

    def wake_nodes(self) -> None:
        """End the present calls of `wait_for_takeover`."""
        self._has_woken_nodes.set()
        self._has_woken_nodes = asyncio.Event()

    def give_up_nodes(self, names: Iterable[str]) -> None:
        """End the wait for the absent ones among the nodes `names`, which an operator drains."""
        if self.log is not None:
            self.log.call_soon(self.log.log.retire_nodes, tuple(names))
        else:
            self._drained_names.update(names)

    async def _serve_terms(self) -> None:
        while True:
            try:
                await self._prepare_store()
                await self._serve_term(await self._stand_by())
            except (DeposedError, MetadataUnavailableError, WriteRefusedError) as error:
                logger.warning("standing by: %s", error)
                self.standby_reason = f"{STANDBY_REASON}: {error}"
            await asyncio.sleep(self.options.timeouts.heartbeat_seconds)

    async def _prepare_store(self) -> None:
        """Migrate older metadata. If any node has a replica, that will replace the result."""
        self.store.mark.accept_rollback()
        max_node_count = self.options.expected_node_count if self.options.is_embedded else None
        while not any(hello.status.state for hello in self.sessions.hellos.values()):
            arguments = (dict(self.sessions.hellos), max_node_count, set(self._drained_names))
            problem = await asyncio.to_thread(explain_upgrade_wait, self.store, *arguments)
            if problem is None:
                break
            if problem != self.upgrade_problem:
                logger.warning("%s", problem)
            self.upgrade_problem = problem
            self._read_at = time.monotonic()
            await asyncio.sleep(self.options.timeouts.heartbeat_seconds / 2)
        self.upgrade_problem = None
        await asyncio.to_thread(upgrade_store, self.store)

    async def _stand_by(self) -> Term:
        prefetch = asyncio.create_task(SpecificationPrefetcher(self._metadata).prefetch_forever())
        try:
            return await self._win_election()
        finally:
            prefetch.cancel()

    async def _win_election(self) -> Term:
        """Take over once the pulse has stopped, or at once from this controller's own last term.

        The pulse of a blocked controller does not count while this one could release writes. That
        must last twice as long, because this one may notice the same dead nodes one probe later.
        """
        timeouts = self.options.timeouts
        observed: Leadership | None = None
        changed_at = 0.0
        unblocked_at = 0.0
        while True:
            leadership = await asyncio.to_thread(self._metadata.read_leadership)
            self.standby_reason = STANDBY_REASON
            self._read_at = time.monotonic()
            has_changed = leadership != observed
            if has_changed:
                self._has_seen_active |= observed is not None
                is_same_term = observed is not None and observed.term == leadership.term
                if not (is_same_term and leadership.is_blocked and await self._has_witnesses()):
                    unblocked_at = time.monotonic()
                changed_at = time.monotonic()
                observed = leadership
            silent_seconds = time.monotonic() - changed_at
            blocked_seconds = time.monotonic() - unblocked_at
            is_silent = max(silent_seconds, blocked_seconds / 2) > self._get_silence_seconds()
            if self._is_vacant(leadership.term) or is_silent or self.options.etcd is None:
                await self._prepare_store()
                term = await asyncio.to_thread(self._metadata.begin_term, leadership, self.name)
                if term is not None:
                    return term
            elif has_changed:
                await asyncio.to_thread(self._record_state, is_same_term)
            await asyncio.sleep(timeouts.heartbeat_seconds / 2)

    def _get_silence_seconds(self) -> float:
        """Return the time after which a pulse is overdue. It takes up to four requests."""
        return self.options.timeouts.silence_seconds + 4 * self.store.delay_seconds

    async def _has_witnesses(self) -> bool:
        """Return whether this controller has sessions with enough witnesses to serve."""
        head = await asyncio.to_thread(read_head, self.store)
        return has_enough_witnesses(head, self.sessions.hellos.values())

    def _record_state(self, has_pulse: bool) -> None:
        head = read_head(self.store)
        if head.fault is None and (state := head.state):
            is_serving = state.released.epoch == state.position.epoch
            self._state_file.record_state(state, is_latest=has_pulse and is_serving)

    def _is_vacant(self, term: Term | None) -> bool:
        """Return whether `term` is this process's, or that of its predecessor in the directory.

        A term with this controller's name that began while this process ran is that of a clone.
        """
        if term is None or term.process_token == self._metadata.process_token:
            return True
        return term.controller == self.name and not self._has_seen_active

    async def _serve_term(self, term: Term) -> None:
        # A clone may end the term while it is being loaded, and must not lose its own in turn.
        is_failover = self._has_seen_active
        self._has_seen_active = True
        options = self.options
        hellos = self.sessions.hellos.values()
        evidence = Evidence(
            self._state_file.state,
            self.store.mark.cluster_id,
            options.has_stored_replicas,
            has_lost_keys=not self.store.lost_keys <= {"pulse", "term", *self._restored_keys},
            promised_epoch=max((h.status.promised_epoch for h in hellos), default=0),
            wait_seconds=self._state_file.get_wait_seconds(options.timeouts),
        )
        arguments = (self.store, term, options, evidence, self._state_file)
        log = await asyncio.to_thread(LogService, *arguments)
        self.log = log
        try:
            await _run_until_failure(
                log.run(self.sessions),
                self._pulse_forever(term, log),
                self._serve_jobs(term, log, is_failover),
            )
        finally:
            self.active = None
            self.log = None

    async def _serve_jobs(self, term: Term, log: LogService, is_failover: bool) -> None:
        await asyncio.wrap_future(log.has_started)
        self._restored_keys = set(self.store.lost_keys)
        metadata = Metadata(log)
        metadata.prefetched = self._metadata.prefetched
        self._metadata.prefetched = {}
        nodes = await asyncio.to_thread(metadata.read_nodes)
        registry = await asyncio.to_thread(metadata.load_registry)
        jobs = await asyncio.to_thread(metadata.load_jobs)
        active = ActiveController(
            self.options, log, metadata, self._planners, term, nodes, registry, is_failover
        )
        await asyncio.to_thread(active.add_jobs, jobs)
        del jobs
        logger.info("controller %s is active in term %d", self.name, term.number)
        self.active = active
        self.wake_nodes()
        await active.run()

    async def _pulse_forever(self, term: Term, log: LogService) -> None:
        """Keep the term. A controller without metadata releases its nodes to one that has it."""
        options = self.options
        threads = MetadataThreads()
        logged_problem = log.status.problem
        while True:
            await asyncio.sleep((2 if self.active else 1) * options.timeouts.heartbeat_seconds)
            started_at = time.monotonic()
            timeout_seconds = 2 * self._get_silence_seconds() if options.etcd else None
            try:
                async with asyncio.timeout(timeout_seconds):
                    is_blocked = await self._is_blocked(log)
                    write_pulse = self._metadata.write_pulse
                    await threads.repeat_call(CallKind.HEARTBEAT, write_pulse, term, is_blocked)
            except TimeoutError:
                raise DeposedError("the metadata store is unreachable") from None
            log.call_soon(log.log.record_pulse, started_at)
            if log.status.problem not in (None, logged_problem):
                logger.warning("%s", log.status.problem)
            logged_problem = log.status.problem
            if options.is_embedded and len(self.sessions.hellos) >= options.expected_node_count > 0:
                names = {item.name for item in log.status.witnesses}  # No other nodes exist.
                self.give_up_nodes(names - self.sessions.hellos.keys())

    async def _is_blocked(self, log: LogService) -> bool:
        """Return whether `log` releases nothing, for a cause that a standby may not share."""
        stall_seconds = self.options.timeouts.stall_seconds + 10 * self.store.delay_seconds
        if time.monotonic() - log.advanced_at > stall_seconds:
            return True
        with suppress(MetadataUnavailableError):
            return log.status.problem is not None and not await self._has_witnesses()
        return False


async def _run_until_failure(*coroutines: Coroutine[Any, Any, None]) -> None:
    """Run `coroutines` until one raises an exception. Then cancel the others, and raise it."""
    # A `TaskGroup` would drop a cancellation that coincides with an exception.
    tasks = list(map(asyncio.create_task, coroutines))
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
        for task in done:
            task.result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
