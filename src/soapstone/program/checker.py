"""Checks that a strategy and a schedule can run."""

from math import prod

from soapstone.graph.graph import Graph
from soapstone.graph.operator import Operator
from soapstone.program.shards import TokenBudget
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.plan import Schedule, Split, Strategy


def check_strategy(job: Job, graph: Graph, strategy: Strategy, node_count: int) -> None:
    """Raise InputError unless `strategy` can be lowered for `job` on `node_count` nodes."""
    tokens = strategy.micro_batch_tokens
    longest = job.max_sample_tokens
    if tokens < longest or (job.data.packing == "concatenate" and tokens % longest):
        raise InputError(f"micro_batch_tokens={tokens} does not fit samples of {longest} tokens")
    if strategy.gradient_exchange == "rack" and len(strategy.racks) != node_count:
        raise InputError(f"racks={strategy.racks} does not list {node_count} nodes")
    needs_hosts = strategy.gradient_exchange == "host" or strategy.hosts
    if needs_hosts and len(strategy.hosts) != node_count:
        raise InputError(f"hosts={strategy.hosts} does not list {node_count} nodes")
    split_count = sum(len(stage.splits) for stage in strategy.stages)
    if split_count != len(graph.operators):
        raise InputError(f"the plan has {split_count} splits for {len(graph.operators)} operators")
    budget = TokenBudget(job, tokens)
    operators = iter(graph.operators)
    for index, stage in enumerate(strategy.stages):
        nodes = [node for replica in stage.replicas for node in replica]
        if not nodes or any(len(replica) != stage.width for replica in stage.replicas):
            raise InputError(
                f"stages[{index}].replicas={stage.replicas} differ in width or are empty"
            )
        if len(set(nodes)) < len(nodes) or not all(0 <= node < node_count for node in nodes):
            raise InputError(
                f"stages[{index}].replicas={stage.replicas} repeat a node or exceed {node_count=}"
            )
        for split, operator in zip(stage.splits, operators, strict=False):
            if not _is_valid_split(split, operator, budget, stage.width):
                raise InputError(f"{split} is not valid for {operator.name} on {stage.width} ranks")


def _is_valid_split(split: Split, operator: Operator, budget: TokenBudget, width: int) -> bool:
    degrees = (split.token_degree, *split.feature_degrees)
    limits = (budget.max_degree, *(dimension.max_degree for dimension in operator.dimensions))
    return (
        len(degrees) in (1, len(limits))
        and all(1 <= degree <= limit for degree, limit in zip(degrees, limits, strict=False))
        and len(split.ranks) == prod(degrees)
        and all(0 <= rank < width for rank in split.ranks)
        and not (split.recompute and operator.output is None)
    )


def check_schedule(strategy: Strategy, schedule: Schedule) -> None:
    """Raise InputError unless `schedule` has slots for each replica of each stage."""
    expected = [len(stage.replicas) for stage in strategy.stages]
    if (counts := list(map(len, schedule.slots))) != expected:
        raise InputError(f"schedule.slots lists {counts} replicas by stage, expected {expected}")
