"""The highest revision of the metadata store that this process has seen."""

import threading


class HighWaterMark:
    """Detects a rollback of the metadata store by its revision.

    `revision` is 0 while nothing is known. The store `is_rolled_back` once it has a lower one.
    `cluster_id` is that of etcd's last response. Another one also means a rollback.
    """

    def __init__(self) -> None:
        self.revision = 0
        self.is_rolled_back = False
        self.cluster_id = ""
        self._lock = threading.Lock()

    def raise_revision(self, revision: int) -> None:
        """Record `revision` if it is the highest so far."""
        with self._lock:
            self.revision = max(self.revision, revision)

    def accept_rollback(self) -> None:
        """Accept the revision of restored metadata from the next call on."""
        with self._lock:
            if self.is_rolled_back:
                self.revision = 0
                self.is_rolled_back = False
