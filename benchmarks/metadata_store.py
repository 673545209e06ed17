"""Times a read and a commit of both metadata stores, and the migration of version 1 on etcd.

Run `python -m benchmarks.metadata_store DIRECTORY`, with a directory on the disk to measure.
"""

import argparse
import os
import statistics
import tempfile
import time
from contextlib import closing
from pathlib import Path

from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.metadata.store import Transaction
from soapstone.controller.upgrade.migration import upgrade_store
from tests.support.etcd import EtcdCluster

CALL_COUNT = 500
BLOCK_COUNT = 10_000
BLOCK_BYTES = 7000


def measure_calls(name, store):
    """Print the median times of a commit of a 1 KB record with its row, and of a read of it."""
    store.apply(Transaction(puts={"term": b"term"}))
    record = None
    commit_seconds = []
    read_seconds = []
    for step in range(CALL_COUNT):
        puts = {"jobs/job": os.urandom(1000), f"history/job/{step:012}": os.urandom(220)}
        started_at = time.perf_counter()
        assert store.apply(Transaction({"term": b"term", "jobs/job": record}, puts)).is_applied
        committed_at = time.perf_counter()
        record = store.read_value("jobs/job")
        read_seconds.append(time.perf_counter() - committed_at)
        commit_seconds.append(committed_at - started_at)
    commit_ms, read_ms = (1000 * statistics.median(x) for x in (commit_seconds, read_seconds))
    print(f"{name}: commit {commit_ms:.3f} ms, read {read_ms:.3f} ms")


def measure_migration(store):
    """Print the time that the packed history of a million steps takes to migrate."""
    for start in range(0, BLOCK_COUNT, 100):
        puts = {f"history/old/{n:010}~": os.urandom(BLOCK_BYTES) for n in range(start, start + 100)}
        store.apply_stored(Transaction(puts=puts | {"version": b"1"}))
    started_at = time.perf_counter()
    upgrade_store(store)
    print(f"migration of {BLOCK_COUNT} blocks: {time.perf_counter() - started_at:.1f} s")
    assert len(store.read_prefixes(["history/old/"])) == BLOCK_COUNT


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    with tempfile.TemporaryDirectory(dir=parser.parse_args().directory) as name:
        with closing(SqliteStore(Path(name) / "metadata.sqlite")) as store:
            measure_calls("SQLite", store)
        with EtcdCluster(Path(name)) as cluster, closing(EtcdStore(cluster.options)) as store:
            measure_calls("etcd", store)
            measure_migration(store)


if __name__ == "__main__":
    main()
