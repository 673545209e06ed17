"""A simulated cluster whose disks fill up, with checks of every release of a stored step."""

from collections import defaultdict, deque
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.controller.nodes.disk_account import RELEASE_PERIODS
from soapstone.protocol.ranges import count_chunks
from soapstone.storage.disk import REQUIRED_SPACE_SECONDS
from tests.support.simulation.events import require
from tests.support.simulation.limited_disk import LimitedDisk
from tests.support.simulation.training import CHUNK_COUNT
from tests.support.simulation.world import TIMEOUTS, World, build_node

SAMPLE_SECONDS = 0.5
DELETION_SECONDS = 0.5
# The controller cannot know what has happened to a disk this recently.
REPORT_SECONDS = 5.0


class FillingDisk(LimitedDisk):
    """The disk of `agent` for all jobs. Like a store, it is full until a failed write would fit."""

    def __init__(self, world, agent):
        super().__init__(agent, None, agent.node.disk_bytes)
        self._world = world
        self._agent = agent
        self._name = agent.name
        self._required = (0, 0.0)
        self._writing_bytes = 0
        self._write = agent.store.write
        agent.store.write = self._write_segment
        build_join = agent.build_join
        agent.build_join = lambda: replace(build_join(), free_disk_bytes=self.count_free_bytes())

    def get_chunk_bytes(self, job_id):
        return self._world.get_state_bytes(job_id) / CHUNK_COUNT

    def count_free_bytes(self):
        job_ids = [job_id for job_id, segments in self._disk.segments.items() if segments]
        used_bytes = sum(map(self.count_stored_bytes, job_ids))
        return max(0, int(self.capacity_bytes - used_bytes - self._world.foreign_bytes[self._name]))

    def _send_message(self, message):
        required_bytes, ends_at = self._required
        if self.is_full:
            is_due = self._world.queue.now > ends_at
            self.is_full = self.count_free_bytes() < (1 if is_due else required_bytes)
        super()._send_message(message)

    def _write_segment(self, job_id, generation, key, values, on_result, may_wait=True):
        new_chunks = values.keys() - self._disk.list_valid_chunks(job_id, key)
        byte_count = int(len(new_chunks) * self.get_chunk_bytes(job_id))
        if byte_count and byte_count > self.count_free_bytes() - self._writing_bytes:
            if may_wait:  # Like `DeletionBarrier`, for the deletion of the step before the last.
                arguments = job_id, generation, key, values, on_result, False
                self._agent.schedule(DELETION_SECONDS, self._write_segment, *arguments)
                return
            required_bytes = min(byte_count, self.capacity_bytes // 2)
            self._required = required_bytes, self._world.queue.now + REQUIRED_SPACE_SECONDS
            self.is_full = True
            self._world.failed_write_count += 1
            on_result(False)
            return

        def finish_write(is_stored):
            self._writing_bytes -= byte_count
            on_result(is_stored)

        self._writing_bytes += byte_count
        self._write(job_id, generation, key, values, finish_write)


class Sample(NamedTuple):
    """The true `free_bytes` of the live nodes, and the steps that runs write on each."""

    time: float
    free_bytes: dict[str, int]
    step_bytes: dict[str, int]
    needed_bytes: dict[str, dict[str, int]]  # By waiting job, as the controller sees it.


class SmallDiskWorld(World):
    """One node on each host, with the given `capacities`, of which other data take `foreign_bytes`.

    `released` has the time, job id and step of each release.
    """

    def __init__(self, seed, capacities, rack_count=1, timeouts=TIMEOUTS):
        self.disks = {}
        self.jobs = {}
        self.foreign_bytes = defaultdict(int)
        self.failed_write_count = 0
        self.released = []
        self.committed_at = {}
        self._samples = deque()
        self._timeouts = timeouts
        super().__init__(seed, node_count=0)
        for index, byte_count in enumerate(capacities):
            node = build_node(f"node{index}", rack=f"rack{index % rack_count}")
            self.add_node(replace(node, disk_bytes=int(byte_count)))
        check_record = self.checker._check_record

        def check_pins(record, previous):
            check_record(record, previous)
            self._check_pins(record, previous)

        self.checker._check_record = check_pins
        self._take_sample()

    @property
    def release_seconds(self):
        return RELEASE_PERIODS * self.timeouts.exclusion_seconds

    def take_over(self):
        self.timeouts = self._timeouts  # `World` starts its first controller at once.
        super().take_over()

    def add_node(self, node, disk=None, draining=False):
        super().add_node(node, disk, draining)
        self.disks[node.name] = FillingDisk(self, self.agents[node.name])

    def submit_job(self, job, key="job", origin=None, controller=None):
        job_id = super().submit_job(job, key, origin, controller)
        self.jobs[job_id] = job
        self.committed_at.setdefault(job_id, self.queue.now)
        return job_id

    def get_state_bytes(self, job_id):
        return self.jobs[job_id].model.config.get("state_bytes", 1000)

    def list_pinned_steps(self, job_id):
        return sorted({pin.stored.step for pin in self.checker.records[job_id].pins})

    def fill_disk(self, name, free_bytes=0):
        """Add other data to the disk of node `name`, and return their size."""
        byte_count = max(0, self.disks[name].count_free_bytes() - int(free_bytes))
        self.foreign_bytes[name] += byte_count
        return byte_count

    def _take_sample(self):
        step_bytes = defaultdict(int)
        needed_bytes = {}
        for controller in self.list_serving_controllers():
            coordinator = controller.coordinator
            for job_id, machine in coordinator.jobs.items():
                for name, chunks in machine.run.holdings.items() if machine.run else ():
                    step_bytes[name] += (
                        count_chunks(chunks) * self.get_state_bytes(job_id) / CHUNK_COUNT
                    )
            disks = coordinator.table.disks
            for job_id, shortage in disks.shortages.items():
                needs = shortage.needed_bytes.items()
                needed_bytes[job_id] = {
                    m.node.name: n for d, n in needs for m in disks.list_members(d)
                }
        names = [name for name, agent in self.agents.items() if agent.is_responsive]
        free_bytes = {name: self.disks[name].count_free_bytes() for name in names}
        self._samples.append(Sample(self.queue.now, free_bytes, step_bytes, needed_bytes))
        if self._samples[0].time < self.queue.now - self.release_seconds:
            self._samples.popleft()
        self.queue.schedule(SAMPLE_SECONDS, self._take_sample)

    def _check_pins(self, record, previous):
        if record.is_deleted or previous is None:
            return
        if record.step > previous.step:
            self.committed_at[record.job_id] = self.queue.now
        old, new = ({pin.stored.step: pin.stored for pin in r.pins} for r in (previous, record))
        lost_steps = self._list_named_steps(record) - new.keys()
        require(not lost_steps, f"retention: the named steps {lost_steps} are not stored")
        if len(new) < len(old):
            steps = sorted(old.keys() - new.keys())
            if record.step == previous.step:  # Else a new kept step may have replaced one.
                self._check_release(record.job_id, [old[step].checkpoint.key for step in steps])
            self.released += [(self.queue.now, record.job_id, step) for step in steps]

    def _list_named_steps(self, record):
        settings = self.jobs[record.job_id].checkpoint
        stop = min(record.step + 1, record.last_step)
        due_steps = range(settings.keep_every or stop, stop, settings.keep_every or 1)
        count = 1 if settings.keep_latest is None else settings.keep_latest
        return {*due_steps[::-1][:count], *(step for step in settings.keep_steps if step < stop)}

    def _check_release(self, job_id, keys):
        """Require that the job has waited for the whole delay, and needs each of `keys` to go."""
        now = self.queue.now
        is_repeated = any(other_id == job_id for _, other_id, _ in self.released)
        seconds = self.timeouts.exclusion_seconds if is_repeated else self.release_seconds
        waited_seconds = now - self.committed_at[job_id]
        is_waiting = self.checker.records[job_id].state != "finished"
        is_due = is_waiting and waited_seconds >= seconds - SAMPLE_SECONDS
        require(is_due, f"release: the job has not waited for {seconds} s")
        state_bytes = self.get_state_bytes(job_id)
        samples = [item for item in self._samples if item.time > now - seconds + SAMPLE_SECONDS]
        recent = [item for item in self._samples if item.time > now - REPORT_SECONDS]
        ample_names = {
            name
            for name in self.agents
            if all(
                item.free_bytes.get(name, 0) > 2.1 * state_bytes + 3 * item.step_bytes[name]
                for item in samples + recent
            )
            if not self.disks[name].is_full
        }
        require(len(ample_names) < 2, f"release: {sorted(ample_names)} have room for a whole run")
        held_bytes = {
            (name, key): len(agent.store.disk.list_valid_chunks(job_id, key))
            * self.disks[name].get_chunk_bytes(job_id)
            for name, agent in self.agents.items()
            for key in keys
        }
        for key in keys:
            is_needed = any(
                sample.free_bytes[name] + sum(held_bytes[name, k] for k in keys if k != key)
                < needed[name] + 2 * sample.step_bytes[name] + len(keys)
                for sample in recent
                for needed in [sample.needed_bytes.get(job_id, {})]
                for name in needed.keys() & sample.free_bytes.keys()
                if held_bytes[name, key]
            )
            require(is_needed, f"release: no run needs the space of {key}, one of {keys}")
