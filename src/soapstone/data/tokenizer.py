"""Locate tokenizers, and copy them into exports."""

import json
from pathlib import Path
from typing import Any

from soapstone.data.files import exists, read_file
from soapstone.data.hub import resolve_directory
from soapstone.spec.errors import InputError

BYTES_TOKENIZER = "bytes"
"""The built-in tokenizer: an id is a UTF-8 byte, and the NUL byte ends a document."""

BYTES_EOS_TOKEN_ID = 0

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
    settings = {"tokenizer_class": "PreTrainedTokenizerFast", "eos_token": "<0x00>"}
    (output_directory / "tokenizer_config.json").write_text(json.dumps(settings, indent=2))


def _build_bytes_tokenizer() -> Any:
    from tokenizers import Tokenizer, decoders, models

    vocabulary = {f"<0x{value:02X}>": value for value in range(256)}
    tokenizer = Tokenizer(models.BPE(vocabulary, [], byte_fallback=True))
    tokenizer.decoder = decoders.Sequence([decoders.ByteFallback(), decoders.Fuse()])
    return tokenizer
