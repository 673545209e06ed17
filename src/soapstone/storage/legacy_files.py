"""The partial copies of the metadata that nodes kept before storage version 4.

The migration of the metadata reads them to detect an unfinished restore. Witnesses replace them.
"""

import shutil
from contextlib import suppress
from pathlib import Path

import msgspec

from soapstone.storage.envelope import unpack_envelope
from soapstone.storage.errors import CorruptDataError
from soapstone.storage.store import ChunkStore

# The registry is deleted last, so that a start after an interruption deletes the rest.
_FILE_PATTERNS = (
    "jobs/*/manifest",
    "jobs/*/*.specification",
    "jobs/*/rows-*",
    "deletions",
    "registry",
)


class _Manifest(msgspec.Struct, frozen=True):
    """`lineage` has inclusive ranges of versions. The last version is the manifest's own."""

    lineage: tuple[tuple[int, int], ...] = ((0, 0),)


class LegacyFiles:
    """The legacy files of `store`. `jobs` and `registry` are None if it has none.

    `jobs` maps a job id to its confirmed step, or -1, and the version of its manifest, if any.
    """

    def __init__(self, store: ChunkStore) -> None:
        self._directory = store.disk.directory
        self.jobs: dict[str, tuple[int, int | None]] | None = None
        self.registry: bytes | None = None
        with suppress(OSError):
            self.registry = (self._directory / "registry").read_bytes()
        if self.registry is None and not store.directory.is_legacy:
            return
        self.jobs = {}
        for job_id, job in store.jobs.items():
            confirmed = job.ledger.record.confirmed
            step = confirmed.key.step if confirmed else -1
            self.jobs[job_id] = step, _read_manifest_version(job.directory / "manifest")

    def delete_files(self) -> None:
        """Delete the files. After a failure, the next call continues."""
        if self.jobs is None:
            return
        shutil.rmtree(self._directory / "blocks", ignore_errors=True)
        with suppress(OSError):
            for pattern in _FILE_PATTERNS:
                for path in self._directory.glob(pattern):
                    path.unlink(missing_ok=True)
            self.jobs = self.registry = None


def _read_manifest_version(path: Path) -> int | None:
    try:
        return unpack_envelope(path.read_bytes(), _Manifest).lineage[-1][1]
    except (OSError, CorruptDataError):
        return None
