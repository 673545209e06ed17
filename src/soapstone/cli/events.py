"""The `events` command."""

import contextlib
import sys
import time
from collections.abc import Sequence
from typing import Annotated

import msgspec
import typer

from soapstone.cli import options
from soapstone.cli.connection import connect_job, create_client
from soapstone.cli.reports import format_time
from soapstone.client import Client, ClusterUnavailableError
from soapstone.protocol.events import MAX_LISTED_EVENTS, Event
from soapstone.spec.errors import InputError, warn_user
from soapstone.spec.terminal_text import escape_cell

POLL_SECONDS = 1.0
HEADER = ("TIME", "EVENT", "NODE", "JOB", "NAME", "STEP", "MESSAGE")


def run_events(
    reference: Annotated[
        str | None,
        typer.Argument(
            metavar="[JOB_ID|DIR]", help="A job's id or `train` directory. Default: all events."
        ),
    ] = None,
    node: Annotated[
        str | None, typer.Option(metavar="NAME", help="Only the events of this node.")
    ] = None,
    only_problems: Annotated[
        bool, typer.Option("--problems", help="Only warnings and errors.")
    ] = False,
    limit: Annotated[
        int, typer.Option(min=0, help="The number of past events to list.")
    ] = MAX_LISTED_EVENTS,
    follow: Annotated[
        bool, typer.Option("--follow", help="Print new events, until the job ends or Ctrl-C.")
    ] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object a line.")] = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Show what has happened and when: losses, recoveries, re-plans, preemptions and backups."""
    with contextlib.ExitStack() as stack:
        job_id = None
        is_directory = False
        if reference is None:
            client = create_client(address, ca_file)
        else:
            connection = stack.enter_context(connect_job(reference, address, ca_file))
            client = connection.client
            job_id = connection.job_id
            is_directory = connection.is_shared
            follow &= not connection.is_temporary  # Nothing happens without `train`.
        last_number = max((event.number for event in client.list_events(limit=1)), default=0)
        events = client.list_events(job_id, node, only_problems, limit=limit + 1)
        if not events:
            _check_names(client, job_id, node)
        printer = _EventPrinter(as_json)
        if len(events) > limit > 0:
            print("older events are not listed; see --limit", file=sys.stderr)
        printer.print_events(events[max(0, len(events) - limit) :])
        while follow:
            last_number = max([last_number, *(event.number for event in events)])
            try:
                follow = job_id is None or not client.get_status(job_id).is_final
                events = client.list_events(job_id, node, only_problems, last_number, limit=None)
            except ClusterUnavailableError as error:
                if is_directory:  # No other controller takes over.
                    raise
                warn_user(f"{error}; retrying")
                continue
            printer.print_events(events)
            time.sleep(POLL_SECONDS * follow)


def _check_names(client: Client, job_id: str | None, node: str | None) -> None:
    """Raise InputError for a job or node that is neither in the cluster nor in its event log."""
    if job_id is not None and not client.list_events(job_id, limit=1):
        client.get_status(job_id)
    if node is None or client.list_events(node=node, limit=1):
        return
    if all(status.node.name != node for status in client.list_nodes()):
        raise InputError(f"--node {node}: there is no node with that name")


class _EventPrinter:
    """Prints batches of events under one header. A column widens when a batch needs that."""

    def __init__(self, as_json: bool) -> None:
        self._as_json = as_json
        self._widths: list[int] = []

    def print_events(self, events: Sequence[Event]) -> None:
        if self._as_json:
            lines = [msgspec.json.encode(event).decode() for event in events]
        else:
            rows = [list(map(escape_cell, _format_event(event))) for event in events]
            if not self._widths:
                rows.insert(0, list(HEADER))
                self._widths = [0] * len(HEADER)
            for row in rows:
                self._widths = list(map(max, self._widths, map(len, row)))
            lines = ["  ".join(map(str.ljust, row, self._widths)).rstrip() for row in rows]
        for line in lines:
            print(line, flush=True)


def _format_event(event: Event) -> Sequence[str]:
    return (
        format_time(event.time),
        event.kind,
        ",".join(event.nodes),
        event.job_id or "",
        event.job_name or "",
        "" if event.step is None else str(event.step),
        event.message,
    )
