"""How Transformers names, fuses and orients each of the graph's parameters."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from soapstone.graph.graph import Chunk
from soapstone.graph.operators.linear import Linear
from soapstone.graph.tensor import Parameter
from soapstone.models.architecture import Architecture
from soapstone.models.builder import BuildOptions


class StoredTensor(NamedTuple):
    """A checkpoint tensor: the graph's `parameters` stacked by rows, then perhaps transposed.

    The stack takes `run_row_count` rows of each parameter in turn.
    """

    name: str
    parameters: tuple[str, ...]
    stacked_shape: tuple[int, ...]
    run_row_count: int
    is_transposed: bool

    @property
    def shape(self) -> tuple[int, ...]:
        """The shape in the checkpoint."""
        return self.stacked_shape[::-1] if self.is_transposed else self.stacked_shape

    def list_runs(self, chunk: Chunk) -> list[tuple[slice, slice]]:
        """Return the (rows of the stack, rows of the chunk) of each part of `chunk`."""
        start, stop = chunk.region[:2]
        index = self.parameters.index(chunk.parameter.name)
        runs = []
        for run_start in range(start - start % self.run_row_count, stop, self.run_row_count):
            offset = run_start * (len(self.parameters) - 1) + index * self.run_row_count
            first = max(start, run_start)
            end = min(stop, run_start + self.run_row_count)
            runs.append((slice(first + offset, end + offset), slice(first - start, end - start)))
        return runs


def list_stored_tensors(model: Architecture) -> list[StoredTensor]:
    """Return the tensors that Transformers saves for `model`, the token embedding first."""
    layout = model.layout
    operators = model.list_operators(BuildOptions())
    unnamed = {parameter.name: parameter for op in operators for parameter in op.parameters}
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
    return tensors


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
