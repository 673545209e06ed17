"""`soapstone samples`: the text and location of the samples of one step."""

from collections.abc import Callable
from itertools import groupby
from typing import Annotated

import msgspec
import typer

from soapstone.cli import options
from soapstone.cli.connection import open_job
from soapstone.spec.errors import InputError


def run_samples(
    reference: options.JobReference,
    step: Annotated[int, typer.Option(help="Any step of the job, committed or not.")],
    as_json: Annotated[
        bool, typer.Option("--json", help="Print one JSON object for each sample.")
    ] = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Print the text, source file and offset of each sample of a step. It reads the token files."""
    from soapstone.data.job_reader import JobReader
    from soapstone.data.schedule import SampleSchedule
    from soapstone.data.tokenizer_files import PIPELINE_NAME
    from soapstone.models.attachments import collect_tokenizer

    with open_job(reference, address, ca_file) as (client, job_id):
        job = client.get_job(job_id)
        if not job.start_step < step <= job.last_step:
            raise InputError(
                f"--step {step}: {reference} trains steps {job.start_step + 1} to {job.last_step}"
            )
        pipeline = collect_tokenizer(job, client.read_attachment_block).get(PIPELINE_NAME)
    decode_tokens = _build_decoder(pipeline)
    schedule = SampleSchedule(job)
    reader = JobReader(job, training=True)
    samples = schedule.get_step(step)
    for sample, (epoch, index, *names) in zip(samples, schedule.list_labels(samples), strict=True):
        url, offset = reader.locate_sample(sample)
        tokens = reader.read_samples([sample])[0][2].tolist()
        text = decode_tokens(tokens)
        masks = reader.read_loss_masks([sample], reader.find_spans([sample]))
        loss_mask = [0, *map(int, masks[0])] if masks else []  # The first token is no target.
        if as_json:
            label = {"epoch": epoch, "index": index, "source": next(iter(names), None)}
            content = {"file": url, "offset": offset, "tokens": tokens, "text": text}
            mask = {"loss_mask": loss_mask} if loss_mask else {}
            print(msgspec.json.encode(label | content | mask).decode())
        else:
            source = "".join(f" of {name}" for name in names)
            print(f"sample {index} of epoch {epoch}{source}, from token {offset} of {url}")
            for prefix, run in _split_by_mask(tokens, loss_mask):
                text = decode_tokens(run)
                # repr escapes control characters.
                print(f"  {prefix}{run if text is None else text!r}")


def _split_by_mask(tokens: list[int], loss_mask: list[int]) -> list[tuple[str, list[int]]]:
    """Return each run of `tokens` with equal flags in `loss_mask`, after a label for the flag."""
    if not loss_mask:
        return [("", tokens)]
    runs = groupby(range(len(tokens)), loss_mask.__getitem__)
    return [("trained " if flag else "masked  ", [tokens[i] for i in run]) for flag, run in runs]


def _build_decoder(pipeline: bytes | None) -> Callable[[list[int]], str | None]:
    """Return a function from ids to their text, or to None without a `tokenizer.json`."""
    if pipeline is None:
        return lambda _: None
    from tokenizers import Tokenizer

    tokenizer = Tokenizer.from_buffer(pipeline)
    return lambda tokens: tokenizer.decode(tokens, skip_special_tokens=False)
