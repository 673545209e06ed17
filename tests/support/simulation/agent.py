"""Simulated agents and workers, which follow the protocol of `soapstone.protocol.messages`."""

from collections import defaultdict

from msgspec.structs import replace

from soapstone.node.handover import CONTROLLER_TIMEOUT_SECONDS
from soapstone.node.specification_download import SpecificationDownload
from soapstone.node.worker_history import WorkerHistory
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.encoding import decompress_value
from soapstone.protocol.job_transfer import decode_job
from soapstone.protocol.ranges import iterate_chunks
from soapstone.protocol.versions import VERSIONS
from soapstone.spec.metrics import StepMetrics
from soapstone.storage.snapshots import SnapshotSchedule, select_extensible_chains
from tests.support.simulation import training
from tests.support.simulation.disk import Gradient, Store
from tests.support.simulation.events import Process, Session
from tests.support.simulation.kept_work import WorkGroup
from tests.support.simulation.witness import WitnessService

COMPUTE_SECONDS = 0.5


class Agent(Process):
    """One run of a node's process on `disk`. A `standby` is kept for the next generation.

    Its store takes `fence_seconds` for each fence, and `discard_seconds` for each deletion.
    """

    def __init__(self, world, node, disk, draining=False):
        super().__init__(world.queue, node.name)
        self.world = world
        self.node = node
        self.draining = draining
        self.store = Store(world, self, disk)
        self.witness = WitnessService(self)
        self.session = self.worker = None
        self.standby = self._last_history = None
        self._standby_generation = self._standby_expires_at = None
        self.is_leaving = self.has_handed_over = self._has_joined = False
        self.fence_seconds = self.discard_seconds = 0.0
        self._busy_until = defaultdict(float)
        self._heard_at = 0.0
        self._timeout_seconds = self._pending_start = None
        self._download = SpecificationDownload()
        self.schedule(self.queue.draw_delay(0.05), self._run_timer)

    def kill(self, is_silent=False):
        self.close_session(is_silent)
        self.kill_worker()
        if not is_silent:
            self.witness.close_sessions()
        self.is_alive = False

    def terminate(self, grace_seconds=600.0):
        if not self._has_joined or self.is_leaving:
            self.kill()
            return
        self.is_leaving = True
        self.send(self.build_heartbeat())
        self.schedule(grace_seconds, self.kill)

    def close_session(self, is_silent=False):
        session = self.session
        self.session = None
        self._keep_running_worker()
        if session is not None and not is_silent:
            controller = session.controller
            self.world.network.transmit(self, controller, controller.handle_close, session)

    def kill_worker(self):
        if self.worker is not None:
            self.worker.is_alive = False
            self.worker = None
        self._kill_standby(self.standby)

    def _kill_standby(self, standby):
        if standby is not None and standby is self.standby:
            standby.is_alive = False
            self.standby = None

    def _stop_standby(self, job_id, max_generation):
        standby = self.standby
        if standby and standby.job_id == job_id and self._standby_generation <= max_generation:
            self._kill_standby(standby)

    def _is_kept_for(self, job_id, generation):
        standby = self.standby
        return standby and (standby.job_id, self._standby_generation) == (job_id, generation)

    def _keep_worker(self, stop):
        worker = self.worker
        if worker and (worker.job_id, worker.generation) == (stop.job_id, stop.generation):
            self.standby, self.worker = worker, None
        elif not any(self._is_kept_for(stop.job_id, stop.generation + n) for n in (0, 1)):
            self._stop_worker(stop)
            return
        self._standby_generation = stop.generation + 1
        self._standby_expires_at = self.queue.now + messages.STANDBY_SECONDS

    def _stop_worker(self, stop):
        worker = self.worker
        if worker and worker.job_id == stop.job_id and worker.generation <= stop.generation:
            self.kill_worker()
        self._stop_standby(stop.job_id, stop.generation)

    def _read_job(self, start):
        complete = self._download.complete_start(start, self.send)
        self._pending_start = None if complete else start
        if complete:
            self._start_worker(complete)

    def _start_worker(self, start):
        kept = self.standby if self._is_kept_for(start.job_id, start.generation) else None
        self.kill_worker()
        self.worker = Worker(self, start, kept)
        self._last_history = self.worker.history

    def _keep_running_worker(self):
        worker = self.worker or self.standby
        generation = self.worker.generation if self.worker else self._standby_generation
        running = worker and worker.history.describe_worker(self.queue.now, generation)
        self._standby_expires_at = None
        if running is None:
            self.kill_worker()
        return running

    def send(self, message):
        if (session := self.session) is not None:
            controller = session.controller
            self.world.network.transmit(self, controller, controller.receive, session, message)

    def handle_close(self, session):
        if session is self.session:
            self.close_session(is_silent=True)

    def receive(self, session, message):
        if session is not self.session:
            return
        self._heard_at = self.queue.now
        worker = self.worker
        is_same_job = worker is not None and worker.job_id == getattr(message, "job_id", None)
        match message:
            case messages.Welcome():
                self._has_joined = True
                self.store.disk.record_join(message)
            case messages.MayLeave():
                self.world.checker.check_departure(self)
                self.has_handed_over = True
                self.kill()
            case messages.Fence():
                if is_same_job and worker.generation < message.generation:
                    self.kill_worker()
                self._stop_standby(message.job_id, message.generation - 1)
                self._answer_after(self.fence_seconds, self.store.fence, message)
            case messages.ProbeStores():
                self._probe_stores(session, message)
            case messages.Ping():
                self._timeout_seconds = message.timeout_seconds
            case messages.Retain():
                self.store.retain(message)
            case messages.DeleteJob():
                self.store.delete_job(message.job_id)
            case messages.CopyChunks() | messages.WriteBackup():
                self.schedule(self.queue.draw_delay(0.2), self._copy_chunks, session, message)
            case messages.ReadInventories():
                stale_fences = (
                    messages.Fence(job_id=key, generation=-1) for key in message.job_ids
                )
                self.send(
                    messages.Inventories(inventories=tuple(map(self.store.fence, stale_fences)))
                )
            case messages.DiscardChunks():
                self._answer_after(self.discard_seconds, self.store.discard, message)
            case messages.StartWorker():
                if not (is_same_job and worker.generation >= message.generation):
                    self._read_job(message)
            case messages.SpecificationPiece() if start := self._pending_start:
                is_awaited = (start.job_id, start.generation) == (
                    message.job_id,
                    message.generation,
                )
                if is_awaited and self._download.add_piece(message):
                    self._read_job(start)
            case messages.StopWorker(keeps_process=True):
                self._keep_worker(message)
            case messages.StopWorker():
                self._stop_worker(message)
            case messages.ConnectMesh() | messages.RunSteps() | messages.StepCommitted():
                if is_same_job and worker.generation == message.generation:
                    worker.history.record_message(message, self.queue.now)
                    worker.schedule(0.0, worker.receive, message)

    def _answer_after(self, seconds, apply_request, request):
        """Apply `request` in `seconds`, after the earlier ones of its type, in this session."""
        session = self.session

        def answer_request():
            if session is self.session:
                self.send(apply_request(request))

        due_at = max(self.queue.now, self._busy_until[type(request)]) + seconds
        self._busy_until[type(request)] = due_at
        if due_at > self.queue.now:
            self.schedule(due_at - self.queue.now, answer_request)
        else:
            answer_request()

    def read_chunks(self, source):
        """Return the values of all chunks of `source`, or None if one has no valid copy."""
        values = {}
        for shard in source.shards:
            stores = [self.world.find_store(self.name, name) for name in shard.holders]
            for chunk in iterate_chunks(shard.chunks):
                reads = (store.read(source.job_id, source.key, chunk) for store in stores if store)
                values[chunk] = next((value for value in reads if value is not None), None)
        return None if None in values.values() else values

    def build_heartbeat(self):
        return messages.Heartbeat(
            worker=self.worker and self.worker.describe_progress(),
            free_disk_bytes=self.node.disk_bytes,
            store_progress_count=self.store.progress_count,
            store_error="the disk is failing" if self.store.disk.is_failing else None,
            is_leaving=self.is_leaving,
        )

    def build_join(self):
        return messages.Join(
            versions=VERSIONS,
            node=self.node,
            disk_id=self.store.disk.disk_id,
            store_address=(self.name, 1),
            job_ids=tuple(self.store.disk.records),
            draining=self.draining,
            is_leaving=self.is_leaving,
            cluster_id=self.store.disk.cluster_id,
            has_cluster_file=self.store.disk.has_cluster_file,
            miscomputation=self.store.disk.miscomputation,
            worker=self._keep_running_worker(),
        )

    def _probe_stores(self, session, request, remaining_seconds=None):
        """Answer once every store has been reached, or after the timeout."""
        seconds = request.timeout_seconds if remaining_seconds is None else remaining_seconds
        names = [name for name in request.addresses if not self.world.find_store(self.name, name)]
        if session is not self.session:
            return
        if names and seconds > 0:
            request = replace(request, addresses=dict.fromkeys(names))
            self.schedule(1.0, self._probe_stores, session, request, seconds - 1.0)
        else:
            self.send(messages.StoresProbed(round_id=request.round_id, unreached_names=names))

    def _copy_chunks(self, session, request):
        backups = self.world.local_backups.get(self.node.name, self.world.backups)
        is_read_only = self.node.name in self.world.read_only_backup_nodes
        disk_name = self.node.name if self.node.name in self.world.local_backups else None

        def build_url(step):
            return f"{request.url.rpartition('-')[0]}-{step}"

        def is_writerless(step):
            url = build_url(step)
            return url in backups and not self.world.backup_writers.get((disk_name, url))

        def find_digest(step):
            url = build_url(step)
            is_rejected = url == request.url and request.digest not in ("", backups.get(url))
            return None if is_rejected else backups.get(url)

        def report_result(is_stored):
            if session is self.session:
                url = getattr(request, "url", None)
                digests = {
                    step: find_digest(step) for step in getattr(request, "checked_steps", ())
                }
                result = messages.CopyFinished(
                    job_id=request.job_id,
                    generation=request.generation,
                    copy_id=request.copy_id,
                    error=None if is_stored else "the copy failed",
                    absent_steps=tuple(step for step in digests if not digests[step]),
                    step_digests=tuple(item for item in digests.items() if item[1]),
                    writerless_steps=tuple(filter(is_writerless, digests)),
                    writer_nodes=self.world.backup_writers.get((disk_name, url), ()),
                )
                self.send(result)

        if getattr(request, "is_check_only", False):
            report_result("hung" not in request.url)
        elif (values := self.read_chunks(request.source)) is None:
            report_result(False)
        elif isinstance(request, messages.WriteBackup) and "hung" in request.url:
            self.schedule(request.timeout_seconds, report_result, False)
        elif isinstance(request, messages.WriteBackup) and is_read_only:
            report_result(False)
        elif isinstance(request, messages.WriteBackup):
            if not self.world.backup_writers.get((disk_name, request.url)):
                self.world.backup_writers[disk_name, request.url] = request.writer_nodes
            backups[request.url] = training.compute_digest(values, request.source.key.step)
            report_result(True)
        else:
            key = request.source.key
            self.store.write(request.job_id, request.generation, key, values, report_result)

    def _run_timer(self):
        timeouts = self.world.timeouts
        self.witness.connect_controllers()
        if self._standby_expires_at is not None and self.queue.now > self._standby_expires_at:
            self._kill_standby(self.standby)
        if self.queue.now - self._heard_at > (self._timeout_seconds or timeouts.silence_seconds):
            self.close_session()
        is_outage = self.queue.now - self._heard_at > CONTROLLER_TIMEOUT_SECONDS
        if self.is_leaving and is_outage and not self.world.controllers:
            self.kill()
        elif self.session is None:
            self.join_controller()
        else:
            self.send(self.build_heartbeat())
        self.schedule(timeouts.heartbeat_seconds, self._run_timer)

    def join_controller(self):
        network = self.world.network
        controllers = [
            controller
            for controller in self.world.list_serving_controllers()
            if network.is_reachable(self.name, controller.name)
        ]
        if controllers:
            self.session = Session(self, self.queue.random.choice(controllers))
            self._heard_at = self.queue.now
            self.send(self.build_join())
            if self.worker is not None and self.worker.history.last_report is not None:
                self.send(self.worker.history.last_report)
            if self._last_history is not None and self._last_history.own_failure is not None:
                self.send(self._last_history.own_failure)


class Worker(Process):
    """Computes a step only once all of its peers have applied the one before.

    It runs in the process of the worker `kept`, if any, and has that one's sums and failure.
    """

    def __init__(self, agent, start, kept=None):
        super().__init__(agent.queue, agent.name)
        self.job_id = start.job_id
        self.generation = start.generation
        self.applied_step = None
        self.history = WorkerHistory(start, (), agent.queue.now)
        self._agent = agent
        self._world = agent.world
        self._start = start
        self._job = decode_job(start)
        self._peers, owners = decompress_value(start.plan, tuple[list[str], list[int]])
        self._values = {c: c for c, owner in enumerate(owners) if owner == start.node_index}
        self._key = start.source.key if start.source else StateKey(start.step, start.generation)
        self._computed_step = self._committed_step = start.step
        self._received_types = set()
        self._awaited_holders = set()
        self._broken_chunks = set()
        self._frozen_at = kept._frozen_at if kept else 0.0
        self.frozen_until = kept.frozen_until if kept else self.frozen_until
        self._own_failure = kept and kept._own_failure
        self._group = self._world.work_groups.setdefault(
            (self.job_id, self.generation), WorkGroup(self.generation, start.step + 1)
        )
        sums = kept and kept._sums.get(start.step + 1)
        self._sums = {start.step + 1: self._group.add_offer(start.node_index, sums, self.queue.now)}
        if not self.is_responsive:
            self.schedule(0.0, self._report_start)
        else:
            self._report_start()

    @property
    def is_responsive(self):
        return super().is_responsive and self._agent.is_responsive

    def run_event(self, callback, arguments):
        if not self._agent.is_responsive:
            self.frozen_until = max(self.frozen_until, self._agent.frozen_until)
        super().run_event(callback, arguments)

    def freeze(self, seconds):
        self._frozen_at, self.frozen_until = self.queue.now, self.queue.now + seconds

    def fail(self, kind, reason="simulated", peer=None):
        if kind not in messages.REMOTE_FAILURE_KINDS:
            self._own_failure = kind
        self._report(messages.WorkerFailed, kind=kind, reason=reason, peer=peer)

    def describe_progress(self):
        return messages.WorkerProgress(
            job_id=self.job_id,
            generation=self.generation,
            progress_count=self._computed_step + self._world.count_slow_progress(),
            step=self._computed_step + 1,
            is_waiting=True,
            silent_seconds=0.0 if self.is_responsive else self.queue.now - self._frozen_at,
        )

    def receive(self, message):
        is_first = type(message) not in self._received_types
        self._received_types.add(type(message))
        if isinstance(message, messages.StepCommitted):
            self._committed_step = max(self._committed_step, message.step)
            self._apply_update()
        elif is_first and isinstance(message, messages.ConnectMesh):
            self.schedule(self.queue.draw_delay(0.1), self._load_state)
        elif self.applied_step is None:  # Duplicates of `StartWorker` and `RunSteps` have arrived.
            self._received_types.discard(type(message))
        elif is_first and self._start.stores_loaded_step:
            self._store_step(self.applied_step, self._values)
        elif is_first:
            self._start_computing()

    def _report(self, message_type, **fields):
        report = message_type(job_id=self.job_id, generation=self.generation, **fields)
        self.history.record_message(report, self.queue.now)
        self._agent.send(report)

    def _report_start(self):
        if self._own_failure:
            self.fail(self._own_failure)
        else:
            self._report(messages.WorkerListening, address=(self.name, 2))

    def _load_state(self):
        if (kind := self._world.node_errors.get(self.name)) is not None:
            self.fail(kind, f"simulated {kind}")
            return
        if self._start.source is not None:
            self._values = self._agent.read_chunks(self._start.source)
        if self._values is None:
            self.fail("load")
            return
        self.applied_step = self._start.step
        interval = self._world.snapshot_interval
        self._snapshots = SnapshotSchedule(
            self._job,
            self.applied_step + 1,
            interval,
            dict.fromkeys(self._values, 1),
            select_extensible_chains(self._start, interval, self._values, self._count_links),
        )
        digest = training.compute_digest(self._values, self.applied_step)
        self._report(messages.WorkerLoaded, partial_digest=digest)

    def _count_links(self, holder, chunks):
        store = self._world.find_store(self.name, holder)
        return [store.count_links(self.job_id, self._key, c) if store else 0 for c in chunks]

    def _start_computing(self):
        if self.applied_step < self._job.last_step:
            seconds = self._world.slow_seconds + self.queue.random.uniform(0.2, COMPUTE_SECONDS)
            step = self.applied_step + 1
            node = self._start.node_index
            self._sums[step] = self._group.start_step(node, step, self.queue.now, seconds)
            self.schedule(seconds, self._finish_computing)

    def _finish_computing(self):
        step = self.applied_step + 1
        for name in self._peers:
            peer = self._world.agents[name].worker
            if peer is None or (peer.job_id, peer.generation) != (self.job_id, self.generation):
                self.fail("peer", peer=name)
                return
            is_loaded = peer.applied_step is not None  # A repeated `StartWorker` may restart it.
            is_ready = peer.is_responsive and is_loaded and peer.applied_step >= step - 1
            if not (is_ready and self._world.network.is_reachable(self.name, name)):
                self.schedule(COMPUTE_SECONDS / 2, self._finish_computing)
                return
        if (kind := self._world.step_errors.get(step)) is not None:
            self._fail_after_storing(kind)
            return
        self._computed_step = step
        self._apply_update()

    def _fail_after_storing(self, kind):
        if self._awaited_holders:
            self.schedule(0.01, self._fail_after_storing, kind)
        else:
            self.fail(kind, f"simulated {kind}")

    def _apply_update(self):
        step = self._computed_step
        if self.applied_step != step - 1 or self._committed_step < step - 1:
            return
        self._world.checker.check_update(self.job_id, step)
        self._world.checker.check_terms(step, self.generation, self._group.count_terms(step))
        error = self._world.miscompute(self.name, step)
        is_wrong = self._world.is_miscomputed(self.job_id, step, self.generation)
        gradient = Gradient(training.compute_gradient(self._job, step) + is_wrong, self._key)
        self._values = {
            chunk: training.apply_gradient(value, gradient.value) + error
            for chunk, value in self._values.items()
        }
        self.applied_step = step
        self._key = StateKey(step, self.generation)
        logged = dict.fromkeys(self._snapshots.list_logged_chunks(step), gradient)
        self._store_step(step, self._values | logged)
        self._start_computing()

    def _store_step(self, step, links):
        groups = [{n: links[n] for n in group if n in links} for group in self._snapshots.groups]
        groups = list(filter(None, groups)) or [links]
        self._awaited_holders = list(self._start.holders) * len(groups)
        self._broken_chunks = set()
        key = StateKey(step, self.generation)
        for name in self._start.holders:
            if (store := self._world.find_store(self.name, name)) is None:
                self.fail("store", peer=name)
                return

            for group in groups:

                def receive_result(is_stored, name=name, store=store, group=group):
                    self._broken_chunks |= store.find_unavailable(self.job_id, key, group)
                    self.schedule(0.01, self._handle_acknowledgement, step, name, is_stored)

                store.write(self.job_id, self.generation, key, group, receive_result)
        if not self._start.holders:
            self._report_step(step)

    def _handle_acknowledgement(self, step, name, is_stored):
        if not is_stored:
            self.fail("store", peer=name)
            return
        self._awaited_holders.remove(name)
        if self._awaited_holders:
            return
        if self._broken_chunks:
            self._store_step(step, {chunk: self._values[chunk] for chunk in self._broken_chunks})
        else:
            self._report_step(step)

    def _report_step(self, step):
        loss = 1 / step if step not in self._world.empty_steps and step > self._start.step else None
        self._report(
            messages.StepStored,
            metrics=StepMetrics(step, loss, 1.0, 0.001, 32),
            partial_digest=training.compute_digest(self._values, step),
            holders=tuple(self._start.holders),
            work=self._world.work.get(self.name, messages.StepWork()),
        )
