"""The key `restored`, which exists from the discovery of old metadata until the nodes report."""

import logging

from soapstone.controller.metadata.checksummed_store import ChecksummedStore
from soapstone.controller.metadata.migration import upgrade_store
from soapstone.controller.metadata.store import MetadataStore, Transaction
from soapstone.controller.restore.evidence import RollbackCause

logger = logging.getLogger(__name__)

RESTORED_KEY = "restored"


def read_rollback(store: MetadataStore) -> RollbackCause | None:
    """Return why the metadata may be old, unless it has been compared with the nodes since."""
    value = store.read_value(RESTORED_KEY)
    return None if value is None else RollbackCause[value.decode()]


def write_rollback(store: MetadataStore, cause: RollbackCause) -> None:
    """Record `cause`, unless one with a longer wait is recorded."""
    strongest = max(cause, read_rollback(store) or cause, key=list(RollbackCause).index)
    store.apply(Transaction(puts={RESTORED_KEY: strongest.name.encode()}))


def clear_rollback(store: MetadataStore) -> None:
    """Record that the metadata has caught up with the nodes."""
    store.apply(Transaction(deleted_keys=(RESTORED_KEY,)))


class RollbackDetector:
    """Opens `store` for one controller process, active or not, and sets `RESTORED_KEY`."""

    def __init__(self, store: ChecksummedStore) -> None:
        self._store = store
        self._suspicion = store.mark.suspicion
        self._is_report_due = False

    def prepare_store(self) -> None:
        """Make the store usable: migrate it, and record a rollback that an earlier call found."""
        if self._store.mark.is_rolled_back:
            self._is_report_due = True
            self._store.mark.reset_revision()
        upgrade_store(self._store)
        if self._is_report_due:
            self._report_rollback(RollbackCause.ROLLBACK)

    def prepare_cold_start(self) -> None:
        """Before a takeover from a controller that was never seen alive, assume the worst."""
        if self._suspicion is not None:
            self._report_rollback(self._suspicion)

    def _report_rollback(self, cause: RollbackCause) -> None:
        logger.warning("%s; the nodes must report before jobs are served", cause.value)
        write_rollback(self._store, cause)
        self._suspicion = None
        self._is_report_due = False
