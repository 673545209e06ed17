"""Inspects and damages the files in nodes' directories."""

import contextlib
import functools
import io
import shutil
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np

from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw
from soapstone.optimizer.state import format_digest, hash_chunk
from soapstone.storage.errors import CorruptDataError
from soapstone.storage.packed_gradients import read_gradient
from soapstone.storage.segment import ChunkEntry, read_index
from tests.support.faults.patches import get_fsync_log_path


class Copy(NamedTuple):
    """One stored copy of a chunk: the last entry of its chain."""

    node_name: str
    path: Path
    entry: ChunkEntry
    base_generation: int


def read_entries(node, job_id, step, generation) -> dict[int, list[tuple[Copy, bytes]]]:
    """Return, by chunk number, the entries of one state in the files of `node`, and their bytes."""
    entries = defaultdict(list)
    for path in node.directory.glob(f"jobs/{job_id}/{step}-{generation}-*.segment"):
        with contextlib.suppress(FileNotFoundError, CorruptDataError):
            content = path.read_bytes()
            index = read_index(path)
            for entry in index.entries:
                data = content[entry.offset : entry.offset + entry.byte_count]
                if len(data) == entry.byte_count:
                    copy = Copy(node.name, path, entry, index.base_generation or generation)
                    entries[entry.number].append((copy, data))
    return entries


def replay_states(node, job_id, step, generation) -> dict[int, tuple[Copy, np.ndarray]]:
    """Return each chunk that the files of `node` reproduce with the right hash, and its state."""
    get_previous = functools.cache(functools.partial(replay_states, node, job_id, step - 1))
    states = {}
    for number, entries in read_entries(node, job_id, step, generation).items():
        for copy, data in entries:
            previous = None if copy.entry.has_snapshot else get_previous(copy.base_generation)
            if previous is not None and number not in previous:
                continue
            stream = io.BytesIO(data)
            state = None if previous is None else previous[number][1].copy()
            for link in copy.entry.links:
                if link.update is None:
                    state = np.frombuffer(stream.read(link.byte_count), np.float32)
                    state = state.reshape(3, -1).copy()
                    continue
                values = np.full(state.shape[1], np.nan, np.float32)  # Where a link is malformed.
                start = 0
                for part in read_gradient(len(values), link.byte_count, stream.readinto):
                    values[start : start + len(part)] = part
                    start += len(part)
                apply_adamw(*state, values, Coefficients(*link.update.coefficients))
            if format_digest(hash_chunk(number, step, state)) == link.digest:
                states[number] = copy, state
    return states


def find_valid_copies(nodes, job_id, row) -> dict[int, list[Copy]]:
    """Return, by chunk number, each node's copy of the committed step `row` whose hash is right."""
    copies = defaultdict(list)
    for node in nodes:
        states = replay_states(node, job_id, row.metrics.step, row.generation)
        for number, (copy, _) in states.items():
            copies[number].append(copy)
    return dict(copies)


def has_two_copies(nodes, job_id, row) -> bool:
    """Return whether two hosts have each chunk, and the chunks add up to the digest of `row`."""
    copies = find_valid_copies(nodes, job_id, row).values()
    digest = format_digest(sum(int(first.entry.links[-1].digest, 16) for first, *_ in copies))
    hosts = {node.name: node.host for node in nodes}
    host_counts = (len({hosts[copy.node_name] for copy in holders}) for holders in copies)
    return digest == row.digest and all(count >= 2 for count in host_counts)


def flip_byte(path: Path, offset: int):
    """Invert the byte at `offset`."""
    with path.open("r+b") as file:
        file.seek(offset)
        (value,) = file.read(1)
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))


def drop_unsynced_segments(node):
    """Apply the worst result of a power loss to the segments of the stopped `node`."""
    log_path = get_fsync_log_path(node.directory)
    durable = set(log_path.read_text().splitlines()) if log_path.exists() else set()
    for path in node.directory.glob("jobs/*/*.segment"):
        name = f"{path.parent.name}/{path.stem}"
        if f"name {name}" not in durable:
            path.unlink()
        elif f"content {name}" not in durable:
            path.write_bytes(bytes(path.stat().st_size))


def get_snapshot_path(member) -> Path:
    return member.directory.with_suffix(".snapshot")


def save_snapshot(member):
    """Copy the directory of the stopped `member`."""
    _replace_directory(member.directory, get_snapshot_path(member))


def restore_snapshot(member):
    """Give the stopped `member` the directory that `save_snapshot` copied."""
    _replace_directory(get_snapshot_path(member), member.directory)


def _replace_directory(source, target):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)
