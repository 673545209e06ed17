"""Refuse a job whose first step cannot survive the padding that starts one of its samples."""

import math

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleSchedule
from soapstone.models.llama_like import LlamaLike
from soapstone.models.registry import parse_architecture
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.mode import Mode

_MAX_GAIN_BITS = 120
"""The fixed-point limit at the smallest scale is below 2 ** 120, and float32 ends at 2 ** 128."""


def check_leading_padding(job: Job) -> None:
    """Raise InputError if the first step of the new `job` cannot have a usable gradient.

    Random weights have zero biases and a zero padding row, so leading padding has zero activations
    in every layer. The first update ends that.
    """
    model = parse_architecture(job.model.config)
    if job.model.weights or 1 in job.skip_steps or not isinstance(model, LlamaLike):
        return
    if model.padding_index is None or model.zero_padding_index is not None:
        return
    gain_bits = _estimate_gain_bits(model)
    if gain_bits <= _MAX_GAIN_BITS:
        return
    reader = JobReader(job, Mode.TRAINING)
    for sample_id in SampleSchedule(job).get_step(1):
        tokens = reader.read_samples([sample_id])[0].tokens
        if tokens[0] == model.padding_index:
            raise InputError(
                f"a sample of step 1 starts with pad_token_id = {model.padding_index}, whose "
                f"embedding is zero. The {model.layer_count} layers multiply its gradient by about "
                f"2^{gain_bits:.0f} before it reaches their biases, which is not finite in "
                "Transformers either; set pad_token_id to null in the config, or to an unused id"
            )


def _estimate_gain_bits(model: LlamaLike) -> float:
    """Return log2 of the factor by which the layers amplify the gradient of zero activations.

    Each layer adds the gradient times its output matrix, its value matrix and its norms' gains.
    """
    width = math.sqrt(model.hidden_size * model.head_count * model.head_size)
    deviation = model.initial_deviation
    gain = deviation * deviation * width
    for _ in range(model.block_norm_count):
        gain /= math.sqrt(model.norm_epsilon)
    return (model.layer_count - 1) * math.log2(math.hypot(1, gain))
