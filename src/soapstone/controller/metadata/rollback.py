"""The key `restored`, which exists from the discovery of old metadata until the nodes report.

The key `epoch` rises with each rollback that a controller has noticed. Revisions start again from
the snapshot's, so only those of one epoch can be compared.
"""

import json
import logging
import time

from msgspec.msgpack import encode

from soapstone.controller.metadata.checksummed_store import ChecksummedStore
from soapstone.controller.metadata.layout import Term
from soapstone.controller.metadata.migration import upgrade_store
from soapstone.controller.metadata.store import (
    MetadataStore,
    MetadataUnavailableError,
    Transaction,
)
from soapstone.controller.restore.evidence import RollbackCause, StoredRollback
from soapstone.protocol.lineage import choose_version

logger = logging.getLogger(__name__)

RESTORED_KEY = "restored"
EPOCH_KEY = "epoch"


def read_rollback(store: MetadataStore) -> StoredRollback | None:
    """Return why the metadata may be old, unless it has been compared with the nodes since."""
    if (value := store.read_value(RESTORED_KEY)) is None:
        is_corrupt = store.list_corrupt_keys(RESTORED_KEY)
        return StoredRollback(RollbackCause.ROLLBACK) if is_corrupt else None
    head, _, steps = value.decode().partition("\0\0")
    cause, *names = head.split("\0")
    accepted_steps = frozenset(json.loads(steps or "{}").items())
    return StoredRollback(RollbackCause[cause], frozenset(names), accepted_steps)


def write_rollback(store: MetadataStore, term: Term, rollback: StoredRollback | None) -> None:
    """Record `rollback`, or that the metadata has caught up, unless `term` has ended."""
    conditions: dict[str, bytes | None] = {"term": encode(term)}
    if rollback is None:
        store.apply(Transaction(conditions, deleted_keys=(RESTORED_KEY,)))
    else:
        value = "\0".join((rollback.cause.name, *sorted(rollback.abandoned_nodes)))
        if rollback.accepted_steps:
            value += "\0\0" + json.dumps(dict(rollback.accepted_steps))
        store.apply(Transaction(conditions, {RESTORED_KEY: value.encode()}))


class RollbackDetector:
    """Opens `store` for one controller process, active or not, and sets `RESTORED_KEY`.

    While `is_takeover_due`, this process has recorded a rollback that no term has read.
    """

    def __init__(self, store: ChecksummedStore) -> None:
        self.is_takeover_due = False
        self._store = store

    def prepare_store(self, has_seen_active: bool = False) -> None:
        """Make the store usable: migrate it, and record a rollback that no controller has."""
        mark = self._store.mark
        if mark.is_rolled_back:
            mark.reset_revision()
        upgrade_store(self._store)
        value = self._store.read_value(EPOCH_KEY)
        epoch = int(value or 0)
        if epoch > mark.epoch:  # The mark cannot show a rollback within an epoch that it missed.
            if mark.suspicion is not None or not has_seen_active:
                mark.suspicion = RollbackCause.NEW_DIRECTORY
            mark.accept_epoch(epoch)
        elif epoch < mark.epoch or mark.is_reset:
            _log_rollback(RollbackCause.ROLLBACK)
            epoch = choose_version(mark.epoch, time.time())
            puts = {EPOCH_KEY: b"%d" % epoch, RESTORED_KEY: RollbackCause.ROLLBACK.name.encode()}
            if not self._store.apply(Transaction({EPOCH_KEY: value}, puts)).is_applied:
                raise MetadataUnavailableError("another controller is recording the rollback")
            self.is_takeover_due = True
            mark.accept_epoch(epoch)

    def prepare_cold_start(self, term: Term, is_embedded: bool, is_own_term: bool) -> None:
        """Before a takeover from `term`, whose controller was not seen alive, assume the worst.

        If the controller `is_embedded`, a restore of its disk restores the stores too. If `term`
        `is_own_term`, this process has seen every write that was made in it.
        """
        suspicion = self._store.mark.suspicion
        if suspicion is None and is_embedded:
            return
        cause = suspicion or RollbackCause.RESTART
        if cause is RollbackCause.ABSENCE and is_own_term:
            cause = RollbackCause.OUTAGE
        stored = read_rollback(self._store)
        if stored and {cause, stored.cause} == {RollbackCause.OUTAGE, RollbackCause.RESTART}:
            cause = RollbackCause.ABSENCE  # It has the effects of both.
        if stored is None or cause.exceeds(stored.cause):
            if cause is not RollbackCause.RESTART:
                _log_rollback(cause)
            write_rollback(self._store, term, StoredRollback(cause))
        elif cause.is_strong and stored.accepted_steps:  # They may be those of a snapshot.
            write_rollback(self._store, term, stored._replace(accepted_steps=frozenset()))


def _log_rollback(cause: RollbackCause) -> None:
    logger.warning("%s; the nodes must report before jobs are served", cause.value)
