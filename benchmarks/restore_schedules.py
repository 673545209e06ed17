"""Runs seeded schedules of commands, faults and restores in the simulator, and counts violations.

With `--mutants`, it removes each rule of the metadata log in turn, and prints the first seed that
fails without it. The exit status is 1 if a schedule fails, or if a mutant passes all.
With `--liveness`, it runs the schedules that require a release after faults that nobody repairs.
"""

import argparse
import logging
import os
import sys
from collections import Counter
from functools import partial
from multiprocessing import Pool

import pytest

from tests.support.simulation import liveness_schedule, restore_schedule
from tests.support.simulation.events import ViolationError
from tests.support.simulation.mutants import MUTANTS


def run_seed(
    seed: int, mutant_name: str | None = None, is_liveness: bool = False
) -> tuple[int, Counter[str], str | None]:
    """Return `seed`, the counts of its schedule's events, and its failure or None."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        if mutant_name is not None:
            MUTANTS[mutant_name](monkeypatch)
        try:
            module = liveness_schedule if is_liveness else restore_schedule
            return seed, module.run_schedule(seed, monkeypatch), None
        except ViolationError as error:
            return seed, Counter(), str(error)[:200]


def check_schedules(seeds: range, process_count: int, is_liveness: bool) -> bool:
    """Print each failure and the totals, and return whether all `seeds` have passed."""
    totals: Counter[str] = Counter()
    with Pool(process_count) as pool:
        for seed, counts, failure in pool.imap(partial(run_seed, is_liveness=is_liveness), seeds):
            totals += counts + Counter(violations=failure is not None)
            if failure is not None:
                print(f"seed {seed}: {failure}", flush=True)
    for name, count in sorted(totals.items()):
        print(f"{name}: {count}")
    print(f"{len(seeds)} schedules, {totals['violations']} violations")
    return not totals["violations"]


def check_mutant(name: str, seeds: range, process_count: int) -> bool:
    """Print the first seed that fails only with the mutant `name`. Return whether there is one."""
    with Pool(process_count) as pool:
        for seed, _, failure in pool.imap(partial(run_seed, mutant_name=name), seeds):
            if failure is not None and run_seed(seed)[2] is None:
                print(f"{name}: seed {seed}: {failure}", flush=True)
                return True
    print(f"{name}: no violation in {len(seeds)} schedules", flush=True)
    return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=5000)
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--mutants", nargs="*", choices=MUTANTS, help="default: all of them")
    parser.add_argument("--liveness", action="store_true")
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    if arguments.mutants is None:
        results = [check_schedules(seeds, arguments.processes, arguments.liveness)]
    else:
        names = arguments.mutants or MUTANTS
        results = [check_mutant(name, seeds, arguments.processes) for name in names]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
