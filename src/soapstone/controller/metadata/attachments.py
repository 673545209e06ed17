"""The blocks of jobs' attachments, stored once for all jobs. See journal/attachments.md.

=================================  =========================================================
`attachments/blocks/BLOCK_ID`      a compressed block
`attachments/index/BLOCK_ID`       whether it was named since the last deletion of blocks
`attachments/jobs/ID/LIST_ID`      ids of blocks that the job uses or has used
`attachments/timer`                the seconds that all terms have run since that deletion
=================================  =========================================================
"""

from collections.abc import Sequence

from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from soapstone.controller.metadata.layout import PAGE_SIZE, Metadata, Term
from soapstone.controller.metadata.store import DeposedError, Transaction
from soapstone.protocol.identity import hash_bytes

_BLOCKS = "attachments/blocks/"
_INDEX = "attachments/index/"
_JOBS = "attachments/jobs/"
_TIMER = "attachments/timer"
_ID_BYTES = 16
_BATCH_SIZE = 100
_RECENT = b"1"
_OLD = b"0"


class AttachmentStore:
    """Blocking access during one term. Every method may be repeated, and called by any thread.

    Blocks are stored before their job exists, so one that a client has stored or asked about
    survives the next call of `delete_unused_blocks`, also in a later term.
    """

    def __init__(self, metadata: Metadata, term: Term) -> None:
        self._metadata = metadata
        self._term = term

    def list_missing_blocks(self, block_ids: Sequence[str]) -> list[str]:
        """Return those of `block_ids` that are not stored."""
        index = self._read_index()
        old_ids = sorted({block_id for block_id in block_ids if index.get(block_id) == _OLD})
        for start in range(0, len(old_ids), _BATCH_SIZE):
            if not self._change_index(old_ids[start : start + _BATCH_SIZE], _OLD, _RECENT):
                return self.list_missing_blocks(block_ids)
        return sorted(set(block_ids) - index.keys())

    def write_block(self, block_id: str, compressed: bytes) -> None:
        """Store a block whose hash the caller has verified."""
        puts = {_BLOCKS + block_id: compressed, _INDEX + block_id: _RECENT}
        self._metadata.apply_in_term(self._term, puts)

    def read_block(self, block_id: str) -> bytes | None:
        """Return a compressed block, or None."""
        return self._metadata.store.read_value(_BLOCKS + block_id)

    def retain_blocks(self, job_id: str, block_ids: Sequence[str]) -> None:
        """Keep `block_ids` until `release_blocks` is called for `job_id`."""
        if value := bytes.fromhex("".join(block_ids)):
            self._metadata.apply_in_term(
                self._term, {f"{_JOBS}{job_id}/{hash_bytes(value)}": value}
            )

    def release_blocks(self, job_id: str) -> None:
        """End the use of blocks by the deleted job `job_id`."""
        self._metadata.apply_in_term(self._term, {}, (f"{_JOBS}{job_id}/",))

    def advance_timer(self, seconds: float, interval_seconds: float) -> bool:
        """Add `seconds` to the timer. At `interval_seconds`, reset it and return True."""
        value = self._metadata.store.read_value(_TIMER)
        total_seconds = seconds + (decode(value, type=float) if value else 0.0)
        is_due = total_seconds >= interval_seconds
        puts = {_TIMER: encode(0.0 if is_due else total_seconds)}
        return self._apply_change(Transaction({_TIMER: value}, puts)) and is_due

    def delete_unused_blocks(self) -> set[str]:
        """Delete and return the blocks that no job uses, and that were not named recently."""
        index = self._read_index()
        unused_ids = {block_id for block_id, value in index.items() if value == _OLD}
        recent_ids = sorted(index.keys() - unused_ids)
        for start in range(0, len(recent_ids), _BATCH_SIZE):
            self._change_index(recent_ids[start : start + _BATCH_SIZE], _RECENT, _OLD)
        unused_ids = self.select_unused_blocks(unused_ids)
        if self._metadata.store.list_corrupt_keys(_JOBS):
            return set()  # That job may use any block.
        for block_id in unused_ids:
            keys = (_BLOCKS + block_id, _INDEX + block_id)
            self._apply_change(Transaction({_INDEX + block_id: _OLD}, deleted_keys=keys))
        return unused_ids - self.list_blocks()

    def select_unused_blocks(self, block_ids: set[str]) -> set[str]:
        """Return those of `block_ids` that no job retains."""
        unused_ids = set(block_ids)
        for _, value in self._metadata.scan_prefix(_JOBS, PAGE_SIZE):
            unused_ids.difference_update(value.hex(" ", _ID_BYTES).split())
            if not unused_ids:
                break
        return unused_ids

    def list_blocks(self) -> set[str]:
        """Return the ids of all stored blocks."""
        return set(self._read_index())

    def _read_index(self) -> dict[str, bytes]:
        entries = self._metadata.scan_prefix(_INDEX, PAGE_SIZE)
        return {key.removeprefix(_INDEX): value for key, value in entries}

    def _change_index(self, block_ids: list[str], expected: bytes, value: bytes) -> bool:
        keys = [_INDEX + block_id for block_id in block_ids]
        return self._apply_change(
            Transaction(dict.fromkeys(keys, expected), dict.fromkeys(keys, value))
        )

    def _apply_change(self, transaction: Transaction) -> bool:
        """Return whether the conditions of `transaction` held. Raise if the term has ended."""
        term = encode(self._term)
        conditions = transaction.conditions | {"term": term}
        outcome = self._metadata.store.apply(replace(transaction, conditions=conditions))
        if not outcome.is_applied and outcome.values["term"] != term:
            raise DeposedError(f"another controller has ended term {self._term.number}")
        return outcome.is_applied
