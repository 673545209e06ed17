"""Rotary position embedding, as Transformers defines it."""

import math
from dataclasses import dataclass
from functools import lru_cache
from typing import Literal

import numpy as np

from soapstone.graph.batch import PassContext
from soapstone.graph.operator import Cost, Matrix, Operator, Pass, Shard, build_access
from soapstone.graph.tensor import Tensor
from soapstone.spec.plan import Phase


@dataclass(frozen=True)
class RotarySettings:
    """The rotation frequencies, for positions below `max_position_count`.

    "linear" scaling divides every frequency by `factor`. "llama3" scaling divides those that make
    fewer than `low_frequency_factor` turns in `original_position_count` positions, keeps those
    that make more than `high_frequency_factor` turns, and interpolates between the two.
    """

    theta: float
    max_position_count: int
    scaling: Literal["default", "linear", "llama3"] = "default"
    factor: float = 1.0
    low_frequency_factor: float = 1.0
    high_frequency_factor: float = 4.0
    original_position_count: int = 8192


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
    low, high = settings.low_frequency_factor, settings.high_frequency_factor
    turns = settings.original_position_count / (2 * math.pi / frequencies)
    weights = np.clip((turns - low) / (high - low), 0, 1)
    return ((1 - weights) * frequencies / factor + weights * frequencies).astype(np.float32)


@lru_cache(maxsize=4)
def _get_table(settings: RotarySettings, head_size: int) -> Matrix:
    """Return the cosines and sines of every position, which all layers share."""
    from soapstone.kernels.rowwise.rotary import build_rotation_table

    frequencies = compute_frequencies(settings, head_size)
    return build_rotation_table(frequencies, settings.max_position_count)


class Rotary(Operator):
    """Rotate features i and i + `head_size` / 2 of each head by an angle that grows with position.

    The one dimension is the source's head dimension.
    """

    output: Tensor

    def __init__(
        self, name: str, source: Tensor, *, head_size: int, settings: RotarySettings
    ) -> None:
        self.name, self.inputs, self.dimensions = name, (source,), (source.features,)
        self.output = Tensor(name, source.features)
        self._head_size, self._settings = head_size, settings

    def list_passes(self, shard: Shard) -> list[Pass]:
        """Return the rotation, and the inverse rotation of the gradient."""
        (source,), (heads,), tokens = self.inputs, shard.features, shard.tokens
        element_count = len(tokens) * heads.size

        def build_rotation(phase: Phase, operand: Tensor, result: Tensor) -> Pass:
            is_gradient = phase != Phase.FORWARD

            def run(context: PassContext, values: Matrix, rotated: Matrix) -> None:
                from soapstone.kernels.rowwise.rotary import rotate_heads

                positions = context.batch.positions[context.batch.get_rows(tokens)]
                table = _get_table(self._settings, self._head_size)
                rotate_heads(rotated, values, positions, table, inverse=is_gradient)

            return Pass(
                phase,
                run,
                Cost("rowwise", 3.0 * element_count, 8.0 * element_count),
                reads=(build_access(operand, tokens, heads),),
                writes=(build_access(result, tokens, heads),),
                is_gradient=is_gradient,
                allows_in_place=True,
            )

        return [
            build_rotation(Phase.FORWARD, source, self.output),
            build_rotation(Phase.INPUT_GRADIENT, self.output.gradient, source.gradient),
        ]
