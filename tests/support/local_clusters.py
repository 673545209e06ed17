"""Run `soapstone local` in the background, and send commands to it."""

import contextlib
import json
from types import SimpleNamespace

from soapstone.client import Client
from soapstone.jobs.resolve import resolve_job
from tests.support.commands import (
    BackgroundCommand,
    read_json,
    run_command,
    wait_until,
    wait_until_ended,
    write_job_file,
)


class UserSession:
    """A user's commands against one cluster."""

    def __init__(self, address, token):
        self.environment = {"SOAPSTONE_ADDRESS": address, "SOAPSTONE_TOKEN": token}

    def run(self, *arguments, status=0) -> str:
        return run_command(*arguments, status=status, environment=self.environment).stdout

    def get_report(self, *arguments):
        return json.loads(self.run(*arguments, "--json"))

    def wait_for_step(self, job_id, step):
        wait_until(lambda: self.get_report("status", job_id)["step"] >= step)


@contextlib.contextmanager
def start_local(directory, *options):
    arguments = ["local", "--nodes", 3, "--cores-per-node", 1, "--directory", directory, *options]
    with BackgroundCommand(directory.parent / "local.log", *arguments) as local:
        local.wait_until((directory / "cluster.json").exists)
        description = read_json(directory / "cluster.json")
        yield UserSession(description["address"], description["token"])
        processes = local.list_descendants()
        local.process.terminate()
        local.wait_for_exit()
        wait_until_ended(processes)


@contextlib.contextmanager
def start_cluster(directory):
    job = resolve_job(write_job_file(directory / "data"), ())
    path = directory / "cluster"
    arguments = ("--nodes", 3, "--cores-per-node", 1, "--data-root", directory / "data")
    with BackgroundCommand(directory / "log", "local", "--directory", path, *arguments) as local:
        local.wait_until((path / "cluster.json").exists)
        address, token = (read_json(path / "cluster.json")[key] for key in ("address", "token"))

        def run(*arguments, token=token, status=0):
            environment = {"SOAPSTONE_ADDRESS": address, "SOAPSTONE_TOKEN": token}
            return run_command(*arguments, status=status, environment=environment).stdout

        operator = Client(address, token, 120)
        yield SimpleNamespace(
            directory=directory, job=job, address=address, operator=operator, run=run
        )
        local.process.terminate()
        local.process.wait()


def wait_for_end(client, job_id):
    wait_until(lambda: client.get_status(job_id).is_final)
    return client.get_status(job_id)
