"""Estimates that may take longer than a request. A repeated request finds the same one."""

import asyncio
import time

from soapstone.controller.coordinator import Coordinator
from soapstone.controller.environment import PlanFailure, SizingRequest
from soapstone.controller.planning.planners import Planners
from soapstone.controller.queue.deferred_admission import DeferredAdmission
from soapstone.controller.queue.forecast import estimate_starts
from soapstone.controller.queue.reports import build_queue_model
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.record import Sizing

SIZING_WAIT_SECONDS = 1.5
SIZING_RETENTION_SECONDS = 5.0
DEFERRED_SIZING_INTERVAL_SECONDS = 0.5
# A forecast is reused until this many times its own duration has passed.
FORECAST_REUSE_FACTOR = 10


class SizingInProgressError(Exception):
    """The planner is still working on a request, within its own time limit."""


class Estimates:
    """Sizes submitted jobs in a planner process, and forecasts the queue in a thread."""

    def __init__(self, coordinator: Coordinator, planners: Planners) -> None:
        self._coordinator, self._planners = coordinator, planners
        self._sizings: dict[tuple[str, int], asyncio.Task[Sizing | PlanFailure]] = {}
        self._forecast: asyncio.Task[dict[str, float]] | None = None
        self._forecast_expires_at = 0.0

    async def size_job(self, request: SizingRequest) -> Sizing | PlanFailure:
        """Return the planner's answer to `request`, or raise SizingInProgressError."""
        key = hash_bytes(request.specification), len(request.cluster.nodes)
        if key not in self._sizings:
            task = self._sizings[key] = asyncio.create_task(self._planners.size_job(request))
            call_later = task.get_loop().call_later
            task.add_done_callback(
                lambda _: call_later(SIZING_RETENTION_SECONDS, self._sizings.pop, key)
            )
        task = self._sizings[key]
        await asyncio.wait([task], timeout=SIZING_WAIT_SECONDS)
        if not task.done():
            raise SizingInProgressError("the planner is checking the job; repeat the request")
        return task.result()

    async def size_deferred_jobs_forever(self) -> None:
        """Size and check the jobs that were submitted before the nodes had joined."""
        admission = DeferredAdmission(self._coordinator)
        while True:
            await asyncio.sleep(DEFERRED_SIZING_INTERVAL_SECONDS)
            while (unsized := admission.find_unsized_job()) is not None:
                machine, request = unsized
                admission.handle_sizing(machine, request, await self._planners.size_job(request))

    async def forecast_starts(self) -> dict[str, float]:
        """Return the estimated start of waiting jobs, in Unix seconds by job id."""
        task = self._forecast
        if task is None or (task.done() and time.monotonic() > self._forecast_expires_at):
            task = self._forecast = asyncio.create_task(self._compute_forecast())
        return await asyncio.shield(task)

    async def _compute_forecast(self) -> dict[str, float]:
        started_at = time.monotonic()
        starts = await asyncio.to_thread(estimate_starts, build_queue_model(self._coordinator))
        seconds = time.monotonic() - started_at
        self._forecast_expires_at = started_at + FORECAST_REUSE_FACTOR * seconds
        return starts
