"""What an operator declares: its dimensions, and the passes of any shard of it."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from types import MappingProxyType
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.dimension import Dimension, Subtree, TreePath
from soapstone.graph.encoding import BFLOAT16, FLOAT32, Encoding
from soapstone.graph.tensor import Parameter, Region, Tensor
from soapstone.graph.totals import Total
from soapstone.spec.plan import Phase

Matrix = NDArray[np.float32]
Accumulator = NDArray[np.int64]

MAX_JOINT_COUNT = 8
"""The most micro-batches for which a pass with `run_many` accesses its accumulators once."""


class Shard(NamedTuple):
    """The rows `tokens` of a budget of `batch_tokens`, and one subtree for each dimension.

    With `defers_sums`, an operator that `allows_row_slices` has no input-gradient pass that both
    writes and accumulates.
    """

    tokens: range
    batch_tokens: int
    features: tuple[Subtree, ...]
    defers_sums: bool = False


class Access(NamedTuple):
    """A region that a pass reads or writes.

    A read sees complete values. A write with a `path` is the partial value of that subtree, which
    is combined with the other shards' partial values before anything reads it.
    """

    tensor: Tensor
    region: Region
    path: TreePath = ()


class ParameterShard(NamedTuple):
    """A region of a parameter."""

    parameter: Parameter
    region: Region


class Preparation(NamedTuple):
    """`run(target, weights)` fills `size_bytes` with a form of `shard` that saves passes work."""

    shard: ParameterShard
    size_bytes: int
    run: Callable[[NDArray[np.uint8], Matrix], None]


class Cost(NamedTuple):
    """The work of a pass on a full micro-batch. Kernels of one `kind` run at similar rates.

    With `is_int8`, the pass has the kernels of an int8 job, which have rates of their own. It
    first quantizes `quantized_weight_count` elements, whatever its rows. A product of experts has
    few rows for each of the `expert_weight_count` weights or sums that it visits.
    """

    kind: Literal["matmul", "accumulate", "attention", "rowwise"]
    flops: float
    memory_bytes: float
    is_int8: bool = False
    quantized_weight_count: int = 0
    expert_weight_count: float = 0


@dataclass(frozen=True, eq=False)
class Pass:
    """One kernel call: `run(context, *reads, *weights, *writes, *accumulators)`.

    Arrays are 2-D, with unit column stride and the actual rows of their regions. A pass overwrites
    all of each write and adds to its accumulators. It is skipped if its shard has no actual rows.
    It changes no read, except its first with `modifies_first_read`. That tensor must be private to
    the operator, and no other shard may read it.

    The array of a bfloat16 tensor is float32, and the caller converts it. With `supports_bfloat16`,
    each such array may instead be in `BFLOAT16`, and the pass rounds what it writes there.

    With `allows_in_place`, any write may be given the memory of any read of the same region. With
    `is_identity`, each write is a copy of the only read, so programs share its buffer instead.

    `run` may be called ahead of time under `pool.record_launches`, so it accesses the arrays'
    elements only in pool jobs or through `pool.submit_launch`.

    `phase` is when the pass runs. Passes with `is_gradient` are left out of validation; all passes
    outside the forward phase have it.

    `term_count` is this pass's part of `Operator.term_count`. With `get_parameter_rows(context)`,
    it accesses only those rows of its parameter, so no others need to travel.

    A pass without weights and writes may have `run_many(calls, *accumulators)`. It equals `run` for
    each `(context, *reads)` of `calls`, but accesses the accumulators once. The contexts must
    belong to one batch, and the first receives all results.
    """

    phase: Phase
    run: Callable[..., None]
    cost: Cost
    reads: tuple[Access, ...] = ()
    weights: tuple[ParameterShard, ...] = ()
    writes: tuple[Access, ...] = ()
    accumulators: tuple[ParameterShard, ...] = ()
    is_gradient: bool = False
    allows_in_place: bool = False
    is_identity: bool = False
    modifies_first_read: bool = False
    supports_bfloat16: bool = False
    term_count: int = 1
    run_many: Callable[..., None] | None = None
    get_parameter_rows: Callable[..., NDArray[np.int64]] | None = None

    def get_encoding(self, tensor: Tensor, path: TreePath = ()) -> Encoding:
        """Return the encoding in which a program gives the pass the subtree `path` of `tensor`."""
        is_widened = tensor.encoding is BFLOAT16 and (path or not self.supports_bfloat16)
        return FLOAT32 if is_widened else tensor.encoding


def build_access(tensor: Tensor, tokens: range, features: Subtree | None = None) -> Access:
    """Return the access to rows `tokens` and columns `features` (default: all) of `tensor`."""
    columns = features or tensor.features.root
    return Access(tensor, Region(tokens.start, tokens.stop, columns.start, columns.stop))


class Operator(ABC):
    """A node of the graph. Plans may cut its tokens and each of its `dimensions`.

    Forward passes write `output`, if there is one. Gradient passes read `output.gradient` and
    write the gradient of each input, as if this operator were the input's only consumer. Passes
    may also exchange tensors that are private to the operator. With `tile_tokens`, a shard runs as
    consecutive shards of about that many tokens, which bounds the size of private tensors.

    With `allows_row_slices`, the forward passes may run on consecutive ranges of any rows, and
    leave the tensors that the whole shard's backward passes expect. So may the input-gradient
    passes without accumulators, from the last range to the first. One in `sparsity` rows uses
    each weight.

    The operator uses each key of `read_encodings` only after rounding it to that encoding. A tensor
    or parameter that all its readers round alike travels between nodes in that encoding.

    Each token block adds `term_count` fixed-point terms to each element of an accumulator, over all
    shards. If there are several, each may reach only that fraction of the block limit.

    Passes add to `totals` with `PassContext.add_total`. A forward pass that does so has no writes,
    because a plan that recomputes the operator repeats the forward passes that have any.
    """

    name: str
    inputs: tuple[Tensor, ...]
    output: Tensor | None
    parameters: tuple[Parameter, ...] = ()
    dimensions: tuple[Dimension, ...] = ()
    tile_tokens: int | None = None
    allows_row_slices: bool = False
    sparsity: float = 1.0
    term_count: int = 1
    totals: tuple[Total, ...] = ()
    read_encodings: Mapping[Tensor | Parameter, Encoding] = MappingProxyType({})

    @abstractmethod
    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the passes of `shard` in execution order: the same sequence for every shard."""

    def list_preparations(self, shard: Shard) -> list[Preparation]:
        """Return what a node computes once a step from resident weights of `shard`.

        Passes find the results in `PassContext.prepared`, and give the same bits without them.
        """
        return []

    def get_workspace_bytes(self, shard: Shard, row_count: int) -> int:
        """Return the most memory that one product of `shard` packs, quantizes or sorts into."""
        return 0

    def extend_shard(self, shard: Shard) -> Shard:
        """Return `shard` with any further subtrees that only the check of slices may cut.

        An operator needs them if its private tensors depend on the subtrees of its `dimensions`.
        """
        return shard

    def get_whole_shard(self, batch_tokens: int) -> Shard:
        """Return the shard that covers the whole operator."""
        features = tuple(dimension.root for dimension in self.dimensions)
        return Shard(range(batch_tokens), batch_tokens, features)
