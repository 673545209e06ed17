"""A node's disk, and a chunk store on it that decides with the real `Ledger`."""

import copy
import functools
from collections import defaultdict
from typing import NamedTuple

from soapstone.protocol import messages
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.ranges import build_ranges
from soapstone.storage.errors import StoreError
from soapstone.storage.keepers import check_keepers
from soapstone.storage.ledger import Ledger, SegmentId, StoreRecord
from tests.support.simulation.training import apply_gradient
from tests.support.simulation.witness import ReplicaFile

CORRUPT = None


class Gradient(NamedTuple):
    """A link that needs the chunk's state `previous_key`."""

    value: int
    previous_key: StateKey


class Disk:
    """Only fsynced data: `segments[job id][segment id][chunk]` is a value, a `Gradient` or
    `CORRUPT`. `logged[segment id]` are the chunks that were written as a `Gradient`, and the
    segment's base generation.
    """

    def __init__(self, disk_id):
        self.disk_id = disk_id
        self.records = {}
        self.replica_file = ReplicaFile(f"replica-{disk_id}")
        self.cluster_id = f"cluster-{disk_id}"
        self.has_cluster_file = False
        self.joined_log_id = None
        self.miscomputation = None
        self.segments = defaultdict(dict)
        self.logged = {}
        self.is_failing = False
        self.is_only_full = False  # The replica then still writes, into the space that it reserves.

    def record_join(self, welcome):
        if not self.has_cluster_file or self.cluster_id != welcome.cluster_id:
            self.joined_log_id = welcome.log_id
        self.cluster_id = welcome.cluster_id
        self.has_cluster_file = True

    def copy(self):
        return copy.deepcopy(self)

    def list_valid_chunks(self, job_id, key):
        """Return the chunks of the state `key` that this disk alone can reproduce."""
        chunks = set()
        gradients = defaultdict(set)
        for segment_id, values in self.segments[job_id].items():
            for chunk, value in values.items() if segment_id.key == key else ():
                if isinstance(value, Gradient):
                    gradients[value.previous_key].add(chunk)
                elif value is not CORRUPT:
                    chunks.add(chunk)
        for previous_key, logged in gradients.items():
            chunks |= logged & self.list_valid_chunks(job_id, previous_key)
        return chunks


class Store:
    """Lives as long as its agent. What it has not fsynced is lost with it."""

    def __init__(self, world, agent, disk):
        self.disk = disk
        self.progress_count = 0
        self._world = world
        self._agent = agent
        self._cache = {}
        self._ledgers = {job_id: Ledger(record) for job_id, record in disk.records.items()}
        for job_id, ledger in self._ledgers.items():
            for segment_id, values in disk.segments[job_id].items():
                ledger.add_segment(segment_id, values, *disk.logged[segment_id])

    def fence(self, fence):
        if fence.job_id in self._ledgers and self._ledgers[fence.job_id].is_foreign(fence):
            self._world.checker.check_foreign_job(fence.job_id, self._ledgers[fence.job_id].record)
            self._remove_job(fence.job_id)
        ledger = self._ledgers.setdefault(fence.job_id, Ledger(StoreRecord()))
        if (record := ledger.decide_fence(fence)) and not self.disk.is_failing:
            ledger.record = self.disk.records[fence.job_id] = record
        return ledger.build_inventory(fence)

    def retain(self, retain):
        ledger = self._ledgers.get(retain.job_id)
        if ledger and (record := ledger.decide_retain(retain)) and not self.disk.is_failing:
            ledger.record = self.disk.records[retain.job_id] = record
            for segment_id in ledger.remove_obsolete(retain):
                with self._world.checker.check_deletion(retain.job_id, segment_id.key, self.disk):
                    self.disk.segments[retain.job_id].pop(segment_id, None)

    def discard(self, request):
        job_id = request.job_id
        key = request.holding.key
        ledger = self._ledgers.get(job_id) or Ledger(StoreRecord())
        is_accepted = ledger.accepts_generation(request.generation) and not self.disk.is_failing
        is_accepted = is_accepted and self._confirm_keepers(request.keepers)
        discardable = ledger.find_discardable(request.holding) if is_accepted else {}
        with self._world.checker.check_discard(request, self.disk):
            for segment_id, chunks in discardable.items():
                kept = ledger.valid_chunks[segment_id] - chunks
                segments = self.disk.segments[job_id]
                values = {c: v for c, v in segments.pop(segment_id).items() if c in kept}
                ledger.remove_segment(segment_id)
                if values:
                    segments[segment_id] = values
                    ledger.add_segment(segment_id, values, *self.disk.logged[segment_id])
        return messages.ChunksDiscarded(
            job_id=job_id, generation=request.generation, remaining=ledger.get_holding(key)
        )

    def _confirm_keepers(self, keepers):
        def read_holding(name):
            store = self._world.find_store(self._agent.name, name)
            ledger = store and store._ledgers.get(keepers.job_id)
            return ledger.get_holding(keepers.key).chunks if ledger else ()

        try:
            if keepers is not None:
                check_keepers(keepers, read_holding)
        except StoreError:
            return False
        return True

    def delete_job(self, job_id):
        self._world.checker.check_job_deletion(job_id)
        self._remove_job(job_id)

    def _remove_job(self, job_id):
        for table in (self._ledgers, self.disk.records, self.disk.segments):
            table.pop(job_id, None)

    def write(self, job_id, generation, key, values, on_result):
        """Write a segment, and call `on_result` with whether it is durable."""
        segment_id = SegmentId(key, next(self._world.sequence))

        def finish_write():
            ledger = self._ledgers.get(job_id)
            is_accepted = ledger and ledger.accepts_generation(generation)
            if is_accepted and not self.disk.is_failing:
                self.progress_count += 1
                self._cache[segment_id] = dict(values)
                logged = [chunk for chunk, value in values.items() if isinstance(value, Gradient)]
                bases = {values[chunk].previous_key.generation for chunk in logged}
                self.disk.logged[segment_id] = logged, min(bases - {key.generation}, default=None)
                ledger.add_segment(segment_id, values, *self.disk.logged[segment_id])
                self.fsync_segment(job_id, segment_id)
            on_result(bool(is_accepted) and not self.disk.is_failing)

        self._agent.schedule(self._world.queue.draw_delay(0.1), finish_write)

    def fsync_segment(self, job_id, segment_id):
        values = self.disk.segments[job_id][segment_id] = self._cache.pop(segment_id)
        self._world.checker.record_fsync(self._agent.node.host, job_id, segment_id.key, values)

    def find_unavailable(self, job_id, key, chunks):
        ledger = self._ledgers.get(job_id)
        return ledger.find_unavailable(key, chunks) if ledger else set(chunks)

    def read(self, job_id, key, chunk):
        """Return a verified value, or None."""
        ledger = self._ledgers.get(job_id)
        while ledger and (chain := ledger.find_chain(key, chunk)):
            links = [self._read_link(job_id, segment_id, chunk) for segment_id in chain]
            if CORRUPT not in links:
                return functools.reduce(
                    apply_gradient, [link.value for link in links[1:]], links[0]
                )
        return None

    def count_links(self, job_id, key, chunk):
        ledger = self._ledgers.get(job_id)
        return len(ledger.find_chain(key, chunk)) if ledger else 0

    def scrub(self):
        for job_id, segments in list(self.disk.segments.items()):
            for segment_id, values in segments.items():
                for chunk in values:
                    self._read_link(job_id, segment_id, chunk)

    def _read_link(self, job_id, segment_id, chunk):
        link = (self._cache.get(segment_id) or self.disk.segments[job_id][segment_id])[chunk]
        if link is CORRUPT:
            for key in self._ledgers[job_id].set_validity(segment_id, chunk, False):
                holding = messages.Holding(key, build_ranges([chunk]))
                self._agent.send(messages.ChunksLost(job_id=job_id, holding=holding))
        return link
