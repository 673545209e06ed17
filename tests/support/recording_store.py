"""A SQLite metadata store that records which keys are read."""

from soapstone.controller.metadata.sqlite_store import SqliteStore


class RecordingStore(SqliteStore):
    read_keys = ()

    def read_stored(self, ranges):
        entries, revision = super().read_stored(ranges)
        self.read_keys += tuple(key for key, _ in entries)
        return entries, revision
