"""What the operators that treat each token by itself have in common."""

from collections.abc import Callable, Sequence
from dataclasses import replace

from soapstone.graph.dimension import Subtree
from soapstone.graph.operator import Cost, ParameterShard, Pass, Shard, build_access
from soapstone.graph.tensor import Parameter, Region, Tensor
from soapstone.spec.plan import Phase


def build_rowwise_pass(
    phase: Phase,
    run: Callable[..., None],
    tokens: range,
    features: Subtree,
    *,
    reads: Sequence[Tensor],
    writes: Sequence[Tensor],
    weights: Sequence[Parameter] = (),
    accumulators: Sequence[Parameter] = (),
    flops_per_element: float = 1.0,
    allows_in_place: bool = False,
    supports_bfloat16: bool = False,
) -> Pass:
    """Return a pass on the same `tokens` and `features` of each tensor and vector parameter."""
    region = Region(features.start, features.stop, 0, 1)
    element_count = len(tokens) * features.size
    memory_bytes = sum(
        t.encoding.get_size_bytes(len(tokens), features.size) for t in (*reads, *writes)
    )
    return Pass(
        phase,
        run,
        Cost("rowwise", flops_per_element * element_count, memory_bytes),
        reads=tuple(build_access(tensor, tokens, features) for tensor in reads),
        weights=tuple(ParameterShard(parameter, region) for parameter in weights),
        writes=tuple(build_access(tensor, tokens, features) for tensor in writes),
        accumulators=tuple(ParameterShard(parameter, region) for parameter in accumulators),
        is_gradient=phase != Phase.FORWARD,
        allows_in_place=allows_in_place,
        supports_bfloat16=supports_bfloat16,
    )


def split_gradient_pass(work: Pass, shard: Shard) -> list[Pass]:
    """Return the pass `work` of both gradients, or a pass for each if `shard.defers_sums`.

    `work.run` must accept a call without accumulators. The second pass discards what it writes.
    """
    if not shard.defers_sums:
        return [work]
    (write,) = work.writes
    gradient = write.tensor
    discarded = Tensor(f"{gradient.name}.discarded", gradient.features, encoding=gradient.encoding)
    writes = (write._replace(tensor=discarded),)
    return [
        replace(work, accumulators=()),
        replace(work, writes=writes, allows_in_place=False),
    ]


def list_diagonal_passes(
    run: Callable[..., None],
    shard: Shard,
    source: Tensor,
    output: Tensor,
    flops_per_element: float = 1.0,
    supports_bfloat16: bool = False,
) -> list[Pass]:
    """Return the passes of an elementwise product with constants: `run` in both directions."""
    return [
        build_rowwise_pass(
            phase,
            run,
            shard.tokens,
            shard.features[0],
            reads=[read],
            writes=[write],
            flops_per_element=flops_per_element,
            allows_in_place=True,
            supports_bfloat16=supports_bfloat16,
        )
        for phase, read, write in (
            (Phase.FORWARD, source, output),
            (Phase.INPUT_GRADIENT, output.gradient, source.gradient),
        )
    ]


def check_operands(source: Tensor, *operands: Tensor | Parameter) -> None:
    """Raise ValueError unless each tensor or vector parameter has the features of `source`."""
    for operand in operands:
        if isinstance(operand, Parameter) and operand.columns is not None:
            raise ValueError(f"{operand.name} is a matrix, expected a vector")
        size = operand.rows.size if isinstance(operand, Parameter) else operand.features.size
        if size != source.features.size:
            raise ValueError(
                f"{operand.name} has {size} features, {source.name} has {source.features.size}"
            )
