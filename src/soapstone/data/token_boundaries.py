"""Decide whether cutting a text at an index leaves its token ids unchanged, in any context."""

import json
import re
import unicodedata
from collections.abc import Callable, Iterator
from functools import cached_property
from itertools import pairwise
from typing import Any, NamedTuple

import msgspec

from soapstone.data.regex_barriers import RegexBarriers
from soapstone.data.text_pieces import CONTEXT_CHARACTERS

_STAGE_KEYS = {"normalizer": "normalizers", "pre_tokenizer": "pretokenizers"}
"""The parts of a pipeline that precede its model, and the key of a sequence's members in each."""


class _Stage(NamedTuple):
    """A normalizer or a pre-tokenizer: its output's characters, and its pattern if it has one."""

    transform: Callable[[str], str]
    barriers: RegexBarriers | None


class TokenBoundaries:
    """The cuts that `tokenizer`, serialized as `pipeline`, allows. `encode` returns an Encoding.

    A token boundary in a short window is not sufficient: in a run of equal characters or of digits,
    the boundaries depend on where the run starts.
    """

    def __init__(self, tokenizer: Any, pipeline: str, encode: Callable[[str], Any]) -> None:
        self._tokenizer = tokenizer
        self._encode = encode
        parts = msgspec.json.decode(pipeline, type=dict[str, msgspec.Raw])
        self._stages = [
            stage
            for key in _STAGE_KEYS
            for stage in _iterate_stages(key, msgspec.json.decode(parts[key]))
        ]

    def is_boundary(self, left: str, right: str) -> bool:
        """Return whether the text may be cut between `left` and `right`."""
        if not _ends_run(left[-1], right[0]) or self._has_long_added_token:
            return False
        if not self._has_barriers(left, right):
            return False
        # A pre-tokenizer that counts characters gives other ids after a shorter context.
        right_ids = self._encode_right(left, right)
        return bool(right_ids) and right_ids == self._encode_right(left[1:], right)

    def _has_barriers(self, left: str, right: str) -> bool:
        """Return whether no pattern can relate the cut to text beyond `left` and `right`."""
        for stage in self._stages:
            if stage.barriers is not None:
                # The first character may be a prefix space, which the document does not have.
                starts = stage.barriers.list_barriers(left[1:])
                stops = stage.barriers.list_barriers(right)
                if not (starts and stops):
                    return False
                left = left[1 + starts[0] :]
                right = right[: stops[-1]]
            joined = stage.transform(left + right)
            cut = len(stage.transform(left))
            left = joined[:cut]
            right = joined[cut:]
        return True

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
        """Return whether the model may merge the end of `left_token` with `right_token`.

        BPE merges two characters only if they are adjacent in some token of its vocabulary.
        """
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


def _iterate_stages(key: str, settings: dict[str, Any] | None) -> Iterator[_Stage]:
    """Yield the stages of the pipeline's part `key`, in their order."""
    from tokenizers import Tokenizer

    if settings is None:
        return
    if settings["type"] == "Sequence":
        for member in settings[_STAGE_KEYS[key]]:
            yield from _iterate_stages(key, member)
        return
    model = {"type": "BPE", "vocab": {}, "merges": []}
    stage = getattr(Tokenizer.from_str(json.dumps({"model": model, key: settings})), key)

    def transform_text(text: str) -> str:
        if key == "normalizer":
            return str(stage.normalize_str(text))
        return "".join(word for word, _ in stage.pre_tokenize_str(text))

    patterns = [
        text if kind == "Regex" else re.escape(text)
        for kind, text in settings.get("pattern", {}).items()
    ]
    yield _Stage(transform_text, RegexBarriers(patterns[0]) if patterns else None)


def _ends_run(left: str, right: str) -> bool:
    """Return whether a run of letters or of digits ends. A combining mark continues a run."""
    left_class, right_class = (unicodedata.category(character)[0] for character in (left, right))
    return left_class in "LN" and right_class not in (left_class, "M")
