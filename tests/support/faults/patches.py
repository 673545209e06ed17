"""Patches that the launcher applies inside a member's process, and that files control.

A breakpoint holds one thread at a phase of the protocol, so that a test can inject a fault exactly
there. A node's disk faults and its log of fsyncs are patched in below the store, in `os`.
"""

import contextlib
import errno
import functools
import os
import random
import shutil
import socket
import time
from pathlib import Path

from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.nodes.membership import Member
from soapstone.node import session
from soapstone.runtime.all_reduce import AllReduce
from soapstone.runtime.executor import Executor
from soapstone.runtime.integrity.owned_chunks import OwnedChunkCheck
from soapstone.storage.client import StateReader
from soapstone.storage.disk import BLOCK_BYTES
from soapstone.storage.replica import Replica
from soapstone.storage.replica_files import REPLICA_DIRECTORY_NAME, RESERVE_NAME
from soapstone.storage.segment import SegmentWriter
from soapstone.storage.server import StoreServer
from soapstone.storage.store import ChunkStore

POLL_SECONDS = 0.005
MAX_REPLICA_BYTES = 1 << 40


def _is_commit(metadata, term, write):
    return bool(write.rows)


def _is_generation_raise(metadata, term, write):
    return write.expected is not None and write.record.generation > write.expected.generation


def _is_partial_read(server, connection, chain, part):
    return part is not None and chain[-1].entry.number > 0


# Phase: the owner and name of a function, whether to stop after the call, and which calls count.
BREAKPOINTS = {
    "compute": (Executor, "finish_batch", False, None),
    "reduce": (AllReduce, "sum_integers", False, None),
    "update": (OwnedChunkCheck, "update_chunks", True, None),
    "before_fsync": (SegmentWriter, "finish", False, None),
    "after_fsync": (SegmentWriter, "finish", True, None),
    "before_commit": (Metadata, "write_record", False, _is_commit),
    "after_commit": (Metadata, "write_record", True, _is_commit),
    "delete": (ChunkStore, "apply_retain", False, None),
    "raise_generation": (Metadata, "write_record", True, _is_generation_raise),
    "fence": (ChunkStore, "apply_fence", True, None),
    "plan": (PlanSelector, "find_plan", False, None),
    "load": (StateReader, "read_states", False, None),
    "copy": (session, "copy_chunks", False, None),
    "export": (StoreServer, "_send_chain", False, _is_partial_read),
}

# Kind: the owner and name of a function, and the longest delay of a call in seconds.
SLOWDOWNS = {
    "slow-disk": (os, "fsync", 0.2),
    "slow-cpu": (Executor, "finish_batch", 0.6),
    "slow-link": (socket.socket, "sendmsg", 0.01),
}


def wrap_function(owner, name, wrapper):
    """Replace the function `name` of `owner` by `wrapper`, which gets the original first."""
    original = getattr(owner, name)

    @functools.wraps(original)
    def call_wrapper(*arguments, **keywords):
        return wrapper(original, *arguments, **keywords)

    setattr(owner, name, call_wrapper)


def install_breakpoints(directory: Path, member_name: str):
    """Let the first thread that finds `PHASE.armed` rename it, and wait until that is deleted."""

    def wait_at_breakpoint(phase):
        held_path = directory / f"{phase}.{member_name}.held"
        with contextlib.suppress(FileNotFoundError):
            (directory / f"{phase}.armed").rename(held_path)
            while held_path.exists():
                time.sleep(POLL_SECONDS)

    def call_with_breakpoint(phase, is_after, is_selected, original, *arguments, **keywords):
        is_enabled = is_selected is None or is_selected(*arguments)
        if is_enabled and not is_after:
            wait_at_breakpoint(phase)
        result = original(*arguments, **keywords)
        if is_enabled and is_after:
            wait_at_breakpoint(phase)
        return result

    for phase, (owner, name, *condition) in BREAKPOINTS.items():
        wrap_function(owner, name, functools.partial(call_with_breakpoint, phase, *condition))


def get_disk_fault_path(node_directory: Path, kind: str) -> Path:
    """Return the file that makes the disk "full", "failing", "unreadable" or "stuck"."""
    return node_directory.with_suffix(f".{kind}")


def get_fsync_log_path(node_directory: Path) -> Path:
    """Return the file with a line "content|name JOB/STEM" for what each fsync made durable."""
    return node_directory.with_suffix(".fsyncs")


def _get_path(descriptor):
    return Path(f"/proc/self/fd/{descriptor}").readlink()


def install_disk_faults(node_directory: Path):
    """Patch disk calls: a full disk cannot allocate, a failing one sync, or a stuck one return."""
    full, failing, stuck = (
        get_disk_fault_path(node_directory, kind) for kind in ("full", "failing", "stuck")
    )

    unreadable = get_disk_fault_path(node_directory, "unreadable")

    def call_disk(original, descriptor, *arguments):
        while stuck.exists():
            time.sleep(10 * POLL_SECONDS)
        if full.exists() and _get_path(descriptor).suffix == ".partial":
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        if original.__name__ == "preadv" and unreadable.exists():
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        if failing.exists() and original.__name__ in ("fsync", "fdatasync"):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return original(descriptor, *arguments)

    def get_usage(original, path):
        return original(path)._replace(free=0) if full.exists() else original(path)

    def write_replica(original, replica, *arguments):
        """Inject the faults into SQLite, which bypasses `os`. A full disk leaves its reserve."""
        nonlocal capacity_bytes
        while stuck.exists():
            time.sleep(10 * POLL_SECONDS)
        if failing.exists():
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        execute = replica._connection.execute
        reserve_paths = node_directory.glob(f"{REPLICA_DIRECTORY_NAME}/{RESERVE_NAME}")
        reserve_bytes = sum(path.stat().st_size for path in reserve_paths)
        used_bytes = execute("PRAGMA page_count").fetchone()[0] * BLOCK_BYTES + reserve_bytes
        capacity_bytes = (capacity_bytes or used_bytes) if full.exists() else None
        page_count = max(1, ((capacity_bytes or MAX_REPLICA_BYTES) - reserve_bytes) // BLOCK_BYTES)
        execute(f"PRAGMA max_page_count = {page_count}")
        return original(replica, *arguments)

    capacity_bytes = None
    wrap_function(Replica, "write_status", write_replica)
    for name in ("pwrite", "preadv", "fsync", "fdatasync"):
        wrap_function(os, name, call_disk)
    wrap_function(shutil, "disk_usage", get_usage)


def install_slowdowns(node_directory: Path):
    """Delay the function of each of the `SLOWDOWNS` while its `get_disk_fault_path` exists."""

    def call_slowly(path, max_seconds, original, *arguments, **keywords):
        if path.exists():
            time.sleep(random.uniform(0, max_seconds))
        return original(*arguments, **keywords)

    for kind, (owner, name, max_seconds) in SLOWDOWNS.items():
        path = get_disk_fault_path(node_directory, kind)
        wrap_function(owner, name, functools.partial(call_slowly, path, max_seconds))


def limit_disks(capacity_bytes: int):
    """Give each node a disk of its own, with `capacity_bytes` for the files of its jobs."""

    def count_free_bytes(node_directory):
        free_bytes = capacity_bytes
        for path in node_directory.glob("jobs/*/*"):
            with contextlib.suppress(FileNotFoundError):
                free_bytes -= path.stat().st_size
        return max(0, free_bytes)

    def write_within_capacity(original, descriptor, data, offset):
        path = _get_path(descriptor)
        if path.match("jobs/*/*.partial") and len(data) > count_free_bytes(path.parents[2]):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return original(descriptor, data, offset)

    def get_usage(original, path):
        return original(path)._replace(free=count_free_bytes(path))

    wrap_function(os, "pwrite", write_within_capacity)
    wrap_function(shutil, "disk_usage", get_usage)
    Member.disk_name = property(lambda member: member.node.name)


def install_fsync_log(node_directory: Path):
    """Log each successful fsync of a segment's content, and of the directory that names it."""

    def sync_and_log(original, descriptor):
        path = _get_path(descriptor)
        kind, paths = ("name", path.glob("*.segment")) if path.is_dir() else ("content", [path])
        lines = "".join(f"{kind} {item.parent.name}/{item.stem}\n" for item in paths)
        original(descriptor)
        with get_fsync_log_path(node_directory).open("a") as log:
            log.write(lines)

    wrap_function(os, "fsync", sync_and_log)
