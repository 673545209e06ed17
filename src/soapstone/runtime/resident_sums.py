"""A node's resident accumulators, which outlive an engine if they hold finished work."""

from collections.abc import Hashable

from msgspec.structs import replace

from soapstone.graph.graph import Graph
from soapstone.program.arena_layout import ArenaLayout
from soapstone.runtime.arena import Arena, SparseTable
from soapstone.runtime.step_ledger import StepLedger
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


class ResidentSums:
    """The `matrices` of the resident accumulators in `layout`, for any plan with the same `key`.

    `ledger` describes what they hold. If they are `is_retained`, sending leaves them unchanged.
    """

    def __init__(self, graph: Graph, key: Hashable, layout: ArenaLayout) -> None:
        self.graph = graph
        self.key = key
        self.memory = Arena(layout.accumulator_bytes)
        self._tables = {
            shard: SparseTable(shard.region, shard.parameter.accumulator_encoding)
            for shard in layout.sparse_accumulators
        }
        self.matrices = {
            shard: self.memory.get_matrix(
                offset, shard.region, shard.parameter.accumulator_encoding.dtype
            )
            for shard, offset in layout.accumulators.items()
        } | {shard: table.matrix for shard, table in self._tables.items()}
        self.ledger: StepLedger | None = None
        self.is_retained = False

    def clear_matrices(self) -> None:
        """Zero all accumulators, and forget their ledger."""
        self.memory.memory.fill(0)
        self.release_tables()
        self.ledger = None
        self.is_retained = False

    def release_tables(self) -> None:
        """Zero the sparse accumulators, which frees their memory."""
        for table in self._tables.values():
            table.release_pages()

    def release_pages(self) -> None:
        """Free all memory."""
        self.memory.release_pages()
        self.release_tables()
