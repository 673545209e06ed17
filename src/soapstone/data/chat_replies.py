"""Find the characters of each reply in a rendered chat, and check them.

A reply's targets contain its text and its terminator, and no text of another message. A chat for
which that cannot be shown is refused. See journal/chat-masks.md.
"""

import re
from bisect import bisect_left
from collections.abc import Sequence
from contextlib import suppress
from itertools import product, starmap
from os.path import commonprefix
from typing import Any, NamedTuple, NoReturn

from soapstone.data.chat_layout import ChatLayout, MessageString, Span
from soapstone.data.chat_template import ChatTemplate, Message
from soapstone.data.records import InvalidRecordError

ASSISTANT_ROLE = "assistant"

# A generation prompt may open or close the reasoning, which a past reply does differently.
_REASONING_START = re.compile(r"</?think>|<$")
_PROBE_TEXTS = ("\ue000", "\ue001", "\ue002", "\ue003")


class TurnSyntax(NamedTuple):
    """The `header` before a template's replies, and the `terminators` that end them."""

    header: str
    terminators: tuple[str, ...]
    added_tokens: tuple[str, ...]


def find_turn_syntax(
    template: ChatTemplate, variables: dict[str, Any], added_tokens: Sequence[str]
) -> TurnSyntax:
    """Return what `template` prints around the replies of a plain chat of two turns, or of one."""
    tokens = tuple(sorted(filter(str.strip, added_tokens), key=len, reverse=True))
    system, messages = _select_probe_chat(template, variables)

    def render_suffix(count: int, index: int, adds_prompt: bool = False) -> str:
        """Return the text after the message `index` in the chat of the first `count`."""
        try:
            text = template.render_chat(system + messages[:count], variables, adds_prompt)
        except InvalidRecordError:
            return ""
        return text.partition(_PROBE_TEXTS[index])[2]

    prompt = render_suffix(1, 0, adds_prompt=True)
    shared = commonprefix([prompt, render_suffix(4, 0)])  # noqa: RUF071
    user_suffix = render_suffix(1, 0)
    if not prompt.startswith(user_suffix):  # The template ends a whole chat with a further token.
        user_suffix = _cut_after_token(shared, tokens)
    inner_suffix = render_suffix(4, 1).lstrip()
    inner_terminator = next(filter(inner_suffix.startswith, tokens), "")
    # If the template does not end the last reply, that reply must end with EOS itself.
    last_terminator = _cut_after_token(render_suffix(2, 1), tokens).strip()
    terminators = (inner_terminator, last_terminator or variables.get("eos_token", ""))
    # A token that only closes the reply's text, such as </answer>, can precede the end of its turn.
    ending = commonprefix([inner_suffix, render_suffix(2, 1).lstrip()])  # noqa: RUF071
    user_ending = _cut_after_token(user_suffix, tokens)
    turn_ends = [*filter(user_ending.endswith, tokens), variables.get("eos_token")]
    if printed := [token for token in turn_ends if token and token in ending]:
        terminators = (min(printed, key=ending.find),) * 2
    header = _REASONING_START.split(shared[len(user_suffix) :])[0]
    return TurnSyntax(header, tuple(dict.fromkeys(filter(None, terminators))), tokens)


def _select_probe_chat(
    template: ChatTemplate, variables: dict[str, Any]
) -> tuple[list[Message], list[Message]]:
    """Return the system messages and the two turns of the plainest chat that `template` prints."""

    def build_chat(has_parts: bool, has_system: bool) -> tuple[list[Message], list[Message]]:
        roles = ("system", *("user", ASSISTANT_ROLE) * 2)
        messages = [
            {"role": role, "content": [{"type": "text", "text": text}] if has_parts else text}
            for role, text in zip(roles, ("system", *_PROBE_TEXTS), strict=True)
        ]
        return messages[:has_system], messages[1:]

    for system, messages in starmap(build_chat, product((False, True), repeat=2)):
        with suppress(InvalidRecordError):
            if _PROBE_TEXTS[1] in template.render_chat(system + messages[:2], variables):
                return system, messages
    return build_chat(has_parts=False, has_system=False)


def _cut_after_token(text: str, tokens: Sequence[str]) -> str:
    """Return `text` to the end of the first of `tokens` in it, or all of it."""
    found = [(text.find(token), -len(token)) for token in tokens if token in text]
    start, negative_length = min(found, default=(len(text), 0))
    return text[: start - negative_length]


class ReplyFinder:
    """Finds the targets of the replies among `messages`, whose rendering is `layout`."""

    def __init__(self, layout: ChatLayout, messages: list[Message], syntax: TurnSyntax) -> None:
        self._layout = layout
        self._text = layout.text
        self._syntax = syntax
        self._reply_indices = [n for n, m in enumerate(messages) if m["role"] == ASSISTANT_ROLE]
        self._strings: list[list[MessageString]] = [[] for _ in messages]
        printed = []
        for string in layout.strings:
            index = string.message_index
            self._strings[index].append(string)
            # The header of a tool's result may repeat the name in the call.
            count = 1 if messages[index]["role"] == ASSISTANT_ROLE else None
            printed += [(*span, index) for span in (string.spans or [])[:count]]
        # The start, stop and message index of each printed string, in the order of the text.
        self._printed = sorted(printed)
        self._blocks = self._assign_blocks()

    def find_targets(self, index: int) -> list[Span]:
        """Return the spans of the reply `index`, or raise InvalidRecordError."""
        own_spans = [string.spans[0] for string in self._strings[index] if string.spans]
        if self._layout.blocks:
            if not (spans := self._blocks.get(index, [])):
                _refuse_reply(index, "is in no {% generation %} block")
            start = spans[0][0]
        else:
            start = self._find_start(index, min(own_spans)[0] if own_spans else None)
        stop = self._find_stop(index, start, max([start, *(stop for _, stop in own_spans)]))
        if not self._layout.blocks:
            spans = [(start, stop)]
        elif not _contains(spans, (stop - 1, stop)):
            _refuse_reply(index, "has its end-of-turn token outside the {% generation %} block")
        self._check_targets(index, spans)
        return spans

    def _assign_blocks(self) -> dict[int, list[Span]]:
        """Return the generation blocks of each reply."""
        blocks = self._layout.blocks
        if len(blocks) == len(self._reply_indices):
            return {n: [block] for n, block in zip(self._reply_indices, blocks, strict=True)}
        assigned: dict[int, list[Span]] = {}
        for block in blocks:
            count = bisect_left(self._printed, (block[1],))
            last_index = self._printed[count - 1][2] if count else 0
            position = bisect_left(self._reply_indices, last_index)
            for index in self._reply_indices[position : position + 1]:
                assigned.setdefault(index, []).append(block)
        return assigned

    def _find_start(self, index: int, text_start: int | None) -> int:
        """Return the end of the generation prompt. `text_start` is None for an empty reply."""
        header = self._syntax.header
        if header.strip() and text_start and self._text.endswith(header, 0, text_start):
            return text_start
        if (start := self._find_prefix_stop(index, adds_prompt=True)) is not None:
            return start if text_start is None else min(start, text_start)
        # The template prints a past reply after another prompt than a new one.
        earliest = max((stop for _, stop, n in self._printed if n < index), default=0)
        limit = self._find_next_string(earliest) if text_start is None else text_start
        find_header = self._text.find if text_start is None else self._text.rfind
        if header.strip() and (header_start := find_header(header, earliest, limit)) >= 0:
            return header_start + len(header)
        start = self._find_prefix_stop(index, adds_prompt=False)
        if start is None and not header.strip() and not self._has_call(index):
            start = text_start
        if start is None or start > limit:
            _refuse_reply(index, "does not follow the generation prompt")
        return start

    def _find_prefix_stop(self, message_count: int, adds_prompt: bool) -> int | None:
        """Return where the chat of the first `message_count` messages ends, if the text has it."""
        if aligned := message_count and self._layout.align_prefix(message_count, adds_prompt):
            start, ending = aligned
            if self._text.startswith(ending, start):
                return start + len(ending)
        return None

    def _find_stop(self, index: int, text_start: int, text_stop: int) -> int:
        """Return the end of the terminator that follows the reply's text."""
        suffix = self._text[text_stop : self._find_next_string(text_stop)]
        stops = []
        pattern = "|".join(map(re.escape, self._syntax.terminators))
        if pattern and (match := re.search(pattern, suffix)):
            if not suffix[: match.start()].strip():
                return text_stop + match.end()
            stops.append(text_stop + match.end())
        # A tool call may have a terminator of its own, with which a chat cut after it ends.
        if self._has_call(index) and (stop := self._find_prefix_stop(index + 1, adds_prompt=False)):
            ending = self._text[text_stop:stop].rstrip()
            if ending.endswith(self._syntax.added_tokens):
                stops.append(text_stop + len(ending))
        if not stops and not self._text.endswith(self._syntax.terminators, text_start, text_stop):
            _refuse_reply(index, "has no end-of-turn token, so a model would not learn to stop")
        return min(stops, default=text_stop)

    def _check_targets(self, index: int, spans: list[Span]) -> None:
        for start, stop in spans:
            first, last = (bisect_left(self._printed, (offset,)) for offset in (start, stop))
            for _, string_stop, other_index in self._printed[max(first - 1, 0) : last]:
                if other_index != index and string_stop > start:
                    _refuse_reply(index, f"includes text of message {other_index + 1}")
        for string in self._strings[index]:
            if string.kind == "reasoning":
                continue
            if string.spans is None:
                is_target = any(string.text in self._text[start:stop] for start, stop in spans)
            else:
                is_target = any(_contains(spans, span) for span in string.spans)
            if not is_target:
                _refuse_reply(index, f"has its {string.kind} outside the targets")
            if string.spans and string.kind != "tool call":
                printed = self._text[slice(*string.spans[0])]
                if printed != string.text:
                    _refuse_reply(index, f"has its {string.kind} changed to {printed[:60]!r}")

    def _has_call(self, index: int) -> bool:
        return any(string.kind == "tool call" for string in self._strings[index])

    def _find_next_string(self, offset: int) -> int:
        position = bisect_left(self._printed, (offset,))
        return self._printed[position][0] if position < len(self._printed) else len(self._text)


def _contains(spans: list[Span], span: Span) -> bool:
    return any(start <= span[0] and span[1] <= stop for start, stop in spans)


def _refuse_reply(index: int, problem: str) -> NoReturn:
    raise InvalidRecordError(f"has a message {index + 1} that, in the chat template, {problem}")
