"""Checks a cluster from the outside, and changes nothing."""

import socket
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from soapstone.client import Client, ClusterUnavailableError
from soapstone.client.arguments import parse_address
from soapstone.controller.nodes.membership import abbreviate_list
from soapstone.controller.options import EtcdOptions
from soapstone.operations.bucket_checks import check_lifecycle_rules
from soapstone.operations.controller_checks import Probe, assess_controllers, probe_controllers
from soapstone.operations.etcd_checks import check_etcd, check_metadata
from soapstone.operations.findings import PROBE_TIMEOUT_SECONDS, Finding, report_items
from soapstone.protocol.api import JobStatus, JobSummary, LogStatus, NodeStatus
from soapstone.protocol.checkpoint import Address
from soapstone.protocol.versions import VERSIONS
from soapstone.spec.units import format_bytes

MIN_FREE_DISK_FRACTION = 0.1
PORT_THREAD_COUNT = 128


def examine_cluster(
    client: Client, address: str, ca_file: Path | None, etcd: EtcdOptions | None
) -> list[Finding]:
    """Return the findings of all checks that are possible. `client` is a client of `address`."""
    results = probe_controllers(address.split(","), ca_file)
    findings = check_etcd(etcd) + assess_controllers(results)
    probes = {name: result for name, result in results.items() if isinstance(result, Probe)}
    try:
        is_active = any(probe.status.is_active for probe in probes.values())
        if not is_active and not any(probe.status.is_waiting for probe in probes.values()):
            raise ClusterUnavailableError("no controller is active")
        if any(p.status.is_active and p.status.versions != VERSIONS for p in probes.values()):
            raise ClusterUnavailableError("the active controller has another version")
        reporting = [name for name, probe in probes.items() if probe.status.corrupt_member_count]
        health, metadata_findings = check_metadata(client.get_metadata_health, reporting)
        lacks_first_node = is_active and health.log.lacks_witness
        findings += metadata_findings + ([] if lacks_first_node else assess_witnesses(health.log))
        if not is_active:
            raise ClusterUnavailableError("no controller is active")
        nodes = client.list_nodes()
    except ClusterUnavailableError as error:
        return [*findings, Finding("nodes", "error", f"nodes and jobs not checked: {error}")]
    listeners = {
        f"controller {name}": (str(parse_address(name).hostname), probe.status.channel_port)
        for name, probe in probes.items()
    }
    listeners |= {node.node.name: node.store_address for node in nodes if node.store_address}
    findings += assess_nodes(nodes) + check_ports(listeners) + assess_disks(nodes)
    if lacks_first_node:  # No job can be read yet. Without nodes, their finding is the cause.
        return findings + (assess_witnesses(health.log) if nodes else [])
    try:
        return findings + _check_replication(client) + _check_buckets(client)
    except ClusterUnavailableError as error:
        return [*findings, Finding("replication", "error", f"jobs not checked: {error}")]


def _check_replication(client: Client) -> list[Finding]:
    summary = client.get_summary()
    jobs = list({job.job_id: job for job in summary.jobs_at_risk + client.list_jobs()}.values())
    replication = assess_replication(jobs) + assess_kept_steps(jobs) + assess_archive(summary, jobs)
    return [finding for finding in replication if finding.level != "ok"] or replication


def assess_witnesses(log: LogStatus) -> list[Finding]:
    """Check that the metadata has enough replicas for commands now, and for a restore."""
    findings = [Finding("witnesses", "error", log.problem)] if log.problem else []
    title = "replicas with changes that a restore has lost, which are never merged"
    findings += report_items("witnesses", "error", title, log.diverged_nodes)
    lagging = [
        f"{item.name} ({item.error or ('catching up' if item.is_connected else 'not connected')})"
        for item in log.witnesses
        if item.error or not item.is_current
    ]
    if log.problem is None:
        findings += report_items("witnesses", "warning", "without the latest metadata", lagging)
    names = ", ".join(item.name for item in log.witnesses) or "no node"
    return findings or [Finding("witnesses", "ok", f"the metadata is replicated on {names}")]


def _check_buckets(client: Client) -> list[Finding]:
    return check_lifecycle_rules(status.backup_url or "" for status in client.list_jobs())


def assess_nodes(nodes: Sequence[NodeStatus]) -> list[Finding]:
    """Check that the nodes are connected and healthy, and are on enough hosts for two copies."""
    absent = [node.node.name for node in nodes if not node.is_connected and not node.is_draining]
    title = "disconnected (down, cut off or of another version; see their logs)"
    findings = report_items("nodes", "warning", title, absent)
    problems = [f"{node.node.name} ({node.problem})" for node in nodes if node.problem]
    findings += report_items("nodes", "error", "given no work", problems)
    if link_problem := next(filter(None, (node.link_problem for node in nodes)), None):
        findings.append(Finding("nodes", "error", link_problem))
    hosts = {node.node.host for node in nodes if node.is_connected and not node.problem}
    if len(hosts) < 2:
        findings.append(Finding("nodes", "error", f"healthy hosts: {len(hosts)}; jobs need 2"))
    message = f"{sum(node.is_connected for node in nodes)} connected, on {len(hosts)} hosts"
    if drained := [node.node.name for node in nodes if node.is_connected and node.is_draining]:
        message += f"; out of service: {abbreviate_list(drained)}"
    return findings or [Finding("nodes", "ok", message)]


def check_ports(listeners: dict[str, Address]) -> list[Finding]:
    """Check that this machine can connect to each of `listeners`."""

    def find_failure(name: str) -> str | None:
        host, port = listeners[name]
        try:
            socket.create_connection((host, port), PROBE_TIMEOUT_SECONDS).close()
        except OSError as error:
            return f"{name} at {host}:{port} ({error})"
        return None

    with ThreadPoolExecutor(PORT_THREAD_COUNT) as executor:
        failures = list(filter(None, executor.map(find_failure, listeners)))
    return report_items("ports", "error", "not reachable from this machine", failures) or [
        Finding("ports", "ok", f"{len(listeners)} channel and store ports accept connections")
    ]


def assess_disks(nodes: Sequence[NodeStatus]) -> list[Finding]:
    """Check the free space and the set-aside files of the connected nodes' stores."""
    connected = [node for node in nodes if node.is_connected]
    full = [
        f"{node.node.name} ({format_bytes(node.free_disk_bytes)} free)"
        for node in connected
        if node.free_disk_bytes
        < MIN_FREE_DISK_FRACTION * (node.total_disk_bytes or node.node.disk_bytes)
    ]
    paths = [f"{node.node.name}:{path}" for node in connected for path in node.set_aside_paths]
    title = "files of another history were set aside, and stay until you delete them"
    findings = report_items("disks", "warning", "nearly full", full)
    findings += report_items("disks", "warning", title, paths)
    if findings:
        return findings
    least_bytes = min((node.free_disk_bytes for node in connected), default=0)
    message = f"every store has at least {format_bytes(least_bytes)} free"
    return [Finding("disks", "ok", message)] if connected else []


def assess_kept_steps(jobs: Sequence[JobStatus]) -> list[Finding]:
    """Report the kept and pinned steps that have fewer than two copies."""
    findings = []
    for copy_count, description in enumerate(("no reachable copy", "one copy")):
        steps = [
            f"step {step} of {job.job_id}"
            for job in jobs
            for step, count in job.kept_copy_counts.items()
            if count == copy_count
        ]
        findings += report_items("replication", "error", f"kept steps with {description}", steps)
    return findings


def assess_archive(summary: JobSummary, listed: Sequence[JobStatus]) -> list[Finding]:
    """Check the copies of the ended jobs that are not among the `listed` ones."""
    findings = []
    if (count := summary.underreplicated_count - sum(job.is_underreplicated for job in listed)) > 0:
        findings.append(Finding("replication", "error", f"{count} more jobs lack copies"))
    if not summary.is_counted:
        findings.append(Finding("replication", "warning", "archived jobs' copies not counted yet"))
    return findings


def assess_replication(jobs: Sequence[JobStatus]) -> list[Finding]:
    """Check that each job's committed step has two copies, and that its backups succeed."""
    stored = [job for job in jobs if job.latest is not None]

    def list_jobs(copy_count: int | None) -> list[str]:
        return [job.job_id for job in stored if job.copy_count == copy_count]

    backups = [f"{job.job_id} ({job.backup_error})" for job in jobs if job.backup_error]
    findings = [
        *report_items("replication", "error", "chunks with no reachable copy", list_jobs(0)),
        *report_items("replication", "error", "chunks with one copy", list_jobs(1)),
        *report_items("replication", "warning", "copies not counted yet", list_jobs(None)),
        *report_items("replication", "warning", "failing backups", backups),
    ]
    message = f"every job with a committed step has two copies of it (jobs: {len(stored)})"
    return findings or [Finding("replication", "ok", message)]
