"""The verdicts of `doctor` on states that are slow or impossible to produce in a real cluster."""

import socket
from types import SimpleNamespace

from msgspec.structs import replace

from soapstone.operations.controller_checks import Probe, assess_controllers
from soapstone.operations.doctor import (
    assess_disks,
    assess_nodes,
    assess_replication,
    assess_witnesses,
    check_ports,
)
from soapstone.operations.etcd_checks import MemberStatus, assess_members
from soapstone.protocol.api import ControllerStatus, LogStatus, NodeStatus, WitnessStatus
from soapstone.protocol.versions import VERSIONS
from tests.support.simulation.world import build_node


def describe_findings(findings):
    return [f"{finding.level}: {finding.message}" for finding in findings]


def test_etcd_that_is_filling_up_or_split():
    member = MemberStatus("1", 3, "3.4", 2**20, 2**31, [])
    results = {
        "a": member,
        "b": member._replace(size_bytes=2**31, errors=["alarm:NOSPACE"]),
        "c": member._replace(cluster_id="2"),
    }
    assert describe_findings(assess_members(results)) == [
        "error: errors: b (alarm:NOSPACE)",
        "error: the endpoints belong to different clusters",
        "warning: 2.0 GiB of 2.0 GiB used: delete old jobs and defragment",
    ]


def test_an_expiring_certificate_and_another_version():
    old = ControllerStatus("b", False, 1, replace(VERSIONS, storage=0))
    results = {"a": Probe(ControllerStatus("a", True, 1, VERSIONS), 9.0), "b": Probe(old, 90.0)}
    expiry, versions = describe_findings(assess_controllers(results))
    assert expiry == "warning: certificates expire: a (in 9 days)"
    assert versions.startswith("error")
    assert versions.endswith(f"b has storage version 0, expected {VERSIONS.storage}")


def test_witnesses_that_lag_or_are_too_few():
    current = WitnessStatus(name="a", host="a", is_connected=True, is_current=True)
    witnesses = (
        current,
        replace(current, name="b"),
        replace(current, name="c", is_current=False, error="the disk is full"),
        WitnessStatus(name="d", host="d"),
    )
    logs = [
        LogStatus(witnesses=witnesses[:2]),
        LogStatus(witnesses=witnesses),
        LogStatus(witnesses=witnesses, problem="start d"),
    ]
    assert [describe_findings(assess_witnesses(log)) for log in logs] == [
        ["ok: the metadata is replicated on a, b"],
        ["warning: without the latest metadata: c (the disk is full), d (not connected)"],
        ["error: start d"],
    ]


def test_a_closed_port():
    with socket.create_server(("127.0.0.1", 0)) as listening, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        (finding,) = check_ports({"a": listening.getsockname(), "b": closed.getsockname()})
    assert finding.level == "error"
    assert finding.message.startswith("not reachable from this machine: b at 127.0.0.1:")


def test_a_nearly_full_disk():
    nodes = [
        NodeStatus(
            node=build_node(name), is_connected=True, is_draining=False, free_disk_bytes=free
        )
        for name, free in [("a", 2**29), ("b", 2**20)]
    ]
    assert describe_findings(assess_disks(nodes)) == ["warning: nearly full: b (1.0 MiB free)"]


def test_files_that_a_node_has_set_aside():
    node = NodeStatus(node=build_node("a"), is_connected=True, is_draining=False)
    node = replace(node, free_disk_bytes=2**40, set_aside_paths=("/node/replica.diverged-2-9",))
    (finding,) = describe_findings(assess_disks([node]))
    assert finding.startswith("warning") and finding.endswith(": a:/node/replica.diverged-2-9")


def test_a_disconnected_node_is_reported_unless_it_is_drained():
    nodes = [
        NodeStatus(node=build_node(name), is_connected=name == "a", is_draining=name == "c")
        for name in "abc"
    ]
    absent, hosts = describe_findings(assess_nodes(nodes))
    assert absent.startswith("warning: disconnected")
    assert absent.endswith(": b")
    assert hosts == "error: healthy hosts: 1; jobs need 2"


def test_a_connected_node_that_is_drained_is_named():
    nodes = [
        NodeStatus(node=build_node(name), is_connected=True, is_draining=name == "c")
        for name in "abc"
    ]
    (finding,) = describe_findings(assess_nodes(nodes))
    assert finding.endswith("out of service: c")


def test_missing_copies():
    jobs = [
        SimpleNamespace(job_id=f"job{count}", latest=object(), copy_count=count, backup_error=None)
        for count in (0, 1, 2, None)
    ]
    assert describe_findings(assess_replication(jobs)) == [
        "error: chunks with no reachable copy: job0",
        "error: chunks with one copy: job1",
        "warning: copies not counted yet: jobNone",
    ]
