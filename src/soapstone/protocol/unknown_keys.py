"""Finds unknown keys in a request whose types ignore them in stored values and responses."""

import operator
import typing
from functools import cache, reduce
from types import UnionType
from typing import Any

import msgspec


def check_known_keys(data: bytes, value_type: Any) -> None:
    """Raise ValidationError if the JSON `data`, a valid `value_type`, has a key that it lacks."""
    msgspec.json.decode(data, type=_build_strict_type(value_type))


@cache
def _build_strict_type(value_type: Any) -> Any:
    """Return `value_type` with structs that forbid unknown fields, and decode only structs."""
    origin = typing.get_origin(value_type)
    arguments = typing.get_args(value_type)
    if not _has_keys(value_type):
        return value_type
    if origin is typing.Annotated:
        return _build_strict_type(arguments[0])
    if origin in (typing.Union, UnionType):
        return reduce(operator.or_, map(_build_strict_type, arguments))
    if origin is not None:
        return origin[tuple(map(_build_strict_type, arguments))]
    fields = [
        (field.name, _build_strict_type(field.type) if _has_keys(field.type) else msgspec.Raw, None)
        for field in msgspec.structs.fields(value_type)
    ]
    config = value_type.__struct_config__
    return msgspec.defstruct(
        value_type.__name__,
        fields,
        tag=config.tag,
        tag_field=config.tag_field,
        forbid_unknown_fields=True,
        gc=False,
    )


def _has_keys(value_type: Any) -> bool:
    """Return whether `value_type` is or contains a struct that is encoded as an object."""
    if typing.get_origin(value_type) is None and hasattr(value_type, "__struct_config__"):
        return not value_type.__struct_config__.array_like
    return any(map(_has_keys, typing.get_args(value_type)))
