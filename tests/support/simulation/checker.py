"""Checks the promises against the true contents of the metadata store and the disks."""

from collections import defaultdict
from contextlib import contextmanager

from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.values import decode_stored
from soapstone.protocol.identity import get_timeline, replace_timeline
from soapstone.protocol.record import JobRecord
from tests.support.simulation.disk import Gradient
from tests.support.simulation.events import require
from tests.support.simulation.kept_work import MICRO_BATCH_COUNT
from tests.support.simulation.log_checker import LogChecker
from tests.support.simulation.training import CHUNK_COUNT, compute_digest, compute_reference_digest


class Checker:
    """`records` are the job records as of the last transaction that the log has written.

    While the world `has_intact_disks`, the controller can know every copy, and more is required.
    """

    def __init__(self, world):
        self.records = {}
        self.miscomputed_job_ids = set()
        self.resumed_update_count = 0
        self.has_intact_disks = False
        self.log = LogChecker(world)
        self._world = world
        self._fsynced_hosts = defaultdict(set)
        self._seen_steps = defaultdict(int)

    def record_fsync(self, host, job_id, key, values):
        """Record durable chunks. A gradient counts only if `host` has the previous state too."""
        for chunk, value in values.items():
            is_snapshot = not isinstance(value, Gradient)
            if is_snapshot or host in self._fsynced_hosts[job_id, value.previous_key, chunk]:
                self._fsynced_hosts[job_id, key, chunk].add(host)

    def check_transaction(self, puts):
        values = (value for key, value in puts.items() if key.startswith("jobs/"))
        records = {item.job_id: item for item in (decode_stored(v, JobRecord) for v in values)}
        if (version := self.log.add_version(puts, records)) is None:
            return
        self.records.clear()
        self.records.update(version.records)
        for job_id, record in records.items():
            self._check_record(record, version.parent.records.get(job_id))

    def check_status(self, status, timeline=0):
        """Require that no status shows a lower step than any client has seen before."""
        seen_step = self._seen_steps[timeline, status.job_id]
        require(status.step >= seen_step, f"P2: clients saw step {seen_step}, then {status.step}")
        self._seen_steps[timeline, status.job_id] = status.step

    def check_update(self, job_id, step):
        """Require that the previous step is released before a worker applies `step`."""
        records = filter(None, (item.records.get(job_id) for item in self.log.released.values()))
        is_released = any(item.is_deleted or item.step >= step - 1 for item in records)
        require(is_released, f"P1: a worker built on the unreleased step {step - 1}")

    def check_departure(self, agent):
        """Require that `agent`, which the controller has told to exit, is in no running step."""
        coordinator = agent.session.controller.coordinator
        runs = [job.run for job in coordinator.jobs.values() if job.run is not None]
        is_used = any(agent.name in run.nodes for run in runs)
        is_blocked = coordinator.membership.log_problem is not None
        require(is_blocked or not is_used, f"node {agent.name} was released during a step")

    def check_terms(self, step, generation, term_counts):
        """Require that the (micro-batch, generation) terms have each micro-batch once."""
        numbers = sorted(number for number, _ in term_counts.elements())
        require(numbers == list(range(MICRO_BATCH_COUNT)), f"P3: step {step} sums {numbers}")
        self.resumed_update_count += any(other != generation for _, other in term_counts)

    def list_needed_keys(self, job_id):
        """Return the states that the job's own timeline has released, or may be about to."""
        timeline = get_timeline(job_id)
        released = self.log.released[timeline]
        require(job_id in released.records, f"P1: a store deleted for the unreleased job {job_id}")
        head = self.log.head
        is_later = head and head.state.position.timeline == timeline and released.precedes(head)
        records = (item.records[job_id] for item in (released, head if is_later else released))
        return {stored.checkpoint.key for item in records for stored in item.list_checkpoints()}

    @contextmanager
    def check_deletion(self, job_id, key, disk):
        """Require that the body's deletion of `key` from `disk` affects no needed step."""
        needed = sorted(self.list_needed_keys(job_id))
        require(key not in needed, f"P1: a store deleted {key}, which the record needs")
        later = [other for other in needed if other > key]
        chunks = [disk.list_valid_chunks(job_id, other) for other in later]
        yield
        is_intact = chunks == [disk.list_valid_chunks(job_id, other) for other in later]
        require(is_intact, f"P1: a store deleted {key}, a link of one of {later}")

    def check_release(self, controller, name):
        """Require that the chunks of node `name` are on as many staying hosts as can hold them."""
        if not (self.has_intact_disks and controller.is_current):
            return
        membership = controller.coordinator.membership
        agents = self._world.agents
        staying = [
            agent
            for key, agent in agents.items()
            if key not in membership.leaving and (key in membership.members or agent.is_alive)
        ]
        joined_hosts = {
            agent.node.host
            for agent in staying
            if agent.name in membership.members and agent.is_alive and not agent.is_leaving
        }
        expected_count = min(2, len(joined_hosts))
        for job_id in self.log.released[controller.timeline].records:
            for key in self.list_needed_keys(job_id):
                for chunk in agents[name].store.disk.list_valid_chunks(job_id, key):
                    count = _count_holding_hosts(staying, job_id, key, chunk)
                    problem = f"chunk {chunk} of {key} on {count} of {expected_count} hosts"
                    require(count >= expected_count, f"handover: node {name} left {problem}")

    @contextmanager
    def check_discard(self, request, disk):
        """Require that the body's discard of `request` from `disk` deletes only surplus copies."""
        job_id = request.job_id
        key = request.holding.key
        agents = self._world.agents.values()
        holders = [agent for agent in agents if agent.is_alive or not self.has_intact_disks]
        needed = self.list_needed_keys(job_id)
        before = {other: disk.list_valid_chunks(job_id, other) for other in needed}
        yield
        for other, chunks in before.items():
            for chunk in chunks - disk.list_valid_chunks(job_id, other):
                require(other == key, f"P1: a store deleted {key}, a link of {other}")
                count = _count_holding_hosts(holders, job_id, key, chunk)
                require(
                    count >= 1 + self.has_intact_disks,
                    f"P1: a store deleted chunk {chunk} of {key}, which has {count} other copies",
                )

    def check_job_deletion(self, job_id):
        require(self.records[job_id].is_deleted, f"P1: a store deleted the job {job_id}")

    def check_foreign_job(self, job_id, store_record):
        """Require that a job that a store removes as foreign has no confirmed step."""
        require(not store_record.confirmed, f"P1: a store removed {job_id} as a foreign job")

    def check_allocation(self, coordinator):
        runs = [job.run for job in coordinator.jobs.values() if job.run is not None]
        names = [name for run in runs for name in run.outline.nodes]
        require(len(names) == len(set(names)), f"a node serves two jobs: {names}")

    def check_history(self, job_id, is_sealed=False):
        """A sealed job lacks the rows before its adopted steps (tests/known_issues)."""
        record = self.records[job_id]
        rows = Metadata(self._world.store).read_history(job_id, 0, 1000)
        steps = range(record.start_step + 1, record.step + 1)
        if is_sealed:
            steps = sorted({*steps[-1:], *(row.metrics.step for row in rows)})
        require([row.metrics.step for row in rows] == list(steps), "P3: the history has a gap")
        expected = [compute_reference_digest(self._world.get_seed(job_id), step) for step in steps]
        require([row.digest for row in rows] == expected, "P4: the history has a wrong digest")

    def has_digest(self, job_id, step, digest):
        """Return whether `job_id` or a successor has, or may have had, `digest` at `step`."""
        for other_id, record in self.records.items():
            rows = Metadata(self._world.store).read_history(other_id, step - 1, 1)
            has_digest = any(row.digest == digest for row in rows) or other_id == job_id
            last_step = record.deleted_steps.last_step if record.deleted_steps else record.step
            is_related = replace_timeline(other_id, 0) == replace_timeline(job_id, 0)
            if is_related and last_step >= step and (has_digest or record.is_deleted):
                return True
        return False

    def is_miscomputed(self, record):
        """Return whether the job has miscomputed a step, or has started after such a step."""
        return record.job_id in self.miscomputed_job_ids or any(
            item.job_id in self.miscomputed_job_ids
            and item.digest
            != compute_reference_digest(self._world.get_seed(item.job_id), item.step)
            for item in record.ancestors
        )

    def check_stored_values(self, job_id):
        """Require that all copies of each checkpoint are equal, with the digest of its row."""
        for stored in self.records[job_id].list_checkpoints():
            key = stored.checkpoint.key
            values = {
                (chunk, agent.store.read(job_id, key, chunk))
                for agent in self._world.agents.values()
                for chunk in agent.store.disk.list_valid_chunks(job_id, key)
            }
            digest = len(values) == CHUNK_COUNT and compute_digest(dict(values), key.step)
            require(digest == stored.checkpoint.row.digest, f"P1: the copies of {key} are mixed")

    def count_copies(self, job_id, key):
        """Return the least number of hosts whose disks hold a valid copy of a chunk."""
        hosts = defaultdict(set)
        for agent in self._world.agents.values():
            for chunk in agent.store.disk.list_valid_chunks(job_id, key):
                hosts[chunk].add(agent.node.host)
        return min(len(hosts[chunk]) for chunk in range(CHUNK_COUNT))

    def is_disk_redundant(self, name):
        """Return whether other disks hold every chunk of this one that is or may be committed."""
        disks = {other: agent.store.disk for other, agent in self._world.agents.items()}
        disk = disks.pop(name)
        for job_id, record in self.records.items():
            needed = [stored.checkpoint.key for stored in record.list_checkpoints()]
            for key in {segment_id.key for segment_id in disk.segments[job_id]}:
                chunks = disk.list_valid_chunks(job_id, key)
                others = [other.list_valid_chunks(job_id, key) for other in disks.values()]
                if (key in needed or key.step >= record.step) and chunks.difference(*others):
                    return False
        return True

    def _check_record(self, record, previous):
        if record.is_deleted or previous is None:
            return
        require(record.step >= previous.step, f"P2: step {previous.step} became {record.step}")
        if record.latest is None:
            return
        key = record.latest.checkpoint.key
        expected = compute_reference_digest(self._world.get_seed(record.job_id), record.step)
        is_right = record.latest.checkpoint.row.digest == expected
        require(is_right or self.is_miscomputed(record), f"P4: {key} has a wrong digest")
        for chunk in range(CHUNK_COUNT):
            hosts = self._fsynced_hosts[record.job_id, key, chunk]
            require(len(hosts) >= 2, f"P1: chunk {chunk} of {key} was fsynced on {sorted(hosts)}")


def _count_holding_hosts(agents, job_id, key, chunk):
    holders = (item for item in agents if chunk in item.store.disk.list_valid_chunks(job_id, key))
    return len({agent.node.host for agent in holders})
