"""One connection of an agent to the active controller."""

import asyncio
import logging
import threading
from collections import Counter
from concurrent.futures import CancelledError
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from soapstone.data.roots import restrict_process
from soapstone.node.backup_service import BackupService
from soapstone.node.capacity import DiskCapacity
from soapstone.node.handover import Handover
from soapstone.node.link_meter import measure_links
from soapstone.node.link_probes import list_unreached_stores
from soapstone.node.memory import MemoryMeter
from soapstone.node.miscomputation import MiscomputationFile
from soapstone.node.profiler import MIN_DISK_PROBE_FREE_BYTES, measure_disk_write
from soapstone.node.supervisor import Supervisor
from soapstone.protocol import messages
from soapstone.protocol.worker_messages import WorkerSettings
from soapstone.spec.errors import SoapstoneError
from soapstone.storage.cluster_identity import ClusterIdentityFile
from soapstone.storage.copying import copy_chunks
from soapstone.storage.legacy_files import LegacyFiles
from soapstone.storage.service import HEALTH_INTERVAL_SECONDS, StoreService, start_daemon
from soapstone.transport.channel import Channel

logger = logging.getLogger(__name__)

JOIN_TIMEOUT_SECONDS = 10.0


async def receive_unless_silent(channel: Channel, timeout_seconds: float) -> Any:
    """Return the next message. The timeout is for silence, so a large message may take longer."""
    async with asyncio.timeout(timeout_seconds) as timeout:

        def extend_timeout() -> None:
            if not timeout.expired():
                timeout.reschedule(asyncio.get_running_loop().time() + timeout_seconds)

        return await channel.receive(extend_timeout)


@dataclass
class Session:
    """Joins over `channel`, sends heartbeats and dispatches the controller's messages.

    Nothing here waits for the disk. Replies to an ended session are dropped with its channel.
    """

    channel: Channel
    join: messages.Join
    worker_settings: WorkerSettings
    service: StoreService
    supervisor: Supervisor
    meter: MemoryMeter
    backups: BackupService
    cluster_file: ClusterIdentityFile
    miscomputations: MiscomputationFile
    capacity: DiskCapacity
    legacy_files: LegacyFiles
    handover: Handover

    def __post_init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._has_stored_step = False
        self.is_joined = False
        self._entry_counts: Counter[str] = Counter()
        self._probes: asyncio.Task[None] | None = None
        self.node = self.join.node

    async def run_until_disconnected(self) -> None:
        """Raise OSError when the connection fails, and SoapstoneError at a permanent refusal."""
        if self.cluster_file.refusal is None:
            await self._run_session(self.join)
            return
        self.supervisor.stop_worker()
        try:
            await self._run_session(
                replace(
                    self.join, job_ids=(), has_legacy_jobs=False, cluster_id=None, is_foreign=True
                )
            )
        finally:
            self.cluster_file.refusal = None  # The next controller may be the directory's own.

    async def _run_session(self, join: messages.Join) -> None:
        self.channel.send(replace(join, worker=self.supervisor.keep_running_worker()))
        self.supervisor.redirect_reports(self._send_report)
        welcome = await self._receive_message(JOIN_TIMEOUT_SECONDS)
        if not isinstance(welcome, messages.Welcome):
            raise ConnectionError(f"expected Welcome, received {type(welcome).__name__}")
        if join.cluster_id is None and welcome.cluster_id == self.join.cluster_id:
            raise ConnectionError("the controller that refused the directory has been replaced")
        logger.info(
            "node %s joined the controller at %s", self.join.node.name, self.channel.peer_host
        )
        has_ended = threading.Event()
        if self.cluster_file.refusal is None:
            start_daemon("cluster-file", lambda: self._record_join(welcome, has_ended))
        restrict_process(welcome.data_roots)
        self.worker_settings = replace(
            self.worker_settings,
            data_roots=welcome.data_roots,
            progress_interval_seconds=welcome.heartbeat_seconds / 2,
        )
        heartbeats = asyncio.create_task(self._send_heartbeats(welcome.heartbeat_seconds))
        self.is_joined = True
        self.handover.set_joined(True)
        try:
            timeout_seconds = welcome.timeout_seconds
            while True:
                message = await self._receive_message(timeout_seconds)
                if isinstance(message, messages.Ping):
                    timeout_seconds = message.timeout_seconds or timeout_seconds
                self._dispatch_message(message)
        finally:
            self.is_joined = False
            self.handover.set_joined(False)
            has_ended.set()
            heartbeats.cancel()
            self.service.set_grants(())  # No revocation would reach this node.
            self.supervisor.keep_running_worker()
            self.service.cancel_copies()
            self.backups.detach_backups()

    def announce_handover(self) -> None:
        """Tell the controller that the node is leaving, without waiting for the next heartbeat."""
        if self.is_joined and self.handover.is_leaving:
            self._send_heartbeat()

    def send_from_thread(self, message: messages.ToController) -> None:
        """Send `message` from any thread."""
        with suppress(RuntimeError):  # The event loop has ended.
            self._loop.call_soon_threadsafe(self.channel.send, message)

    async def _receive_message(self, timeout_seconds: float) -> messages.ToAgent:
        message = await receive_unless_silent(self.channel, timeout_seconds)
        if isinstance(message, messages.Refusal):
            if message.is_foreign:
                self.cluster_file.refusal = message.reason
            error_type = SoapstoneError if message.is_permanent else ConnectionRefusedError
            raise error_type(f"the controller refused node {self.join.node.name}: {message.reason}")
        return message

    def _dispatch_message(self, message: messages.ToAgent) -> None:
        match message:
            case messages.SetGrants():
                self.service.set_grants(message.grant_ids)
                self.channel.send(messages.GrantsSet(version=message.version))
            case messages.MayLeave() if self.handover.is_leaving:
                logger.info("node %s has handed over", self.join.node.name)
                self.handover.exit_node()
            case messages.MeasureLinks():
                start_daemon("links", lambda: self._measure_links(message))
            case messages.ProbeStores():
                self._probes = asyncio.create_task(self._probe_stores(message))
            case _ if self.cluster_file.refusal is not None:
                pass  # Nothing may read or change another cluster's directory.
            case _ if isinstance(message, messages.ToWorker):
                self.supervisor.forward_message(message)
            case messages.Ping():
                self.service.set_controller_time(message.unix_time)
            case messages.Retain():
                self.service.submit_request(message, self.send_from_thread)
            case messages.Fence():
                self.supervisor.stop_job_worker(message.job_id, message.generation - 1)
                self.service.submit_request(message, self.send_from_thread)
            case messages.DeleteJob():
                self.supervisor.stop_job_worker(message.job_id)
                self.service.submit_request(message, self.send_from_thread)
            case messages.CopyChunks():
                self.service.start_copy(copy_chunks, message, self.send_from_thread)
            case messages.WriteBackup():
                self.backups.start_backup(message, self.send_from_thread)
            case messages.ReadInventories():
                self.service.start_inventory(message, self.send_from_thread)
            case messages.DiscardChunks():
                self.service.start_discard(message, self.send_from_thread)
            case messages.StartWorker():
                self._has_stored_step = False
                self.supervisor.start_worker(message, self.worker_settings, self._send_report)
            case messages.SpecificationPiece():
                self.supervisor.handle_piece(message)
            case messages.StopWorker(is_restarting=True):
                self.supervisor.start_standby(message, self.worker_settings)
            case messages.StopWorker():
                self.supervisor.stop_job_worker(message.job_id, message.generation)

    def _record_join(self, welcome: messages.Welcome, has_ended: threading.Event) -> None:
        cluster_id = welcome.cluster_id
        directory = self.service.store.directory
        directory.claim_ownership()
        is_recorded = cluster_id is None or self.cluster_file.record_join(
            cluster_id, welcome.log_id
        )
        directory.apply_deferred_changes()
        self.legacy_files.delete_files()  # An active controller has completed the migration.
        while cluster_id and not is_recorded and not has_ended.wait(HEALTH_INTERVAL_SECONDS):
            is_recorded = self.cluster_file.record_join(cluster_id, welcome.log_id)

    def _measure_links(self, request: messages.MeasureLinks) -> None:
        """Run on a daemon thread: the zygote's reply to the probe is not read during an exit."""
        if links := measure_links(request, self.worker_settings.secret):
            if request.max_gflops_per_core:
                probe = self.supervisor.measure_idle_gflops(self.node.cores)
                try:
                    gflops = asyncio.run_coroutine_threadsafe(probe, self._loop).result()
                except (CancelledError, RuntimeError):  # The event loop has ended.
                    return
                links = replace(links, gflops_per_core=min(gflops, request.max_gflops_per_core))
            disk = self.service.store.disk
            is_idle = request.is_repeated and self.supervisor.worker_id is None
            if is_idle and disk.free_bytes > MIN_DISK_PROBE_FREE_BYTES:
                links = replace(links, disk_write_mb_s=measure_disk_write(disk) or 0.0)
            self.node = links.update_node(self.node)
            self.send_from_thread(links)

    async def _probe_stores(self, request: messages.ProbeStores) -> None:
        addresses = {n: a for n, a in request.addresses.items() if n != self.join.node.name}
        secret = self.worker_settings.secret
        names = await list_unreached_stores(addresses, secret, request.timeout_seconds)
        self.channel.send(messages.StoresProbed(round_id=request.round_id, unreached_names=names))

    def _send_report(self, report: messages.FromWorker | messages.ReadSpecification) -> None:
        if isinstance(report, messages.StepStored) and not self._has_stored_step:
            self._has_stored_step = True  # A job may end before the next periodic heartbeat.
            self._send_heartbeat(refresh_base=True)
        if isinstance(report, messages.WorkerFailed) and report.kind == "miscomputation":
            self.miscomputations.record_report(report)
        self.channel.send(report)

    async def _send_heartbeats(self, interval_seconds: float) -> None:
        while self.service.store.identity.disk_id == self.join.disk_id:
            self._send_heartbeat()
            await asyncio.sleep(interval_seconds)
        self.channel.close()  # The directory is new, and gets the controller's files at a join.

    def _send_heartbeat(self, refresh_base: bool = False) -> None:
        disk = self.service.store.disk
        self.meter.measure_memory(self.supervisor.worker_id, refresh_base)
        self.node = replace(self.node, disk_bytes=self.capacity.measure_bytes())
        for found in self.service.store.take_found_chunks():
            self.channel.send(found)
        previous = self._entry_counts
        counts = self.service.store.count_entries()
        self._entry_counts = counts
        self.channel.send(
            messages.Heartbeat(
                worker=self.supervisor.get_progress(),
                memory_bytes=self.meter.memory_bytes,
                peak_memory_bytes=self.meter.peak_memory_bytes,
                free_disk_bytes=disk.free_bytes,
                total_disk_bytes=disk.total_bytes,
                disk_bytes=self.node.disk_bytes,
                store_progress_count=disk.transferred_bytes,
                entry_counts={k: counts[k] for k in counts | previous if counts[k] != previous[k]},
                initial_entry_count=self.service.store.initial_entry_count,
                set_aside_paths=self.service.store.set_aside_paths,
                store_error=self.cluster_file.refusal or disk.get_error(),
                is_leaving=self.handover.is_leaving,
            )
        )
        self.supervisor.enforce_memory_limit(self.join.node.memory_bytes)
