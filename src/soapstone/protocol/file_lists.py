"""Decodes jobs so that those of one corpus share its list of token files, and the work for it.

A list of 10,000 files takes 5 MB of memory, and 30 ms to decode.
"""

from contextlib import suppress
from functools import lru_cache
from typing import Literal, TypeVar

import msgspec
from msgspec.structs import replace

from soapstone.protocol.api import Specification, Submission
from soapstone.protocol.unknown_keys import check_known_keys
from soapstone.spec.job import TokenFile

T = TypeVar("T")
Format = Literal["json", "msgpack"]

_CODECS = {"json": msgspec.json, "msgpack": msgspec.msgpack}
MIN_SHARED_BYTES = 4096


class _Dataset(msgspec.Struct):
    files: msgspec.Raw


class _Job(msgspec.Struct):
    data: _Dataset


class _Specification(msgspec.Struct):
    job: _Job


class _Submission(msgspec.Struct):
    specification: _Specification


def find_file_list(specification: bytes) -> bytes:
    """Return the part of a MessagePack `specification` that is the list of its training files."""
    return bytes(msgspec.msgpack.decode(specification, type=_Specification).job.data.files)


def decode_specification(data: bytes, format_name: Format) -> Specification:
    """Return what the codec's own `decode` would, but refuse unknown keys in JSON."""
    codec = _CODECS[format_name]
    with suppress(msgspec.ValidationError):  # The error below has the value's whole path.
        file_list = bytes(codec.decode(data, type=_Specification).job.data.files)
        if rest := _remove_file_list(data, file_list, format_name):
            specification = _decode_value(rest, Specification, format_name)
            return add_files(specification, decode_files(file_list, format_name))
    return _decode_value(data, Specification, format_name)


def decode_submission(data: bytes) -> Submission:
    """Like `decode_specification`, for a submission in JSON."""
    with suppress(msgspec.ValidationError):
        file_list = bytes(msgspec.json.decode(data, type=_Submission).specification.job.data.files)
        if rest := _remove_file_list(data, file_list, "json"):
            submission = _decode_value(rest, Submission, "json")
            specification = add_files(submission.specification, decode_files(file_list, "json"))
            return replace(submission, specification=specification)
    return _decode_value(data, Submission, "json")


def _decode_value(data: bytes, value_type: type[T], format_name: Format) -> T:
    """Return the decoded `data`. Refuse unknown keys in JSON, which comes from a request."""
    value: T = _CODECS[format_name].decode(data, type=value_type)
    if format_name == "json":
        check_known_keys(data, value_type)
    return value


def _remove_file_list(data: bytes, file_list: bytes, format_name: Format) -> bytes | None:
    """Return `data` with an empty list, or None if `file_list` is short or occurs twice."""
    if len(file_list) < MIN_SHARED_BYTES:
        return None
    start = data.find(file_list[:MIN_SHARED_BYTES])
    tail = data[start + len(file_list) :]
    if not data.startswith(file_list, start) or file_list[:MIN_SHARED_BYTES] in tail:
        return None
    return data[:start] + _CODECS[format_name].encode(()) + tail


def add_files(specification: Specification, files: tuple[TokenFile, ...]) -> Specification:
    """Return `specification` with `files` as its training files."""
    job = specification.job
    return replace(specification, job=replace(job, data=replace(job.data, files=files)))


@lru_cache(maxsize=16)
def decode_files(file_list: bytes, format_name: Format) -> tuple[TokenFile, ...]:
    """Return the files of an encoded `file_list`. Equal lists share one result."""
    return _intern_files(_decode_value(file_list, tuple[TokenFile, ...], format_name))


@lru_cache(maxsize=64)
def _intern_files(files: tuple[TokenFile, ...]) -> tuple[TokenFile, ...]:
    return files
