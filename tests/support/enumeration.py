"""The fastest plan on two nodes, by simulating each one."""

from itertools import product

from soapstone.planner.layout import RecomputationScope
from soapstone.planner.problem import Problem
from soapstone.planner.search.candidates import Explorer
from soapstone.planner.search.finalists import simulate_strategy
from soapstone.planner.workload import list_token_budgets
from soapstone.spec.plan import Split, Stage, Strategy


def list_two_node_strategies(problem):
    """Yield every budget, cut and node order, and the cuts by tokens and by features."""
    count = len(problem.graph.operators)
    builder = Explorer(problem, "tensor").builder
    for tokens in list_token_budgets(problem.job):
        yield Strategy((Stage((Split(),) * count, ((0,), (1,))),), tokens)
        (tensor,) = builder.get_styles(2, tokens).get_frontier(RecomputationScope.NONE)
        yield Strategy((Stage(tensor.splits, ((0, 1),)),), tokens)
        if tokens > problem.job.token_block:
            yield Strategy((Stage((Split(2, (), (0, 1)),) * count, ((0, 1),)),), tokens)
        for first, second in [(0, 1), (1, 0)]:
            yield Strategy((Stage((Split(),) * count, ((first,),)),), tokens)
            for cut, is_deferred in product(range(1, count), [False, True]):
                stages = (
                    Stage((Split(),) * cut, ((first,),), defer_weight_gradients=True),
                    Stage((Split(),) * (count - cut), ((second,),), True, True, is_deferred),
                )
                yield Strategy(stages, tokens)


def find_optimum(job, cluster):
    """Return the shortest simulated step of `list_two_node_strategies`."""
    problem = Problem(job, cluster)
    finalists = (simulate_strategy(problem, s, {}) for s in list_two_node_strategies(problem))
    return min(finalist.simulation.step_seconds for finalist in finalists)
