"""What a node keeps for the controllers, in case their metadata is rolled back or lost.

===============================  ==================================================
`registry`                       the content of the last `StoreRegistry`
`deletions`                      the deletions of every `StoreRegistry` and `StoreDeletions`
`blocks/BLOCK_ID`                a compressed block of an attachment
`jobs/ID/manifest`               the job's record, as of its last `StoreManifest`
`jobs/ID/BLOB_ID.specification`  the specification that this record refers to
`jobs/ID/rows-PAGE`              the history row of every `Retain`, and `StoreRows`
`jobs/ID/rows-complete`          steps up to which those logs have no gap
===============================  ==================================================

Other nodes have the same files, so one that cannot be written or read is no error of the disk.
"""

import logging
import os
import threading
from collections.abc import Sequence
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from soapstone.atomic_files import create_directory, write_atomically
from soapstone.protocol.checkpoint import HistoryRow, StateKey
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.lineage import Lineage, get_version
from soapstone.protocol.messages import (
    ROW_PAGE_STEPS,
    BlockRead,
    DeletionsRead,
    DeletionsStored,
    Inventory,
    ManifestStored,
    ReadBlock,
    ReadRows,
    RegistryStored,
    Retain,
    RowsRead,
    RowsStored,
    StoreBlock,
    StoreDeletions,
    StoreManifest,
    StoreRegistry,
    StoreRows,
)
from soapstone.protocol.record import JobRecord, Manifest
from soapstone.protocol.registry import Deletion
from soapstone.storage.append_log import append_values, compress_log, read_values
from soapstone.storage.envelope import pack_envelope, unpack_envelope
from soapstone.storage.errors import CorruptDataError, StoreError
from soapstone.storage.store import JOBS_DIRECTORY_NAME, ChunkStore

logger = logging.getLogger(__name__)

MAX_PREFETCH_COUNT = 64


class ManifestFiles:
    """The files in the directory of `store`. Calls must not overlap each other or `apply_fence`.

    Any thread may read `registry` and `block_ids`, and call `prefetch_manifest`.
    """

    def __init__(self, store: ChunkStore) -> None:
        self._store = store
        self._directory = store.disk.directory
        self.registry = self._read_file(self._directory / "registry")
        self._logged_deletions: set[Deletion] = set()
        self._logged_keys: dict[str, StateKey] = {}
        self._prefetched: dict[str, Future[bytes | None]] = {}
        self._prefetch_slots = threading.Semaphore(MAX_PREFETCH_COUNT)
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

    def store_registry(self, request: StoreRegistry) -> RegistryStored:
        """Replace the copy of the registry, and log its new deletions."""
        added = [item for item in request.deletions if item not in self._logged_deletions]
        is_logged = not added or self._append_values(self._directory / "deletions", added)
        if is_logged:
            self._logged_deletions = set(request.deletions)
        is_durable = is_logged and self._write_file(self._directory / "registry", request.registry)
        if is_durable:
            self.registry = request.registry
        return RegistryStored(sequence=request.sequence, is_durable=is_durable)

    def store_deletions(self, request: StoreDeletions) -> DeletionsStored:
        """Log the deletions of `request` that the log lacks."""
        job_keys = {item.key for item in self.read_deletions().deletions}
        added = [item for item in request.deletions if item.key not in job_keys]
        is_durable = not added or self._append_values(self._directory / "deletions", added)
        return DeletionsStored(is_durable=is_durable)

    def read_deletions(self) -> DeletionsRead:
        """Return the answer to `ReadDeletions`."""
        with self._store.disk.track_call():
            deletions = read_values(self._directory / "deletions", Deletion)
        return DeletionsRead(deletions=tuple(set(deletions)))

    def store_manifest(self, request: StoreManifest) -> ManifestStored:
        """Replace the job's manifest, unless the store is fenced at another generation."""
        is_fenced = self._is_fenced(request.job_id, request.generation)
        return ManifestStored(
            job_id=request.job_id,
            generation=request.generation,
            version=get_version(request.record.lineage),
            is_durable=is_fenced and self._write_manifest(request.record, request.specification),
        )

    def store_row(self, retain: Retain) -> None:
        """Log the history row of the step that `retain` confirms, and compress a complete page."""
        job_id, key = retain.job_id, retain.confirmed.key
        if self._logged_keys.get(job_id) == key or not self._is_fenced(job_id, retain.generation):
            return
        path = self._store.get_rows_path(job_id, key.step // ROW_PAGE_STEPS)
        if self._append_values(path, [retain.confirmed.row]):
            self._logged_keys[job_id] = key
            if (key.step + 1) % ROW_PAGE_STEPS == 0:
                with self._store.disk.track_call(), suppress(OSError):
                    compress_log(path)
                self._find_complete_step(job_id, 0)

    def store_rows(self, request: StoreRows) -> RowsStored:
        """Log the rows of `request`, which are of one page, unless the store has them."""
        job_id, last_step = request.job_id, request.last_step
        is_logged = self._is_fenced(job_id, request.generation)
        if is_logged and request.rows:
            last_row_step = request.rows[-1].metrics.step
            path = self._store.get_rows_path(job_id, last_row_step // ROW_PAGE_STEPS)
            with self._store.disk.track_call():
                keys = {(row.metrics.step, row.generation) for row in read_values(path, HistoryRow)}
            rows = [row for row in request.rows if (row.metrics.step, row.generation) not in keys]
            is_logged = not rows or self._append_values(path, rows)
            if rows and (last_row_step + 1) % ROW_PAGE_STEPS == 0:
                with self._store.disk.track_call(), suppress(OSError):
                    compress_log(path)
        complete_step = self._find_complete_step(job_id, last_step) if is_logged else None
        return RowsStored(job_id=job_id, generation=request.generation, last_step=complete_step)

    def read_rows(self, request: ReadRows) -> RowsRead:
        """Return the answer to `request`."""
        path, errors = self._store.get_rows_path(request.job_id, request.page), list[OSError]()
        with self._store.disk.track_call():
            rows = read_values(path, HistoryRow, errors.append)
        job = self._store.jobs.get(request.job_id)
        return RowsRead(
            job_id=request.job_id,
            generation=request.generation,
            page=request.page,
            rows=tuple(rows),
            has_unchecked_rows=job is not None and job.ledger.has_unchecked_rows,
            has_read_error=bool(errors),
        )

    def prefetch_manifest(self, job_id: str) -> None:
        """Start the read for the next `attach_manifest`, so that many jobs' reads overlap."""
        future: Future[bytes | None] = Future()

        def read_manifest() -> None:
            content = None
            try:
                content = self._read_file(self._get_manifest_path(job_id))
            finally:
                future.set_result(content)
                self._prefetch_slots.release()

        if self._prefetch_slots.acquire(blocking=False):
            self._prefetched[job_id] = future
            try:
                threading.Thread(target=read_manifest, name="manifest", daemon=True).start()
            except RuntimeError:  # The process has reached its thread limit.
                read_manifest()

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

    def _find_complete_step(self, job_id: str, min_step: int) -> int:
        """Return and record the step before the first gap after `min_step`. Read one page only."""
        path = self._directory / JOBS_DIRECTORY_NAME / job_id / "rows-complete"
        with self._store.disk.track_call():
            recorded_step = max(read_values(path, int), default=0)
            step = max(recorded_step, min_step)
            page = (step + 1) // ROW_PAGE_STEPS
            rows = read_values(self._store.get_rows_path(job_id, page), HistoryRow)
        logged_steps = {row.metrics.step for row in rows}
        while step + 1 in logged_steps:
            step += 1
        if min_step > recorded_step or (step + 1) // ROW_PAGE_STEPS > page:
            self._append_values(path, [step])
        return step

    def _read_record(self, job_id: str) -> JobRecord | None:
        path = self._get_manifest_path(job_id)
        future = self._prefetched.pop(job_id, None)
        content = future.result() if future else self._read_file(path)
        if content is None or not os.access(path, os.F_OK):  # A deletion may follow a prefetch.
            return None
        try:
            record = unpack_envelope(content, JobRecord)
        except CorruptDataError as error:
            logger.warning("%s is corrupt: %s", path, error)
            return None
        return record if record.job_id == job_id else None

    def _get_manifest_path(self, job_id: str) -> Path:
        return self._directory / JOBS_DIRECTORY_NAME / job_id / "manifest"

    def _get_specification_path(self, record: JobRecord) -> Path:
        name = f"{record.specification_id}.specification"
        return self._directory / JOBS_DIRECTORY_NAME / record.job_id / name

    def _is_fenced(self, job_id: str, generation: int) -> bool:
        try:
            self._store.check_generation(job_id, generation)
        except StoreError:
            return False
        return True

    def _write_manifest(self, record: JobRecord, specification: bytes | None) -> bool:
        path = self._get_specification_path(record)
        if specification is not None:
            if not self._write_file(path, specification):
                return False
        elif not os.access(path, os.R_OK):
            return False
        is_written = self._write_file(path.with_name("manifest"), pack_envelope(record))
        self._prefetched.pop(record.job_id, None)
        if is_written and specification is not None:
            with suppress(OSError):
                for obsolete_path in set(path.parent.glob("*.specification")) - {path}:
                    obsolete_path.unlink()
        return is_written

    def _append_values(self, path: Path, values: Sequence[object]) -> bool:
        with self._store.disk.track_call():
            try:
                append_values(path, values)
            except OSError as error:
                logger.warning("cannot append to %s: %s", path, error)
                return False
        return True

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
