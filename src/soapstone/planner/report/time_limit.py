"""The tokens that a job's `resources.time_limit` allows, in each precision."""

from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from soapstone.planner.planning import SimulatedPlan
from soapstone.planner.workload import get_step_tokens
from soapstone.spec.job import Job
from soapstone.spec.precision import Precision


class TokenAllowance(msgspec.Struct, frozen=True):
    """The whole steps of the plan for `precision` that end within the time limit, as tokens."""

    precision: Precision
    step_seconds: float
    token_count: int


def list_token_allowances(
    simulated: SimulatedPlan, plan_job: Callable[[Job], SimulatedPlan]
) -> list[TokenAllowance]:
    """Return one allowance for each precision, or none if the job has no time limit.

    `plan_job` plans the precisions other than that of `simulated`.
    """
    job = simulated.problem.job
    if (limit_seconds := job.resources.time_limit_seconds) is None:
        return []
    allowances = []
    for precision in Precision:
        is_planned = precision == job.precision
        result = simulated if is_planned else plan_job(replace(job, precision=precision))
        step_seconds = result.simulation.step_seconds
        token_count = round(limit_seconds // step_seconds * get_step_tokens(job))
        allowances.append(TokenAllowance(precision, step_seconds, token_count))
    return allowances
