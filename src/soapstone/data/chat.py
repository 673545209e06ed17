"""Render chat records as Transformers does, and find the text that the assistant writes.

Most templates do not mark that text, and some render a turn differently once another follows. So
the whole chat is rendered again with a placeholder for one reply. See journal/chat-masks.md.
"""

import json
from collections.abc import Mapping
from datetime import datetime
from typing import Any, NoReturn

import jinja2
from jinja2.ext import Extension, loopcontrols
from jinja2.sandbox import ImmutableSandboxedEnvironment

from soapstone.data.records import InvalidRecordError, Record, describe_value
from soapstone.data.text_pieces import TextPiece
from soapstone.data.tokenizer_files import (
    SETTINGS_NAME,
    TEMPLATE_DIRECTORY,
    TEMPLATE_NAME,
    Files,
)
from soapstone.spec.errors import InputError

Message = dict[str, Any]

_ASSISTANT_ROLE = "assistant"
_PLACEHOLDER = "\ue000reply\ue001"
_ROLES = ("system", "developer", "user", _ASSISTANT_ROLE, "tool", "ipython", "function")


class _GenerationTag(Extension):
    """Renders the body of `{% generation %}`, with which some templates mark replies."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Any) -> Any:
        next(parser.stream)
        return parser.parse_statements(("name:endgeneration",), drop_needle=True)


def find_templates(files: Files) -> dict[str, str]:
    """Return the chat templates of the tokenizer `files`, by name."""
    templates = {
        name.removeprefix(f"{TEMPLATE_DIRECTORY}/").removesuffix(".jinja"): content.decode()
        for name, content in files.items()
        if name.startswith(f"{TEMPLATE_DIRECTORY}/")
    }
    if TEMPLATE_NAME in files:
        return templates | {"default": files[TEMPLATE_NAME].decode()}
    stated = json.loads(files.get(SETTINGS_NAME, b"{}")).get("chat_template") or []
    if isinstance(stated, str):
        return {"default": stated}
    return templates | {item["name"]: item["template"] for item in stated}


class ChatConverter:
    """The `RecordConverter` of chats. Templates see `special_tokens`, and `now` as the time."""

    keys = ("messages", "prompt", "completion", "tools", "documents", "chat_template_kwargs")

    def __init__(self, files: Files, special_tokens: Mapping[str, Any], now: datetime) -> None:
        sources = find_templates(files)
        if "default" not in sources:
            raise InputError(
                "the tokenizer has no chat template; name that of an instruction-tuned model, or "
                f"a copy with a {TEMPLATE_NAME}"
            )
        environment = ImmutableSandboxedEnvironment(
            trim_blocks=True, lstrip_blocks=True, extensions=[_GenerationTag, loopcontrols]
        )
        environment.filters["tojson"] = _format_json
        environment.globals |= {"raise_exception": _raise_error, "strftime_now": now.strftime}
        try:
            self._templates = {key: environment.from_string(text) for key, text in sources.items()}
        except jinja2.TemplateSyntaxError as error:
            raise InputError(
                f"the chat template is invalid in line {error.lineno}: {error}"
            ) from None
        self._special_tokens = dict(special_tokens)

    def convert_record(self, record: Record) -> TextPiece:
        messages, first_reply_index = _list_messages(record)
        variables = self._special_tokens | _read_variables(record)
        text = self._render_chat(messages, variables)
        spans = tuple(
            self._find_reply(text, messages, index, variables)
            for index in range(first_reply_index, len(messages))
            if messages[index]["role"] == _ASSISTANT_ROLE
        )
        if not spans:
            raise InvalidRecordError(f"has no message with the role {_ASSISTANT_ROLE!r}")
        return TextPiece("", text, ends_document=True, target_spans=spans)

    def _find_reply(
        self, text: str, messages: list[Message], index: int, variables: dict[str, Any]
    ) -> tuple[int, int]:
        """Return the characters of `text` from the generation prompt to the end of a reply."""
        reply = {"role": _ASSISTANT_ROLE, "content": _PLACEHOLDER}
        probe = self._render_chat([*messages[:index], reply, *messages[index + 1 :]], variables)
        if probe.count(_PLACEHOLDER) != 1:
            raise InvalidRecordError(f"has a message {index + 1} that the chat template omits")
        before, after = probe.split(_PLACEHOLDER)
        start = _count_equal_characters(text, before)
        stop = max(start, len(text) - _count_equal_characters(text[::-1], after[::-1]))
        if index:
            prompt = self._render_chat(messages[:index], variables, add_generation_prompt=True)
            start = min(start, len(prompt)) if text.startswith(prompt) else start
        return start, stop

    def _render_chat(
        self,
        messages: list[Message],
        variables: dict[str, Any],
        add_generation_prompt: bool = False,
    ) -> str:
        name = "tool_use" if variables["tools"] and "tool_use" in self._templates else "default"
        chat = {"messages": messages, "add_generation_prompt": add_generation_prompt}
        try:
            return self._templates[name].render(variables | chat)
        except Exception as error:  # A template can cause any error of Python's operators.
            raise InvalidRecordError(f"is refused by the chat template: {error}") from None


def _count_equal_characters(text: str, prefix: str) -> int:
    """Return the length of the longest common prefix of `text` and `prefix`."""
    if text.startswith(prefix):
        return len(prefix)
    return next(
        (n for n, (a, b) in enumerate(zip(text, prefix, strict=False)) if a != b), len(text)
    )


def _list_messages(record: Record) -> tuple[list[Message], int]:
    """Return the messages of `record`, and the index from which replies are targets."""
    if record.get("messages") is not None:
        return _read_messages(record, "messages", None), 0
    if record.get("prompt") is None or record.get("completion") is None:
        raise InvalidRecordError(
            f"has neither 'messages' nor 'prompt' and 'completion'; its keys are {list(record)}"
        )
    prompt = _read_messages(record, "prompt", "user")
    return prompt + _read_messages(record, "completion", _ASSISTANT_ROLE), len(prompt)


def _read_messages(record: Record, key: str, text_role: str | None) -> list[Message]:
    """Return the messages at `key`. With a `text_role`, a string is one message of that role."""
    value = record[key]
    if isinstance(value, str) and text_role is not None:
        return [{"role": text_role, "content": value}]
    if not isinstance(value, list):
        raise InvalidRecordError(f"has {describe_value(value)} at {key!r}, expected a list")
    for number, message in enumerate(value, 1):
        if not isinstance(message, dict) or message.get("role") not in _ROLES:
            raise InvalidRecordError(
                f"has an item {number} of {key!r} without a 'role' of {', '.join(_ROLES)}"
            )
        if message.get("content") is None and not message.get("tool_calls"):
            raise InvalidRecordError(f"has an item {number} of {key!r} without 'content'")
    # A table gives every message the keys of all others, as nulls.
    return [{k: v for k, v in item.items() if v is not None or k == "content"} for item in value]


def _read_variables(record: Record) -> dict[str, Any]:
    """Return the additional template variables of `record`, which may be JSON text."""
    values = {key: record.get(key) for key in ("tools", "documents", "chat_template_kwargs")}
    for key, value in values.items():
        try:
            values[key] = json.loads(value or "null") if isinstance(value, str) else value
        except (ValueError, RecursionError) as error:
            raise InvalidRecordError(f"has a string at {key!r} that is not JSON: {error}") from None
    options = values.pop("chat_template_kwargs") or {}
    if not isinstance(options, dict):
        raise InvalidRecordError(f"has {describe_value(options)} at 'chat_template_kwargs'")
    return options | values


def _format_json(
    value: Any,
    ensure_ascii: bool = False,
    indent: int | None = None,
    separators: tuple[str, str] | None = None,
    sort_keys: bool = False,
) -> str:
    """Return JSON that, unlike Jinja's own, neither escapes HTML nor sorts keys."""
    options: dict[str, Any] = {"indent": indent, "separators": separators, "sort_keys": sort_keys}
    return json.dumps(value, ensure_ascii=ensure_ascii, **options)


def _raise_error(message: str) -> NoReturn:
    raise jinja2.TemplateError(message)
