"""The metadata store of a real cluster: etcd, of which no single member is trusted.

Each member evaluates a transaction's conditions on its own database. After one corrupt byte it
therefore skips writes, and goes on to serve old values whose checksums are valid. So a second
member confirms every read and every conditional write. A member's revision can be corrupt too, so
the store reports only revisions that an intact member has reached.
See journal/metadata-integrity.md.
"""

import logging
import math
import statistics
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from typing import Any, TypeVar

from soapstone.controller.metadata.checksummed_store import (
    ChecksummedStore,
    Entry,
    KeyRange,
    find_corrupt_key,
    select_key,
)
from soapstone.controller.metadata.etcd_member import (
    EtcdMember,
    MemberError,
    MissingRevisionError,
    RangeResult,
    ResponseTooLargeError,
    TransactionRefusedError,
)
from soapstone.controller.metadata.etcd_space import SpaceReclaimer, disarm_alarm
from soapstone.controller.metadata.store import (
    MAX_OPERATIONS,
    MetadataUnavailableError,
    Outcome,
    RolledBackError,
    Transaction,
    WriteRefusedError,
)
from soapstone.controller.options import EtcdOptions
from soapstone.spec.errors import InputError

logger = logging.getLogger(__name__)

T = TypeVar("T")

SPLIT_PAGE_SIZE = 64
WITNESS_RETRY_SECONDS = 30.0
WITNESS_HEDGE_SECONDS = 0.2
MAX_WITNESS_THREADS = 64
MAX_UNCONFIRMED_REVISION_COUNT = 16


class EtcdStore(ChecksummedStore):
    """A `MetadataStore` that uses one member until it fails or is slow, and then the next.

    A call tries each member once. A transaction that times out on one member may thus be
    applied by it while the next reports that the conditions fail, with the values it wrote.
    """

    def __init__(self, options: EtcdOptions) -> None:
        if not options.endpoints:
            raise InputError("the list of etcd endpoints is empty")
        super().__init__()
        self.members = [EtcdMember(endpoint, options) for endpoint in options.endpoints]
        if len(self.members) > 1:
            self.compared_at = -math.inf
        self._failed_at = dict.fromkeys(self.members, -math.inf)
        self._executor = ThreadPoolExecutor(MAX_WITNESS_THREADS, "witness")
        self._compaction_revision: int | None = None
        self._reclaimer = SpaceReclaimer(self.members)

    def read_stored(self, ranges: Sequence[KeyRange]) -> tuple[list[Entry], int]:
        if len(ranges) >= MAX_OPERATIONS:  # A read that uses the log adds one operation.
            return self._read_in_parts(ranges)
        try:
            return self._access_keys(lambda member: self._read_confirmed(member, ranges))
        except ResponseTooLargeError:
            return self._read_in_parts(ranges)

    def apply_stored(self, transaction: Transaction) -> tuple[Outcome, int]:
        return self._access_keys(lambda member: self._apply_confirmed(member, transaction))

    def compact(self) -> None:
        """Discard the revisions before the previous call, in the whole etcd cluster."""
        _, revision = self.read_stored([select_key("version")])
        request = {"revision": min(revision, self._compaction_revision or revision)}

        def compact_member(member: EtcdMember) -> None:
            with suppress(MissingRevisionError):
                member.post_request("/kv/compaction", request)

        self._try_members(compact_member)
        self._compaction_revision = revision

    def read_used_fraction(self) -> float:
        return self._try_members(EtcdMember.read_used_fraction)

    def set_delay(self, seconds: float) -> None:
        """Record that slow disks add `seconds` to each request, and allow for that."""
        self.delay_seconds = seconds
        for member in self.members:
            member.extend_timeout(seconds)

    def replace_member(self, peer_url: str) -> None:
        """Give the stopped member at `peer_url` a new identity, which has no votes or log yet."""
        for member in self._post_request("/cluster/member/list", {})["members"]:
            if peer_url in member["peerURLs"]:
                self._post_request("/cluster/member/remove", {"ID": member["ID"]})
        self._post_request("/cluster/member/add", {"peerURLs": [peer_url]})

    def exclude_member(self, member: EtcdMember, evidence: str) -> None:
        """Stop using `member`, which `evidence` shows to be corrupt."""
        if member.endpoint not in self.corrupt_members:
            logger.error("etcd member %s is corrupt: %s", member.endpoint, evidence)
            self.corrupt_members[member.endpoint] = evidence
            with suppress(MemberError):
                self.corrupt_members[member.endpoint] = f"{member.read_name()}: {evidence}"

    def close(self) -> None:
        for member in self.members:
            member.close()

    def _list_members(self) -> list[EtcdMember]:
        """Return the members to use, the one that failed or was slow most recently last."""
        intact = [member for member in self.members if member.endpoint not in self.corrupt_members]
        return sorted(
            intact or self.members, key=lambda member: max(self._failed_at[member], member.slow_at)
        )

    def _try_members(self, function: Callable[[EtcdMember], T]) -> T:
        failures = dict(self.corrupt_members)
        for index, member in enumerate(self._list_members()):
            try:
                return function(member)
            except MemberError as error:
                if isinstance(error, TransactionRefusedError) and not index:  # Nor was it applied.
                    raise WriteRefusedError(f"etcd refuses the write: {error}") from error
                failures[member.endpoint] = str(error)
                self._failed_at[member] = time.monotonic()
                if "corrupt cluster" in str(error) and len(self.members) >= 3:
                    self._disarm_alarm(member)
                if "database space exceeded" in str(error):
                    self._reclaimer.reclaim_space()
        details = "; ".join(f"{endpoint}: {reason}" for endpoint, reason in failures.items())
        raise MetadataUnavailableError(f"etcd is unavailable ({details})")

    def _access_keys(self, function: Callable[[EtcdMember], T]) -> T:
        """Like `_try_members`, for a `function` that needs etcd's majority."""
        result, member = self._try_members(lambda member: (function(member), member))
        if self.mark.cluster_id not in ("", member.cluster_id):  # A snapshot was restored.
            self.mark.is_rolled_back = True
        self.mark.cluster_id = member.cluster_id
        if self.mark.is_rolled_back:
            raise RolledBackError("the metadata was replaced by a snapshot")
        return result

    def _post_request(self, path: str, request: dict[str, Any]) -> dict[str, Any]:
        return self._try_members(lambda member: member.post_request(path, request))

    def _disarm_alarm(self, member: EtcdMember) -> None:
        """Disarm etcd's CORRUPT alarm, which stops all members.

        The alarm is unnecessary, because a second member confirms each read.
        """
        logger.error("etcd has raised its CORRUPT alarm; disarming it")
        self.alarm_seen_at = time.monotonic()
        disarm_alarm(member, "CORRUPT")

    def _read_confirmed(
        self, member: EtcdMember, ranges: Sequence[KeyRange]
    ) -> tuple[list[Entry], int]:
        """Read from `member`. Raise `MemberError` unless another agrees, or is the corrupt one."""
        result = member.read_ranges(ranges, uses_log=True)
        disagreeing = {}
        for witness, answer in self._ask_witnesses(member, ranges):
            with suppress(MemberError):
                other = answer.result()
                if _is_confirmed(member, ranges, result, other):
                    return other.entries, self._confirm_revision(result.revision, other.revision)
                disagreeing[witness] = other
            self._failed_at[witness] = time.monotonic()
        for suspect, evidence in find_checksum_failures({member: result} | disagreeing):
            self.exclude_member(suspect, evidence)
        if names := [w.endpoint for w in disagreeing if w.endpoint not in self.corrupt_members]:
            raise MemberError(f"its key {ranges[0].start!r} differs from that of {names[0]}")
        if self._needs_witness():
            raise MemberError("no other member confirms its answer")
        return result.entries, self._confirm_revision(result.revision)

    def _needs_witness(self) -> bool:
        """Return whether a second member must confirm each read.

        At most one member is assumed to be corrupt. Once that one is known, any other suffices.
        """
        return len(self.members) > 1 and not self.corrupt_members

    def _is_witnessed(self, member: EtcdMember, transaction: Transaction, revision: int) -> bool:
        """Return whether another member has applied what `member` has applied at `revision`."""
        puts = transaction.puts
        if not (puts and transaction.conditions and self._needs_witness()):
            return True
        key = next((key for key in transaction.conditions if key in puts), next(iter(puts)))
        ranges = [select_key(key)]
        expected = [(key, puts[key])]
        for witness, answer in self._ask_witnesses(member, ranges):
            with suppress(MemberError):
                if answer.result().entries == expected:
                    return True
                if witness.read_ranges(ranges, revision).entries == expected:
                    return True  # A later write has replaced the value.
            self._failed_at[witness] = time.monotonic()
        return False

    def _confirm_revision(self, revision: int, witness_revision: int = 0) -> int:
        """Return a revision above the mark, or one below it, only if both members have one."""
        if len(self.members) == 1:
            return revision
        return statistics.median_low((revision, witness_revision, self.mark.revision))

    def _ask_witnesses(
        self, member: EtcdMember, ranges: Sequence[KeyRange]
    ) -> Iterator[tuple[EtcdMember, Future[RangeResult]]]:
        """Yield the other members' finished reads. A frozen one delays the next only briefly."""
        unasked = [
            w for w in self._list_members() if w is not member and not self._is_dispensable(w)
        ]
        pending: dict[Future[RangeResult], EtcdMember] = {}
        while unasked or pending:
            if unasked:
                witness = unasked.pop(0)
                pending[self._executor.submit(witness.read_ranges, ranges)] = witness
            answers, _ = wait(pending, WITNESS_HEDGE_SECONDS if unasked else None, FIRST_COMPLETED)
            if not answers:
                self._failed_at[witness] = time.monotonic()
            yield from ((pending.pop(answer), answer) for answer in answers)

    def _is_dispensable(self, witness: EtcdMember) -> bool:
        """Return whether a read may skip `witness`.

        It may if the corrupt member is known, and `witness` has just failed.
        """
        elapsed_seconds = time.monotonic() - self._failed_at[witness]
        return bool(self.corrupt_members) and elapsed_seconds < WITNESS_RETRY_SECONDS

    def _apply_confirmed(self, member: EtcdMember, transaction: Transaction) -> tuple[Outcome, int]:
        """Apply through `member`, and have the outcome and a decreased revision confirmed."""
        min_revision = self.mark.revision
        is_applied, revision = member.apply_transaction(transaction)
        if (
            is_applied
            and revision >= min_revision
            and self._is_witnessed(member, transaction, revision)
        ):
            # Concurrent writes and a corrupt revision look alike, until a read tells them apart.
            confirmed_revision = min(revision, min_revision + bool(transaction.puts))
            if revision > self.mark.revision + MAX_UNCONFIRMED_REVISION_COUNT:
                with suppress(MetadataUnavailableError):
                    _, confirmed_revision = self.read_stored([select_key("version")])
            return Outcome(True), confirmed_revision
        keys = transaction.conditions or ["version"]
        entries, confirmed_revision = self.read_stored([select_key(key) for key in keys])
        found = dict(entries)
        values = {key: found.get(key) for key in transaction.conditions}
        if confirmed_revision >= min_revision and values == transaction.conditions:
            raise MemberError("the other members do not confirm the outcome of a transaction")
        return Outcome(False, values), confirmed_revision

    def _read_in_parts(self, ranges: Sequence[KeyRange]) -> tuple[list[Entry], int]:
        """Read `ranges`, which exceed one request or response, with smaller requests."""
        if (middle := len(ranges) // 2) > 0:
            entries, _ = self.read_stored(ranges[:middle])
            page, revision = self.read_stored(ranges[middle:])
            return entries + page, revision
        start, end, limit = ranges[0]
        page_size = SPLIT_PAGE_SIZE if limit is None else (limit + 1) // 2
        entries = []
        while True:
            page, revision = self.read_stored([KeyRange(start, end, page_size)])
            entries += page
            if len(page) < page_size or (limit is not None and len(entries) >= limit):
                return entries[:limit], revision
            start = page[-1][0] + "\x01"


def find_checksum_failures(results: dict[EtcdMember, RangeResult]) -> list[tuple[EtcdMember, str]]:
    """Return each member that alone has a corrupt entry, with the evidence, unless all do.

    Members that agree are not blamed, because values of version 1 have no checksum.
    """
    if len(results) < 2:
        return []
    counts = Counter(entry for result in results.values() for entry in set(result.entries))
    failures = [
        (member, f"key {key!r} does not match its checksum")
        for member, result in results.items()
        if (key := find_corrupt_key([e for e in result.entries if counts[e] == 1])) is not None
    ]
    return failures if len(failures) < len(results) else []


def _is_confirmed(
    member: EtcdMember, ranges: Sequence[KeyRange], result: RangeResult, other: RangeResult
) -> bool:
    """Return whether `member`, which answered `result`, agrees with the later result `other`."""
    if other.entries != result.entries and other.revision > result.revision:
        with suppress(MemberError):  # A write may have come between the two reads.
            result = member.read_ranges(ranges, other.revision)
    return other.entries == result.entries
