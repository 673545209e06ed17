"""A log of the samples that workers compute, which `steps.jsonl` only derives from the job."""

import contextlib
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import msgspec

from soapstone.runtime.engine import Engine
from soapstone.runtime.executor import Executor
from soapstone.runtime.worker import _Worker
from soapstone.spec.mode import Mode
from tests.faults.patches import wrap_function


class LoggedBatch(msgspec.Struct, array_like=True):
    """The (epoch, index) of each sample of a micro-batch. An overflow causes a higher `attempt`."""

    job_id: str
    generation: int
    step: int
    attempt: int
    samples: tuple[tuple[int, int], ...]


def install_sample_log(node_directory: Path):
    """Make the node's workers log each training micro-batch before its first pass."""
    current = SimpleNamespace(start=None, step=None, attempt=0)

    def train_job(original, worker):
        current.start = worker._start
        return original(worker)

    def compute_gradients(original, engine, step, scale):
        current.step, current.attempt = step, current.attempt + 1
        return original(engine, step, scale)

    def bind_micro_batch(original, executor, slot, batch, settings):
        bound = original(executor, slot, batch, settings)
        if settings.mode is Mode.TRAINING:
            tokens, start = bound.source.tokens, current.start
            rows = tokens.sample_boundaries[:-1]
            samples = tuple((int(tokens.epochs[r]), int(tokens.sample_indices[r])) for r in rows)
            entry = LoggedBatch(
                start.job_id, start.generation, current.step, current.attempt, samples
            )
            with node_directory.with_suffix(".samples").open("ab") as log:
                log.write(b"\n" + msgspec.json.encode(entry))
        return bound

    wrap_function(_Worker, "train_job", train_job)
    wrap_function(Engine, "compute_gradients", compute_gradients)
    wrap_function(Executor, "_bind_micro_batch", bind_micro_batch)


def read_computed_samples(cluster_directory: Path):
    """Return the samples of the last attempt at each (job id, generation, step).

    A micro-batch counts once, also if several nodes compute parts of it.
    """
    batches = defaultdict(lambda: defaultdict(set))
    for path in cluster_directory.glob("*.samples"):
        for line in path.read_bytes().splitlines():
            with contextlib.suppress(msgspec.DecodeError):  # A kill can truncate a line.
                entry = msgspec.json.decode(line, type=LoggedBatch)
                key = entry.job_id, entry.generation, entry.step
                batches[key][entry.attempt].add(entry.samples)
    return {
        key: [sample for samples in attempts[max(attempts)] for sample in samples]
        for key, attempts in batches.items()
    }
