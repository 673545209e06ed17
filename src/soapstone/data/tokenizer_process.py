"""Load a tokenizer with Transformers in a child process. journal/tokenizer-parity.md says why.

AutoTokenizer rebuilds `tokenizer.json` from the other files and from the model's family. It runs in
a child process, which does not import PyTorch even if that is installed, and runs no custom code.
"""

import contextlib
import hashlib
import inspect
import json
import subprocess
import sys
import tempfile
import unicodedata
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from soapstone.data.loaded_tokenizer import (
    LoadedTokenizer,
    count_trailing_added_tokens,
    differs_at_added_tokens,
    differs_from_file,
    has_other_stages,
)
from soapstone.data.tokenizer_files import (
    CONFIG_NAME,
    GENERIC_MODULE_NAME,
    LEGACY_TOKEN_FILES,
    PIPELINE_NAME,
    REGEX_FIX_KEY,
    SETTINGS_NAME,
    Files,
    write_files,
)
from soapstone.data.unigram_scores import encode_exact_scores, has_rounded_scores, is_same_pipeline
from soapstone.disk_cache import get_cache_root, read_cache_file, write_cache_file
from soapstone.spec.errors import InputError, SoapstoneError

_GENERIC_CLASS = "PreTrainedTokenizerFast"
_GENERIC_MODULE = f"""from transformers import {_GENERIC_CLASS}


class GenericTokenizerFast({_GENERIC_CLASS}):
    pass
"""
_OVERRIDING_FAMILIES = ("qwen2",)
"""For these, AutoTokenizer ignores `tokenizer_class` unless the tokenizer has an `auto_map`."""

_INPUT_SETTINGS: dict[str, Any] = {"model_input_names": ["input_ids", "attention_mask"]}
"""The generic class of Transformers 4 also returns `token_type_ids`, which `generate` refuses."""

_DEFAULT_ADD_BOS_TOKEN = {
    "CodeLlamaTokenizer": True,
    "CohereTokenizer": True,
    "GemmaTokenizer": True,
    "GPTNeoXTokenizer": False,
    "LlamaTokenizer": True,
}
"""In Transformers 4, these classes rebuild the post-processor from the settings."""

_CONVERTING_CLASSES = ("LlamaTokenizer", "T5Tokenizer")
"""With `add_prefix_space`, these ignore `tokenizer.json` in version 4, and need SentencePiece."""


def load_with_transformers(
    files: Files, export_config: bytes | None = None, hub_id: str | None = None
) -> LoadedTokenizer:
    """Load `files` as AutoTokenizer does from `hub_id` or a directory, or raise InputError.

    The result is cached on disk, because importing Transformers takes over a second.
    """
    request = msgspec.msgpack.encode((files, export_config, hub_id))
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
    """Return a hash of `request` and of the code that handles it."""
    from importlib.metadata import version

    digest = hashlib.sha256(request)
    digest.update(f"{version('transformers')} {version('tokenizers')}".encode())
    for path in (__file__, inspect.getfile(LoadedTokenizer), inspect.getfile(encode_exact_scores)):
        digest.update(Path(path).read_bytes())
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
    # Stored jobs have the hashes of earlier exports of `bytes`, so the order of the keys is fixed.
    settings = settings | (_INPUT_SETTINGS | settings) | {"tokenizer_class": _GENERIC_CLASS}
    settings.pop("auto_map", None)
    if family in _OVERRIDING_FAMILIES:  # Only `trust_remote_code=True` imports the module.
        reference = f"{GENERIC_MODULE_NAME.removesuffix('.py')}.GenericTokenizerFast"
        settings["auto_map"] = {"AutoTokenizer": [None, reference]}
        files[GENERIC_MODULE_NAME] = _GENERIC_MODULE.encode()
    return files | {SETTINGS_NAME: json.dumps(settings, indent=2).encode()}


def _load_files(files: Files, hub_id: str | None = None) -> Any:
    from transformers import AutoTokenizer, PreTrainedTokenizerFast

    # Transformers 5.0 guesses a missing model_type from the path, such as "mpt" from "tmpt4x".
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        path = Path(hub_id or ".")  # AutoTokenizer corrects the class of some hub ids.
        path.mkdir(parents=True, exist_ok=True)
        write_files(files, path)
        options = {"trust_remote_code": False, "local_files_only": True}
        try:
            tokenizer = AutoTokenizer.from_pretrained(str(path), **options)
        except ValueError:
            if b'"auto_map"' not in files.get(SETTINGS_NAME, b""):
                raise
            tokenizer = PreTrainedTokenizerFast.from_pretrained(str(path), **options)
    return tokenizer


def _describe_tokenizer(tokenizer: Any) -> LoadedTokenizer:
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
        tokenizer.padding_side,
    )


def _load_for_export(
    files: Files, export_config: bytes | None, hub_id: str | None
) -> LoadedTokenizer:
    settings = json.loads(files.get(SETTINGS_NAME, b"{}"))
    tagged = {  # Transformers refuses a token object without its type.
        key: value | {"__type": "AddedToken"}
        for key, value in settings.items()
        if key.endswith("_token") and isinstance(value, dict) and "__type" not in value
    }
    settings |= tagged
    source = _load_files(files | {SETTINGS_NAME: json.dumps(settings).encode()}, hub_id)
    loaded = _describe_tokenizer(source)
    extra_special_tokens = source.extra_special_tokens
    del source
    are_stages_changed = has_other_stages(loaded, files)
    probe_suffix = _build_character_probe() if are_stages_changed else ""
    described = replace(
        loaded,
        trailing_added_count=count_trailing_added_tokens(loaded),
        differs_from_file=differs_from_file(loaded, files, probe_suffix),
    )
    if export_config is None:
        return described

    def load_with_config(candidate: Files) -> LoadedTokenizer | None:
        try:
            return _describe_tokenizer(_load_files(candidate | {CONFIG_NAME: export_config}))
        except Exception:  # The family's class cannot read this kind of tokenizer.
            return None

    unchanged = {name: content for name, content in files.items() if name != CONFIG_NAME}
    portable_settings = _convert_for_transformers_4(settings, files, loaded.pipeline)
    # Transformers 4 runs `tokenizer.json`, whichever pipeline version 5 builds from it.
    family = json.loads(export_config)["model_type"]
    is_portable = not (
        described.differs_from_file
        or are_stages_changed
        or differs_at_added_tokens(loaded, files)
        or _differs_in_class_of_version_4(loaded, files, portable_settings, family)
    )
    is_rounded = has_rounded_scores(files.get(PIPELINE_NAME, b""), loaded.pipeline)
    if portable_settings != settings:
        settings = portable_settings
        portable = unchanged | {SETTINGS_NAME: json.dumps(settings, indent=2).encode()}
    elif (
        is_portable
        and export_config == files.get(CONFIG_NAME)
        and not (tagged or hub_id or is_rounded)
    ):
        return described
    else:
        portable = unchanged
    with_config = load_with_config(portable)
    is_portable = is_portable and with_config == loaded
    converted = replace(described, export_files=None if portable is unchanged else portable)
    if is_portable and not is_rounded:
        return converted
    if CONFIG_NAME not in files and with_config is not None and differs_from_file(loaded, files):
        described = replace(described, is_ambiguous=not differs_from_file(with_config, files))
    settings |= loaded.special_tokens | {"padding_side": loaded.padding_side}
    if extra_special_tokens:
        settings["additional_special_tokens"] = extra_special_tokens
    settings.pop("added_tokens_decoder", None)
    settings.pop(REGEX_FIX_KEY, None)  # The pipeline already has the effective pattern.
    replaced_names = (GENERIC_MODULE_NAME, *LEGACY_TOKEN_FILES)
    rewritten = {name: content for name, content in unchanged.items() if name not in replaced_names}
    rewritten |= build_generic_files(loaded.pipeline, settings, family)
    exported = load_with_config(rewritten)
    if exported != loaded:
        rewritten[PIPELINE_NAME] = encode_exact_scores(loaded.pipeline).encode()
        exported = load_with_config(rewritten)
    if exported == loaded:
        return replace(described, export_files=rewritten)
    if is_portable:  # Only the original class has the exact scores, and only in Transformers 5.
        return converted
    if (
        exported is None
        or replace(exported, pipeline=loaded.pipeline) != loaded
        or not is_same_pipeline(exported.pipeline, loaded.pipeline)
    ):
        raise ValueError(f"it would give other ids beside a config with model_type = {family!r}")
    return replace(described, export_files=rewritten, is_export_rounded=True)


def _convert_for_transformers_4(
    settings: dict[str, Any], files: Files, pipeline: str
) -> dict[str, Any]:
    """Return the `settings` with which Transformers 4 also loads `files` as `pipeline`."""
    converted = dict(settings)
    if GENERIC_MODULE_NAME not in files:  # An export has no custom code.
        converted.pop("auto_map", None)
    if settings.get(REGEX_FIX_KEY):  # Versions 4 and 5 apply it beside different configs.
        del converted[REGEX_FIX_KEY]
    pre_tokenizer = json.loads(pipeline)["pre_tokenizer"] or {}
    # Version 4 overrides the pre-tokenizer's value with the setting, whose default is false.
    adds_space = bool(settings.get("add_prefix_space"))
    has_other_prefix = pre_tokenizer.get("add_prefix_space", adds_space) != adds_space
    if has_other_prefix:
        converted["add_prefix_space"] = not adds_space
    if has_other_prefix or _needs_generic_class(settings, files):
        converted = _INPUT_SETTINGS | converted | {"tokenizer_class": _GENERIC_CLASS}
    if isinstance(settings.get("extra_special_tokens"), list):
        converted["additional_special_tokens"] = converted.pop("extra_special_tokens")
    return converted


def _needs_generic_class(settings: dict[str, Any], files: Files) -> bool:
    """Return whether Transformers 5, but not 4, falls back to the generic class for `files`.

    Version 4 refuses an unknown class, and uses the model family's class if none is named.
    """
    from transformers import PreTrainedTokenizerFast
    from transformers.models.auto.tokenization_auto import (
        TOKENIZER_MAPPING_NAMES,
        tokenizer_class_from_name,
    )

    config = json.loads(files.get(CONFIG_NAME, b"{}"))
    name = settings.get("tokenizer_class")
    if name == _GENERIC_CLASS:
        return False
    name = name or config.get("tokenizer_class")
    name = name or TOKENIZER_MAPPING_NAMES.get(config.get("model_type")) or _GENERIC_CLASS
    if name in (_GENERIC_CLASS, "MistralCommonBackend"):
        return True
    return tokenizer_class_from_name(name.removesuffix("Fast")) in (None, PreTrainedTokenizerFast)


def _differs_in_class_of_version_4(
    loaded: LoadedTokenizer, files: Files, settings: dict[str, Any], family: str
) -> bool:
    """Return whether Transformers 4 may select another pipeline or other enclosing ids.

    `settings` are those of an export of `files` beside the config of `family`.
    """
    from tokenizers import Tokenizer
    from transformers.models.auto.tokenization_auto import TOKENIZER_MAPPING_NAMES

    name = settings.get("tokenizer_class")
    if not name and family != json.loads(files.get(CONFIG_NAME, b"{}")).get("model_type"):
        return True
    name = (name or TOKENIZER_MAPPING_NAMES.get(family) or "").removesuffix("Fast")
    if name in _CONVERTING_CLASSES and settings.get("add_prefix_space") is not None:
        return True
    expected = find_template_ids(Tokenizer.from_str(loaded.pipeline))
    if name in _DEFAULT_ADD_BOS_TOKEN:
        adds_bos = settings.get("add_bos_token", _DEFAULT_ADD_BOS_TOKEN[name])
        start_ids = (loaded.bos_token_id,) if adds_bos else ()
        end_ids = (loaded.eos_token_id,) if settings.get("add_eos_token") else ()
        return (start_ids, end_ids) != expected
    try:
        return find_template_ids(Tokenizer.from_buffer(files[PIPELINE_NAME])) != expected
    except Exception:  # There is no such file, or it cannot run without its class.
        return any(expected)


def find_template_ids(tokenizer: Any) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Return the ids that the post-processor of `tokenizer` adds before and after a text."""
    from tokenizers import Tokenizer, models

    tokenizer.no_truncation()
    tokenizer.no_padding()
    probe = tokenizer.post_process(Tokenizer(models.WordLevel({"a": 0}, "a")).encode("a"))
    index = probe.special_tokens_mask.index(0)
    return tuple(probe.ids[:index]), tuple(probe.ids[index + 1 :])


def _build_character_probe() -> str:
    """Return each character that a Unicode normalization or lower-casing changes, as a word."""
    characters = map(chr, range(0x10000))
    return "".join(f" {c}" for c in characters if unicodedata.normalize("NFKD", c).lower() != c)


def _serve_parent() -> None:
    for name in ("torch", "mistral_common"):  # The second would read `tekken.json` by itself.
        sys.modules[name] = None  # type: ignore[assignment]
    output = sys.stdout.buffer
    sys.stdout = sys.stderr
    request = msgspec.msgpack.decode(sys.stdin.buffer.read())
    response: LoadedTokenizer | str
    try:
        response = _load_for_export(*request)
    except ImportError:
        raise
    except Exception as error:  # The tokenizers library raises no narrower type.
        response = " ".join(f"{type(error).__name__}: {error}".split())[:500]
    output.write(msgspec.msgpack.encode(response))
    output.flush()


if __name__ == "__main__":
    _serve_parent()
