"""Commands that show how the cluster is shared: `queue` and `usage`."""

import time
from collections.abc import Sequence

from soapstone.cli import options
from soapstone.cli.connection import create_client
from soapstone.cli.reports import print_table
from soapstone.protocol.api import QueueEntry, UserUsage
from soapstone.spec.units import format_bytes, format_seconds


def run_queue(
    as_json: options.AsJson = False, address: options.Address = None, ca_file: options.CaFile = None
) -> None:
    """Show the jobs that have not ended, why each one waits, and its estimated start."""
    entries = create_client(address, ca_file).list_queue()
    if as_json:
        options.print_json(entries)
        return
    header = ("JOB", "NAME", "USER", "PRIORITY", "STATE", "STEP", "NODES", "START", "REASON")
    print_table(header, map(_format_entry, entries))


def run_usage(
    as_json: options.AsJson = False, address: options.Address = None, ca_file: options.CaFile = None
) -> None:
    """Show each user's nodes, fair share, node-hours, storage and quotas."""
    usages = create_client(address, ca_file).list_usage()
    if as_json:
        options.print_json(usages)
        return
    header = ("USER", "JOBS", "NODES", "SHARE", "NODE-HOURS", "RECENT", "EXCESS", "STORAGE")
    print_table(header, map(_format_usage, usages))


def _format_entry(entry: QueueEntry) -> Sequence[str]:
    start = ""
    if entry.state == "queued":
        start = "unknown"
        if entry.estimated_start_at is not None:
            start = f"in {format_seconds(max(1, round(entry.estimated_start_at - time.time())))}"
    return (
        entry.job_id,
        entry.name,
        entry.user,
        str(entry.priority),
        entry.state,
        f"{entry.step}/{entry.last_step}",
        str(len(entry.nodes)),
        start,
        entry.reason or "",
    )


def _format_usage(usage: UserUsage) -> Sequence[str]:
    node_quota = usage.limits.node_quota
    storage_quota = usage.limits.storage_quota_bytes
    return (
        usage.user,
        str(usage.active_job_count),
        f"{usage.node_count}" + ("" if node_quota is None else f" / {node_quota}"),
        f"{usage.fair_share_nodes:.1f}",
        f"{usage.node_seconds.total / 3600:,.2f}",
        f"{usage.node_seconds.decayed / 3600:,.2f}",
        f"{usage.node_seconds.excess / 3600:+,.2f}",
        format_bytes(usage.stored_bytes)
        + ("" if storage_quota is None else f" / {format_bytes(storage_quota)}"),
    )
