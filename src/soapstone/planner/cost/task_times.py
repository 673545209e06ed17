"""The task times and in-flight counts from which a plan's slots follow."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import accumulate
from math import ceil

from soapstone.planner.cost.hardware import Hardware
from soapstone.planner.cost.stage_profile import PhaseProfile, get_traffic_usage
from soapstone.program.schedule import Routes, StageTiming, get_useful_in_flight
from soapstone.spec.plan import Phase, Stage

_SHARE_MARGIN = 1.25
"""A replica gets the slots for this multiple of its share, which grows when another slows down."""


def list_stage_timings(
    hardware: Hardware, stages: Sequence[Stage], profiles: Sequence[Sequence[PhaseProfile]]
) -> list[StageTiming]:
    """Return each stage's task times, with the CPU time of its transfers to other stages."""
    moved_bytes = [[0.0] * len(Phase) for _ in stages]
    transfer_seconds = [hardware.round_trip_seconds] * len(stages)
    for source, stage_profiles in enumerate(profiles):
        for phase, profile in enumerate(stage_profiles):
            for target, traffic in profile.outbound.items():
                byte_count = sum(byte_count for byte_count, _ in traffic.values())
                moved_bytes[source][phase] += byte_count / stages[source].width
                moved_bytes[target][phase] += byte_count / stages[target].width
                if phase == Phase.FORWARD:
                    ends = stages[source].replicas[0], stages[target].replicas[0]
                    usage = get_traffic_usage(hardware, traffic, *ends)
                    transfer_seconds[target] += max(usage.values(), default=0.0)
    timings = []
    for index, stage in enumerate(stages):
        task_seconds = [
            [
                sum(profiles[index][phase].get_seconds(hardware, nodes))
                + moved_bytes[index][phase] * _get_core_seconds_per_byte(hardware, nodes)
                for phase in range(2 + stage.defer_weight_gradients)
            ]
            for nodes in stage.replicas
        ]
        timings.append(StageTiming(task_seconds, transfer_seconds[index]))
    return timings


def _get_core_seconds_per_byte(hardware: Hardware, nodes: Sequence[int]) -> float:
    specs = map(hardware.nodes.__getitem__, nodes)
    return max(spec.network_cpu_seconds_per_gb / spec.cores for spec in specs) * 1e-9


def list_useful_in_flight(
    stages: Sequence[Stage],
    timings: Sequence[StageTiming],
    routes: Routes,
    lane_count: int,
    is_steady: bool = False,
) -> tuple[tuple[int, ...], ...]:
    """Return for each replica of each stage the most micro-batches that are worth holding.

    With `is_steady`, leave out those whose weight gradients only fill the pipeline's drain.
    """
    shares = [Counter(route) for route in routes]
    busy_seconds: dict[int, float] = defaultdict(float)
    deferred_seconds: dict[tuple[int, ...], float] = defaultdict(float)
    forward, backward = [], []
    for stage, (task_seconds, transfer), counts in zip(stages, timings, shares, strict=True):
        for replica, count in counts.items():
            for node in stage.replicas[replica]:
                busy_seconds[node] += count * sum(task_seconds[replica])
            deferred_seconds[stage.replicas[replica]] += sum(task_seconds[replica][2:])
        forward.append(transfer + max(task_seconds[replica][0] for replica in counts))
        backward.append(transfer + max(task_seconds[replica][1] for replica in counts))
    returns, step_seconds = list(accumulate(backward, initial=0.0)), max(busy_seconds.values())
    limits = []
    for index, stage in enumerate(stages):
        # A slot is taken while the previous stage still computes.
        absent_seconds = sum(forward[index + 1 :]) + returns[-1] - returns[index + 1]
        absent_seconds += forward[index - 1] if index else 0.0
        margin = _SHARE_MARGIN if len(stage.replicas) > 1 and not is_steady else 1.0
        row = []
        for replica, nodes in enumerate(stage.replicas):
            drain_seconds = deferred_seconds[nodes] if is_steady else returns[index]
            drain_seconds *= stage.defer_weight_gradients
            share = min(len(routes[0]), ceil(margin * shares[index][replica]))
            count = get_useful_in_flight(absent_seconds, drain_seconds, step_seconds, share)
            row.append(max(count, min(share, count + (lane_count - 1) * (stage.width > 1))))
        limits.append(tuple(row))
    return tuple(limits)
