"""Simulates fixed shares and run-time routing on the same traces of node speeds.

    python -m benchmarks.drifting_speeds

The real task policy drives a model of a single-stage plan without communication. Each figure is the
total time over that of perfectly divisible work.
"""

from math import exp
from random import Random

from tests.support.policy_cluster import build_data_parallel

SIMULATED_NODES = 32
STEP_COUNT = 150
TRACES = {"steady": (0.02, 0.0), "jitter": (0.1, 0.0), "drift": (0.02, 0.04), "both": (0.1, 0.06)}
"""The deviation of a node's speed from step to step, and that of each step of its random walk."""


def compare_policies(share: int, jitter: float, drift: float) -> list[float]:
    """Return the relative times of both policies with `share` micro-batches a node."""
    cluster = build_data_parallel(SIMULATED_NODES)
    random = Random(0)
    levels = [0.0] * SIMULATED_NODES
    totals = [0.0, 0.0]
    ideal = 0.0
    for _ in range(STEP_COUNT):
        levels = [0.95 * level + random.gauss(0, drift) for level in levels]
        speeds = [exp(level + random.gauss(0, jitter)) for level in levels]
        totals[0] += share / min(speeds)
        totals[1] += cluster.run_step(SIMULATED_NODES * share, lambda n, _, s=speeds: 1 / s[n])
        ideal += SIMULATED_NODES * share / sum(speeds)
    return [total / ideal for total in totals]


def main() -> None:
    """Print a table in Markdown."""
    print("| Micro-batches a node | Speeds | Fixed | Routed |")
    print("|---|---|---|---|")
    for share in (3, 4, 8, 16):
        for name, trace in TRACES.items():
            cells = " | ".join(f"{value:.3f}" for value in compare_policies(share, *trace))
            print(f"| {share} | {name} | {cells} |")


if __name__ == "__main__":
    main()
