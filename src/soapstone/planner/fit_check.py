"""Whether a job fits on some nodes, which is known much sooner than its fastest plan."""

from contextlib import suppress
from functools import cached_property
from math import inf

from soapstone.planner.assembly import Assembler
from soapstone.planner.constraints import check_constraints
from soapstone.planner.memory.fit import check_totals
from soapstone.planner.problem import Problem
from soapstone.planner.search.candidates import Candidate, list_quick_candidates
from soapstone.planner.search.finalists import search_strategy
from soapstone.spec.errors import InputError
from soapstone.spec.job import PlanConstraints
from soapstone.spec.plan import StrategyName


class FitCheck:
    """Estimates and confirms that a plan of the strategy `name` fits `problem`.

    The search for an estimate that fits ends after `max_seconds`.
    """

    def __init__(self, problem: Problem, name: StrategyName, max_seconds: float = inf) -> None:
        self._max_seconds = max_seconds
        self._problem = problem
        self._name = name

    @cached_property
    def candidates(self) -> list[Candidate]:
        """A few regular layouts whose estimates fit, best first."""
        with suppress(InputError):
            check_totals(self._problem)
            name = "search" if self._name == "random" else self._name
            ranked = list_quick_candidates(self._problem, name, self._max_seconds)
            return [candidate for candidate in ranked if candidate.estimate.memory_ratio <= 1]
        return []

    def confirm_fit(self, is_quick: bool = False) -> None:
        """Raise the InputError that `plan_job` would raise. The search ends with its first plan.

        If the check `is_quick`, a job without constraints must fit in one of `candidates`. A search
        that finds no plan takes minutes for a large model.
        """
        problem = self._problem
        job = problem.job
        check_totals(problem)
        if self._name == "random":
            return
        if self._name == "search" and job.plan == PlanConstraints():
            try:
                return self._assemble_candidate()
            except InputError:
                if is_quick:
                    raise
        strategy = search_strategy(problem, self._name, 0, 0).assembly.strategy
        check_constraints(job, problem.graph, strategy)

    def _assemble_candidate(self) -> None:
        """Raise InputError unless the best candidate fits, or the one with the least memory."""
        problem = self._problem
        by_memory = sorted(self.candidates, key=lambda candidate: candidate.estimate.memory_ratio)
        for layout in dict.fromkeys(c.layout for c in self.candidates[:1] + by_memory[:1]):
            with suppress(InputError):
                Assembler(problem, layout.build_strategy(problem.hardware)).assemble({}, 1)
                return
        raise InputError("no regular layout fits")
