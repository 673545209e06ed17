"""A tokenizer as Transformers has loaded it, and how that differs from its `tokenizer.json`."""

import itertools
import json
from typing import Any

import msgspec

from soapstone.data.tokenizer_files import PIPELINE_NAME, Files

_PROBE_TOKEN_COUNT = 2000


class LoadedTokenizer(msgspec.Struct, frozen=True):
    """The serialized `pipeline` that Transformers runs, and the settings that it keeps beside it.

    `export_files` are set if the original files would give other ids beside the export's config, or
    would not load in Transformers 4. With `differs_from_file`, the pipeline gives other ids than
    `tokenizer.json`. `is_ambiguous` adds that it does so only because the files have no config.
    With `is_export_rounded`, the parser changes the last bit of a Unigram score of `export_files`.
    """

    pipeline: str
    vocabulary_size: int
    bos_token_id: int | None
    eos_token_id: int | None
    special_tokens: dict[str, Any]
    splits_special_tokens: bool
    padding_side: str
    export_files: Files | None = None
    trailing_added_count: int = 0
    differs_from_file: bool = False
    is_ambiguous: bool = False
    is_export_rounded: bool = False


def count_trailing_added_tokens(loaded: LoadedTokenizer) -> int:
    added_ids = {token["id"] for token in json.loads(loaded.pipeline)["added_tokens"]}
    return next(n for n in itertools.count() if loaded.vocabulary_size - 1 - n not in added_ids)


def has_other_stages(loaded: LoadedTokenizer, files: Files) -> bool:
    """Return whether `loaded` normalizes, splits or encodes text by other rules than the file."""
    from tokenizers import Tokenizer

    try:
        stored = Tokenizer.from_buffer(files[PIPELINE_NAME]).to_str()
    except Exception:  # There is no such file, or it cannot run without its class.
        return False
    return _describe_stages(stored) != _describe_stages(loaded.pipeline)


def _describe_stages(pipeline: str) -> list[Any]:
    """Return the parts of `pipeline` that decide ids, with all no-op stages normalized."""

    def remove_neutral_values(table: dict[str, Any]) -> dict[str, Any] | None:
        kept = {key: value for key, value in table.items() if value not in (None, "", [])}
        kept.pop("trim_offsets", None)
        return None if kept == {"type": "Sequence"} else kept

    values = json.loads(pipeline)
    vocabulary = values["model"].pop("vocab")
    if isinstance(vocabulary, list):  # `has_rounded_scores` compares a Unigram model's scores.
        vocabulary = [token for token, _ in vocabulary]
    stages = json.dumps([values["normalizer"], values["pre_tokenizer"], values["model"]])
    return [vocabulary, *json.loads(stages, object_hook=remove_neutral_values)]


def differs_from_file(loaded: LoadedTokenizer, files: Files, suffix: str = "") -> bool:
    """Return whether `tokenizer.json` has other ids for ordinary tokens, followed by `suffix`."""
    from tokenizers import Tokenizer

    try:
        stored = Tokenizer.from_buffer(files[PIPELINE_NAME])
        stored.no_truncation()
        stored.no_padding()
        size = stored.get_vocab_size(with_added_tokens=False)
        running = Tokenizer.from_str(loaded.pipeline)
        stored.decoder = stored.decoder or running.decoder
        text = stored.decode(list(range(0, size, 1 + size // _PROBE_TOKEN_COUNT)))
        for tokenizer in (stored, running):
            for token in tokenizer.get_added_tokens_decoder().values():
                text = text.replace(token.content, "")
        ids = [
            item.encode(text.strip() + suffix, add_special_tokens=False).ids
            for item in (stored, running)
        ]
    except Exception:  # There is no such file, or it cannot run without its class.
        return False
    return bool(ids[0] != ids[1])


def differs_at_added_tokens(loaded: LoadedTokenizer, files: Files) -> bool:
    """Return whether `loaded` and `tokenizer.json` give other ids beside an added token."""
    from tokenizers import Tokenizer

    try:
        pair = Tokenizer.from_buffer(files[PIPELINE_NAME]), Tokenizer.from_str(loaded.pipeline)
        pair[0].no_truncation()
        pair[0].no_padding()
        tokens = [token.content for token in pair[0].get_added_tokens_decoder().values()]
        text = "".join(f" a{token}a {token} a" for token in tokens[:_PROBE_TOKEN_COUNT])
        ids = [item.encode(text, add_special_tokens=False).ids for item in pair]
    except Exception:  # There is no such file, or it cannot run without its class.
        return False
    return bool(ids[0] != ids[1])
