"""Decide whether a text can be tokenized in two parts, whatever text is far from the cut."""

import unicodedata
from collections.abc import Callable
from functools import cached_property
from itertools import pairwise
from typing import Any

from soapstone.data.text_pieces import CONTEXT_CHARACTERS


class TokenBoundaries:
    """The cuts that `tokenizer` allows. `encode` returns its Encoding of a text.

    That a token ends at a cut in a short window proves nothing: in a run of equal characters or
    of digits, where tokens end depends on where the run starts.
    """

    def __init__(self, tokenizer: Any, encode: Callable[[str], Any]) -> None:
        self._tokenizer = tokenizer
        self._encode = encode

    def is_boundary(self, left: str, right: str) -> bool:
        """Return whether a text that ends with `left` and one that starts with `right` separate."""
        if not _ends_run(left[-1], right[0]) or self._has_long_added_token:
            return False
        # A pre-tokenizer that counts characters gives other ids after a shorter context.
        right_ids = self._encode_right(left, right)
        return bool(right_ids) and right_ids == self._encode_right(left[1:], right)

    def _encode_right(self, left: str, right: str) -> list[int]:
        """Return the ids of `right` after `left`, or none if a token could span both."""
        left_ids = self._encode(left).ids
        joined = self._encode(left + right)
        count = len(left_ids)
        if not 0 < count < len(joined.ids) or joined.ids[:count] != left_ids:
            return []
        is_word_boundary = joined.word_ids[count - 1] != joined.word_ids[count]
        if is_word_boundary or not self._may_merge(*joined.tokens[count - 1 : count + 1]):
            return list(joined.ids[count:])
        return []

    def _may_merge(self, left_token: str, right_token: str) -> bool:
        """Within a word, BPE never joins two characters that no token has next to each other."""
        from tokenizers.models import BPE

        model = self._tokenizer.model
        if not isinstance(model, BPE) or model.continuing_subword_prefix:
            return True
        return (left_token[-1:], right_token[:1]) in self._character_pairs

    @cached_property
    def _character_pairs(self) -> set[tuple[str, str]]:
        return {pair for token in self._tokenizer.get_vocab(False) for pair in pairwise(token)}

    @cached_property
    def _has_long_added_token(self) -> bool:
        tokens = self._tokenizer.get_added_tokens_decoder().values()
        return any(len(token.content) >= CONTEXT_CHARACTERS for token in tokens)


def _ends_run(left: str, right: str) -> bool:
    """Return whether a run of letters or of digits ends. A combining mark continues a run."""
    left_class, right_class = (unicodedata.category(character)[0] for character in (left, right))
    return left_class in "LN" and right_class not in (left_class, "M")
