"""The files of a run: one trace of events for each machine, and the coordinator's summary."""

import lzma
import os
import time
from pathlib import Path

import msgspec

from soapstone.protocol.checkpoint import HistoryRow
from soapstone.spec.cluster import Cluster
from soapstone.spec.plan import Plan
from soapstone.spec.precision import Precision

SUMMARY_NAME = "summary.json"
TRACE_SUFFIX = ".trace"
COMPRESSED_SUFFIX = ".trace.xz"


class Event(msgspec.Struct, frozen=True, array_like=True):
    """Something that ended at the Unix time `time`. The machines' clocks must be synchronized."""

    time: float
    name: str
    generation: int = 0
    step: int = 0
    values: dict[str, float] = {}


class Summary(msgspec.Struct, kw_only=True):
    """What the coordinator observed. `plans` and `peak_memory_bytes` are by generation.

    `predicted_seconds` is by step: the prediction that the job's status reported with that step.
    """

    precision: Precision
    submitted_at: float
    accepted_at: float
    cluster: Cluster
    rows: list[HistoryRow] = []
    plans: dict[int, Plan] = {}
    peak_memory_bytes: dict[int, int] = {}
    predicted_seconds: dict[int, float] = {}
    status_seconds: list[float] = []


class TraceWriter:
    """Appends events to `path`. Several threads and processes may share the file."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def record_event(
        self,
        name: str,
        generation: int = 0,
        step: int = 0,
        values: dict[str, float] | None = None,
        monotonic_time: float | None = None,
    ) -> None:
        """Append an event that ended at `monotonic_time`, which defaults to the present."""
        age_seconds = 0.0 if monotonic_time is None else time.monotonic() - monotonic_time
        rounded = {key: round(value, 3) for key, value in (values or {}).items()}
        event = Event(round(time.time() - age_seconds, 3), name, generation, step, rounded)
        descriptor = os.open(self._path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
        try:
            os.write(descriptor, msgspec.json.encode(event) + b"\n")
        finally:
            os.close(descriptor)


def read_traces(directory: Path) -> dict[str, list[Event]]:
    """Return the events of each machine that has a trace under `directory`, in order of time."""
    contents = {
        path.name.removesuffix(COMPRESSED_SUFFIX): lzma.decompress(path.read_bytes())
        for path in directory.rglob(f"*{COMPRESSED_SUFFIX}")
    }
    contents |= {path.stem: path.read_bytes() for path in directory.rglob(f"*{TRACE_SUFFIX}")}
    decoder = msgspec.json.Decoder(Event)
    return {
        name: sorted(decoder.decode_lines(content), key=lambda event: event.time)
        for name, content in contents.items()
    }


def read_summary(directory: Path) -> Summary:
    """Return the only summary under `directory`."""
    paths = list(directory.rglob(SUMMARY_NAME))
    if len(paths) != 1:
        raise SystemExit(f"{directory} has {len(paths)} files named {SUMMARY_NAME}, expected 1")
    return msgspec.json.decode(paths[0].read_bytes(), type=Summary)
