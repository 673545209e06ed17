"""The `events` command."""

import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from soapstone.cli import options
from soapstone.cli.connection import create_client, is_train_directory, open_job
from soapstone.client import Client, ClusterUnavailableError
from soapstone.outputs.directory import OutputDirectory
from soapstone.protocol.events import MAX_LISTED_EVENTS, Event

POLL_SECONDS = 1.0
MAX_PRINTED_NODES = 8


def run_events(
    reference: Annotated[
        str | None,
        typer.Argument(
            metavar="[JOB_ID|DIR]", help="A job's id or `train` directory. Default: all events."
        ),
    ] = None,
    node: Annotated[str | None, typer.Option(metavar="NAME", help="Only this node's.")] = None,
    follow: Annotated[
        bool, typer.Option("--follow", help="Print new events, with a job until it ends.")
    ] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON lines.")] = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Show lost nodes, recoveries, re-plans, quarantines, preemptions and backups, oldest first."""
    printer = _EventPrinter(node, as_json)
    if reference is None:
        printer.print_events(create_client(address, ca_file), None, follow)
        return
    is_directory = is_train_directory(reference)
    if is_directory and follow:
        printer.follow_training(OutputDirectory(Path(reference)))
    # Without a running `train`, a directory gets no further events.
    with open_job(reference, address, ca_file) as (client, job_id):
        printer.print_events(client, job_id, follow and not is_directory)


def format_event(event: Event, first_node: str | None = None) -> str:
    """Return `event` as one line of printable characters, with `first_node` before other nodes."""
    names = sorted(event.nodes, key=lambda name: name != first_node)
    nodes = ", ".join(names[:MAX_PRINTED_NODES])
    if len(names) > MAX_PRINTED_NODES:
        nodes += f" and {len(names) - MAX_PRINTED_NODES} more"
    fields = (
        time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(event.unix_time)),
        f"{event.kind:<18}",
        event.job_id and f"{event.job_id} step {event.step}",
        nodes and f"[{nodes}]",
        event.message,
    )
    line = "  ".join(filter(None, fields))
    return "".join(character if character.isprintable() else " " for character in line)


class _EventPrinter:
    """Prints each event once, also across clients."""

    def __init__(self, node: str | None, as_json: bool) -> None:
        self._node = node
        self._as_json = as_json
        self._sequence = 0

    def print_events(self, client: Client, job_id: str | None, follow: bool) -> None:
        while follow and not (job_id and client.get_status(job_id).is_final):
            self._print_new_events(client, job_id)
            time.sleep(POLL_SECONDS)
        self._print_new_events(client, job_id)

    def follow_training(self, directory: OutputDirectory) -> None:
        """Print new events until `train` has released `directory`. Its cluster stops earlier."""
        while directory.is_locked():
            with suppress(FileNotFoundError, ClusterUnavailableError):
                description = msgspec.json.decode(directory.cluster_path.read_bytes())
                client = Client(description["address"], description["token"], POLL_SECONDS)
                for status in client.list_jobs()[:1]:
                    self._print_new_events(client, status.job_id)
            time.sleep(POLL_SECONDS)

    def _print_new_events(self, client: Client, job_id: str | None) -> None:
        while True:
            events = client.list_events(job_id, self._node, after=self._sequence)
            for event in events:
                if self._as_json:
                    sys.stdout.buffer.write(msgspec.json.encode(event) + b"\n")
                else:
                    print(format_event(event, self._node))
                self._sequence = event.sequence
            sys.stdout.flush()
            if len(events) < MAX_LISTED_EVENTS:
                return
