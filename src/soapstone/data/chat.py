"""Turn a chat record into text, and find the assistant's turns in it (journal/loss-masks.md).

Templates rewrite earlier turns, so the text of a chat's first messages need not be a prefix of its
whole text. Each message therefore gets a marker at its end, and texts are compared from there on.
"""

import os
import re
import reprlib
from collections.abc import Callable
from datetime import datetime
from typing import NamedTuple

from soapstone.data.chat_template import compile_template
from soapstone.data.records import Record, RecordError, check_unicode, get_field
from soapstone.data.text_pieces import Piece
from soapstone.data.tokenizer import ChatSettings
from soapstone.spec.errors import InputError

_MARKER = re.compile("\ufdd0([0-9]{1,9})\ufdd1")  # Unicode reserves these for internal use.


class _MarkedText(NamedTuple):
    """Rendered `text`, and the offset in it at which the content of each message ends, by index."""

    text: str
    content_ends: dict[int, int]


class ChatConverter:
    """Renders records that have `messages_key`, or else `prompt` and `completion`."""

    def __init__(self, settings: ChatSettings, messages_key: str, start_time: datetime) -> None:
        if "default" not in settings.templates:
            raise InputError(
                "--chat: the tokenizer has no default chat template; add a chat_template.jinja"
            )
        self._templates = {
            name: compile_template(source, start_time)
            for name, source in settings.templates.items()
            if name in ("default", "tool_use")
        }
        self._variables = settings.variables
        self._messages_key = messages_key
        tokens = sorted(settings.special_tokens, key=len, reverse=True)
        self._special_token = re.compile("|".join(map(re.escape, tokens)) or "(?!)")

    def convert_record(self, record: Record) -> Piece:
        """Return the chat as one document, with the assistant's turns as its `target_spans`."""
        messages, first_trained = self._list_messages(record)
        roles = [message["role"] for message in messages]
        indices = [i for i in range(first_trained, len(roles)) if roles[i] == "assistant"]
        if not indices:
            raise RecordError(f"has no 'assistant' message; its roles are {reprlib.repr(roles)}")
        render = self._build_renderer(record)
        text = render(messages, False)
        check_unicode(text, "the rendered chat")
        marked = [_add_marker(message, index) for index, message in enumerate(messages)]
        whole = _remove_markers(render(marked, False))
        if whole.text != text:  # The template tests how a message ends.
            marked = messages
            whole = _MarkedText(text, {})
        spans = []
        for index in indices:
            prompt = _remove_markers(render(marked[:index], True)) if index else None
            turn = (
                _remove_markers(render(marked[: index + 1], False))
                if marked[index + 1 :]
                else whole
            )
            start = _find_turn_start(whole, prompt, index, messages[index])
            spans.append((start, self._find_turn_stop(whole, turn, index, start, messages[index])))
        return Piece("", text, ends_document=True, target_spans=tuple(spans))

    def _list_messages(self, record: Record) -> tuple[list[Record], int]:
        """Return the messages, and the index of the first one that may be trained on."""
        if record.get(self._messages_key) is not None or "prompt" not in record:
            return _read_messages(record, self._messages_key, None), 0
        prompt = _read_messages(record, "prompt", "user")
        return prompt + _read_messages(record, "completion", "assistant"), len(prompt)

    def _build_renderer(self, record: Record) -> Callable[[list[Record], bool], str]:
        tools = record.get("tools") or None
        options = record.get("chat_template_kwargs") or {}
        if not isinstance(tools, list | None) or not isinstance(options, dict):
            raise RecordError("needs a list at 'tools', and an object at 'chat_template_kwargs'")
        name = "tool_use" if tools and "tool_use" in self._templates else "default"
        variables = self._variables | {"tools": tools, "documents": None} | options

        def render_messages(messages: list[Record], adds_prompt: bool) -> str:
            try:
                return self._templates[name].render(
                    variables, messages=messages, add_generation_prompt=adds_prompt
                )
            except Exception as error:  # A template's expressions can raise any type.
                cause = f"{type(error).__name__}: {error}"
                raise RecordError(f"is refused by the chat template: {cause}") from None

        return render_messages

    def _find_turn_stop(
        self, whole: _MarkedText, turn: _MarkedText, index: int, start: int, message: Record
    ) -> int:
        """Return the offset after the end-of-turn token of message `index`, the last in `turn`."""
        offset, ending = _align_ending(whole, turn)
        stop = offset + len(ending.rstrip() or ending)
        is_unchanged = whole.text.startswith(ending[: stop - offset], offset)
        token = self._special_token.search(whole.text, whole.content_ends.get(index, start))
        if is_unchanged and (token is None or token.end() > stop or message.get("tool_calls")):
            return stop
        if token is None:
            raise RecordError(f"has no end-of-turn token after message {index} when rendered")
        return token.end()


def _find_turn_start(
    whole: _MarkedText, prompt: _MarkedText | None, index: int, message: Record
) -> int:
    """Return the offset from which a model generates message `index`, when given `prompt`."""
    if prompt is not None:
        offset, ending = _align_ending(whole, prompt)
        if whole.text.startswith(ending, offset):
            return offset + len(ending)
        if index - 1 in whole.content_ends:  # Only the prompt has a part, such as `<think>`.
            texts = [ending, whole.text[offset : offset + len(ending)]]
            return offset + len(os.path.commonprefix(texts))  # noqa: RUF071
    if (stop := whole.content_ends.get(index)) is not None:
        content = message["content"].strip()
        if whole.text.endswith(content, 0, stop):
            return stop - len(content)
    raise RecordError(f"has no identifiable start of message {index} when rendered")


def _align_ending(whole: _MarkedText, part: _MarkedText) -> tuple[int, str]:
    """Return the offset in `whole` of the last marker of both, and the rest of `part` after it."""
    if shared := whole.content_ends.keys() & part.content_ends.keys():
        return whole.content_ends[max(shared)], part.text[part.content_ends[max(shared)] :]
    return 0, part.text


def _add_marker(message: Record, index: int) -> Record:
    """The marker precedes final whitespace, which templates trim. They also edit system prompts."""
    content = message.get("content")
    if message["role"] == "system" or not isinstance(content, str) or not content.strip():
        return message
    stop = len(content.rstrip())
    return message | {"content": f"{content[:stop]}\ufdd0{index}\ufdd1{content[stop:]}"}


def _remove_markers(text: str) -> _MarkedText:
    parts = _MARKER.split(text)
    content_ends = {}
    offset = 0
    for part, index in zip(parts[::2], parts[1::2], strict=False):
        offset += len(part)
        content_ends[int(index)] = offset
    return _MarkedText("".join(parts[::2]), content_ends)


def _read_messages(record: Record, key: str, string_role: str | None) -> list[Record]:
    """Return the messages at `key`. With `string_role`, a string is one message of that role."""
    value = get_field(record, key)
    if string_role and isinstance(value, str):
        return [{"role": string_role, "content": value}]
    if not isinstance(value, list):
        raise RecordError(f"needs a list of messages at {key!r}, but has {reprlib.repr(value)}")
    for index, message in enumerate(value):
        has_role = isinstance(message, dict) and isinstance(message.get("role"), str)
        if not has_role or not (
            isinstance(message.get("content"), str | list) or message.get("tool_calls")
        ):
            raise RecordError(
                f"needs 'role' and 'content' in {key}[{index}], but has {reprlib.repr(message)}"
            )
    # A table gives each message every field of its column, and templates test for fields.
    return [{k: v for k, v in item.items() if v is not None or k == "content"} for item in value]
