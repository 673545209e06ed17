"""Removes the credentials in URLs: their user information and their query strings."""

import json
import re

import msgspec
from msgspec.structs import replace

from soapstone.spec.job import Job

# The patterns match within one JSON string, and keep its escape sequences whole.
_STRING_FROM_URL = re.compile(rb'://(?:[^"\\]++|\\.)*+')
_USER_INFO = re.compile(rb'://(?:[^/?"\\]|\\.)*@')
# A query ends at a space, unless the next word has further parameters.
_QUERY = re.compile(rb'\?(?:[^ "\\]++|\\.| (?=(?:[^ "&\\]|\\.)*+&))++')


def redact_job(job: Job) -> Job:
    """Return `job` without credentials. The model's configs stay, since exports contain them."""
    redacted = msgspec.json.decode(redact_urls(msgspec.json.encode(job)), type=Job)
    model = replace(
        redacted.model,
        config=job.model.config,
        base_config=job.model.base_config,
        generation_config=job.model.generation_config,
    )
    return replace(redacted, model=model)


def redact_urls(body: bytes) -> bytes:
    """Return the JSON `body` without the user information and query strings of its URLs."""
    return _STRING_FROM_URL.sub(_redact_string, body)


def redact_text(text: str) -> str:
    """Return `text` without the user information and query strings of its URLs."""
    redacted: str = json.loads(redact_urls(json.dumps(text).encode()))
    return redacted


def _redact_string(match: re.Match[bytes]) -> bytes:
    return _QUERY.sub(b"?REDACTED", _USER_INFO.sub(b"://REDACTED@", match[0]))
