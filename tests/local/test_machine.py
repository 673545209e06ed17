"""Priorities and timeouts of nodes that share CPUs."""

import os

import pytest

from soapstone.local.machine import MachineShares, choose_node_count, divide_machine
from soapstone.node.options import NodeOptions
from soapstone.protocol.api import Planning
from tests.support.cgroups import mock_cgroups


@pytest.mark.parametrize(
    ("node_count", "niceness", "io_timeout_seconds"), [(2, 0, 20), (16, 0, 20), (200, 11, 125)]
)
def test_only_many_nodes_on_a_cpu_change_priority_and_timeouts(
    monkeypatch, node_count, niceness, io_timeout_seconds
):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1})
    shares = MachineShares(node_count, 1, 1 << 30, 1 << 30)
    options = shares.build_node(0, NodeOptions(directory="", controllers=(), secret="")).options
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


def test_default_shares_fit_the_limit_of_a_container(tmp_path, monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(64)))
    limits = {"job/memory.max": 1000 << 20, "job/cpu.max": "600000 100000"}
    mock_cgroups(monkeypatch, tmp_path, "0::/job/step", limits)
    shares = divide_machine(None, None)
    assert (shares.node_count, shares.core_count, shares.memory_bytes) == (2, 3, 450 << 20)
