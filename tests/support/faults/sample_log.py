"""A log of the samples that workers compute, which `steps.jsonl` only derives from the job."""

import contextlib
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace
from weakref import WeakKeyDictionary

import msgspec

from soapstone.runtime.kept_work import KeptWork
from soapstone.runtime.step_ledger import StepLedger
from soapstone.runtime.worker import _Worker
from tests.support.faults.patches import wrap_function


class LoggedSums(msgspec.Struct, array_like=True):
    """The (stage, rank, epoch, index) of each sample whose terms a node gives to a step.

    An overflow causes a higher `attempt`. The node may have computed them in earlier generations.
    `parts` has each (stage, rank) of the whole plan, so that one which logs nothing is noticed.
    """

    job_id: str
    generation: int
    step: int
    attempt: int
    samples: list[tuple[int, int, int, int]]
    parts: set[tuple[int, int]]


def install_sample_log(node_directory: Path):
    """Make the node's workers log what their accumulators hold after the passes of each step."""
    current = SimpleNamespace(start=None, attempt=0)
    samples_by_ledger = WeakKeyDictionary()

    def train_job(original, worker):
        current.start = worker._start
        current.attempt = 0
        return original(worker)

    def finish_unit(original, ledger, unit, context):
        if not unit.is_repeated:
            tokens = context.batch
            samples_by_ledger.setdefault(ledger, []).extend(
                (unit.unit[0], int(tokens.epochs[row]), int(tokens.sample_indices[row]))
                for row in tokens.sample_boundaries[:-1]
            )
        return original(ledger, unit, context)

    def finish_passes(original, kept_work, ledger):
        start = current.start
        current.attempt += 1
        roles = kept_work._lowering.roles[start.node_index]
        samples = [(s, roles[s][1], *sample) for s, *sample in samples_by_ledger.get(ledger, ())]
        all_roles = kept_work._lowering.roles.values()
        parts = {(stage, rank) for item in all_roles for stage, (_, rank) in item.items()}
        key = start.job_id, start.generation, ledger.step
        entry = LoggedSums(*key, current.attempt, samples, parts)
        with node_directory.with_suffix(".samples").open("ab") as log:
            log.write(b"\n" + msgspec.json.encode(entry))
        return original(kept_work, ledger)

    wrap_function(_Worker, "_train_job", train_job)
    wrap_function(StepLedger, "finish_unit", finish_unit)
    wrap_function(KeptWork, "finish_passes", finish_passes)


def read_computed_samples(cluster_directory: Path):
    """Return the last attempt at each (job id, generation, step): samples by (stage, rank)."""
    attempts = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    for path in cluster_directory.glob("*.samples"):
        for line in path.read_bytes().splitlines():
            with contextlib.suppress(msgspec.DecodeError):  # A kill can truncate a line.
                entry = msgspec.json.decode(line, type=LoggedSums)
                parts = attempts[entry.job_id, entry.generation, entry.step][entry.attempt]
                for part in entry.parts:
                    parts.setdefault(part, [])
                for stage, rank, epoch, index in entry.samples:
                    parts[stage, rank].append((epoch, index))
    return {key: dict(parts[max(parts)]) for key, parts in attempts.items()}
