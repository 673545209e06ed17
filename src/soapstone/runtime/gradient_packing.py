"""The payload of a gradient message: integers that are plain, packed, or packed expert by expert.

The accumulator's checksum is a plain sum, in which the many changes from one wrong factor could
cancel. So factors have a hash, from before their first use until after their last.
"""

import struct
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from soapstone.graph.operator import Accumulator
from soapstone.kernels import low_rank
from soapstone.kernels.constants import MIN_FACTORED_ELEMENTS, get_max_packed_bytes
from soapstone.kernels.integers import Packing, add_integers, add_packed_integers, pack_integers
from soapstone.spec.errors import CorruptionError


class _BandHeader(NamedTuple):
    """Precedes the packed factors of one expert's rows, if `rank` is not 0, and their residual."""

    rank: int
    factor_hash: int
    factor_bytes: int
    residual_bytes: int


_HEADER_FORMAT = struct.Struct("<HQII")


class Payload(NamedTuple):
    """The received bytes of one piece of an accumulator, and its `expert_rows` in `pack_piece`."""

    data: NDArray[np.uint8]
    is_packed: bool
    expert_rows: int

    def add_to(self, piece: Accumulator) -> None:
        """Add the integers to `piece`, which has the shape that they were sent from."""
        if not self.is_packed:
            add_integers(piece, self.data.view(piece.dtype).reshape(piece.shape))
            return
        try:
            if bands := _list_bands(piece, self.expert_rows):
                _add_bands(bands, self.data)
            else:
                add_packed_integers(piece, self.data)
        except (ValueError, struct.error) as error:
            raise CorruptionError(f"a packed gradient changed in memory: {error}") from None


def pack_piece(
    packed: NDArray[np.uint8], piece: Accumulator, expert_rows: int, clears: bool
) -> Packing:
    """Write `piece` to the start of `packed`, and zero it if `clears`.

    Each expert has `expert_rows` rows of the parameter. That is 0 unless they are int64 sums.
    """
    if not (bands := _list_bands(piece, expert_rows)):
        return pack_integers(packed, piece, clears)
    offset = total = 0
    for band in bands:
        start = offset + _HEADER_FORMAT.size
        body = packed[start : start + get_max_packed_bytes(*band.shape)]
        header, checksum = _pack_band(body, band, clears)
        _HEADER_FORMAT.pack_into(packed.data, offset, *header)
        offset = start + header.factor_bytes + header.residual_bytes
        total += checksum
    return Packing(offset, total)


def _list_bands(piece: Accumulator, expert_rows: int) -> list[Accumulator]:
    """Return the rows of each expert in `piece`, or nothing if factors cannot pay for them."""
    row_count = min(expert_rows, len(piece))
    if row_count * piece.shape[1] < MIN_FACTORED_ELEMENTS:
        return []
    return [piece[row : row + row_count] for row in range(0, len(piece), row_count)]


def _pack_band(
    packed: NDArray[np.uint8], band: NDArray[np.int64], clears: bool
) -> tuple[_BandHeader, int]:
    """Return the header of what was written to `packed`, and the checksum of `band`."""
    if (factors := low_rank.find_factors(band)) is not None:
        factor_hash = xxhash.xxh3_64_intdigest(factors.data)
        factor_bytes = pack_integers(packed, factors, clears=False).byte_count
        if residual := low_rank.pack_residual(packed[factor_bytes:], band, factors):
            if clears:
                band.fill(0)
            header = _BandHeader(len(factors), factor_hash, factor_bytes, residual.byte_count)
            return header, residual.checksum
    byte_count, checksum = pack_integers(packed, band, clears)
    return _BandHeader(0, 0, 0, byte_count), checksum


def _add_bands(bands: list[Accumulator], data: NDArray[np.uint8]) -> None:
    for band in bands:
        header = _BandHeader(*_HEADER_FORMAT.unpack_from(data.data))
        start = _HEADER_FORMAT.size + header.factor_bytes
        stop = start + header.residual_bytes
        if header.rank > low_rank.get_max_rank(*band.shape) or stop > len(data):
            raise ValueError(f"{header} does not suit shape {band.shape} and {len(data)} bytes")
        add_packed_integers(band, data[start:stop])
        if header.rank or header.factor_hash:
            factors = np.zeros((header.rank, sum(band.shape)), np.int32)
            add_packed_integers(factors, data[_HEADER_FORMAT.size : start])
            low_rank.add_prediction(band, factors)
            if xxhash.xxh3_64_intdigest(factors.data) != header.factor_hash:
                raise ValueError(f"{header.rank} factors do not match their hash")
        data = data[stop:]
    if len(data):
        raise ValueError(f"{len(data)} bytes follow the last of {len(bands)} experts")
