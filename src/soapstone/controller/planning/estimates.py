"""Estimates that may take longer than a request. A repeated request finds the same one."""

import asyncio
import time
from collections import defaultdict

from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.environment import PlanFailure, SizingRequest
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.planning.deferred_admission import DeferredAdmission, reduce_sizing
from soapstone.controller.planning.planners import Planners
from soapstone.controller.queue.forecast import iterate_starts
from soapstone.controller.reports.queue_reports import build_queue_model
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.record import Sizing

SIZING_RETENTION_SECONDS = 5.0
DEFERRED_SIZING_INTERVAL_SECONDS = 0.5
# A forecast is reused until this many times its own CPU time has passed.
FORECAST_REUSE_FACTOR = 30
# Requests wait this long for a new forecast. It then continues at a fraction of the CPU time.
FORECAST_WAIT_SECONDS = 0.05
FORECAST_CPU_FRACTION = 0.05
# Until a new forecast reaches a job, the last one stands in if it expired this recently.
FORECAST_RETENTION_SECONDS = 60.0


class Estimates:
    """Sizes submitted jobs in a planner process, and forecasts the queue between other tasks."""

    def __init__(self, coordinator: Coordinator, planners: Planners) -> None:
        self._coordinator = coordinator
        self._planners = planners
        self._sizings: dict[tuple[str, int, bool], asyncio.Task[Sizing | PlanFailure]] = {}
        self._sizing_slots = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._starts: dict[str, float] = {}
        self._forecast: asyncio.Task[None] | None = None
        self._forecast_started_at = 0.0
        self._forecast_expires_at = 0.0

    async def size_job(self, request: SizingRequest, user: str) -> Sizing | PlanFailure:
        """Return the planner's answer to `request`. A user occupies one planner at most."""
        node_count = len(request.cluster.nodes)
        key = hash_bytes(request.specification), node_count, request.allows_provisional
        async with self._sizing_slots[user]:
            if key not in self._sizings:
                task = asyncio.create_task(self._planners.size_job(request))
                self._sizings[key] = task
                call_later = task.get_loop().call_later
                task.add_done_callback(
                    lambda _: call_later(SIZING_RETENTION_SECONDS, self._sizings.pop, key)
                )
            return await asyncio.shield(self._sizings[key])

    async def refresh_sizing(self, machine: JobMachine) -> None:
        """Size the job again, because it may need fewer of the nodes that have joined since."""
        coordinator = self._coordinator
        record = machine.record
        specification = machine.writer.blobs[record.specification_id]
        request = SizingRequest(specification, coordinator.get_known_cluster())
        if specification and request.cluster.nodes:
            result = await self.size_job(request, record.user)
            if coordinator.jobs.get(record.job_id) is machine:
                reduce_sizing(machine, request, result)

    async def size_deferred_jobs_forever(self) -> None:
        """Size and check the jobs that were submitted before the nodes had joined, or quickly."""
        admission = DeferredAdmission(self._coordinator)
        while True:
            await asyncio.sleep(DEFERRED_SIZING_INTERVAL_SECONDS)
            while (unsized := admission.find_unsized_job()) is not None:
                machine, request = unsized
                with machine.isolate_errors():
                    result = await self._planners.size_job(request)
                    admission.handle_sizing(machine, request, result)

    async def forecast_starts(self) -> dict[str, float]:
        """Return the starts of waiting jobs that are estimated so far, in Unix seconds by id."""
        if all(demand.is_running for demand in self._coordinator.queue.demands):
            return {}
        now = time.monotonic()
        task = self._forecast
        if task is None or (task.done() and now > self._forecast_expires_at):
            if now > self._forecast_expires_at + FORECAST_RETENTION_SECONDS:
                self._starts = {}
            self._forecast_started_at = now
            task = asyncio.create_task(self._compute_forecast())
            self._forecast = task
        if (wait_seconds := self._forecast_started_at + FORECAST_WAIT_SECONDS - now) > 0:
            await asyncio.wait([task], timeout=wait_seconds)
        return self._starts

    async def _compute_forecast(self) -> None:
        """Run in the event loop: a thread would take the GIL at each system call of the loop."""
        starts: dict[str, float] = {}
        cpu_seconds = 0.0
        resumed_at = time.thread_time()
        for decided in iterate_starts(build_queue_model(self._coordinator)):
            starts |= decided
            self._starts = self._starts | decided  # Callers keep the earlier dictionary.
            seconds = time.thread_time() - resumed_at
            cpu_seconds += seconds
            is_throttled = cpu_seconds > FORECAST_WAIT_SECONDS
            await asyncio.sleep(seconds / FORECAST_CPU_FRACTION if is_throttled else 0)
            resumed_at = time.thread_time()
        self._starts = starts
        self._forecast_expires_at = self._forecast_started_at + FORECAST_REUSE_FACTOR * cpu_seconds
