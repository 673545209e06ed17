"""Writes the parts of a backup. A part is one file of weights, and its two files of moments."""

import shutil
import tempfile
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from soapstone.atomic_files import sync_path
from soapstone.data.roots import is_url
from soapstone.graph.graph import Chunk
from soapstone.models.build import build_graph
from soapstone.models.export_layout import PART_DIRECTORIES
from soapstone.models.registry import parse_architecture
from soapstone.models.weight_files import choose_backup_file_elements, list_weight_files
from soapstone.node.backup_bands import Matrix, write_bands
from soapstone.node.backup_destination import upload_unless_complete
from soapstone.node.backup_messages import PartLayout
from soapstone.node.backup_uploads import ProgressCallback
from soapstone.optimizer.state import ChunkState
from soapstone.planner.memory.backups import estimate_upload_bytes, estimate_writer_bytes
from soapstone.protocol.checkpoint import ChunkShard
from soapstone.protocol.encoding import decompress_value
from soapstone.protocol.messages import WriteBackup
from soapstone.spec.job import Job
from soapstone.spec.units import format_bytes
from soapstone.storage.client import StateReader
from soapstone.storage.errors import StoreError

ELEMENT_BYTES = len(ChunkState._fields) * np.float32().nbytes


class BackupTask(msgspec.Struct, frozen=True):
    """Write the state of `request` to its path, or through `staging_directory` to its URL.

    A follower has the `layout` of the backup's leader, and writes only its assigned parts.
    """

    request: WriteBackup
    staging_directory: str | None
    secret: str
    timeout_seconds: float
    data_roots: tuple[str, ...]
    node_name: str = ""
    layout: PartLayout | None = None


class PartWriter:
    """Writes parts of the backup of `task`. `chunks` has those of each of the `files`."""

    def __init__(self, task: BackupTask, on_progress: ProgressCallback) -> None:
        self.job = decompress_value(task.request.job, Job)
        self.graph = build_graph(self.job)
        model = parse_architecture(self.job.model.config)
        self.max_file_elements = (
            task.layout.max_file_elements if task.layout else choose_backup_file_elements(model)
        )
        self.files = list_weight_files(model, self.max_file_elements)
        self.chunks = [file.list_chunks(self.graph) for file in self.files]
        self._task = task
        self._on_progress = on_progress
        shards = tuple(
            ChunkShard(shard.chunks, tuple(sorted(shard.holders, key=task.node_name.__ne__)))
            for shard in task.request.source.shards
        )
        self._source = replace(task.request.source, shards=shards)

    def estimate_memory_bytes(self) -> int:
        """Return the memory of a process that writes any of the parts."""
        upload_bytes = estimate_upload_bytes(self._task.request.url)
        return estimate_writer_bytes(self.job, self.graph) + upload_bytes

    def write_part(self, index: int, scratch_directory: Path, content_directory: Path) -> str:
        """Return the digest of the chunks of part `index`, once the destination has its files.

        They are written below `scratch_directory`, and then uploaded or moved to
        `content_directory`. Every writer produces the same bytes, so a part may be written twice.
        """
        task = self._task
        file = self.files[index]
        names = [Path(directory, file.name) for directory in PART_DIRECTORIES.values()]
        element_count = sum(chunk.region.element_count for chunk in self.chunks[index])
        self._check_space(ELEMENT_BYTES * element_count + task.request.reserved_bytes)

        def read_state(chunk: Chunk, fields: Matrix) -> None:
            reader.read_states({chunk.number: ChunkState(*fields)})
            self._on_progress(ELEMENT_BYTES * chunk.region.element_count)
            self._check_space(task.request.reserved_bytes // 2)  # Others may be staging too.

        with (
            tempfile.TemporaryDirectory(dir=scratch_directory) as directory,
            StateReader(self._source, task.secret, task.timeout_seconds) as reader,
        ):
            paths = [directory / name for name in names]
            for path in paths:
                path.parent.mkdir(parents=True, exist_ok=True)
            write_bands(self.graph, read_state, paths, file.tensors)
            if is_url(task.request.url):
                upload_unless_complete(Path(directory), task.request, self._on_progress)
            else:
                for path, name in zip(paths, names, strict=True):
                    sync_path(path)
                    sync_path(path.rename(content_directory / name).parent)
                    self._on_progress(0)
            return reader.compute_digest()

    def _check_space(self, required_bytes: int) -> None:
        if self._task.staging_directory is None:
            return
        free_bytes = shutil.disk_usage(Path(self._task.staging_directory).parent).free
        if free_bytes < required_bytes:
            raise StoreError(
                "staging it beside the next steps of running jobs needs "
                f"{format_bytes(required_bytes)} of the node's disk, and "
                f"{format_bytes(free_bytes)} are free"
            )
