"""Says which witnesses the log waits for, and what the operator can do."""

from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from soapstone.controller.log import quorum
from soapstone.controller.log.peers import Peer
from soapstone.controller.log.takeover import Takeover
from soapstone.protocol.witness import LogState, Witness

Problem = tuple[str | None, tuple[str, ...]]
"""The message, or None if nothing is awaited, and the names of the nodes that are needed."""

NO_WITNESS_PROBLEM = "no node has stored the metadata yet: start the nodes, any earlier ones first"

_DRAIN_ADVICE = "If they are gone for good, `soapstone drain` them"
_ROLLBACK = "the metadata is lost, corrupt or older than it was, and must return from its witnesses"
_RECOVER_ADVICE = "If they are gone for good, see `soapstone recover`"
_INCOMPLETE = (
    "the metadata is an unfinished copy of a replica, and no witness with a replica has answered. "
    "Start one, or restore the snapshot again and then repeat `soapstone recover`"
)


def describe_release_problem(
    state: LogState, working_ids: Collection[str], peers: Mapping[str, Peer]
) -> Problem:
    """Return why the replicas `working_ids` cannot release a transaction."""
    if quorum.may_release(state, working_ids):
        return None, ()
    newest_ids = {item.replica_id for item in state.witness_sets[-1]}
    state = replace(state, retired_ids=tuple(set(state.retired_ids) - newest_ids))
    text, names = _describe_shortage(state, working_ids, peers, is_restore=False)
    return f"the metadata cannot be stored on enough hosts: {text}. {_DRAIN_ADVICE}", names


def describe_takeover_problem(
    takeover: Takeover, state: LogState | None, peers: Mapping[str, Peer]
) -> Problem:
    """Return why `takeover` has not ended. `state` is the highest that is known."""
    if takeover.is_copying and (source := takeover.find_source()):
        return f"the metadata is being restored from its witness {source.hello.name}", ()
    if takeover.is_overriding and takeover.best is None and not takeover.is_copying:
        return _INCOMPLETE, ()
    if state is None or not state.witness_sets or takeover.awaits_predecessor:
        if not takeover.is_rollback:
            return "the controller is starting", ()
        return f"{_ROLLBACK}, but none has connected: start the nodes. {_RECOVER_ADVICE}", ()
    fenced_ids = {peer.status.replica_id for peer in takeover.list_fenced()}
    if names := tuple(item.name for item in takeover.awaited_witnesses):
        return (
            f"the controller has just started, and waits up to {takeover.wait_seconds:g} s for the "
            f"witnesses {', '.join(names)}, which may have later changes. {_DRAIN_ADVICE}"
        ), names
    text, names = _describe_shortage(state, fenced_ids, peers, takeover.is_rollback)
    if not takeover.is_rollback:
        return f"the controller waits for the metadata's witnesses: {text}. {_DRAIN_ADVICE}", names
    if quorum.may_restore(state, fenced_ids):
        if not takeover.is_missing_released():  # Only the takeover's own quorum is missing.
            text, names = _describe_shortage(state, fenced_ids, peers, is_restore=False)
            return f"{_ROLLBACK}: {text}. {_DRAIN_ADVICE}", names
        text = "all that have answered lack acknowledged changes" + (
            f": start {' or '.join(names)}" if names else ""
        )
    return f"{_ROLLBACK}: {text}. {_RECOVER_ADVICE}", names


def _describe_shortage(
    state: LogState, replica_ids: Collection[str], peers: Mapping[str, Peer], is_restore: bool
) -> tuple[str, tuple[str, ...]]:
    def count_needed(members: Sequence[Witness]) -> int:
        if is_restore:
            return quorum.count_needed_for_restore(members)
        remaining = (item for item in members if item.replica_id not in state.retired_ids)
        return min(quorum.COPY_COUNT, quorum.count_hosts(remaining)) or 1

    def count_answers(members: Sequence[Witness]) -> int:
        return quorum.count_answers(members, replica_ids, is_restore)

    members = min(state.witness_sets, key=lambda item: count_answers(item) - count_needed(item))
    missing = [item for item in members if item.replica_id not in replica_ids]
    needed_count = count_needed(members)
    text = (
        f"{count_answers(members)} of {quorum.count_hosts(members)} witnesses have answered, and "
        f"{needed_count} {'is' if needed_count == 1 else 'are'} needed; missing: "
        + ", ".join(_describe_missing(item, peers.get(item.name)) for item in missing)
    )
    return text, tuple(item.name for item in missing)


def _describe_missing(witness: Witness, peer: Peer | None) -> str:
    if peer is None:
        cause = "not connected"
    elif peer.status.replica_id != witness.replica_id:
        cause = "its disk is new or corrupt"
    else:
        cause = peer.status.error or "no answer"
    host = "" if witness.host == witness.name else f" on {witness.host}"
    return f"{witness.name}{host} ({cause})"
