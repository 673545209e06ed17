"""The key `restored`, which exists from the discovery of old metadata until the nodes report."""

import logging

from soapstone.controller.metadata.checksummed_store import ChecksummedStore
from soapstone.controller.metadata.migration import upgrade_store
from soapstone.controller.metadata.store import MetadataStore, Transaction

logger = logging.getLogger(__name__)

RESTORED_KEY = "restored"


def has_rollback(store: MetadataStore) -> bool:
    """Return whether the metadata may be old, and has not been compared with the nodes since."""
    return store.read_value(RESTORED_KEY) is not None


def clear_rollback(store: MetadataStore) -> None:
    """Record that the metadata has caught up with the nodes."""
    store.apply(Transaction(deleted_keys=(RESTORED_KEY,)))


class RollbackDetector:
    """Opens `store` for one controller process, active or not, and sets `RESTORED_KEY`."""

    def __init__(self, store: ChecksummedStore) -> None:
        self._store = store
        self._knows_revision = store.mark.revision > 0
        self._is_report_due = False

    def prepare_store(self) -> None:
        """Make the store usable: migrate it, and record a rollback that an earlier call found."""
        if self._store.mark.is_rolled_back:
            self._is_report_due = True
            self._store.mark.reset_revision()
        upgrade_store(self._store)
        if self._is_report_due:
            self._report_rollback("the metadata was restored or rolled back")

    def prepare_cold_start(self) -> None:
        """Before a takeover from a controller that was never seen alive, assume the worst."""
        if not self._knows_revision:
            self._report_rollback("this controller's directory is new or a copy")

    def _report_rollback(self, reason: str) -> None:
        logger.warning("%s; the nodes must report before jobs are served", reason)
        self._store.apply(Transaction(puts={RESTORED_KEY: reason.encode()}))
        self._knows_revision = True
        self._is_report_due = False
