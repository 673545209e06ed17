"""The process that writes a backup: a replay imports Numba, and the destination may hang.

The child ends at its next progress report once the agent has closed the socket or died.
"""

import os
import shutil
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from soapstone.data.roots import restrict_process
from soapstone.graph.graph import Chunk
from soapstone.jobs.backup import Manifest, write_backup
from soapstone.models.attachments import collect_tokenizer
from soapstone.models.build import build_graph
from soapstone.models.export_layout import PART_DIRECTORIES
from soapstone.node.backup_destination import (
    BackupReport,
    inspect_destination,
    publish_backup,
)
from soapstone.node.backup_uploads import ProgressCallback
from soapstone.protocol.encoding import decompress_value
from soapstone.protocol.messages import WriteBackup
from soapstone.spec.errors import SoapstoneError
from soapstone.spec.job import Job
from soapstone.spec.units import format_bytes
from soapstone.storage.client import StateReader
from soapstone.storage.errors import StoreError
from soapstone.transport.child_process import connect_to_parent
from soapstone.transport.connection import Connection


class BackupTask(msgspec.Struct, frozen=True):
    """Write the state of `request` to its path, or through `staging_directory` to its URL."""

    request: WriteBackup
    staging_directory: str | None
    secret: str
    timeout_seconds: float
    data_roots: tuple[str, ...]


def run_task(task: BackupTask, record_progress: ProgressCallback) -> None:
    """Return once the backup of `task` is complete."""
    staging_directory = Path(task.staging_directory) if task.staging_directory else None
    publish_backup(
        task.request, staging_directory, partial(_write_directory, task), record_progress
    )


def _write_directory(task: BackupTask, directory: Path, record_progress: ProgressCallback) -> None:
    os.umask(0o077)  # Not earlier, since other users may share the directories above the job's.
    request = task.request
    job, step = decompress_value(request.job, Job), request.source.key.step
    graph = build_graph(job)
    state_bytes = len(PART_DIRECTORIES) * np.float32().nbytes * graph.parameter_count
    _check_staging_space(task, state_bytes + request.reserved_bytes)

    def read_part(chunk: Chunk, name: str) -> NDArray[np.float32]:
        is_new = chunk.number not in reader.digests
        values = reader.read_part(chunk, name)
        record_progress(values.nbytes)
        _check_staging_space(task, request.reserved_bytes // 2)  # Others may be staging too.
        if is_new and len(reader.digests) == len(graph.chunks):
            reader.check_digest(request.digest)
        return values

    with StateReader(request.source, task.secret, task.timeout_seconds) as reader:
        manifest = Manifest(
            step,
            request.digest,
            job,
            request.gradient_exponent,
            user=request.user,
            ancestors=request.ancestors,
            account_id=request.account_id,
            writer_nodes=request.writer_nodes,
        )
        files = collect_tokenizer(job, request.blocks.get, may_convert=False)
        write_backup(manifest, graph, read_part, directory, tokenizer_files=files)


def _check_staging_space(task: BackupTask, required_bytes: int) -> None:
    if task.staging_directory is None:
        return
    free_bytes = shutil.disk_usage(Path(task.staging_directory).parent).free
    if free_bytes < required_bytes:
        raise StoreError(
            f"staging it beside the next steps of running jobs needs {format_bytes(required_bytes)}"
            f" of the node's disk, and {format_bytes(free_bytes)} are free"
        )


def _serve_agent(connection: Connection) -> None:
    def record_progress(byte_count: int) -> None:
        connection.send(byte_count)
        connection.receive(bool)

    result: BackupReport | str
    try:
        task = connection.receive(BackupTask)
        restrict_process(task.data_roots)
        if not task.request.is_check_only:
            run_task(task, record_progress)
        result = inspect_destination(task.request, record_progress)
    except Exception as error:
        result = str(error) if isinstance(error, SoapstoneError) else repr(error)
    with suppress(OSError):
        connection.send(result)


if __name__ == "__main__":
    _serve_agent(connect_to_parent())
