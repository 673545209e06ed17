"""Read a model without a job file."""

from soapstone.models.config import attach_tokenizer, find_tokenizer, freeze_model, locate_sources
from soapstone.spec.job import Model


def read_model(
    config: str | None = None,
    init_from: str | None = None,
    tokenizer: str | None = None,
    full_hash: bool = False,
) -> Model:
    """Read and validate a model, given its `config` file or a checkpoint to `init_from`.

    `init_from` and `tokenizer` are directories, URLs or hub ids. With both `config` and
    `init_from`, `config` replaces the checkpoint's own. The default tokenizer is the checkpoint's.
    With `full_hash`, every byte of the weights is hashed whatever their size.
    """
    model = freeze_model(locate_sources(config, init_from, tokenizer), full_hash, {})
    return attach_tokenizer(model, *find_tokenizer(model))
