"""Which witnesses suffice for a release, a takeover and a restore, and which hosts become ones.

A released transaction is on two hosts of each set, so all hosts but one include a holder.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from enum import IntEnum
from typing import NamedTuple

from soapstone.protocol.witness import LogState, Position, Witness

COPY_COUNT = 2
WITNESS_COUNT = 5
MIN_PRESENT_COUNT = 3
"""With fewer present hosts, an absent witness stays, because its return may be needed."""


class Preference(IntEnum):
    """How suitable a node is as a witness. Avoided ones only make up for missing copies."""

    USABLE = 0
    ABSENT = 1
    AVOIDED = 2
    AVOIDED_AND_ABSENT = 3


class WitnessCandidate(NamedTuple):
    """A possible witness. Among equally suitable ones, the lowest `rank` wins."""

    witness: Witness
    preference: Preference = Preference.USABLE
    rank: int = 0


def get_order(state: LogState) -> Position:
    """Return the key that orders the states of one log."""
    return state.position


def select_highest(states: Sequence[LogState]) -> LogState:
    """Return the one of `states` that wins a takeover, or the first of several equal ones.

    Only a log's latest state says whether it is provisional: its first job may not be released.
    """

    def get_rank(state: LogState) -> tuple[bool, int, Position]:
        seniority = -int(state.log_id, 16) if state.is_provisional else 0
        return not state.is_provisional, seniority, state.position

    latest: dict[str, LogState] = {}
    for state in states:
        latest[state.log_id] = max(latest.get(state.log_id, state), state, key=get_order)
    return max(latest.values(), key=get_rank)


def list_witnesses(state: LogState) -> list[Witness]:
    """Return the members of all sets of `state`."""
    return list(dict.fromkeys(item for members in state.witness_sets for item in members))


def count_hosts(members: Iterable[Witness]) -> int:
    """Return the number of hosts of `members`."""
    return len({item.host for item in members})


def count_answers(
    members: Sequence[Witness], replica_ids: Collection[str], is_restore: bool = False
) -> int:
    """Return the number of hosts of which `replica_ids` have a member, or for a restore all."""
    if is_restore:
        missing = (item for item in members if item.replica_id not in replica_ids)
        return count_hosts(members) - count_hosts(missing)
    return count_hosts(item for item in members if item.replica_id in replica_ids)


def has_write_quorum(
    members: Sequence[Witness], replica_ids: Collection[str], retired_ids: Collection[str]
) -> bool:
    """Return whether `replica_ids` include two hosts of `members`, or all unretired ones."""
    return count_answers(members, replica_ids) >= COPY_COUNT or all(
        item.replica_id in replica_ids or item.replica_id in retired_ids for item in members
    )


def may_release(state: LogState, replica_ids: Collection[str]) -> bool:
    """Return whether the transaction of `state` is released once `replica_ids` have stored it."""
    *old_sets, newest = state.witness_sets or ((),)
    return has_write_quorum(newest, replica_ids, ()) and all(
        has_write_quorum(members, replica_ids, state.retired_ids) for members in old_sets
    )


def may_take_over(state: LogState, fenced_ids: Collection[str]) -> bool:
    """Return whether `fenced_ids` suffice to continue from `state`, if nothing was rolled back."""
    return all(has_write_quorum(item, fenced_ids, state.retired_ids) for item in state.witness_sets)


def count_needed_for_restore(members: Sequence[Witness]) -> int:
    """Return how many hosts of `members` must answer after a rollback."""
    return max(1, count_hosts(members) - 1)


def may_restore(state: LogState, fenced_ids: Collection[str]) -> bool:
    """Return whether no transaction after `state`, the highest of `fenced_ids`, was released."""
    return bool(state.witness_sets) and all(
        count_answers(members, fenced_ids, is_restore=True) >= count_needed_for_restore(members)
        for members in state.witness_sets
    )


def select_witnesses(candidates: Iterable[WitnessCandidate]) -> tuple[Witness, ...]:
    """Return up to `WITNESS_COUNT` witnesses on different hosts, spread evenly over racks.

    If only two hosts are present, each gets a second, so that no single node is indispensable.
    """
    candidates = sorted(candidates, key=lambda item: (item.rank, item.witness.name))
    remaining = candidates
    selected: list[Witness] = []
    present: list[Witness] = []
    rack_counts: Counter[str | None] = Counter()
    while remaining and len(selected) < WITNESS_COUNT:
        witness, preference, _ = min(
            remaining, key=lambda item: (item.preference, rack_counts[item.witness.rack])
        )
        if preference is Preference.ABSENT and len(present) >= MIN_PRESENT_COUNT:
            break  # It would only raise the number of witnesses that a restore needs.
        copy_count = len(present if preference is Preference.AVOIDED else selected)
        if preference >= Preference.AVOIDED and copy_count >= COPY_COUNT:
            break
        selected.append(witness)
        if preference in (Preference.USABLE, Preference.AVOIDED):
            present.append(witness)
        rack_counts[witness.rack] += 1
        remaining = [
            item
            for item in remaining
            if item.witness.host != witness.host and item.witness.replica_id != witness.replica_id
        ]
    usable = [item.witness for item in candidates if item.preference is Preference.USABLE]
    for first in present if len(present) == COPY_COUNT else ():
        siblings = [w for w in usable if w.host == first.host and w.replica_id != first.replica_id]
        selected += siblings[:1]
    return tuple(sorted(selected, key=lambda witness: witness.name))
