"""Finds the last entry in the write-ahead log of an etcd member that is not running."""

from contextlib import suppress
from pathlib import Path
from typing import Any

from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

_HEADER_BYTES = 8
_ENTRY_RECORD = 2


def read_log_position(member_directory: Path) -> tuple[int, int]:
    """Return the term and index of the last log entry, by which Raft compares candidates."""
    for path in sorted((member_directory / "member/wal").glob("*.wal"), reverse=True):
        for frame in reversed(_split_frames(memoryview(path.read_bytes()))):
            with suppress(DecodeError, KeyError, TypeError):  # The last write may be torn.
                record = _decode_fields(frame)  # 1: type, 2: CRC, 3: data
                if record[1] == _ENTRY_RECORD:
                    entry = _decode_fields(record[3])  # 1: type, 2: term, 3: index
                    return entry[2], entry[3]
    return 0, 0


def _split_frames(data: memoryview) -> list[memoryview]:
    """Return the frames of a write-ahead log file, up to the zeros that follow the last.

    A frame's header has its length in 7 bytes, and the length of its padding in 3 bits.
    """
    frames = []
    while len(data) > _HEADER_BYTES and (length := int.from_bytes(data[:7], "little")):
        end = _HEADER_BYTES + length
        frames.append(data[_HEADER_BYTES:end])
        data = data[end + (data[7] & 7) :]
    return frames


def _decode_fields(message: bytes | memoryview) -> dict[int, Any]:
    fields: Any = UnknownFieldSet(Empty.FromString(bytes(message)))
    return {field.field_number: field.data for field in fields}
