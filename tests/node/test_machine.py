"""Priorities and timeouts of nodes that share CPUs."""

import os

import pytest

from soapstone.node.machine import MachineShares
from soapstone.node.options import NodeOptions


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
