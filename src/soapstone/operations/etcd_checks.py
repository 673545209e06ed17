"""Checks each member of etcd directly, so that they work while no controller is active."""

from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import requests

from soapstone.controller.metadata.etcd_member import read_space_bytes
from soapstone.controller.options import EtcdOptions
from soapstone.operations.findings import PROBE_TIMEOUT_SECONDS, Finding, report_items
from soapstone.spec.units import format_bytes

MIN_MEMBER_COUNT = 3
MAX_QUOTA_FRACTION = 0.7


class MemberStatus(NamedTuple):
    """One member's view. `errors` are its alarms, or say that it has no leader."""

    cluster_id: str
    member_count: int
    version: str
    size_bytes: int
    quota_bytes: float
    errors: list[str]


def check_etcd(options: EtcdOptions | None) -> list[Finding]:
    """Check that all members answer, form one cluster with a leader, and have space."""
    if options is None:
        return [Finding("etcd", "warning", "not checked: pass --etcd or set ETCDCTL_ENDPOINTS")]
    with ThreadPoolExecutor() as executor:
        results = executor.map(lambda url: _read_member(options, url), options.endpoints)
        return judge_members(dict(zip(options.endpoints, results, strict=True)))


def judge_members(results: dict[str, MemberStatus | str]) -> list[Finding]:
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
