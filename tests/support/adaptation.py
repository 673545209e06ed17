"""The real plan selector in a closed loop with models of data-parallel steps and the planner."""

import heapq
from collections import Counter
from types import SimpleNamespace

from soapstone.controller.environment import PlanFailure, PlanOutline, Rebalance, RebalanceRequest
from soapstone.controller.job.context import JobContext
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.run import StoredStep
from soapstone.controller.membership import Membership
from soapstone.controller.timeouts import Timeouts
from soapstone.program.policies.dispatcher import Dispatcher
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


def simulate_dispatch(counts, get_seconds, previous_seconds):
    """Return the step's time and each node's micro-batches, of which it is scheduled `counts`."""
    numbers = iter(range(sum(counts)))
    queues = {n: [next(numbers) for _ in range(count)] for n, count in enumerate(counts) if count}
    dispatcher, taken = Dispatcher(queues, 0.0), {n: queue[:1] for n, queue in queues.items()}
    starts, end = [(0.0, node) for node in queues], 0.0
    while starts:
        now, node = heapq.heappop(starts)
        number = dispatcher.claim_micro_batch(node, previous_seconds.get(node), now)
        previous_seconds[node] = get_seconds(node)
        end = max(end, now + previous_seconds[node])
        if number is not None:
            taken[node].append(number)
            heapq.heappush(starts, (now + previous_seconds[node], node))
    return end, taken


class ClosedLoop:
    """A task takes 1 / speed seconds. Each worker also needs `owner_seconds` / speed a step.

    The planner answers during the next step, so its schedule applies to the step after that.
    """

    def __init__(self, node_count, task_count, owner_seconds=0.0, planning=None, start_seconds=3.0):
        self.now, self.request_count, self.reschedule_count, self.switches = 0.0, 0, 0, []
        self.cluster = describe_cluster(node_count)
        self.names = [node.name for node in self.cluster.nodes]
        self.membership = Membership(self, Timeouts(), self.cluster.nodes)
        self._task_count, self._owner_seconds = task_count, owner_seconds
        self._start_seconds = start_seconds
        self._planning, self._requests = planning or Planning(), []
        writer = SimpleNamespace(
            desired=SimpleNamespace(
                plan_id=None,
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
        self.plans = PlanSelector(JobContext("job", self, Timeouts(), self.membership, writer))
        self.plans.find_plan(self.cluster, False)
        self._answer_requests()
        self._start_run()

    def get_time(self):
        return self.now

    def request_plan(self, request):
        self._requests.append(request)

    def request_rebalance(self, request):
        self.request_count += 1
        self._requests.append(request)

    def send(self, names, message):
        self.reschedule_count += 1
        self.counts = decompress_value(message.schedule, dict)

    def run_step(self, speeds, model_error=1.0, has_heartbeats=False, has_probes=False):
        """Return the time of one step, in which each node has `speeds.get(name, 1)`.

        With `has_probes`, the probe of a worker without tasks finds its speed.
        """
        speeds = {name: speeds.get(name, 1.0) for name in self.counts}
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
                    idle_cpu_share=speeds[name] if has_probes and not count else None,
                ),
            )
            for name, count in self.counts.items()
        }
        seconds = self._get_seconds(self.counts, speeds)
        self.now += 0.1
        self._answer_requests()
        self.now += seconds - 0.1
        if has_heartbeats:
            self._report_progress(reports, seconds)
        step = StoredStep(None, "", seconds, reports)
        self.plans.observe_step(self._run, step, self.cluster, self._planning)
        if self.plans.switch_to_candidate(self.cluster, 1000, 2 * self._start_seconds, True):
            self.switches.append((self.now, len(self.plans.current.outline.nodes)))
            self._start_run()
        return seconds

    def fail_rebalance(self):
        self.plans.rebalancer.handle_rebalance(self._requests.pop(), PlanFailure("killed", False))

    def _report_progress(self, reports, seconds):
        for name, report in reports.items():
            work = messages.StepWork(report.work.busy_seconds / 2, report.work.gflop_per_core / 2)
            progress = messages.WorkerProgress(
                job_id="job", generation=1, work=work, work_seconds=seconds / 2
            )
            heartbeat = messages.Heartbeat(worker=progress)
            self.membership.members[name] = SimpleNamespace(heartbeat=heartbeat, entry_counts={})
        self.plans.observe_progress(self._run, self.cluster, self._planning)
        self._answer_requests()

    def _start_run(self):
        outline = self.plans.current.outline
        self._run = SimpleNamespace(
            outline=outline, generation=1, start_seconds=self._start_seconds
        )
        self.counts = decompress_value(outline.plan, dict)
        self._requests = []

    def _get_seconds(self, counts, speeds):
        return max((count + self._owner_seconds) / speeds[name] for name, count in counts.items())

    def _balance_tasks(self, names, speeds):
        counts = divide_tasks({name: speeds[name] for name in names}, self._task_count)
        return self._get_seconds(counts, speeds), counts

    def _answer_requests(self):
        requests, self._requests = self._requests, []
        for request in requests:
            speeds = {name: request.speeds.get(name, Speed()).cpu for name in self.names}
            if isinstance(request, RebalanceRequest):
                running = decompress_value(request.schedule or request.plan, dict)
                seconds, counts = self._balance_tasks(running, speeds)
                gain = 1 - seconds / self._get_seconds(running, speeds)
                result = Rebalance(compress_value(counts), gain)
                self.plans.rebalancer.handle_rebalance(request, result)
            else:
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
