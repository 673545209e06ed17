"""Bounds the fields of a job's record. No write of a record that etcd refuses could be settled."""

from typing import Any

from msgspec.structs import replace

from soapstone.protocol.checkpoint import CheckpointMetadata
from soapstone.protocol.record import Pin

MAX_REASON_LENGTH = 4000
MAX_PINNED_LOSS_COUNT = 16
# A store's record has 32 KiB, of which this many statistics take 9.
MAX_CONFIRMED_STATISTIC_COUNT = 1024


def bound_changes(changes: dict[str, Any]) -> dict[str, Any]:
    """Return `changes` of a record with short reasons, and pins without long lists of losses."""
    bounded = dict(changes)
    if "reason" in changes:
        bounded["reason"] = _shorten_reason(changes["reason"])
    if recomputation := changes.get("recomputation"):
        bounded["recomputation"] = replace(
            recomputation,
            error=_shorten_reason(recomputation.error),
            backup_error=_shorten_reason(recomputation.backup_error),
        )
    if "pins" in changes:
        bounded["pins"] = tuple(map(_shorten_pin, changes["pins"]))
    return bounded


def _shorten_reason(reason: str | None) -> str | None:
    return reason and shorten_text(reason, MAX_REASON_LENGTH)


def shorten_text(text: str, max_length: int) -> str:
    """Return `text` in `max_length` characters, with both ends: the cause follows a long path."""
    if len(text) <= max_length:
        return text
    length = max_length // 2 - 2
    return f"{text[:length]}...{text[-length:]}"


def shorten_confirmed(checkpoint: CheckpointMetadata) -> CheckpointMetadata:
    """Return `checkpoint` without statistics that would not fit in the record of a store."""
    metrics = checkpoint.row.metrics
    if sum(len(values) for _, values in metrics.statistics) <= MAX_CONFIRMED_STATISTIC_COUNT:
        return checkpoint
    return replace(checkpoint, row=replace(checkpoint.row, metrics=replace(metrics, statistics=())))


def _shorten_pin(pin: Pin) -> Pin:
    """Return `pin` without statistics or a long list of losses, which the job's history has."""
    checkpoint = pin.stored.checkpoint
    metrics = replace(checkpoint.row.metrics, statistics=())
    if len(metrics.validation_losses) > MAX_PINNED_LOSS_COUNT:
        metrics = replace(metrics, validation_losses=())
    row = replace(checkpoint.row, metrics=metrics)
    return replace(pin, stored=replace(pin.stored, checkpoint=replace(checkpoint, row=row)))
