"""Random schedules, and a router with the replicas of a single stage."""

import heapq

from soapstone.program.router import ReplicaLoad, Router
from soapstone.spec.plan import Schedule


def draw_schedule(generator, plan):
    """Return a random schedule for the strategy of `plan`, with down to one slot a replica."""
    return Schedule(
        micro_batch_count=generator.choice([1, 2, plan.schedule.micro_batch_count, 9]),
        slot_counts=tuple(
            tuple(generator.choice([1, 1, 2, 5]) for _ in stage.replicas)
            for stage in plan.strategy.stages
        ),
        forward_slice_counts=tuple(generator.randint(1, 5) for _ in range(generator.randint(0, 3))),
        workspace_count=generator.randint(1, 3),
        weight_gradient_batch_size=generator.randint(1, 3),
    )


def simulate_routing(replica_count, micro_batch_count, get_seconds, previous_seconds):
    """Return the step's time and each replica's micro-batches. Update `previous_seconds`."""
    router = Router(0, 1, [1] * replica_count, micro_batch_count)
    for micro_batch in range(micro_batch_count):
        router.add_micro_batch(micro_batch)
    taken = [[] for _ in range(replica_count)]
    end_times = [0.0] * replica_count
    reports = [
        (0.0, replica, ReplicaLoad(0, 0, 0.0, previous_seconds.get(replica)))
        for replica in range(replica_count)
    ]
    while reports:
        now, reporter, load = heapq.heappop(reports)
        router.update_load(reporter, load)
        for micro_batch, replica in router.pop_grants():
            taken[replica].append(micro_batch)
            count = len(taken[replica])
            seconds = get_seconds(replica)
            previous_seconds[replica] = seconds
            start_time = max(now, end_times[replica])
            end_times[replica] = start_time + seconds
            forwarded = ReplicaLoad(count, count - 1, 2 * seconds / 3, seconds)
            heapq.heappush(reports, (start_time + seconds / 3, replica, forwarded))
            finished = ReplicaLoad(count, count, 0.0, seconds)
            heapq.heappush(reports, (end_times[replica], replica, finished))
    assert router.is_finished
    return max(end_times), taken
