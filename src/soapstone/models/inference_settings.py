"""Write the stop token and the context length that a job trained with into its export."""

import json
from collections import Counter
from contextlib import suppress
from datetime import datetime
from itertools import chain, islice
from typing import Any

import numpy as np

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleSchedule
from soapstone.data.tokenizer import (
    ExportedTokenizer,
    find_special_token_ids,
    read_special_token_ids,
)
from soapstone.data.tokenizer_files import SETTINGS_NAME, Files
from soapstone.models.attachments import find_generation_config
from soapstone.models.registry import parse_architecture
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.job import Job
from soapstone.spec.mode import Mode

_EOS_KEY = "eos_token_id"
_ID_KEYS = ("bos_token_id", _EOS_KEY, "pad_token_id")
_LENGTH_KEY = "max_position_embeddings"
_DEFAULT_LENGTH = 2048
_MAX_INSPECTED_COUNT = 16
_TOKENIZER_LENGTH_KEY = "model_max_length"


def build_generation_config(
    job: Job, tokenizer_files: Files, end_of_turn_id: int | None
) -> str | None:
    """Return the generation config of an export, or None if `config.json` has the right ids.

    `generate` stops at the tokenizer's EOS, at `end_of_turn_id` and at the id that ends the job's
    documents, beside the stop ids of `init_from`. An id in `model.overrides` replaces them all.
    """
    model = job.model
    text = find_generation_config(model)
    values = {key: model.config[key] for key in _ID_KEYS if key in model.config}
    if text is not None:
        values = _parse_table(text)
    tokenizer_ids = find_special_token_ids(tokenizer_files)
    tokenizer_eos_id = tokenizer_ids.get(_EOS_KEY)
    checkpoint = model.sources.get("init_from")
    has_own_ids = bool(model.weights) and model.sources.get("tokenizer") in (None, checkpoint)
    updated = dict(values)
    if not has_own_ids and tokenizer_eos_id not in (None, *_list_stop_ids(values)):
        updated |= tokenizer_ids  # The stated ids belong to another vocabulary.
    stop_ids = _list_stop_ids(updated)
    trained_ids = {
        part.eos_token_id for part in job.data.list_parts() if job.separates_documents(part)
    }
    trained_ids |= {tokenizer_eos_id, end_of_turn_id}
    if added_ids := sorted(n for n in trained_ids if n is not None and n not in stop_ids):
        stop_ids += added_ids
        updated[_EOS_KEY] = stop_ids if len(stop_ids) > 1 else stop_ids[0]
    base_config = model.base_config or model.config
    for key in _ID_KEYS:
        if key in model.restated_keys or model.config.get(key) != base_config.get(key):
            updated[key] = model.config.get(key)
    return text if updated == values else json.dumps(updated, indent=2) + "\n"


def find_end_of_turn_id(tokenizer: ExportedTokenizer) -> int | None:
    """Return the added token with which `tokenize --chat` ends a reply, if there is one."""
    from soapstone.data.chat import ChatConverter

    if (loaded := tokenizer.loaded) is None:
        return None
    ids = {token["content"]: token["id"] for token in json.loads(loaded.pipeline)["added_tokens"]}
    try:
        converter = ChatConverter(tokenizer.files, loaded.special_tokens, list(ids), datetime.now())
    except InputError:
        return None
    syntax = converter.syntaxes["default"]
    tokens = (next(filter(text.endswith, syntax.added_tokens), "") for text in syntax.terminators)
    # A template may end the last reply with EOS, which stops generation anyway.
    end_ids = (ids[token] for token in tokens if token)
    return min(end_ids, key=lambda token_id: token_id == loaded.eos_token_id, default=None)


def find_trained_end_of_turn_id(job: Job, files: Files) -> int | None:
    """Return the special token that ends most replies of the job's first samples, if there is one.

    This needs no chat template. A reply is a run of targets, and may have one more token after it.
    """
    special_ids = read_special_token_ids(files)
    counts: Counter[int | None] = Counter()
    with suppress(SoapstoneError):  # A backup is written even if the data is unavailable.
        steps = range(job.start_step + 1, job.last_step + 1)[:_MAX_INSPECTED_COUNT]
        schedule = SampleSchedule(job)
        sample_ids = islice(
            chain.from_iterable(map(schedule.get_step, steps)), _MAX_INSPECTED_COUNT
        )
        reader = JobReader(job, Mode.TRAINING)
        for sample_id in sample_ids if special_ids else ():
            (sample,) = reader.read_samples([sample_id])
            if (mask := sample.token_mask) is None or mask.all():
                continue
            for end in np.flatnonzero(mask[1:] & mask[:-1] & ~np.append(mask[2:], False)) + 1:
                ids = sample.tokens[[end, end - 1]].tolist()
                token_id = next(filter(special_ids.__contains__, ids), None)
                if token_id is not None or end < len(mask) - 1:  # A sample may cut a reply short.
                    counts[token_id] += 1
    return max(counts, key=counts.__getitem__, default=None)


def extend_config_length(config: dict[str, Any], sequence_length: int) -> dict[str, Any]:
    """Return the exported `config` with at least `sequence_length` positions, and the same RoPE."""
    architecture = parse_architecture(config)
    length = config.get(_LENGTH_KEY) or architecture.defaults.get(_LENGTH_KEY, _DEFAULT_LENGTH)
    if architecture.position_count is not None or length >= sequence_length:
        return config
    return _pin_yarn_length(config, length) | {_LENGTH_KEY: sequence_length}


def extend_tokenizer_length(files: Files, sequence_length: int) -> Files:
    """Return `files` with settings that do not truncate a text of `sequence_length` tokens."""
    settings = _parse_table(files.get(SETTINGS_NAME, b""))
    length = settings.get(_TOKENIZER_LENGTH_KEY)
    if not isinstance(length, int | float) or length >= sequence_length:
        return files
    settings[_TOKENIZER_LENGTH_KEY] = sequence_length
    return files | {SETTINGS_NAME: json.dumps(settings, indent=2).encode()}


def _pin_yarn_length(table: dict[str, Any], length: int) -> dict[str, Any]:
    """Return `table` with an explicit original `length` in each YaRN table that lacks one."""
    pinned = {
        k: _pin_yarn_length(v, length) if isinstance(v, dict) else v for k, v in table.items()
    }
    key = f"original_{_LENGTH_KEY}"
    if table.get("rope_type") == "yarn" and table.get(key) is None:
        pinned[key] = length
    return pinned


def _list_stop_ids(values: dict[str, Any]) -> list[int]:
    ids = values.get(_EOS_KEY)
    return [n for n in (ids if isinstance(ids, list) else [ids]) if n is not None]


def _parse_table(text: str | bytes) -> dict[str, Any]:
    """Return the JSON object in `text`, or an empty one if Transformers could not use it."""
    with suppress(ValueError, RecursionError):
        if isinstance(values := json.loads(text), dict):
            return values
    return {}
