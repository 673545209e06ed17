"""Build the messages and files of a witness's metadata replica."""

import random
from contextlib import closing

from soapstone.protocol.witness import Append, KeyChanges, LogState, Position
from soapstone.storage.replica_files import ReplicaFiles

RESERVE_BYTES = 4 << 20
ENTRIES = {f"jobs/{index:03}": random.Random(index).randbytes(index * 5) for index in range(150)}


def build_state(sequence, epoch=1):
    return LogState(log_id="log", position=Position(0, epoch, sequence), epoch_ends=(Position(),))


def build_copy(entries, sequence=1, epoch=1, **fields):
    state = build_state(sequence, epoch)
    return Append(
        epoch=epoch, state=state, change=KeyChanges(entries), **{"previous": None} | fields
    )


def open_files(directory):
    return closing(ReplicaFiles(directory, RESERVE_BYTES))
