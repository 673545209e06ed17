"""Convert chat records to the text that Transformers renders, with the spans of the replies.

A record is refused if the template loses text that a reply has or answers. Only reasoning and
system messages may be left out, because published templates do that on purpose.
"""

import json
from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Any

from soapstone.data.chat_layout import CALL_KEYS, REASONING_KEYS, ChatLayout
from soapstone.data.chat_replies import ASSISTANT_ROLE, ReplyFinder, find_turn_syntax
from soapstone.data.chat_template import ChatTemplate, Message, find_templates
from soapstone.data.records import InvalidRecordError, Record, describe_value
from soapstone.data.text_pieces import TextPiece
from soapstone.data.tokenizer_files import SETTINGS_NAME, TEMPLATE_NAME, Files
from soapstone.spec.errors import InputError

_SYSTEM_ROLES = ("system", "developer")
_ROLES = (*_SYSTEM_ROLES, "user", ASSISTANT_ROLE, "tool", "ipython", "function")
_VARIABLE_KEYS = ("tools", "documents", "chat_template_kwargs")
_SANITIZE_KEY = "sanitize_control_tokens"


class ChatConverter:
    """The `RecordConverter` of chats. Templates see `special_tokens`, and `now` as the time."""

    keys = ("messages", "prompt", "completion", "system", *_VARIABLE_KEYS)

    def __init__(
        self,
        files: Files,
        special_tokens: Mapping[str, Any],
        added_tokens: Sequence[str],
        now: datetime,
    ) -> None:
        sources = find_templates(files)
        if "default" not in sources:
            raise InputError(
                "the tokenizer has no chat template; name that of an instruction-tuned model, or "
                f"a copy with a {TEMPLATE_NAME}"
            )
        self._templates = {name: ChatTemplate(source, now) for name, source in sources.items()}
        self._variables = {**special_tokens, "tools": None, "documents": None}
        self.syntaxes = {
            name: find_turn_syntax(template, self._variables | {"tools": tools}, added_tokens)
            for name, tools in (("default", None), ("tool_use", ()))
            if (template := self._templates.get(name))
        }
        self._sanitizes = json.loads(files.get(SETTINGS_NAME, b"{}")).get(_SANITIZE_KEY)

    def convert_record(self, record: Record) -> TextPiece:
        variables = self._variables | _read_variables(record)
        has_tools = variables["tools"] is not None
        name = "tool_use" if has_tools and "tool_use" in self._templates else "default"
        template, syntax = self._templates[name], self.syntaxes[name]
        messages, first_reply_index = _list_messages(record, template)
        indices = [
            index
            for index, message in enumerate(messages[first_reply_index:], first_reply_index)
            if message["role"] == ASSISTANT_ROLE and message.get("weight") != 0
        ]
        if not indices:
            raise InvalidRecordError(f"has no message with the role {ASSISTANT_ROLE!r} to train")
        if variables.get(_SANITIZE_KEY, self._sanitizes):
            _refuse_added_tokens(record, syntax.added_tokens)
        try:
            layout = _render_messages(template, messages, variables)
        except RecursionError:
            raise InvalidRecordError("is nested too deeply") from None
        _check_printed_text(layout, messages)
        finder = ReplyFinder(layout, messages, syntax)
        spans = tuple(span for index in indices for span in finder.find_targets(index))
        warning = _describe_omission(record, layout, messages)
        return TextPiece("", layout.text, ends_document=True, target_spans=spans, warning=warning)


def _render_messages(
    template: ChatTemplate, messages: list[Message], variables: dict[str, Any]
) -> ChatLayout:
    """Render `messages`. Some templates recognize a tool call by its null content, and need it."""
    try:
        return ChatLayout(template, messages, variables)
    except InvalidRecordError:
        if all("content" in message for message in messages):
            raise
        layout = ChatLayout(template, [{"content": None} | item for item in messages], variables)
        if layout.text.count("None") > sum(item.text.count("None") for item in layout.strings):
            raise
        return layout


def _check_printed_text(layout: ChatLayout, messages: list[Message]) -> None:
    """Raise InvalidRecordError if `layout` lacks a content or a call, or has a list's syntax."""
    for string in layout.strings:
        message = messages[string.message_index]
        is_optional = string.kind == "reasoning" or message["role"] in _SYSTEM_ROLES
        if string.spans == [] and not is_optional:
            remedy = "; make it a string" if isinstance(message.get(string.kind), list) else ""
            raise InvalidRecordError(
                f"has a message {string.message_index + 1} that the chat template omits, or whose "
                f"{string.kind} it omits{remedy}"
            )
    for number, message in enumerate(messages, 1):
        content = message.get("content")
        if isinstance(content, list | dict) and content:
            is_result = message["role"] not in (*_SYSTEM_ROLES, "user", ASSISTANT_ROLE)
            forms = (repr(content), json.dumps(content, ensure_ascii=False, default=str))
            if not is_result and any(form in layout.text for form in forms):
                raise InvalidRecordError(
                    f"has a message {number} whose content the chat template prints as "
                    f"{describe_value(content)}; make it a string"
                )


def _describe_omission(record: Record, layout: ChatLayout, messages: list[Message]) -> str | None:
    """Return which system message, or reasoning of the last message, `layout` lacks."""
    system = record.get("system")
    if isinstance(system, str) and system.strip() not in layout.text:
        return "has a key 'system', which is ignored; make it the first message"
    reasoning = []
    for string in layout.strings:
        if string.spans == [] and messages[string.message_index]["role"] in _SYSTEM_ROLES:
            return "has a system message that the chat template omits"
        if string.kind == "reasoning" and string.message_index == len(messages) - 1:
            reasoning.append(string.spans)
    if reasoning and all(spans == [] for spans in reasoning):
        return "has reasoning in its last reply that the chat template omits"
    return None


def _refuse_added_tokens(record: Record, added_tokens: Sequence[str]) -> None:
    text = json.dumps(list(map(record.get, ChatConverter.keys)), ensure_ascii=False, default=str)
    if token := next((token for token in added_tokens if token in text), None):
        raise InvalidRecordError(f"has the token {token!r}, but {_SANITIZE_KEY} is not supported")


def _list_messages(record: Record, template: ChatTemplate) -> tuple[list[Message], int]:
    """Return the messages of `record`, and the index from which replies are targets."""
    if record.get("messages") is not None:
        return _read_messages(record, "messages", None, template), 0
    if record.get("prompt") is None or record.get("completion") is None:
        raise InvalidRecordError(
            f"has neither 'messages' nor 'prompt' and 'completion'; its keys are {list(record)}"
        )
    prompt = _read_messages(record, "prompt", "user", template)
    return prompt + _read_messages(record, "completion", ASSISTANT_ROLE, template), len(prompt)


def _read_messages(
    record: Record, key: str, text_role: str | None, template: ChatTemplate
) -> list[Message]:
    """Return the messages at `key`. With a `text_role`, a string is one message of that role."""
    value = record[key]
    if isinstance(value, str) and text_role is not None:
        return [{"role": text_role, "content": value}]
    if not isinstance(value, list):
        raise InvalidRecordError(f"has {describe_value(value)} at {key!r}, expected a list")
    for number, message in enumerate(value, 1):
        subject = f"has an item {number} of {key!r}"
        role = message.get("role") if isinstance(message, dict) else None
        # Gemma's templates print the assistant as `model`, whose replies would not be trained.
        is_named = isinstance(role, str) and role != "model" and template.has_literal(role)
        if role not in _ROLES and not is_named:
            found = "" if role is None else f", but with {role!r}"
            raise InvalidRecordError(f"{subject} without a 'role' of {', '.join(_ROLES)}{found}")
        if message.get("content") is None and not any(map(message.get, CALL_KEYS)):
            raise InvalidRecordError(f"{subject} without 'content'")
        if message.get("weight") not in (None, 0, 1):
            raise InvalidRecordError(f"{subject} with weight {message['weight']!r}, not 0 or 1")
    return list(map(_normalize_message, value))


def _normalize_message(message: Message) -> Message:
    """Return `message` without nulls, and with its reasoning under the keys that templates read."""
    message = {key: value for key, value in message.items() if value is not None}
    if key := next(filter(message.__contains__, REASONING_KEYS), None):
        message = {"thinking": message[key]} | message | {"reasoning_content": message[key]}
    return message


def _read_variables(record: Record) -> dict[str, Any]:
    """Return the additional template variables of `record`, which may be JSON text."""
    values = {key: record.get(key) for key in _VARIABLE_KEYS}
    for key, value in values.items():
        try:
            values[key] = json.loads(value or "null") if isinstance(value, str) else value
        except (ValueError, RecursionError) as error:
            raise InvalidRecordError(f"has a string at {key!r} that is not JSON: {error}") from None
    options = values.pop("chat_template_kwargs") or {}
    if not isinstance(options, dict):
        raise InvalidRecordError(f"has {describe_value(options)} at 'chat_template_kwargs'")
    variables = options | {key: value for key, value in values.items() if value is not None}
    for key in values:
        items = variables.get(key) or []
        if not isinstance(items, list) or not all(isinstance(item, dict) for item in items):
            raise InvalidRecordError(f"has a value at {key!r} that is not a list of objects")
    return variables
