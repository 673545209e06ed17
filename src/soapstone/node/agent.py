"""The node agent: opens the store, starts the zygote, and stays joined to the active controller."""

import asyncio
import gc
import ipaddress
import logging
import os
import random
import resource
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from soapstone.node.backup_service import BackupService
from soapstone.node.capacity import DiskCapacity
from soapstone.node.discovery import MAX_RETRY_SECONDS, MIN_RETRY_SECONDS, connect_to_controller
from soapstone.node.handover import Handover
from soapstone.node.host import Host, identify_host
from soapstone.node.memory import MemoryMeter, release_large_blocks_on_free, use_one_heap
from soapstone.node.miscomputation import MiscomputationFile
from soapstone.node.options import NodeOptions
from soapstone.node.profiler import get_core_count, profile_node
from soapstone.node.session import Session
from soapstone.node.speed_probe import ComputeSpeed
from soapstone.node.stop_signals import exit_at_stop_signals, start_exit_timer, watch_stop_signals
from soapstone.node.supervisor import Supervisor
from soapstone.node.topology import add_siblings
from soapstone.node.witness import WitnessService
from soapstone.node.zygote import Zygote
from soapstone.protocol import messages
from soapstone.protocol.versions import VERSIONS
from soapstone.protocol.worker_messages import WorkerSettings
from soapstone.spec.commit_streams import count_max_streams
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.storage.cluster_identity import ClusterIdentityFile
from soapstone.storage.legacy_files import LegacyFiles
from soapstone.storage.replayer import start_interpreter
from soapstone.storage.service import StoreService
from soapstone.storage.store import ChunkStore
from soapstone.transport.address import get_listener_address, open_listener

logger = logging.getLogger(__name__)

MEMORY_CHECK_SECONDS = 0.5

_WILDCARD_HOSTS = ("0.0.0.0", "::")

_MIN_BATCH_POLICY_CORES = 4
"""Under SCHED_BATCH, an I/O thread that wakes does not preempt a kernel thread, which would stall
all the others, but waits until that one yields its core (journal/preemption.md).
"""


def run_node(options: NodeOptions) -> None:
    """Run a node until SIGINT, or SIGTERM and a handover. Call this on the main thread."""
    exit_at_stop_signals()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    if isinstance(options.cores, tuple):
        if not options.cores or not set(options.cores) <= os.sched_getaffinity(0):
            raise InputError(
                f"cores {list(options.cores)} are not among the available CPUs"
                f" {sorted(os.sched_getaffinity(0))}"
            )
        os.sched_setaffinity(0, add_siblings(options.cores))
    if get_core_count(options) >= _MIN_BATCH_POLICY_CORES:
        with suppress(OSError):  # Some sandboxes have only the default policy.
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    use_one_heap()
    with ExitStack() as stack:
        zygote = None if options.store_only else stack.enter_context(closing(Zygote()))
        agent = stack.enter_context(closing(_Agent(options, zygote)))
        gc.freeze()
        release_large_blocks_on_free()
        try:
            asyncio.run(agent.run_until_signal())
        except* SoapstoneError as errors:
            raise errors.exceptions[0] from None


class _Agent:
    """The state that outlives a session with the controller."""

    def __init__(self, options: NodeOptions, zygote: Zygote | None) -> None:
        self._options = options
        self._zygote = zygote
        self._session: Session | None = None
        self._host = Host(options.host) if options.host else identify_host()
        self._cluster_file = ClusterIdentityFile(Path(options.directory), options.secret)
        self._store = ChunkStore(
            Path(options.directory),
            options.name,
            options.io_timeout_seconds,
            self._report_loss,
            may_be_foreign=self._cluster_file.is_stored,
            stream_count=count_max_streams(get_core_count(options)),
        )
        self._service = StoreService(self._store, options.secret, options.scrub_interval_seconds)
        self._legacy_files = LegacyFiles(self._store)
        self._witness = WitnessService(
            options, self._host.name, self._store, self._cluster_file, self._legacy_files
        )
        self._backups = BackupService(self._store, options.secret)
        self._store.directory.submit_change(self._backups, self._backups.start_cleanup)
        self._miscomputations = MiscomputationFile(Path(options.directory))
        self._meter = MemoryMeter(os.getpid(), zygote.process_id if zygote else None)
        self._meter.list_writers = self._backups.writers.list_process_ids
        if zygote is not None:
            self._store.start_checker = zygote.fork_checker

    def close(self) -> None:
        self._service.close()

    async def run_until_signal(self) -> None:
        task = asyncio.current_task()
        assert task is not None
        loop = asyncio.get_running_loop()

        def exit_node() -> None:
            start_exit_timer()
            task.cancel()

        self._handover = Handover(self._options, exit_node)

        def forward_signal(is_final: bool) -> None:
            try:
                loop.call_soon_threadsafe(exit_node if is_final else self._begin_handover)
            except RuntimeError:  # The event loop is closed.
                start_exit_timer()

        watch_stop_signals(forward_signal)
        with suppress(asyncio.CancelledError):
            async with asyncio.TaskGroup() as task_group:
                for url in self._options.controllers if self._options.may_be_witness else ():
                    task_group.create_task(self._witness.run_sessions(url))
                speed = ComputeSpeed()
                if self._zygote is not None:
                    task_group.create_task(self._zygote.receive_replies(self._meter.set_replayers))
                    speed = await self._zygote.wait_until_ready()
                supervisor = Supervisor(self._zygote, self._meter, task_group)
                self._backups.writers.get_start = supervisor.get_start
                task_group.create_task(self._limit_memory_between_sessions(supervisor))
                await self._run_sessions(supervisor, speed)

    async def _limit_memory_between_sessions(self, supervisor: Supervisor) -> None:
        """A worker computes on without a controller, when no heartbeat checks its memory."""
        while True:
            await asyncio.sleep(MEMORY_CHECK_SECONDS)
            if self._session and not self._session.is_joined and supervisor.worker_id:
                self._meter.measure_memory(supervisor.worker_id)
                supervisor.enforce_memory_limit(self._session.join.node.memory_bytes)

    def _begin_handover(self) -> None:
        self._handover.begin()
        if self._session is not None:
            self._session.announce_handover()

    async def _run_sessions(self, supervisor: Supervisor, speed: ComputeSpeed) -> None:
        options = self._options
        store = self._store
        channel = await connect_to_controller(options)
        if self._zygote is not None and not ipaddress.ip_address(channel.local_host).is_loopback:
            channel.close()  # The controller expects a `Join` sooner than the measurement ends.
            speed = await self._zygote.measure_speed(get_core_count(options))
            channel = await connect_to_controller(options)
        settings = self._build_worker_settings(channel.local_host)
        store_address = settings.advertise_host, self._start_store_server(settings.bind_host)
        self._meter.measure_memory(None, refresh_base=True)
        idle_bytes = self._meter.memory_bytes
        host = self._host
        capacity = DiskCapacity(store, options)
        node = profile_node(
            options,
            store,
            speed,
            idle_bytes,
            capacity.measure_bytes(),
            channel.local_host,
            host.name,
        )
        self._backups.writers.limit_bytes = node.memory_bytes
        while True:
            current = self._build_worker_settings(channel.local_host)
            # A controller on this machine may be reached over loopback, unlike the other nodes.
            if current != settings and not ipaddress.ip_address(channel.local_host).is_loopback:
                logger.warning("the address of node %s is now %s", node.name, channel.local_host)
                port = store_address[1]
                if current.bind_host != settings.bind_host:
                    port = self._start_store_server(current.bind_host)
                settings = current
                store_address = (current.advertise_host, port)
            join = messages.Join(
                versions=VERSIONS,
                node=node,
                disk_id=store.identity.disk_id,
                store_address=store_address,
                job_ids=store.list_job_ids(),
                has_legacy_jobs=bool(self._legacy_files.jobs),
                free_disk_bytes=store.disk.free_bytes,
                device_number=store.disk.device_number,
                cluster_id=self._cluster_file.identity.cluster_id,
                has_cluster_file=self._cluster_file.is_stored,
                has_other_secret=self._cluster_file.has_other_secret,
                miscomputation=self._miscomputations.report,
                boot_id=host.boot_id,
                is_container=host.is_container,
                draining=options.store_only,
                is_leaving=self._handover.is_leaving,
                backup_urls=self._backups.list_running_urls(),
                needs_link_measurement=not (
                    node.loopback or node.round_trip_ms or options.network_gbit_s
                ),
            )
            self._session = Session(
                channel,
                join,
                settings,
                self._service,
                supervisor,
                self._meter,
                self._backups,
                self._cluster_file,
                self._miscomputations,
                capacity,
                self._legacy_files,
                self._handover,
            )
            try:
                with closing(channel):
                    await self._session.run_until_disconnected()
            except OSError as error:
                logger.warning("node %s lost its controller: %r", node.name, error)
            node = self._session.node
            await asyncio.sleep(random.uniform(MIN_RETRY_SECONDS, MAX_RETRY_SECONDS / 2))
            channel = await connect_to_controller(options)

    def _build_worker_settings(self, local_host: str) -> WorkerSettings:
        options = self._options
        bind_host = options.bind_host or local_host
        listening_host = local_host if bind_host in _WILDCARD_HOSTS else bind_host
        return WorkerSettings(
            secret=options.secret,
            bind_host=bind_host,
            advertise_host=options.advertise_host or listening_host,
            thread_count=get_core_count(options),
            cpu_ids=options.cores if isinstance(options.cores, tuple) else None,
            peer_timeout_seconds=options.io_timeout_seconds,
            niceness=options.worker_niceness,
        )

    def _start_store_server(self, bind_host: str) -> int:
        try:
            listener = open_listener(bind_host, self._options.port)
        except (OSError, OverflowError) as error:
            raise InputError(
                f"cannot listen on host {bind_host}, port {self._options.port}: {error}"
            ) from error
        start_replayer = self._zygote.fork_replayer if self._zygote else start_interpreter
        server = self._service.start_server(listener, start_replayer)
        server.follow_backup = self._backups.follow_backup
        return get_listener_address(listener)[1]

    def _report_loss(self, loss: messages.ChunksLost) -> None:
        """Send `loss` to the controller. Without a session, the next inventory shows it."""
        if self._session is not None and self._cluster_file.refusal is None:
            self._session.send_from_thread(loss)
