"""Escapes text that another user may have chosen, so that it cannot control a terminal."""


def escape_cell(text: str) -> str:
    """Return `text` as one line of printable characters."""
    return text if text.isprintable() else repr(text)[1:-1]


def escape_controls(text: str) -> str:
    """Return `text` with its lines, and with every other unprintable character escaped."""
    escaped = (c if c.isprintable() or c == "\n" else escape_cell(c) for c in text)
    return text if text.isprintable() else "".join(escaped)
