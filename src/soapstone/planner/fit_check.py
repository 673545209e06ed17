"""Whether a job fits on some nodes, which is known much sooner than its fastest plan."""

from contextlib import suppress
from functools import cached_property

from soapstone.planner.assembly import Assembler
from soapstone.planner.constraints import check_constraints
from soapstone.planner.memory.fit import check_totals
from soapstone.planner.problem import Problem
from soapstone.planner.search.candidates import Candidate, estimate_best
from soapstone.planner.search.finalists import search_strategy
from soapstone.spec.errors import InputError
from soapstone.spec.job import PlanConstraints
from soapstone.spec.plan import StrategyName


class FitCheck:
    """Estimates and confirms that a plan of the strategy `name` fits `problem`."""

    def __init__(self, problem: Problem, name: StrategyName) -> None:
        self._problem = problem
        self._name = name

    @cached_property
    def candidate(self) -> Candidate | None:
        """The best of a few regular layouts, or None if no estimate fits."""
        with suppress(InputError):
            check_totals(self._problem)
            best = estimate_best(self._problem, "search" if self._name == "random" else self._name)
            return best if best and best.estimate.memory_ratio <= 1 else None
        return None

    def confirm_fit(self, is_quick: bool = False) -> None:
        """Raise the InputError that `plan_job` would raise. The search ends with its first plan.

        If the check `is_quick`, a job without constraints must fit in `candidate`. A search that
        finds no plan takes minutes for a large model.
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
        if self.candidate is None:
            raise InputError("no regular layout fits")
        strategy = self.candidate.layout.build_strategy(self._problem.hardware)
        Assembler(self._problem, strategy).assemble({}, 1)
