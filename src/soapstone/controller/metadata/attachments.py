"""The blocks of jobs' attachments, stored once for all jobs. See journal/attachments.md.

=================================  =============================================
`attachments/blocks/BLOCK_ID`      a compressed block
`attachments/index/BLOCK_ID`       lists the blocks without reading them
`attachments/jobs/ID/LIST_ID`      ids of blocks that the job uses or has used
=================================  =============================================
"""

import threading
from collections.abc import Sequence

from soapstone.controller.metadata.layout import PAGE_SIZE, Metadata, Term
from soapstone.protocol.identity import hash_bytes

_BLOCKS = "attachments/blocks/"
_INDEX = "attachments/index/"
_JOBS = "attachments/jobs/"
_ID_BYTES = 16


class AttachmentStore:
    """Blocking access during one term. Every method may be repeated, and called by any thread.

    Blocks are stored before their job exists, so one that a client has stored or asked about
    survives the next call of `delete_unused_blocks`.
    """

    def __init__(self, metadata: Metadata, term: Term) -> None:
        self._metadata = metadata
        self._term = term
        self._lock = threading.Lock()
        self._recent_ids: set[str] = set()

    def list_missing_blocks(self, block_ids: Sequence[str]) -> list[str]:
        """Return those of `block_ids` that are not stored."""
        with self._lock:
            self._recent_ids.update(block_ids)
        return sorted(set(block_ids) - self.list_blocks())

    def write_block(self, block_id: str, compressed: bytes) -> None:
        """Store a block whose hash the caller has verified."""
        with self._lock:
            self._recent_ids.add(block_id)
        puts = {_BLOCKS + block_id: compressed, _INDEX + block_id: b"1"}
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

    def delete_unused_blocks(self) -> set[str]:
        """Delete and return the blocks that no job uses, and that were not named recently."""
        with self._lock:
            recent_ids = self._recent_ids
            self._recent_ids = set()
        unused_ids = self.list_blocks() - recent_ids
        for _, value in self._metadata.scan_prefix(_JOBS, PAGE_SIZE):
            unused_ids.difference_update(value.hex(" ", _ID_BYTES).split())
            if not unused_ids:
                break
        if self._metadata.store.list_corrupt_keys(_JOBS):
            return set()  # That job may use any block.
        for block_id in unused_ids:
            with self._lock:
                if block_id not in self._recent_ids:
                    keys = (_BLOCKS + block_id, _INDEX + block_id)
                    self._metadata.apply_in_term(self._term, {}, keys)
        with self._lock:
            return unused_ids - self._recent_ids

    def list_blocks(self) -> set[str]:
        """Return the ids of all stored blocks."""
        return {
            key.removeprefix(_INDEX) for key, _ in self._metadata.scan_prefix(_INDEX, PAGE_SIZE)
        }
