"""A job's history in the metadata store: recent rows, and older ones packed into blocks.

==========================  ========================================================
`history/ID/-packed`        the number of the first block that is not packed yet
`history/ID/STEP`           one row, written by its commit
`history/ID/BLOCK~`         the rows of the steps whose leading digits are `BLOCK`
`history/ID/STEP~`          the rows of an incomplete block, up to `STEP`
==========================  ========================================================

A block sorts where its rows did, and one transaction replaces them by it. Every range read
therefore contains each row. A step may have two entries, of which the first applies.
See journal/history-blocks.md.
"""

from string import digits

from msgspec.msgpack import decode

from soapstone.controller.metadata.store import MAX_VALUE_BYTES, MetadataStore, Transaction
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.encoding import compress_value, decompress_value

BLOCK_DIGITS = 2
BLOCK_STEPS = 10**BLOCK_DIGITS
BLOCK_SUFFIX = "~"
BLOCK_PAGE_SIZE = 12
ROW_PAGE_SIZE = 256


def get_row_key(job_id: str, step: int) -> str:
    """Return the key of the unpacked row of `step`."""
    return f"history/{job_id}/{step:012}"


def read_rows(store: MetadataStore, job_id: str, after_step: int, limit: int) -> list[HistoryRow]:
    """Return the first `limit` rows after `after_step`, also while blocks are being packed."""
    rows: dict[int, HistoryRow] = {}
    cursor = _get_cursor(job_id, after_step)
    page_size = BLOCK_PAGE_SIZE
    while True:
        entries = store.read_range(f"history/{job_id}/", cursor, page_size)
        rows = _decode_entries(entries) | rows
        steps = sorted(step for step in rows if step > after_step)[:limit]
        if len(entries) < page_size:
            break
        cursor = entries[-1][0]
        if len(steps) == limit and _has_all_rows(job_id, steps, after_step, cursor):
            break
        page_size = BLOCK_PAGE_SIZE if cursor.endswith(BLOCK_SUFFIX) else ROW_PAGE_SIZE
    return [rows[step] for step in steps]


def pack_block(
    store: MetadataStore, job_id: str, committed_step: int, has_ended: bool = False
) -> bool:
    """Pack the oldest unpacked rows if their block ends by `committed_step`; else return False.

    If the job `has_ended`, the rows of its last, incomplete block are packed too. The rows of a
    block that would exceed `MAX_VALUE_BYTES` stay as they are.

    Rows are immutable, and only those that are in the block are deleted. So the call needs no
    term, and may be repeated, applied late, or run by two controllers at once. The condition on
    a row keeps it from restoring the history of a deleted job.
    """
    packed_key = f"history/{job_id}/-packed"
    packed = store.read_value(packed_key)
    after = _get_cursor(job_id, int(packed) * BLOCK_STEPS - 1 if packed else 0)
    entries = store.read_range(f"history/{job_id}/", after, 2 * BLOCK_STEPS)
    if not entries:
        return False
    first_key, first_value = entries[0]
    is_packed = _is_complete_block(job_id, first_key)
    prefix = first_key.removesuffix(BLOCK_SUFFIX)[: None if is_packed else -BLOCK_DIGITS]
    next_block = int(prefix.rpartition("/")[2]) + 1
    conditions = {packed_key: packed, first_key: first_value}
    advance = {packed_key: str(next_block).encode()}
    if is_packed:  # `packed_key` is corrupt, or another call has advanced it since it was read.
        store.apply(Transaction(conditions, advance))
        return True
    if next_block * BLOCK_STEPS - 1 <= committed_step:
        entries = [entry for entry in entries if entry[0].startswith(prefix)]
        puts = advance | {prefix + BLOCK_SUFFIX: (block := _encode_block(entries))}
        if len(block) > MAX_VALUE_BYTES:
            store.apply(Transaction(conditions, advance))
        elif len(_decode_entries(entries)) == BLOCK_STEPS:
            store.apply(Transaction(conditions, puts, tuple(prefix + digit for digit in digits)))
        else:
            store.apply(_build_replacement(conditions, entries, puts))
        return True
    last_key = get_row_key(job_id, committed_step)
    entries = [entry for entry in entries if entry[0] <= last_key + BLOCK_SUFFIX]
    if has_ended and len(entries) > 1 and len(block := _encode_block(entries)) <= MAX_VALUE_BYTES:
        store.apply(_build_replacement(conditions, entries, {last_key + BLOCK_SUFFIX: block}))
    return False


def _build_replacement(
    conditions: dict[str, bytes | None], entries: list[tuple[str, bytes]], puts: dict[str, bytes]
) -> Transaction:
    """Delete only the `entries` that were read: a sealed job may yet adopt a row."""
    deleted_keys = tuple(key for key, _ in entries if key not in puts)
    return Transaction(conditions, puts, deleted_keys=deleted_keys)


def _is_complete_block(job_id: str, key: str) -> bool:
    return len(key) < len(get_row_key(job_id, 0))


def _encode_block(entries: list[tuple[str, bytes]]) -> bytes:
    rows = _decode_entries(entries)
    return compress_value([rows[step] for step in sorted(rows)])


def _has_all_rows(job_id: str, steps: list[int], after_step: int, cursor: str) -> bool:
    """Return whether no block behind the key `cursor` can fill a gap in `steps`."""
    last_step = max(steps, default=after_step)
    block_key = get_row_key(job_id, last_step)[:-BLOCK_DIGITS] + BLOCK_SUFFIX
    return last_step == after_step + len(steps) or cursor >= block_key


def _decode_entries(entries: list[tuple[str, bytes]]) -> dict[int, HistoryRow]:
    return {row.metrics.step: row for entry in reversed(entries) for row in _decode_entry(*entry)}


def _get_cursor(job_id: str, step: int) -> str:
    """Return the key after which the entries with later steps than `step` begin."""
    key = get_row_key(job_id, step)
    return key[:-BLOCK_DIGITS] + BLOCK_SUFFIX if (step + 1) % BLOCK_STEPS == 0 else key


def _decode_entry(key: str, value: bytes) -> list[HistoryRow]:
    if key.endswith(BLOCK_SUFFIX):
        return decompress_value(value, list[HistoryRow])
    return [decode(value, type=HistoryRow)]
