"""Keep the token ids of an exported generation config in step with the job's own settings."""

import json
from contextlib import suppress
from typing import Any

from soapstone.data.tokenizer import find_special_token_ids
from soapstone.data.tokenizer_files import Files
from soapstone.spec.job import Model

_ID_KEYS = ("bos_token_id", "eos_token_id", "pad_token_id")


def update_token_ids(text: str, model: Model, tokenizer_files: Files) -> str:
    """Return the generation config `text` of `init_from`, with the ids that the job has changed.

    `generate` prefers this file to the config. Overrides count most. Another tokenizer counts only
    if `text` lacks its EOS, so that a copy of the checkpoint's tokenizer changes nothing.
    """
    values = None
    with suppress(ValueError, RecursionError):
        values = json.loads(text)
    if not isinstance(values, dict):
        return text
    changes: dict[str, Any] = {}
    if model.sources.get("tokenizer") not in (None, model.sources.get("init_from")):
        ids = find_special_token_ids(tokenizer_files)
        old_ids = values.get("eos_token_id")
        if ids.get("eos_token_id") not in (
            None,
            *(old_ids if isinstance(old_ids, list) else [old_ids]),
        ):
            changes |= ids
    base_config = model.base_config or model.config
    for key in _ID_KEYS:
        if key in model.restated_keys or model.config.get(key) != base_config.get(key):
            changes[key] = model.config.get(key)
    return json.dumps(values | changes, indent=2) + "\n" if changes else text
