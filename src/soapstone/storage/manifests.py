"""What a node keeps for the controllers, in case their metadata is rolled back or lost.

===============================  ==================================================
`registry`                       the content of the last `StoreRegistry`
`blocks/BLOCK_ID`                a compressed block of an attachment
`jobs/ID/manifest`               the job's record, as of its last `StoreManifest`
`jobs/ID/BLOB_ID.specification`  the specification that this record refers to
===============================  ==================================================

Other nodes have the same files, so one that cannot be written or read is only logged.
"""

import logging
import os
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from soapstone.atomic_files import create_directory, write_atomically
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.lineage import Lineage, get_version
from soapstone.protocol.messages import (
    BlockRead,
    Inventory,
    ReadBlock,
    StoreBlock,
    StoreManifest,
    StoreRegistry,
)
from soapstone.protocol.record import JobRecord, Manifest
from soapstone.storage.envelope import pack_envelope, unpack_envelope
from soapstone.storage.errors import CorruptDataError, StoreError
from soapstone.storage.store import JOBS_DIRECTORY_NAME, ChunkStore

logger = logging.getLogger(__name__)


class ManifestFiles:
    """The files in the directory of `store`. Calls must not overlap each other or `apply_fence`.

    Any thread may read `registry` and `block_ids`.
    """

    def __init__(self, store: ChunkStore) -> None:
        self._store = store
        self._directory = store.disk.directory
        self.registry = self._read_file(self._directory / "registry")
        self._blocks_directory = self._directory / "blocks"
        self.block_ids: frozenset[str] = frozenset()
        with suppress(OSError):
            self.block_ids = frozenset(p.name for p in self._blocks_directory.glob("[0-9a-f]" * 32))

    def store_block(self, request: StoreBlock) -> None:
        """Write or delete a block."""
        path = self._blocks_directory / request.block_id
        self.block_ids -= {request.block_id}
        with self._store.disk.track_call(), suppress(OSError):
            if request.compressed is None:
                path.unlink()
                return
            create_directory(self._blocks_directory)
            if self._write_file(path, request.compressed):
                self.block_ids |= {request.block_id}

    def read_block(self, request: ReadBlock) -> BlockRead:
        """Return the answer to `request`."""
        compressed = self._read_file(self._blocks_directory / request.block_id)
        return BlockRead(block_id=request.block_id, compressed=compressed)

    def store_registry(self, request: StoreRegistry) -> None:
        """Replace the copy of the registry."""
        self.registry = request.registry
        self._write_file(self._directory / "registry", request.registry)

    def store_manifest(self, request: StoreManifest) -> None:
        """Replace the job's manifest, unless the store is fenced at another generation."""
        try:
            self._store.check_generation(request.job_id, request.generation)
        except StoreError:
            return
        path = self._get_specification_path(request.record)
        if request.specification is not None:
            self._write_file(path, request.specification)
        is_written = self._write_file(path.with_name("manifest"), pack_envelope(request.record))
        if is_written and request.specification is not None:
            with suppress(OSError):
                for obsolete_path in set(path.parent.glob("*.specification")) - {path}:
                    obsolete_path.unlink()

    def attach_manifest(self, inventory: Inventory, lineage: Lineage | None) -> Inventory:
        """Add the manifest's version, and the manifest unless `lineage` has that or is None."""
        if (record := self._read_record(inventory.job_id)) is None:
            return inventory
        version = get_version(record.lineage)
        path = self._get_specification_path(record)
        if lineage is None or record.is_ancestor_of(lineage):
            # Without a version, the controller sends the specification again.
            return replace(
                inventory, manifest_version=version if os.access(path, os.R_OK) else None
            )
        specification = self._read_file(path)
        if specification is not None and hash_bytes(specification) != record.specification_id:
            specification = None
        manifest = Manifest(record, specification)
        return replace(inventory, manifest_version=version, manifest=manifest)

    def _read_record(self, job_id: str) -> JobRecord | None:
        path = self._directory / JOBS_DIRECTORY_NAME / job_id / "manifest"
        if (content := self._read_file(path)) is None:
            return None
        try:
            record = unpack_envelope(content, JobRecord)
        except CorruptDataError as error:
            logger.warning("%s is corrupt: %s", path, error)
            return None
        return record if record.job_id == job_id else None

    def _get_specification_path(self, record: JobRecord) -> Path:
        name = f"{record.specification_id}.specification"
        return self._directory / JOBS_DIRECTORY_NAME / record.job_id / name

    def _read_file(self, path: Path) -> bytes | None:
        with self._store.disk.track_call(), suppress(OSError):
            return path.read_bytes()
        return None

    def _write_file(self, path: Path, content: bytes) -> bool:
        with self._store.disk.track_call():
            try:
                write_atomically(path, content, mode=0o600)
            except OSError as error:
                logger.warning("cannot write %s: %s", path, error)
                return False
        return True
