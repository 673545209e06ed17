"""Compares all keys on all members of etcd, to find a corrupt member before it is the last copy."""

import threading
import time
from collections.abc import Iterator
from contextlib import suppress

from soapstone.controller.metadata.blobs import VALUES_PER_READ
from soapstone.controller.metadata.checksummed_store import ALL_KEYS, KeyRange
from soapstone.controller.metadata.etcd_member import (
    EtcdMember,
    MemberError,
    MissingRevisionError,
    RangeResult,
    ResponseTooLargeError,
)
from soapstone.controller.metadata.etcd_store import EtcdStore, find_checksum_failures

PAGE_SIZE = VALUES_PER_READ
PASS_INTERVAL_SECONDS = 5.0
MAX_BUSY_FRACTION = 0.05


def scrub_until_stopped(store: EtcdStore, is_stopped: threading.Event) -> None:
    """Repeat `scrub_pages` in at most `MAX_BUSY_FRACTION` of the time, or on request."""

    def wait_for_request(timeout_seconds: float) -> None:
        if store.comparison_request.wait(min(timeout_seconds, PASS_INTERVAL_SECONDS)):
            store.comparison_request.clear()

    while not is_stopped.is_set():
        started_at = time.monotonic()
        for _ in scrub_pages(store):
            wait_for_request((time.monotonic() - started_at) / MAX_BUSY_FRACTION)
            if is_stopped.is_set():
                return
            started_at = time.monotonic()
        wait_for_request(PASS_INTERVAL_SECONDS)


def scrub_pages(store: EtcdStore) -> Iterator[None]:
    """Compare one page at a time, and exclude corrupt members. This writes nothing to etcd.

    An excluded member that equals the others on every page has been replaced, and is used again.
    """
    started_at = time.monotonic()
    clean = {member for member in store.members if member.endpoint in store.corrupt_members}
    key_range = ALL_KEYS._replace(limit=PAGE_SIZE)
    while len(store.members) > 1:
        page_size = key_range.limit or PAGE_SIZE
        try:
            results = _read_page(store.members, key_range)
        except ResponseTooLargeError:
            key_range = key_range._replace(limit=max(1, page_size // 2))
            continue
        for member, evidence in find_checksum_failures(results) or _find_minority(results):
            store.exclude_member(member, evidence)
        intact = [
            r for member, r in results.items() if member.endpoint not in store.corrupt_members
        ]
        if not intact:
            return
        clean &= {member for member, result in results.items() if _are_equal(result, intact[0])}
        if len(intact[0].entries) < page_size:
            break
        start = intact[0].entries[-1][0] + "\x01"
        key_range = KeyRange(start, key_range.end, min(PAGE_SIZE, 2 * page_size))
        yield
    for member in clean:
        store.corrupt_members.pop(member.endpoint, None)
    store.compared_at = max(store.compared_at, started_at)


def _read_page(members: list[EtcdMember], key_range: KeyRange) -> dict[EtcdMember, RangeResult]:
    """Return `key_range` from each member that answers, at one revision unless all are equal.

    A compaction of that revision proves nothing. Only a member that is behind it is suspect.
    """
    results = {}
    for member in members:
        with suppress(MemberError):
            results[member] = member.read_ranges([key_range])
    newest = sorted(results.values(), key=lambda result: -result.revision)
    if all(_are_equal(result, newest[0]) for result in newest):
        return results
    for member in list(results):
        try:
            results[member] = member.read_ranges([key_range], newest[1].revision)
        except MissingRevisionError as error:
            # Otherwise its revisions have diverged, which its first result shows too.
            if error.is_compacted and results[member].revision != newest[1].revision:
                del results[member]
        except MemberError:
            del results[member]
    return results


def _find_minority(results: dict[EtcdMember, RangeResult]) -> list[tuple[EtcdMember, str]]:
    """Return each member that a majority of `results` contradicts, with the evidence."""
    for candidate in results.values():
        others = {m: result for m, result in results.items() if not _are_equal(result, candidate)}
        if 2 * len(others) < len(results):
            return [(m, _describe_difference(result, candidate)) for m, result in others.items()]
    return []


def _are_equal(first: RangeResult, second: RangeResult) -> bool:
    return _list_versions(first) == _list_versions(second)


def _list_versions(result: RangeResult) -> set[tuple[tuple[str, bytes], int]]:
    return set(zip(result.entries, result.modification_revisions, strict=True))


def _describe_difference(result: RangeResult, expected: RangeResult) -> str:
    (key, _), _ = min(_list_versions(result) ^ _list_versions(expected))
    return f"key {key!r} differs from that of the other members"
