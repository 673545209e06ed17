"""Cuts a random small part out of a pass.

No bit depends on the plan, so the same pass of a smaller shard must reproduce its part of the
result. That needs nothing from most operators beyond `list_passes`.
"""

import random
from typing import Any, NamedTuple

from numpy.typing import NDArray

from soapstone.graph.batch import MicroBatch
from soapstone.graph.encoding import FIXED_POINT, FLOAT32
from soapstone.graph.operator import Access, Operator, ParameterShard, Pass, Shard
from soapstone.graph.tensor import Tensor
from soapstone.program.layout import align_size
from soapstone.runtime.integrity.check import PassArrays

SLICE_SECONDS = 0.0005
"""The intended duration of a slice. Python adds about as much to each (journal/integrity.md)."""

_MIN_ROW_COUNT = 12
_MAX_CUT_RATIO = 16

# Rough rates, which only size the slices: of one thread's kernels, and of copying and comparing.
_FLOPS_PER_SECOND = 100e9
_BYTES_PER_SECOND = 20e9
_SCRATCH_BYTES_PER_SECOND = 8e9


class PassSlice(NamedTuple):
    """The pass `work` of `shard` of `operator`. The shard's tokens are actual rows.

    `read_tensors` are those of all passes of the shard.
    """

    operator: Operator
    shard: Shard
    work: Pass
    read_tensors: frozenset[Tensor] = frozenset()

    def is_result(self, write: Access) -> bool:
        """Return whether `write` is no work array, whose layout may depend on the shard."""
        return write.tensor in self.read_tensors or not self.is_private(write)

    def needs_copy(self, read: Access) -> bool:
        """Return whether the pass may overwrite the memory of `read`."""
        is_modified = self.work.modifies_first_read and read == self.work.reads[0]
        return self.work.allows_in_place or is_modified

    def is_private(self, access: Access) -> bool:
        """Return whether the tensor of `access` is private to the operator."""
        tensors = filter(None, (*self.operator.inputs, self.operator.output))
        return not any(access.tensor in (tensor, tensor.gradient) for tensor in tensors)

    def count_scratch_bytes(self) -> int:
        """Return a bound on the memory for the slice's results and copied reads."""
        accesses = (*filter(self.needs_copy, self.work.reads), *self.work.writes)
        sizes = [access.region.get_size_bytes(FLOAT32) for access in accesses]
        sizes += [shard.region.get_size_bytes(FIXED_POINT) for shard in self.work.accumulators]
        return sum(map(align_size, sizes))

    def estimate_seconds(self, thread_count: int) -> float:
        """Return about how long `thread_count` threads take to check the slice."""
        _, flops, memory_bytes, *_ = self.work.cost
        core_seconds = flops / _FLOPS_PER_SECOND + memory_bytes / _BYTES_PER_SECOND
        return core_seconds / thread_count + self.count_scratch_bytes() / _SCRATCH_BYTES_PER_SECOND


def choose_slice(
    whole: PassSlice, thread_count: int, scratch_bytes: int, generator: random.Random
) -> PassSlice | None:
    """Return a random part of `whole` that fits `scratch_bytes` and takes about `SLICE_SECONDS`.

    A part that cannot be made that short is returned less often, so that it takes no more time.
    """

    def get_excess_ratio(part: PassSlice) -> float:
        time_ratio = part.estimate_seconds(thread_count) / SLICE_SECONDS
        return max(time_ratio, part.count_scratch_bytes() / max(1, scratch_bytes))

    part = whole
    dimension_count = len(whole.shard.features)
    for index in generator.sample(range(dimension_count), dimension_count):
        while smaller := _cut_features(part, index, get_excess_ratio(part), generator):
            part = smaller
    # An accumulator holds the sum over all rows, so a part of them can verify only the writes.
    while part.work.writes or not part.work.accumulators:
        if not (smaller := _cut_rows(part, get_excess_ratio(part), generator)):
            break
        part = smaller
    if part.count_scratch_bytes() > scratch_bytes:
        return None
    return part if generator.random() * get_excess_ratio(part) < 1 else None


def _cut_features(
    part: PassSlice, index: int, ratio: float, generator: random.Random
) -> PassSlice | None:
    features = list(part.shard.features)
    max_size = features[index].size / min(ratio, _MAX_CUT_RATIO)
    while features[index].size > max_size and (children := features[index].children):
        features[index] = generator.choice(children)
    if features[index] is part.shard.features[index]:
        return None
    return find_same_pass(part, part.shard._replace(features=tuple(features)))


def _cut_rows(part: PassSlice, ratio: float, generator: random.Random) -> PassSlice | None:
    rows = part.shard.tokens
    if ratio <= 1 or len(rows) <= _MIN_ROW_COUNT:
        return None
    row_count = max(_MIN_ROW_COUNT, int(len(rows) / max(ratio, 1.5)))
    start = generator.choice(rows[::row_count])
    tokens = range(start, min(start + row_count, rows.stop))
    return find_same_pass(part, part.shard._replace(tokens=tokens))


def find_same_pass(part: PassSlice, shard: Shard) -> PassSlice | None:
    """Return the pass of `shard` that computes the same values, unless `shard` cuts their sums."""
    signature = _get_signature(part.work)
    passes = part.operator.list_passes(shard)
    matches = [work for work in passes if _get_signature(work) == signature]
    read_tensors = frozenset(read.tensor for work in passes for read in work.reads)
    return PassSlice(part.operator, shard, matches[0], read_tensors) if len(matches) == 1 else None


def _get_signature(work: Pass) -> tuple[object, ...]:
    return (
        work.phase,
        [read.tensor for read in work.reads],
        [shard.parameter for shard in work.weights],
        [(write.tensor, write.path) for write in work.writes],
        [shard.parameter for shard in work.accumulators],
    )


def select_arrays(arrays: PassArrays, whole: Pass, part: Pass, batch: MicroBatch) -> PassArrays:
    """Return the views that `part` accesses of the `arrays` that `whole` has for `batch`."""

    def select_view(
        array: NDArray[Any], outer: Access | ParameterShard, inner: Access | ParameterShard
    ) -> NDArray[Any]:
        region = outer.region
        if isinstance(outer, Access):
            region = region._replace(row_start=batch.get_row(region.row_start))
        return array[inner.region.get_slices(region)]

    return PassArrays(
        *(
            list(map(select_view, views, getattr(whole, name), getattr(part, name)))
            for name, views in arrays._asdict().items()
        )
    )
