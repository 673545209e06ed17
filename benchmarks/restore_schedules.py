"""Runs seeded schedules of commands, faults and restores in the simulator, and counts violations.

With `--mutants`, it removes each rule of the metadata log in turn, and prints the first seed that
fails without it. The exit status is 1 if a schedule fails, or if a mutant passes all.
`--schedule` selects one of the schedules that require progress after faults that nobody repairs.
"""

import argparse
import logging
import os
import sys
from collections import Counter
from collections.abc import Callable
from functools import partial
from multiprocessing import Pool

import pytest

from tests.support.simulation import liveness_schedule, restore_schedule
from tests.support.simulation.departure_schedule import DepartureSchedule
from tests.support.simulation.events import ViolationError
from tests.support.simulation.link_schedule import LinkSchedule
from tests.support.simulation.mutants import MUTANTS
from tests.support.simulation.progress_schedule import ProgressSchedule

SCHEDULES: dict[str, Callable[[int, pytest.MonkeyPatch], Counter[str] | None]] = {
    "restore": restore_schedule.run_schedule,
    "liveness": liveness_schedule.run_schedule,
    "departure": lambda seed, _: DepartureSchedule(seed, (1, 4)[seed // 12 % 2]).run(),
    "link": lambda seed, _: LinkSchedule(seed).run(),
    "progress": lambda seed, _: ProgressSchedule(seed).run(),
}


def run_seed(
    seed: int, mutant_name: str | None = None, schedule: str = "restore"
) -> tuple[int, Counter[str], str | None]:
    """Return `seed`, the counts of its schedule's events, and its failure or None."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        if mutant_name is not None:
            MUTANTS[mutant_name](monkeypatch)
        try:
            return seed, SCHEDULES[schedule](seed, monkeypatch) or Counter(), None
        except ViolationError as error:
            return seed, Counter(), str(error)[:200]


def check_schedules(seeds: range, process_count: int, schedule: str) -> bool:
    """Print each failure and the totals, and return whether all `seeds` have passed."""
    totals: Counter[str] = Counter()
    with Pool(process_count) as pool:
        for seed, counts, failure in pool.imap(partial(run_seed, schedule=schedule), seeds):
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
    parser.add_argument("--schedule", choices=SCHEDULES, default="restore")
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    if arguments.mutants is None:
        results = [check_schedules(seeds, arguments.processes, arguments.schedule)]
    else:
        names = arguments.mutants or MUTANTS
        results = [check_mutant(name, seeds, arguments.processes) for name in names]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
