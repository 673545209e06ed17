"""Sizes and durations are printed in readable units."""

from soapstone.spec.units import format_bytes, format_seconds, parse_seconds


def test_format_bytes():
    assert [format_bytes(size) for size in (5, 1536, 2**31)] == ["5 B", "1.5 KiB", "2.0 GiB"]


def test_format_seconds():
    texts = [format_seconds(seconds) for seconds in (0.0123, 65, 3900, 90000)]
    assert texts == ["0.0123s", "1m 05s", "1h 05m", "1d 01h"]


def test_parse_seconds():
    assert [parse_seconds(text) for text in ("90m", "1.5 h", "3 days")] == [5400, 5400, 259200]
