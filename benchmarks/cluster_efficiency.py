"""Measure cluster efficiency: committed tokens/s over the sum of the nodes' stand-alone rates.

On this machine, with 16 nodes of two cores:

    python -m benchmarks.cluster_efficiency --config benchmarks/models/llama_1b.json \\
        --global-batch 64 --nodes 16 --cores-per-node 2 --reference FILE

`--write-reference FILE` computes that file for the same job options, and trains nothing else.

On separate machines, start one coordinator, which runs etcd and the controller, and one member on
each machine that computes. Give all the same options, and the same SOAPSTONE_SECRET and
SOAPSTONE_TOKEN. Only `--nodes` and `--cores-per-node` may differ between members.

    ... --coordinator HOST:PORT --machine-count 32 --directory DIR
    ... --coordinator HOST:PORT --member NAME --directory DIR

Stand-alone rates are measured on all nodes at once, before and after the job. Steps 3 to
`--steps` - 1 are timed: the last step only provides the load under which the one before it commits.
The release that is timed is the checkout from which Python imports `soapstone`, so another
checkout's Python times that one. Each job's report ends with a line that is one JSON object.

Several jobs of one model can share the cluster and the two measurements of the rates:

    ... --job "--global-batch 256" --job "--global-batch 2048 --set plan.stages=12 --last-step 2"
"""

import argparse
import copy
import json
import os
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, redirect_stdout, suppress
from pathlib import Path
from typing import NamedTuple

import soapstone
from benchmarks import measure_job
from benchmarks.efficiency_report import FIRST_TIMED_STEP, build_report, print_report
from benchmarks.machine_group import Coordinator, Member
from benchmarks.main_job import add_job_arguments, run_soapstone, write_job
from soapstone.cli.options import build_planning
from soapstone.client import Client
from soapstone.jobs.resolve import resolve_job
from soapstone.local.etcd import build_etcd_command, create_etcd_options
from soapstone.local.machine import divide_machine
from soapstone.node.options import NodeOptions
from soapstone.spec.cluster import Cluster
from soapstone.transport.certificates import create_authority, issue_certificate

CHECKOUT_PATH = Path(soapstone.__file__).resolve().parents[2]
RATE_SCRIPT_PATH = Path(__file__).resolve().with_name("standalone_rate.py")
SOAPSTONE_COMMAND = (sys.executable, "-m", "soapstone")
TOKEN_FILE_TIME = 1e9
"""The modification time of the token file, which is then the same on every machine."""

RATE_OPTIONS = ("config", "sequence_length", "precision")
"""The options on which the stand-alone rates depend."""

POLL_SECONDS = 0.2
HAND_OVER_SECONDS = 5
"""After this long, a node that is handing over its copies gets a second signal, which stops it."""

STOP_SECONDS = 30


class JobResult(NamedTuple):
    """What was observed of one job."""

    observer: measure_job.Observer
    rows: list
    cluster: Cluster
    report: dict


def add_run_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options of the job, of its plan and of the controller."""
    add_job_arguments(parser)
    add = parser.add_argument
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a key of the job file")
    add("--strategy")
    add("--plan", type=Path)
    add("--last-step", type=int, help="cancel the job after this step; default: --steps - 1")
    add("--timeout-seconds", type=float, default=3600.0, help="of the job, and of any other wait")
    add("--controller-arguments", type=shlex.split, default=[])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_run_arguments(parser)
    add = parser.add_argument
    add("--job", action="append", type=shlex.split, default=[], help="one job's own options")
    add("--reference", type=Path, metavar="FILE", help="the reference's steps.jsonl")
    add("--write-reference", type=Path, metavar="FILE")
    add("--nodes", type=int, default=1, help="on this machine")
    add("--cores-per-node", type=int, help="default: an equal share")
    add("--node-arguments", type=shlex.split, default=[], help="for `local` or `node`")
    add("--directory", type=Path, help="for the job, its tokens and, until the end, its state")
    add("--output", type=Path, metavar="DIR", help="for plans, timelines, history and logs")
    add("--rate-seconds", type=float, default=5.0, help="for each micro-batch size")
    add("--rate-layers", type=int, default=2, help="1 if a node lacks the memory for two")
    add("--core-seconds-per-gb", type=float, help="at each end; default: as the nodes measured")
    add("--coordinator", metavar="HOST:PORT", help="it also uses the three ports after PORT")
    add("--machine-count", type=int, default=0, help="the members that this coordinator awaits")
    add("--member", metavar="NAME", help="run nodes for the coordinator; NAME must be unique")
    options = parser.parse_args()
    options.jobs = [parser.parse_args(own, copy.copy(options)) for own in options.job or [[]]]
    for job in options.jobs:
        job.last_step = job.last_step or job.steps - 1
        if job.steps <= FIRST_TIMED_STEP:
            parser.error(f"--steps {job.steps} must exceed {FIRST_TIMED_STEP}")
        if job.reference and not job.member and not job.reference.is_file():
            parser.error(f"--reference {job.reference} is not a file")
        if any(getattr(job, name) != getattr(options, name) for name in RATE_OPTIONS):
            parser.error(f"--job must not change {', '.join(RATE_OPTIONS)}")
    if bool(options.coordinator) != bool(options.member or options.machine_count):
        parser.error("--coordinator goes with --member or --machine-count")
    if options.write_reference and options.job:
        parser.error("--write-reference and --job exclude each other")
    if options.coordinator and not options.directory:
        parser.error("--coordinator requires --directory")
    return options


@contextmanager
def run_process(command: list, **keywords) -> Iterator[subprocess.Popen]:
    """Run `command` during the body, and then end it."""
    with subprocess.Popen(list(map(str, command)), text=True, **keywords) as process:
        try:
            yield process
        finally:
            process.terminate()
            with suppress(subprocess.TimeoutExpired):
                process.wait(HAND_OVER_SECONDS)
            process.terminate()
            try:
                process.wait(STOP_SECONDS)
            finally:
                process.kill()


def measure_rates(options: argparse.Namespace, directory: Path, group) -> list[list[float]]:
    """Return the stand-alone rates of the nodes: of all machines, for a coordinator."""
    node_count = 0 if options.machine_count else options.nodes
    shares = divide_machine(None, options.nodes, options.cores_per_node)
    paths = [str(CHECKOUT_PATH), *filter(None, [os.environ.get("PYTHONPATH")])]
    command = [sys.executable, "-P", RATE_SCRIPT_PATH, options.config, "--directory", directory]
    command += ["--sequence-length", options.sequence_length, "--precision", options.precision]
    command += ["--seconds", options.rate_seconds, "--layer-count", options.rate_layers]
    with ExitStack() as stack:
        processes = []
        for index in range(node_count):
            node = shares.build_node(index, NodeOptions(directory="", controllers=(), secret=""))
            cpu_list = ",".join(map(str, node.cpu_ids[: shares.core_count]))
            process = run_process(
                ["taskset", "--cpu-list", cpu_list, *command],
                env=os.environ | {"PYTHONPATH": os.pathsep.join(paths)},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            processes.append(stack.enter_context(process))
        for process in processes:
            read_line(process)
        group.pass_barrier()
        for process in processes:
            print(file=process.stdin, flush=True)
        rates = [json.loads(read_line(process)) for process in processes]
        others = group.pass_barrier(rates) or []
    return rates + [rate for machine in others for rate in machine]


def read_line(process: subprocess.Popen) -> str:
    if not (line := process.stdout.readline()):
        raise SystemExit(f"{shlex.join(process.args)} ended with status {process.wait()}")
    return line


def wait_for_file(path: Path, process: subprocess.Popen, timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not path.exists():
        if process.poll() is not None or time.monotonic() > deadline:
            raise SystemExit(f"{shlex.join(process.args)} did not write {path}")
        time.sleep(POLL_SECONDS)


def list_node_arguments(options: argparse.Namespace, directory: Path) -> list:
    cores = ["--cores-per-node", options.cores_per_node] if options.cores_per_node else []
    return ["--directory", directory / "state", *cores, *options.node_arguments]


@contextmanager
def run_local_cluster(options: argparse.Namespace, directory: Path) -> Iterator[Client]:
    command = [*SOAPSTONE_COMMAND, "local", "--nodes", options.nodes]
    with run_process(command + list_node_arguments(options, directory), stdout=sys.stderr) as local:
        wait_for_file(directory / "state/cluster.json", local, options.timeout_seconds)
        description = json.loads((directory / "state/cluster.json").read_text())
        yield Client(description["address"], description["token"])


@contextmanager
def run_controller(
    options: argparse.Namespace, directory: Path, group: Coordinator, node_count: int
) -> Iterator[Client]:
    """Run etcd and a controller, and let the members run their nodes."""
    host, port = split_address(options.coordinator)
    host = socket.gethostbyname(host)
    etcd = create_etcd_options(directory, (f"https://127.0.0.1:{port + 3}",))
    authority = create_authority()
    pair = issue_certificate(authority, host, ())
    (directory / "authority.crt").write_bytes(authority.certificate)
    (directory / "controller.crt").write_bytes(pair.certificate)
    (directory / "controller.key").write_bytes(pair.key)
    command = [*SOAPSTONE_COMMAND, "controller", "--directory", "controller", "--bind", host]
    command += ["--port", port + 1, "--channel-port", port + 2, "--expected-nodes", node_count]
    command += ["--certificate-file", "controller.crt", "--key-file", "controller.key"]
    command += ["--etcd", etcd.endpoints[0], "--etcd-ca-file", etcd.ca_file]
    command += ["--etcd-certificate-file", etcd.certificate_file, "--etcd-key-file", etcd.key_file]
    etcd_command = [
        *build_etcd_command("etcd", ["etcd"], etcd),
        "--logger=zap",
        "--log-level=error",
    ]
    with (
        run_process(etcd_command, cwd=directory),
        run_process(command + options.controller_arguments, cwd=directory) as controller,
    ):
        wait_for_file(directory / "controller/address", controller, options.timeout_seconds)
        address = f"https://{host}:{port + 1}"
        group.pass_barrier([address, authority.certificate.decode()])
        token = os.environ["SOAPSTONE_TOKEN"]
        yield Client(address, token, options.timeout_seconds, ca_file=directory / "authority.crt")
        group.pass_barrier()


def run_member(options: argparse.Namespace, directory: Path) -> None:
    group = Member(*split_address(options.coordinator), options.timeout_seconds)
    measure_rates(options, directory, group)
    address, certificate = group.pass_barrier()
    (directory / "authority.crt").write_text(certificate)
    command = [*SOAPSTONE_COMMAND, "node", "--address", address, "--count", options.nodes]
    command += ["--name", options.member, "--host", options.member]
    command += ["--ca-file", directory / "authority.crt"]
    with run_process(command + list_node_arguments(options, directory)):
        group.pass_barrier()
    measure_rates(options, directory, group)


def run_job(client: Client, options: argparse.Namespace, job_path: Path) -> JobResult:
    """Return the result of the job `job_path`, after deleting its state."""
    job = resolve_job(job_path, options.set)
    planning = build_planning(options.strategy, 0, options.plan)
    deadline = time.monotonic() + options.timeout_seconds
    observer = measure_job.follow_job(
        client,
        client.submit_job(job, strategy=planning.strategy, plan=planning.plan),
        lambda status: status.step >= options.last_step or time.monotonic() > deadline,
    )
    rows = client.get_history(observer.job_id)[: options.last_step]
    report = measure_job.build_report(observer, rows, options.reference)
    if options.output:
        measure_job.write_details(options.output, observer, rows)
    client.delete_job(observer.job_id)
    return JobResult(observer, rows, client.get_cluster(), report)


def report_job(result: JobResult, rates: dict, options: argparse.Namespace) -> None:
    """Print the report of `result`, which has no efficiency unless a step was timed."""
    report = {"checkout": str(CHECKOUT_PATH), "job": result.report}
    report["digests"] = [row.digest for row in result.rows]
    if len(result.rows) >= FIRST_TIMED_STEP:
        report |= build_report(
            result.observer, result.rows, result.cluster, rates, options.core_seconds_per_gb
        )
        print_report(report)
    print(json.dumps(report), flush=True)


def has_failed(result: JobResult, options: argparse.Namespace) -> bool:
    """Return whether the job ended before `--last-step`, or differs from the reference."""
    digests = result.report["digests"]
    return len(result.rows) < options.last_step or bool(digests and digests["different_steps"])


def run_coordinator(options: argparse.Namespace, directory: Path, job_paths: list[Path]) -> bool:
    """Return whether all jobs succeeded. They run between two measurements of the rates."""
    port = split_address(options.coordinator)[1] if options.coordinator else 0
    group = Coordinator(port, options.machine_count, options.timeout_seconds)
    rates = {"before": measure_rates(options, directory, group)}
    node_count = len(rates["before"])
    results = []
    with (
        run_controller(options, directory, group, node_count)
        if options.coordinator
        else run_local_cluster(options, directory)
    ) as client:
        measure_job.wait_for_nodes(client, node_count, options.timeout_seconds)
        for job, job_path in zip(options.jobs, job_paths, strict=True):
            results.append(run_job(client, job, job_path))
            if options.coordinator:  # A machine may fail before the final reports.
                with redirect_stdout(sys.stderr):
                    report_job(results[-1], rates, options)
    if options.output and not options.coordinator:
        shutil.copytree(directory / "state/logs", options.output / "logs", dirs_exist_ok=True)
    rates["after"] = measure_rates(options, directory, group)
    for result in results:
        report_job(result, rates, options)
    return not any(map(has_failed, results, options.jobs))


def split_address(text: str) -> tuple[str, int]:
    host, port = text.rsplit(":", 1)
    return host, int(port)


@contextmanager
def create_directory(parent: Path | None, name: str) -> Iterator[Path]:
    """Yield the new directory `name` in `parent`, or in a temporary one, and then remove it."""
    with ExitStack() as stack:
        parent = parent or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        path = parent.resolve() / name
        path.mkdir(0o700, parents=True)
        stack.callback(shutil.rmtree, path)
        yield path


def write_shared_job(options: argparse.Namespace, directory: Path) -> Path:
    """Write the job and its tokens to `directory`, which other members of this machine may use."""
    directory.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory) as name:
        job_path = write_job(options, Path(name))
        for path in Path(name).iterdir():
            os.utime(path, (TOKEN_FILE_TIME, TOKEN_FILE_TIME))
            path.replace(directory / path.name)
    return directory / job_path.name


def main() -> None:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with create_directory(options.directory, options.member or "coordinator") as directory:
        job_paths = [
            write_shared_job(job, directory.parent / f"job{index}")
            for index, job in enumerate(options.jobs)
        ]
        if options.write_reference:
            overrides = [item for value in options.set for item in ("--set", value)]
            output = directory / "reference"
            run_soapstone("reference", job_paths[0], "--output", output, *overrides)
            shutil.copy(output / "steps.jsonl", options.write_reference)
        elif options.member:
            run_member(options, directory)
        else:
            sys.exit(not run_coordinator(options, directory, job_paths))


if __name__ == "__main__":
    main()
