"""Locate and read the files of a Hugging Face tokenizer."""

import json
from contextlib import suppress
from pathlib import Path

from soapstone.data.file_status import list_existing_files, read_status
from soapstone.data.files import read_file
from soapstone.data.hub import resolve_directory
from soapstone.data.listing import list_file_names
from soapstone.data.urls import is_http_url, join_url, remove_query
from soapstone.spec.errors import InputError, warn_user

BYTES_TOKENIZER = "bytes"
"""The built-in tokenizer: an id is a UTF-8 byte, and the NUL byte ends a document."""

CONFIG_NAME = "config.json"
PIPELINE_NAME = "tokenizer.json"
SETTINGS_NAME = "tokenizer_config.json"
GENERIC_MODULE_NAME = "tokenization_generic.py"
TEMPLATE_DIRECTORY = "additional_chat_templates"
REGEX_FIX_KEY = "fix_mistral_regex"
LEGACY_TOKEN_FILES = ("special_tokens_map.json", "added_tokens.json")
ADDED_VOCABULARY_FILES = (
    "spiece.model",
    "sentencepiece.bpe.model",
    "sentencepiece.model",
    "spm.model",
    "tekken.json",
)
"""Jobs of metadata version 2 stored their tokenizers without these files."""

OPAQUE_VOCABULARY_FILES = ("tokenizer.model", *ADDED_VOCABULARY_FILES)
"""Transformers reads these only with further packages, so exports copy them unchecked."""

TEMPLATE_NAME = "chat_template.jinja"
_CONVERTED_FILES = (*OPAQUE_VOCABULARY_FILES, "vocab.json", "vocab.txt", "merges.txt")
TOKENIZER_FILES = (
    PIPELINE_NAME,
    SETTINGS_NAME,
    GENERIC_MODULE_NAME,
    *LEGACY_TOKEN_FILES,
    TEMPLATE_NAME,
    "chat_template.json",
    *_CONVERTED_FILES,
)
TOKENIZER_PATTERNS = (*TOKENIZER_FILES, f"{TEMPLATE_DIRECTORY}/*.jinja")
TOKENIZER_SUBSTITUTES = dict.fromkeys(
    (*_CONVERTED_FILES, GENERIC_MODULE_NAME, "chat_template.json"), PIPELINE_NAME
)
"""The files that AutoTokenizer neither needs nor downloads beside a `tokenizer.json`."""

MAX_TOKENIZER_BYTES = 128 << 20

Files = dict[str, bytes]
"""Contents by relative path."""


def list_tokenizer_files(directory: str) -> list[str]:
    """Return the relative paths of the tokenizer files in `directory`."""
    names_by_url = {join_url(directory, name): name for name in TOKENIZER_FILES}
    names = [names_by_url[url] for url in list_existing_files(list(names_by_url))]
    return names + _list_templates(directory, names) if names else []


def _list_templates(directory: str, found_names: list[str]) -> list[str]:
    """Return the relative paths of the chat templates other than the default one."""
    url = join_url(directory, TEMPLATE_DIRECTORY)
    file_names = list_file_names(url, join_url(directory, found_names[0]))
    if file_names is None and TEMPLATE_NAME in found_names:
        warn_user(
            f"the server of {remove_query(url)} lists no directories, so exports lack any chat "
            "templates in it; to keep them, name a local copy as model.tokenizer"
        )
    names = [f"{TEMPLATE_DIRECTORY}/{n}" for n in file_names or () if not n.startswith(".")]
    return [name for name in names if "*" not in name and is_tokenizer_name(name)]


def is_tokenizer_name(name: str) -> bool:
    """Return whether the relative path `name` is that of a tokenizer file."""
    parent, _, file_name = name.rpartition("/")
    is_template = parent == TEMPLATE_DIRECTORY and file_name.endswith(".jinja")
    return name in TOKENIZER_FILES or is_template


def resolve_tokenizer(source: str, key: str) -> str:
    """Return the directory of the tokenizer `source`, from `locate_source` for `key`."""
    source = source.removesuffix(f"/{PIPELINE_NAME}")
    directory = resolve_directory(
        source, key, (CONFIG_NAME, *TOKENIZER_PATTERNS), TOKENIZER_SUBSTITUTES
    )
    if not list_tokenizer_files(directory):
        raise InputError(f"{key} = {source!r} holds no tokenizer files, such as {PIPELINE_NAME}")
    return directory


def read_tokenizer_files(directory: str) -> Files:
    """Return the tokenizer in `directory`, with the part of its config that selects the class."""
    names = list_tokenizer_files(directory)
    urls = {name: join_url(directory, name) for name in names}
    size_bytes = sum(read_status(url).size_bytes for url in urls.values())
    if size_bytes > MAX_TOKENIZER_BYTES:
        raise InputError(
            f"the tokenizer in {directory} has {size_bytes} bytes; the limit is "
            f"{MAX_TOKENIZER_BYTES}"
        )
    files = {
        name: read_json_text(url).encode() if name.endswith(".json") else read_file(url)
        for name, url in urls.items()
    }
    config_url = join_url(directory, CONFIG_NAME)
    if names and list_existing_files([config_url], urls[names[0]]):
        with suppress(ValueError, RecursionError, TypeError):  # It may be no model's config.
            files[CONFIG_NAME] = encode_class_keys(json.loads(read_file(config_url)), files)
    return files


def encode_class_keys(config: dict[str, object], files: Files) -> bytes:
    """Return a config with only the keys by which AutoTokenizer selects a pipeline for `files`."""
    keys = ["model_type", "tokenizer_class"]
    if REGEX_FIX_KEY.encode() in files.get(SETTINGS_NAME, b""):
        keys.append("transformers_version")  # The setting applies only below version 5.
    return json.dumps({key: config[key] for key in keys if key in config}).encode()


def read_json_text(url: str) -> str:
    """Return the text of a JSON file without a byte-order mark, which Transformers refuses."""
    content = read_file(url)
    try:
        text = content.decode(json.detect_encoding(content))
        if is_http_url(url):  # A server may send an error message with status 200.
            json.loads(text)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{url} is not valid JSON: {error}") from error
    return text


def write_files(files: Files, directory: Path) -> None:
    """Write `files` under `directory`."""
    for name, content in files.items():
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_bytes(content)
