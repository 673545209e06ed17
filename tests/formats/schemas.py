"""The schemas of messages and stored values. `python -m tests.formats.schemas` records them."""

import importlib
import json
import pkgutil
from pathlib import Path

import msgspec
from msgspec import inspect

from soapstone.protocol.versions import PROTOCOL_VERSION
from tests.support.fixture_job import get_current_versions

SCHEMAS_PATH = Path(__file__).parent / "recorded_schemas"
RELEASED_VERSIONS = {
    "Messages": 4,
    "Chunk store": 4,
    "Metadata": 4,
    "Full-state export": 4,
    "Plan file": 2,
}

# Each entry is a struct, or a module all of whose structs belong to the format.
ROOTS = {
    "Messages": (
        "node.backup_messages",
        "protocol.api",
        "protocol.events",
        "protocol.messages",
        "protocol.worker_messages",
        "runtime.peers",
        "program.policy.messages",
        "storage.messages",
    ),
    "Chunk store": (
        "storage.chain",
        "storage.cluster_identity",
        "storage.identity:Identity",
        "storage.ledger",
        "storage.segment",
    ),
    "Metadata": (
        "controller.job.stored_plan:StoredPlan",
        "controller.metadata.blobs",
        "controller.metadata.layout:Term",
        "protocol.api:Specification",
        "protocol.archive",
        "protocol.checkpoint",
        "protocol.events:Event",
        "protocol.record",
        "protocol.registry",
        "spec.cluster:Node",
        "spec.plan:Plan",
    ),
    "Full-state export": ("jobs.backup:Manifest",),
    "Plan file": ("spec.plan:Plan",),
}


def get_version(format_name: str) -> int:
    return (get_current_versions() | {"Messages": PROTOCOL_VERSION})[format_name]


def get_schema_path(format_name: str) -> Path:
    return SCHEMAS_PATH / f"{format_name.lower().replace(' ', '-')}-{get_version(format_name)}.json"


def list_structs(root: str) -> list[type]:
    if ":" in root:
        return [pkgutil.resolve_name(f"soapstone.{root}")]
    module = importlib.import_module(f"soapstone.{root}")
    classes = [value for value in vars(module).values() if isinstance(value, type)]
    return [c for c in classes if issubclass(c, msgspec.Struct) and c.__module__ == module.__name__]


def describe_structs(struct_types) -> dict[str, list[str]]:
    """Return one line for each field of `struct_types` and of the structs that they contain."""
    schemas = {}
    names = {}

    def describe_type(info) -> str:
        if isinstance(info, tuple):
            return f"[{', '.join(map(describe_type, info))}]"
        if isinstance(info, inspect.EnumType):
            return f"Enum{[member.value for member in info.cls]}"
        if not isinstance(info, inspect.Type):
            return repr(info)
        if not hasattr(info, "fields"):
            values = msgspec.structs.asdict(info)
            parts = [
                describe_type(value) if "type" in key else f"{key}={value}"
                for key, value in values.items()
                if value is not None
            ]
            name = type(info).__name__.removesuffix("Type")
            return f"{name}({', '.join(parts)})" if parts else name
        if info.cls not in names:
            name = info.cls.__name__
            names[info.cls] = f"{info.cls.__module__}.{name}" if name in names.values() else name
            layout = {key: getattr(info, key, None) for key in ("tag", "array_like")}
            schemas[names[info.cls]] = [
                *(f"{key}={value}" for key, value in layout.items() if value),
                *map(describe_field, info.fields),
            ]
        return names[info.cls]

    def describe_field(field) -> str:
        line = f"{field.encode_name}: {describe_type(field.type)}"
        if field.required:
            return line
        default = field.default_factory() if callable(field.default_factory) else field.default
        return f"{line} = {default!r}"

    for struct_type in struct_types:
        describe_type(inspect.type_info(struct_type))
    return dict(sorted(schemas.items()))


def describe_format(format_name: str) -> dict[str, list[str]]:
    return describe_structs([item for root in ROOTS[format_name] for item in list_structs(root)])


def record_schemas():
    """Write the schema of each format's current version, unless that version is released."""
    for format_name in ROOTS:
        path = get_schema_path(format_name)
        schema = describe_format(format_name)
        is_released = get_version(format_name) <= RELEASED_VERSIONS[format_name]
        if is_released and path.exists() and json.loads(path.read_text()) != schema:
            raise SystemExit(f"{format_name}: the schema has changed; raise the format's version")
        path.write_text(json.dumps(schema, indent=1) + "\n")


if __name__ == "__main__":
    record_schemas()
