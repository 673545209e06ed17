"""Measures a real controller and planner against many emulated nodes.

The nodes speak the real protocol over real sockets, but compute nothing and store only the
metadata's replicas. So the figures are the control plane's own: CPU use, the latency of `status`,
and the time of a recovery.
"""

import argparse
import asyncio
import json
import logging
import multiprocessing
import resource
import statistics
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import psutil

from soapstone.client import Client
from soapstone.client.http import find_channel_address
from soapstone.controller.options import ControllerOptions
from soapstone.controller.server import run_controller
from soapstone.models.config import get_default_blocks
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.encoding import decompress_broadcast
from soapstone.protocol.ranges import build_ranges
from soapstone.protocol.versions import VERSIONS
from soapstone.protocol.witness import ReadStatus, ToWitness, WitnessHello
from soapstone.spec.cluster import Node
from soapstone.spec.job import Dataset, Job
from soapstone.spec.metrics import StepMetrics
from soapstone.spec.plan import Plan
from soapstone.storage.replica_files import ReplicaFiles
from soapstone.transport.channel import open_channel
from tests.support.models import read_model

SECRET = "benchmark"
SEQUENCE_LENGTH = 512
NODES_PER_HOST = 4
NODES_PER_RACK = 40


class EmulatedCluster:
    """The agents, and what their stores would hold."""

    def __init__(self, directory, step_seconds):
        self.directory = directory
        self.step_seconds = step_seconds
        self.holdings = defaultdict(lambda: defaultdict(list))
        self.plan_bytes = 0
        self._owned_chunks = {}

    def get_owned_chunks(self, start):
        key = (start.job_id, start.generation)
        if key not in self._owned_chunks:
            chunks = defaultdict(list)
            for chunk, owner in enumerate(decompress_broadcast(start.plan, Plan).list_owners()):
                chunks[owner].append(chunk)
            self._owned_chunks[key] = chunks
            self.plan_bytes = len(start.plan)
        return build_ranges(self._owned_chunks[key][start.node_index])


class EmulatedAgent:
    def __init__(self, cluster, index):
        self.cluster = cluster
        self.node = Node(
            name=f"node{index:04}",
            host=f"host{index // NODES_PER_HOST}",
            rack=f"rack{index // NODES_PER_RACK}",
            cores=2,
            memory_bytes=8 * 2**30,
            gflops_per_core=100.0,
            network_gbit_s=10.0,
            disk_write_mb_s=300.0,
            disk_bytes=100 * 2**30,
        )
        self.start = None

    async def run(self, address):
        self.channel = await open_channel(address, SECRET, messages.CHANNEL_LABEL, messages.ToAgent)
        name = self.node.name
        self.channel.send(
            messages.Join(versions=VERSIONS, node=self.node, disk_id=name, store_address=(name, 1))
        )
        welcome = await self.channel.receive()
        heartbeats = asyncio.create_task(self._send_heartbeats(welcome.heartbeat_seconds))
        witness = asyncio.create_task(self._serve_replica(address))
        try:
            while True:
                self._handle_message(await self.channel.receive())
        finally:
            witness.cancel()
            heartbeats.cancel()
            self.channel.close()

    def report_lost_peer(self, peer):
        reason = f"the connection to {peer} failed"
        self._reply(self.start, messages.WorkerFailed, kind="peer", reason=reason, peer=peer)

    async def _serve_replica(self, address):
        node = self.node
        files = ReplicaFiles(self.cluster.directory / node.name, reserve_bytes=0)
        channel = await open_channel(address, SECRET, messages.CHANNEL_LABEL, ToWitness)
        loop = asyncio.get_running_loop()
        with closing(channel), ThreadPoolExecutor(1) as executor:
            status = await loop.run_in_executor(executor, files.handle_request, ReadStatus(0.0))
            channel.send(
                WitnessHello(
                    versions=VERSIONS, name=node.name, host=node.host, rack=node.rack, status=status
                )
            )
            while True:
                request = await channel.receive()
                channel.send(await loop.run_in_executor(executor, files.handle_request, request))

    async def _send_heartbeats(self, seconds):
        while True:
            worker = self.start and messages.WorkerProgress(
                job_id=self.start.job_id,
                generation=self.start.generation,
                progress_count=time.monotonic_ns(),
            )
            self.channel.send(messages.Heartbeat(worker=worker, free_disk_bytes=2**40))
            await asyncio.sleep(seconds)

    def _reply(self, request, message_type, **fields):
        self.channel.send(
            message_type(job_id=request.job_id, generation=request.generation, **fields)
        )

    def _handle_message(self, message):
        held = self.cluster.holdings[self.node.name, getattr(message, "job_id", None)]
        match message:
            case messages.Fence():
                holdings = [messages.Holding(key, c) for key in held for c in held[key]]
                generation = message.generation
                self._reply(
                    message, messages.Inventory, store_generation=generation, holdings=holdings
                )
            case messages.SetGrants(version=version):
                self.channel.send(messages.GrantsSet(version=version))
            case messages.Retain():
                for key in list(filter(message.is_obsolete, held)):
                    del held[key]
            case messages.CopyChunks():
                held[message.source.key] += [shard.chunks for shard in message.source.shards]
                self._reply(message, messages.CopyFinished, copy_id=message.copy_id)
            case messages.StartWorker():
                self.start, self.chunks = message, self.cluster.get_owned_chunks(message)
                self._reply(message, messages.WorkerListening, address=("10.0.0.1", 40000))
            case messages.ConnectMesh():
                self._reply(message, messages.WorkerLoaded, partial_digest="0")
            case messages.RunSteps() | messages.StepCommitted():
                step = getattr(message, "step", self.start.step) + 1
                loop = asyncio.get_running_loop()
                loop.call_later(self.cluster.step_seconds, self._store_step, self.start, step)
            case messages.StopWorker():
                self.start = None

    def _store_step(self, start, step):
        if start is self.start:
            for name in start.holders:
                held = self.cluster.holdings[name, start.job_id]
                held[StateKey(step, start.generation)].append(self.chunks)
            metrics = StepMetrics(step, 1.0, 1.0, 1.0, 1)
            holders = tuple(start.holders)
            self._reply(
                start, messages.StepStored, metrics=metrics, partial_digest="0", holders=holders
            )


def run_nodes(address, directory, node_count, step_seconds, lost_count, is_fault_due):
    async def run_agents():
        cluster = EmulatedCluster(directory, step_seconds)
        agents = [EmulatedAgent(cluster, index) for index in range(node_count)]
        tasks = [asyncio.create_task(agent.run(address)) for agent in agents]
        await asyncio.to_thread(is_fault_due.wait)
        print(f"compressed plan: {cluster.plan_bytes} bytes", flush=True)
        workers = [(task, agent) for task, agent in zip(tasks, agents, strict=True) if agent.start]
        for task, _ in workers[:lost_count]:
            task.cancel()
        for _, agent in workers[lost_count:]:
            agent.report_lost_peer(workers[0][1].node.name)
        await asyncio.wait(tasks)

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    asyncio.run(run_agents())


def run_logging_controller(options):
    logging.basicConfig(filename=options.directory / "log", level=logging.INFO)
    run_controller(options)


def build_job(config_path):
    model = read_model(config_path)
    token_block, feature_block = get_default_blocks(model.config, SEQUENCE_LENGTH)
    length = SEQUENCE_LENGTH
    vocabulary_size = model.config["vocab_size"]
    return Job(
        name="scale",
        seed=1,
        last_step=10_000,
        model=model,
        data=Dataset((), length, "concatenate", None, vocabulary_size, 10**8, length, length),
        global_batch_size=2048,
        token_block=token_block,
        feature_block=feature_block,
        arithmetic_version=VERSIONS.arithmetic,
    )


def observe_job(client, job_id, process, is_done):
    """Poll the status until `is_done(status)`, and return the figures of that period."""
    started_at = time.monotonic()
    cpu_seconds = sum(process.cpu_times()[:2])
    latencies = []
    state_times = {}
    while True:
        requested_at = time.monotonic()
        status = client.get_status(job_id)
        latencies.append(time.monotonic() - requested_at)
        state_times.setdefault(status.reason or status.state, round(requested_at - started_at, 2))
        # An emulated node that was silent for too long never joins again.
        if status.is_final or "no reachable valid copy" in (status.reason or ""):
            raise SystemExit(f"the job is {status.state}: {status.reason}")
        if is_done(status):
            break
        time.sleep(0.02)
    seconds = time.monotonic() - started_at
    return {
        "seconds": round(seconds, 2),
        "controller_cores": round((sum(process.cpu_times()[:2]) - cpu_seconds) / seconds, 3),
        "controller_mib": process.memory_info().rss >> 20,
        "status_ms_median": round(1000 * statistics.median(latencies), 1),
        "status_ms_p99": round(1000 * sorted(latencies)[len(latencies) * 99 // 100], 1),
        "status_ms_max": round(1000 * max(latencies), 1),
        "workers": len(status.nodes),
        "step_seconds": status.latest and round(status.latest.step_seconds, 3),
        "first_seen": state_times,
    }


def measure_controller(arguments, directory, processes):
    options = ControllerOptions(
        has_stored_replicas=False,  # Jobs are submitted before any node joins.
        directory=directory,
        secret=SECRET,
        token=SECRET,
        expected_node_count=arguments.nodes,
    )
    processes.append(multiprocessing.Process(target=run_logging_controller, args=[options]))
    processes[0].start()
    while not (directory / "address").exists():
        time.sleep(0.05)
    address = (directory / "address").read_text()
    client = Client(address, SECRET)
    process = psutil.Process(processes[0].pid)
    job_id = client.submit_job(build_job(arguments.config), strategy=arguments.strategy)
    is_fault_due = multiprocessing.Event()
    settings = [
        directory,
        arguments.nodes,
        arguments.step_seconds,
        arguments.lost_nodes,
        is_fault_due,
    ]
    processes.append(
        multiprocessing.Process(target=run_nodes, args=[find_channel_address([address]), *settings])
    )
    processes[1].start()
    print("start", json.dumps(observe_job(client, job_id, process, lambda s: s.step >= 1)))
    print("steady", json.dumps(observe_job(client, job_id, process, lambda s: s.step >= 16)))
    with (directory / "log").open() as log:
        log.read()
        is_fault_due.set()
        figures = observe_job(client, job_id, process, lambda s: s.recovery_count and not s.reason)
        print("recovery", json.dumps(figures | {"log_line_count": len(log.readlines())}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", help="a Hugging Face model config")
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--lost-nodes", type=int, default=10)
    parser.add_argument("--step-seconds", type=float, default=1.0)
    parser.add_argument("--strategy", default="search")
    processes = []
    with tempfile.TemporaryDirectory() as directory:
        try:
            measure_controller(parser.parse_args(), Path(directory), processes)
        finally:
            for process in reversed(processes):
                process.terminate()
                process.join()


if __name__ == "__main__":
    main()
