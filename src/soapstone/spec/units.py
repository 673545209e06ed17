"""Sizes and durations as users write them: `256GB`, `256 GiB`, `90m`, `3 days`."""

import re
from decimal import Decimal

MAX_BYTES = 1000 << 50
MAX_DAYS = 1_000_000

_QUANTITY = re.compile(r"\s*(\d{1,100}(?:\.\d+)?)\s*([a-zA-Z]*)\s*")
_BYTE_UNITS = {
    "b": 1,
    **{f"{prefix}b": 1000**power for power, prefix in enumerate("kmgtp", 1)},
    **{f"{prefix}ib": 1024**power for power, prefix in enumerate("kmgtp", 1)},
}
_SECOND_UNITS = {
    name: seconds
    for names, seconds in [
        ("s sec second seconds", 1),
        ("m min minute minutes", 60),
        ("h hour hours", 3600),
        ("d day days", 86400),
        ("w week weeks", 604800),
    ]
    for name in names.split()
}


def parse_bytes(text: str) -> int:
    """Return the bytes in `text`. The unit is required, because `256` and `256G` are ambiguous."""
    expected = 'a size with a unit, such as "256GB" or "2 GiB"'
    byte_count = _parse_quantity(text, _BYTE_UNITS, expected)
    if byte_count > MAX_BYTES:
        raise ValueError(f"expected at most {format_bytes(MAX_BYTES)}")
    return int(byte_count)


def parse_seconds(text: str) -> float:
    """Return the seconds in `text`. The unit is required."""
    expected = 'a duration with a unit, such as "90m", "12h" or "3 days"'
    seconds = _parse_quantity(text, _SECOND_UNITS, expected)
    if seconds > MAX_DAYS * _SECOND_UNITS["days"]:
        raise ValueError(f"expected at most {MAX_DAYS} days")
    return float(seconds)


def format_bytes(byte_count: float) -> str:
    """Return `byte_count` with a binary unit, such as `1.5 GiB`."""
    for unit in ("B", "KiB", "MiB", "GiB", "TiB"):
        if byte_count < 1024:
            return f"{byte_count:.0f} {unit}" if unit == "B" else f"{byte_count:.1f} {unit}"
        byte_count /= 1024
    return f"{byte_count:.1f} PiB"


def format_seconds(seconds: float) -> str:
    """Return `seconds` in its two largest units, such as `3h 05m`."""
    if seconds < 60:
        return f"{seconds:.3g}s"
    minutes, whole_seconds = divmod(round(seconds), 60)
    hours, minutes = divmod(minutes, 60)
    days, hours = divmod(hours, 24)
    if days:
        return f"{days}d {hours:02}h"
    return f"{hours}h {minutes:02}m" if hours else f"{minutes}m {whole_seconds:02}s"


def _parse_quantity(text: str, units: dict[str, int], expected: str) -> Decimal:
    match = _QUANTITY.fullmatch(text)
    if match is None or match[2].lower() not in units:
        raise ValueError(f"expected {expected}")
    quantity = Decimal(match[1]) * units[match[2].lower()]
    if quantity < 1:
        raise ValueError("expected a value above zero")
    return quantity
