"""The challengers. Each yields plans that passed the exact memory check, with a remark."""

import time
from collections import Counter
from contextlib import suppress
from itertools import combinations
from math import inf
from random import Random

from msgspec.structs import replace

from benchmarks.challenge.strategies import StrategySampler, get_node_class
from soapstone.planner.assembly import Assembler
from soapstone.planner.memory.slots import infer_policy
from soapstone.planner.planning import build_plan, plan_job, simulate_plan
from soapstone.planner.problem import Problem
from soapstone.planner.search.baselines import BASELINE_NAMES
from soapstone.planner.search.evaluation import Evaluator
from soapstone.planner.simulator.step import StepSimulator
from soapstone.program.checker import check_strategy
from soapstone.spec.errors import InputError
from soapstone.spec.job import PlanConstraints


class Challengers:
    """`searched` is None if the search refused the job. A timed phase takes `seconds`."""

    def __init__(self, job, cluster, searched, seconds, seed):
        self._job = job
        self._cluster = cluster
        self._searched = searched
        self._seconds = seconds
        self._seed = seed
        self._problem = Problem(job, cluster)
        self._evaluator = Evaluator(self._problem)
        self._sampler = StrategySampler(self._problem, Random(seed))

    def try_baselines(self):
        for name in BASELINE_NAMES:
            with suppress(InputError):
                yield plan_job(self._job, self._cluster, name), name

    def try_constraints(self):
        """Run short searches with a fixed width or stage count."""
        count = len(self._cluster.nodes)
        widths = [w for w in range(1, min(count, 32) + 1) if w <= 2 or count % w == 0]
        widths = widths[:4] + widths[4:][::-2][:2]
        options = [{"width": width} for width in widths] + [{"stages": n} for n in (1, count)]
        for fields in options:
            job = replace(self._job, plan=PlanConstraints(**fields))
            with suppress(InputError):
                yield plan_job(job, self._cluster, search_seconds=self._seconds / 5), str(fields)

    def try_subsets(self):
        """Search without one class of servers, which then owns no chunks either."""
        classes = list(dict.fromkeys(map(get_node_class, self._cluster.nodes)))
        for kept in list(combinations(classes, len(classes) - 1))[-3:]:
            nodes = tuple(node for node in self._cluster.nodes if get_node_class(node) in kept)
            with suppress(InputError):
                cluster = replace(self._cluster, nodes=nodes)
                yield plan_job(self._job, cluster, search_seconds=self._seconds / 5), ""

    def try_owners(self):
        """Keep chunks off one class of servers, by planning as if it had no disks."""
        classes = list(dict.fromkeys(map(get_node_class, self._cluster.nodes)))
        for excluded in (classes[0], classes[-1]) if len(classes) > 1 else ():
            nodes = tuple(
                replace(node, disk_bytes=0) if get_node_class(node) == excluded else node
                for node in self._cluster.nodes
            )
            cluster = replace(self._cluster, nodes=nodes)
            with suppress(InputError):
                searched = plan_job(self._job, cluster, search_seconds=self._seconds / 5)
                other = Challengers(self._job, cluster, searched, self._seconds / 2, self._seed)
                for plan, remark in [(searched, "searched"), *other.try_hand()]:
                    yield simulate_plan(self._job, self._cluster, plan).plan, remark

    def try_hand(self):
        """Draw hand-built strategies, and refine the best ones by successive halving."""
        deadline = time.process_time() + self._seconds
        candidates = {}
        while time.process_time() < deadline:
            candidate = self._evaluator.evaluate_strategy(*self._sampler.draw_hand_strategy())
            candidates[_get_rank(candidate)] = candidate
        best = sorted(candidates.values(), key=_get_rank)[:4]
        yield from self._build_plans(best, "as drawn")
        refined = [self._refine_candidate(other, self._seconds / 6)[0][-1] for other in best]
        history, _ = self._refine_candidate(min(refined, key=_get_rank), self._seconds * 2 / 3)
        yield from self._build_plans(history[::-4], "refined")

    def try_local(self):
        """Refine the searched plan."""
        if plan := self._searched:
            policy = infer_policy(plan.strategy.stages, plan.schedule)
            policies = (policy._replace(slot_ratio=ratio) for ratio in (1.0, 0.5, 2.0, 4.0))
            starts = (self._evaluator.evaluate_strategy(plan.strategy, p) for p in policies)
            history, gains = self._refine_candidate(min(starts, key=_get_rank), self._seconds)
            remark = ", ".join(f"{name} {gain:.1%}" for name, gain in gains.most_common(4))
            yield from self._build_plans(history[::-4], remark)

    def try_slots(self):
        """Change the searched plan's slot counts, also into the search's memory reserve."""
        if not self._searched:
            return
        deadline = time.process_time() + self._seconds / 2
        random = Random(self._seed)
        plan, problem, assembly, best = simulate_plan(self._job, self._cluster, self._searched)
        assembler = Assembler(problem, plan.strategy)
        while time.process_time() < deadline:
            counts = list(plan.schedule.slot_counts)
            step = random.choice([-1, 1, 1, 2])
            for index in random.choices(range(len(counts)), k=random.choice([1, 2, len(counts)])):
                counts[index] = tuple(max(1, count + step) for count in counts[index])
            schedule = replace(plan.schedule, slot_counts=tuple(counts))
            simulation = StepSimulator(problem, plan.strategy, schedule, assembly.ownership).run()
            if simulation.step_seconds < best.step_seconds:
                with suppress(InputError):
                    assembler.restore(schedule, assembly.owners)
                    plan = replace(plan, schedule=schedule)
                    best = simulation
        yield simulate_plan(self._job, self._cluster, plan).plan, ""

    def _refine_candidate(self, current, seconds):
        """Return each improvement of a hill climb, and the gains by the names of the changes."""
        deadline = time.process_time() + seconds
        history = [current]
        gains = Counter()
        while time.process_time() < deadline:
            name, strategy, policy = self._sampler.draw_neighbor(current.strategy, current.policy)
            if name == "tokens":
                try:
                    check_strategy(
                        self._job, self._problem.graph, strategy, len(self._cluster.nodes)
                    )
                except InputError:
                    continue
            candidate = self._evaluator.evaluate_strategy(strategy, policy)
            if _get_rank(candidate) < _get_rank(current):
                history.append(candidate)
                if current.step_seconds < inf:
                    gains[name] += 1 - candidate.step_seconds / current.step_seconds
            if _get_rank(candidate) <= _get_rank(current):
                current = candidate
        return history, gains

    def _build_plans(self, candidates, remark):
        """Yield the plans of those of the first four `candidates` that fit."""
        for candidate in candidates[:4]:
            with suppress(InputError):
                plan = build_plan(self._job, self._cluster, candidate.strategy, candidate.policy)
                yield plan, f"{remark}; estimated {candidate.step_seconds:.1f} s"


def _get_rank(candidate):
    """Ignore the penalties for near-ties, but not the one for programs too large to lower."""
    return max(candidate.step_seconds, candidate.cost / 1.1), candidate.memory_ratio


CHALLENGERS = {
    "local": Challengers.try_local,
    "slots": Challengers.try_slots,
    "hand": Challengers.try_hand,
    "owners": Challengers.try_owners,
    "subsets": Challengers.try_subsets,
    "constraints": Challengers.try_constraints,
    "baselines": Challengers.try_baselines,
}
