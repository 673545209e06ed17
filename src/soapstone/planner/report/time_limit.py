"""The tokens that a job's `resources.time_limit` allows, in each precision."""

from collections.abc import Callable
from contextlib import ExitStack, suppress

import msgspec
from msgspec.structs import replace

from soapstone.data.parallel import start_call
from soapstone.planner.planning import SimulatedPlan
from soapstone.planner.workload import get_step_tokens
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.precision import Precision


class TokenAllowance(msgspec.Struct, frozen=True):
    """The whole steps of the plan for `precision` that end within the time limit, as tokens."""

    precision: Precision
    step_seconds: float
    token_count: int


def start_other_searches(
    stack: ExitStack, job: Job, plan_job: Callable[[Job], SimulatedPlan]
) -> Callable[[SimulatedPlan], list[TokenAllowance]]:
    """Plan the other precisions of a job with a time limit, in processes that `stack` ends.

    The returned function takes the job's own plan, and returns the allowance of each precision
    that has a plan. Without a time limit, it returns none.
    """
    if (limit_seconds := job.resources.time_limit_seconds) is None:
        return lambda _: []

    def search_step_seconds(precision: Precision) -> float | None:
        with suppress(InputError):  # A wider precision may not fit.
            return plan_job(replace(job, precision=precision)).simulation.step_seconds
        return None

    waits = {
        precision: start_call(stack, search_step_seconds, precision)
        for precision in Precision
        if precision != job.precision
    }

    def list_allowances(simulated: SimulatedPlan) -> list[TokenAllowance]:
        allowances = []
        for precision in Precision:
            is_own = precision == job.precision
            seconds = simulated.simulation.step_seconds if is_own else waits[precision]()
            if seconds is not None:
                token_count = round(limit_seconds // seconds * get_step_tokens(job))
                allowances.append(TokenAllowance(precision, seconds, token_count))
        return allowances

    return list_allowances
