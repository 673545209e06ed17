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
MIN_STAYING_COUNT = 3
"""With fewer staying hosts, absent and leaving witnesses are kept: their return may be needed."""


class Preference(IntEnum):
    """How suitable a node is as a witness. An avoided one is drained or quarantined."""

    USABLE = 0
    AVOIDED = 1
    LEAVING = 2
    AVOIDED_AND_LEAVING = 3
    ABSENT = 4


class WitnessCandidate(NamedTuple):
    """A possible witness. Among equally suitable ones, the lowest `rank` wins."""

    witness: Witness
    preference: Preference = Preference.USABLE
    rank: int = 0


def get_order(state: LogState) -> Position:
    """Return the key that orders the states of one log."""
    return state.position


def get_precedence(state: LogState) -> tuple[bool, str]:
    """Return the key of which the lowest provisional log wins. One without a witness is last."""
    return not state.witness_sets, state.log_id


def select_highest(states: Sequence[LogState]) -> LogState:
    """Return the one of `states` that wins a takeover, or the first of several equal ones.

    Only a log's latest state says whether it is provisional: its first job may not be released.
    """
    latest: dict[str, LogState] = {}
    for state in states:
        latest[state.log_id] = max(latest.get(state.log_id, state), state, key=get_order)
    final = [state for state in latest.values() if not state.is_provisional]
    if final:
        return max(final, key=lambda state: state.position)
    return min(latest.values(), key=get_precedence)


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


def is_unreleased_proposal(state: LogState, lacking_ids: Collection[str]) -> bool:
    """Return whether the second of two sets was never released, since `lacking_ids` lack it."""
    if len(state.witness_sets) != 2:
        return False
    members = state.witness_sets[0]
    possible_ids = [item.replica_id for item in members if item.replica_id not in lacking_ids]
    return not has_write_quorum(members, possible_ids, state.retired_ids)


def list_deferred_ids(state: LogState, holder_ids: Collection[str]) -> set[str]:
    """Return the members of earlier sets that get `state` only after a quorum of its newest set.

    If that set fails first, they can thus prove to the next term that it was never released.
    Retired members are not awaited: the old members must catch up before another set is proposed.
    """
    *old_sets, newest = state.witness_sets or ((),)
    if not old_sets or has_write_quorum(newest, holder_ids, state.retired_ids):
        return set()
    old_ids = {item.replica_id for members in old_sets for item in members}
    return old_ids.difference(item.replica_id for item in newest)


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
    staying: list[Witness] = []
    present: list[Witness] = []
    rack_counts: Counter[str | None] = Counter()
    while remaining:
        witness, preference, _ = min(
            remaining, key=lambda item: (item.preference, rack_counts[item.witness.rack])
        )
        if len(selected) >= _get_host_limit(preference, len(staying)):
            remaining = [item for item in remaining if item.preference is not preference]
            continue
        selected.append(witness)
        if preference < Preference.LEAVING:
            staying.append(witness)
        if preference < Preference.ABSENT:
            present.append(witness)
        rack_counts[witness.rack] += 1
        remaining = [
            item
            for item in remaining
            if item.witness.host != witness.host and item.witness.replica_id != witness.replica_id
        ]
    if pair := next((item for item in (staying, present) if len(item) == COPY_COUNT), None):
        selected += _select_siblings(pair, candidates)
    return tuple(sorted(selected, key=lambda witness: witness.name))


def _get_host_limit(preference: Preference, staying_count: int) -> int:
    """Return the number of hosts up to which candidates with `preference` extend a set.

    Each further member that does not return raises the number that a restore waits for.
    """
    if preference in (Preference.AVOIDED, Preference.AVOIDED_AND_LEAVING):
        return COPY_COUNT
    if preference is Preference.LEAVING and staying_count >= COPY_COUNT:
        return MIN_STAYING_COUNT
    if preference is Preference.ABSENT and staying_count >= MIN_STAYING_COUNT:
        return 0
    return WITNESS_COUNT


def _select_siblings(pair: list[Witness], candidates: list[WitnessCandidate]) -> list[Witness]:
    """Return a second node for each host of `pair`.

    At most one is absent, because a restore needs both nodes of one host.
    """
    unpaired = {item.host: item for item in pair}
    siblings = []
    for witness, preference, _ in sorted(candidates, key=lambda item: item.preference):
        first = unpaired.get(witness.host)
        is_avoided = preference in (Preference.AVOIDED, Preference.AVOIDED_AND_LEAVING)
        if first is not None and first.replica_id != witness.replica_id and not is_avoided:
            del unpaired[witness.host]
            siblings.append(witness)
            if preference is Preference.ABSENT:
                break
    return siblings
