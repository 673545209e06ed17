"""Describes a step's tasks for the controller: their expected work, and when they ran."""

import heapq
import os
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from math import ceil, inf
from typing import NamedTuple

import psutil
from msgspec.structs import replace

from soapstone.kernels import peak
from soapstone.kernels.threadpool import pool
from soapstone.planner.cost.rates import Work
from soapstone.planner.cost.stage_profile import PhaseProfile
from soapstone.program.instructions import Compute, Template
from soapstone.protocol.messages import StepWork, TaskSpan, WaitSpan
from soapstone.runtime.executor import TaskTiming
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.wait_log import WaitInterval, attribute_waits
from soapstone.spec.job import Job
from soapstone.spec.plan import Phase
from soapstone.spec.precision import Precision
from soapstone.spec.waits import WaitReason

MAX_SPAN_COUNT = 20_000
"""About the most spans of tasks, and of waits, in one step on all nodes together."""

MIN_WAIT_SPAN_SECONDS = 1e-3
TRACE_INTERVAL_STEPS = 64
IDLE_PROBE_FRACTION, MAX_IDLE_PROBE_SECONDS = 0.2, 1.0
"""A worker without tasks probes its CPU for this part of its shortest step."""

_HOST_CPU_COUNT = os.cpu_count() or 1


class WorkMeter:
    """Applies the planner's cost model to the tasks of a node with `templates`, by stage."""

    def __init__(
        self, job: Job, templates: Mapping[int, Template], node_count: int, monitor: Monitor
    ) -> None:
        self._monitor = monitor
        self._sent_bytes: Counter[str] = Counter()
        self._last_step = job.last_step
        self._step_count = 0
        self._max_span_count = max(1, MAX_SPAN_COUNT // node_count)
        self._totals = _read_totals(threading.get_native_id())
        self._precision = job.precision
        self._min_step_seconds = inf
        self._idle_cpu_share: float | None = None
        self._cpu_share = 1.0
        self._was_idle = False
        self._full_work = {
            (stage, phase): PhaseProfile([template], stage, phase, 1.0).work[0]
            for stage, template in templates.items()
            for phase in Phase
        }
        self._model_gflop = {
            (stage, phase): _count_model_gflop(template, phase)
            for stage, template in templates.items()
            for phase in Phase
        }

    def probe_if_idle(self) -> tuple[float, float] | None:
        """Return the present and the previous CPU share, if the previous step had no task."""
        self._idle_cpu_share = None
        if not self._was_idle:
            return None
        seconds = min(MAX_IDLE_PROBE_SECONDS, IDLE_PROBE_FRACTION * self._min_step_seconds)
        previous_share = self._cpu_share
        self._cpu_share = self._idle_cpu_share = _measure_cpu_share(seconds)
        return self._cpu_share, previous_share

    def measure_step(
        self, step: int, timings: Sequence[TaskTiming], start_time: float, stop_time: float
    ) -> StepWork:
        """Return the work of `timings`, in a step that ends on all nodes at `stop_time`.

        Spans are included in the first steps of a worker, and then at rising intervals.
        """
        self._step_count += 1
        self._min_step_seconds = min(self._min_step_seconds, stop_time - start_time)
        self._was_idle = not timings
        if cpu_seconds := sum(timing.cpu_seconds for timing in timings):
            self._cpu_share = cpu_seconds / max(cpu_seconds, sum(t.busy_seconds for t in timings))
        is_due = self._step_count.bit_count() == 1 or step % TRACE_INTERVAL_STEPS == 0
        is_traced = is_due or step == self._last_step
        previous = self._totals
        self._totals = _read_totals(threading.get_native_id())
        intervals = self._monitor.waits.pop_intervals()
        waits = attribute_waits([w for w in intervals if w.start_time >= start_time], timings)
        wait_seconds: dict[WaitReason, float] = defaultdict(float)
        for wait in waits:
            wait_seconds[wait.reason] += wait.stop_time - wait.start_time
        earlier_bytes = self._sent_bytes
        self._sent_bytes = Counter(dict(self._monitor.sent_bytes))
        return replace(
            self._measure_work(timings, previous, self._totals),
            spans=self._build_spans(timings, start_time, stop_time) if is_traced else (),
            wait_spans=self._build_wait_spans(waits, stop_time) if is_traced else (),
            step_seconds=stop_time - start_time,
            tail_seconds=stop_time - (timings[-1].stop_time if timings else start_time),
            model_gflop=sum(
                t.fill * t.fraction * self._model_gflop[t.task.stage, t.task.phase] for t in timings
            ),
            wait_seconds=dict(wait_seconds),
            sent_bytes=dict(self._sent_bytes - earlier_bytes),
            idle_cpu_share=self._idle_cpu_share,
        )

    def _measure_work(
        self, timings: Sequence[TaskTiming], previous: "_Totals", totals: "_Totals"
    ) -> StepWork:
        work = Work()
        for timing in timings:
            full = self._full_work[timing.task.stage, timing.task.phase]
            work = work.add(full.scale_rows(timing.fill).scale(timing.fraction))
        # A tunnel's bytes appear on two interfaces, so the busiest one counts.
        byte_count = max((totals.interface_bytes - previous.interface_bytes).values(), default=0)
        busy_seconds = sum(timing.busy_seconds for timing in timings)
        bfloat16_seconds = work.attention_seconds * (self._precision != Precision.FLOAT32)
        bfloat16_seconds += work.product_seconds * (self._precision == Precision.BFLOAT16)
        is_int8 = self._precision not in (Precision.FLOAT32, Precision.BFLOAT16)
        cores = pool.get_thread_count()
        return StepWork(
            busy_seconds=busy_seconds,
            preempted_seconds=max(0.0, busy_seconds - sum(t.cpu_seconds for t in timings)),
            background_seconds=max(0.0, totals.background_seconds - previous.background_seconds),
            network_gb=byte_count / 1e9 / _HOST_CPU_COUNT,
            host_seconds=totals.host_seconds - previous.host_seconds,
            gflop_per_core=work.get_gflop_per_core(cores),
            bfloat16_gflop_per_core=Work(bfloat16_seconds).get_gflop_per_core(cores),
            int8_gflop_per_core=Work(work.product_seconds * is_int8).get_gflop_per_core(cores),
        )

    def _build_spans(
        self, timings: Sequence[TaskTiming], start_time: float, stop_time: float
    ) -> tuple[TaskSpan, ...]:
        """Return a span for the step, then its tasks, merged if there are too many."""
        spans = [TaskSpan(start_time - stop_time, 0.0)]
        size = max(1, ceil(len(timings) / self._max_span_count))
        for group in (timings[index : index + size] for index in range(0, len(timings), size)):
            start = group[0].start_time - stop_time
            stop = group[-1].stop_time - stop_time
            wait_seconds = sum(timing.wait_seconds for timing in group)
            spans.append(TaskSpan(start, stop, wait_seconds, group[0].task, len(group)))
        return tuple(spans)

    def _build_wait_spans(
        self, waits: Sequence[WaitInterval], stop_time: float
    ) -> tuple[WaitSpan, ...]:
        """Return the longest of `waits`, in order."""
        longest = heapq.nlargest(self._max_span_count, waits, lambda w: w.stop_time - w.start_time)
        return tuple(
            WaitSpan(start - stop_time, stop - stop_time, reason)
            for start, stop, reason in sorted(longest)
            if stop - start >= MIN_WAIT_SPAN_SECONDS
        )


class _Totals(NamedTuple):
    """CPU seconds and bytes by interface, as `StepWork` describes them, since some earlier time."""

    background_seconds: float
    host_seconds: float
    interface_bytes: Counter[str]


def _count_model_gflop(template: Template, phase: Phase) -> float:
    passes = [item.work for item in template.phases.get(phase, ()) if isinstance(item, Compute)]
    return 1e-9 * sum(
        work.cost.flops
        for work in passes
        if work.cost.kind != "rowwise" and (work.phase == Phase.FORWARD) == (phase == Phase.FORWARD)
    )


def _measure_cpu_share(seconds: float) -> float:
    start_time = time.perf_counter()
    start_cpu_seconds = time.process_time()
    peak.measure_fma_peak(seconds)
    cpu_seconds = (time.process_time() - start_cpu_seconds) / pool.get_thread_count()
    return cpu_seconds / (time.perf_counter() - start_time)


def _read_totals(executor_id: int) -> _Totals:
    kernel_ids = {t.native_id for t in threading.enumerate() if t.name.startswith("kernel-")}
    kernel_ids.add(executor_id)
    mesh_ids = {t.native_id for t in threading.enumerate() if t.name == "mesh"}
    threads = {t.id: t.user_time + t.system_time for t in psutil.Process().threads()}
    cpu = psutil.cpu_times()
    background = {i: s / pool.get_thread_count() for i, s in threads.items() if i not in kernel_ids}
    # The simulator charges packing, adding and storing apart from the cost of a byte.
    modelled_seconds = threads.get(executor_id, 0.0) + sum(
        background[i] for i in background.keys() - mesh_ids
    )
    host_seconds = cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq + cpu.steal
    interfaces = psutil.net_io_counters(pernic=True)
    return _Totals(
        sum(background.values()),
        host_seconds / _HOST_CPU_COUNT - modelled_seconds,
        Counter({n: c.bytes_sent + c.bytes_recv for n, c in interfaces.items() if n != "lo"}),
    )
