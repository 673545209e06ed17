"""A node's last confirmed miscomputation, which outlasts its session and its process."""

import logging
from contextlib import suppress
from pathlib import Path

import msgspec

from soapstone.atomic_files import write_json
from soapstone.protocol.identity import MISCOMPUTATION_FILE_NAME
from soapstone.protocol.messages import WorkerFailed
from soapstone.storage.service import start_daemon

logger = logging.getLogger(__name__)


class MiscomputationFile:
    """Keeps the `report` for every later `Join`, since a controller can fail before storing it."""

    def __init__(self, directory: Path) -> None:
        self.report: WorkerFailed | None = None
        self._path = directory / MISCOMPUTATION_FILE_NAME
        with suppress(OSError, ValueError):
            self.report = msgspec.json.decode(self._path.read_bytes(), type=WorkerFailed)

    def record_report(self, report: WorkerFailed) -> None:
        """Replace the `report`, and write it without waiting for the disk."""
        self.report = report
        start_daemon("miscomputation-file", self._write_report)

    def _write_report(self) -> None:
        try:
            write_json(self._path, self.report)
        except OSError as error:
            logger.warning("cannot write %s: %s", self._path, error)
