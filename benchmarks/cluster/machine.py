"""One machine's part of the benchmark: stand-alone rates, and its nodes during each run."""

import os
import shlex
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from benchmarks.cluster.barrier import Participant
from benchmarks.cluster.traffic import CounterSampler, measure_byte_cost

ROOT = Path(__file__).parents[2]


@contextmanager
def run_process(command, **keywords):
    """Run `command` while the context is open."""
    with subprocess.Popen(list(map(str, command)), text=True, **keywords) as process:
        try:
            yield process
        finally:
            process.terminate()


def run_module(checkout, *arguments, **keywords):
    """Run a Python module with the product and the benchmarks of `checkout`."""
    search_path = os.pathsep.join([str(checkout / "src"), os.environ.get("PYTHONPATH", "")])
    environment = os.environ | {"PYTHONPATH": search_path}
    return run_process(
        [sys.executable, "-m", *arguments], cwd=checkout, env=environment, **keywords
    )


def measure_node_rates(options, participant, rate_arguments):
    """Return the stand-alone rate of each of this machine's nodes. All machines time it at once."""
    command = [sys.executable, "-m", "benchmarks.cluster.standalone_rate", "--wait"]
    processes = [
        subprocess.Popen(
            ["taskset", "-c", ",".join(map(str, cpus)), *command, *map(str, rate_arguments)],
            cwd=ROOT,
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        for cpus in np.array_split(sorted(os.sched_getaffinity(0)), options.nodes_per_machine)
    ]
    for process in processes:
        process.stdout.readline()
    participant.wait_at_barrier()
    for process in processes:
        print(file=process.stdin, flush=True)
    return [float(process.communicate()[0]) for process in processes]


def report_rates(options, participant):
    """The counterpart of `cluster_efficiency.measure_rates`."""
    settings = participant.wait_at_barrier()
    with tempfile.NamedTemporaryFile("w", suffix=".json") as config:
        print(settings["config"], file=config, flush=True)
        rates = [
            measure_node_rates(options, participant, [config.name, *arguments])
            for arguments in settings["argument_lists"]
        ]
    participant.wait_at_barrier(rates)


def serve_run(options, participant, checkout):
    """Run this machine's nodes until the coordinator's job has ended, and report the counters."""
    authority = participant.wait_at_barrier()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        Path(directory, "ca.crt").write_text(authority)
        arguments = [
            *("soapstone", "node", "--directory", f"{directory}/store"),
            *("--address", f"https://{options.coordinator}:{options.port + 1}"),
            *("--ca-file", f"{directory}/ca.crt", "--count", options.nodes_per_machine),
            *shlex.split(options.node_options),
        ]
        with run_module(checkout, *arguments), CounterSampler(participant.address) as sampler:
            participant.wait_at_barrier()
    participant.wait_at_barrier(sampler.samples)


def run_machine(options):
    """The counterpart of `cluster_efficiency.run_coordinator`."""
    participant = Participant(options.coordinator, options.port)
    byte_cost = measure_byte_cost(participant)
    participant.wait_at_barrier([len(os.sched_getaffinity(0)), byte_cost])
    report_rates(options, participant)
    for checkout, _ in options.runs:
        serve_run(options, participant, checkout)
        report_rates(options, participant)
