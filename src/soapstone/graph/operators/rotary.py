"""Rotary position embedding, as Transformers defines it."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Literal, NamedTuple

import numpy as np
import xxhash

from soapstone.graph.batch import PassContext
from soapstone.graph.operator import Cost, Matrix, Operator, Pass, Shard, build_access
from soapstone.graph.tensor import Tensor
from soapstone.spec.errors import CorruptionError
from soapstone.spec.plan import Phase


@dataclass(frozen=True)
class YarnSettings:
    """The keys of a "yarn" table besides its factor and original length."""

    beta_fast: float = 32.0
    beta_slow: float = 1.0
    truncate: bool = True
    attention_factor: float | None = None
    mscale: float = 1.0
    mscale_all_dim: float = 0.0


@dataclass(frozen=True)
class RotarySettings:
    """The rotation frequencies, for positions below `max_position_count`.

    "linear" scaling divides every frequency by `factor`. "llama3" scaling divides those that make
    fewer than `low_frequency_factor` turns in `original_position_count` positions, keeps those
    that make more than `high_frequency_factor` turns, and interpolates between the two. "yarn"
    scaling does so with the bounds of `yarn`, linearly in the pair's index, and scales the result.

    With `feature_count`, only that many leading features of each head rotate.
    """

    theta: float
    max_position_count: int
    scaling: Literal["default", "linear", "llama3", "yarn"] = "default"
    factor: float = 1.0
    low_frequency_factor: float = 1.0
    high_frequency_factor: float = 4.0
    original_position_count: int = 8192
    yarn: YarnSettings = field(default_factory=YarnSettings)
    feature_count: int | None = None


def compute_frequencies(settings: RotarySettings, head_size: int) -> Matrix:
    """Return the float32 angle per position of each of the `head_size` / 2 feature pairs."""
    from soapstone.kernels.elementary import compute_power

    exponents = np.arange(0, head_size, 2, dtype=np.float32) / head_size
    powers = [compute_power(float(settings.theta), float(exponent)) for exponent in exponents]
    frequencies = np.float32(1) / np.array(powers, np.float32)
    if settings.scaling == "default":
        return frequencies
    factor = np.float32(settings.factor)
    if settings.scaling == "linear":
        return frequencies / factor
    if settings.scaling == "yarn":
        weights = _compute_yarn_weights(settings, head_size)
    else:
        low = settings.low_frequency_factor
        high = settings.high_frequency_factor
        turns = settings.original_position_count / (2 * math.pi / frequencies)
        weights = np.clip((turns - low) / (high - low), 0, 1)
    return ((1 - weights) * frequencies / factor + weights * frequencies).astype(np.float32)


def _compute_yarn_weights(settings: RotarySettings, head_size: int) -> Matrix:
    """Return the weight of each pair's unscaled frequency."""
    from soapstone.kernels.elementary import compute_log

    def find_pair_index(turn_count: float) -> float:
        power = settings.original_position_count / (turn_count * 2 * math.pi)
        return head_size * compute_log(power) / (2 * compute_log(float(settings.theta)))

    low = find_pair_index(settings.yarn.beta_fast)
    high = find_pair_index(settings.yarn.beta_slow)
    if settings.yarn.truncate:
        low = float(np.floor(low))
        high = float(np.ceil(high))
    low = max(low, 0)
    high = min(high, head_size - 1)
    ramp = (np.arange(head_size // 2, dtype=np.float32) - low) / (high - low or 0.001)
    return 1 - np.clip(ramp, 0, 1)


def compute_magnitude(settings: RotarySettings) -> float:
    """Return the factor of all cosines and sines."""
    from soapstone.kernels.elementary import compute_log

    yarn = settings.yarn
    if settings.scaling != "yarn":
        return 1.0
    growth = 0.1 * compute_log(max(1.0, float(settings.factor)))
    return yarn.attention_factor or (yarn.mscale * growth + 1) / (yarn.mscale_all_dim * growth + 1)


class RotaryTable(NamedTuple):
    """The cosines and sines of `feature_count` features at each position. All layers share them."""

    settings: RotarySettings
    feature_count: int

    @property
    def size_bytes(self) -> int:
        """The memory of the values, which is outside a worker's arena."""
        return 4 * self.settings.max_position_count * self.feature_count

    def get_values(self) -> Matrix:
        """Return the values, which a process computes at their first use."""
        return _load_table(self)[0]

    def verify_values(self) -> None:
        """Raise CorruptionError unless the values match their checksum."""
        values, checksum = _load_table(self)
        if xxhash.xxh3_64_intdigest(values.data) != checksum:
            _load_table.cache_clear()
            raise CorruptionError("a rotary table changed in memory")


@lru_cache(maxsize=4)
def _load_table(table: RotaryTable) -> tuple[Matrix, int]:
    """Return the values, and the checksum of a separate computation of them."""
    checksum = xxhash.xxh3_64_intdigest(_compute_table(table).data)
    return _compute_table(table), checksum


def _compute_table(table: RotaryTable) -> Matrix:
    from soapstone.kernels.rowwise.rotary import build_rotation_table

    values = build_rotation_table(compute_frequencies(*table), table.settings.max_position_count)
    values *= np.float32(compute_magnitude(table.settings))
    return values


def list_rotary_tables(operators: Iterable[Operator]) -> list[RotaryTable]:
    """Return the distinct tables that `operators` read."""
    return list(dict.fromkeys(item.table for item in operators if isinstance(item, Rotary)))


class Rotary(Operator):
    """Rotate features i and i + `head_size` / 2 of each head by an angle that grows with position.

    The one dimension is the source's head dimension.
    """

    output: Tensor
    allows_row_slices = True

    def __init__(
        self, name: str, source: Tensor, *, head_size: int, settings: RotarySettings
    ) -> None:
        self.name = name
        self.inputs = (source,)
        self.dimensions = (source.features,)
        self.output = Tensor(name, source.features, encoding=source.encoding)
        self._head_size = head_size
        self.table = RotaryTable(settings, settings.feature_count or head_size)

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the rotation, and the transposed rotation of the gradient."""
        (source,) = self.inputs
        (heads,) = shard.features
        tokens = shard.tokens
        element_count = len(tokens) * heads.size
        size_bytes = source.encoding.get_size_bytes(len(tokens), heads.size)

        def build_rotation(phase: Phase, operand: Tensor, result: Tensor) -> Pass:
            is_gradient = phase != Phase.FORWARD

            def run(context: PassContext, values: Matrix, rotated: Matrix) -> None:
                from soapstone.kernels.rowwise.rotary import rotate_heads

                positions = context.batch.document_positions[context.batch.get_rows(tokens)]
                table = self.table.get_values()
                rotate_heads(
                    rotated, values, positions, table, self._head_size, inverse=is_gradient
                )

            return Pass(
                phase,
                run,
                Cost("rowwise", 3.0 * element_count, 2.0 * size_bytes),
                reads=(build_access(operand, tokens, heads),),
                writes=(build_access(result, tokens, heads),),
                is_gradient=is_gradient,
                allows_in_place=True,
                supports_bfloat16=True,
            )

        return [
            build_rotation(Phase.FORWARD, source, self.output),
            build_rotation(Phase.INPUT_GRADIENT, self.output.gradient, source.gradient),
        ]
