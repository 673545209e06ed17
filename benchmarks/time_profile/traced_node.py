"""Run `soapstone ARGUMENTS`, and append the events of its node to the file TRACE.

    python -m benchmarks.time_profile.traced_node TRACE ARGUMENTS

The events come from wrappers around a few functions, so the product has no code for them.
SIGUSR1 prints the stacks of the agent's threads.
"""

import faulthandler
import functools
import os
import re
import signal
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from benchmarks.time_profile.trace import TraceWriter
from soapstone.cli.main import main as run_command
from soapstone.node import zygote
from soapstone.protocol import messages
from soapstone.transport.channel import Channel

SAMPLE_SECONDS = 0.5
MIN_WAIT_SECONDS = 0.001
AGENT_MESSAGES = (messages.Join, messages.LinksMeasured, messages.Inventory)


def observe_calls(owner: object, name: str) -> Callable[[Callable], None]:
    """Return a decorator for a function that runs after each successful call of `owner.name`.

    It gets the call's monotonic start time, its result and its arguments.
    """
    function = getattr(owner, name)

    def install_observer(observer: Callable) -> None:
        @functools.wraps(function)
        def call_function(*arguments, **keywords):
            start_time = time.monotonic()
            result = function(*arguments, **keywords)
            observer(start_time, result, *arguments, **keywords)
            return result

        setattr(owner, name, call_function)

    return install_observer


def sample_threads(trace: TraceWriter) -> None:
    """Record the CPU seconds of this process since the last sample, by the name of the thread."""
    previous: dict[int, float] = {}
    previous_total = time.process_time()
    while True:
        time.sleep(SAMPLE_SECONDS)
        seconds: Counter[str] = Counter()
        for thread in threading.enumerate():
            # After a fork, `native_id` of the main thread is still that of the parent.
            thread_id = os.getpid() if thread is threading.main_thread() else thread.native_id
            if thread_id is None:
                continue
            # Linux's clock of a thread. `pthread_getcpuclockid` may crash if the thread has ended.
            with suppress(OSError):
                total = time.clock_gettime(~thread_id << 3 | 6)
                seconds[re.sub(r"[-_]\d+$", "", thread.name)] += total - previous.get(thread_id, 0)
                previous[thread_id] = total
        total = time.process_time()
        seconds["ended"] = total - previous_total - seconds.total()
        previous_total = total
        trace.record_event("threads", values={k: v for k, v in seconds.items() if v >= 0.0005})


class WorkerTracer:
    """Records the events of the worker that is forked from this process."""

    def __init__(self, trace: TraceWriter) -> None:
        self._trace = trace
        self._generation = 0
        self._waits: list = []
        self._weight_times: dict[int, float] = {}
        self._transfer_time = 0.0

    def record_event(self, name: str, step: int = 0, **keywords) -> None:
        self._trace.record_event(name, self._generation, step, **keywords)

    def observe_messages(self) -> None:
        from soapstone.runtime.worker_link import AgentLink, GenerationLink

        @observe_calls(AgentLink, "__init__")
        def start_sampler(*_):
            arguments = (self._trace,)
            threading.Thread(
                target=sample_threads, args=arguments, name="trace", daemon=True
            ).start()

        @observe_calls(GenerationLink, "__init__")
        def record_start(_, __, link, agent, start):
            self._trace.record_event("StartWorker", start.generation)

        @observe_calls(GenerationLink, "handle_message")
        def record_message(_, __, link, message):
            step = getattr(message, "step", 0)
            self._trace.record_event(type(message).__name__, message.generation, step)

        @observe_calls(GenerationLink, "send_report")
        def record_report(_, __, link, message_type, **fields):
            step = 0
            values = {}
            if message_type is messages.WorkerListening:
                self._generation = link.start.generation
            elif message_type is messages.WorkerLoaded:
                values = {"moved_gb": fields["moved_bytes"] / 1e9}
            elif message_type is messages.StepStored:
                step = fields["metrics"].step
                values = {
                    "stored_gb": fields["stored_bytes"] / 1e9,
                    "disk_seconds": max(fields["disk_seconds"].values(), default=0.0),
                }
            self._trace.record_event(message_type.__name__, link.start.generation, step, values)

    def observe_steps(self) -> None:
        from soapstone.runtime import work_meter
        from soapstone.runtime.engine import Engine
        from soapstone.runtime.parameters import Parameters
        from soapstone.runtime.weight_fetcher import WeightFetcher
        from soapstone.storage.writer import StateWriter

        @observe_calls(Engine, "__init__")
        def record_engine(*_, **__):
            self.record_event("engine")

        @observe_calls(WeightFetcher, "_finish_request")
        def note_weights(start_time, _, fetcher, target, *__):
            self._weight_times[target.fetch.step + 1] = start_time

        @observe_calls(Parameters, "wait_for_transfers")
        def note_transfers(*_):
            self._transfer_time = time.monotonic()

        @observe_calls(work_meter, "attribute_waits")
        def note_waits(_, waits, *__):
            self._waits = waits

        @observe_calls(work_meter.WorkMeter, "measure_step")
        def record_work(_, work, meter, step, timings, start_time, stop_time):
            self._record_step(work, step, timings, stop_time)

        @observe_calls(Engine, "apply_update")
        def record_update(_, __, engine, metrics):
            self.record_event("update", metrics.step)

        @observe_calls(StateWriter, "_write_segment")
        def record_segment(start_time, _, writer, key, *__, **___):
            values = {"seconds": time.monotonic() - start_time}
            self._trace.record_event("segment", key.generation, key.step, values)

    def _record_step(self, work, step: int, timings: list, stop_time: float) -> None:
        for wait in self._waits:
            if (seconds := wait.stop_time - wait.start_time) >= MIN_WAIT_SECONDS:
                values = {wait.reason.value: seconds}
                self.record_event("wait", step, values=values, monotonic_time=wait.stop_time)
        if step in self._weight_times:
            self.record_event("weights", step, monotonic_time=self._weight_times.pop(step))
        if timings:
            self.record_event("first_task", step, monotonic_time=timings[0].stop_time)
            self.record_event("last_task", step, monotonic_time=timings[-1].stop_time)
        self.record_event("gradients", step, monotonic_time=self._transfer_time)
        values = {
            "task_seconds": work.busy_seconds,
            "preempted_seconds": work.preempted_seconds,
            "model_gflop": work.model_gflop,
            "gflop_per_core": work.gflop_per_core,
            "bfloat16_gflop_per_core": work.bfloat16_gflop_per_core,
            "int8_gflop_per_core": work.int8_gflop_per_core,
        }
        values |= {f"sent_gb:{kind}": count / 1e9 for kind, count in work.sent_bytes.items()}
        self.record_event("barrier", step, values=values, monotonic_time=stop_time)


def main() -> None:
    trace = TraceWriter(Path(sys.argv.pop(1)))
    faulthandler.register(signal.SIGUSR1)

    @observe_calls(Channel, "send")
    def record_message(_, __, channel, message):
        if isinstance(message, AGENT_MESSAGES):
            trace.record_event(type(message).__name__, getattr(message, "generation", 0))

    @observe_calls(zygote, "prepare_kernels")
    def observe_workers(*_):
        """Only the zygote imports the runtime, so the agent's memory stays as it is."""
        trace.record_event("kernels")
        tracer = WorkerTracer(trace)
        tracer.observe_messages()
        tracer.observe_steps()

    run_command()


if __name__ == "__main__":
    main()
