"""Try to beat the search in its own simulator, by hand-built strategies and by brute force.

    python -m benchmarks.challenge.run [CASE...] [--processes N] [--seconds S] [--output DIRECTORY]

Every plan is validated, checked for memory and simulated without folding. The table goes to stdout,
and a description of each challenger's best plan to stderr. `--output` saves those plans. The ones
in SAVED_DIRECTORY compete too, because the timed challengers find other plans on other machines.
"""

import argparse
import lzma
import signal
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import groupby
from math import inf
from pathlib import Path

import msgspec

from benchmarks.challenge.cases import CASES
from benchmarks.challenge.challengers import CHALLENGERS, Challengers
from benchmarks.planner import unfold_simulation
from soapstone.planner.planning import adapt_plan, pause_collector, plan_job, simulate_plan
from soapstone.spec.errors import InputError
from soapstone.spec.plan import Plan

WIN_FRACTION = 0.02
SAVED_DIRECTORY = Path(__file__).resolve().parent / "plans"

_TIMEOUT_PHASE_COUNT = 5
"""A challenger is interrupted after this multiple of `--seconds`, as wide plans lower slowly."""


def describe_plan(plan: Plan) -> str:
    stages = plan.strategy.stages
    schedule = plan.schedule
    sizes = (f"{len(g)}x{len(g[0])}" for g in dict.fromkeys(stage.replicas for stage in stages))
    groups = " ".join(f"{len(list(run))}*({size})" for size, run in groupby(sizes))
    flags = [split.recompute for stage in stages for split in stage.splits]
    return (
        f"predicted {plan.predicted.step_seconds:.1f} s, {plan.node_count} nodes, "
        f"{len(stages)} stages on {groups}, tokens {plan.strategy.micro_batch_tokens}, "
        f"recomputed {sum(flags) / len(flags):.0%}, "
        f"resident {sum(s.resident_weights for s in stages)}"
        f"/{sum(s.resident_accumulators for s in stages)}, "
        f"deferred {sum(s.defer_weight_gradients for s in stages)}, "
        f"slices {max(schedule.forward_slice_counts, default=1)}, "
        f"workspaces {schedule.workspace_count}, {plan.strategy.gradient_exchange}"
    )


def read_saved_plans(job, cluster, paths):
    for path in paths:
        with suppress(InputError):
            plan = msgspec.json.decode(lzma.decompress(path.read_bytes()), type=Plan)
            yield adapt_plan(job, cluster, plan), path.name


def collect_results(results, timeout_seconds, label):
    """Return the `results` that arrive within `timeout_seconds`."""

    def raise_timeout(*_):
        raise TimeoutError

    collected = []
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.setitimer(signal.ITIMER_REAL, timeout_seconds)
    try:
        collected.extend(results)
    except TimeoutError:
        print(f"{label} timed out after {timeout_seconds:.0f} s", file=sys.stderr)
    signal.setitimer(signal.ITIMER_REAL, 0)
    return collected


@pause_collector()
def run_case(name: str, options: argparse.Namespace) -> dict[str, float]:
    """Return the step time of the search and of each challenger, infinite without a plan."""
    job = CASES[name].build_job()
    cluster = CASES[name].build_cluster()
    saved_paths = sorted(SAVED_DIRECTORY.glob(f"{name}.*.json.xz"))

    def measure_best(source, results):
        timeout_seconds = _TIMEOUT_PHASE_COUNT * options.seconds
        if not (results := collect_results(results, timeout_seconds, f"{name} {source}")):
            return inf
        plan, remark = min(results, key=lambda result: result[0].predicted.step_seconds)
        seconds = unfold_simulation(simulate_plan(job, cluster, plan)).simulation.step_seconds
        print(f"{name} {source} {seconds:.1f}: {describe_plan(plan)} [{remark}]", file=sys.stderr)
        if options.output and source != "saved":
            path = options.output / f"{name}.{source}.json.xz"
            path.write_bytes(lzma.compress(msgspec.json.encode(plan)))
        return seconds

    try:
        searched = plan_job(job, cluster, search_seconds=options.search_seconds)
    except InputError as error:
        print(f"{name} search refused: {error}", file=sys.stderr)
        searched = None
        row = {"search": inf}
    else:
        bound = searched.predicted.lower_bound_seconds
        remark = f"planned in {searched.search_seconds:.0f} s, bound {bound:.1f} s"
        row = {"search": measure_best("search", [(searched, remark)])}
    for source in options.challengers:
        challengers = Challengers(job, cluster, searched, options.seconds, options.seed)
        row[source] = measure_best(source, CHALLENGERS[source](challengers))
    row["saved"] = measure_best("saved", read_saved_plans(job, cluster, saved_paths))
    return row


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--challengers", nargs="*", choices=CHALLENGERS, default=list(CHALLENGERS))
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=30, help="CPU time of each timed phase")
    parser.add_argument("--search-seconds", type=float, help="the challenged search's budget")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--output", type=Path)
    options = parser.parse_args()
    if options.output:
        options.output.mkdir(parents=True, exist_ok=True)
    columns = ["Case", "search", *options.challengers, "saved", "Gain"]
    print(f"| {' | '.join(columns)} |\n{'|---' * len(columns)}|")
    win_count = 0
    with ProcessPoolExecutor(options.processes, max_tasks_per_child=1) as pool:
        run = partial(pool.submit, run_case, options=options)
        for name, future in [(name, run(name)) for name in options.cases]:
            if error := future.exception():
                print(f"| {name} | crashed: {error!r} |", flush=True)
                print(error.__cause__, file=sys.stderr)
                continue
            searched, *others = row = future.result().values()
            gain = 1 - min(others) / searched
            win_count += gain > WIN_FRACTION
            cells = (f"{seconds:.1f}" if seconds < inf else "-" for seconds in row)
            print(f"| {name} | {' | '.join(cells)} | {gain:.1%} |", flush=True)
    print(f"\n{win_count} of {len(options.cases)} cases have a gain above {WIN_FRACTION:.0%}")


if __name__ == "__main__":
    main()
