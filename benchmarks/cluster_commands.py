"""The case of `benchmarks/commands.py` for the commands that talk to a running cluster."""

import os
import shutil
import signal

from benchmarks.command_workspace import Timings, Workspace
from soapstone.client import Client
from soapstone.jobs.resolve import resolve_job
from tests.support.commands import read_json, wait_until

USER_COUNT_PER_JOB = 0.1


def time_cluster_commands(workspace: Workspace, job_count: int) -> Timings:
    """Time commands on three nodes that have one finished job and `job_count` cancelled ones."""
    directory, job_path = workspace.outputs / "cluster", workspace.get_tiny_job()
    shutil.rmtree(directory, ignore_errors=True)
    options = ("--directory", directory, "--nodes", 3, "--cores-per-node", 1)
    with workspace.start_command("local", *options) as local:
        local.wait_until((directory / "cluster.json").exists)
        description = read_json(directory / "cluster.json")
        variables = {f"SOAPSTONE_{key.upper()}": description[key] for key in ("address", "token")}
        client, job = Client(description["address"], description["token"]), resolve_job(job_path)
        finished_id = client.submit_job(job)
        wait_until(lambda: client.get_status(finished_id).is_final)
        long_job = resolve_job(job_path, ["steps=100000"])
        for _ in range(job_count):
            client.cancel_job(client.submit_job(long_job, strategy="data"))
        user_names = [f"user{index}" for index in range(round(USER_COUNT_PER_JOB * job_count))]
        for name in user_names:
            client.add_user(name)
        submission = ("submit", job_path, "--idempotency-key", "key")
        commands = {
            "submit --wait": ("submit", job_path, "--wait"),
            "submit": submission,
            "submit, repeated": submission,
            "status": ("status",),
            "events": ("events",),
            "events, all": ("events", "--limit", 100 * job_count),
            "events of a job": ("events", finished_id),
            "share": ("share", finished_id, "--user", *user_names),
            "eval of a job": ("eval", finished_id, "--data", job_path.with_name("tokens.bin")),
            "recover": ("recover",),
            "drain --wait": ("drain", "node2", "--wait"),
        }
        for label, arguments in commands.items():
            yield label, workspace.run_command(*arguments, **variables)
        os.killpg(description["nodes"][2]["pid"], signal.SIGKILL)
        wait_until(lambda: not all(node.is_connected for node in client.list_nodes()))
        yield "remove-node", workspace.run_command("remove-node", "node2", **variables)
    shutil.rmtree(directory, ignore_errors=True)
