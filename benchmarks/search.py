"""Judge the search in the simulator.

    python -m benchmarks.search SUITE [--cases NAME...] [--seeds START STOP]

`hand` compares it with hand-written plans on hundreds of servers. `pairs` plans seeded clusters
before and after resources are added. `optimum` compares it with an enumeration on 2 or 3 nodes.
`methods` removes each part of the search in turn. `size` counts the planner's lines and constants.
"""

import argparse
import ast
from contextlib import ExitStack, suppress
from itertools import combinations, permutations, product
from pathlib import Path
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from benchmarks.planner import EXAMPLES, build_small_machines, read_job, report_plan
from soapstone import planner
from soapstone.jobs.resolve import resolve_job
from soapstone.models.build import build_graph
from soapstone.planner.layout import RecomputationScope
from soapstone.planner.planning import build_plan, search_nodes
from soapstone.planner.problem import Problem
from soapstone.planner.search import finalists
from soapstone.planner.search.candidates import Explorer
from soapstone.planner.search.shapes import LayoutBuilder
from soapstone.planner.search.styles import StyleSearch
from soapstone.planner.workload import list_token_budgets
from soapstone.spec.cluster import Cluster
from soapstone.spec.cluster_file import read_cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job, Resources
from soapstone.spec.plan import Split, Stage, Strategy
from tests.support.planning import GIB, describe_cluster, describe_job

LAYER_OPERATOR_COUNT = 15


def build_servers(*groups: tuple[int, dict], uplink_gbit_s: float = 250.0) -> Cluster:
    """Return the example's servers: `count` with the changed fields, for each of `groups`."""
    changes = [fields for count, fields in groups for _ in range(count)]
    servers = read_cluster(EXAMPLES / "cluster_1000.toml").nodes
    nodes = (replace(node, **fields) for node, fields in zip(servers, changes, strict=False))
    return Cluster(tuple(nodes), uplink_gbit_s)


def list_server_cases() -> dict[str, tuple[Job, Cluster, list[tuple[int, int, int, int]]]]:
    """Return jobs and clusters, with hand plans as (width, head degree, groups, stages)."""
    main = read_job(2048, 2048)
    plain = (480, {})
    fast = {"gflops_per_core": 125.0}
    small = {"cores": 16, "memory_bytes": 64 * 10**9, "gflops_per_core": 40.0, "network_gbit_s": 10}
    medium = read_job(512, 8192)
    limited = Resources(max_nodes=240)
    long = read_job(128, 32768, "llama_7b.json")
    sparse = resolve_job(EXAMPLES / "qwen3_30b_a3b/job.toml", reads_data=False)
    servers = build_servers(plain)
    pipelines = [(1, 1, 4, 28), (1, 1, 8, 56), (1, 1, 12, 12)]
    wide = [(4, 4, 4, 28), (4, 4, 8, 56), (2, 2, 14, 56)]
    return {
        "7b_131072": (read_job(8, 131072, "llama_7b.json"), servers, [(32, 32, 7, 14)]),
        "7b_32768": (long, servers, [(8, 8, 4, 32)]),
        "uplink": (long, build_servers(plain, uplink_gbit_s=100.0), [(8, 8, 4, 32)]),
        "448": (long, build_servers((448, {})), []),
        "30b_131072": (read_job(32, 131072), servers, [(32, 32, 5, 28)]),
        "main": (main, servers, pipelines),
        "small": (main, build_servers(plain, (3, small)), []),
        "max_nodes": (
            replace(medium, resources=limited),
            build_servers((240, {}), (240, fast)),
            [],
        ),
        "fast240": (medium, build_servers((240, fast)), []),
        "disk": (medium, build_servers((480, {"disk_bytes": 20 * 10**9})), []),
        "1000": (main, build_servers((1000, {})), [(1, 1, 5, 20)]),
        "gflops400": (main, build_servers((480, {"gflops_per_core": 400.0})), [(1, 1, 12, 24)]),
        "batch256": (read_job(256, 2048), build_servers(plain), wide),
        "sparse": (sparse, read_cluster(EXAMPLES / "cluster_480_zen5.toml"), []),
        "tokens16384": (read_job(256, 16384), build_servers(plain), [(4, 4, 8, 56), (8, 4, 4, 28)]),
    }


def build_hand_strategy(job: Job, node_count: int, shape: tuple[int, int, int, int]) -> Strategy:
    """Return whole layers in looped stages, with attention cut by heads and all else by tokens."""
    width, head_degree, group_count, stage_count = shape
    ranks = tuple(range(width))
    replica_count = node_count // width // group_count
    core = Split(width // head_degree, (head_degree,), ranks)
    operators = build_graph(job).operators
    splits = [core if op.name.endswith(".core") else Split(width, (), ranks) for op in operators]
    layer_count = len(splits) // LAYER_OPERATOR_COUNT
    cuts = [1 + LAYER_OPERATOR_COUNT * (layer_count * i // stage_count) for i in range(stage_count)]
    cuts = [0, *cuts[1:], len(splits)]
    replicas = [tuple(range(start, start + width)) for start in range(0, node_count, width)]
    stages = tuple(
        Stage(
            tuple(splits[cuts[index] : cuts[index + 1]]),
            tuple(replicas[index % group_count * replica_count :][:replica_count]),
            defer_weight_gradients=group_count > 1,
        )
        for index in range(stage_count)
    )
    racks = tuple(node // 40 for node in range(node_count))
    return Strategy(stages, job.data.sequence_length, "rack", racks)


def run_hand_plans(options: argparse.Namespace) -> None:
    for name, (job, cluster, shapes) in list_server_cases().items():
        if name in (options.cases or [name]):
            report_plan(name, search_nodes(job, cluster))
            for shape in shapes * (not options.without_hand_plans):
                try:
                    plan = build_plan(
                        job, cluster, build_hand_strategy(job, len(cluster.nodes), shape)
                    )
                    print(f"  hand plan {shape}: {plan.predicted.step_seconds:.1f} s", flush=True)
                except InputError:
                    print(f"  hand plan {shape}: does not fit", flush=True)


def draw_problem(random: Random, node_count: int, layer_count: int) -> tuple[Job, Cluster]:
    job = describe_job(
        random.choice([512, 768, 1024]),
        layer_count,
        sequence_length=random.choice([256, 512, 1024]),
        batch_size=random.choice([2, 4, 8, 16, 24]),
    )
    cluster = describe_cluster(
        node_count,
        nodes_per_rack=random.choice([None, 3]),
        uplink_gbit_s=random.choice([None, 1.0]),
        memory_bytes=random.choice([1, 2, 8]) * GIB,
        gflops_per_core=[random.choice([60.0, 100.0, 100.0]) for _ in range(node_count)],
        network_gbit_s=random.choice([1.0, 10.0]),
        network_cpu_seconds_per_gb=random.choice([0.35, 4.0]),
    )
    return job, cluster


def add_resources(random: Random, cluster: Cluster) -> tuple[str, Cluster]:
    kind = random.choice(["nodes", "weak nodes", "memory", "bandwidth"])
    nodes = cluster.nodes
    if kind == "memory":
        nodes = tuple(replace(node, memory_bytes=2 * node.memory_bytes) for node in nodes)
    elif kind == "bandwidth":
        nodes = tuple(replace(node, network_gbit_s=2 * node.network_gbit_s) for node in nodes)
    else:
        weak = {"gflops_per_core": 15.0, "memory_bytes": GIB // 2} if kind == "weak nodes" else {}
        names = (f"added{index}" for index in range(random.randint(1, 3)))
        nodes += tuple(replace(nodes[-1], name=name, host=name, **weak) for name in names)
    return kind, replace(cluster, nodes=nodes)


def get_step_seconds(job: Job, cluster: Cluster, search_seconds: float | None = None) -> float:
    return search_nodes(job, cluster, search_seconds=search_seconds).plan.predicted.step_seconds


def run_pairs(options: argparse.Namespace) -> None:
    ratios = []
    for seed in range(*options.seeds or (0, 100)):
        random = Random(seed)
        job, cluster = draw_problem(random, random.randint(2, 10), random.randint(2, 6))
        kind, larger = add_resources(random, cluster)
        try:
            seconds = get_step_seconds(job, cluster)
        except InputError:
            continue
        ratios.append(get_step_seconds(job, larger) / seconds)
        print(
            f"seed {seed}: {len(cluster.nodes)} nodes, more {kind}: {ratios[-1]:.3f}",
            flush=True,
        )
    print(f"{sum(r > 1.01 for r in ratios)} of {len(ratios)} lose over 1%, worst {max(ratios):.3f}")


def iterate_strategies(problem: Problem):
    """Yield one stage of each width and style, and all pipelines with one stage a node."""
    count = len(problem.graph.operators)
    nodes = range(len(problem.hardware))
    builder = LayoutBuilder(problem)
    for tokens, size in product(list_token_budgets(problem.job), range(1, len(nodes) + 1)):
        for members in combinations(nodes, size):
            yield Strategy((Stage((Split(),) * count, tuple(zip(members))),), tokens)
            for style in builder.get_styles(size, tokens).get_frontier(RecomputationScope.NONE):
                yield Strategy((Stage(style.splits, (members,)),), tokens)
    tokens = problem.job.data.max_sample_tokens
    for order, cut in product(permutations(nodes), range(1, count)):
        for middle in range(1, len(order)):
            parts = ((cut, order[:middle]), (count - cut, order[middle:]))
            yield Strategy(
                tuple(Stage((Split(),) * n, tuple(zip(m)), True, True, True) for n, m in parts),
                tokens,
            )
        for second in range(cut + 1, count) if len(order) == 3 else ():
            sizes = zip((cut, second - cut, count - second), order, strict=True)
            yield Strategy(
                tuple(Stage((Split(),) * n, ((m,),), True, True, True) for n, m in sizes), tokens
            )


def run_optimum(options: argparse.Namespace) -> None:
    for seed in range(*options.seeds or (0, 20)):
        job, cluster = draw_problem(Random(seed), 2 + (seed % 4 == 3), 1)
        problem = Problem(job, cluster)
        steps = []
        for strategy in dict.fromkeys(iterate_strategies(problem)):
            with suppress(InputError):
                steps.append(
                    finalists.simulate_strategy(problem, strategy, {}).simulation.step_seconds
                )
        ratios = [get_step_seconds(job, cluster, seconds) / min(steps) for seconds in (None, 5)]
        print(
            f"seed {seed}: best of {len(steps)} plans {min(steps):.3f} s; "
            f"default search {ratios[0]:.3f}, with 5 s {ratios[1]:.3f}",
            flush=True,
        )


def remove_part(name: str) -> ExitStack:
    """Return a context in which the search lacks the part `name`."""
    stack = ExitStack()
    if name == "walk":
        stack.enter_context(patch.object(Explorer, "draw_neighbor", lambda *_: None))
    elif name == "descent":
        stack.enter_context(patch.object(Explorer, "_extend_descent", lambda _: False))
    elif name == "dynamic programming":
        create = StyleSearch.__init__
        stack.enter_context(patch.object(StyleSearch, "__init__", lambda *a: create(*a[:-1], True)))
    return stack


def run_methods(options: argparse.Namespace) -> None:
    speeds = [130 * Random(index).lognormvariate(0, 0.2) for index in range(32)]
    servers = build_servers((120, {}))
    cases = {
        "machines": (read_job(64, 512, "llama_1b.json"), build_small_machines(speeds, 2)),
        "context": (read_job(16, 65536, "llama_7b.json"), servers),
        "batch64": (read_job(64, 2048), servers),
    }
    for name in options.cases or cases:
        for part in ("nothing", "walk", "descent", "dynamic programming"):
            with remove_part(part):
                report_plan(f"{name} without {part}", search_nodes(*cases[name], search_seconds=30))


def run_size(options: argparse.Namespace) -> None:
    """Print the planner's lines and constants: floats other than 0, 0.5 and powers of ten."""
    directory = options.directory or Path(planner.__file__).parent
    line_count = constant_count = 0
    for path in directory.rglob("*.py"):
        line_count += len((text := path.read_text()).splitlines())
        values = (n.value for n in ast.walk(ast.parse(text)) if isinstance(n, ast.Constant))
        numbers = [value for value in values if isinstance(value, float)]
        constant_count += sum(
            f"{n:e}"[:8] not in ("0.000000", "1.000000") or 1e-3 < n < 1
            for n in numbers
            if n != 0.5
        )
    print(f"{line_count} lines, {constant_count} constants")


def main() -> None:
    suites = {
        f.__name__[4:]: f for f in (run_hand_plans, run_pairs, run_optimum, run_methods, run_size)
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=suites)
    parser.add_argument("--cases", nargs="+")
    parser.add_argument("--seeds", nargs=2, type=int)
    parser.add_argument("--without-hand-plans", action="store_true")
    parser.add_argument("--directory", type=Path, help="of another release's planner, for `size`")
    options = parser.parse_args()
    suites[options.suite](options)


if __name__ == "__main__":
    main()
