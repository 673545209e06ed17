"""Ends etcd's NOSPACE alarm, under which it refuses every write, also a deletion's."""

import logging
import math
import threading
import time
from collections.abc import Sequence
from contextlib import suppress

from soapstone.controller.metadata.checksummed_store import select_key
from soapstone.controller.metadata.etcd_member import EtcdMember, MemberError

logger = logging.getLogger(__name__)

RECLAIM_INTERVAL_SECONDS = 10.0
MAX_RECLAIMABLE_FRACTION = 0.98


def disarm_alarm(member: EtcdMember, name: str) -> None:
    """Disarm the alarm `name` of all members, through `member`, if that answers."""
    with suppress(MemberError):
        for alarm in member.post_request("/maintenance/alarm", {}).get("alarms", ()):
            if alarm["alarm"] == name:
                member.post_request("/maintenance/alarm", alarm | {"action": "DEACTIVATE"})


class SpaceReclaimer:
    """The alarm depends on the size of each member's file, which only defragmentation reduces."""

    def __init__(self, members: Sequence[EtcdMember]) -> None:
        self._members = members
        self._lock = threading.Lock()
        self._started_at = -math.inf

    def reclaim_space(self) -> None:
        """Compact, defragment and disarm, unless a call has recently begun to.

        A defragmentation blocks its member, so one that cannot free space is left out.
        """
        with self._lock:
            if time.monotonic() - self._started_at < RECLAIM_INTERVAL_SECONDS:
                return
            self._started_at = time.monotonic()
        logger.error("etcd has raised its NOSPACE alarm; compacting and defragmenting it")
        for member in self._members:
            with suppress(MemberError):
                revision = member.read_ranges([select_key("version")]).revision
                member.post_request("/kv/compaction", {"revision": revision, "physical": True})
            with suppress(MemberError):
                used_fraction = member.read_used_fraction()
                if used_fraction < MAX_RECLAIMABLE_FRACTION:
                    member.post_request("/maintenance/defragment", {})
        for member in self._members:
            disarm_alarm(member, "NOSPACE")
