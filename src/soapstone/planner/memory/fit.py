"""The hard limits on memory and disk, and the errors that report them."""

import math
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from soapstone.planner.cost.hardware import Hardware
from soapstone.planner.problem import Problem
from soapstone.program.ownership import OWNER_BYTES_PER_ELEMENT
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.plan import Strategy
from soapstone.spec.units import format_bytes

_ADVICE = "Use more nodes or larger ones"


class DoesNotFitError(InputError):
    """A node's memory or disk is too small for one plan, by the factor `ratio`."""

    def __init__(self, message: str, ratio: float) -> None:
        super().__init__(message)
        self.ratio = ratio


def select_allowed_nodes(job: Job, cluster: Cluster) -> Cluster:
    """Return `cluster` with its largest `resources.max_nodes` nodes, in their original order."""
    min_nodes = job.resources.min_nodes
    max_nodes = job.resources.max_nodes
    if min_nodes is not None and min_nodes > len(cluster.nodes):
        raise InputError(
            f"resources.min_nodes = {min_nodes}: the cluster has {len(cluster.nodes)} nodes"
        )
    largest = set(sorted(cluster.nodes, key=lambda node: -node.memory_bytes)[:max_nodes])
    return replace(cluster, nodes=tuple(node for node in cluster.nodes if node in largest))


def check_totals(problem: Problem) -> None:
    """Raise InputError if the state and one sample's activation exceed all nodes together."""
    hardware = problem.hardware
    count = problem.graph.parameter_count
    nodes = range(len(hardware))
    if not nodes:
        raise InputError("the cluster has no nodes")
    memory_bytes = count * OWNER_BYTES_PER_ELEMENT + sum(map(hardware.get_fixed_bytes, nodes))
    outputs = (operator.output for operator in problem.graph.operators)
    feature_count = max(output.features.size for output in outputs if output is not None)
    memory_bytes += 4 * problem.job.data.max_sample_tokens * feature_count
    disk_bytes = count * problem.disk_bytes_per_element
    for kind, needed, available in (
        ("memory", memory_bytes, sum(node.memory_bytes for node in hardware.nodes)),
        ("disk", disk_bytes, sum(node.disk_bytes for node in hardware.nodes)),
    ):
        if needed > available:
            raise InputError(
                f"{_describe_job(problem)} does not fit: it needs at least {format_bytes(needed)} "
                f"of {kind}, and {len(nodes)} nodes have {format_bytes(available)}. {_ADVICE}"
            )


def check_activations(problem: Problem, strategy: Strategy) -> None:
    """Raise DoesNotFitError if one activation alone exceeds its stage's nodes.

    This needs no lowering, which takes minutes for millions of tokens.
    """
    limit_bytes = max(node.memory_bytes for node in problem.hardware.nodes)
    widths = (stage.width for stage in strategy.stages for _ in stage.splits)
    needed_bytes, name = max(
        (4 * strategy.micro_batch_tokens * operator.output.features.size // width, operator.name)
        for operator, width in zip(problem.graph.operators, widths, strict=True)
        if operator.output is not None
    )
    if needed_bytes > limit_bytes:
        raise DoesNotFitError(
            f"a node needs {format_bytes(needed_bytes)} of memory for the output of {name} alone, "
            f"and the largest has {format_bytes(limit_bytes)}",
            math.inf,
        )


def find_excess(
    hardware: Hardware, memory_bytes: Sequence[int], disk_bytes: Sequence[int]
) -> DoesNotFitError | None:
    """Return the error for the limit that the nodes' needs exceed most, if they exceed any."""
    excesses = [
        (needed / max(1, limit), kind, node.name, needed, limit)
        for index, node in enumerate(hardware.nodes)
        for kind, needed, limit in (
            ("memory", memory_bytes[index], node.memory_bytes),
            ("disk", disk_bytes[index], node.disk_bytes),
        )
        if needed > limit
    ]
    if not excesses:
        return None
    ratio, kind, name, needed, limit = max(excesses)
    message = f"{name} needs {format_bytes(needed)} of {kind} and has {format_bytes(limit)}"
    return DoesNotFitError(message, ratio)


def build_fit_error(problem: Problem, errors: Iterable[DoesNotFitError]) -> InputError:
    """Return the error for the user, with the figures of the plan that came closest."""
    if (closest := min(errors, key=lambda error: error.ratio, default=None)) is None:
        return InputError(
            f"{_describe_job(problem)} has no plan of this strategy on {len(problem.hardware)} "
            "nodes that meets its [plan] table. Change that table, or use more nodes"
        )
    return InputError(
        f"{_describe_job(problem)} does not fit on {len(problem.hardware)} nodes: "
        f"in the closest plan of this strategy, {closest}. {_ADVICE}"
    )


def _describe_job(problem: Problem) -> str:
    return f"job {problem.job.name!r} ({problem.graph.parameter_count:,} parameters)"
