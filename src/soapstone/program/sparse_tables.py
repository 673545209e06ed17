"""Resident embedding tables of which a node has memory for only the rows of one batch.

Such a table has addresses for all its rows, so kernels index it as any other. Only the pages of
the rows that a batch looks up become resident, and the node releases them after the batch.
"""

import mmap
from collections.abc import Callable, Collection, Mapping

from soapstone.graph.encoding import Encoding
from soapstone.graph.operator import ParameterShard
from soapstone.program.instructions import Template, find_whole_uses

_MAX_SHARE = 0.5
"""Above this part of a table's memory, the saving is not worth the page faults of every step."""

_PAGE_TABLE_RATIO = mmap.PAGESIZE // 8


def measure_table_bytes(shard: ParameterShard, encoding: Encoding, row_count: int) -> int:
    """Return a bound on the memory of any `row_count` rows of `shard`, with the page tables."""
    row_bytes = encoding.get_row_bytes(shard.region.column_count)
    page_count = -(-row_bytes // mmap.PAGESIZE) + bool(row_bytes % mmap.PAGESIZE)
    page_table_bytes = shard.region.get_size_bytes(encoding) // _PAGE_TABLE_RATIO
    return row_count * page_count * mmap.PAGESIZE + page_table_bytes


def compute_table_share(shard: ParameterShard, batch_tokens: int) -> float:
    """Return the part of a looked-up `shard`'s memory that a node needs. Below 1, it is sparse."""
    encodings = shard.parameter.encoding, shard.parameter.accumulator_encoding
    sparse_bytes = sum(measure_table_bytes(shard, item, batch_tokens) for item in encodings)
    share = sparse_bytes / sum(map(shard.region.get_size_bytes, encodings))
    return share if share <= _MAX_SHARE else 1.0


def find_sparse_tables(template: Template, batch_tokens: int) -> dict[ParameterShard, int]:
    """Return the `Template.sparse_tables` for batches of up to `batch_tokens` tokens."""
    looked_up = {use.shard for item in template.lookups for use in item.weights}
    sparse = {shard for shard in looked_up if compute_table_share(shard, batch_tokens) < 1}
    if sparse:
        sparse -= {use.shard for use in find_whole_uses([template])}
    return dict.fromkeys(sparse, batch_tokens)


def select_sparse_shards(
    templates: Collection[Template], get_shards: Callable[[Template], Mapping[ParameterShard, None]]
) -> dict[ParameterShard, int]:
    """Return the row limits of the resident shards that are sparse in all their `templates`."""
    return {
        shard: row_count
        for template in templates
        for shard, row_count in template.sparse_tables.items()
        if shard in get_shards(template)
        and all(shard in item.sparse_tables for item in templates if shard in get_shards(item))
    }
