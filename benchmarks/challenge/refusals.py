"""Look for jobs that admission refuses although a plan fits.

    python -m benchmarks.challenge.refusals [CASE...] [--processes N]

For each case, bisect the factor on all servers' memory at which `check_fit` starts to refuse, and
let hand-built strategies try ever smaller fractions of the largest refused factor.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from math import sqrt

from msgspec.structs import replace

from benchmarks.challenge.cases import CASES
from benchmarks.challenge.challengers import Challengers
from benchmarks.challenge.run import describe_plan
from soapstone.planner.planning import check_fit
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError

DEFAULT_CASES = ["one-giant", "uneven-one-sample", "one-kv-head", "long-1b", "large-head"]
DEFAULT_CASES += ["experts-uneven", "tight-7b"]


def scale_memory(cluster: Cluster, factor: float) -> Cluster:
    nodes = (replace(node, memory_bytes=int(factor * node.memory_bytes)) for node in cluster.nodes)
    return replace(cluster, nodes=tuple(nodes))


def run_case(name: str) -> str:
    job = CASES[name].build_job()
    cluster = CASES[name].build_cluster()
    refused = 0.02
    accepted = 1.0
    while accepted > 1.04 * refused:
        factor = sqrt(refused * accepted)
        try:
            check_fit(job, scale_memory(cluster, factor))
            accepted = factor
        except InputError:
            refused = factor
    verdict = "ok"
    for fraction in (0.98, 0.9, 0.8, 0.7, 0.5):
        smaller = scale_memory(cluster, fraction * refused)
        if not (found := next(Challengers(job, smaller, None, 10, 0).try_hand(), None)):
            break
        verdict = f"FITS at {fraction:.0%} of that: {describe_plan(found[0])}"
    return f"{name}: accepted at {accepted:.4f}, refused at {refused:.4f}, {verdict}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", default=DEFAULT_CASES)
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.processes) as pool:
        for line in pool.map(run_case, options.cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
