"""A model of the times of a job's steps, in which any part of any node can be slow or noisy."""

from collections import defaultdict
from random import Random

from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.controller.stragglers.delays import Part
from soapstone.protocol import api, messages
from soapstone.spec.job import Resources
from soapstone.spec.waits import WaitReason
from tests.support.simulation import agent
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World

HEALTHY_SECONDS = {
    Part.CPU: 1.0,
    Part.LINK: 0.4,
    Part.DISK_WRITES: 0.3,
    Part.DISK_READS: 0.3,
    Part.TOKEN_READS: 0.4,
}
BYTE_COUNT = 10**8
SPIKE_FACTOR = 10


class SlowPartModel:
    """Runs one job, whose step lasts as long as the slowest computation, commit or token read.

    `factors[name, part]` multiplies a part's time. So does lognormal noise of `deviation`, and with
    `spike_probability` a spike. `steps` has the seconds and the run of each reported step.
    """

    def __init__(self, monkeypatch, seed, node_count, rack_count=1, scale=1.0):
        self.world = World(seed, node_count, rack_count=rack_count)
        self.factors = defaultdict(lambda: 1.0)
        self.deviation = 0.05
        self.spike_probability = 0.0
        self.steps = []
        self.machine = None
        self._scale = scale
        self._random = Random(seed)
        self._timings = {}
        start_computing = agent.Worker._start_computing
        send = agent.Agent.send

        def start_timed_step(worker):
            key = (worker.generation, worker.applied_step + 1)
            if key not in self._timings and self.machine.run is not None:
                self._timings[key] = self._draw_step(self.machine.run)
            self.world.slow_seconds = self._timings.get(key, (0.0,))[0]
            start_computing(worker)

        def send_timed_report(sender, message):
            if isinstance(message, messages.StepStored):
                seconds, run, reports = self._timings[message.generation, message.metrics.step]
                self.steps += [(seconds, run)] * (sender.name == run.outline.nodes[0])
                message = replace(message, **reports[sender.name])
            send(sender, message)

        monkeypatch.setattr(agent.Worker, "_start_computing", start_timed_step)
        monkeypatch.setattr(agent.Agent, "send", send_timed_report)

    def start_job(self, strategy="search", **resources):
        job = build_job(100_000, resources=Resources(**resources))
        submission = api.Submission(api.Specification(job, api.Planning(strategy)), "job")
        self.machine = job_commands.submit_job(self.world.coordinator, submission)
        self.world.seeds[self.machine.record.job_id] = job.seed
        self.run_steps(8)
        return self.machine.run

    def run_steps(self, step_count):
        """Return the seconds and the run of each of the next `step_count` steps."""
        start = len(self.steps)
        self.world.run_until(lambda: len(self.steps) >= start + step_count, 3000)
        return self.steps[start : start + step_count]

    def get_status(self):
        return self.world.get_status(self.machine.record.job_id)

    def _draw_seconds(self, name, part):
        spike = SPIKE_FACTOR if self._random.random() < self.spike_probability else 1
        noise = self._random.lognormvariate(0, self.deviation) * spike
        return self._scale * HEALTHY_SECONDS[part] * self.factors[name, part] * noise

    def _draw_step(self, run):
        times = {(n, part): self._draw_seconds(n, part) for n in sorted(run.nodes) for part in Part}
        reports = {name: {} for name in run.outline.nodes}
        commit_seconds = 0.0
        for owner, holder in run.partners.items():
            disks = {name: times[name, Part.DISK_WRITES] for name in (owner, holder)}
            link_seconds = max(times[name, Part.LINK] for name in (owner, holder))
            store_seconds = disks | {holder: disks[holder] + link_seconds}
            replay_seconds = times[holder, Part.DISK_READS]
            commit_seconds = max(commit_seconds, *store_seconds.values(), replay_seconds)
            reports[owner] = {
                "stored_bytes": BYTE_COUNT,
                "store_seconds": store_seconds,
                "disk_seconds": disks,
                "replayed_bytes": BYTE_COUNT,
                "replay_seconds": {holder: replay_seconds},
            }
        busy_seconds = max(times[name, Part.CPU] for name in reports)
        read_seconds = max(busy_seconds, *(times[name, Part.TOKEN_READS] for name in reports))
        seconds = max(read_seconds, commit_seconds)
        waits = {
            WaitReason.SAMPLES: read_seconds - busy_seconds,
            WaitReason.COMMIT: seconds - read_seconds,
        }
        for name, fields in reports.items():
            fields["work"] = messages.StepWork(
                times[name, Part.CPU],
                100.0 * self._scale,
                step_seconds=seconds + agent.COMPUTE_SECONDS,
                wait_seconds=waits,
                read_sample_count=4,
                read_seconds=times[name, Part.TOKEN_READS],
            )
        return seconds, run, reports
