"""Reads TOML files into typed structs. Every error names the file, the key and the value."""

import copy
import difflib
import io
import json
import math
import re
import tomllib
from collections.abc import Iterator, Sequence
from enum import EnumType
from pathlib import Path
from types import UnionType
from typing import Annotated, Any, Literal, TypeVar, Union, get_args, get_origin

import msgspec

from soapstone.spec.errors import InputError, prefix_errors
from soapstone.spec.nesting import MAX_NESTING_DEPTH, check_nested_values
from soapstone.spec.units import format_bytes, parse_bytes, parse_seconds

PositiveInt = Annotated[int, msgspec.Meta(ge=1, le=2**62)]
NonNegativeInt = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
PositiveFloat = Annotated[float, msgspec.Meta(gt=0)]
NonNegativeFloat = Annotated[float, msgspec.Meta(ge=0)]
Text = Annotated[str, msgspec.Meta(min_length=1)]

MAX_SETTINGS_BYTES = 32 << 20

_MIN_SIMILARITY = 0.65
_MIN_DISTANT_SIMILARITY = 0.9

# The parser's time and memory grow with the square of the number of a key's parts.
_KEY_PART = r"""[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')[ \t]*+"""
_LONG_KEY = re.compile(rf"(?:^|[\[{{,])(?:{_KEY_PART}\.){{{MAX_NESTING_DEPTH}}}", re.MULTILINE)

Schema = TypeVar("Schema", bound=msgspec.Struct)


class Size(int):
    """A number of bytes, written with a unit."""


class Duration(float):
    """A number of seconds, written with a unit."""


def read_text_file(path: Path, max_bytes: int) -> str:
    """Return the UTF-8 text of `path`, or raise InputError if it has more than `max_bytes`."""
    try:
        with path.open("rb") as file:
            content = file.read(max_bytes + 1)
        if len(content) > max_bytes:
            raise InputError(f"{path}: the file exceeds the limit of {format_bytes(max_bytes)}")
        return io.TextIOWrapper(io.BytesIO(content), "utf-8-sig").read()
    except OSError as error:
        raise InputError(f"{path}: cannot read the file: {error.strerror}") from None
    except UnicodeDecodeError as error:
        raise InputError(f"{path}: not UTF-8 text (byte {error.start}); save it as UTF-8") from None


def read_settings(path: Path, schema: type[Schema], overrides: Sequence[str] = ()) -> Schema:
    """Read the TOML file `path` as `schema`, after applying the `key=value` `overrides`."""
    return convert_settings(str(path), read_table(path), schema, overrides)


def read_table(path: Path) -> dict[str, Any]:
    """Return the content of the TOML file `path`."""
    text = read_text_file(path, MAX_SETTINGS_BYTES)
    try:
        return _parse_toml(str(path), text)
    except tomllib.TOMLDecodeError as error:
        # The escaped line shows invisible causes, such as a no-break space.
        location = re.search(r"at line (\d+)", str(error))
        line = text.split("\n")[int(location[1]) - 1 if location else -1]
        raise InputError(f"{path}: invalid TOML: {error}: {line[:200]!a}") from None


def convert_settings(
    source: str, table: dict[str, Any], schema: type[Schema], overrides: Sequence[str]
) -> Schema:
    """Apply `overrides` to `table` and convert it to `schema`. Errors start with `source`."""
    override_texts = dict(_apply_override(table, override) for override in overrides)
    return _Converter(source, schema, override_texts).convert_table(table, schema, "")


def format_setting(key: str, value: object) -> str:
    """Return `key = value` as it would appear in a file."""
    return f"{key} = {json.dumps(value, ensure_ascii=False, default=str)}"


def get_override_key(override: str) -> str:
    """Return the key of a `key=value` argument."""
    return override.partition("=")[0].strip()


def find_value(table: dict[str, Any], key: str) -> object:
    """Return what an override of `key` would replace in `table`, or raise InputError."""
    *table_names, name = key.split(".")
    return _find_table(copy.deepcopy(table), table_names)[0].get(name)


def _parse_toml(source: str, text: str) -> dict[str, Any]:
    """Return the table of `text`. Raise TOMLDecodeError, or InputError if it exceeds a limit."""
    nesting_error = InputError(f"{source}: nested more than {MAX_NESTING_DEPTH} levels deep")
    if _LONG_KEY.search(text):
        raise nesting_error
    try:
        table = tomllib.loads(text)
    except tomllib.TOMLDecodeError:
        raise
    except RecursionError:
        raise nesting_error from None
    except ValueError:
        line = next(line for line in text.split("\n") if re.search(r"[\d_]{640}", line))
        raise InputError(f"{source}: {line[:60]}...: the integer exceeds 64 bits") from None
    check_nested_values(source, table)
    return table


def _apply_override(table: dict[str, Any], override: str) -> tuple[str, str]:
    """Store `override` in `table`, and return its key and text. An empty text removes the key."""
    key, separator, text = (part.strip() for part in override.partition("="))
    if not key or not separator or key.count(".") >= MAX_NESTING_DEPTH:
        raise InputError(f"--set {override}: expected key=value, such as optimizer.epsilon=1e-6")
    *table_names, name = key.split(".")
    with prefix_errors(f"--set {override}"):
        table, prefix = _find_table(table, table_names)
    key = prefix + name
    if not text:
        table[name] = None
        return key, text
    try:
        table[name] = _parse_toml(f"--set {key}", f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        table[name] = text  # The shell has removed the quotes of a string.
    return key, text


def _find_table(table: dict[str, Any], names: list[str]) -> tuple[dict[str, Any], str]:
    """Return the nested table `names`, created if it is missing, and the prefix of its keys.

    In an array of tables, `array.NAME` selects one by its `name`, and `array[N]` by its index.
    """
    prefix = ""
    names = list(names)
    while names:
        prefix += (name := names.pop(0))
        indexed = re.fullmatch(r"(.+)\[([0-9]{1,9})\]", name)
        value = table.get(indexed[1], []) if indexed else table.setdefault(name, {})
        is_array = isinstance(value, list) and all(isinstance(row, dict) for row in value)
        if indexed:
            value = dict(enumerate(value)).get(int(indexed[2])) if is_array else None
        elif is_array and names:
            row_name = ".".join(names)  # A name can have dots, and rows with names have no tables.
            names.clear()
            name = f"{name}.{row_name}"
            rows = (item for item in enumerate(value) if item[1].get("name") == row_name)
            index, value = next(rows, (None, None))
            prefix += f"[{index}]"
        if not isinstance(value, dict):
            raise InputError(f"{name} is not a table")
        table = value
        prefix += "."
    return table, prefix


class _Converter:
    """Converts the tables of one file, key by key, so that an error can show the value."""

    def __init__(self, source: str, schema: type, override_texts: dict[str, str]) -> None:
        self._source = source
        self._schema = schema
        self._override_texts = override_texts

    def convert_table(self, table: object, schema: type[Schema], prefix: str) -> Schema:
        if not isinstance(table, dict):
            raise self._build_error(prefix[:-1], table, "expected a table")
        fields = {field.name: field for field in msgspec.structs.fields(schema)}
        for name, value in table.items():
            if name not in fields:
                nearest = self._find_nearest_key(name, prefix, list(fields))
                hint = f"expected one of {', '.join(fields)}"
                hint = f"the nearest valid key is {nearest}" if nearest else hint
                raise self._build_error(prefix + name, value, f"unknown key; {hint}")
        values = {}
        for name, field in fields.items():
            if table.get(name) == [] and field.default_factory is list:
                continue
            if table.get(name) is not None:
                values[name] = self._convert_value(table[name], field.type, prefix + name)
            elif field.required:
                raise InputError(f"{self._source}: the required key {prefix}{name} is missing")
        return schema(**values)

    def _convert_value(self, value: object, annotation: Any, key: str) -> object:
        if get_origin(annotation) in (Union, UnionType):
            annotation = get_args(annotation)[0]  # Schemas have no union but `X | None`.
        schema = _get_table_schema(annotation)
        if schema is not None and schema is annotation:
            return self.convert_table(value, schema, f"{key}.")
        if schema is not None:
            if not isinstance(value, list) or not value:
                raise self._build_error(key, value, f"expected one or more [[{key}]] tables")
            return [self.convert_table(row, schema, f"{key}[{i}].") for i, row in enumerate(value)]
        if get_origin(annotation) is dict and isinstance(value, dict):
            return {
                name: self._convert_value(item, get_args(annotation)[1], f"{key}.{name}")
                for name, item in value.items()
                if item is not None
            }
        is_scalar = not isinstance(value, str | list | dict)
        if key in self._override_texts and is_scalar and _holds_text(annotation):
            value = self._override_texts[key]  # Such as `name=3e-4`.
        try:
            return convert_value(value, annotation)
        except ValueError as error:
            raise self._build_error(key, value, str(error)) from None

    def _find_nearest_key(self, name: str, prefix: str, names: list[str]) -> str | None:
        """Return a similar key of the same table or below it, or the only very similar one."""

        def get_similarity(candidate: str) -> float:
            return difflib.SequenceMatcher(None, name.lower(), candidate.rpartition(".")[2]).ratio()

        keys = list(_list_keys(self._schema, ""))
        local_keys = [prefix + sibling for sibling in names]
        local_keys += [key for key in keys if prefix and key.startswith(prefix)]
        near_keys = [key for key in keys if get_similarity(key) >= _MIN_DISTANT_SIMILARITY]
        candidates = [*local_keys, *(near_keys if len(near_keys) == 1 else ())]
        nearest = max(candidates, key=get_similarity)
        return nearest if get_similarity(nearest) >= _MIN_SIMILARITY else None

    def _build_error(self, key: str, value: object, reason: str) -> InputError:
        origin = " (from --set)" if key in self._override_texts else ""
        return InputError(f"{self._source}: {format_setting(key, value)}{origin}: {reason}")


def convert_value(value: object, annotation: Any) -> object:
    """Return the value of a key as `annotation`, or raise ValueError with the reason."""
    if annotation is Size:
        return Size(parse_bytes(str(value)))
    if annotation is Duration:
        return Duration(parse_seconds(str(value)))
    is_enum = isinstance(annotation, EnumType)
    choices = list(annotation) if is_enum else get_args(annotation)
    if (is_enum or get_origin(annotation) is Literal) and value not in choices:
        raise ValueError(f"expected one of {', '.join(choices)}")
    if annotation == list[Text] and isinstance(value, str):
        value = [value]
    if "\0" in "".join(map(str, value if isinstance(value, list) else [value])):
        raise ValueError("expected text without a null character")
    try:
        result = msgspec.convert(value, annotation, strict=False)
    except msgspec.ValidationError as error:
        reason = str(error).replace("`", "").replace(" - at $", " at index ")
        raise ValueError(reason[0].lower() + reason[1:]) from None
    if isinstance(result, float) and not math.isfinite(result):
        raise ValueError("expected a finite number")
    return result


def _holds_text(annotation: Any) -> bool:
    """Return whether `annotation` is a string or a list of strings, with any constraints."""
    while get_origin(annotation) in (Annotated, list):
        annotation = get_args(annotation)[0]
    return annotation is str


def _get_table_schema(annotation: Any) -> type[msgspec.Struct] | None:
    """Return the struct of a table or of an array of tables, or None for any other type."""
    element = get_args(annotation)[0] if get_origin(annotation) is list else annotation
    return element if isinstance(element, type) and issubclass(element, msgspec.Struct) else None


def _list_keys(schema: type, prefix: str) -> Iterator[str]:
    for field in msgspec.structs.fields(schema):
        yield prefix + field.name
        if table_schema := _get_table_schema(field.type):
            yield from _list_keys(table_schema, f"{prefix}{field.name}.")
