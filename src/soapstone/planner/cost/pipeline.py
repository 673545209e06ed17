"""The times at which groups of replicas end a wave of micro-batches, under the workers' priorities.

Each phase of a stage is one block of work. It starts when the first micro-batch has arrived and
the group has ended the blocks of higher priority, and it ends no sooner than the last micro-batch.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost.operator_costs import Array


class WaveStage(NamedTuple):
    """A stage of `group`. A replica works `*_seconds` on the wave, and `*_latency` on each task.

    The next stage can start `first_latency` after the first forward task starts. Inputs take
    `transfer_seconds`. `flush_overlap` of the flush precedes the end of the stage's work.
    """

    group: int
    forward_seconds: float
    backward_seconds: float
    deferred_seconds: float
    first_latency: float
    forward_latency: float
    backward_latency: float
    deferred_latency: float
    transfer_seconds: float
    fetch_seconds: float
    flush_seconds: float
    flush_overlap: float


class WaveEnds(NamedTuple):
    """When each group could have sent its gradients, and when the last micro-batch's are sent.

    The last micro-batch returns to the first stage `spread_seconds` after the first.
    """

    group_times: Array
    path_time: float
    spread_seconds: float


def distribute_work(times: Array, speeds: Array, seconds: float) -> Array:
    """Return `times` after the earliest groups have taken `seconds` of the work of every group."""
    order = times.argsort()
    levels = ((times * speeds)[order].cumsum() + seconds * speeds.sum()) / speeds[order].cumsum()
    return np.maximum(times, levels.min())


def run_wave(
    stages: Sequence[WaveStage],
    head: WaveStage | None,
    start_times: Array,
    store_seconds: Array,
    speeds: Array,
) -> WaveEnds:
    """Return the ends of groups with `speeds` that are free at `start_times`, and share `head`.

    Fetches share the links with the previous step's state, which needs them for `store_seconds`.
    """
    clocks: list[float] = start_times.tolist()
    fetch_times = [0.0] * len(clocks)
    first = last = 0.0
    for stage in stages:
        group = stage.group
        fetch_times[group] += stage.fetch_seconds
        # The first task needs the weights of its last operator only near its end.
        fetch_time = fetch_times[group] - min(stage.fetch_seconds, stage.forward_latency) / 2
        fetch_time += min(fetch_times[group], store_seconds[group])
        start = max(first + stage.transfer_seconds, fetch_time, clocks[group])
        clocks[group] = start + stage.forward_seconds
        first = start + stage.first_latency
        last = max(last + stage.transfer_seconds + stage.forward_latency, first, clocks[group])
    if head:
        latency = 2 * head.transfer_seconds + head.forward_latency + head.backward_latency
        first = max(first, min(clocks), max(fetch_times) + head.fetch_seconds)
        seconds = head.forward_seconds + head.backward_seconds
        ends = distribute_work(np.maximum(clocks, first), speeds, seconds)
        clocks = np.where(ends > first, ends, clocks).tolist()
        last = head_time = max(last + latency, ends.min())
        first += latency
    # Input gradients go first, forward tasks second, and weight gradients fill the gaps.
    backward_clocks = [0.0] * len(clocks)
    urgent_clocks = clocks.copy()
    path_time = 0.0
    for stage in reversed(stages):
        group = stage.group
        start = max(first, backward_clocks[group])
        backward_clocks[group] = start + stage.backward_seconds
        urgent_clocks[group] = max(urgent_clocks[group], start) + stage.backward_seconds
        clocks[group] = max(clocks[group], start) + stage.backward_seconds + stage.deferred_seconds
        last = max(last + stage.backward_latency, urgent_clocks[group])
        latency = stage.deferred_latency or stage.backward_latency
        flush_seconds = stage.flush_seconds - min(stage.flush_seconds, latency) / 2
        path_time = max(path_time, last + stage.deferred_latency + flush_seconds)
        first = start + stage.backward_latency + stage.transfer_seconds
        last += stage.transfer_seconds
    # A group's later stages end first, and their flushes overlap the work of its earlier ones.
    tails = [0.0] * len(clocks)
    backlogs = [0.0] * len(clocks)
    for stage in stages:
        backlogs[stage.group] += stage.flush_seconds
        tails[stage.group] = max(tails[stage.group], backlogs[stage.group] - stage.flush_overlap)
        backlogs[stage.group] -= stage.deferred_seconds or stage.backward_seconds
    if head:
        tails = np.maximum(tails, np.add(backlogs, head.flush_seconds)).tolist()
        path_time = max(path_time, head_time + head.flush_seconds)
    return WaveEnds(np.add(clocks, tails), path_time, last - first)
