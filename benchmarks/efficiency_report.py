"""The figures that cluster_efficiency.py prints."""

from collections import Counter
from itertools import pairwise
from statistics import mean

FIRST_TIMED_STEP = 3
MIN_PRINTED_SECONDS = 0.005


def sum_rates(nodes: list[list[float]]) -> float:
    """Return the sum of the nodes' tokens/s at the micro-batch size that is best for it."""
    return max(map(sum, zip(*nodes, strict=True)))


def build_time_table(profiles, compute_seconds: float, worker_fraction: float) -> dict[str, float]:
    """Return the seconds of the mean core in the mean step, by use.

    The nodes with a worker have `worker_fraction` of the cores.
    """
    table = Counter()
    for profile in profiles:
        parts = {f"wait: {reason}": seconds for reason, seconds in profile.wait_seconds.items()}
        parts["tasks, beyond that rate"] = profile.task_seconds
        parts["optimizer and checks outside tasks"] = profile.step_seconds - sum(parts.values())
        for name, seconds in parts.items():
            table[name] += worker_fraction * seconds / len(profiles)
        table["nodes without a worker"] += (
            (1 - worker_fraction) * profile.step_seconds / len(profiles)
        )
    table["tasks, beyond that rate"] -= compute_seconds
    return {"compute at the stand-alone rate": compute_seconds} | dict(table.most_common())


def build_report(observer, rows, cluster, rates, core_seconds_per_gb: float | None) -> dict:
    """Return the efficiency of `rows`. `rates` has each node's, by the time of the measurement.

    The roofline is the efficiency of a cluster that is never idle, and spends
    `core_seconds_per_gb` at both ends of each byte that the plan moved between nodes.
    """
    timed = rows[FIRST_TIMED_STEP - 1 :]
    gaps = [b.committed_at - a.committed_at for a, b in pairwise(rows[FIRST_TIMED_STEP - 2 :])]
    tokens = mean(row.metrics.target_tokens for row in timed)
    sums = {time: sum_rates(nodes) for time, nodes in rates.items()}
    compute_seconds = tokens / mean(sums.values())
    core_count = sum(node.cores for node in cluster.nodes)
    report = {
        "efficiency": compute_seconds / mean(gaps),
        "tokens_per_second": tokens / mean(gaps),
        "standalone_tokens_per_second": sums,
        "node_count": len(rates["before"]),
        "core_count": core_count,
        "step_seconds": gaps,
        "node_rates": {
            time: [round(max(node), 2) for node in nodes] for time, nodes in rates.items()
        },
    }
    steps = [row.metrics.step for row in timed]
    if not (profiles := [observer.profiles[step] for step in steps if step in observer.profiles]):
        return report  # Earlier releases report neither waits nor bytes.
    workers = set(observer.plans[max(observer.plans)].nodes)
    worker_fraction = sum(node.cores for node in cluster.nodes if node.name in workers) / core_count
    sent_bytes = sum((Counter(profile.sent_bytes) for profile in profiles), Counter())
    moved_gb = {kind: 2e-9 * count / len(profiles) for kind, count in sent_bytes.most_common()}
    if core_seconds_per_gb is None:
        core_seconds_per_gb = mean(node.network_cpu_seconds_per_gb for node in cluster.nodes)
    byte_seconds = sum(moved_gb.values()) * core_seconds_per_gb / core_count
    return report | {
        "roofline": compute_seconds / (compute_seconds + byte_seconds),
        "core_seconds_per_gb": core_seconds_per_gb,
        "node_gb": {kind: gb / report["node_count"] for kind, gb in moved_gb.items()},
        "seconds": build_time_table(profiles, compute_seconds, worker_fraction),
        "barrier_seconds": mean(profile.step_seconds for profile in profiles),
        "task_seconds": mean(profile.task_seconds for profile in profiles),
        "max_task_seconds": mean(profile.max_task_seconds for profile in profiles),
        "peak_fraction": mean(profile.peak_fraction for profile in profiles),
        "slowdown": profiles[-1].slowdown,
    }


def print_report(report: dict) -> None:
    """Print `report` for a reader, with the efficiency last."""
    job = report["job"]
    print(
        f"{report['checkout']}: {report['node_count']} nodes, {report['core_count']} cores;",
        f"{job['stage_count']} stages of (replicas, width) {job['replicas_by_width']},",
        f"{job['micro_batch_tokens']} tokens, predicted {job['predicted_step_seconds']:.2f} s,",
        f"{len(job['restarts'])} restarts",
    )
    if "seconds" in report:
        for name, seconds in report["seconds"].items():
            if abs(seconds) >= MIN_PRINTED_SECONDS:
                print(f"{seconds:8.2f} s {seconds / report['barrier_seconds']:4.0%}  {name}")
        print(
            f"{report['barrier_seconds']:8.2f} s from barrier to barrier; tasks took",
            f"{report['task_seconds']:.2f} s, and {report['max_task_seconds']:.2f} s at most",
        )
        kinds = ", ".join(f"{kind} {gb:.3f}" for kind, gb in report["node_gb"].items())
        print(f"A node sent and received {sum(report['node_gb'].values()):.3f} GB a step: {kinds}")
        print(f"Roofline {report['roofline']:.1%} at {report['core_seconds_per_gb']:.2f} core-s/GB")
        print(f"{report['peak_fraction']:.0%} of the peak; {report['slowdown'] or 'as predicted'}")
    gaps = report["step_seconds"]
    print(f"Steps: {', '.join(f'{gap:.2f}' for gap in gaps)} s; the slowest {max(gaps):.2f} s")
    print(f"Digests: {job['digests'] or 'NOT COMPARED'}")
    predicted = ", ".join(
        f"{item['predicted_peak_memory_bytes'] / 1e6:.0f}" for item in job["generations"]
    )
    print(f"Peak memory {job['peak_memory_bytes'] / 1e6:.0f} MB; its plans predicted {predicted}")
    rates = report["standalone_tokens_per_second"]
    rate_text = " and ".join(f"{rate:.1f} {time}" for time, rate in rates.items())
    print(
        f"{report['tokens_per_second']:.1f} tokens/s of {rate_text}:",
        f"efficiency {report['efficiency']:.1%}",
    )
