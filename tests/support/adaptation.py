"""The real plan selector in a closed loop with models of data-parallel steps and the planner."""

from collections import Counter
from types import SimpleNamespace

from soapstone.controller.environment import PlanOutline
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.run import StoredStep
from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.disk_account import DiskAccount
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol import messages
from soapstone.protocol.api import Planning
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.speed import Speed
from tests.support.planning import describe_cluster


def divide_tasks(speeds, task_count):
    """Give each task to the node that would finish it first."""
    total = sum(speeds.values())
    counts = Counter({name: int(task_count * speed / total) for name, speed in speeds.items()})
    for _ in range(task_count - counts.total()):
        counts[min(speeds, key=lambda name: (counts[name] + 1) / speeds[name])] += 1
    return dict(counts)


class ClosedLoop:
    """A task takes 1 / speed seconds. Each worker also needs `owner_seconds` / speed a step.

    Tasks are routed by the speeds of the step before. The planner answers during the next step.
    """

    def __init__(self, node_count, task_count, owner_seconds=0.0, planning=None, start_seconds=3.0):
        self.now = 0.0
        self.switches = []
        self.cluster = describe_cluster(node_count)
        self.names = [node.name for node in self.cluster.nodes]
        self.membership = Membership(self, Timeouts(), self.cluster.nodes)
        self._task_count = task_count
        self._owner_seconds = owner_seconds
        self._start_seconds = start_seconds
        self._planning = planning or Planning()
        self._requests = []
        writer = SimpleNamespace(
            desired=SimpleNamespace(
                plan_id=None,
                owner="user",
                specification_id=hash_bytes(b""),
                step=0,
                pins=(),
                latest=None,
                updated_at=0.0,
            ),
            blobs={hash_bytes(b""): b""},
            add_blob=hash_bytes,
            update=lambda **_: None,
        )
        disks = DiskAccount(self, Timeouts(), self.membership)
        context = JobContext("job", self, Timeouts(), self.membership, writer, disks)
        self.plans = PlanSelector(context)
        self.plans.find_plan(self.cluster, False)
        self._answer_requests()
        self._start_run()

    def get_time(self):
        return self.now

    get_unix_time = get_time

    def request_plan(self, request):
        self._requests.append(request)

    def cancel_plans(self, job_id):
        self._requests.clear()

    def run_step(self, speeds, model_error=1.0):
        """Return the time of one step, in which each node has `speeds.get(name, 1)`."""
        speeds = {name: speeds.get(name, 1.0) for name in self.counts}
        self.counts = divide_tasks(known := self._known_speeds, self._task_count)
        self._known_speeds = {
            n: speeds[n] if count else min(1.0, 1.03 * known[n]) for n, count in self.counts.items()
        }
        seconds = self._get_seconds(self.counts, speeds)
        reports = {
            name: messages.StepStored(
                job_id="job",
                generation=1,
                metrics=None,
                partial_digest="",
                holders=(),
                work=messages.StepWork(
                    count / speeds[name],
                    100 * count * model_error,
                    idle_cpu_share=None if count else speeds[name],
                ),
            )
            for name, count in self.counts.items()
        }
        self.now += 0.1
        self._answer_requests()
        self.now += seconds - 0.1
        step = StoredStep(None, "", seconds, reports)
        self.plans.observe_step(self._run, step, self.cluster, self._planning)
        if self.plans.switch_to_candidate(self.cluster, 1000, 2 * self._start_seconds, True):
            self.switches.append((self.now, len(self.plans.current.outline.nodes)))
            self._start_run()
        return seconds

    def _start_run(self):
        outline = self.plans.current.outline
        self._run = SimpleNamespace(
            outline=outline, generation=1, start_seconds=self._start_seconds
        )
        self.counts = decompress_value(outline.plan, dict)
        self._known_speeds = dict.fromkeys(self.counts, 1.0)
        self._requests = []

    def _get_seconds(self, counts, speeds):
        return max((count + self._owner_seconds) / speeds[name] for name, count in counts.items())

    def _balance_tasks(self, names, speeds):
        counts = divide_tasks({name: speeds[name] for name in names}, self._task_count)
        return self._get_seconds(counts, speeds), counts

    def _answer_requests(self):
        requests = self._requests
        self._requests = []
        for request in requests:
            speeds = {name: request.speeds.get(name, Speed()).cpu for name in self.names}
            self.plans.handle_plan(request, self._search_plan(request, speeds))

    def _search_plan(self, request, speeds):
        fast = [name for name in self.names if speeds[name] > 0.7]
        options = [self._balance_tasks(names, speeds) for names in (self.names, fast)]
        seconds, counts = min(options, key=lambda option: option[0])
        running = request.running and decompress_value(request.running, dict)
        return PlanOutline(
            plan=compress_value(counts),
            nodes=tuple(counts),
            node_count=len(counts),
            owned_chunks=(),
            chunk_count=0,
            state_bytes=0,
            step_seconds=seconds,
            running_step_seconds=running and self._balance_tasks(running, speeds)[0],
        )
