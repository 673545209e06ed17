"""Writes many finished jobs straight into a metadata store and into nodes' chunk stores."""

import time
from contextlib import ExitStack, closing
from unittest import mock

from msgspec.msgpack import encode
from msgspec.structs import replace

from soapstone.controller.metadata.history import get_row_key
from soapstone.controller.metadata.store import MAX_OPERATIONS, MAX_VALUE_BYTES, Transaction
from soapstone.protocol.api import Specification
from soapstone.protocol.checkpoint import CheckpointMetadata, ChunkShard, StateKey
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.identity import derive_job_id, hash_bytes
from soapstone.protocol.messages import Fence, Retain
from soapstone.protocol.record import JobRecord, Sizing, StoredCheckpoint
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.storage.chain import Link
from soapstone.storage.segment import ChunkEntry
from tests.support import stores
from tests.support.commands import write_job_file
from tests.support.etcd import call_until_available
from tests.support.history import generate_row
from tests.support.jobs import TINY_CONFIGS, generate_tokens

ELEMENT_COUNT = 16


def write_finished_jobs(
    store, node_directories, job, job_count, users=("operator",), name="ended", remote_names=()
):
    """Store `job_count` finished copies of `job`, outside the archive, and return their ids.

    The state of each is one small chunk, on two of the nodes, which are named after their
    directories. Without nodes, it has no copy. Other machines write the copies of the nodes
    `remote_names`, with a `store` of None.
    """
    states = stores.generate_states({0: ELEMENT_COUNT})
    row = replace(generate_row(job.last_step), digest=stores.compute_digest(states, job.last_step))
    checkpoint = CheckpointMetadata(
        key=StateKey(job.last_step, 1),
        chunk_count=1,
        job_hash=compute_job_fingerprint(job),
        row=row,
    )
    specification = compress_value(Specification(job))
    first_submitted_at = time.time() - job_count
    job_ids = [derive_job_id(f"{name}-{index}") for index in range(job_count)]
    puts = {}
    with ExitStack() as stack:
        stack.enter_context(mock.patch.multiple("os", fsync=int, fdatasync=int))
        nodes = [directory.name for directory in node_directories]
        served = {
            directory.name: stack.enter_context(closing(stores.ServedStore(directory)))
            for directory in node_directories
            if directory.name not in remote_names
        }
        for index, job_id in enumerate(job_ids):
            names = tuple(sorted(nodes[(index + step) % len(nodes)] for step in (0, 1) if nodes))
            for holder in served.keys() & names:
                _write_state(served[holder].store, job_id, checkpoint, b"".join(states[0]))
            if store is None:
                continue
            placement = compress_value((ChunkShard(((0, 1),), names),))
            record = JobRecord(
                job_id=job_id,
                name=f"{name}-{index}",
                submitted_at=first_submitted_at + index,
                start_step=0,
                last_step=job.last_step,
                specification_id=hash_bytes(specification),
                user=users[index % len(users)],
                sizing=Sizing(1, 1, 12 * ELEMENT_COUNT, 1.0),
                generation=2,
                state="finished",
                latest=StoredCheckpoint(checkpoint, hash_bytes(placement)),
            )
            puts[f"jobs/{job_id}"] = encode(record)
            puts[get_row_key(job_id, job.last_step)] = encode(row)
            for blob in (specification, placement):
                puts[f"blobs/{job_id}/{hash_bytes(blob)}/000000"] = blob
            is_large = sum(map(len, puts.values())) > MAX_VALUE_BYTES
            if is_large or len(puts) > MAX_OPERATIONS - 8 or index == job_count - 1:
                call_until_available(store.apply, Transaction(puts=puts))
                puts = {}
    return job_ids


def write_corpus(directory, file_count):
    """Write a tiny job with `file_count` token files, and return the path of its job file."""
    job_path = write_job_file(directory, data={"paths": ["shards/*.bin"]})
    (directory / "shards").mkdir()
    tokens = generate_tokens(64 + file_count, TINY_CONFIGS["llama"]["vocab_size"], seed=1)
    for index in range(file_count):
        tokens[index : index + 64].astype("uint16").tofile(directory / f"shards/{index:06}.bin")
    return job_path


def _write_state(store, job_id, checkpoint, data):
    store.apply_fence(Fence(job_id=job_id, generation=1))
    with store.write_segment(job_id, 1, checkpoint.key) as writer:
        writer.append_data(data)
        entry = ChunkEntry(0, 0, (Link(len(data), checkpoint.row.digest),))
        writer.finish(job_id, checkpoint.key, [entry])
    store.apply_retain(Retain(job_id=job_id, generation=1, confirmed=checkpoint))
