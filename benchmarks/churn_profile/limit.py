"""Simulates the goodput that data parallelism can reach under the kills of benchmarks/churn.py.

    python -m benchmarks.churn_profile.limit

The defaults are the measured times of 24 one-core nodes (journal/churn-profile.md).
"""

import argparse
import json
import random

TICK_SECONDS = 0.02


def simulate_goodput(
    options: argparse.Namespace, gap: float, is_divisible: bool, set_up_seconds: float
) -> float:
    """Return the goodput with a kill every `gap` steps. A killed node's part of the step is lost.

    If work `is_divisible`, no node idles while another ends a sample. With `set_up_seconds`, each
    kill stops all nodes for that time after their samples, and only then can returned nodes join.
    """
    generator = random.Random(1)
    sample_ticks = round(options.sample_seconds / TICK_SECONDS)
    exchange_ticks = round(options.exchange_seconds / TICK_SECONDS)
    step_ticks = -(-options.global_batch // options.nodes) * sample_ticks + exchange_ticks
    task_ticks = 1 if is_divisible else sample_ticks
    task_count = options.global_batch * sample_ticks // task_ticks
    started_counts = dict.fromkeys(range(options.nodes), 0)  # Of the nodes in the plan.
    end_ticks = dict.fromkeys(range(options.nodes), 0)
    return_ticks: dict[int, float] = {}
    resume_tick = 0
    step_count = 0
    for tick in range(options.duration * step_ticks):
        is_killed = generator.random() < 1 / (gap * step_ticks)
        if is_killed:
            node = generator.choice([n for n in end_ticks if return_ticks.get(n, 0) <= tick])
            started_counts.pop(node, None)
            return_ticks[node] = tick + options.downtime * step_ticks
            end_ticks[node] = 0
            if set_up_seconds:
                resume_tick = max(tick, *end_ticks.values()) + round(set_up_seconds / TICK_SECONDS)
        if is_killed or not set_up_seconds:
            for node in [node for node, due_tick in return_ticks.items() if due_tick <= tick]:
                del return_ticks[node]
                started_counts[node] = 0
        unstarted_count = task_count - sum(started_counts.values())
        if not unstarted_count and tick >= max(resume_tick, *end_ticks.values()) + exchange_ticks:
            step_count += 1
            started_counts = dict.fromkeys(started_counts, 0)
            unstarted_count = task_count
        idle_nodes = [n for n in started_counts if max(end_ticks[n], resume_tick) <= tick]
        for node in idle_nodes[:unstarted_count]:
            started_counts[node] += 1
            end_ticks[node] = tick + task_ticks
    return round(step_count / options.duration, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--nodes", type=int, default=24)
    add("--global-batch", type=int, default=120)
    add("--sample-seconds", type=float, default=0.94)
    add("--exchange-seconds", type=float, default=0.54, help="the rest of a fault-free step")
    add("--set-up-seconds", type=float, default=0.42)
    add("--downtime", type=float, default=2.23, help="steps from a kill until the node has joined")
    add("--duration", type=int, default=2000, help="in fault-free steps")
    options = parser.parse_args()
    for gap in (2, 1, 0.5):
        goodputs = {
            "divisible_work": simulate_goodput(options, gap, True, 0.0),
            "whole_samples": simulate_goodput(options, gap, False, 0.0),
            "with_set_up": simulate_goodput(options, gap, False, options.set_up_seconds),
        }
        print(json.dumps({"gap": gap, **goodputs}))


if __name__ == "__main__":
    main()
