"""Time the planner, and report the simulated quality of its plans.

    python -m benchmarks.planner SUITE... [--processes N] [--search-seconds S]

Planning times are measured. Step times and useful core time are simulated, without folding.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import combinations, pairwise, permutations, product
from math import inf
from random import Random

from msgspec.structs import replace

from benchmarks.planner_cases import (
    build_hand_strategy,
    build_servers,
    build_small_machines,
    read_job,
)
from soapstone.planner.memory.slots import Policy
from soapstone.planner.planning import SimulatedPlan, build_plan, find_plan, simulate_plan
from soapstone.planner.problem import Problem
from soapstone.planner.report.explain import measure_time_fractions
from soapstone.planner.search.evaluation import Evaluator
from soapstone.planner.search.search import METHOD_SHARES, Method, Search
from soapstone.planner.search.styles import Style, Styles
from soapstone.planner.simulator.step import StepSimulator
from soapstone.planner.workload import list_token_budgets
from soapstone.spec.plan import Stage, Strategy

CASES = {
    "30B, 480 servers": lambda: (read_job("llama_30b", 2048, 2048), build_servers(480)),
    "30B, 470 servers": lambda: (read_job("llama_30b", 2048, 2048), build_servers(470)),
    "30B, 1,000 servers": lambda: (read_job("llama_30b", 2048, 2048), build_servers(1000)),
    "30B, 400 GFLOP/s": lambda: (
        read_job("llama_30b", 2048, 2048),
        build_servers(480, gflops_per_core=400.0),
    ),
    "30B, 256 x 2,048": lambda: (read_job("llama_30b", 256, 2048), build_servers(480)),
    "30B, 256 x 16,384": lambda: (read_job("llama_30b", 256, 16384), build_servers(480)),
    "1.1B, 32 x 2 cores": lambda: (read_job("llama_1b", 64, 512), build_small_machines(32, 2)),
    "3B, 128 x 2 cores": lambda: (read_job("llama_3b", 128, 512), build_small_machines(128, 2)),
    "1.1B, 480 x 1 core": lambda: (read_job("llama_1b", 256, 512), build_small_machines(480, 1, 4)),
    "1.1B, 1,000 x 1 core": lambda: (
        read_job("llama_1b", 2048, 512),
        build_small_machines(1000, 1, 4),
    ),
}

HAND_CASES = [  # Model, batch, length, uplink; the hand plan's nodes, width, groups and stages.
    ("llama_7b", 8, 131072, 250.0, 448, 32, 7, 14),
    ("llama_7b", 128, 32768, 250.0, 480, 8, 4, 32),
    ("llama_7b", 128, 32768, 100.0, 480, 8, 4, 32),
    ("llama_30b", 32, 131072, 250.0, 480, 32, 5, 28),
]


def unfold_simulation(simulated: SimulatedPlan) -> SimulatedPlan:
    plan, problem, assembly, _ = simulated
    whole = StepSimulator(problem, plan.strategy, plan.schedule, assembly.ownership, inf).run()
    return simulated._replace(simulation=whole)


def describe_plan(simulated: SimulatedPlan) -> str:
    plan = simulated.plan
    stages = plan.strategy.stages
    whole = unfold_simulation(simulated)
    return (
        f"planned in {plan.search_seconds:.1f} s, predicted {plan.predicted.step_seconds:.1f} s, "
        f"unfolded {whole.simulation.step_seconds:.1f} s, "
        f"{measure_time_fractions(whole).useful:.1%} useful, {plan.node_count} nodes, "
        f"{len(stages)} stages of widths {sorted({stage.width for stage in stages})}"
    )


def run_large(name, seconds):
    """The examples' servers, and small virtual machines."""
    return f"{name}: {describe_plan(find_plan(*CASES[name](), search_seconds=seconds))}"


def run_hand(case, seconds):
    """Long contexts, against attention cut by heads by hand."""
    model, batch_size, length, uplink_gbit_s, node_count, *shape = case
    job = read_job(model, batch_size, length)
    searched = find_plan(job, build_servers(480, uplink_gbit_s), search_seconds=seconds)
    cluster = build_servers(node_count, uplink_gbit_s)
    plan = build_plan(job, cluster, build_hand_strategy(job, cluster, *shape))
    hand = describe_plan(simulate_plan(job, cluster, plan))
    return f"{case[:4]}\n  search: {describe_plan(searched)}\n  hand: {hand}"


def run_repair(name, seconds):
    """Ten lost nodes."""
    job, cluster = CASES[name]()
    previous = find_plan(job, cluster, search_seconds=seconds).plan
    lost = Random(0).sample(cluster.nodes, min(10, len(cluster.nodes) // 10))
    survivors = replace(cluster, nodes=tuple(node for node in cluster.nodes if node not in lost))
    repaired = describe_plan(find_plan(job, survivors, previous=previous))
    return f"{name}: {previous.predicted.step_seconds:.1f} s; without {len(lost)} nodes {repaired}"


def run_methods(name, seconds):
    """Each source of candidates alone, and together."""
    job, cluster = CASES[name]()
    cells = []
    for methods in ([Method.ENUMERATION], [Method.WALK], list(Method)[:2], list(Method)):
        search = Search(Problem(job, cluster))
        finalist = search.run(seconds, {method: METHOD_SHARES[method] for method in methods})
        step_seconds = finalist.simulation.step_seconds
        cells.append(f"{'+'.join(method.name.lower() for method in methods)} {step_seconds:.1f}")
    return f"{name}: {', '.join(cells)}"


def run_monotone(seed, seconds):
    """Seeded pairs of clusters, of which the second only adds nodes, memory or bandwidth."""
    random = Random(seed)
    node_count = round(2 ** random.uniform(1.5, 9))
    model = "llama_1b" if node_count < 16 else random.choice(["llama_7b", "llama_30b"])
    job = read_job(model, 2 ** random.randint(5, 10), random.choice([512, 2048, 8192]))
    fields = {"network_gbit_s": random.choice([10.0, 25.0]), "cores": random.choice([16, 64])}
    smaller = build_servers(node_count, random.choice([100.0, 250.0]), **fields)
    kind = random.choice(["nodes", "old nodes", "memory", "links", "uplinks"])
    nodes = smaller.nodes
    if kind in ("nodes", "old nodes"):
        if kind == "old nodes":
            fields = {"cores": 8, "gflops_per_core": 40.0, "memory_bytes": 64 * 10**9}
        added_count = random.randint(1, max(1, node_count // 4))
        nodes += build_servers(node_count + added_count, **fields).nodes[node_count:]
    elif kind != "uplinks":
        field = "memory_bytes" if kind == "memory" else "network_gbit_s"
        count = random.choice([node_count, random.randint(1, node_count)])
        doubled = (replace(node, **{field: 2 * getattr(node, field)}) for node in nodes[:count])
        nodes = (*doubled, *nodes[count:])
    uplink_gbit_s = smaller.rack_uplink_gbit_s * (2 if kind == "uplinks" else 1)
    larger = replace(smaller, nodes=nodes, rack_uplink_gbit_s=uplink_gbit_s)
    before, after = (
        find_plan(job, cluster, search_seconds=seconds).plan.predicted.step_seconds
        for cluster in (smaller, larger)
    )
    verdict = "SLOWER" if after > 1.01 * before else "ok"
    change = f"{before:.2f} s, {after / before - 1:+.1%}"
    return f"{seed}: {model} on {node_count}, more {kind}: {change} {verdict}"


def list_small_strategies(problem):
    """Yield each division of the nodes into up to two groups, with each cut, style and deferral."""
    styles = Styles(problem)
    operator_count = len(problem.graph.operators)
    nodes = range(len(problem.hardware))
    subsets = [subset for size in nodes for subset in combinations(nodes, size + 1)]
    groups = {replicas for subset in subsets for replicas in ((subset,), tuple(zip(subset)))}
    pairs = (
        p for p in permutations(sorted(groups), 2) if set(sum(p[0], ())).isdisjoint(sum(p[1], ()))
    )
    for tokens, chosen in product(list_token_budgets(problem.job), [*zip(sorted(groups)), *pairs]):
        options = [
            {styles.get_splits(Style(tokens, len(replicas[0]), i)).splits for i in (None, 0, 1, 2)}
            for replicas in chosen
        ]
        all_cuts = combinations(range(1, operator_count), len(chosen) - 1)
        for cuts, splits, is_deferred in product(all_cuts, product(*options), (False, True)):
            spans = zip(pairwise([0, *cuts, operator_count]), splits, chosen, strict=True)
            stages = (
                Stage(s[a:b], r, defer_weight_gradients=is_deferred) for (a, b), s, r in spans
            )
            yield Strategy(tuple(stages), tokens)


def run_optimum(seed, seconds):
    """Two or three uneven nodes, against all strategies of one or two stages."""
    random = Random(seed)
    layers = "model.overrides.num_hidden_layers=2"
    job = read_job("llama_1b", random.choice([1, 2, 4, 9]), random.choice([512, 2048]), layers)
    cluster = build_small_machines(random.randint(2, 3), 2)
    network = random.choice([{}, {"network_gbit_s": 10.0, "network_cpu_seconds_per_gb": 0.35}])
    nodes = (replace(node, cores=random.choice([1, 2, 2]), **network) for node in cluster.nodes)
    cluster = replace(cluster, nodes=tuple(nodes))
    problem = Problem(job, cluster)
    evaluator = Evaluator(problem)
    candidates = [evaluator.evaluate_strategy(s, Policy()) for s in list_small_strategies(problem)]
    for candidate in sorted(candidates, key=lambda candidate: candidate.cost)[:30]:
        evaluator.tune_policy(candidate)
    best = evaluator.assemble_best().simulation.step_seconds
    found = find_plan(job, cluster, search_seconds=seconds).plan.predicted.step_seconds
    verdict = "SLOWER" if found > 1.01 * best else "ok"
    return (
        f"{seed}: best of {len(candidates)}: {best:.2f} s, search {found / best - 1:+.1%} {verdict}"
    )


SUITES = {
    "large": (run_large, CASES),
    "hand": (run_hand, HAND_CASES),
    "repair": (run_repair, CASES),
    "methods": (run_methods, CASES),
    "monotone": (run_monotone, range(100)),
    "optimum": (run_optimum, range(12)),
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name}: {run.__doc__}" for name, (run, _) in SUITES.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("suites", nargs="+", choices=SUITES)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--search-seconds", type=float)
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    options = parser.parse_args()
    index, count = options.shard
    with ProcessPoolExecutor(options.processes) as pool:
        for run_case, cases in map(SUITES.get, options.suites):
            shard = list(cases)[index::count]
            for line in pool.map(partial(run_case, seconds=options.search_seconds), shard):
                print(line, flush=True)


if __name__ == "__main__":
    main()
