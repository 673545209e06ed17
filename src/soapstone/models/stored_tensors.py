"""How Transformers names, fuses and orients each of the graph's parameters."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from soapstone.graph.graph import Chunk
from soapstone.graph.operators.experts import Experts
from soapstone.graph.operators.linear import Linear
from soapstone.graph.tensor import Parameter
from soapstone.models.architecture import Architecture, CheckpointLayout
from soapstone.models.builder import BuildOptions


class StoredTensor(NamedTuple):
    """A checkpoint tensor: the graph's `parameters` stacked by rows, then perhaps transposed.

    The stack takes `run_row_count` rows of each parameter in turn, from its `first_row` on.
    """

    name: str
    parameters: tuple[str, ...]
    stacked_shape: tuple[int, ...]
    run_row_count: int
    is_transposed: bool
    first_row: int = 0

    @property
    def stop_row(self) -> int:
        """The end of the rows that it has of each parameter."""
        return self.first_row + self.stacked_shape[0] // len(self.parameters)

    @property
    def shape(self) -> tuple[int, ...]:
        """The shape in the checkpoint."""
        return self.stacked_shape[::-1] if self.is_transposed else self.stacked_shape

    def select_chunks(self, chunks: Mapping[str, Sequence[Chunk]]) -> list[Chunk]:
        """Return the chunks with any of its rows, given all `chunks` by parameter name."""
        selected: list[Chunk] = []
        for name in self.parameters:
            start = bisect_right(chunks[name], self.first_row, key=lambda c: c.region.row_stop)
            stop = bisect_left(chunks[name], self.stop_row, key=lambda c: c.region.row_start)
            selected += chunks[name][start:stop]
        return selected

    def list_runs(self, chunk: Chunk) -> list[tuple[slice, slice]]:
        """Return the (rows of the stack, rows of the chunk) of each part of `chunk`."""
        origin = chunk.region.row_start - self.first_row
        start = max(origin, 0)
        stop = min(chunk.region.row_stop, self.stop_row) - self.first_row
        index = self.parameters.index(chunk.parameter.name)
        runs = []
        for run_start in range(start - start % self.run_row_count, stop, self.run_row_count):
            offset = run_start * (len(self.parameters) - 1) + index * self.run_row_count
            first = max(start, run_start)
            end = min(stop, run_start + self.run_row_count)
            runs.append((slice(first + offset, end + offset), slice(first - origin, end - origin)))
        return runs


def list_stored_tensors(model: Architecture) -> list[StoredTensor]:
    """Return the tensors that Transformers saves for `model`, the token embedding first."""
    layout = model.layout
    operators = model.list_operators(BuildOptions())
    unnamed = {p.name: p for op in operators if not isinstance(op, Experts) for p in op.parameters}
    transposed = {
        op.parameters[0]
        for op in operators
        if isinstance(op, Linear)
        and (op.parameters[0].rows is op.output.features) == layout.stores_inputs_first
    }
    stacks: dict[str, list[Parameter]] = defaultdict(list)
    for operator_name, module_name in _iterate_modules(model):
        for kind in ("weight", "bias"):
            if parameter := unnamed.pop(f"{operator_name}.{kind}", None):
                stacks[f"{module_name}.{kind}"].append(parameter)
    if unnamed:
        raise ValueError(f"{type(model).__name__}.layout has no module for {', '.join(unnamed)}")
    tensors = []
    for name, parameters in stacks.items():
        first = parameters[0]
        if any(parameter.region != first.region for parameter in parameters):
            raise ValueError(f"{name} fuses parameters of different shapes")
        columns = (first.columns.size,) if first.columns else ()
        is_interleaved = layout.interleaves_heads and len(parameters) > 1
        tensors.append(
            StoredTensor(
                name,
                tuple(parameter.name for parameter in parameters),
                (len(parameters) * first.rows.size, *columns),
                model.head_size if is_interleaved else first.rows.size,
                first in transposed,
            )
        )
    for operator in operators:
        if isinstance(operator, Experts):
            tensors += _iterate_expert_tensors(layout, operator)
    return tensors


def _iterate_expert_tensors(layout: CheckpointLayout, operator: Experts) -> Iterator[StoredTensor]:
    """Yield the matrix of each expert and projection, in the order of the parameters' rows."""
    assert layout.experts is not None
    layer = f"{layout.base_prefix}{layout.layer_list}.{operator.name.split('.')[1]}"
    gate_up, down = operator.parameters
    modules = {gate_up: [layout.experts.gate, layout.experts.up], down: [layout.experts.down]}
    for parameter in operator.parameters:
        names = layout.experts.list_names(layer, operator.dimensions[0].size, modules[parameter])
        row_count = parameter.rows.size // len(names)
        shape = row_count, parameter.region.column_count
        for index, name in enumerate(names):
            yield StoredTensor(
                name, (parameter.name,), shape, row_count, parameter is down, index * row_count
            )


def _iterate_modules(model: Architecture) -> Iterator[tuple[str, str]]:
    """Yield the full names of each (operator, module) of the layout."""
    layout = model.layout
    prefix = layout.base_prefix
    for operator, module in layout.embedding_modules.items():
        yield operator, prefix + module
    for index in range(model.layer_count):
        for operator, module in layout.layer_modules.items():
            yield f"layers.{index}.{operator}", f"{prefix}{layout.layer_list}.{index}.{module}"
    yield "final_norm", prefix + layout.final_norm_module
    yield "head", layout.head_module
