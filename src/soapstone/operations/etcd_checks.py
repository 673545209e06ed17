"""Checks each member of etcd directly, so that they work while no controller is active."""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace
from typing import NamedTuple

import requests

from soapstone.controller.metadata.etcd_member import read_space_bytes
from soapstone.controller.metadata.etcd_scrub import scrub_pages
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.options import EtcdOptions
from soapstone.operations.findings import PROBE_TIMEOUT_SECONDS, Finding, report_items
from soapstone.protocol.api import MetadataHealth
from soapstone.spec.units import format_bytes

MIN_MEMBER_COUNT = 3
MAX_QUOTA_FRACTION = 0.7
MAX_COMPARISON_SECONDS = 5.0
"""The controllers compare the rest of a larger database in the background."""
CONTROLLER_COMPARISON_SECONDS = 10.0
POLL_SECONDS = 0.05


class MemberStatus(NamedTuple):
    """One member's view. `errors` are its alarms, or say that it has no leader."""

    cluster_id: str
    member_count: int
    version: str
    size_bytes: int
    quota_bytes: float
    errors: list[str]


def check_etcd(options: EtcdOptions | None) -> list[Finding]:
    """Check that all members answer, form one cluster with a leader, agree and have space."""
    if options is None:
        return [Finding("etcd", "warning", "not checked: pass --etcd or set ETCDCTL_ENDPOINTS")]
    with ThreadPoolExecutor() as executor:
        results = executor.map(lambda url: _read_member(options, url), options.endpoints)
        statuses = dict(zip(options.endpoints, results, strict=True))
    findings = assess_members(statuses)
    endpoints = tuple(url for url, status in statuses.items() if not isinstance(status, str))
    corrupt_members = _compare_members(replace(options, endpoints=endpoints)) if endpoints else {}
    if errors := _report_corrupt_members("etcd", corrupt_members):
        return errors + [finding for finding in findings if finding.level != "ok"]
    return findings


def check_metadata(
    get_health: Callable[[], MetadataHealth], reporting_controllers: Sequence[str]
) -> tuple[MetadataHealth, list[Finding]]:
    """Have the active controller compare etcd's members now, and return its answer and findings.

    If that does not end in time, the `reporting_controllers` may know more: each of them has found
    a corrupt member.
    """
    health = get_health()
    started_at = time.monotonic()
    elapsed_seconds = 0.0
    while (age_seconds := health.comparison_age_seconds) is None or age_seconds > elapsed_seconds:
        if elapsed_seconds > CONTROLLER_COMPARISON_SECONDS:
            problems = [finding for finding in assess_metadata(health) if finding.level != "ok"]
            if health.corrupt_members:
                return health, problems
            return health, problems + _assess_old_comparison(age_seconds, reporting_controllers)
        time.sleep(POLL_SECONDS)
        elapsed_seconds = time.monotonic() - started_at
        health = get_health()
    return health, assess_metadata(health)


def _assess_old_comparison(age_seconds: float | None, reporting: Sequence[str]) -> list[Finding]:
    if reporting:
        title = "these controllers have found a corrupt etcd member, which their logs name"
        return report_items("metadata", "error", title, reporting)
    if age_seconds is None:
        return [Finding("metadata", "warning", "etcd's members have not been compared in full yet")]
    message = f"no corrupt member was found by the comparison that began {age_seconds:.0f} s ago"
    return [Finding("metadata", "ok", message)]


def assess_metadata(health: MetadataHealth) -> list[Finding]:
    """Return the findings for the metadata `health` that the active controller reports."""
    repaired_title = "values with a corrupt byte were corrected; check the disk"
    lost_title = "corrupt values were lost, and return from a witness; check the disk"
    unknown_title = "jobs that only the nodes' stores know, and that nothing deletes"
    slow = [f"{url} ({seconds:.2f} s for an fsync)" for url, seconds in health.slow_members.items()]
    errors = [f"{subject}: {error}" for subject, error in health.controller_errors.items()]
    findings = [
        *report_items("metadata", "warning", "the controller has failed to handle", errors),
        *_report_corrupt_members("metadata", health.corrupt_members),
        *report_items("metadata", "warning", "etcd members with slow disks", slow),
        *report_items("metadata", "error", lost_title, health.lost_keys),
        *report_items("metadata", "warning", repaired_title, health.repaired_keys),
        *report_items("metadata", "warning", unknown_title, health.unknown_job_ids),
    ]
    if health.has_alarm and not health.corrupt_members:
        message = "etcd's last corruption check failed; its leader's log names the member"
        findings.append(Finding("metadata", "warning", message))
    return findings or [Finding("metadata", "ok", "no corrupt value or member has been found")]


def _compare_members(options: EtcdOptions) -> dict[str, str]:
    deadline = time.monotonic() + MAX_COMPARISON_SECONDS
    with closing(EtcdStore(options)) as store:
        for _ in scrub_pages(store):
            if time.monotonic() > deadline:
                break
        return store.corrupt_members


def _report_corrupt_members(check: str, evidence: dict[str, str]) -> list[Finding]:
    members = [f"{endpoint} ({reason})" for endpoint, reason in evidence.items()]
    return report_items(check, "error", "corrupt etcd members, to be wiped and replaced", members)


def assess_members(results: dict[str, MemberStatus | str]) -> list[Finding]:
    """Return the findings for each endpoint's status, or the reason that it gave none."""
    members = {url: result for url, result in results.items() if not isinstance(result, str)}
    failures = [f"{url} ({result})" for url, result in results.items() if url not in members]
    findings = report_items("etcd", "error", "no answer", failures)
    errors = [f"{url} ({error})" for url, member in members.items() for error in member.errors]
    findings += report_items("etcd", "error", "errors", errors)
    if not members:
        return findings
    if len({member.cluster_id for member in members.values()}) > 1:
        findings.append(Finding("etcd", "error", "the endpoints belong to different clusters"))
    fullest = max(members.values(), key=lambda member: member.size_bytes / member.quota_bytes)
    usage = f"{format_bytes(fullest.size_bytes)} of {format_bytes(fullest.quota_bytes)} used"
    if fullest.size_bytes > MAX_QUOTA_FRACTION * fullest.quota_bytes:
        findings.append(Finding("etcd", "warning", f"{usage}: delete old jobs and defragment"))
    if fullest.member_count < MIN_MEMBER_COUNT or fullest.member_count != len(results):
        counts = f"members: {fullest.member_count}, endpoints given: {len(results)}"
        findings.append(Finding("etcd", "warning", f"{counts}; expected 3 or 5 of both"))
    versions = ", ".join(sorted({member.version for member in members.values()}))
    return findings or [Finding("etcd", "ok", f"{len(members)} members of {versions}; {usage}")]


def _read_member(options: EtcdOptions, url: str) -> MemberStatus | str:
    def post_request(path: str) -> requests.Response:
        response = session.post(url + path, json={}, timeout=PROBE_TIMEOUT_SECONDS)
        response.raise_for_status()
        return response

    with requests.Session() as session:
        session.trust_env = False
        session.verify = str(options.ca_file) if options.ca_file else True
        if options.certificate_file is not None:
            session.cert = (str(options.certificate_file), str(options.key_file))
        try:
            status = post_request("/v3/maintenance/status").json()
            members = post_request("/v3/cluster/member/list").json()["members"]
            return MemberStatus(
                cluster_id=status["header"]["cluster_id"],
                member_count=len(members),
                version=status["version"],
                size_bytes=int(status["dbSize"]),
                quota_bytes=read_space_bytes(session, url, PROBE_TIMEOUT_SECONDS)[1],
                errors=status.get("errors", []),
            )
        except (OSError, ValueError, KeyError) as error:
            return _describe_root_cause(error)


def _describe_root_cause(error: BaseException) -> str:
    while (cause := error.__cause__ or error.__context__) is not None:
        error = cause
    return str(error)
