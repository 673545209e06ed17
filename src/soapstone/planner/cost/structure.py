"""What the search needs to know about a graph, derived from the operators' declarations."""

from collections.abc import Hashable, Iterable
from itertools import accumulate

from soapstone.graph.encoding import FLOAT32
from soapstone.graph.graph import Graph
from soapstone.graph.tensor import Tensor
from soapstone.planner.cost.rates import Work, get_packed_fraction, get_pass_work
from soapstone.spec.plan import Phase


class GraphStructure:
    """Edges, repeated operators and the tensors that the backward pass reads.

    Operators of one `kind` have the same costs. Those of one `role` also have the same consumers.
    Each token sends `live_bytes[i]` across a cut before operator i, as `packed_bytes[i]`, and
    `live_model_features[i]` of those features in validation. `sent_encodings[i]` has the encodings
    in which its output and that output's gradient are sent. `works[i][phase]` is its kernels on
    `tokens`, without their calls.
    """

    def __init__(self, graph: Graph, tokens: int) -> None:
        self.operators = operators = graph.operators
        self.producers = {op.output: index for index, op in enumerate(operators) if op.output}
        self.consumers: list[list[int]] = [[] for _ in operators]
        self.backward_reads: list[set[Tensor]] = []
        self.is_rowwise: list[bool] = []
        self.is_attention: list[bool] = []
        self.works: list[list[Work]] = []
        self.reads_own_results: list[bool] = []
        auxiliary_outputs = set()
        kinds: list[Hashable] = []
        for index, operator in enumerate(operators):
            for tensor in operator.inputs:
                self.consumers[self.producers[tensor]].append(index)
            passes = graph.list_passes(operator, operator.get_whole_shard(tokens))
            backward = [work for work in passes if work.phase != Phase.FORWARD]
            self.backward_reads.append({read.tensor for work in backward for read in work.reads})
            self.is_rowwise.append(all(work.cost.kind == "rowwise" for work in passes))
            self.is_attention.append(any(work.cost.kind == "attention" for work in passes))
            self.works.append([Work() for _ in Phase])
            for work in (work for work in passes if not work.is_identity):
                kernel = get_pass_work(work)._replace(serial_seconds=0.0, kernel_count=0)
                self.works[-1][work.phase] = self.works[-1][work.phase].add(kernel)
            forward = (work for work in passes if work.phase == Phase.FORWARD)
            results = {write.tensor for work in forward for write in work.writes}
            self.reads_own_results.append(not results.isdisjoint(self.backward_reads[-1]))
            if all(work.is_gradient for work in passes):
                auxiliary_outputs.add(operator.output)
            costs = tuple(work.cost for work in passes)
            kinds.append((type(operator), operator.dimensions, costs))
        self.sent_encodings = [
            (graph.get_sent_encoding(op.output), graph.get_sent_encoding(op.output.gradient))
            if op.output
            else (FLOAT32, FLOAT32)
            for op in operators
        ]
        self.kinds = number_values(kinds)
        self.roles = number_values([self._describe_role(i) for i in range(len(operators))])
        encodings = {tensor: graph.get_sent_encoding(tensor) for tensor in self.producers}
        row_bytes = {t: e.get_row_bytes(t.features.size) for t, e in encodings.items()}
        self.live_bytes = self._sum_live(row_bytes)
        self.packed_bytes = self._sum_live(
            {t: round(row_bytes[t] * get_packed_fraction(e)) for t, e in encodings.items()}
        )
        self.live_model_features = self._sum_live(
            {t: t.features.size for t in self.producers if t not in auxiliary_outputs}
        )

    def _sum_live(self, sizes: dict[Tensor, int]) -> list[int]:
        changes = [0] * (len(self.operators) + 1)
        for tensor, size in sizes.items():
            index = self.producers[tensor]
            changes[index + 1] += size
            changes[max(self.consumers[index], default=index) + 1] -= size
        return list(accumulate(changes))

    def _describe_role(self, index: int) -> Hashable:
        output = self.operators[index].output
        return self.kinds[index], tuple(
            (consumer - index, self.kinds[consumer], self.operators[consumer].inputs.index(output))
            for consumer in self.consumers[index]
        )


def number_values(values: Iterable[Hashable]) -> list[int]:
    """Return a number for each of `values`, counting the distinct ones from 0."""
    numbers: dict[Hashable, int] = {}
    return [numbers.setdefault(value, len(numbers)) for value in values]
