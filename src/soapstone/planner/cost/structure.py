"""What the search needs to know about a graph, derived from the operators' declarations."""

from collections.abc import Hashable
from itertools import accumulate

from soapstone.graph.graph import Graph
from soapstone.graph.tensor import Tensor
from soapstone.planner.cost.hardware import number_values
from soapstone.spec.plan import Phase


class GraphStructure:
    """Edges, repeated operators and the tensors that the backward pass reads.

    Operators of one `kind` have the same costs. Those of one `role` also have like neighbors.
    `live_features[i]` counts the features that cross a cut before operator i, and `live_bytes[i]`
    has their bytes for one token, as the mean of both directions.
    """

    def __init__(self, graph: Graph, tokens: int) -> None:
        self.graph = graph
        self.operators = operators = graph.operators
        indices = {op.output: index for index, op in enumerate(operators) if op.output}
        self.producers = [[indices[tensor] for tensor in op.inputs] for op in operators]
        self.consumers: list[list[int]] = [[] for _ in operators]
        self.backward_reads: list[set[Tensor]] = []
        self.kernel_kinds: list[set[str]] = []
        self.operator_flops: list[float] = []  # Of products, for one token.
        self.has_merged_passes = False
        kinds: list[Hashable] = []
        for index, operator in enumerate(operators):
            for producer in dict.fromkeys(self.producers[index]):
                self.consumers[producer].append(index)
            passes = operator.list_passes(operator.get_whole_shard(tokens))
            backward = [work for work in passes if work.phase != Phase.FORWARD]
            self.backward_reads.append({read.tensor for work in backward for read in work.reads})
            self.kernel_kinds.append({work.cost.kind for work in passes})
            costs = tuple(work.cost for work in passes)
            self.operator_flops.append(sum(c.flops for c in costs if c.kind != "rowwise") / tokens)
            self.has_merged_passes |= any(work.run_merged for work in passes)
            tensors = [access.tensor for work in passes for access in work.reads + work.writes]
            formats = [(graph.get_sent_encoding(t), graph.get_stored_encoding(t)) for t in tensors]
            shapes = [(p.region, p.gradient_format) for p in operator.parameters]
            kinds.append((type(operator), operator.dimensions, costs, *formats, *shapes))
        self.kinds = number_values(kinds)
        self.roles = number_values(map(self._describe_role, range(len(operators))))
        features = [0] * (len(operators) + 1)
        byte_counts = [0.0] * (len(operators) + 1)
        for tensor, index in indices.items():
            size = (graph.get_sent_bytes(tensor) + graph.get_sent_bytes(tensor.gradient)) / 2
            for cut, sign in ((index + 1, 1), (max(self.consumers[index], default=index) + 1, -1)):
                features[cut] += sign * tensor.features.size
                byte_counts[cut] += sign * tensor.features.size * size
        self.live_features = list(accumulate(features))
        self.live_bytes = list(accumulate(byte_counts))

    def _describe_role(self, index: int) -> Hashable:
        producers = tuple((other - index, self.kinds[other]) for other in self.producers[index])
        consumers = tuple(
            (other - index, self.kinds[other], self.producers[other].index(index))
            for other in self.consumers[index]
        )
        return self.kinds[index], producers, consumers
