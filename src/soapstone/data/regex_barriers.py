"""Find the indices of a text that no match attempt of a regular expression crosses.

The matches between two such barriers depend on no text but that and its adjacent characters.
Patterns have the syntax of Oniguruma, which the tokenizers library uses.
"""

import functools
import re
from collections import deque
from itertools import pairwise, product
from typing import NamedTuple

_ANCHOR = re.compile(r"[$^]|\\[bBAz]|\(\?[im-]+\)")
_GROUP = re.compile(r"\((?:\?(?:[:=!>]|<\w+>|[im-]+:)|(?![?*]))")
_QUANTIFIER = re.compile(r"[*+?]|\{(?:\d+,?\d*|,\d+)\}")
_CHARACTER = re.compile(
    r"\\(?:[pP]\{[^}]*\}|x\{\w+\}|x[0-7][0-9a-fA-F]|u\w{4}|[dDwWsShHtnrfvae\W_])|[^\\(\[]"
)
_CLASS_PART = re.compile(r"\[\^?\]?|\\?.", re.DOTALL)
_MAX_CACHED_PAIRS = 1 << 14


class _UnsupportedPatternError(Exception):
    """The pattern has a lookbehind, a backreference or other syntax that is not analyzed."""


class _Fragment(NamedTuple):
    """The one-character patterns with which a subpattern can start and end."""

    first: frozenset[str] = frozenset()
    last: frozenset[str] = frozenset()
    is_optional: bool = True


class RegexBarriers:
    """Finds barriers from a superset of the character pairs that `pattern` can match in a row."""

    def __init__(self, pattern: str) -> None:
        self._pairs: set[tuple[str, str]] = set()
        self._flags = "".join(flag for flag in "im" if re.search(rf"\(\?[im]*{flag}", pattern))
        self._is_supported = True
        self._find_atoms = functools.cache(self._match_atoms)
        self._may_join = functools.lru_cache(_MAX_CACHED_PAIRS)(self._match_pair)
        try:
            self._parse_alternatives(deque(_split_pattern(pattern)))
        except _UnsupportedPatternError:
            self._is_supported = False

    def list_barriers(self, text: str) -> list[int]:
        """Return the barriers between the characters of `text`."""
        if not self._is_supported:
            return []
        return [index for index, pair in enumerate(pairwise(text), 1) if not self._may_join(*pair)]

    def _match_pair(self, left: str, right: str) -> bool:
        if "i" in self._flags and len((left + right).casefold()) > 2:
            return True  # One character can match several atoms.
        return not self._pairs.isdisjoint(product(self._find_atoms(left), self._find_atoms(right)))

    def _match_atoms(self, character: str) -> list[str]:
        from tokenizers import Regex, normalizers

        def is_match(atom: str) -> bool:
            variants = "|".join(f"(?{flags}:{atom})" for flags in {"", *self._flags, self._flags})
            return not normalizers.Replace(Regex(variants), "").normalize_str(character)

        return list(filter(is_match, {atom for pair in self._pairs for atom in pair}))

    def _parse_alternatives(self, tokens: deque[str]) -> _Fragment:
        """Consume `tokens` up to the end of the current group."""
        branches = [_Fragment()]
        while tokens and (token := tokens.popleft()) != ")":
            if token == "|":
                branches.append(_Fragment())
                continue
            head = branches[-1]
            item = self._parse_item(token, tokens)
            self._pairs.update(product(head.last, item.first))
            branches[-1] = _Fragment(
                head.first | item.first if head.is_optional else head.first,
                head.last | item.last if item.is_optional else item.last,
                head.is_optional and item.is_optional,
            )
        return _Fragment(
            frozenset(atom for branch in branches for atom in branch.first),
            frozenset(atom for branch in branches for atom in branch.last),
            any(branch.is_optional for branch in branches),
        )

    def _parse_item(self, token: str, tokens: deque[str]) -> _Fragment:
        """Parse one item with its quantifiers, and return its fragment.

        A lookahead counts as an optional group, and a counted repetition as an unbounded one.
        """
        if _ANCHOR.fullmatch(token):
            item = _Fragment()
        elif _GROUP.fullmatch(token):
            item = self._parse_alternatives(tokens)
            item = item._replace(is_optional=item.is_optional or token in ("(?=", "(?!"))
        else:
            item = _Fragment(frozenset([token]), frozenset([token]), is_optional=False)
        while tokens and _QUANTIFIER.fullmatch(tokens[0]):
            quantifier = tokens.popleft()
            if quantifier != "?":
                self._pairs.update(product(item.last, item.first))
            item = item._replace(is_optional=item.is_optional or quantifier != "+")
        return item


def _split_pattern(pattern: str) -> list[str]:
    """Return the anchors, parentheses, operators and one-character patterns of `pattern`."""
    if re.search(r"\(\?[im-]+\)", pattern[1:]):  # It makes one group of all later alternatives.
        raise _UnsupportedPatternError
    tokens = []
    start = 0
    while start < len(pattern):
        matches = (
            item.match(pattern, start) for item in (_ANCHOR, _GROUP, _QUANTIFIER, _CHARACTER)
        )
        match = next(filter(None, matches), None)
        stop = match.end() if match else _find_class_end(pattern, start)
        tokens.append(pattern[start:stop])
        start = stop
    return tokens


def _find_class_end(pattern: str, start: int) -> int:
    depth = 0
    for part in _CLASS_PART.finditer(pattern, start) if pattern[start] == "[" else ():
        depth += part[0].startswith("[") - (part[0] == "]")
        if depth == 0:
            return part.end()
    raise _UnsupportedPatternError
