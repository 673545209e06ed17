"""What a closed engine leaves to the engine of the node's next generation."""

from collections.abc import Hashable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from soapstone.graph.graph import Graph
from soapstone.graph.operator import Matrix, ParameterShard
from soapstone.program.lowering import Lowering
from soapstone.runtime.arena import Arena
from soapstone.runtime.resident_sums import ResidentSums
from soapstone.spec.mode import Mode
from soapstone.spec.plan import Plan


def build_work_key(plan: Plan, node: int) -> Hashable:
    """Return a value that is equal for two plans in which `node` computes the same units."""
    stages = plan.strategy.stages
    return (
        tuple(replace(stage, replicas=()) for stage in stages),
        tuple(tuple(r.index(node) for r in stage.replicas if node in r) for stage in stages),
        plan.strategy.micro_batch_tokens,
        plan.schedule.micro_batch_count,
        plan.schedule.sliced_count,
        plan.schedule.backward_sliced_count,
    )


@dataclass
class Carryover:
    """The parts of an engine that serve any plan of its job with the same `work_key`.

    `sums` have finished units of the step after `step`, and `weights` are the resident ones of
    `step`. Those lie in `arenas`.
    """

    work_key: Hashable
    graph: Graph
    lowerings: Mapping[Mode, Lowering]
    step: int
    arenas: list[Arena]
    sums: ResidentSums | None = None
    weights: Mapping[ParameterShard, Matrix] = field(default_factory=dict)

    def release_pages(self) -> None:
        """Free all memory that the next engine has not taken."""
        for arena in self.arenas:
            arena.release_pages()
        if self.sums is not None:
            self.sums.release_pages()
