"""`steps.jsonl` and the TensorBoard events: one entry per committed step, without repeats."""

from collections.abc import Iterator, Sequence
from typing import IO, Self

import msgspec

from soapstone.data.schedule import SampleSchedule
from soapstone.outputs.directory import OutputDirectory
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.skip_steps import check_skip_steps
from soapstone.spec.job import Job
from soapstone.spec.metrics import StepMetrics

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
    learning_rate: float
    target_tokens: int
    samples: list[tuple[int | str, ...]]
    digest: str
    node_count: int
    committed_at: float


def name_validation_losses(job: Job, metrics: StepMetrics) -> dict[str, float]:
    """Return the validation loss of each source, by name."""
    parts = job.validation.parts if job.validation else ()
    losses = zip(parts, metrics.validation_losses, strict=False)
    return {part.name: loss for part, loss in losses if part.name}


def build_step_lines(job: Job, rows: Sequence[HistoryRow]) -> Iterator[StepLine]:
    """Yield the lines of the committed `rows`, whose steps may have gaps."""
    schedule = SampleSchedule(job)
    batch_sizes = [phase.global_batch_size for phase in job.mixture.phases] if job.mixture else []
    group_size = max(1, _GROUP_SAMPLES // max(batch_sizes, default=job.global_batch_size))
    for group in (rows[start : start + group_size] for start in range(0, len(rows), group_size)):
        step_samples = schedule.get_steps(row.metrics.step for row in group)
        for row, samples in zip(group, step_samples, strict=True):
            metrics = msgspec.structs.asdict(row.metrics)
            metrics["validation_losses"] = name_validation_losses(job, row.metrics)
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
            # A step without samples has no loss, whether or not it is listed.
            if line.loss is None and (line.samples or line.step in job.skip_steps):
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
    rebuilt events have the same bytes, so a running TensorBoard continues where it was.
    """

    def __init__(self, directory: OutputDirectory, job: Job) -> None:
        # TensorBoard takes 0.1 s to import, which would delay the start of a cluster.
        from tensorboard.compat.proto.event_pb2 import Event
        from tensorboard.summary.writer.record_writer import RecordWriter

        self._job, self._event_type = job, Event
        self.last_step = job.start_step
        directory.events_path.mkdir(exist_ok=True)
        self._lines = directory.steps_path.open("a+b")
        self._events = RecordWriter(directory.event_file_path.open("wb"))
        self._events.write(Event(file_version="brain.Event:2").SerializeToString())
        self._lines.truncate(self._replay_intact_lines())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._lines.close()
        self._events.close()

    def append_rows(self, rows: Sequence[HistoryRow]) -> None:
        """Append the consecutive `rows` that follow `last_step`."""
        for line in build_step_lines(self._job, rows):
            self._lines.write(msgspec.json.encode(line) + b"\n")
            self._lines.flush()
            self._record_line(line)
        self._events.flush()

    def _replay_intact_lines(self) -> int:
        """Record each intact line, and return their total size in bytes."""
        self._lines.seek(0)
        byte_count = 0
        for line in _iterate_intact_lines(self._lines, self._job.start_step):
            self._record_line(line)
            byte_count = self._lines.tell()
        return byte_count

    def _record_line(self, line: StepLine) -> None:
        event = self._event_type(wall_time=line.committed_at, step=line.step)
        for name in SCALAR_NAMES:
            if (value := getattr(line, name)) is not None:
                event.summary.value.add(tag=name, simple_value=value)
        for name, loss in line.validation_losses.items():
            event.summary.value.add(tag=f"validation_losses/{name}", simple_value=loss)
        self._events.write(event.SerializeToString())
        self.last_step = line.step
