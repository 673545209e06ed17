"""Turn text into the ids that Transformers gives, and prepare tokenizers for exports."""

import functools
import json
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from soapstone.data.chat_tokens import ChatEncoder, MaskedTokens
from soapstone.data.loaded_tokenizer import LoadedTokenizer
from soapstone.data.text_pieces import BoundaryCheck, TextPiece
from soapstone.data.token_boundaries import TokenBoundaries
from soapstone.data.tokenizer_files import (
    BYTES_TOKENIZER,
    CONFIG_NAME,
    OPAQUE_VOCABULARY_FILES,
    PIPELINE_NAME,
    SETTINGS_NAME,
    Files,
    encode_class_keys,
    read_tokenizer_files,
)
from soapstone.data.tokenizer_process import (
    build_generic_files,
    find_template_ids,
    load_with_transformers,
)
from soapstone.data.unigram_scores import parse_pipeline
from soapstone.spec.errors import InputError, prefix_errors, warn_user

BYTES_EOS_TOKEN_ID = 0
BYTES_VOCABULARY_SIZE = 256
_CONVENTIONAL_EOS_TOKENS = ("<|endoftext|>", "</s>")
_VOCABULARY_FILES = (PIPELINE_NAME, "vocab.json", "vocab.txt")
_OTHER_IDS = f"the class that Transformers selects gives other ids than {PIPELINE_NAME} alone"
_OTHER_IDS_WARNING = (
    f"{_OTHER_IDS}. `tokenize` and exports give those of Transformers, so this matters only if "
    f"another program has made some of your token files from {PIPELINE_NAME}: tokenize those again"
)
_NO_VOCABULARY = (
    f"the tokenizer has settings, but none of {', '.join(_VOCABULARY_FILES)}, "
    f"{', '.join(OPAQUE_VOCABULARY_FILES)}; copy its vocabulary file into each export"
)


class TextEncoder(NamedTuple):
    """Encoding adds no special tokens. `start_ids` and `end_ids` enclose each document.

    `encode_text` starts no thread, so a process may fork after it. `pipeline` is serialized, and
    `files`, `special_tokens` and `added_tokens` are what a chat template needs.
    """

    encode_texts: Callable[[Sequence[str]], list[NDArray[np.integer]]]
    encode_text: Callable[[str], Sequence[int]]
    vocabulary_size: int
    start_ids: tuple[int, ...]
    end_ids: tuple[int, ...]
    is_token_boundary: BoundaryCheck
    encode_chats: Callable[[Sequence[TextPiece]], list[MaskedTokens]]
    pipeline: str
    files: Files
    special_tokens: dict[str, Any]
    added_tokens: list[str]

    @property
    def dtype(self) -> str:
        """The type of the ids in a token file."""
        return "uint16" if self.vocabulary_size <= 1 << 16 else "int32"

    @property
    def fingerprint(self) -> str:
        """A hash of everything that decides the ids of a text or a chat."""
        values = (self.pipeline, self.files, self.start_ids, self.end_ids)
        return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(values))


class ExportedTokenizer(NamedTuple):
    """The `files` for an export. `vocabulary_size` is unknown for a SentencePiece model alone.

    The last `trailing_added_count` ids are added tokens. `warning` is for the submitting user.
    With `is_rounded`, `files` may break ties between Unigram scores differently from the source.
    `loaded` is the tokenizer as Transformers runs it, if it has a vocabulary.
    """

    files: Files
    vocabulary_size: int | None
    trailing_added_count: int = 0
    warning: str | None = None
    is_rounded: bool = False
    loaded: LoadedTokenizer | None = None


def prepare_export(
    files: Files, config: dict[str, Any], hub_id: str | None = None
) -> ExportedTokenizer:
    """Return tokenizer files that, next to `config`, give the same ids as `files` do."""
    return _prepare_export(tuple(files.items()), encode_class_keys(config, files), hub_id)


@functools.lru_cache(maxsize=1)  # Resolving a job and then storing its files need the same result.
def _prepare_export(
    items: tuple[tuple[str, bytes], ...], config: bytes, hub_id: str | None
) -> ExportedTokenizer:
    unchanged = {name: content for name, content in items if name != CONFIG_NAME}
    if not any(name in unchanged for name in _VOCABULARY_FILES):
        has_no_vocabulary = unchanged and unchanged.keys().isdisjoint(OPAQUE_VOCABULARY_FILES)
        return ExportedTokenizer(unchanged, None, 0, _NO_VOCABULARY if has_no_vocabulary else None)
    with prefix_errors("Transformers cannot load the tokenizer"):
        loaded = load_with_transformers(dict(items), config, hub_id)
    if loaded.is_ambiguous:
        raise InputError(
            f"{_OTHER_IDS}, but not beside the job's config, so the ids of the token files are "
            f"unknown. If they are those of {PIPELINE_NAME}, name a copy with tokenizer_class = "
            f'"PreTrainedTokenizerFast" in {SETTINGS_NAME}. If `soapstone tokenize` made them from '
            "this directory, name a copy that AutoTokenizer has loaded and saved"
        )
    return ExportedTokenizer(
        loaded.export_files or unchanged,
        loaded.vocabulary_size,
        loaded.trailing_added_count,
        _OTHER_IDS_WARNING if loaded.differs_from_file else None,
        loaded.is_export_rounded,
        loaded,
    )


def build_bytes_files(family: str) -> Files:
    """Return the built-in tokenizer as byte-level BPE without merges, for a model of `family`."""
    from tokenizers import Tokenizer, decoders, models, pre_tokenizers

    # A printable byte maps to itself, and the others to the symbols above U+00FF in order.
    alphabet = sorted(pre_tokenizers.ByteLevel.alphabet())
    substitutes = (symbol for symbol in alphabet if ord(symbol) > 255)
    symbols = [chr(value) if chr(value) in alphabet else next(substitutes) for value in range(256)]
    # Any other spelling would be one id in Transformers, and several bytes in `tokenize`.
    eos_token = chr(BYTES_EOS_TOKEN_ID)
    symbols[BYTES_EOS_TOKEN_ID] = eos_token
    tokenizer = Tokenizer(models.BPE({symbol: value for value, symbol in enumerate(symbols)}, []))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    settings = {"eos_token": eos_token}
    return build_generic_files(tokenizer.to_str(pretty=True), settings, family)


class _AddedToken(msgspec.Struct):
    id: int
    content: str
    special: bool = False


class _Model(msgspec.Struct):
    vocab: dict[str, int] | list[tuple[str, float]]


class _Pipeline(msgspec.Struct):
    """The tokens of a `tokenizer.json`. Loading it would take 20 times its size in memory."""

    model: _Model
    added_tokens: list[_AddedToken] = []


def read_special_token_ids(files: Files) -> set[int]:
    """Return the ids of all special tokens of exported `files`."""
    pipeline = _decode_pipeline(files)
    return {token.id for token in pipeline.added_tokens if token.special} if pipeline else set()


def _decode_pipeline(files: Files) -> _Pipeline | None:
    try:
        return msgspec.json.decode(files[PIPELINE_NAME], type=_Pipeline)
    except (KeyError, ValueError):  # There is no such file, or it cannot run without its class.
        return None


def find_special_token_ids(files: Files) -> dict[str, int | None]:
    """Return the BOS, EOS and padding ids of exported `files` under their config keys, if known."""
    if (pipeline := _decode_pipeline(files)) is None:
        return {}
    vocabulary = pipeline.model.vocab
    if isinstance(vocabulary, dict):
        ids = vocabulary
    else:
        ids = {token: index for index, (token, _) in enumerate(vocabulary)}
    for token in pipeline.added_tokens:
        ids.setdefault(token.content, token.id)
    settings = json.loads(files.get(SETTINGS_NAME, b"{}"))
    if "added_tokens_decoder" in settings:
        ids |= {token["content"]: int(n) for n, token in settings["added_tokens_decoder"].items()}
    else:
        ids |= json.loads(files.get("added_tokens.json", b"{}"))
        settings |= json.loads(files.get("special_tokens_map.json", b"{}"))
    if not settings.get("eos_token"):
        settings["eos_token"] = next(filter(ids.__contains__, _CONVENTIONAL_EOS_TOKENS), None)
    entries = {key: settings.get(key) for key in ("bos_token", "eos_token", "pad_token")}
    return {
        f"{key}_id": ids.get(entry["content"] if isinstance(entry, dict) else entry)
        for key, entry in entries.items()
    }


def load_encoder(
    directory: str, adds_bos: bool | None = None, hub_id: str | None = None
) -> TextEncoder:
    """Load `bytes` or the tokenizer in `directory`, which may be a snapshot of `hub_id`.

    With `adds_bos` None, the tokenizer decides.
    """
    if directory == BYTES_TOKENIZER:
        if adds_bos:
            raise InputError(f"--bos: the tokenizer {BYTES_TOKENIZER} has no BOS token")
        return TextEncoder(
            lambda texts: [np.frombuffer(text.encode(), np.uint8) for text in texts],
            str.encode,
            BYTES_VOCABULARY_SIZE,
            (),
            (BYTES_EOS_TOKEN_ID,),
            lambda left, right: True,
            encode_chats=lambda chats: [],  # It has no chat template, so no chat is rendered.
            pipeline=BYTES_TOKENIZER,
            files={},
            special_tokens={},
            added_tokens=[],
        )
    files = read_tokenizer_files(directory)
    if not any(name in files for name in _VOCABULARY_FILES):
        raise InputError(f"{directory} has no {PIPELINE_NAME}; save it again with Transformers")
    with prefix_errors(f"{directory} is not a tokenizer that Transformers loads"):
        loaded = load_with_transformers(files, hub_id=hub_id)
    if loaded.differs_from_file:
        warn_user(f"{hub_id or directory}: {_OTHER_IDS_WARNING}")
    _check_eos_token(directory, files)
    tokenizer = parse_pipeline(loaded.pipeline)
    tokenizer.encode_special_tokens = loaded.splits_special_tokens

    def encode_texts(texts: Sequence[str]) -> list[NDArray[np.integer]]:
        with _refuse_unencodable_text(directory):
            encodings = tokenizer.encode_batch_fast(texts, add_special_tokens=False)
        return [np.array(encoding.ids, np.int32) for encoding in encodings]

    def encode(text: str) -> Any:
        with _refuse_unencodable_text(directory):
            return tokenizer.encode(text, add_special_tokens=False)

    def encode_chats(chats: Sequence[TextPiece]) -> list[MaskedTokens]:
        with _refuse_unencodable_text(directory):
            return ChatEncoder(tokenizer).encode_chats(chats)

    start_ids, end_ids = _find_enclosing_ids(tokenizer, loaded)
    if adds_bos and not start_ids:
        if loaded.bos_token_id is None:
            raise InputError(f"--bos: the tokenizer {directory} has no bos_token")
        start_ids = (loaded.bos_token_id,)
    start_ids = () if adds_bos is False else start_ids
    vocabulary_size = max(loaded.vocabulary_size - 1, 0, *start_ids, *end_ids) + 1
    return TextEncoder(
        encode_texts,
        lambda text: encode(text).ids,
        vocabulary_size,
        start_ids,
        end_ids,
        TokenBoundaries(tokenizer, loaded.pipeline, encode).is_boundary,
        encode_chats,
        loaded.pipeline,
        files,
        loaded.special_tokens,
        [token.content for token in tokenizer.get_added_tokens_decoder().values()],
    )


@contextmanager
def _refuse_unencodable_text(directory: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:  # The tokenizers library raises no narrower type.
        raise InputError(f"the tokenizer {directory} cannot encode the text: {error}") from None


def _find_enclosing_ids(
    tokenizer: Any, loaded: LoadedTokenizer
) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Return the ids that the post-processor adds before and after a text, and EOS after them."""
    start_ids, end_ids = find_template_ids(tokenizer)
    candidates = (loaded.eos_token_id, *map(tokenizer.token_to_id, _CONVENTIONAL_EOS_TOKENS))
    eos_token_id = next((token_id for token_id in candidates if token_id is not None), None)
    if eos_token_id is not None and end_ids[-1:] != (eos_token_id,):
        end_ids += (eos_token_id,)
    return start_ids, end_ids


def _check_eos_token(directory: str, files: Files) -> None:
    """Raise InputError if `eos_token` is not in the vocabulary.

    Transformers would give a misspelled one a new id, which would then end every document.
    """
    from tokenizers import Tokenizer

    if PIPELINE_NAME not in files:
        return
    names = (SETTINGS_NAME, "special_tokens_map.json", "added_tokens.json")
    with_decoder = b'"added_tokens_decoder"' in files.get(SETTINGS_NAME, b"")
    tables = {
        name: json.loads(files.get(name, b"{}")) for name in names[: 1 if with_decoder else 3]
    }
    added_tokens = tables[SETTINGS_NAME].get("added_tokens_decoder", {}).values()
    declared = {*tables.pop("added_tokens.json", ()), *(t.get("content") for t in added_tokens)}
    for name, table in tables.items():
        entry = table.get("eos_token")
        token = entry.get("content") if isinstance(entry, dict) else entry
        if token and token not in declared:
            if Tokenizer.from_buffer(files[PIPELINE_NAME]).token_to_id(token) is None:
                raise InputError(
                    f"{directory}/{name}: eos_token = {token!r} is not a token of {PIPELINE_NAME} "
                    "or of added_tokens_decoder"
                )
            declared.add(token)
