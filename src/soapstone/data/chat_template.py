"""Render a tokenizer's chat template in Jinja's sandbox, with the text that Transformers gives."""

import json
from datetime import datetime
from typing import Any, NoReturn

import jinja2
import jinja2.ext
import jinja2.parser
import jinja2.sandbox

from soapstone.spec.errors import InputError


class _GenerationTag(jinja2.ext.Extension):
    """Renders the body of `{% generation %}`. Most templates lack the tag, so masks ignore it."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: jinja2.parser.Parser) -> jinja2.nodes.Node:
        next(parser.stream)
        return jinja2.nodes.Scope(parser.parse_statements(("name:endgeneration",), True))


def compile_template(source: str, start_time: datetime) -> jinja2.Template:
    """Compile `source`. A template that prints the date prints that of `start_time`."""
    environment = jinja2.sandbox.ImmutableSandboxedEnvironment(
        trim_blocks=True, lstrip_blocks=True, extensions=[_GenerationTag, jinja2.ext.loopcontrols]
    )
    environment.filters["tojson"] = _encode_json
    environment.globals |= {"raise_exception": _refuse_chat, "strftime_now": start_time.strftime}
    try:
        return environment.from_string(source)
    except jinja2.TemplateSyntaxError as error:
        raise InputError(
            f"--chat: line {error.lineno} of the tokenizer's chat template is invalid: {error}"
        ) from None


def _encode_json(value: Any, ensure_ascii: bool = False, **options: Any) -> str:
    """Jinja's own filter sorts keys and escapes HTML."""
    return json.dumps(value, ensure_ascii=ensure_ascii, **options)


def _refuse_chat(message: str) -> NoReturn:
    raise jinja2.TemplateError(message)
