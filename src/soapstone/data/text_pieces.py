"""Cut a long document into pieces whose ids, concatenated, are those of the whole document."""

import re
from collections.abc import Callable
from itertools import islice

import msgspec

PIECE_CHARACTERS = 1 << 15
"""A longer document is tokenized in pieces of about this size, in parallel."""

CONTEXT_CHARACTERS = 128
"""The text on each side of a cut that a `BoundaryCheck` sees."""

_MAX_BOUNDARY_ATTEMPTS = 16
# Most pre-tokenizers start a new word at a single space between two letters.
_WORD_BOUNDARY = re.compile(r"(?<=[^\W\d_]) (?=[^\W\d_])")
# Text without such words has punctuation, or digits between letters.
_RUN_BOUNDARY = re.compile(r"(?<=[^\W_])[\W_]|(?<=[^\W\d_])\d")
_ANY_BOUNDARY = re.compile(r".", re.DOTALL)

BoundaryCheck = Callable[[str, str], bool]
"""Returns whether a document that has these two texts in a row may be cut between them."""


class TextPiece(msgspec.Struct, frozen=True):
    """Consecutive characters of one document, and the `context` that precedes them.

    The ids of `text` are those of `context + text` after those of `context`.
    """

    context: str
    text: str
    ends_document: bool
    # In a chat, the (start, stop) characters of each reply of the assistant.
    target_spans: tuple[tuple[int, int], ...] = ()
    # What the document lacks of its record, as the end of a sentence about that record.
    warning: str | None = None

    @property
    def starts_document(self) -> bool:
        """Whether this is the document's first piece."""
        return not self.context


def split_piece(
    piece: TextPiece, is_token_boundary: BoundaryCheck, searched_count: int = 0
) -> list[TextPiece]:
    """Cut `piece` between tokens, into pieces of about `PIECE_CHARACTERS` where it has such cuts.

    An earlier call found no cut in its first `searched_count` characters.
    """
    if len(piece.text) <= PIECE_CHARACTERS:
        return [piece]
    text = piece.context + piece.text
    start = len(piece.context)
    # A token may extend into text that has not been read yet.
    limit = len(text) - (0 if piece.ends_document else CONTEXT_CHARACTERS)
    pieces = []
    first_cut = start + max(PIECE_CHARACTERS, searched_count - CONTEXT_CHARACTERS)
    while cut := _find_cut(text, first_cut, limit, is_token_boundary):
        pieces.append(TextPiece(_get_context(text, start), text[start:cut], ends_document=False))
        start = cut
        first_cut = cut + PIECE_CHARACTERS
    return [*pieces, TextPiece(_get_context(text, start), text[start:], piece.ends_document)]


def _get_context(text: str, index: int) -> str:
    return text[max(0, index - CONTEXT_CHARACTERS) : index]


def _find_cut(text: str, start: int, limit: int, is_token_boundary: BoundaryCheck) -> int | None:
    """Return an index from `start` to `limit`, preferably before a word."""
    window_size = 8 * PIECE_CHARACTERS
    for window_start in range(start, limit, window_size):
        window_stop = min(window_start + window_size, limit)
        for pattern in (_WORD_BOUNDARY, _RUN_BOUNDARY, _ANY_BOUNDARY):
            matches = pattern.finditer(text, window_start, window_stop)
            for cut in (match.start() for match in islice(matches, _MAX_BOUNDARY_ATTEMPTS)):
                if is_token_boundary(_get_context(text, cut), text[cut : cut + CONTEXT_CHARACTERS]):
                    return cut
    return None
