"""Encode rendered chats, and mark the tokens of the assistant's replies."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.data.text_pieces import TextPiece

MaskedTokens = tuple[NDArray[np.int32], NDArray[np.bool_]]


class ChatEncoder:
    """Encodes chats. It removes the post-processor of `tokenizer`, which would trim offsets."""

    def __init__(self, tokenizer: Any) -> None:
        tokenizer.post_processor = None
        self._tokenizer = tokenizer

    def encode_chats(self, chats: Sequence[TextPiece]) -> list[MaskedTokens]:
        """Return the ids of each chat, and whether each overlaps a target span."""
        texts = [chat.text for chat in chats]
        encodings = self._tokenizer.encode_batch(texts, add_special_tokens=False)
        return list(map(self._mark_replies, chats, encodings))

    def _mark_replies(self, chat: TextPiece, encoding: Any) -> MaskedTokens:
        ids = encoding.ids
        offsets = encoding.offsets
        mask = np.zeros(len(ids), bool)
        for start, stop in chat.target_spans:
            first_index = bisect_right(offsets, start, key=lambda pair: pair[1])
            stop_index = bisect_left(offsets, stop, key=lambda pair: pair[0])
            mask[first_index:stop_index] = True
        return np.array(ids, np.int32), mask
