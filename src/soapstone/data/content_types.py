"""Recognize files that are not token files, even if all their ids would be valid."""

import codecs
import pickle
import re
import struct
import zlib

from soapstone.data.files import read_range
from soapstone.data.urls import remove_query

LFS_POINTER = "a Git LFS pointer; fetch its content with `git lfs pull`"

_SAMPLE_BYTES = 4096
_MIN_UTF8_BYTES = 16
_MIN_LEGACY_TEXT_BYTES = 256
_CONTROL_BYTE = re.compile(rb"[\x00-\x08\x0e-\x19\x1c-\x1f]")

# Each signature has at least 32 fixed bits, so that the first tokens of a file do not match it.
_SIGNATURES = {
    rb"version https://(git-lfs|hawser)\.github\.com/spec/": LFS_POINTER,
    rb"/annex/objects/": "a git-annex pointer; fetch its content with `git annex get`",
    rb"\xff\xfe([\t-\xff]\0){8}": "UTF-16 text; convert it with `soapstone tokenize`",
    rb"LITPKDS": "a lit-gpt chunk; remove its header with `tail -c +25`",
    rb"MMIDIDX\0|TNTIDX\0": "a Megatron index; name its .bin file",
    rb"\x28\xb5\x2f\xfd|\xfd7zXZ\0|BZh[1-9]1AY&SY|\x04\x22\x4d\x18[\x40-\x7f][\x40\x50\x60\x70]": (
        "compressed; decompress it"
    ),
    rb"PK\x03\x04.\0..[\0\x08]\0": "a zip archive, such as .npz or .pt; save its tokens as .npy",
    rb".{257}ustar": "a tar archive; extract it",
    rb"PAR1\x15": "a Parquet file; save its tokens as .npy",
    rb"ARROW1\0\0|\xff{4}..\0\0\x10\0\0\0": "an Arrow file; save its tokens as .npy",
    rb"\x89HDF\r\n": "an HDF5 file; save its tokens as .npy",
    rb"\x80[\x04\x05]\x95[^\0]..\0{5}[]}(\x8c]": "a Python pickle",
    rb"\x80[\x02\x03]([]}]q\0|c[\w.]+\n\w+\nq\0|\x8a\x0al\xfc\x9cF)": "a Python pickle",
    rb'...\0{5}\{"[ -~]{4}': "a safetensors file",
    rb"GGUF.\0\0\0|SQLite format 3\0|\x89PNG\r\n|%PDF-\d|\x7fELF[\x01\x02]": (
        "a file of another program"
    ),
}


def describe_non_token_file(url: str, size_bytes: int, allows_text: bool) -> str | None:
    """Return what the file is, and the remedy, or None if it may be a headerless token file.

    With `allows_text`, tokens are single bytes, so text is a valid token file.
    """
    head = read_range(url, 0, min(size_bytes, _SAMPLE_BYTES))
    for signature, description in _SIGNATURES.items():
        if re.match(signature, head, re.DOTALL):
            return description
    if _is_named_pickle(url, size_bytes):
        return "a Python pickle"
    if _is_gzip(head):
        return "compressed; decompress it"
    if _has_offset_table(url, size_bytes, head):
        return "a LitData or MDS shard; save its tokens as .npy"
    if not allows_text and _is_text(head) and _is_text(_read_middle(url, size_bytes)):
        return "text; convert it with `soapstone tokenize`"
    return None


def has_only_flags(url: str, size_bytes: int) -> bool:
    """Return whether the middle of the file has only the bytes 0 and 1, as a mask has."""
    middle = _read_middle(url, size_bytes)
    if middle.startswith(b"\x93NUMPY"):
        middle = middle.partition(b"\n")[2]
    return not middle.strip(b"\0\1")


def _read_middle(url: str, size_bytes: int) -> bytes:
    start = size_bytes // 2 if size_bytes > 2 * _SAMPLE_BYTES else 0
    return read_range(url, start, min(start + _SAMPLE_BYTES, size_bytes))


def _is_named_pickle(url: str, size_bytes: int) -> bool:
    """Return whether the file has a pickle's suffix, and ends with the STOP opcode."""
    has_suffix = remove_query(url).endswith((".pkl", ".pickle"))
    return has_suffix and read_range(url, max(size_bytes - 1, 0), size_bytes) == pickle.STOP


def _is_gzip(head: bytes) -> bool:
    if not head.startswith(b"\x1f\x8b\x08"):
        return False
    try:
        return bool(zlib.decompressobj(16 + zlib.MAX_WBITS).decompress(head))
    except zlib.error:
        return False


def _has_offset_table(url: str, size_bytes: int, head: bytes) -> bool:
    """Return whether the file starts with an item count and the offsets of all its items."""
    item_count, first_offset = struct.unpack_from("<II", head.ljust(8, b"\0"))
    if first_offset != 4 * (item_count + 2) or first_offset >= size_bytes:
        return False
    return int.from_bytes(read_range(url, first_offset - 4, first_offset), "little") == size_bytes


def _is_text(content: bytes) -> bool:
    """Return whether `content` is text, and not token ids.

    Token files contain control bytes: every id below 2,304 has one, as do a tenth of the others.
    """
    if len(content) < _MIN_UTF8_BYTES or _CONTROL_BYTE.search(content) or len(set(content)) <= 2:
        return False
    try:
        # The sample may start and end inside a character.
        codecs.getincrementaldecoder("utf-8")().decode(content.lstrip(bytes(range(0x80, 0xC0))))
    except UnicodeDecodeError:
        return len(content) >= _MIN_LEGACY_TEXT_BYTES and b" " in content
    return True
