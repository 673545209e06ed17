"""Named points in the code at which tests inject faults. Only Python code can set a handler."""

from collections.abc import Callable

_handlers: dict[str, Callable[..., object]] = {}


def reach_failpoint(name: str, **values: object) -> None:
    """Call the handler of `name` with `values`, if one is set. It may raise, block or edit them."""
    if handler := _handlers.get(name):
        handler(**values)


def set_failpoint(name: str, handler: Callable[..., object]) -> None:
    """Set the handler of `name` in this process and in its later forks."""
    _handlers[name] = handler


def clear_failpoints() -> None:
    """Remove all handlers."""
    _handlers.clear()


def has_failpoint(name: str) -> bool:
    """Return whether `name` has a handler, for a failpoint that is costly to reach."""
    return name in _handlers
