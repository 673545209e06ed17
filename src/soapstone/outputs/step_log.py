"""`steps.jsonl` and the TensorBoard events: one entry per committed step, without repeats."""

import os
import time
from array import array
from collections.abc import Iterator, Sequence
from typing import IO, Self

import msgspec

from soapstone.data.schedule import SampleSchedule
from soapstone.outputs.directory import OutputDirectory
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.skip_steps import check_skip_steps
from soapstone.spec.job import Job
from soapstone.spec.metrics import OptimizerScalars, StepMetrics

_GROUP_SAMPLES = 1 << 12
"""The sample order is computed for this many samples at once, since each call has a fixed cost."""

SCALAR_NAMES = (
    "loss",
    "validation_loss",
    "gradient_norm",
    "learning_rate",
    "target_tokens",
    "node_count",
)


class StepLine(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One line of `steps.jsonl`."""

    step: int
    loss: float | None
    validation_loss: float | None = None
    validation_losses: dict[str, float] = {}
    gradient_norm: float | None
    gradient_exponent: int = 0
    next_gradient_exponent: int = 0
    optimizer_scalars: OptimizerScalars = OptimizerScalars()
    learning_rate: float
    target_tokens: int
    masked_tokens: int = 0
    statistics: dict[str, tuple[float, ...]] = {}
    samples: list[tuple[int | str, ...]]
    digest: str
    node_count: int
    committed_at: float


def get_named_validation_losses(job: Job, metrics: StepMetrics) -> dict[str, float]:
    """Return the validation loss of each source, by name."""
    parts = job.validation.parts if job.validation else ()
    losses = zip(parts, metrics.validation_losses, strict=False)
    return {part.name: loss for part, loss in losses if part.name and loss is not None}


def build_step_lines(
    job: Job, rows: Sequence[HistoryRow], schedule: SampleSchedule | None = None
) -> Iterator[StepLine]:
    """Yield the lines of the committed `rows`, whose steps may have gaps.

    Repeated calls should pass the job's `schedule`, which is slow to build with many phases.
    """
    schedule = schedule or SampleSchedule(job)
    batch_sizes = [phase.global_batch_size for phase in job.mixture.phases] if job.mixture else []
    group_size = max(1, _GROUP_SAMPLES // max(batch_sizes, default=job.global_batch_size))
    for group in (rows[start : start + group_size] for start in range(0, len(rows), group_size)):
        step_samples = schedule.get_steps(row.metrics.step for row in group)
        for row, samples in zip(group, step_samples, strict=True):
            metrics = msgspec.structs.asdict(row.metrics)
            metrics["validation_losses"] = get_named_validation_losses(job, row.metrics)
            metrics["statistics"] = dict(row.metrics.statistics)
            yield StepLine(
                **metrics,
                samples=list(schedule.list_labels(samples)),
                digest=row.digest,
                node_count=row.node_count,
                committed_at=row.committed_at,
            )


def check_logged_skip_steps(directory: OutputDirectory, job: Job) -> None:
    """Raise InputError unless `job` skips exactly the steps that `steps.jsonl` has as skipped.

    `job.json` cannot decide that, because an update may have changed `skip_steps` since.
    """
    skipped_steps = []
    last_step = job.start_step
    with directory.steps_path.open("rb") as file:
        for line in _iterate_intact_lines(file, job.start_step):
            last_step = line.step
            # A step without samples or targets has no loss, whether or not it is listed.
            needs_listing = line.samples and not line.masked_tokens
            if line.loss is None and (needs_listing or line.step in job.skip_steps):
                skipped_steps.append(line.step)
    check_skip_steps(msgspec.structs.replace(job, skip_steps=tuple(skipped_steps)), job, last_step)


def _iterate_intact_lines(file: IO[bytes], start_step: int) -> Iterator[StepLine]:
    """Yield the consecutive steps after `start_step`, up to the first damaged line."""
    for step, text in enumerate(file, start_step + 1):
        try:
            line = msgspec.json.decode(text, type=StepLine)
        except ValueError:
            return
        if line.step != step or not text.endswith(b"\n"):
            return
        yield line


class StepLog:
    """A context manager that appends steps after `last_step`, the last one already in the file.

    The controller's history is the durable copy, so the files are never fsynced. On opening,
    `steps.jsonl` is cut at its first damaged line and the events are rebuilt from the rest. The
    rebuilt events have the same bytes, so a running TensorBoard continues where it was. It keeps a
    read position for each file name, so the events of another history get another name.
    Earlier files are emptied, because its Python reader never advances from a deleted one.
    """

    def __init__(self, directory: OutputDirectory, job: Job) -> None:
        self._job = job
        self._directory = directory
        self._schedule = SampleSchedule(job)
        self.last_step = job.start_step
        self._digest_hashes = array("q")
        self._event_file: IO[bytes] | None = None
        directory.events_path.mkdir(exist_ok=True)
        self._lines = directory.steps_path.open("a+b")
        self._replay_lines(job.last_step)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._lines.close()
        self._close_events()

    def append_rows(self, rows: Sequence[HistoryRow]) -> None:
        """Append the consecutive `rows` that follow `last_step`."""
        for line in build_step_lines(self._job, rows, self._schedule):
            self._lines.write(msgspec.json.encode(line) + b"\n")
            self._lines.flush()
            self._record_line(line)
        self._flush_events()

    def find_differing_step(self, rows: Sequence[HistoryRow]) -> int | None:
        """Return the first step of `rows` that the file has with another digest, if any."""
        for row in rows:
            index = row.metrics.step - self._job.start_step - 1
            if index < len(self._digest_hashes) and self._digest_hashes[index] != hash(row.digest):
                return row.metrics.step
        return None

    def remove_steps_after(self, step: int) -> None:
        """Remove the lines and events of all steps after `step`."""
        if step < self.last_step:
            self._close_events()
            for path in self._directory.list_event_files():
                os.truncate(path, 0)
            self._replay_lines(step)

    def _replay_lines(self, last_step: int) -> None:
        """Record the intact lines up to `last_step`, and cut the file after them."""
        self.last_step, self._digest_hashes = self._job.start_step, array("q")
        self._lines.seek(0)
        byte_count = 0
        for line in _iterate_intact_lines(self._lines, self._job.start_step):
            if line.step > last_step:
                break
            self._record_line(line)
            byte_count = self._lines.tell()
        self._lines.truncate(byte_count)
        self._flush_events()

    def _record_line(self, line: StepLine) -> None:
        if self._event_file is None:
            self._open_events(line)
        event = self._event_type(wall_time=line.committed_at, step=line.step)
        for name in SCALAR_NAMES:
            if (value := getattr(line, name)) is not None:
                event.summary.value.add(tag=name, simple_value=value)
        for name, loss in line.validation_losses.items():
            event.summary.value.add(tag=f"validation_losses/{name}", simple_value=loss)
        for name, values in line.statistics.items():
            for index, value in enumerate(values):
                tag = f"{name}/{index}" if len(values) > 1 else name
                event.summary.value.add(tag=tag, simple_value=value)
        self._events.write(event.SerializeToString())
        self.last_step = line.step
        self._digest_hashes.append(hash(line.digest))

    def _open_events(self, first_line: StepLine) -> None:
        """Rewrite the event file of the run that has `first_line`, and empty those of others."""
        # TensorBoard takes 0.1 s to import, which would delay the start of a cluster.
        from tensorboard.compat.proto.event_pb2 import Event, SessionLog
        from tensorboard.summary.writer.record_writer import RecordWriter

        suffix = f".soapstone-{hash_bytes(msgspec.json.encode(first_line))[:12]}"
        path = self._directory.events_path / f"events.out.tfevents.{time.time():.6f}{suffix}"
        for old_path in self._directory.list_event_files():
            if old_path.suffix == suffix and old_path.stat().st_size:
                path = old_path
            else:
                os.truncate(old_path, 0)
        self._event_file = path.open("wb")
        self._events = RecordWriter(self._event_file)
        self._event_type = Event
        self._events.write(Event(file_version="brain.Event:2").SerializeToString())
        # TensorBoard discards an earlier run's events when it reads a start.
        start = Event(wall_time=first_line.committed_at, session_log=SessionLog(status="START"))
        self._events.write(start.SerializeToString())

    def _flush_events(self) -> None:
        if self._event_file is not None:
            self._event_file.flush()

    def _close_events(self) -> None:
        if self._event_file is not None:
            self._event_file.close()
        self._event_file = None
