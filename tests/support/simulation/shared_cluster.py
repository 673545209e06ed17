"""Jobs of several users on one simulated cluster."""

from functools import partial

from soapstone.controller.commands import job_commands
from soapstone.protocol import api
from soapstone.spec.job import Resources
from tests.support.simulation.outcome import wait_for_service
from tests.support.simulation.schedules import Schedule
from tests.support.simulation.training import build_job


def submit_job(world, user, key="job", last_step=200, sizing=None, **overrides):
    job = build_job(last_step, **overrides)
    submission = api.Submission(api.Specification(job), key)
    job_id = job_commands.submit_job(world.coordinator, submission, user, sizing).record.job_id
    world.seeds[job_id] = job.seed
    return job_id


def wait_for_node_count(world, job_id, count):
    world.run_until(lambda: len(getattr(world.get_status(job_id), "nodes", ())) == count, 120)


class SharedSchedule(Schedule):
    """Random faults while jobs of three users shrink, grow, are preempted and leave nodes."""

    def _submit_jobs(self):
        for index in range(4):
            resources = Resources(
                self.random.choice([1, 2]), self.random.choice([None, 2]), index % 2
            )
            user = f"user{index % 3}"
            last_step = self.random.randint(4, 16)
            job_id = submit_job(self.world, user, str(index), last_step, resources=resources)
            self._job_ids.append(job_id)
        self.world.run_until(lambda: len(self.world.checker.records) == 4)

    def inject_drain(self):
        for controller in self.world.list_serving_controllers()[-1:]:
            queue = controller.coordinator.queue
            queue.update_registry(drained_nodes=(self._choose_agent().name,))
            self.queue.schedule(
                self.queue.draw_delay(4.0), partial(queue.update_registry, drained_nodes=())
            )

    def _heal_faults(self):
        super()._heal_faults()
        self.queue.run_for(15)  # The controller that has drained a node may be gone.
        wait_for_service(self.world).coordinator.queue.update_registry(drained_nodes=())

    def _has_last_backups(self):
        return True
