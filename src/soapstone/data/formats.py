"""Recognize the format of a token file, and find its dtype, header and token count."""

import io
import math
import struct
import tokenize
from collections.abc import Callable

import numpy as np

from soapstone.data.content_types import describe_non_token_file
from soapstone.data.file_status import read_status
from soapstone.data.files import read_range
from soapstone.data.fingerprints import FrozenFile
from soapstone.data.indexes import MegatronIndex, get_megatron_index_url, open_index
from soapstone.data.sidecars import find_sidecar
from soapstone.data.urls import remove_query
from soapstone.spec.errors import InputError
from soapstone.spec.job import InputFile, TokenFile

TOKEN_DTYPES = ("uint8", "int8", "uint16", "int16", "uint32", "int32", "uint64", "int64")

_LLMC_HEADER_BYTES = 1024
_LLMC_DTYPES = {20240520: "uint16", 20240801: "uint32"}
_MAX_HEADER_BYTES = 4096
_MIN_WIDE_TOKEN_COUNT = 8


def freeze_token_file(
    url: str,
    dtype: str | None,
    freeze_file: Callable[[str], FrozenFile],
    checks_content: bool,
    finds_index: bool = True,
) -> TokenFile:
    """Describe the token file at `url`. `dtype` applies if its format does not state one.

    With `checks_content`, a headerless file is refused if it is of another known type, and any
    file if most of it is zero.
    """
    reader = freeze_file(url)
    file = reader.frozen
    if not finds_index or (index_url := find_index_url(url)) is None:
        token_file = _describe_unindexed(file, dtype, checks_content)
    else:
        token_file = _describe_indexed(file, freeze_file(index_url).frozen, dtype)
    token_bytes = np.dtype(token_file.dtype).itemsize
    expected_bytes = token_file.header_bytes + token_file.token_count * token_bytes
    if file.size_bytes != expected_bytes:
        origin = "its header" if token_file.index is None else token_file.index.url
        problem = "is truncated" if file.size_bytes < expected_bytes else "is too long"
        raise InputError(
            f"{url} {problem}: it has {file.size_bytes} bytes, but {origin} describes "
            f"{token_file.token_count} {token_file.dtype} tokens, or {expected_bytes} bytes"
        )
    if checks_content and 2 * reader.zero_bytes > file.size_bytes:
        raise InputError(
            f"{url}: {reader.zero_bytes} of its {file.size_bytes} bytes are long runs of zeros, as "
            "in a preallocated file whose writer stopped early; write it again, or remove the zeros"
        )
    return token_file


def find_index_url(url: str) -> str | None:
    """Return the URL of the document index of the token file `url`, if one can be read.

    Without one, the job file must state the dtype and the end of a document, if it needs them.
    """
    location = remove_query(url)
    candidates = [get_megatron_index_url(location)]
    candidates += [f"{location}.index"] if location.endswith(".ds") else []
    return next(filter(None, (find_sidecar(url, [item]).url for item in candidates)), None)


def _describe_indexed(file: InputFile, index_file: InputFile, dtype: str | None) -> TokenFile:
    # Like a header, these few bytes are read without their blocks.
    unverified = InputFile(index_file.url, index_file.size_bytes, index_file.fingerprint)
    index = open_index(FrozenFile(unverified, read_status(index_file.url)))
    if isinstance(index, MegatronIndex):
        dtype = index.dtype
    dtype = dtype or ("uint32" if file.size_bytes > 2 * index.token_count else "uint16")
    return TokenFile(file, dtype, 0, index.token_count, index_file)


def _describe_unindexed(file: InputFile, dtype: str | None, checks_content: bool) -> TokenFile:
    header = read_range(file.url, 0, min(file.size_bytes, _MAX_HEADER_BYTES))
    if header.startswith(np.lib.format.MAGIC_PREFIX):
        return _describe_numpy(file, header)
    magic, _, token_count = struct.unpack_from("<III", header.ljust(12, b"\0"))
    if magic in _LLMC_DTYPES and not header[12:_LLMC_HEADER_BYTES].strip(b"\0"):
        return TokenFile(file, _LLMC_DTYPES[magic], _LLMC_HEADER_BYTES, token_count)
    allows_text = dtype in ("uint8", "int8")
    if checks_content and (kind := describe_non_token_file(file.url, file.size_bytes, allows_text)):
        raise InputError(f"{file.url} is not a token file: it is {kind}")
    if dtype is None:
        raise InputError(f'{file.url} has no header or index: set data.dtype, such as "uint16"')
    token_count, extra_bytes = divmod(file.size_bytes, np.dtype(dtype).itemsize)
    if extra_bytes:
        raise InputError(
            f"{file.url} is truncated: its {file.size_bytes} bytes are not a whole number of "
            f"tokens of data.dtype = {dtype!r}"
        )
    if checks_content and (wide_bits := _find_wider_dtype_bits(header, np.dtype(dtype).itemsize)):
        raise InputError(
            f"{file.url}: with data.dtype = {dtype!r}, every second token is 0, or more; the file "
            f"holds a wider dtype, of at least {wide_bits} bits"
        )
    return TokenFile(file, dtype, 0, token_count)


def _find_wider_dtype_bits(content: bytes, token_bytes: int) -> int | None:
    """Return the width of integers, wider than a token, whose upper halves in `content` are 0."""
    for wide_bytes in (size for size in (2, 4, 8) if size > token_bytes):
        values = np.frombuffer(content, f"<u{wide_bytes}", len(content) // wide_bytes)
        has_ids = np.count_nonzero(values) >= max(len(values) // 4, _MIN_WIDE_TOKEN_COUNT)
        if has_ids and not (values >> 4 * wide_bytes).any():
            return 8 * wide_bytes
    return None


def _describe_numpy(file: InputFile, header: bytes) -> TokenFile:
    stream = io.BytesIO(header)
    try:
        if np.lib.format.read_magic(stream) == (1, 0):
            shape, is_fortran, dtype = np.lib.format.read_array_header_1_0(stream)
        else:
            shape, is_fortran, dtype = np.lib.format.read_array_header_2_0(stream)
    except (ValueError, TypeError, SyntaxError, tokenize.TokenError) as error:
        raise InputError(f"{file.url} has a truncated or invalid NumPy header: {error}") from error
    if dtype.name not in TOKEN_DTYPES or dtype.byteorder == ">" or is_fortran:
        raise InputError(
            f"{file.url} must hold little-endian integers in C order, but has "
            f"descr = {dtype.str!r} and fortran_order = {is_fortran}"
        )
    return TokenFile(file, dtype.name, stream.tell(), math.prod(shape))
