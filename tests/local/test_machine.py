"""The CPUs, priorities and timeouts of nodes that share a machine."""

import os

import pytest

from soapstone.local.machine import (
    MachineShares,
    choose_node_count,
    count_server_nodes,
    divide_machine,
)
from soapstone.node.options import NodeOptions
from soapstone.node.topology import confine_process
from soapstone.protocol.api import Planning
from tests.support.system_files import SystemFiles

OPTIONS = NodeOptions(directory="", controllers=(), secret="")


@pytest.fixture(autouse=True)
def system(tmp_path, monkeypatch):
    return SystemFiles(tmp_path / "system", monkeypatch)


@pytest.mark.parametrize(
    ("node_count", "niceness", "io_timeout_seconds"), [(2, 0, 20), (16, 0, 20), (200, 11, 125)]
)
def test_only_many_nodes_on_a_cpu_change_priority_and_timeouts(
    monkeypatch, node_count, niceness, io_timeout_seconds
):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1})
    shares = MachineShares(node_count, 1, 1 << 30, 1 << 30)
    options = shares.build_node(0, OPTIONS).options
    assert (options.worker_niceness, options.io_timeout_seconds) == (niceness, io_timeout_seconds)


@pytest.mark.parametrize(
    ("cpu_count", "gibibytes", "expected"),
    [(1, 1, 1), (16, 64, 1), (32, 64, 2), (48, 128, 4), (64, 256, 4), (192, 768, 16), (192, 16, 4)],
)
def test_default_node_count_follows_cores_and_memory(cpu_count, gibibytes, expected):
    assert choose_node_count(cpu_count, gibibytes << 30) == expected


@pytest.mark.parametrize(
    ("strategy", "min_nodes", "expected"),
    [
        ("search", None, (1, 16)),
        ("pipeline", None, (2, 8)),
        ("search", 4, (4, 4)),
        ("search", 400, (16, 1)),
    ],
)
def test_a_small_machine_is_divided_only_on_request(monkeypatch, strategy, min_nodes, expected):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(16)))
    required_count = Planning(strategy).count_required_nodes(min_nodes)
    shares = divide_machine(None, None, required_count=required_count)
    assert (shares.node_count, shares.core_count) == expected


def test_a_given_share_is_not_multiplied_on_a_large_machine(monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(64)))
    assert divide_machine(None, None, core_count=4).node_count == 2
    assert divide_machine(None, None, memory_bytes=1 << 30).node_count == 2


def test_default_shares_fit_the_limit_of_a_container(system):
    system.write_files({"proc/self/cgroup": "0::/", "sys/fs/cgroup/memory.max": 1000 << 20})
    shares = divide_machine(None, None)
    assert (shares.node_count, shares.memory_bytes) == (2, 450 << 20)


@pytest.mark.parametrize(
    ("topology", "expected"),
    [("epyc", (2, 32)), ("xeon", (2, 16)), ("cloud", (1, 4)), ("qemu", (1, 16))],
)
def test_a_server_has_a_node_for_each_socket_and_a_thread_for_each_core(
    system, tmp_path, topology, expected
):
    cpus = system.set_topology(topology)
    shares = divide_machine(None, count_server_nodes(tmp_path / "new"))
    assert (shares.node_count, shares.core_count) == expected
    nodes = [shares.build_node(index, OPTIONS) for index in range(shares.node_count)]
    pinned_cores = [cpus[cpu_id] for node in nodes for cpu_id in node.options.cores]
    assert sorted(pinned_cores) == sorted(set(cpus))
    assert sorted(cpu_id for node in nodes for cpu_id in node.cpu_ids) == list(range(len(cpus)))


@pytest.mark.parametrize(
    ("topology", "node_count", "core_count", "shared_field_count"),
    [("xeon", 2, None, 1), ("epyc", 2, 64, 1), ("epyc", 4, None, 2), ("epyc", 8, 16, 3)],
)
def test_a_node_stays_in_one_socket_domain_or_cache(
    system, topology, node_count, core_count, shared_field_count
):
    cpus = system.set_topology(topology)
    shares = divide_machine(None, node_count, core_count)
    nodes = [shares.build_node(index, OPTIONS) for index in range(node_count)]
    domains = [{cpus[cpu_id][:shared_field_count] for cpu_id in node.cpu_ids} for node in nodes]
    assert list(map(len, domains)) == [1] * node_count
    assert len(set.union(*domains)) == node_count


def test_a_pinned_node_may_use_its_siblings(system, monkeypatch):
    system.set_topology("epyc")
    affinities = []
    monkeypatch.setattr(os, "sched_setaffinity", lambda _, cpu_ids: affinities.append(set(cpu_ids)))
    confine_process((0, 1))
    assert affinities == [{0, 1, 64, 65}]


@pytest.mark.parametrize(
    ("names", "expected"), [(["."], 1), (["node0"], 2), (["node0", "node3"], 4)]
)
def test_a_used_directory_keeps_its_node_count(system, tmp_path, names, expected):
    system.set_topology("xeon")
    system.write_files({f"store/{name}/identity.json": "{}" for name in names})
    assert count_server_nodes(tmp_path / "system/store") == expected


@pytest.mark.parametrize(
    "files",
    [
        {
            "proc/self/cgroup": "0::/slurm/job_7/step_0",
            "sys/fs/cgroup/slurm/memory.max": 4000 << 20,
            "sys/fs/cgroup/slurm/cpu.max": "650000 100000",
            "sys/fs/cgroup/slurm/job_7/memory.max": 1000 << 20,
            "sys/fs/cgroup/slurm/job_7/step_0/memory.max": "max",
            "sys/fs/cgroup/slurm/job_7/step_0/cpu.max": "max 100000",
        },
        {
            "proc/self/cgroup": "4:memory:/slurm/job_7\n3:cpu,cpuacct:/docker/absent\n0::/",
            "sys/fs/cgroup/memory/memory.limit_in_bytes": 9223372036854771712,
            "sys/fs/cgroup/memory/slurm/job_7/memory.limit_in_bytes": 1000 << 20,
            "sys/fs/cgroup/cpu/cpu.cfs_quota_us": 325000,
            "sys/fs/cgroup/cpu/cpu.cfs_period_us": 50000,
            "sys/fs/cgroup/cpu/docker/cpu.cfs_quota_us": -1,
            "sys/fs/cgroup/cpu/docker/cpu.cfs_period_us": 100000,
        },
    ],
    ids=["version 2", "version 1"],
)
def test_the_lowest_limits_of_nested_control_groups_apply(system, files):
    system.set_topology("qemu")
    system.write_files(files)
    shares = divide_machine(None, 1)
    assert (shares.core_count, shares.memory_bytes) == (6, 900 << 20)
    assert shares.build_node(0, OPTIONS).options.cores == 6
