"""No message or stored value changes without its version."""

import json

import msgspec
import pytest

from tests.formats import schemas


@pytest.mark.parametrize("format_name", schemas.ROOTS)
def test_schema_equals_the_one_recorded_for_its_version(format_name):
    expected = json.loads(schemas.get_schema_path(format_name).read_text())
    assert schemas.describe_format(format_name) == expected, "see docs/formats.md"


def test_every_change_of_a_nested_struct_changes_the_schema():
    def describe_variant(fields, **options):
        inner = msgspec.defstruct("Inner", fields, **options)
        return str(schemas.describe_structs([msgspec.defstruct("Outer", [("x", list[inner])])]))

    variants = [
        describe_variant([("a", int)]),
        describe_variant([("b", int)]),
        describe_variant([("a", int | None)]),
        describe_variant([("a", int, 0)]),
        describe_variant([("a", int, 1)]),
        describe_variant([("a", int), ("b", int, 0)]),
        describe_variant([("a", int)], array_like=True),
        describe_variant([("a", int)], tag=True),
    ]
    assert len(set(variants)) == len(variants)


def test_released_schema_is_not_overwritten(tmp_path, monkeypatch):
    monkeypatch.setattr(schemas, "SCHEMAS_PATH", tmp_path)
    monkeypatch.setitem(schemas.RELEASED_VERSIONS, "Plan file", schemas.get_version("Plan file"))
    schemas.get_schema_path("Plan file").write_text("{}")
    with pytest.raises(SystemExit, match="Plan file: the schema has changed"):
        schemas.record_schemas()
