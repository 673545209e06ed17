"""Ask Transformers how it reads a tokenizer. journal/tokenizer-parity.md says why.

AutoTokenizer rebuilds `tokenizer.json` from the other files and from the model's family. It runs in
a child process, which does not import PyTorch even if that is installed, and runs no custom code.
"""

import contextlib
import hashlib
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import msgspec

from soapstone.data.tokenizer_files import (
    CONFIG_NAME,
    GENERIC_MODULE_NAME,
    LEGACY_TOKEN_FILES,
    PIPELINE_NAME,
    SETTINGS_NAME,
    Files,
    write_files,
)
from soapstone.disk_cache import get_cache_root, read_cache_file, write_cache_file
from soapstone.spec.errors import InputError, SoapstoneError

_GENERIC_CLASS = "PreTrainedTokenizerFast"
_GENERIC_MODULE = f"""from transformers import {_GENERIC_CLASS}


class GenericTokenizerFast({_GENERIC_CLASS}):
    pass
"""
_OVERRIDING_FAMILIES = ("qwen2",)
"""For these, AutoTokenizer ignores `tokenizer_class` unless the tokenizer has an `auto_map`."""


class LoadedTokenizer(msgspec.Struct, frozen=True):
    """The serialized `pipeline` that Transformers runs, and the settings that it keeps beside it.

    `export_files` are set if the original files would give other ids beside the export's config.
    """

    pipeline: str
    vocabulary_size: int
    bos_token_id: int | None
    eos_token_id: int | None
    special_tokens: dict[str, Any]
    splits_special_tokens: bool
    export_files: Files | None = None


def load_with_transformers(files: Files, export_config: bytes | None = None) -> LoadedTokenizer:
    """Load `files` as AutoTokenizer does. Raise InputError with its reason if it cannot.

    The result is cached on disk, because importing Transformers takes over a second.
    """
    request = msgspec.msgpack.encode((files, export_config))
    path = get_cache_root() / "tokenizers" / _compute_cache_key(request)
    if (cached := read_cache_file(path)) is not None:
        return msgspec.msgpack.decode(cached, type=LoadedTokenizer)
    response = _run_child(request)
    loaded = msgspec.msgpack.decode(response, type=LoadedTokenizer | str)
    if isinstance(loaded, str):
        raise InputError(loaded)
    write_cache_file(path, response)
    return loaded


def _compute_cache_key(request: bytes) -> str:
    """Hash `request` with the code that answers it."""
    from importlib.metadata import version

    digest = hashlib.sha256(request)
    digest.update(f"{version('transformers')} {version('tokenizers')}".encode())
    digest.update(Path(__file__).read_bytes())
    return digest.hexdigest()


def _run_child(request: bytes) -> bytes:
    command = [sys.executable, "-P", "-m", __name__]
    result = subprocess.run(command, input=request, capture_output=True)
    if result.returncode:
        cause = result.stderr.decode(errors="replace").strip().rpartition("\n")[2]
        raise SoapstoneError(
            f"loading the tokenizer ended with status {result.returncode}: {cause}"
        )
    return result.stdout


def build_generic_files(pipeline: str, settings: dict[str, Any], family: str) -> Files:
    """Return the files with which AutoTokenizer runs `pipeline` unchanged beside a `family`."""
    files = {PIPELINE_NAME: pipeline.encode()}
    settings = settings | {"tokenizer_class": _GENERIC_CLASS}
    settings.pop("auto_map", None)
    if family in _OVERRIDING_FAMILIES:  # Only `trust_remote_code=True` imports the module.
        reference = f"{GENERIC_MODULE_NAME.removesuffix('.py')}.GenericTokenizerFast"
        settings["auto_map"] = {"AutoTokenizer": [None, reference]}
        files[GENERIC_MODULE_NAME] = _GENERIC_MODULE.encode()
    return files | {SETTINGS_NAME: json.dumps(settings, indent=2).encode()}


def _load_files(files: Files) -> LoadedTokenizer:
    from transformers import AutoTokenizer, PreTrainedTokenizerFast

    # Transformers 5.0 guesses a missing model_type from the path, such as "mpt" from "tmpt4x".
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        write_files(files, Path())
        options = {"trust_remote_code": False, "local_files_only": True}
        try:
            tokenizer = AutoTokenizer.from_pretrained(".", **options)
        except ValueError:
            if b'"auto_map"' not in files.get(SETTINGS_NAME, b""):
                raise
            tokenizer = PreTrainedTokenizerFast.from_pretrained(".", **options)
    backend = tokenizer.backend_tokenizer
    backend.no_truncation()
    backend.no_padding()
    return LoadedTokenizer(
        backend.to_str(),
        max(backend.get_vocab().values(), default=0) + 1,
        tokenizer.bos_token_id,
        tokenizer.eos_token_id,
        tokenizer.special_tokens_map,
        bool(tokenizer.split_special_tokens),
    )


def _load_for_export(files: Files, export_config: bytes | None) -> LoadedTokenizer:
    settings = json.loads(files.get(SETTINGS_NAME, b"{}"))
    tagged = {  # Transformers refuses a token object without its type.
        key: value | {"__type": "AddedToken"}
        for key, value in settings.items()
        if key.endswith("_token") and isinstance(value, dict) and "__type" not in value
    }
    settings |= tagged
    loaded = _load_files(files | {SETTINGS_NAME: json.dumps(settings).encode()})
    if export_config is None or (export_config == files.get(CONFIG_NAME) and not tagged):
        return loaded

    def is_equivalent(candidate: Files) -> bool:
        try:
            return _load_files(candidate | {CONFIG_NAME: export_config}) == loaded
        except Exception:  # The family's class cannot read this kind of tokenizer.
            return False

    if is_equivalent(files):
        return loaded
    settings |= loaded.special_tokens
    settings.pop("added_tokens_decoder", None)
    family = json.loads(export_config)["model_type"]
    replaced_names = (CONFIG_NAME, GENERIC_MODULE_NAME, *LEGACY_TOKEN_FILES)
    rewritten = {name: content for name, content in files.items() if name not in replaced_names}
    rewritten |= build_generic_files(loaded.pipeline, settings, family)
    if not is_equivalent(rewritten):
        raise ValueError(f"it would give other ids beside a config with model_type = {family!r}")
    return msgspec.structs.replace(loaded, export_files=rewritten)


def _serve_parent() -> None:
    sys.modules["torch"] = None  # type: ignore[assignment]
    output = sys.stdout.buffer
    sys.stdout = sys.stderr
    files, export_config = msgspec.msgpack.decode(sys.stdin.buffer.read())
    response: LoadedTokenizer | str
    try:
        response = _load_for_export(files, export_config)
    except ImportError:
        raise
    except Exception as error:  # The tokenizers library raises no narrower type.
        response = " ".join(f"{type(error).__name__}: {error}".split())[:500]
    output.write(msgspec.msgpack.encode(response))
    output.flush()


if __name__ == "__main__":
    _serve_parent()
