"""Loss masks: files with one byte for each token, which is 0 if the token is no target."""

import io
import math
from collections.abc import Callable

import numpy as np

from soapstone.data.files import list_existing_files, read_range, remove_query
from soapstone.data.fingerprints import FrozenFile
from soapstone.spec.errors import InputError
from soapstone.spec.job import InputFile, TokenFile

MASK_SUFFIX = ".loss"
"""datatrove and `tokenize` append this to the name of a token file."""

_OLMO_NAME_PARTS = {"input_ids": "label_mask", "token_ids": "labels_mask"}
_PROBE_BYTES = 4096


def freeze_mask(tokens: TokenFile, freeze_file: Callable[[str], FrozenFile]) -> InputFile | None:
    """Return the mask beside `tokens`, if there is one. Its last bytes are those of the tokens."""
    url = tokens.file.url
    directory, _, name = url.rpartition("/")
    candidates = [url + MASK_SUFFIX] + [
        f"{directory}/{name.replace(part, mask_part)}"
        for part, mask_part in _OLMO_NAME_PARTS.items()
        if part in name
    ]
    if remove_query(url) != url or not (found_urls := list_existing_files(candidates, url)):
        return None
    mask = freeze_file(found_urls[0]).frozen
    head = read_range(mask.url, 0, min(mask.size_bytes, _PROBE_BYTES))
    header_bytes = mask.size_bytes - tokens.token_count
    if not _is_header(head[: max(header_bytes, 0)], header_bytes, tokens.token_count):
        raise InputError(
            f"the loss mask {mask.url} has {mask.size_bytes} bytes, expected one for each of the "
            f"{tokens.token_count} tokens of {url}; data.loss_masks = false ignores masks"
        )
    if head[header_bytes:].strip(b"\0\1"):
        raise InputError(f"the loss mask {mask.url} has other bytes than 0 and 1")
    return mask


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
