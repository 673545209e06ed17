"""Several jobs share small disks, which other data fill at times, and jobs that fit must finish."""

import contextlib

from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.protocol import api
from soapstone.protocol.record import FINAL_STATES
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, Model, Resources
from tests.support.simulation.events import EventQueue, require
from tests.support.simulation.schedules import ProcessFaults
from tests.support.simulation.small_disks import SmallDiskWorld
from tests.support.simulation.training import build_job
from tests.support.simulation.world import TIMEOUTS

COMMIT_SECONDS = 600.0
FAULT_SECONDS = 40.0


class DiskSchedule(ProcessFaults):
    """Two large disks can each hold the named and the live steps of all jobs.

    The other disks have any size, and other data may stay on any. No operator acts, except to
    cancel a waiting job that does not fit beside those data and the other jobs' steps.
    """

    def __init__(self, seed):
        random = EventQueue(seed).random
        self._jobs = [_draw_job(random, index) for index in range(random.randint(2, 4))]
        required_bytes = sum(map(_count_required_bytes, self._jobs))
        capacities = [random.uniform(0.02, 1.0) * required_bytes for _ in range(seed % 5)]
        capacities += [random.uniform(1.1, 2.5) * required_bytes for _ in range(2)]
        random.shuffle(capacities)
        timeouts = replace(TIMEOUTS, exclusion_seconds=30.0) if seed % 16 == 15 else TIMEOUTS
        super().__init__(SmallDiskWorld(seed, capacities, 1 + seed // 5 % 2, timeouts))
        nodes = (agent.node for agent in self.world.agents.values())
        self.cancelled_count = 0
        self._small_names = [node.name for node in nodes if node.disk_bytes <= required_bytes]

    def run(self):
        world = self.world
        faults = [getattr(self, name) for name in vars(DiskSchedule) if name.startswith("inject_")]
        faults += [self.inject_node_crash, self.inject_worker_crash, self.inject_controller_crash]
        faults += [self.inject_shortage_of_all_disks] * 3
        for index, job in enumerate(self._jobs):
            self._submit_job(job, f"key{index}")
            deadline = self.queue.now + self.random.choice([0.0, 1.0, 2.0]) * FAULT_SECONDS / 2
            while self.queue.now < deadline:
                self.queue.run_for(self.queue.draw_delay(6.0))
                self.random.choice(faults)()
        self.queue.run_for(world.release_seconds / 2)  # The other data have left the large disks.
        self._heal_faults()
        self._await_jobs()
        for job_id in world.jobs:
            world.checker.check_history(job_id)
            world.checker.check_stored_values(job_id)
        world.close()

    def inject_brief_shortage(self):
        world = self.world
        name = self._choose_agent().name
        byte_count = world.fill_disk(name, self.random.choice([0, 300, 1500]))

        def free_space():
            world.foreign_bytes[name] -= byte_count

        self.queue.schedule(self.random.uniform(0, world.release_seconds / 2), free_space)

    def inject_lasting_shortage(self):
        if self._small_names:
            self.world.fill_disk(self.random.choice(self._small_names), self.random.randint(0, 999))

    def inject_shortage_of_all_disks(self):
        """Other data take nearly all free space for good, once a job has steps to release."""
        world = self.world
        for job_id, record in world.checker.records.items():
            if record.state != "finished" and len(record.pins) > 5:
                for name in world.disks:
                    world.fill_disk(
                        name, self.random.uniform(0, 0.5) * world.get_state_bytes(job_id)
                    )

    def inject_resize(self):
        def resize_job(machine):
            job = replace(machine.job, resources=_draw_resources(self.random))
            job_commands.update_job(machine, api.Specification(job))

        self._run_command(resize_job, self.random.choice(list(self.world.jobs)))

    def inject_pause(self):
        job_id = self.random.choice(list(self.world.jobs))
        self._run_command(
            self.random.choice([job_commands.pause_job, job_commands.resume_job]), job_id
        )

    def _run_command(self, command, job_id):
        controller = self.world.find_current_controller()
        if controller and controller.coordinator.load_job(job_id):
            with contextlib.suppress(InputError):
                command(job_commands.find_job(controller.coordinator, job_id))

    def _submit_job(self, job, key):
        world = self.world

        def is_submitted():
            controller = world.find_current_controller()
            if controller is None or world.find_job_id(key, controller) is None:
                return False
            if not controller.coordinator.load_job(world.find_job_id(key, controller)):
                return False
            return world.submit_job(job, key, controller=controller) in world.checker.records

        world.run_until(is_submitted, description="the submission")

    def _await_jobs(self):
        """Require a commit of each job in `COMMIT_SECONDS`, or of any job while it is queued."""
        world = self.world
        records = world.checker.records
        healed_at = self.queue.now
        excused_at = dict.fromkeys(world.jobs, 0.0)  # The last commit while each was queued.
        while job_ids := [key for key in world.jobs if records[key].state not in FINAL_STATES]:
            for job_id in job_ids:
                if records[job_id].is_held:
                    self._run_command(job_commands.resume_job, job_id)
            self.queue.run_for(1.0)
            ended_at = [world.committed_at[key] for key in world.jobs.keys() - job_ids]
            for job_id in job_ids:
                if records[job_id].state == "queued":
                    excused_at[job_id] = max(world.committed_at.values())
                own_times = world.committed_at[job_id], excused_at[job_id]
                progressed_at = max(healed_at, *own_times, *ended_at)
                waited_seconds = self.queue.now - progressed_at
                if waited_seconds > 1.2 * world.release_seconds and not self._can_fit(job_id):
                    self._run_command(job_commands.cancel_job, job_id)
                    self.cancelled_count += 1
                    healed_at = self.queue.now
                states = [(item.state, item.step, item.reason) for item in records.values()]
                is_recent = waited_seconds < COMMIT_SECONDS
                require(is_recent, f"hang: no commit of {job_id} in {COMMIT_SECONDS} s; {states}")

    def _can_fit(self, job_id):
        """Return whether both large disks can store, with room for all that the job requires."""
        disks = [disk for name, disk in self.world.disks.items() if name not in self._small_names]
        required_bytes = 1.05 * _count_required_bytes(self.world.jobs[job_id])
        return all(
            disk.count_free_bytes() + disk.count_stored_bytes(job_id) >= required_bytes
            and not disk.is_full
            for disk in disks
        )


def _draw_resources(random):
    return Resources(max_nodes=random.choice([None, None, 1, 1, 2, 3]))


def _draw_job(random, index):
    last_step = random.randint(25, 50)
    checkpoint = Checkpoint(
        keep_every=random.choice([1, 1, 2, 3]),
        keep_latest=random.choice([None, None, None, None, 0, 3]),
        keep_steps=tuple(random.sample(range(1, last_step), random.choice([0, 0, 1]))),
    )
    model = Model({"min_plan_nodes": 1, "state_bytes": random.choice([240, 1200, 1200, 3600])})
    resources = _draw_resources(random)
    return build_job(last_step, seed=index, model=model, checkpoint=checkpoint, resources=resources)


def _count_required_bytes(job):
    settings = job.checkpoint
    kept_count = 1 if settings.keep_latest is None else settings.keep_latest
    return (2 + kept_count + len(settings.keep_steps)) * job.model.config["state_bytes"]
