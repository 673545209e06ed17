"""Simulates fixed shares, measured shares and reassignment on the same traces of node speeds.

    python -m benchmarks.drifting_speeds

The controller's and the dispatcher's real decisions drive a model of a single-stage plan without
communication. Each figure is the total time over that of perfectly divisible work.
"""

from math import exp
from random import Random

from tests.support.adaptation import ClosedLoop, simulate_dispatch

SIMULATED_NODES, STEP_COUNT = 32, 150
TRACES = {"steady": (0.02, 0.0), "jitter": (0.1, 0.0), "drift": (0.02, 0.04), "both": (0.1, 0.06)}
"""The deviation of a node's speed from step to step, and that of each step of its random walk."""


def compare_policies(share: int, jitter: float, drift: float) -> list[float]:
    """Return the relative times of the three policies with `share` micro-batches a node."""
    loop, random = ClosedLoop(SIMULATED_NODES, SIMULATED_NODES * share), Random(0)
    levels, previous_seconds = [0.0] * SIMULATED_NODES, {}
    totals, ideal = [0.0, 0.0, 0.0], 0.0
    for _ in range(STEP_COUNT):
        levels = [0.95 * level + random.gauss(0, drift) for level in levels]
        speeds = [exp(level + random.gauss(0, jitter)) for level in levels]
        counts = [loop.counts.get(name, 0) for name in loop.names]
        totals[0] += share / min(speeds)
        totals[1] += loop.run_step(dict(zip(loop.names, speeds, strict=True)))
        totals[2] += simulate_dispatch(counts, lambda n, s=speeds: 1 / s[n], previous_seconds)[0]
        ideal += SIMULATED_NODES * share / sum(speeds)
    return [total / ideal for total in totals]


def main() -> None:
    """Print a table in Markdown."""
    print("| Micro-batches a node | Speeds | Fixed | Measured shares | With reassignment |")
    print("|---|---|---|---|---|")
    for share in (3, 4, 8, 16):
        for name, trace in TRACES.items():
            cells = " | ".join(f"{value:.3f}" for value in compare_policies(share, *trace))
            print(f"| {share} | {name} | {cells} |")


if __name__ == "__main__":
    main()
