"""The limits on parsed TOML and JSON values, which make them safe to store, hash and print."""

from soapstone.spec.errors import InputError

MAX_NESTING_DEPTH = 32


def check_nested_values(source: str, value: object, key: str = "", depth: int = 0) -> None:
    """Raise InputError if `value`, at `key` of `source`, is too deep or has too wide an integer."""
    if depth > MAX_NESTING_DEPTH:
        raise InputError(f"{source}: {key[:200]}: nested more than {MAX_NESTING_DEPTH} levels deep")
    if isinstance(value, dict):
        for name, item in value.items():
            check_nested_values(source, item, f"{key}.{name}" if key else name, depth + 1)
    elif isinstance(value, list):
        for item in value:
            check_nested_values(source, item, key, depth + 1)
    elif isinstance(value, int) and not -(2**63) <= value < 2**64:
        setting = f"{key} = {value}" if value.bit_length() < 256 else key
        raise InputError(f"{source}: {setting}: the integer exceeds 64 bits")
