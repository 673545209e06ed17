"""Find where a chat template prints each string of each message.

The chat is rendered again with a numbered marker on both sides of each string. The markers count
only if removing them gives exactly the unmarked text, so every position is exact.
"""

import re
from collections.abc import Callable, Container
from contextlib import suppress
from typing import Any, Literal, NamedTuple

from soapstone.data.chat_template import BLOCK_DELIMITERS, ChatTemplate, Message
from soapstone.data.records import InvalidRecordError

Span = tuple[int, int]
StringKind = Literal["content", "reasoning", "tool call", "JSON arguments"]

REASONING_KEYS = ("reasoning_content", "thinking", "reasoning")
CALL_KEYS = ("tool_calls", "function_calls", "function_call")

# Digits pass unchanged through JSON, `repr` and changes of case.
_MARKER_PREFIX = "9081726354453627180"
_MARKER = re.compile(rf"{_MARKER_PREFIX}([0-9]{{8}})")
_REASONING_TAG = re.compile(r"(</?think>|\[/?THINK\]|<\|channel>|<channel\|>)")
_BLOCK_ID = 0


class MessageString(NamedTuple):
    """A stripped string of the message `message_index`, and the `spans` where it is printed.

    `spans` is None if the string cannot be marked, because it is a number or the template tests it.
    """

    message_index: int
    kind: StringKind
    text: str
    spans: list[Span] | None


class _Rendering(NamedTuple):
    """A text without its markers, and the spans of each marked string by its id."""

    text: str
    spans: dict[int, list[Span]]


class ChatLayout:
    """The `text` of a chat, its `strings`, and the spans of its generation `blocks`."""

    def __init__(
        self, template: ChatTemplate, messages: list[Message], variables: dict[str, Any]
    ) -> None:
        self.text = template.render_chat(messages, variables)
        self._template = template
        self._variables = variables | {BLOCK_DELIMITERS: _get_markers(_BLOCK_ID)}
        self._marked_messages, strings = _mark_messages(messages, None)
        marked_ids: Container[int] = range(1, len(strings) + 1)
        if (spans := self._locate_strings(self._marked_messages)) is None:
            marked_ids = {
                string_id
                for string_id in range(1, len(strings) + 1)
                if self._locate_strings(_mark_messages(messages, {string_id})[0]) is not None
            }
            self._marked_messages = _mark_messages(messages, marked_ids)[0]
            if (spans := self._locate_strings(self._marked_messages)) is None:
                raise InvalidRecordError("has messages that cannot be located in its rendered text")
        self._spans = spans
        self.blocks = spans.get(_BLOCK_ID, [])
        self.strings = [
            string._replace(spans=spans.get(string_id, []))
            if string_id in marked_ids and string.spans is not None
            else string._replace(spans=None)
            for string_id, string in enumerate(strings, 1)
        ]

    def align_prefix(self, message_count: int, adds_prompt: bool) -> tuple[int, str] | None:
        """Render the first `message_count` messages alone, or return None if that is refused.

        Return where in `text` their last string ends, and what follows it in that rendering.
        """
        messages = self._marked_messages[:message_count]
        try:
            marked_text = self._template.render_chat(messages, self._variables, adds_prompt)
        except InvalidRecordError:
            return None
        prefix = _remove_markers(marked_text)
        stops = [
            (spans[-1][1], self._spans[string_id][len(spans) - 1][1])
            for string_id, spans in prefix.spans.items()
            if string_id != _BLOCK_ID and len(spans) <= len(self._spans.get(string_id, ()))
        ]
        prefix_stop, stop = max(stops, default=(0, 0))
        return stop, prefix.text[prefix_stop:]

    def _locate_strings(self, marked_messages: list[Message]) -> dict[int, list[Span]] | None:
        """Return the spans of the marked strings, or None if the markers change the text."""
        with suppress(InvalidRecordError):
            text = self._template.render_chat(marked_messages, self._variables)
            if (rendering := _remove_markers(text)).text == self.text:
                return rendering.spans
        return None


def _get_markers(string_id: int) -> tuple[str, str]:
    return f"{_MARKER_PREFIX}{2 * string_id:08}", f"{_MARKER_PREFIX}{2 * string_id + 1:08}"


def _remove_markers(marked_text: str) -> _Rendering:
    parts = _MARKER.split(marked_text)
    starts: dict[int, int] = {}
    spans: dict[int, list[Span]] = {}
    offset = 0
    for text, number in zip(parts[::2], parts[1::2], strict=False):
        offset += len(text)
        string_id, is_stop = divmod(int(number), 2)
        if not is_stop:
            starts[string_id] = offset
        elif string_id in starts:
            spans.setdefault(string_id, []).append((starts.pop(string_id), offset))
    return _Rendering("".join(parts[::2]), spans)


def _mark_messages(
    messages: list[Message], marked_ids: Container[int] | None
) -> tuple[list[Message], list[MessageString]]:
    """Return `messages` with markers around the strings `marked_ids` or all, and every string.

    The id of a string is its index plus 1.
    """
    strings: list[MessageString] = []
    marked_messages: list[Message] = []

    def mark_string(value: Any, kind: StringKind) -> Any:
        if not (text := str(value).strip()):
            return value
        is_string = isinstance(value, str)
        strings.append(MessageString(len(marked_messages), kind, text, [] if is_string else None))
        if not is_string or (marked_ids is not None and len(strings) not in marked_ids):
            return value
        start = len(value) - len(value.lstrip())
        return value[:start] + text.join(_get_markers(len(strings))) + value[start + len(text) :]

    for message in messages:
        marked = dict(message)
        if message.get("content") is not None:
            marked["content"] = _mark_content(message["content"], mark_string)
        for key in REASONING_KEYS:
            if isinstance(message.get(key), str):
                marked[key] = mark_string(message[key], "reasoning")
        for key in CALL_KEYS:
            if key in message:
                marked[key] = _mark_call(message[key], mark_string)
        marked_messages.append(marked)
    return marked_messages, strings


_MarkString = Callable[[Any, StringKind], Any]


def _mark_content(content: Any, mark_string: _MarkString) -> Any:
    if isinstance(content, str):
        # Templates split a content at these tags, and may drop all before the last closing one.
        parts = _REASONING_TAG.split(content)
        closing = [n for n in range(1, len(parts), 2) if "/" in parts[n] or "|>" in parts[n]]
        for index in range(0, len(parts), 2):
            is_reasoning = bool(closing) and index < closing[-1]
            parts[index] = mark_string(parts[index], "reasoning" if is_reasoning else "content")
        return "".join(parts)
    if isinstance(content, int | float):
        return mark_string(content, "content")
    if isinstance(content, list):
        return [_mark_part(part, mark_string) for part in content]
    return _mark_values(content, "content", mark_string)


def _mark_part(part: Any, mark_string: _MarkString) -> Any:
    if not isinstance(part, dict) or "type" not in part:
        return _mark_values(part, "content", mark_string)
    marked = dict(part)
    if "text" in part:
        marked["text"] = _mark_content(part["text"], mark_string)
    if "thinking" in part:
        marked["thinking"] = _mark_values(part["thinking"], "reasoning", mark_string)
    return marked


def _mark_call(value: Any, mark_string: _MarkString) -> Any:
    if isinstance(value, list):
        return [_mark_call(item, mark_string) for item in value]
    if not isinstance(value, dict):
        return _mark_values(value, "tool call", mark_string)
    marked = dict(value)
    for key, item in value.items():
        if key == "arguments":
            kind: StringKind = "JSON arguments" if isinstance(item, str) else "tool call"
            marked[key] = _mark_values(item, kind, mark_string)
        elif key in ("function", "name"):
            marked[key] = _mark_call(item, mark_string)
    return marked


def _mark_values(value: Any, kind: StringKind, mark_string: _MarkString) -> Any:
    if isinstance(value, str):
        return mark_string(value, kind)
    if isinstance(value, list):
        return [_mark_values(item, kind, mark_string) for item in value]
    if isinstance(value, dict):
        return {key: _mark_values(item, kind, mark_string) for key, item in value.items()}
    if value is None or isinstance(value, int | float):
        return value
    raise InvalidRecordError(f"has a {kind} with a value of type {type(value).__name__}, not JSON")
