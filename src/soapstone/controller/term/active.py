"""One term of the active controller: connects the coordinator to sockets, metadata and planners."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec.structs import replace

from soapstone.controller.archive.takeover import add_stored_jobs
from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.environment import (
    ArchiveRequest,
    HistoryRequest,
    PlanFailure,
    PlanRequest,
    RecordWrite,
    RestoredJobs,
)
from soapstone.controller.events.log import EventLog
from soapstone.controller.log.service import LogService
from soapstone.controller.log.witness_sets import describe_roles
from soapstone.controller.metadata.archive import ArchiveStore
from soapstone.controller.metadata.attachments import AttachmentStore
from soapstone.controller.metadata.blobs import read_file_list
from soapstone.controller.metadata.history import read_rows
from soapstone.controller.metadata.layout import DeposedError, Metadata, Term
from soapstone.controller.metadata.store import (
    MAX_OPERATIONS,
    MetadataUnavailableError,
    Transaction,
    WriteRefusedError,
)
from soapstone.controller.metadata.threads import CallKind, MetadataThreads, classify_write
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.options import ControllerOptions
from soapstone.controller.planning.estimates import Estimates
from soapstone.controller.planning.planners import Planners
from soapstone.controller.records.writer import RecordWriter
from soapstone.controller.reports.listing import JobListing
from soapstone.controller.reports.listing_cache import ListingCache
from soapstone.controller.resident.changes import continue_recoveries, record_registry_change
from soapstone.controller.services.backup_reader import BackupReader
from soapstone.controller.services.backup_search import BackupSearch
from soapstone.controller.services.corpus_hashes import CorpusHashes
from soapstone.controller.services.entry_reader import EntryReader
from soapstone.controller.services.maintenance import MetadataMaintenance
from soapstone.controller.services.read_grants import ReadGrants
from soapstone.controller.services.root_checker import RootChecker
from soapstone.controller.shared_calls import (
    CoalescedRead,
    ResumableCalls,
    compute_for_job,
    compute_in_thread,
)
from soapstone.controller.upgrade.token_hashes import TokenHashMigration
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.record import JobRecord
from soapstone.protocol.registry import Registry
from soapstone.protocol.request_order import choose_count_offset
from soapstone.protocol.specification_blobs import BlobTable, Segments, decode_segments
from soapstone.spec.attachments import list_block_ids
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.size_limits import MAX_SPECIFICATION_BYTES
from soapstone.transport.channel import Channel
from soapstone.transport.outbox import Outbox

logger = logging.getLogger(__name__)

_FREQUENT_MESSAGES = (messages.Heartbeat, messages.StepStored, messages.ReadSpecification)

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
        log: LogService,
        metadata: Metadata,
        planners: Planners,
        term: Term,
        nodes: list[Node],
        registry: Registry,
        is_failover: bool,
    ) -> None:
        self.metadata = metadata
        self.attachments = AttachmentStore(metadata, term)
        self.options = options
        self._log = log
        self._roles_key: object = None
        self._planners = planners
        self._term = term
        self._channels: dict[str, Channel] = {}
        self._outbox = Outbox(self._handle_unsent)
        self._logged_generations: dict[tuple[str, messages.FailureKind], int] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._plan_tasks: dict[tuple[str, bool, bool], asyncio.Task[None]] = {}
        self._ended: asyncio.Future[BaseException] = asyncio.get_running_loop().create_future()
        self._has_event = asyncio.Event()
        self._has_advanced = asyncio.Event()
        self._threads = MetadataThreads()
        self._batched_writes: asyncio.Queue[RecordWrite] = asyncio.Queue()
        call_once = self._threads.call_once
        self._stored_term = CoalescedRead(
            partial(call_once, CallKind.TERM_READ, metadata.read_term)
        )
        self._empty_write = CoalescedRead(
            partial(call_once, CallKind.TERM_READ, log.apply, Transaction())
        )
        self.used_fraction = CoalescedRead(
            partial(asyncio.to_thread, metadata.store.read_used_fraction)
        )
        self.has_free_space_until = 0.0
        self.request_count_offset = choose_count_offset()
        self.root_checker = RootChecker(options.data_roots)
        self.backup_reader = BackupReader(options.data_roots)
        self.backup_search = BackupSearch(self.backup_reader, metadata.read_history)
        self.job_calls = ResumableCalls[Any]()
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
            log.status.timeline,
            log.log.state.log_id if log.log.state else "",
        )
        self.read_grants = ReadGrants(self.coordinator, options.secret, options.token)
        self.event_log = EventLog(membership.events, metadata, term, self._threads)
        membership.events.record_event("controller_started", f"{term.controller} is active")
        self.listing = JobListing(self.coordinator)
        self.listing_cache = ListingCache(self.coordinator, self.listing)
        self.estimates = Estimates(self.coordinator, planners)
        self.corpus_hashes = CorpusHashes(self.coordinator, self.wait_until)
        self.released_registry = registry
        self._usage_sequence: int | None = None
        self.maintenance = MetadataMaintenance(
            self.coordinator,
            metadata,
            term,
            self._threads,
            self.attachments,
            self._run_for_job,
        )

    def add_jobs(self, jobs: list[tuple[JobRecord, BlobTable]]) -> None:
        """Take over the stored `jobs` and the archive. Call this in a thread, before `run`."""
        store = ArchiveStore(self.metadata, self._term)
        self._archive_store = store
        self.entry_reader = EntryReader(self.coordinator.archive, store)
        add_stored_jobs(
            self.coordinator.table,
            self.coordinator.archive,
            jobs,
            store.totals,
            store.execute_request,
        )
        self.coordinator.membership.start_timers()

    async def run(self) -> None:
        """Drive the jobs until the term ends with `DeposedError` or an unexpected exception."""
        self._start_task(self._outbox.send_forever())
        self._start_task(self._write_batches_forever())
        loops: list[Callable[[], Awaitable[None]]] = [
            self._advance_forever,
            self._store_registry_forever,
            partial(self.event_log.store_events_forever, self.wait_for_advance),
            self._continue_recoveries,
            partial(self.backup_search.search_forever, self.coordinator, self._start_job_task),
            self.estimates.size_deferred_jobs_forever,
            *self.maintenance.list_loops(),
        ]
        if not self.options.awaits_client:  # `train` hashes the files of its job itself.
            migration = TokenHashMigration(self.coordinator, self.options.data_roots)
            loops.append(migration.upgrade_jobs_forever)
        for loop in loops:
            self._start_task(self._repeat_after_errors(loop))
        try:
            raise await asyncio.shield(self._ended)
        finally:
            self._end_term(DeposedError("the controller is stopping"))
            await asyncio.gather(*self._tasks, return_exceptions=True)
            await self.root_checker.close()

    async def serve_node(self, channel: Channel, join: messages.Join) -> None:
        """Run the session that has begun with `join` on `channel`."""
        if self._ended.done():
            return
        if (refusal := self.coordinator.check_join(join)) is not None:
            logger.warning("refused a node: %s", refusal.reason)
            channel.send(refusal)
            return
        name = join.node.name
        self._end_session(name)
        self._channels[name] = channel
        self.coordinator.handle_join(join)
        if name not in self._channels:
            return
        self.read_grants.handle_join(name)
        logger.info("node %s joined", name)
        self._has_event.set()
        try:
            await self._receive_messages(name, channel)
        finally:
            if self._channels.get(name) is channel:
                self._end_session(name)

    async def confirm_changes(self, writer: RecordWriter) -> None:
        """Return once the changes that a command has made through `writer` are durable."""
        sequence = writer.desired.sequence
        self._check_term()
        writer.flush()
        await self.wait_until(lambda: writer.is_confirmed(sequence))

    def read_history(self, job_id: str, after_step: int, limit: int) -> list[HistoryRow]:
        """Return the first `limit` rows after `after_step`, also while the log cannot release.

        Call this in a thread, and drop the rows after the confirmed step.
        """
        return read_rows(self._log.store, job_id, after_step, limit)

    async def read_block(self, block_id: str) -> bytes | None:
        """Return a compressed block of an attachment, or None."""
        call = self._threads.repeat_call
        return await call(CallKind.OTHER, self.attachments.read_block, block_id)

    async def write_block(self, block_id: str, compressed: bytes) -> None:
        """Store a verified block of an attachment."""
        await self._repeat_call(self.attachments.write_block, block_id, compressed)

    async def confirm_registry(self) -> None:
        """Return once the registry's changes so far are durable, and this term has not ended.

        The periodic record of usage is not awaited, so reads are answered while the log is blocked.
        """
        sequence = self.coordinator.queue.registry.sequence
        sequence -= sequence == self._usage_sequence
        await self.wait_until(lambda: self.released_registry.sequence >= sequence)
        await self.verify_term()

    async def verify_term(self) -> None:
        """Raise `DeposedError` unless this controller is still the active one."""
        if await self._stored_term.read_value() != self._term:
            self._end_term(DeposedError(f"another controller has ended term {self._term.number}"))
        elif self.options.etcd is not None and self._log.log.has_missed_pulse:
            await self._empty_write.read_value()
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
        """Restore `job_id` if it is archived, until the request ends, and read its file list."""
        await self.wait_until(lambda: self.coordinator.load_job(job_id))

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
        key = (request.job_id, request.is_background, request.is_forecast)
        if key in self._plan_tasks:
            self._plan_tasks[key].cancel()
        self._plan_tasks[key] = self._start_job_task(request.job_id, partial(self._plan, request))

    def cancel_plans(self, job_id: str) -> None:
        for key in [key for key in self._plan_tasks if key[0] == job_id]:
            self._plan_tasks.pop(key).cancel()

    def request_history(self, request: HistoryRequest) -> None:
        self._start_job_task(request.job_id, partial(self._read_history, request))

    def request_file_list(self, job_id: str, segments: Segments) -> None:
        self._start_job_task(job_id, partial(self._read_file_list, job_id, segments))

    async def _receive_messages(self, name: str, channel: Channel) -> None:
        member = self.coordinator.membership.members[name]

        pinged_at = -math.inf

        def note_progress() -> None:
            """Heartbeats, and thus pings, wait behind a large message such as a manifest."""
            nonlocal pinged_at
            now = self.get_time()
            member.heard_at = now
            if now - pinged_at >= self.options.timeouts.heartbeat_seconds:
                pinged_at = now
                self.send([name], messages.Ping(unix_time=self.get_unix_time()))

        while True:
            message = await channel.receive(note_progress)
            if self._channels.get(name) is not channel:
                return
            self.coordinator.handle_message(name, message)
            if isinstance(message, messages.GrantsSet):
                self.read_grants.handle_answer(name, message)
            if isinstance(message, messages.WorkerFailed):
                self._log_failure(name, message)
            if not isinstance(message, _FREQUENT_MESSAGES):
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
            self._exchange_log_status()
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

    def _exchange_log_status(self) -> None:
        membership = self.coordinator.membership
        key = (membership.version, membership.drained, membership.drained_by_operator)
        if key != self._roles_key:
            self._roles_key = key
            self._log.update_nodes(describe_roles(membership))
        membership.needed_witnesses = self._log.needed_nodes
        membership.witness_sessions = self._log.session_names
        if membership.log_problem != self._log.status.problem:
            membership.log_problem = self._log.status.problem
            self.coordinator.table.listing_version += 1

    async def _settle_write(self, kind: CallKind, write: RecordWrite) -> None:
        job_id = write.record.job_id
        if block_ids := self._list_new_block_ids(write):
            await self._repeat_call(self.attachments.retain_blocks, job_id, block_ids)
        try:
            await self._threads.repeat_call(kind, self.metadata.write_record, self._term, write)
        except WriteRefusedError as error:  # The next term drops what has built on that write.
            await self._repeat_call(self.metadata.fail_job, self._term, write, str(error))
            raise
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
            try:
                await self._threads.repeat_call(
                    CallKind.BATCH, self.metadata.replace_records, self._term, writes
                )
            except WriteRefusedError:
                for write in writes:
                    await self._settle_write(CallKind.BATCH, write)
            else:
                for write in writes:
                    self._handle_written(write)

    def _handle_written(self, write: RecordWrite) -> None:
        record = write.record
        expected = write.expected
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
        self.coordinator.handle_archive_result(result)
        if isinstance(result, RestoredJobs) and not result.jobs:
            self._wake_waiters()
        self._has_event.set()

    async def _plan(self, request: PlanRequest) -> None:
        self._start_job_task(request.job_id, partial(self._compute_job_hash, request.job_id))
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

    async def _read_file_list(self, job_id: str, segments: Segments) -> None:
        """Read and decode the list of token files of `segments`, and pass it to the job.

        The list's id is its hash, so it can be read from the store while the log cannot release.
        """
        file_list = await self._repeat_call(read_file_list, self._log.store, segments.file_list_id)
        machine = self.coordinator.jobs.get(job_id)
        with suppress(Exception):  # These fill caches. An invalid list fails its job below.
            complete = segments._replace(file_list=file_list)
            specification = await compute_in_thread(decode_segments, complete)
            if machine is not None and machine.record.latest is None:
                await compute_in_thread(compute_job_fingerprint, specification.job)
        self.coordinator.handle_file_list(job_id, file_list)
        self._has_event.set()

    async def _compute_job_hash(self, job_id: str) -> None:
        """Spare the job's first commit the fingerprint of its files."""
        machine = self.coordinator.jobs.get(job_id)
        if machine is not None and not machine.specifications.has_fingerprint:
            job_hash = await compute_for_job(machine.job, compute_job_fingerprint, machine.job)
            machine.specifications.set_fingerprint(job_hash)

    async def _continue_recoveries(self) -> None:
        await self.wait_until(lambda: self.event_log.is_loaded)
        self.event_log.take_pending_events()
        events = (event for block in self.event_log.index.blocks for event in block.events)
        continue_recoveries(self.coordinator.membership.events, events, self.coordinator.jobs)

    async def _store_registry_forever(self) -> None:
        """Write an operator's change at once, and usage periodically while jobs hold nodes."""
        queue = self.coordinator.queue
        written_at = time.monotonic()
        events = self.coordinator.membership.events
        while True:
            await self._has_advanced.wait()
            is_due = time.monotonic() - written_at > USAGE_WRITE_SECONDS
            if is_due and queue.has_unrecorded_usage():
                queue.update_registry()
                self._usage_sequence = queue.registry.sequence
            registry = queue.registry
            if registry.sequence > self.released_registry.sequence:
                await self._repeat_call(self.metadata.write_registry, self._term, registry)
                record_registry_change(events, self.released_registry, registry)
                self.released_registry = registry
                written_at = time.monotonic()

    async def _send_with_blocks(
        self, channels: list[Channel], message: messages.WriteBackup, block_ids: list[str]
    ) -> None:
        read_block = self.read_block
        blocks = {key: block for key in set(block_ids) if (block := await read_block(key))}
        if len(message.job) + sum(map(len, blocks.values())) > MAX_SPECIFICATION_BYTES:
            blocks = {}
        self._outbox.add_message(channels, replace(message, blocks=blocks))

    async def _repeat_after_errors(self, loop: Callable[[], Awaitable[None]]) -> None:
        """Start `loop` again after an exception that does not concern the term."""
        while True:
            try:
                return await loop()
            except (DeposedError, MetadataUnavailableError, WriteRefusedError):
                raise
            except Exception as error:
                name = getattr(loop, "func", loop).__name__.strip("_")
                self.coordinator.isolation.record_error(f"a call of {name}", error)
            await asyncio.sleep(self.options.timeouts.retry_seconds)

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
