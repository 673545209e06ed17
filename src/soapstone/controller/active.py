"""One term of the active controller: connects the coordinator to sockets, metadata and planners."""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from typing import Any

from msgspec.structs import replace

from soapstone.controller.archive.requests import ArchiveRequest, RestoredJobs
from soapstone.controller.archive.takeover import add_stored_jobs
from soapstone.controller.backup_reader import BackupReader
from soapstone.controller.coordinator import Coordinator
from soapstone.controller.corpus_hashes import CorpusHashes
from soapstone.controller.entry_reader import EntryReader
from soapstone.controller.environment import (
    HistoryRequest,
    PlanFailure,
    PlanRequest,
    RebalanceRequest,
    RecordWrite,
)
from soapstone.controller.job.writer import RecordWriter
from soapstone.controller.listing import JobListing
from soapstone.controller.listing_cache import ListingCache
from soapstone.controller.maintenance import MetadataMaintenance
from soapstone.controller.membership import Membership, abbreviate_list
from soapstone.controller.metadata.archive import ArchiveStore
from soapstone.controller.metadata.attachments import AttachmentStore
from soapstone.controller.metadata.layout import DeposedError, Metadata, Term
from soapstone.controller.metadata.rollback import read_rollback, write_rollback
from soapstone.controller.metadata.store import MAX_OPERATIONS, MetadataUnavailableError
from soapstone.controller.metadata.threads import CallKind, MetadataThreads, classify_write
from soapstone.controller.options import ControllerOptions
from soapstone.controller.planning.estimates import Estimates
from soapstone.controller.planning.planners import Planners
from soapstone.controller.read_grants import ReadGrants
from soapstone.controller.replication.placement import COPY_COUNT, count_hosts
from soapstone.controller.restore.acknowledgement import PendingCommand
from soapstone.controller.restore.block_mirror import BlockMirror
from soapstone.controller.restore.evidence import RollbackCause, StoredRollback
from soapstone.controller.restore.host_file import HostFile
from soapstone.controller.restore.registry_mirror import RegistryMirror
from soapstone.controller.restore.stored_copies import expects_two_hosts
from soapstone.controller.root_checker import RootChecker
from soapstone.controller.shared_calls import CoalescedRead, ResumableCalls
from soapstone.protocol import messages
from soapstone.protocol.record import JobRecord, Sizing
from soapstone.protocol.registry import Registry
from soapstone.protocol.request_order import choose_count_offset
from soapstone.protocol.specification_blobs import BlobTable
from soapstone.spec.attachments import list_block_ids
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.size_limits import MAX_SPECIFICATION_BYTES
from soapstone.transport.channel import Channel
from soapstone.transport.outbox import Outbox

logger = logging.getLogger(__name__)

TICK_SECONDS = 0.05
MIN_ADVANCE_INTERVAL_SECONDS = 0.002
USAGE_WRITE_SECONDS = 2.0


class ActiveController:
    """The `Environment` of the coordinator in a controller process.

    Nothing outlives the term: a controller that becomes active again starts from the metadata.
    """

    def __init__(
        self,
        options: ControllerOptions,
        metadata: Metadata,
        planners: Planners,
        term: Term,
        nodes: list[Node],
        registry: Registry,
        is_failover: bool,
        host_file: HostFile,
    ) -> None:
        self.metadata = metadata
        self.attachments = AttachmentStore(metadata, term)
        self.options = options
        self._planners = planners
        self._term = term
        self._host_file = host_file
        self._stored_rollback: StoredRollback | None = None
        self._channels: dict[str, Channel] = {}
        self._outbox = Outbox(self._handle_unsent)
        self._logged_generations: dict[tuple[str, messages.FailureKind], int] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._plan_tasks: dict[tuple[str, bool], asyncio.Task[None]] = {}
        self._ended: asyncio.Future[BaseException] = asyncio.get_running_loop().create_future()
        self._has_event = asyncio.Event()
        self._has_advanced = asyncio.Event()
        self._threads = MetadataThreads()
        self._batched_writes: asyncio.Queue[RecordWrite] = asyncio.Queue()
        call_once = self._threads.call_once
        self._stored_term = CoalescedRead(
            partial(call_once, CallKind.TERM_READ, metadata.read_term)
        )
        self.used_fraction = CoalescedRead(
            partial(asyncio.to_thread, metadata.store.read_used_fraction)
        )
        self.has_free_space_until = 0.0
        self.request_count_offset = choose_count_offset()
        self.root_checker = RootChecker(options.data_roots)
        self.backup_reader = BackupReader(options.data_roots)
        self.admissions = ResumableCalls[Sizing | None]()
        membership = Membership(
            self, options.timeouts, nodes, options.expected_node_count, is_failover
        )
        network = Cluster((), options.rack_uplink_gbit_s, options.round_trip_ms)
        membership.may_start_workers = not options.awaits_client
        self.coordinator = Coordinator(
            term.controller,
            self,
            options.timeouts,
            membership,
            network,
            registry,
            options.data_roots,
        )
        if options.is_embedded:
            self.coordinator.restoration.reports.max_node_count = options.expected_node_count
        self._registry_mirror = RegistryMirror(self.coordinator, options.token)
        self.read_grants = ReadGrants(self.coordinator, options.secret, options.token)
        self.block_mirror = BlockMirror(self.coordinator, self.attachments, self._threads)
        self.listing = JobListing(self.coordinator)
        self.listing_cache = ListingCache(self.coordinator, self.listing)
        self.estimates = Estimates(self.coordinator, planners)
        self.corpus_hashes = CorpusHashes(self.coordinator, options.data_roots)
        self._registry_sequence = registry.sequence
        self._maintenance = MetadataMaintenance(
            self.coordinator,
            metadata,
            term,
            self._threads,
            self.attachments,
            self.block_mirror,
            self._run_for_job,
            host_file,
        )

    def add_jobs(self, jobs: list[tuple[JobRecord, BlobTable]]) -> None:
        """Take over the stored `jobs` and the archive. Call this in a thread, before `run`."""
        store = self._archive_store = ArchiveStore(self.metadata, self._term)
        self.entry_reader = EntryReader(self.coordinator.archive, store)
        add_stored_jobs(self.coordinator, jobs, store.totals, store.execute_request)
        rollback = self._stored_rollback = read_rollback(self.metadata.store)
        is_corrupt = any(map(self.metadata.store.list_corrupt_keys, ("registry", "jobs/")))
        if is_corrupt and not (rollback and rollback.cause.is_strong):
            rollback = StoredRollback(RollbackCause.CORRUPTION)
        if rollback is not None:
            restoration = self.coordinator.restoration
            restoration.reports.reported_hosts |= self._host_file.hosts
            restoration.resume_rollback(rollback)
        self.coordinator.membership.start_timers()

    async def run(self) -> None:
        """Drive the jobs until the term ends with `DeposedError` or an unexpected exception."""
        self._start_task(self._outbox.send_forever())
        self._start_task(self._advance_forever())
        self._start_task(self._write_batches_forever())
        self._start_task(self._store_registry_forever())
        self._start_task(self.block_mirror.synchronize_forever())
        self._start_task(self._pulse_forever())
        self._start_task(self.estimates.size_deferred_jobs_forever())
        if not self.options.awaits_client:  # `train` hashes the files of its job itself.
            self._start_task(self.corpus_hashes.upgrade_jobs_forever())
        for loop in self._maintenance.list_loops():
            self._start_task(loop)
        try:
            raise await asyncio.shield(self._ended)
        finally:
            self._end_term(DeposedError("the controller is stopping"))
            await asyncio.gather(*self._tasks, return_exceptions=True)
            await self.root_checker.close()

    async def serve_node(self, channel: Channel) -> None:
        """Run the session of the node on `channel`."""
        async with asyncio.timeout(self.options.timeouts.silence_seconds):
            join = await channel.receive()
        if not isinstance(join, messages.Join) or self._ended.done():
            return
        if (refusal := self.coordinator.check_join(join)) is not None:
            logger.warning("refused a node: %s", refusal.reason)
            channel.send(refusal)
            return
        name = join.node.name
        with self._guard_coordinator():
            self._end_session(name)
            self._channels[name] = channel
            join = self.coordinator.handle_join(join)
            self._registry_mirror.handle_join(join)
            self.read_grants.handle_join(name)
        logger.info("node %s joined", name)
        self._has_event.set()
        try:
            await self._receive_messages(name, channel)
        finally:
            if self._channels.get(name) is channel:
                with self._guard_coordinator():
                    self._end_session(name)

    async def confirm_changes(self, writer: RecordWriter) -> None:
        """Return once the changes that a command has made through `writer` are durable."""
        sequence = writer.desired.sequence
        self._check_term()
        writer.flush()
        await self.wait_until(lambda: writer.is_confirmed(sequence))

    def check_two_hosts(self) -> None:
        """Refuse a command whose caller must learn its result, unless two hosts can store it."""
        membership = self.coordinator.membership
        unwritable_names = set(self._registry_mirror.list_unwritable_nodes())
        nodes = (member.node for member in membership.list_writable())
        host_count = count_hosts(node for node in nodes if node.name not in unwritable_names)
        if (
            host_count < COPY_COUNT
            and expects_two_hosts(membership)
            and not self.options.is_embedded
        ):
            raise MetadataUnavailableError(
                "nothing was changed, because a restore of the metadata could undo it. The command "
                "needs two hosts that can store it, unless `drain` has given up the "
                f"others{self._describe_unable_stores()}"
            )

    async def confirm_command(
        self, writer: RecordWriter, needs_two_hosts: bool = True, subject: str | None = None
    ) -> None:
        """Like `confirm_changes`, but return once they would also survive a restore."""
        command = PendingCommand(self.coordinator, self._registry_mirror, writer)
        await self.confirm_changes(writer)
        await self.wait_until(partial(self._is_accepted_step_stored, writer.desired.job_id))
        subject = subject or f"the command on job {writer.desired.job_id}"
        await self._wait_for_copies(command.is_durable, needs_two_hosts, subject)

    @asynccontextmanager
    async def accept_new_job(self, job_id: str, start_step: int) -> AsyncIterator[None]:
        """The body may create `job_id`, which no term then takes for a job of the old metadata."""
        evidence, jobs = self.coordinator.restoration.evidence, self.coordinator.jobs
        try:
            while evidence.is_strong and not self._is_rollback_over() and job_id not in jobs:
                evidence.accepted_steps[job_id] = start_step
                if self._is_accepted_step_stored(job_id):
                    break
                await self.wait_for_advance()
            yield
        finally:
            if job_id not in jobs:
                evidence.accepted_steps.pop(job_id, None)

    async def copy_blocks(self, block_ids: Iterable[str]) -> None:
        """Return once two hosts have stored `block_ids`, or all possible writes have ended."""
        for block_id in () if self.options.is_embedded else block_ids:
            await self.block_mirror.send_missing_copies(block_id)
            await self.wait_until(partial(self.block_mirror.is_settled, block_id))

    async def confirm_blocks(self, block_ids: Iterable[str]) -> None:
        """Refuse a command that begins to use `block_ids`, unless two hosts have stored them.

        A resumed job may name blocks that are lost, and those are not awaited.
        """
        mirror, membership = self.block_mirror, self.coordinator.membership
        due_ids = {block_id for block_id in block_ids if not mirror.has_two_copies(block_id)}
        if self.options.is_embedded or not due_ids:
            return
        lost_ids = await asyncio.to_thread(self.attachments.list_missing_blocks, list(due_ids))
        for block_id in sorted(due_ids.difference(lost_ids)):
            await self.copy_blocks([block_id])
            lacks_copy = expects_two_hosts(membership) and not mirror.has_two_copies(block_id)
            if lacks_copy and await mirror.read_block(block_id):
                names = mirror.list_blocking_nodes(block_id)
                suffix = f"; the writes of {abbreviate_list(names)} have failed" if names else ""
                raise MetadataUnavailableError(
                    "nothing was changed, because two hosts must store the job's tokenizer files, "
                    f"unless `drain` has given up the others{suffix}"
                    + membership.describe_unavailable()
                )

    async def confirm_registry_command(self, needs_two_hosts: bool = True) -> None:
        """Like `confirm_registry`, but return once the changes would also survive a restore."""
        sequence = self.coordinator.queue.registry.sequence
        await self.confirm_registry()
        is_stored = partial(self._registry_mirror.is_stored, sequence)
        await self._wait_for_copies(is_stored, needs_two_hosts, "the command")

    async def confirm_registry(self) -> None:
        """Return once the registry's changes so far are durable, and this term has not ended."""
        sequence = self.coordinator.queue.registry.sequence
        await self.wait_until(lambda: self._registry_sequence >= sequence)
        await self.verify_term()

    async def verify_term(self) -> None:
        """Raise `DeposedError` unless this controller is still the active one."""
        if await self._stored_term.read_value() != self._term:
            self._end_term(DeposedError(f"another controller has ended term {self._term.number}"))
        self._check_term()

    async def wait_until(self, condition: Callable[[], bool]) -> None:
        """Return once `condition` holds. Raise `DeposedError` if the term ends first."""
        while not condition():
            await self.wait_for_advance()

    async def wait_for_advance(self) -> None:
        """Return after the coordinator's next advance. Raise `DeposedError` if the term is over."""
        self._check_term()
        await self._has_advanced.wait()

    async def load_job(self, job_id: str) -> None:
        """Restore `job_id` if it is archived. It then stays restored until the request ends."""
        archive, reports = self.coordinator.archive, self.coordinator.restoration.reports
        # A corrupt record or specification returns from a node.
        await self.wait_until(lambda: archive.load_job(job_id) and not reports.is_probing(job_id))

    def get_time(self) -> float:
        return time.monotonic()

    def get_unix_time(self) -> float:
        return time.time()

    def send(self, names: Iterable[str], message: messages.ToAgent) -> None:
        channels = [self._channels[name] for name in names if name in self._channels]
        if (
            isinstance(message, messages.WriteBackup)
            and not message.is_check_only
            and (block_ids := list_block_ids(self.coordinator.jobs[message.job_id].job))
        ):
            send_message = partial(self._send_with_blocks, channels, message, block_ids)
            self._start_job_task(message.job_id, send_message)
        else:
            self._outbox.add_message(channels, message)

    def disconnect(self, name: str) -> None:
        logger.warning("node %s disconnected", name)
        self._channels.pop(name).close()

    def write_record(self, write: RecordWrite) -> None:
        if (kind := classify_write(write)) is CallKind.BATCH:
            self._batched_writes.put_nowait(write)
        else:
            self._start_task(self._settle_write(kind, write))

    def access_archive(self, request: ArchiveRequest) -> None:
        self._start_task(self._access_archive(request))

    def request_plan(self, request: PlanRequest) -> None:
        key = (request.job_id, request.is_background)
        if key in self._plan_tasks:
            self._plan_tasks[key].cancel()
        self._plan_tasks[key] = self._start_job_task(request.job_id, partial(self._plan, request))

    def request_history(self, request: HistoryRequest) -> None:
        self._start_job_task(request.job_id, partial(self._read_history, request))

    def request_rebalance(self, request: RebalanceRequest) -> None:
        self._start_job_task(request.job_id, partial(self._rebalance, request))

    def _is_accepted_step_stored(self, job_id: str) -> bool:
        step = self.coordinator.restoration.evidence.accepted_steps.get(job_id)
        stored_steps = self._stored_rollback.accepted_steps if self._stored_rollback else ()
        return step is None or (job_id, step) in stored_steps or self._is_rollback_over()

    def _is_rollback_over(self) -> bool:
        return self.coordinator.restoration.evidence.is_resolved and self._stored_rollback is None

    async def _wait_for_copies(
        self, is_stored: Callable[[bool], bool], needs_two_hosts: bool, subject: str
    ) -> None:
        """Say what is missing once all possible copies exist. The client repeats the request.

        The nodes of an embedded cluster share the metadata's disk, so they add no safety.
        """
        needs_two_hosts = needs_two_hosts and not self.options.is_embedded
        if needs_two_hosts:  # A successor that knew fewer hosts would not wait for two.
            await self._maintenance.store_new_nodes()
        await self.wait_until(partial(is_stored, False))
        if not is_stored(needs_two_hosts):
            raise MetadataUnavailableError(
                f"{subject} has taken effect, but a restore of the metadata could undo it, so it "
                "is not acknowledged until two hosts can store it, or `drain` has given up the "
                f"others{self._describe_unable_stores()}"
            )

    def _describe_unable_stores(self) -> str:
        names = self._registry_mirror.list_unwritable_nodes()
        suffix = f"; full or unwritable disk: {abbreviate_list(names)}" if names else ""
        return self.coordinator.membership.describe_unavailable() + suffix

    async def _receive_messages(self, name: str, channel: Channel) -> None:
        member = self.coordinator.membership.members[name]

        pinged_at = -math.inf

        def note_progress() -> None:
            """Heartbeats, and thus pings, wait behind a large message such as a manifest."""
            nonlocal pinged_at
            now = member.heard_at = self.get_time()
            if now - pinged_at >= self.options.timeouts.heartbeat_seconds:
                pinged_at = now
                self.send([name], messages.Ping(unix_time=self.get_unix_time()))

        while True:
            message = await channel.receive(note_progress)
            if self._channels.get(name) is not channel:
                return
            with self._guard_coordinator():
                self.coordinator.handle_message(name, message)
            if isinstance(message, messages.GrantsSet):
                self.read_grants.handle_answer(name, message)
            if isinstance(message, messages.BlockRead):
                self.block_mirror.handle_answer(name, message)
            if isinstance(message, messages.BlockStored):
                self.block_mirror.handle_stored(name, message)
            if isinstance(message, messages.RegistryStored):
                self._registry_mirror.handle_answer(name, message)
            if isinstance(message, messages.WorkerFailed):
                self._log_failure(name, message)
            if not isinstance(message, messages.Heartbeat | messages.StepStored):
                self._has_event.set()

    def _handle_unsent(self, message: object, error: Exception) -> None:
        """Fail the job of a `message` that cannot be encoded. Other jobs continue."""
        logger.error("a %s message was not sent: %s", type(message).__name__, error)
        if not isinstance(message, messages.JobMessage):
            return
        if (job := self.coordinator.jobs.get(message.job_id)) is not None and job.is_active:
            job.fail(f"its {type(message).__name__} message cannot be sent to a node: {error}")
            job.writer.flush()

    def _log_failure(self, name: str, failure: messages.WorkerFailed) -> None:
        """Log a generation's first failure of each kind. Every peer reports a lost worker."""
        key = failure.job_id, failure.kind
        if self._logged_generations.get(key, 0) < failure.generation:
            self._logged_generations[key] = failure.generation
            logger.warning("job %s, node %s: %s", failure.job_id, name, failure.reason)

    def _end_session(self, name: str) -> None:
        if name in self._channels:
            self.disconnect(name)
            self.coordinator.handle_disconnect(name)
            self._has_event.set()

    async def _advance_forever(self) -> None:
        """Advance after events and on a timer, using at most about a quarter of the time."""
        while True:
            self._has_event.clear()
            started_at = time.monotonic()
            self._registry_mirror.advance()
            self.coordinator.advance()
            self.read_grants.publish_grants()
            self._wake_waiters()
            busy_seconds = time.monotonic() - started_at
            await asyncio.sleep(
                max(MIN_ADVANCE_INTERVAL_SECONDS, min(3 * busy_seconds, TICK_SECONDS))
            )
            with suppress(TimeoutError):
                async with asyncio.timeout(TICK_SECONDS):
                    await self._has_event.wait()

    async def _settle_write(self, kind: CallKind, write: RecordWrite) -> None:
        job_id = write.record.job_id
        if block_ids := self._list_new_block_ids(write):
            await self._repeat_call(self.attachments.retain_blocks, job_id, block_ids)
        await self._threads.repeat_call(kind, self.metadata.write_record, self._term, write)
        if write.record.is_deleted:
            await self._repeat_call(self.attachments.release_blocks, job_id)
        self._handle_written(write)

    def _list_new_block_ids(self, write: RecordWrite) -> list[str]:
        """Return the job's blocks if `write` submits, updates or restores its specification."""
        machine = self.coordinator.jobs.get(write.record.job_id)
        if machine is not None and write.record.specification_id in write.blobs:
            with machine.isolate_errors():
                return list_block_ids(machine.job)
        return []

    async def _write_batches_forever(self) -> None:
        queue = self._batched_writes
        while True:
            writes = [await queue.get()]
            writes += [queue.get_nowait() for _ in range(min(queue.qsize(), MAX_OPERATIONS - 2))]
            await self._threads.repeat_call(
                CallKind.BATCH, self.metadata.replace_records, self._term, writes
            )
            for write in writes:
                self._handle_written(write)

    def _handle_written(self, write: RecordWrite) -> None:
        record, expected = write.record, write.expected
        if expected is None or (record.state, record.reason) != (expected.state, expected.reason):
            suffix = f": {record.reason}" if record.reason else ""
            logger.info(
                "job %s is %s at step %d%s", record.job_id, record.state, record.step, suffix
            )
        self.coordinator.handle_written(record.job_id)
        self._has_event.set()

    async def _access_archive(self, request: ArchiveRequest) -> None:
        execute_request = self._archive_store.execute_request
        result = await self._threads.repeat_call(CallKind.ARCHIVE, execute_request, request)
        self.coordinator.archive.handle_result(result)
        if isinstance(result, RestoredJobs) and not result.jobs:
            self._wake_waiters()
        self._has_event.set()

    async def _plan(self, request: PlanRequest) -> None:
        result = await self._planners.plan(request)
        if isinstance(result, PlanFailure):
            logger.warning("job %s has no plan: %s", request.job_id, result.reason)
        self.coordinator.handle_plan(request, result)
        self._has_event.set()

    async def _read_history(self, request: HistoryRequest) -> None:
        arguments = (request.job_id, request.steps.start - 1, len(request.steps))
        rows = await self._repeat_call(self.metadata.read_history, *arguments)
        self.coordinator.handle_history(request, rows)
        self._has_event.set()

    async def _rebalance(self, request: RebalanceRequest) -> None:
        result = await self._planners.rebalance(request)
        if isinstance(result, PlanFailure):
            logger.warning("job %s has no new schedule: %s", request.job_id, result.reason)
        else:
            logger.info("job %s: rebalancing gains %.3f", request.job_id, result.relative_gain)
        self.coordinator.handle_rebalance(request, result)

    async def _pulse_forever(self) -> None:
        """Keep the term. A controller without metadata releases its nodes to one that has it."""
        timeouts = self.options.timeouts
        while True:
            try:
                async with asyncio.timeout(
                    2 * timeouts.silence_seconds if self.options.etcd else None
                ):
                    await self._threads.repeat_call(
                        CallKind.HEARTBEAT, self.metadata.write_pulse, self._term
                    )
            except TimeoutError:
                raise DeposedError("the metadata store is unreachable") from None
            await asyncio.sleep(2 * timeouts.heartbeat_seconds)

    async def _store_registry_forever(self) -> None:
        """Write an operator's change at once, and usage periodically while jobs hold nodes."""
        queue, written_at = self.coordinator.queue, time.monotonic()
        while True:
            await self._has_advanced.wait()
            is_due = time.monotonic() - written_at > USAGE_WRITE_SECONDS
            if is_due and queue.has_unrecorded_usage():
                queue.update_registry()
            registry = queue.registry
            await self._store_rollback()
            if registry.sequence > self._registry_sequence:
                await self._repeat_call(self.metadata.write_registry, self._term, registry)
                self._registry_mirror.publish_registry(registry)
                self._registry_sequence, written_at = registry.sequence, time.monotonic()

    async def _store_rollback(self) -> None:
        """Let the next controller continue a wait for nodes, until their reports are durable."""
        rollback = self.coordinator.restoration.get_unresolved_rollback()
        is_durable = self._registry_sequence >= self.coordinator.queue.registry.sequence
        if rollback != self._stored_rollback and (rollback is not None or is_durable):
            await self._repeat_call(write_rollback, self.metadata.store, self._term, rollback)
            self._stored_rollback = rollback

    async def _send_with_blocks(
        self, channels: list[Channel], message: messages.WriteBackup, block_ids: list[str]
    ) -> None:
        read_block = self.block_mirror.read_block
        blocks = {key: block for key in set(block_ids) if (block := await read_block(key))}
        if len(message.job) + sum(map(len, blocks.values())) > MAX_SPECIFICATION_BYTES:
            blocks = {}
        self._outbox.add_message(channels, replace(message, blocks=blocks))

    def _start_job_task(
        self, job_id: str, work: Callable[[], Awaitable[None]]
    ) -> asyncio.Task[None]:
        return self._start_task(self._run_for_job(job_id, work))

    async def _run_for_job(self, job_id: str, work: Callable[[], Awaitable[None]]) -> None:
        """Let an exception of `work` fail the job `job_id`, instead of ending the term."""
        try:
            await work()
        except DeposedError:
            raise
        except Exception:
            if (job := self.coordinator.jobs.get(job_id)) is not None:
                with job.isolate_errors():
                    raise

    async def _repeat_call(self, function: Callable[..., Any], *arguments: object) -> Any:
        return await self._threads.repeat_call(CallKind.OTHER, function, *arguments)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        if self._ended.done():
            task.cancel()
        return task

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()) is not None:
            self._end_term(error)

    @contextmanager
    def _guard_coordinator(self) -> Iterator[None]:
        """End the term if the coordinator raises, because its state is then undefined."""
        try:
            yield
        except Exception as error:
            self._end_term(error)

    def _end_term(self, error: BaseException) -> None:
        if self._ended.done():
            return
        self._ended.set_result(error)
        for task in self._tasks:
            task.cancel()
        while self._channels:
            self._channels.popitem()[1].close()
        self._wake_waiters()

    def _check_term(self) -> None:
        if self._ended.done():
            raise DeposedError(f"term {self._term.number} has ended")

    def _wake_waiters(self) -> None:
        self._has_advanced.set()
        self._has_advanced.clear()
