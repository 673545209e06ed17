"""`soapstone samples`: the text and location of the samples of one step."""

from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from soapstone.cli import options
from soapstone.cli.connection import is_train_directory, open_job
from soapstone.spec.errors import InputError
from soapstone.spec.mode import Mode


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
    from soapstone.outputs.directory import OutputDirectory

    with open_job(reference, address, ca_file) as (client, job_id):
        job = client.get_job(job_id)
        if not job.start_step < step <= job.last_step:
            raise InputError(
                f"--step {step}: {reference} trains steps {job.start_step + 1} to {job.last_step}"
            )
        exports = [str(OutputDirectory(Path(reference)).model_path)]
        files = collect_tokenizer(
            job,
            client.read_attachment_block,
            earlier_exports=exports if is_train_directory(reference) else [],
        )
    decode_tokens = _build_decoder(files.get(PIPELINE_NAME))
    schedule = SampleSchedule(job)
    reader = JobReader(job, Mode.TRAINING)
    samples = schedule.get_step(step)
    for sample, (epoch, index, *names) in zip(samples, schedule.list_labels(samples), strict=True):
        url, offset = reader.locate_sample(sample)
        tokens = reader.read_samples([sample])[0][2].tolist()
        text = decode_tokens(tokens)
        if as_json:
            label = {"epoch": epoch, "index": index, "source": next(iter(names), None)}
            content = {"file": url, "offset": offset, "tokens": tokens, "text": text}
            print(msgspec.json.encode(label | content).decode())
        else:
            source = "".join(f" of {name}" for name in names)
            print(f"sample {index} of epoch {epoch}{source}, from token {offset} of {url}")
            print(f"  {tokens if text is None else text!r}")  # repr escapes control characters.


def _build_decoder(pipeline: bytes | None) -> Callable[[list[int]], str | None]:
    """Return a function from ids to their text, or to None without a `tokenizer.json`."""
    if pipeline is None:
        return lambda _: None
    from tokenizers import Tokenizer

    tokenizer = Tokenizer.from_buffer(pipeline)
    return lambda tokens: tokenizer.decode(tokens, skip_special_tokens=False)
