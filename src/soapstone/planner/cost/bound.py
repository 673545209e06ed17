"""A lower bound on the step time of any plan."""

from math import prod
from typing import Literal, NamedTuple

from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_step_tokens
from soapstone.program.shards import TokenBudget
from soapstone.spec.plan import Phase

BoundName = Literal["compute", "one sample's passes", "disks", "network"]


class LowerBound(NamedTuple):
    """No step on these nodes takes less than `seconds`, because of `name`."""

    seconds: float
    name: BoundName


def compute_lower_bound(problem: Problem) -> LowerBound:
    """Return the largest of four bounds, none of which has idle time or traffic between stages.

    All cores share the kernels. A sample passes the operators one after the other, each cut as far
    as it can be. Two disks write each step, and one copy of it leaves its host.
    """
    job = problem.job
    hardware = problem.hardware
    sample_count = get_step_tokens(job) / job.data.max_sample_tokens
    sample_seconds = hardware.get_seconds(problem.reference_node, problem.sample_work)
    speeds = sorted(problem.node_speeds, reverse=True)
    block_count = TokenBudget(job, job.data.max_sample_tokens).max_degree
    chain_seconds = 0.0
    for operator, works in zip(problem.graph.operators, problem.structure.works, strict=True):
        shard_count = prod((d.max_degree for d in operator.dimensions), start=block_count)
        work = works[Phase.FORWARD].add(works[Phase.INPUT_GRADIENT])
        chain_seconds += hardware.get_seconds(problem.reference_node, work) / sum(
            speeds[:shard_count]
        )
    copy_bytes = problem.graph.parameter_count * problem.written_bytes_per_element
    sent_bytes = problem.graph.parameter_count * problem.sent_bytes_per_element
    disk_rate = sum(
        1 / (s * n)
        for s, n in zip(hardware.disk_byte_seconds, hardware.nodes_per_disk, strict=True)
    )
    link_rates = dict(zip(hardware.host_numbers, hardware.nic_byte_seconds, strict=True))
    link_rate = sum(1 / seconds for seconds in link_rates.values())
    return max(
        LowerBound(sample_count * sample_seconds / sum(speeds), "compute"),
        LowerBound(
            chain_seconds * job.data.mean_sample_tokens / job.data.max_sample_tokens,
            "one sample's passes",
        ),
        LowerBound(min(2, len(hardware)) * copy_bytes / disk_rate, "disks"),
        LowerBound(sent_bytes / link_rate * (len(link_rates) > 1), "network"),
    )
