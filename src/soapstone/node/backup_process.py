"""The process that writes a backup or parts of one: a replay imports Numba, and a path may hang.

The child ends at its next progress report once the agent has closed the socket or died.
"""

import os
import threading
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

from soapstone.data.roots import restrict_process
from soapstone.jobs.backup import Manifest, stage_backup
from soapstone.models.attachments import collect_tokenizer
from soapstone.models.export import write_config_and_index
from soapstone.models.export_layout import PART_DIRECTORIES
from soapstone.models.publishing import get_scratch_directory
from soapstone.node.backup_destination import BackupReport, inspect_destination, publish_backup
from soapstone.node.backup_directory import open_job_directory
from soapstone.node.backup_leader import write_parts
from soapstone.node.backup_messages import PartRequest
from soapstone.node.backup_parts import BackupTask, PartWriter
from soapstone.node.backup_uploads import ProgressCallback
from soapstone.spec.errors import SoapstoneError
from soapstone.storage.errors import CorruptDataError
from soapstone.transport.child_process import connect_to_parent
from soapstone.transport.connection import Connection


def run_task(
    task: BackupTask,
    record_progress: ProgressCallback,
    wait_for_controller: Callable[[], object] = lambda: None,
) -> None:
    """Return once the backup of `task` is complete."""
    staging_directory = Path(task.staging_directory) if task.staging_directory else None
    write_directory = partial(_write_directory, task)
    publish_backup(
        task.request, staging_directory, write_directory, record_progress, wait_for_controller
    )


def _write_directory(task: BackupTask, directory: Path, record_progress: ProgressCallback) -> None:
    os.umask(0o077)  # Not earlier, since other users may share the directories above the job's.
    request = task.request
    writer = PartWriter(task, record_progress)
    manifest = Manifest(
        request.source.key.step,
        request.digest,
        writer.job,
        request.gradient_exponent,
        optimizer_scalars=request.optimizer_scalars,
        user=request.user,
        ancestors=request.ancestors,
        account_id=request.account_id,
        writer_nodes=request.writer_nodes,
    )
    tokenizer_files = collect_tokenizer(writer.job, request.blocks.get, may_convert=False)
    with stage_backup(manifest, directory, tokenizer_files) as content:
        for relative_path in PART_DIRECTORIES.values():
            write_config_and_index(writer.job, writer.graph, writer.files, content / relative_path)
        scratch = get_scratch_directory(content)
        scratch.mkdir()

        def write_part(index: int) -> str:
            return writer.write_part(index, scratch, content)

        content_name = os.path.relpath(content.resolve(), directory.parent.resolve())
        digest = write_parts(task, writer, content_name, write_part, record_progress)
        if digest != request.digest:
            raise CorruptDataError(
                f"the stored chunks of step {manifest.step} of job {request.job_id} have digest "
                f"{digest}, expected {request.digest}"
            )


def _follow_leader(task: BackupTask, content_name: str, link: "_AgentLink") -> None:
    os.umask(0o077)
    with ExitStack() as stack:
        if task.staging_directory is not None:
            content = Path(task.staging_directory)
        else:
            path = Path(task.request.url).parent
            content = stack.enter_context(open_job_directory(path, may_create=False)) / content_name
            content.stat()  # A node without the shared file system must not take a part.
        scratch = content.parent if task.staging_directory else get_scratch_directory(content)
        writer = PartWriter(task, link.record_progress)
        digest = ""
        while (index := link.call_agent(PartRequest(digest), int | None)) is not None:
            digest = writer.write_part(index, scratch, content)


class _AgentLink:
    """The connection to the agent, which any thread may use."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._lock = threading.Lock()

    def call_agent(self, message: object, reply_type: Any) -> Any:
        with self._lock:
            self._connection.send(message)
            return self._connection.receive(reply_type)

    def record_progress(self, byte_count: int) -> None:
        self.call_agent(byte_count, bool)

    def wait_for_controller(self) -> None:
        self.call_agent(True, bool)

    def send_result(self, result: BackupReport | str) -> None:
        with self._lock, suppress(OSError):
            self._connection.send(result)


def _serve_agent(connection: Connection) -> None:
    link = _AgentLink(connection)
    result: BackupReport | str = BackupReport()
    try:
        task = link.call_agent(None, BackupTask)
        restrict_process(task.data_roots)
        if task.layout is not None:
            _follow_leader(task, task.layout.content_name, link)
        else:
            if not task.request.is_check_only:
                run_task(task, link.record_progress, link.wait_for_controller)
            result = inspect_destination(task.request, link.record_progress)
    except Exception as error:
        result = str(error) if isinstance(error, SoapstoneError) else repr(error)
    link.send_result(result)


if __name__ == "__main__":
    _serve_agent(connect_to_parent())
