"""Writes a backup's directory in a child process, because replaying a redo log imports Numba.

The child ends at its next progress report once the agent has closed the socket or died.
"""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from soapstone.data.roots import restrict_process
from soapstone.graph.graph import Chunk
from soapstone.jobs.backup import Manifest, write_backup
from soapstone.models.attachments import collect_tokenizer
from soapstone.models.build import build_graph
from soapstone.protocol.encoding import decompress_value
from soapstone.protocol.messages import WriteBackup
from soapstone.spec.errors import SoapstoneError
from soapstone.spec.job import Job
from soapstone.storage.client import StateReader
from soapstone.storage.errors import StoreError
from soapstone.transport.child_process import connect_to_child, connect_to_parent
from soapstone.transport.connection import Connection


class BackupTask(msgspec.Struct, frozen=True):
    """Write the state of `request` to the local `directory`."""

    request: WriteBackup
    directory: str
    secret: str
    timeout_seconds: float
    data_roots: tuple[str, ...]


def run_backup_process(task: BackupTask, record_progress: Callable[[int], None]) -> None:
    """Run `task` to its end. `record_progress` gets byte counts, and cancels by raising."""
    with connect_to_child(__name__) as connection:
        connection.send(task)
        # The child reports byte counts, each of which needs a reply, then an error or None.
        while isinstance(report := connection.receive(int | str | None), int):
            record_progress(report)
            connection.send(True)
    if report is not None:
        raise StoreError(report)


def _write_directory(task: BackupTask, record_progress: Callable[[int], None]) -> None:
    restrict_process(task.data_roots)
    os.umask(0o077)
    request = task.request
    job, step = decompress_value(request.job, Job), request.source.key.step
    graph = build_graph(job)

    def read_part(chunk: Chunk, name: str) -> NDArray[np.float32]:
        is_new = chunk.number not in reader.digests
        values = reader.read_part(chunk, name)
        record_progress(values.nbytes)
        if is_new and len(reader.digests) == len(graph.chunks):
            reader.check_digest(request.digest)
        return values

    with StateReader(request.source, task.secret, task.timeout_seconds) as reader:
        manifest = Manifest(step, request.digest, job, request.gradient_exponent, user=request.user)
        files = collect_tokenizer(job, request.blocks.get, may_convert=False)
        write_backup(manifest, graph, read_part, Path(task.directory), tokenizer_files=files)


def _serve_agent(connection: Connection) -> None:
    def record_progress(byte_count: int) -> None:
        connection.send(byte_count)
        connection.receive(bool)

    failure = None
    try:
        _write_directory(connection.receive(BackupTask), record_progress)
    except Exception as error:
        failure = str(error) if isinstance(error, SoapstoneError) else repr(error)
    with suppress(OSError):
        connection.send(failure)


if __name__ == "__main__":
    _serve_agent(connect_to_parent())
