"""The tables of which a node needs only the rows that its tokens select."""

from collections.abc import Iterable
from itertools import chain

from soapstone.graph.graph import Graph
from soapstone.graph.operator import Operator
from soapstone.graph.operators.embedding import Embedding
from soapstone.graph.tensor import Parameter
from soapstone.program.instructions import Compute, ParameterUse, Template

MIN_TABLE_ELEMENTS = 1 << 20
"""A smaller table arrives whole in about the time of one round trip for each micro-batch."""


def find_row_lookups(graph: Graph, templates: Iterable[Template]) -> set[ParameterUse]:
    """Return the uses of large tables in which `templates` only look up input tokens."""
    lookups: set[ParameterUse] = set()
    others: set[ParameterUse] = set()
    for template in templates:
        for item in chain(*template.phases.values()):
            if isinstance(item, Compute) and item.weights:
                is_lookup = _is_token_lookup(graph.operators[item.operator])
                (lookups if is_lookup else others).update(item.weights)
    return {use for use in lookups - others if use.shard.region.element_count >= MIN_TABLE_ELEMENTS}


def find_sparse_tables(graph: Graph) -> set[Parameter]:
    """Return the large tables whose gradient is zero outside the rows of a step's input tokens."""
    return {
        table
        for operator in filter(_is_token_lookup, graph.operators)
        for table in operator.parameters
        if graph.use_counts[table] == 1 and table.region.element_count >= MIN_TABLE_ELEMENTS
    }


def find_packed_chunks(graph: Graph, numbers: Iterable[int]) -> set[int]:
    """Return those of the chunks `numbers` whose mean gradients are smaller when packed."""
    parameters = find_sparse_tables(graph)
    parameters.update(p for p in graph.parameters if p.gradient_format.is_dithered)
    return {number for number in numbers if graph.chunks[number].parameter in parameters}


def _is_token_lookup(operator: Operator) -> bool:
    return isinstance(operator, Embedding) and operator.lookup == "inputs"
