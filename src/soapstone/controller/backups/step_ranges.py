"""Sets of steps as lists of `range`, which stay small for periodic steps."""

import heapq
from collections.abc import Iterable

from soapstone.protocol.record import StepRanges


def append_step(spans: list[range], step: int) -> None:
    """Add `step` to `spans`, by extending the last one if possible."""
    last = spans[-1] if spans else range(0)
    if len(last) == 1 and last[0] < step:
        spans[-1] = range(last[0], step + 1, step - last[0])
    elif last and step == last[-1] + last.step:
        spans[-1] = range(last.start, step + 1, last.step)
    else:
        spans.append(range(step, step + 1))


def encode_ranges(spans: Iterable[range]) -> StepRanges:
    """Return the stored form of the non-empty `spans`."""
    return tuple((span.start, span.stop, span.step) for span in spans if span)


def list_newest_steps(ranges: Iterable[tuple[int, int, int]], count: int) -> tuple[int, ...]:
    """Return the highest `count` steps of `ranges`, in ascending order."""
    steps = (step for fields in ranges for step in range(*fields)[-count:])
    return tuple(reversed(heapq.nlargest(count, steps)))
