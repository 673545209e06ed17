"""A node's witness sessions: one with each controller, active or not, all on one replica."""

import asyncio
import logging
import queue
import time
from concurrent.futures import Future
from contextlib import closing, suppress
from pathlib import Path

from soapstone.node.discovery import MAX_RETRY_SECONDS, connect_as_witness, generate_delays
from soapstone.node.options import NodeOptions
from soapstone.node.session import receive_unless_silent
from soapstone.protocol.versions import VERSIONS
from soapstone.protocol.witness import (
    Append,
    Page,
    Promise,
    ReadStatus,
    ReplicaStatus,
    ToWitness,
    WitnessHello,
)
from soapstone.storage.cluster_identity import ClusterIdentityFile
from soapstone.storage.errors import DiskError
from soapstone.storage.legacy_files import LegacyFiles
from soapstone.storage.replica_files import REPLICA_DIRECTORY_NAME, ReplicaFiles
from soapstone.storage.service import log_errors, start_daemon
from soapstone.storage.store import ChunkStore
from soapstone.transport.channel import Channel

logger = logging.getLogger(__name__)

FIRST_REQUEST_TIMEOUT_SECONDS = 30.0
MAINTENANCE_INTERVAL_SECONDS = 0.25


class WitnessService:
    """Applies the requests of all sessions in order, on a thread that no chunk write delays."""

    def __init__(
        self,
        options: NodeOptions,
        host: str,
        store: ChunkStore,
        cluster_file: ClusterIdentityFile,
        legacy_files: LegacyFiles,
    ) -> None:
        self._options = options
        self._host = host
        self._store = store
        self._cluster_file = cluster_file
        self._legacy_files = legacy_files
        directory = Path(options.replica_directory or options.directory) / REPLICA_DIRECTORY_NAME
        self._files = ReplicaFiles(directory, options.replica_reserve_bytes, self._prepare_write)
        self._requests: queue.SimpleQueue[tuple[ToWitness, Future[ReplicaStatus | Page]]]
        self._requests = queue.SimpleQueue()
        self._scrub_at = 0.0
        start_daemon("replica", self._apply_requests)

    async def run_sessions(self, url: str) -> None:
        """Keep a session with the controller at `url` until cancelled."""
        delays = generate_delays()
        while True:
            channel = await connect_as_witness(self._options, url)
            started_at = time.monotonic()
            with closing(channel):
                try:
                    await self._run_session(channel)
                except DiskError as error:
                    logger.warning("the node cannot answer as a witness: %s", error)
                    await asyncio.sleep(self._options.io_timeout_seconds / 4)
                except OSError as error:
                    logger.debug("the witness session with %s has ended: %r", url, error)
            if time.monotonic() - started_at > MAX_RETRY_SECONDS:
                delays = generate_delays()
            await asyncio.sleep(next(delays))

    async def _run_session(self, channel: Channel) -> None:
        """Return once the replica has another id, which the next session announces."""
        timeout_seconds = FIRST_REQUEST_TIMEOUT_SECONDS
        status = await self._submit_request(ReadStatus(timeout_seconds))
        assert isinstance(status, ReplicaStatus)
        channel.send(self._build_hello(status))
        while True:
            request = await receive_unless_silent(channel, timeout_seconds)
            if isinstance(request, ReadStatus):
                timeout_seconds = request.timeout_seconds
            answer = await self._submit_request(request)
            if isinstance(answer, ReplicaStatus) and answer.replica_id != status.replica_id:
                return
            channel.send(answer)

    def _build_hello(self, status: ReplicaStatus) -> WitnessHello:
        cluster_file = self._cluster_file
        return WitnessHello(
            versions=VERSIONS,
            name=self._store.identity.name,
            host=self._host,
            rack=self._options.rack,
            status=status,
            has_joined=cluster_file.is_stored or bool(self._store.jobs),
            has_other_secret=cluster_file.has_other_secret,
            joined_log_id=cluster_file.identity.log_id if cluster_file.is_stored else None,
            legacy_jobs=self._legacy_files.jobs,
            legacy_registry=self._legacy_files.registry,
        )

    async def _submit_request(self, request: ToWitness) -> ReplicaStatus | Page:
        future: Future[ReplicaStatus | Page] = Future()
        future.set_running_or_notify_cancel()  # A cancelled session leaves it to the thread.
        self._requests.put((request, future))
        return await asyncio.wrap_future(future)

    def _apply_requests(self) -> None:
        maintained_at = time.monotonic()
        while True:
            with suppress(queue.Empty):
                request, future = self._requests.get(timeout=MAINTENANCE_INTERVAL_SECONDS)
                try:
                    with self._store.disk.track_call():
                        future.set_result(self._files.handle_request(request))
                except Exception as error:
                    future.set_exception(error)
            if time.monotonic() - maintained_at >= MAINTENANCE_INTERVAL_SECONDS:
                with log_errors("replica maintenance"), self._store.disk.track_call():
                    self._maintain_files()
                maintained_at = time.monotonic()

    def _maintain_files(self) -> None:
        if self._store.directory.may_be_foreign:
            return
        self._files.restore_reserve()
        if time.monotonic() >= self._scrub_at and self._files.scrub_page():
            self._scrub_at = time.monotonic() + self._options.scrub_interval_seconds

    def _prepare_write(self, request: Promise | Append) -> None:
        """Mark the directory before it has a replica, which an earlier release would let age."""
        if self._cluster_file.refusal is not None:
            raise PermissionError("the directory belongs to another cluster")
        self._store.directory.restore_lock()
        if isinstance(request, Append):
            self._store.directory.claim_ownership()
