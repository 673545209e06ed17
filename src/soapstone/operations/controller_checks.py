"""Checks each controller's ports, certificate and versions. They need no token."""

import socket
import ssl
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple
from urllib.parse import SplitResult

import msgspec

from soapstone.client.arguments import parse_address
from soapstone.client.http import send_request
from soapstone.operations.findings import PROBE_TIMEOUT_SECONDS, Finding, report_items
from soapstone.protocol.api import ControllerStatus
from soapstone.protocol.versions import VERSIONS

MIN_CERTIFICATE_DAYS = 30


class Probe(NamedTuple):
    """A controller's answer, and the days for which its certificate is valid, if it has one."""

    status: ControllerStatus
    certificate_days: float | None


def probe_controllers(addresses: Sequence[str], ca_file: Path | None) -> dict[str, Probe | str]:
    """Return each controller's answer, or why it gave none, by `host:port`."""
    urls = [parse_address(address.strip()) for address in addresses]
    context = ssl.create_default_context(cafile=ca_file)
    with ThreadPoolExecutor() as executor:
        results = executor.map(lambda url: _probe_controller(url, context), urls)
        return {url.netloc: result for url, result in zip(urls, results, strict=True)}


def assess_controllers(results: dict[str, Probe | str]) -> list[Finding]:
    """Check that all controllers answer, that one is active, and that it has a standby."""
    probes = {name: result for name, result in results.items() if isinstance(result, Probe)}
    failures = [f"{name} ({result})" for name, result in results.items() if name not in probes]
    findings = report_items("controllers", "error", "no answer", failures)
    isolated = [name for name, probe in probes.items() if not probe.status.reaches_metadata]
    title = "cannot take over, because they do not reach the metadata; see their logs"
    findings += report_items("controllers", "error", title, isolated)
    active = [name for name, probe in probes.items() if probe.status.is_active]
    if len(active) != 1:
        findings.append(Finding("controllers", "error", f"{len(active)} are active, expected 1"))
    elif len(probes) == 1:
        findings.append(Finding("controllers", "warning", f"{active[0]} has no standby"))
    expiring = [
        f"{name} (in {probe.certificate_days:.0f} days)"
        for name, probe in probes.items()
        if probe.certificate_days is not None and probe.certificate_days < MIN_CERTIFICATE_DAYS
    ]
    findings += report_items("controllers", "warning", "certificates expire", expiring)
    if not findings:
        message = f"{active[0]} is active; standbys: {len(probes) - 1}"
        findings.append(Finding("controllers", "ok", message))
    return findings + (_assess_versions(probes) if probes else [])


def _assess_versions(probes: dict[str, Probe]) -> list[Finding]:
    """Return findings for controllers whose versions differ from this command's.

    Connected nodes need no check, because the active controller refuses other versions.
    """
    differences = [
        f"{name} has {difference}"
        for name, probe in probes.items()
        for difference in probe.status.versions.describe_differences(VERSIONS)
    ]
    formats = ", ".join(
        f"{name} {value}" for name, value in msgspec.structs.asdict(VERSIONS).items()
    )
    return report_items("versions", "error", "unlike this command", differences) or [
        Finding("versions", "ok", f"the same on controllers and connected nodes: {formats}")
    ]


def _probe_controller(url: SplitResult, context: ssl.SSLContext) -> Probe | str:
    try:
        _, body = send_request(url, "GET", "/controller", context, PROBE_TIMEOUT_SECONDS)
        status = msgspec.json.decode(body, type=ControllerStatus)
        return Probe(
            status, _read_certificate_days(url, context) if url.scheme == "https" else None
        )
    except (OSError, msgspec.DecodeError) as error:
        return str(error)


def _read_certificate_days(url: SplitResult, context: ssl.SSLContext) -> float:
    with (
        socket.create_connection((url.hostname, url.port or 0), PROBE_TIMEOUT_SECONDS) as plain,
        context.wrap_socket(plain, server_hostname=url.hostname) as connection,
    ):
        expiry = str((connection.getpeercert() or {})["notAfter"])
    return (ssl.cert_time_to_seconds(expiry) - time.time()) / 86400
