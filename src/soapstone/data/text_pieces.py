"""Cut a long document into pieces whose ids, concatenated, are those of the whole document."""

import re
from collections.abc import Callable
from itertools import chain, islice

import msgspec

PIECE_CHARACTERS = 1 << 15
"""A longer document is tokenized in pieces of about this size, in parallel."""

_CONTEXT_CHARACTERS = 128
"""No token is assumed to depend on text further away than this."""

_MAX_BOUNDARY_ATTEMPTS = 16
# Most pre-tokenizers start a new word at a single space between two letters.
_WORD_BOUNDARY = re.compile(r"(?<=[^\W\d_]) (?=[^\W\d_])")
# Text without spaces has full-width commas, full stops and other marks.
_CLAUSE_BOUNDARY = re.compile(r"(?<=[^\W\d_])[\uff0c\u3002\u3001\uff01\uff1f\n]")

BoundaryCheck = Callable[[str, str], bool]
"""Returns whether the first text keeps its ids when the second one is appended."""


class Piece(msgspec.Struct, frozen=True):
    """Consecutive characters of one document, and the `context` that precedes them.

    The ids of `text` are those of `context + text` after those of `context`.
    """

    context: str
    text: str
    ends_document: bool

    @property
    def starts_document(self) -> bool:
        """Whether this is the document's first piece."""
        return not self.context


def split_piece(piece: Piece, is_token_boundary: BoundaryCheck) -> list[Piece]:
    """Cut `piece` between tokens, into pieces of about `PIECE_CHARACTERS`."""
    if len(piece.text) <= PIECE_CHARACTERS:
        return [piece]
    text = piece.context + piece.text
    start = len(piece.context)
    # A token may extend into text that has not been read yet.
    limit = len(text) - (0 if piece.ends_document else _CONTEXT_CHARACTERS)
    pieces = []
    while cut := _find_cut(text, start, limit, is_token_boundary):
        pieces.append(Piece(_get_context(text, start), text[start:cut], ends_document=False))
        start = cut
    return [*pieces, Piece(_get_context(text, start), text[start:], piece.ends_document)]


def _get_context(text: str, index: int) -> str:
    return text[max(0, index - _CONTEXT_CHARACTERS) : index]


def _find_cut(text: str, start: int, limit: int, is_token_boundary: BoundaryCheck) -> int | None:
    """Return an index below `limit`: before a word, else at a clause's end, else at any token."""
    min_cut = start + PIECE_CHARACTERS
    max_cut = start + 8 * PIECE_CHARACTERS
    patterns = (_WORD_BOUNDARY, _CLAUSE_BOUNDARY) if limit > max_cut else (_WORD_BOUNDARY,)
    searches = (pattern.finditer(text, min_cut, min(max_cut, limit)) for pattern in patterns)
    preferred_cuts = (
        match.start() for matches in searches for match in islice(matches, _MAX_BOUNDARY_ATTEMPTS)
    )
    for cut in chain(preferred_cuts, range(max_cut, limit)):
        if is_token_boundary(_get_context(text, cut), text[cut : cut + _CONTEXT_CHARACTERS]):
            return cut
    return None
