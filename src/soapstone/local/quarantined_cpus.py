"""Keeps other local nodes off a quarantined node's CPUs when the machine is divided again."""

import os
from collections.abc import Collection, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from soapstone.atomic_files import write_json
from soapstone.local.roles import LocalNode
from soapstone.protocol.identity import MISCOMPUTATION_FILE_NAME

_FILE_NAME = "cpus.json"


class _NodeCpus(msgspec.Struct, frozen=True):
    """`lifted_report` is the node's report of a miscomputation whose quarantine has ended."""

    cpu_ids: tuple[int, ...]
    lifted_report: bytes


def record_cpus(
    state_path: Path, nodes: Sequence[LocalNode], quarantined_names: Collection[str]
) -> None:
    """Store the CPUs of `nodes`. A quarantined one keeps those on which it has miscomputed."""
    stored = _read_cpus(state_path)
    current = {
        name: _NodeCpus(node.cpu_ids, _read_report(state_path / name))
        for node in nodes
        if node.cpu_ids is not None and (name := str(node.options.name)) not in quarantined_names
    }
    if stored | current != stored:
        with suppress(OSError):  # A cluster must start on a full disk too.
            write_json(state_path / _FILE_NAME, stored | current)


def avoid_quarantined_cpus(state_path: Path, nodes: Sequence[LocalNode]) -> list[LocalNode]:
    """Return `nodes`, each without the recorded CPUs of the others that have miscomputed.

    The metadata is not readable yet, so a lifted quarantine counts until the next `record_cpus`.
    """
    suspected = {
        name: item.cpu_ids
        for name, item in _read_cpus(state_path).items()
        if _read_report(state_path / name) != item.lifted_report
    }
    return [
        _avoid_cpus(
            node, {i for k, ids in suspected.items() if k != node.options.name for i in ids}
        )
        for node in nodes
    ]


def _avoid_cpus(node: LocalNode, avoided_ids: set[int]) -> LocalNode:
    """Return `node` on CPUs other than `avoided_ids`. A node without pinned CPUs is unchanged."""
    other_ids = os.sched_getaffinity(0) - avoided_ids
    if node.cpu_ids is None or avoided_ids.isdisjoint(node.cpu_ids) or not other_ids:
        return node
    cpu_ids = tuple(sorted(other_ids.intersection(node.cpu_ids) or other_ids))
    cores = node.options.cores
    core_count = len(cores) if isinstance(cores, tuple) else cores or len(cpu_ids)
    options = replace(node.options, cores=min(core_count, len(cpu_ids)))
    return replace(node, options=options, cpu_ids=cpu_ids)


def _read_report(node_path: Path) -> bytes:
    with suppress(OSError):
        return (node_path / MISCOMPUTATION_FILE_NAME).read_bytes()
    return b""


def _read_cpus(state_path: Path) -> dict[str, _NodeCpus]:
    with suppress(OSError, ValueError):
        content = (state_path / _FILE_NAME).read_bytes()
        return msgspec.json.decode(content, type=dict[str, _NodeCpus])
    return {}
