"""Inspects and damages the files in nodes' directories."""

import contextlib
import shutil
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from soapstone.optimizer.state import format_digest, hash_chunk
from soapstone.storage.errors import CorruptDataError
from soapstone.storage.segment import ChunkEntry, read_index
from tests.faults.patches import get_fsync_log_path


class Copy(NamedTuple):
    """One stored copy of a chunk."""

    node_name: str
    path: Path
    entry: ChunkEntry


def find_valid_copies(nodes, job_id, row) -> dict[int, list[Copy]]:
    """Return, by chunk number, each node's copy of the committed step `row` whose hash is right."""
    step, copies = row.metrics.step, defaultdict(dict)
    for node in nodes:
        for path in node.directory.glob(f"jobs/{job_id}/{step}-{row.generation}-*.segment"):
            with contextlib.suppress(FileNotFoundError, CorruptDataError):
                content = memoryview(path.read_bytes())
                for entry in read_index(path).entries:
                    data = content[entry.offset : entry.offset + entry.byte_count]
                    if format_digest(hash_chunk(entry.number, step, [data])) == entry.digest:
                        copies[entry.number][node.name] = Copy(node.name, path, entry)
    return {number: list(by_node.values()) for number, by_node in copies.items()}


def has_two_copies(nodes, job_id, row) -> bool:
    """Return whether two of `nodes` have each chunk, and the chunks add up to the row's digest."""
    copies = find_valid_copies(nodes, job_id, row).values()
    digest = format_digest(sum(int(first.entry.digest, 16) for first, *_ in copies))
    return digest == row.digest and all(len(holders) >= 2 for holders in copies)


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
