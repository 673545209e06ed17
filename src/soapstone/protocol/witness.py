"""The messages with which controllers replicate the metadata log, and a replica's decisions.

Every node keeps one witness session with every controller, standbys too. It uses the port and the
label of the node's main session, on a connection of its own that begins with `WitnessHello`. The
node handles requests in order. It answers `ReadPage` with a `Page` if it has a replica, and every
other request with its `ReplicaStatus`, whether or not it has accepted the request.
"""

from itertools import pairwise

import msgspec
from msgspec.structs import replace

from soapstone.protocol.versions import Versions

MAX_PAGE_BYTES = 1 << 20
"""A page ends with the entry that reaches this size."""
EPOCH_END_COUNT = 8


class Position(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Identifies a transaction and the whole history before it. Later ones compare as greater."""

    timeline: int = 0  # It rises with each override.
    epoch: int = 0  # It rises with each takeover.
    sequence: int = 0  # It rises by 1 with each transaction.


class Witness(msgspec.Struct, frozen=True, array_like=True):
    """The replica `replica_id`, on node `name`."""

    name: str
    host: str
    rack: str | None
    replica_id: str


class LogState(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What the log knows about itself after the transaction at `position`."""

    log_id: str  # That of an older log sorts first.
    position: Position
    released: Position = Position()  # The last transaction that was known to be released.
    witness_sets: tuple[tuple[Witness, ...], ...] = ()  # Several during a change, the newest last.
    retired_ids: tuple[str, ...] = ()  # Replicas in `witness_sets` that will not return.
    epoch_ends: tuple[Position, ...] = ()  # See `add_epoch_end`.
    is_provisional: bool = False  # No witness has stored a job, so another log may replace it.


class KeyChanges(msgspec.Struct, frozen=True, omit_defaults=True):
    """Delete `deleted_keys` and all keys with `deleted_prefixes`, and then store `puts`."""

    puts: dict[str, bytes] = {}
    deleted_prefixes: tuple[str, ...] = ()
    deleted_keys: tuple[str, ...] = ()


class Progress(msgspec.Struct, frozen=True, array_like=True):
    """The entries at `position`: all of them, or in an unfinished copy those up to `last_key`."""

    position: Position
    last_key: str | None = None


class ReplicaStatus(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """What a node has stored durably. An empty or corrupt disk has a new random `replica_id`."""

    replica_id: str
    promised_epoch: int = 0  # Requests of lower epochs are refused.
    state: LogState | None = None  # That of the complete replica, if there is one.
    copy: Progress | None = None  # An unfinished copy, which is stored beside the replica.
    error: str | None = None  # Why the node cannot write at present. It is not stored.


class WitnessHello(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """Begins the witness session of node `name`."""

    versions: Versions
    name: str
    host: str
    rack: str | None
    status: ReplicaStatus
    has_joined: bool = False  # Its directory has a cluster file, or jobs.
    has_other_secret: bool = False  # As in `Join`.
    joined_log_id: str | None = None  # That of its cluster file, if it has one.
    # For the migration, from a directory of an earlier release: each job's confirmed step or -1,
    # and the version of its manifest, if any; and the signed copy of the registry.
    legacy_jobs: dict[str, tuple[int, int | None]] | None = None
    legacy_registry: bytes | None = None


class ReadStatus(msgspec.Struct, frozen=True, tag=True):
    """The node reconnects if it receives nothing for `timeout_seconds` after this request."""

    timeout_seconds: float


class Promise(msgspec.Struct, frozen=True, tag=True):
    """Refuse all epochs below `epoch` from now on."""

    epoch: int


class Append(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """Apply `change` atomically to the entries that are at `previous`, which then are at `state`.

    Without `previous`, the change applies to a new, empty copy, which replaces an unfinished one.
    A copy remains unfinished while `last_key` is set. Otherwise it replaces the replica.
    """

    epoch: int
    previous: Progress | None
    state: LogState
    change: KeyChanges
    last_key: str | None = None

    @property
    def is_copy(self) -> bool:
        """Whether `change` applies to the copy, and not to the replica."""
        return self.previous is None or self.previous.last_key is not None


class ReadPage(msgspec.Struct, frozen=True, tag=True):
    """Asks for the replica's entries whose keys sort after `after`."""

    after: str


class Page(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """The next `entries` after the key `after` at `position`, in order. Empty after the last."""

    position: Position
    after: str
    entries: dict[str, bytes]


ToWitness = ReadStatus | Promise | Append | ReadPage
FromWitness = WitnessHello | ReplicaStatus | Page


def decide_request(status: ReplicaStatus, request: Promise | Append) -> ReplicaStatus | None:
    """Return the status to store atomically with the effect of `request`, or None to refuse it."""
    if request.epoch < status.promised_epoch:
        return None
    status = replace(status, promised_epoch=request.epoch)
    if isinstance(request, Promise):
        return status
    if not is_contiguous(status, request):
        return None
    if request.last_key is None:
        return replace(status, state=request.state, copy=None)
    return replace(status, copy=Progress(request.state.position, request.last_key))


def is_contiguous(status: ReplicaStatus, request: Append) -> bool:
    """Return whether `request` continues what is stored, and undoes no write of its own epoch."""
    position = status.state.position if status.state else None
    if position and position.epoch == request.epoch and position > request.state.position:
        return False
    if request.previous is None:
        return True
    return request.previous == (status.copy if request.is_copy else position and Progress(position))


def add_epoch_end(ends: tuple[Position, ...], end: Position) -> tuple[Position, ...]:
    """Return the last position of each earlier timeline, and of `EPOCH_END_COUNT` recent epochs."""
    ends = (*ends, end)
    older = pairwise(ends[: 1 - EPOCH_END_COUNT])
    timeline_ends = [item for item, later in older if item.timeline != later.timeline]
    return (*timeline_ends, *ends[-EPOCH_END_COUNT:])


def has_other_history(replica: LogState | None, state: LogState) -> bool:
    """Return whether `replica` may have released jobs or steps that `state` lacks.

    It never learns of the release of its last transaction. A restore has proved that an omitted one
    was not released, but an override has not.
    """
    if replica is None or replica.is_provisional:
        return False
    if replica.log_id != state.log_id:
        return True
    is_overridden = replica.position.timeline != state.position.timeline
    last = replica.position if is_overridden else replica.released
    ends = state.epoch_ends
    if last.epoch == state.position.epoch or any(e.epoch == last.epoch and last <= e for e in ends):
        return False
    timeline_ends = (end for end in ends[:-EPOCH_END_COUNT] if end.timeline == last.timeline)
    return last > min((*timeline_ends, *ends[-EPOCH_END_COUNT:]))
