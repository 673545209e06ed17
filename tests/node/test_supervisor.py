"""The supervisor, with a zygote whose workers end at once."""

import asyncio
from functools import partial
from types import SimpleNamespace

from msgspec.structs import replace

from soapstone.node.memory import MemoryMeter
from soapstone.node.speed_probe import ComputeSpeed
from soapstone.node.supervisor import Supervisor
from soapstone.protocol.messages import JobReference, SpecificationPiece, StartWorker, StopWorker
from soapstone.protocol.worker_messages import WorkerSettings

SETTINGS = WorkerSettings(
    secret="", bind_host="", advertise_host="", thread_count=1, cpu_ids=None, peer_timeout_seconds=1
)


def build_start(generation):
    fields = {"job": b"", "plan": b"", "node_index": 0, "step": 0, "source": None, "holders": {}}
    return StartWorker(job_id="job", generation=generation, **fields)


def test_a_start_is_not_given_to_a_standby_that_is_being_reaped():
    class StubZygote:
        fork_count = 0

        async def fork_worker(self, worker_socket):
            self.fork_count += 1

        async def reap_worker(self):
            supervisor.start_worker(build_start(2), SETTINGS, print)
            return 1

    async def restart_job():
        async with task_group:
            supervisor.start_worker(build_start(1), SETTINGS, print)
            supervisor.start_standby(StopWorker(job_id="job", generation=1), SETTINGS)

    zygote = StubZygote()
    task_group = asyncio.TaskGroup()
    supervisor = Supervisor(zygote, MemoryMeter(), task_group)
    asyncio.run(restart_job())
    assert zygote.fork_count == 2


def test_a_worker_is_started_only_with_its_whole_specification():
    requests, starts = [], []
    supervisor = Supervisor(
        object(), MemoryMeter(), SimpleNamespace(create_task=lambda c: c.close())
    )

    def start_worker(generation, specification_id):
        reference = JobReference(specification_id, 4, None, ())
        start = replace(build_start(generation), reference=reference)
        supervisor.start_worker(start, SETTINGS, requests.append)
        supervisor._worker.channel = SimpleNamespace(send=starts.append)
        supervisor._worker.send_start()

    def send_piece(generation, offset, content):
        fields = {"generation": generation, "offset": offset, "content": content}
        supervisor.handle_piece(SpecificationPiece(job_id="job", **fields))

    start_worker(1, "first")
    send_piece(1, 0, b"ab")
    start_worker(2, "first")
    send_piece(1, 2, b"xx")
    send_piece(2, 0, b"xx")
    assert not starts
    send_piece(2, 2, b"cd")
    start_worker(3, "first")
    start_worker(4, "second")
    assert [(start.generation, start.job) for start in starts] == [(2, b"abcd"), (3, b"abcd")]
    assert [(item.generation, item.offset) for item in requests] == [(1, 0), (1, 2), (2, 2), (4, 0)]


def test_the_cores_are_measured_only_while_no_worker_exists():
    class StubZygote:
        async def fork_worker(self, worker_socket):
            rates.append(await supervisor.measure_idle_gflops(2))

        async def reap_worker(self):
            return 1

        async def measure_speed(self, thread_count):
            return ComputeSpeed(50.0 * thread_count)

    async def run_worker_and_measure():
        async with task_group:
            supervisor.start_worker(build_start(1), SETTINGS, print)
        rates.append(await supervisor.measure_idle_gflops(2))

    rates = []
    task_group = asyncio.TaskGroup()
    supervisor = Supervisor(StubZygote(), MemoryMeter(), task_group)
    asyncio.run(run_worker_and_measure())
    assert rates == [0.0, 100.0]


def test_a_kept_worker_expires_only_if_a_connected_controller_stops_renewing_it(monkeypatch):
    timers = []
    supervisor = Supervisor(
        object(), MemoryMeter(), SimpleNamespace(create_task=lambda c: c.close())
    )

    def call_later(_, function, *arguments):
        timers.append(timer := partial(function, *arguments))
        return SimpleNamespace(cancel=lambda: timer in timers and timers.remove(timer))

    monkeypatch.setattr(asyncio, "get_running_loop", lambda: SimpleNamespace(call_later=call_later))
    supervisor.start_worker(build_start(1), SETTINGS, print)
    stop = StopWorker(job_id="job", generation=1, is_restarting=True, keeps_process=True)
    supervisor.start_standby(stop, SETTINGS)
    (first,) = timers
    supervisor.start_standby(stop, SETTINGS)
    assert len(timers) == 1 and timers != [first]
    kept = supervisor.keep_running_worker()
    assert (kept.generation, kept.is_standby, timers) == (2, True, [])
    supervisor.start_standby(stop, SETTINGS)
    timers.pop()()
    assert supervisor.keep_running_worker() is None
