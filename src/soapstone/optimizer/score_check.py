"""Stops a job whose attention scores have outgrown its precision."""

from soapstone.graph.graph import Graph
from soapstone.graph.operators.attention import Attention
from soapstone.optimizer.totals import StepTotals
from soapstone.spec.errors import GradientOverflowError
from soapstone.spec.job import Job


def check_attention_scores(job: Job, graph: Graph, step: int, totals: StepTotals) -> None:
    """Raise GradientOverflowError if a layer has large scores in half a head's worth of queries."""
    for operator in graph.operators:
        if not isinstance(operator, Attention) or not operator.totals:
            continue
        (query_count,) = totals.sums[operator.totals[0]]
        if 2 * query_count > totals.tokens.inputs:
            raise GradientOverflowError(
                f"step {step}: the attention scores of {operator.name} exceed "
                f"{operator.max_score:g} for {query_count} pairs of a token and a head, so the "
                f"gradient would be mostly rounding error in training.precision = {job.precision}. "
                "Continue with --resume-from and --set training.precision=fp32. If the scores "
                "grew in training, also lower optimizer.learning_rate"
            )
