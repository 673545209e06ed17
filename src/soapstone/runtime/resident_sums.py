"""A node's resident accumulators, which outlive an engine if they hold finished work."""

from soapstone.program.arena_layout import ArenaLayout
from soapstone.runtime.arena import Arena, SparseTable
from soapstone.runtime.step_ledger import StepLedger


class ResidentSums:
    """The `matrices` of the resident accumulators in `layout`.

    `ledger` describes what they hold. If they are `is_retained`, sending leaves them unchanged.
    """

    def __init__(self, layout: ArenaLayout) -> None:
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
