"""Measure a job's cluster efficiency on separate machines, beside its roofline.

Run the same command on every machine, and with --coordinate on one more, which needs etcd.
All need the same SOAPSTONE_SECRET, and the coordinator needs SOAPSTONE_TOKEN:

    python -m benchmarks.cluster_efficiency job.toml --coordinator HOST --machines 32

Each run starts a new controller and new nodes, and prints one JSON line. `efficiency` is the
committed tokens/s from step 3 to the last but one, over the sum of all nodes' stand-alone rates,
which are measured just before and after the run. `roofline_efficiency` is that of cores that never
wait: compute, plus the CPU time of the bytes that the run moved, at their cost on idle machines.
"""

import argparse
import json
import shlex
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from benchmarks.cluster.barrier import Coordinator
from benchmarks.cluster.machine import ROOT, run_machine, run_module, run_process
from soapstone.controller.options import EtcdOptions
from soapstone.jobs.resolve import resolve_job
from soapstone.local.etcd import build_etcd_command
from soapstone.transport.certificates import create_authority, issue_certificate

FIRST_TIMED_STEP = 3
RATE_TOKENS = 4096
"""A stand-alone rate is timed over at least this many tokens."""
REPORTED_KEYS = (
    *("state", "reason", "digests", "all_step_seconds", "predicted_step_seconds", "search_seconds"),
    *("computing_node_count", "stage_count", "replicas_by_width", "micro_batch_tokens"),
    *("peak_memory_bytes", "predicted_peak_memory_bytes", "breakdown", "sent_gb"),
)


def exchange_values(coordinator, value=None):
    """Pass one barrier: return the machines' values, and send them `value`."""
    values = coordinator.gather_values()
    coordinator.release_machines(value)
    return values


def measure_rates(options, coordinator, job):
    """Return every node's stand-alone tokens/s, at the micro-batch size with the highest sum."""
    length = job.max_sample_tokens
    argument_lists = [
        [
            *("--sequence-length", length, "--precision", job.precision),
            *("--layers", options.rate_layers, "--tokens", sample_count * length),
            *("--micro-batches", -(-RATE_TOKENS // (sample_count * length))),
        ]
        for sample_count in options.rate_samples
    ]
    settings = {"config": json.dumps(job.model.config), "argument_lists": argument_lists}
    exchange_values(coordinator, settings)
    for _ in argument_lists:
        exchange_values(coordinator)
    return max(np.concatenate(exchange_values(coordinator), axis=1), key=sum)


@contextmanager
def run_controller(options, checkout, directory):
    """Run etcd and a controller, and yield the certificate of their authority."""
    host = options.coordinator
    host_address = socket.gethostbyname(host)
    authority = create_authority([host_address], [host])
    pair = issue_certificate(authority, host_address, [host])
    (directory / "ca.crt").write_bytes(authority.certificate)
    (directory / "host.crt").write_bytes(pair.certificate)
    (directory / "host.key").write_bytes(pair.key)
    endpoint = f"http://127.0.0.1:{options.port + 3}"
    etcd_command = build_etcd_command("etcd", ["etcd"], EtcdOptions(endpoints=(endpoint,)))
    arguments = [
        *("soapstone", "controller", "--directory", directory / "controller", "--etcd", endpoint),
        *("--bind", "0.0.0.0", "--port", options.port + 1, "--channel-port", options.port + 2),
        *("--certificate-file", directory / "host.crt", "--key-file", directory / "host.key"),
        *("--expected-nodes", options.machines * options.nodes_per_machine),
        *shlex.split(options.controller_options),
    ]
    etcd = run_process(etcd_command, cwd=directory, stderr=subprocess.DEVNULL)
    with etcd, run_module(checkout, *arguments, stdout=sys.stderr):
        yield authority.certificate.decode()


def run_job(options, coordinator, checkout, job_arguments, output_directory):
    """Return the report of `measure_job`, and each machine's counter samples."""
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        run_controller(options, checkout, Path(directory)) as authority,
    ):
        exchange_values(coordinator, authority)
        arguments = [
            *("benchmarks.measure_job", options.job.resolve(), "--output", output_directory),
            *("--address", f"https://{options.coordinator}:{options.port + 1}"),
            *("--ca-file", f"{directory}/ca.crt"),
            *("--nodes", options.machines * options.nodes_per_machine),
            *(f"--set={setting}" for setting in options.set),
            *(["--reference", options.reference.resolve()] if options.reference else []),
            *job_arguments,
        ]
        with run_module(checkout, *arguments, stdout=subprocess.PIPE) as process:
            report_text = process.communicate()[0]
        exchange_values(coordinator)
        samples = exchange_values(coordinator)
    if not report_text:
        return None, samples
    (output_directory / "report.json").write_text(report_text)
    return json.loads(report_text), samples


def compute_figures(history, samples, standalone_rate, core_count, byte_cost):
    """Return the efficiency and the roofline of the steps from FIRST_TIMED_STEP on.

    The last step is left out: no further step competes with its commit, which comes early.
    """
    history = history[:-1]
    timed_rows = history[FIRST_TIMED_STEP - 1 :]
    if not timed_rows:
        return {}
    times = [history[FIRST_TIMED_STEP - 2]["committed_at"], history[-1]["committed_at"]]
    step_seconds = (times[1] - times[0]) / len(timed_rows)
    token_count = statistics.mean(row["metrics"]["target_tokens"] for row in timed_rows)
    increases = [
        [np.ptp(np.interp(times, columns[0], column)) for column in columns[1:]]
        for columns in (np.transpose(machine_samples) for machine_samples in samples)
    ]
    byte_count, _, idle_seconds = np.sum(increases, axis=0) / len(timed_rows)
    compute_seconds = token_count / standalone_rate
    traffic_seconds = byte_count / 1e9 * byte_cost / core_count
    figures = {
        "efficiency": compute_seconds / step_seconds,
        "roofline_efficiency": compute_seconds / (compute_seconds + traffic_seconds),
        "tokens_per_second": token_count / step_seconds,
        "mean_step_seconds": step_seconds,
        "slowest_step_seconds": max(row["step_seconds"] for row in timed_rows),
        "compute_seconds": compute_seconds,
        "traffic_cpu_seconds": traffic_seconds,
        "idle_seconds": idle_seconds / core_count,
        "sent_gb_per_step": byte_count / 2e9,
        "core_seconds_per_gb": byte_cost,
    }
    return {name: round(float(value), 3) for name, value in figures.items()}


def run_coordinator(options):
    job = resolve_job(options.job, options.set)
    coordinator = Coordinator(options.port, options.machines)
    coordinator.release_machines(coordinator.gather_values())
    core_counts, byte_costs = zip(*exchange_values(coordinator), strict=True)
    rates_after = measure_rates(options, coordinator, job)
    for index, (checkout, job_arguments) in enumerate(options.runs):
        output_directory = options.output.resolve() / f"run{index}"
        report, samples = run_job(options, coordinator, checkout, job_arguments, output_directory)
        rates_before = rates_after
        rates_after = measure_rates(options, coordinator, job)
        result = {"run": index, "variant": shlex.join([checkout.name, *job_arguments])}
        if report:
            history = json.loads((output_directory / "history.json").read_text())
            rate = (sum(rates_before) + sum(rates_after)) / 2
            byte_cost = statistics.median(byte_costs)
            result |= compute_figures(history, samples, rate, sum(core_counts), byte_cost)
            result |= {key: report.get(key) for key in REPORTED_KEYS}
            result["restart_count"] = len(report["restarts"])
        result["standalone_rates"] = [round(sum(rates), 1) for rates in (rates_before, rates_after)]
        result["node_rate_range"] = [round(min(rates_after), 1), round(max(rates_after), 1)]
        print(json.dumps(result), flush=True)


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("job", type=Path)
    add("--coordinator", required=True, metavar="HOST")
    add("--coordinate", action="store_true", help="this machine is the coordinator")
    add("--machines", type=int, required=True, help="besides the coordinator")
    add("--nodes-per-machine", type=int, default=1)
    add("--port", type=int, default=7479, help="the first of four on the coordinator")
    add("--set", action="append", default=[], metavar="KEY=VALUE")
    add("--reference", type=Path, help="the reference's steps.jsonl")
    add("--variant", action="append", help="a checkout, and options of measure_job; repeatable")
    add("--rounds", type=int, default=1, help="the variants alternate this many times")
    add("--rate-samples", type=int, nargs="+", default=[1, 2, 4], help="micro-batch sizes to try")
    add("--rate-layers", type=int, default=2, help="1 if two layers exceed a node's memory")
    add("--node-options", default="", help="of `soapstone node`; may differ between machines")
    add("--controller-options", default="", help="of `soapstone controller`")
    add("--directory", type=Path, default=Path("/var/tmp"), help="on a local disk, for the stores")
    add("--output", type=Path, default=Path("runs/efficiency"), help="for plans and timelines")
    options = parser.parse_args()
    variants = [shlex.split(text) for text in options.variant or [shlex.quote(str(ROOT))]]
    options.runs = [(Path(words[0]).resolve(), words[1:]) for words in variants] * options.rounds
    return options


def main():
    options = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if options.coordinate:
        run_coordinator(options)
    else:
        run_machine(options)


if __name__ == "__main__":
    main()
