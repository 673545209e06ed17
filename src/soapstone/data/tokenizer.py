"""Locate and load tokenizers, and copy them into exports."""

import json
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.data.files import exists, read_file, read_json_object
from soapstone.data.hub import resolve_directory
from soapstone.spec.errors import InputError

BYTES_TOKENIZER = "bytes"
"""The built-in tokenizer: an id is a UTF-8 byte, and the NUL byte ends a document."""

BYTES_EOS_TOKEN_ID = 0
_END_OF_TEXT = "<|endoftext|>"

TOKENIZER_FILES = (
    "tokenizer.json",
    "tokenizer_config.json",
    "tokenizer.model",
    "special_tokens_map.json",
    "added_tokens.json",
    "chat_template.jinja",
    "vocab.json",
    "merges.txt",
)


class TextEncoder(NamedTuple):
    """Turns texts into ids, without adding special tokens."""

    encode_texts: Callable[[Sequence[str]], list[NDArray[np.integer]]]
    vocabulary_size: int
    eos_token_id: int | None


def list_tokenizer_files(directory: str) -> list[str]:
    """Return the names of the tokenizer files in `directory`."""
    return [name for name in TOKENIZER_FILES if exists(f"{directory}/{name}")]


def resolve_tokenizer(name: str, key: str) -> str:
    """Return `bytes`, or the directory of the tokenizer `name`, which is the value of `key`."""
    if name == BYTES_TOKENIZER:
        return name
    directory = resolve_directory(name.removesuffix("/tokenizer.json"), key, TOKENIZER_FILES)
    if not list_tokenizer_files(directory):
        raise InputError(f"{key} = {name!r} holds no tokenizer files, such as tokenizer.json")
    return directory


def write_tokenizer(tokenizer: str, output_directory: Path) -> None:
    """Write the files of a resolved `tokenizer`, which AutoTokenizer then loads."""
    if tokenizer != BYTES_TOKENIZER:
        names = list_tokenizer_files(tokenizer)
        if not names:
            raise InputError(f"model.tokenizer = {tokenizer!r} no longer holds tokenizer files")
        for name in names:
            (output_directory / name).write_bytes(read_file(f"{tokenizer}/{name}"))
        return
    _build_bytes_tokenizer().save(str(output_directory / "tokenizer.json"))
    settings = {"tokenizer_class": "PreTrainedTokenizerFast", "eos_token": _END_OF_TEXT}
    (output_directory / "tokenizer_config.json").write_text(json.dumps(settings, indent=2))


def _build_bytes_tokenizer() -> Any:
    """Return byte-level BPE without merges: the one form that every family's class accepts."""
    from tokenizers import Tokenizer, decoders, models, pre_tokenizers

    # A printable byte stands for itself; the others take the symbols above U+00FF in order.
    alphabet = sorted(pre_tokenizers.ByteLevel.alphabet())
    substitutes = (symbol for symbol in alphabet if ord(symbol) > 255)
    symbols = [chr(value) if chr(value) in alphabet else next(substitutes) for value in range(256)]
    symbols[BYTES_EOS_TOKEN_ID] = _END_OF_TEXT
    tokenizer = Tokenizer(models.BPE({symbol: value for value, symbol in enumerate(symbols)}, []))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    return tokenizer


def load_encoder(name: str) -> TextEncoder:
    """Load the tokenizer `name`: `bytes`, a directory with `tokenizer.json`, or a hub id."""
    if name == BYTES_TOKENIZER:
        return TextEncoder(
            lambda texts: [np.frombuffer(text.encode(), np.uint8) for text in texts],
            256,
            BYTES_EOS_TOKEN_ID,
        )
    from tokenizers import Tokenizer

    directory = resolve_tokenizer(name, "tokenizer")
    content = read_file(f"{directory}/tokenizer.json")
    try:
        tokenizer = Tokenizer.from_str(content.decode("utf-8-sig"))
    except Exception as error:  # The tokenizers library raises no narrower type.
        raise InputError(f"{directory}/tokenizer.json is not a tokenizer: {error}") from error
    tokenizer.no_truncation()
    tokenizer.no_padding()

    def encode_texts(texts: Sequence[str]) -> list[NDArray[np.integer]]:
        encodings = tokenizer.encode_batch_fast(texts, add_special_tokens=False)
        return [np.array(encoding.ids, np.int32) for encoding in encodings]

    vocabulary = tokenizer.get_vocab()
    vocabulary_size = max(vocabulary.values(), default=0) + 1
    return TextEncoder(encode_texts, vocabulary_size, _find_eos_token_id(directory, vocabulary))


def _find_eos_token_id(directory: str, vocabulary: dict[str, int]) -> int | None:
    """Return the id of the configured `eos_token`, or else of a conventional one."""
    urls = [f"{directory}/tokenizer_config.json", f"{directory}/special_tokens_map.json"]
    for url in filter(exists, urls):
        if entry := read_json_object(url).get("eos_token"):
            token = entry.get("content") if isinstance(entry, dict) else entry
            if not isinstance(token, str) or token not in vocabulary:
                raise InputError(f"{url}: eos_token = {token!r} is not a token of tokenizer.json")
            return vocabulary[token]
    return vocabulary.get(_END_OF_TEXT, vocabulary.get("</s>"))
