"""Tiny jobs whose gradients exceed the fixed-point limit, or are not finite."""

from msgspec.structs import replace

from soapstone.data.dataset import freeze_dataset
from soapstone.data.schedule import SampleSchedule
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.job import Optimizer
from tests.support.commands import write_job_file
from tests.support.jobs import build_tiny_job, generate_tokens

PAD_TOKEN_ID = 100
SEQUENCE_LENGTH = 32

LARGE_CONFIG = {"initializer_range": 1e4, "num_hidden_layers": 2}
"""A Llama whose gradient exceeds the limit in every step."""

SPIKE_CONFIG = {"pad_token_id": PAD_TOKEN_ID, "rms_norm_eps": 1e-16}
"""A Qwen2 whose biases get a huge gradient from leading padding, while they are still zero."""

NON_FINITE_CONFIG = SPIKE_CONFIG | {"num_hidden_layers": 8, "rms_norm_eps": 1e-24}


def write_padded_tokens(path, sample_indices):
    """Write a token file in which the padding id only starts the samples `sample_indices`."""
    tokens = generate_tokens(8000, PAD_TOKEN_ID, seed=1)
    tokens[[SEQUENCE_LENGTH * index for index in sample_indices]] = PAD_TOKEN_ID
    tokens.astype("uint16").tofile(path)


def build_padded_job(directory, config, padded_step, family="qwen2", **overrides):
    """Return a job, and the index of its only sample with padding, which is in `padded_step`.

    The default learning rate is 0, so that the biases and the padding's embedding stay zero.
    """
    overrides = {"optimizer": Optimizer(learning_rate=0.0)} | overrides
    job = build_tiny_job(directory, family, config=config, **overrides)
    index = SampleSchedule(job).get_step(padded_step)[2].index
    path = directory / "padded.bin"
    write_padded_tokens(path, [index])
    data = freeze_dataset([str(path)], "uint16", SEQUENCE_LENGTH, "concatenate", None, 101)
    return replace(job, data=data), index


def write_padded_job(directory, config, **checkpoint):
    """Write a job with a redo log, in whose step 2 one sample starts with padding."""
    path = write_job_file(
        directory,
        "qwen2",
        config=config,
        optimizer={"learning_rate": 0.0},
        checkpoint={"snapshot_every": 3, **checkpoint},
    )
    sample = SampleSchedule(resolve_job(path)).get_step(2)[0]
    write_padded_tokens(directory / "tokens.bin", [sample.index])
    return path
