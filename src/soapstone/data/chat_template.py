"""Render a tokenizer's chat templates to the text that Transformers gives."""

import json
from collections.abc import Callable
from datetime import datetime
from typing import Any, NoReturn

import jinja2
from jinja2.ext import Extension, loopcontrols
from jinja2.sandbox import ImmutableSandboxedEnvironment

from soapstone.data.records import InvalidRecordError
from soapstone.data.tokenizer_files import (
    SETTINGS_NAME,
    TEMPLATE_DIRECTORY,
    TEMPLATE_NAME,
    Files,
)
from soapstone.spec.errors import InputError

Message = dict[str, Any]

BLOCK_DELIMITERS = "soapstone_block_delimiters"
"""The variable with the two strings that are printed around each `{% generation %}` block."""


class _GenerationTag(Extension):
    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Any) -> Any:
        line_number = next(parser.stream).lineno
        body = parser.parse_statements(("name:endgeneration",), drop_needle=True)
        call = self.call_method("_render_block", [jinja2.nodes.Name(BLOCK_DELIMITERS, "load")])
        return jinja2.nodes.CallBlock(call, [], [], body).set_lineno(line_number)

    def _render_block(self, delimiters: Any, caller: Callable[[], str]) -> str:
        return caller().join(delimiters) if delimiters else caller()


def find_templates(files: Files) -> dict[str, str]:
    """Return the chat templates of the tokenizer `files`, by name."""
    templates = {
        name.removeprefix(f"{TEMPLATE_DIRECTORY}/").removesuffix(".jinja"): content.decode()
        for name, content in files.items()
        if name.startswith(f"{TEMPLATE_DIRECTORY}/")
    }
    if TEMPLATE_NAME in files:
        templates["default"] = files[TEMPLATE_NAME].decode()
        return templates
    stated = json.loads(files.get(SETTINGS_NAME, b"{}")).get("chat_template") or []
    if isinstance(stated, str):
        return {"default": stated}
    if isinstance(stated, dict):
        return templates | stated
    return templates | {item["name"]: item["template"] for item in stated}


class ChatTemplate:
    """The compiled template `source`, which sees `now` as the time."""

    def __init__(self, source: str, now: datetime) -> None:
        environment = ImmutableSandboxedEnvironment(
            trim_blocks=True, lstrip_blocks=True, extensions=[_GenerationTag, loopcontrols]
        )
        environment.filters["tojson"] = _format_json
        environment.globals |= {"raise_exception": _raise_error, "strftime_now": now.strftime}
        try:
            self._template = environment.from_string(source)
        except jinja2.TemplateSyntaxError as error:
            raise InputError(
                f"the chat template is invalid in line {error.lineno}: {error}"
            ) from None
        self._source = source

    def has_literal(self, value: str) -> bool:
        """Return whether the source has `value` as a string literal."""
        return f"'{value}'" in self._source or f'"{value}"' in self._source

    def render_chat(
        self, messages: list[Message], variables: dict[str, Any], adds_prompt: bool = False
    ) -> str:
        """Return the text of `messages`, or raise InvalidRecordError."""
        chat = {"messages": messages, "add_generation_prompt": adds_prompt}
        try:
            return self._template.render(variables | chat)
        except Exception as error:  # A template can cause any error of Python's operators.
            raise InvalidRecordError(f"is refused by the chat template: {error}") from None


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
