"""Moves etcd's leadership away from a slow disk, which every read and write would wait for."""

import logging
import statistics
import threading
import time
from contextlib import suppress
from math import inf
from typing import NamedTuple

from soapstone.controller.metadata.etcd_member import EtcdMember, MemberError
from soapstone.controller.metadata.etcd_store import EtcdStore

logger = logging.getLogger(__name__)

SAMPLE_SECONDS = 2.0
WATCH_SECONDS = 30.0
"""The disks are sampled for this long after a slow request."""
SLOW_FSYNC_SECONDS = 0.05
MAX_TOLERABLE_FSYNC_SECONDS = 0.3
MIN_SPEEDUP = 4.0
MIN_TRANSFER_INTERVAL_SECONDS = 30.0
FSYNCS_PER_REQUEST = 4
"""A request waits for the fsyncs of earlier ones too."""


class _Sample(NamedTuple):
    """The counters of one member's write-ahead log."""

    fsync_seconds: float
    fsync_count: float
    is_leader: bool


class DiskMonitor:
    """Sets the `slow_members` and the `delay_seconds` of `store`, from etcd's own measurements."""

    def __init__(self, store: EtcdStore) -> None:
        self._store = store
        self._samples: dict[EtcdMember, _Sample] = {}
        self._fsync_seconds: dict[EtcdMember, float] = {}
        self._planned_target: EtcdMember | None = None
        self._transferred_at = -inf

    def run_until_stopped(self, is_stopped: threading.Event) -> None:
        """Call `check_disks` periodically, while requests are slow or a disk is."""
        store = self._store
        while not is_stopped.wait(SAMPLE_SECONDS):
            slow_at = max(member.slow_at for member in store.members)
            if store.slow_members or time.monotonic() - slow_at < WATCH_SECONDS:
                self.check_disks()
            else:
                self._samples = {}
                store.set_delay(0.0)

    def check_disks(self) -> None:
        """Transfer the leadership once two successive calls have found the same faster member."""
        self._update_samples()
        seconds = self._fsync_seconds
        relative_limit = max(SLOW_FSYNC_SECONDS, MIN_SPEEDUP * min(seconds.values(), default=0))
        limit = min(relative_limit, MAX_TOLERABLE_FSYNC_SECONDS)
        self._store.slow_members = {m.endpoint: x for m, x in seconds.items() if x > limit}
        leader = next((member for member in seconds if self._samples[member].is_leader), None)
        awaited_seconds = statistics.median_high(seconds.values() or [0.0])
        target = None
        if leader is not None:
            awaited_seconds = max(awaited_seconds, seconds[leader])
            target = self._select_target(leader)
            if target is not None and self._planned_target is not None:
                self._transfer_leadership(leader, target)
        self._planned_target = target
        is_slow = awaited_seconds > SLOW_FSYNC_SECONDS
        self._store.set_delay(FSYNCS_PER_REQUEST * awaited_seconds if is_slow else 0.0)

    def _update_samples(self) -> None:
        previous = self._samples
        self._samples = {}
        for member in self._store.members:
            with suppress(MemberError, KeyError):
                metrics = member.read_metrics()
                self._samples[member] = _Sample(
                    metrics["disk_wal_fsync_duration_seconds_sum"],
                    metrics["disk_wal_fsync_duration_seconds_count"],
                    bool(metrics["server_is_leader"]),
                )
        seconds = self._fsync_seconds
        self._fsync_seconds = {m: value for m, value in seconds.items() if m in self._samples}
        for member in self._samples.keys() & previous.keys():
            new, old = self._samples[member], previous[member]
            if (count := new.fsync_count - old.fsync_count) > 0:
                self._fsync_seconds[member] = (new.fsync_seconds - old.fsync_seconds) / count

    def _select_target(self, leader: EtcdMember) -> EtcdMember | None:
        seconds = self._fsync_seconds
        intact = (m for m in seconds if m.endpoint not in self._store.corrupt_members)
        fastest = min(intact, key=seconds.__getitem__, default=leader)
        is_slow = seconds[leader] > max(SLOW_FSYNC_SECONDS, MIN_SPEEDUP * seconds[fastest])
        return fastest if is_slow else None

    def _transfer_leadership(self, leader: EtcdMember, target: EtcdMember) -> None:
        if time.monotonic() - self._transferred_at < MIN_TRANSFER_INTERVAL_SECONDS:
            return
        self._transferred_at = time.monotonic()
        logger.warning(
            "an fsync of etcd's leader %s takes %.2f s; moving the leadership to %s",
            *(leader.endpoint, self._fsync_seconds[leader], target.endpoint),
        )
        try:
            member_id = target.post_request("/maintenance/status", {})["header"]["member_id"]
            leader.post_request("/maintenance/transfer-leadership", {"targetID": member_id})
        except MemberError as error:
            logger.warning("etcd's leadership was not moved: %s", error)
