"""Random initial weights."""

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.graph import Chunk
from soapstone.kernels.random import derive_stream_key
from soapstone.kernels.rowwise.normal import fill_normal
from soapstone.spec.errors import InputError


def initialize_weights(weights: NDArray[np.float32], chunk: Chunk, seed: int) -> None:
    """Fill the flat `weights` of `chunk`. A value depends on seed, parameter name and element."""
    parameter = chunk.parameter
    region = chunk.region
    if parameter.initial_deviation == 0:
        weights.fill(parameter.initial_mean)
        return
    fill_normal(
        weights.reshape(region.row_count, region.column_count),
        derive_stream_key(seed, parameter.name),
        region.row_start,
        parameter.initial_mean,
        parameter.initial_deviation,
    )
    if not np.isfinite(weights).all():  # A skipped first step would commit them.
        raise InputError(
            f"the initial weights of {parameter.name} are not finite in float32; lower the model "
            "config's initializer_range"
        )
