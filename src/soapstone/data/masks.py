"""Loss masks: files with one byte for each token, which is 0 if the token is no target."""

import io
import math

import numpy as np

from soapstone.data.files import read_range
from soapstone.data.sidecars import Sidecar, find_sidecar
from soapstone.data.urls import remove_query
from soapstone.spec.errors import InputError
from soapstone.spec.job import InputFile, TokenFile

MASK_SUFFIX = ".loss"
"""datatrove and `tokenize` append this to the name of a token file."""

_OLMO_NAME_PARTS = {"input_ids": "label_mask", "token_ids": "labels_mask"}
_PROBE_BYTES = 4096


def find_mask(url: str) -> Sidecar:
    """Return the mask beside the token file `url`."""
    directory, _, name = remove_query(url).rpartition("/")
    names = [name + MASK_SUFFIX]
    names += [name.replace(*pair) for pair in _OLMO_NAME_PARTS.items() if pair[0] in name]
    return find_sidecar(url, [f"{directory}/{item}" for item in names])


def check_mask(mask: InputFile, tokens: TokenFile) -> None:
    """Raise InputError unless the last bytes of `mask` are a flag for each of `tokens`."""
    url = tokens.file.url
    head = read_range(mask.url, 0, min(mask.size_bytes, _PROBE_BYTES))
    header_bytes = mask.size_bytes - tokens.token_count
    if not _is_header(head[: max(header_bytes, 0)], header_bytes, tokens.token_count):
        raise InputError(
            f"the loss mask {mask.url} has {mask.size_bytes} bytes, expected one for each of the "
            f"{tokens.token_count} tokens of {url}; data.loss_masks = false ignores masks"
        )
    if head[header_bytes:].strip(b"\0\1"):
        raise InputError(f"the loss mask {mask.url} has other bytes than 0 and 1")


def _is_header(content: bytes, header_bytes: int, token_count: int) -> bool:
    """Return whether `content` is empty, or NumPy's header of an array of `token_count` bytes."""
    if header_bytes == 0:
        return True
    stream = io.BytesIO(content)
    try:
        np.lib.format.read_magic(stream)
        shape, is_fortran, _ = np.lib.format.read_array_header_1_0(stream)
    except ValueError:
        return False
    return (stream.tell(), math.prod(shape), is_fortran) == (header_bytes, token_count, False)
